package client

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/queue/wire"
)

const (
	dialTimeout = time.Second
	// redialInterval paces the dials to a node that failed, and is how long a call waits for one.
	redialInterval = 50 * time.Millisecond
)

type endpointKey struct {
	name  string
	class queue.Class
}

// endpoint is the client's state for one class on one node.
type endpoint struct {
	endpointKey
	client *Client
	// relay is nil while connections are direct. isRelayManaged is true while manageRelay runs.
	relay          atomic.Pointer[relay]
	isRelayManaged atomic.Bool

	mutex      sync.Mutex // guards the fields below
	connection *connection
	// dialDone is closed when the dial in progress ends, and is nil if there is none.
	dialDone     chan struct{}
	lastDialTime time.Time
	// failure is the last error, until a dial succeeds.
	failure         error
	idleReadStreams []*readStream
}

func (e *endpoint) isResponsive() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.connection != nil {
		return e.connection.getReplyDelay() < unresponsiveDelay
	}
	return e.failure == nil && (e.dialDone == nil || time.Since(e.lastDialTime) < unresponsiveDelay)
}

// dialStream returns a connection that is closed with the client, and the function that closes it earlier.
func (e *endpoint) dialStream(ctx context.Context, stream wire.Stream) (net.Conn, func(), error) {
	socket, lifetime, err := e.dialAnyRoute(ctx, stream)
	if err != nil {
		return nil, nil, err
	}
	stopInterrupt := context.AfterFunc(lifetime, func() { _ = socket.Close() })
	return socket, func() {
		stopInterrupt()
		_ = socket.Close()
	}, nil
}

// getConnection returns the request stream. It fails quickly for a node that failed before.
func (e *endpoint) getConnection(ctx context.Context) (*connection, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.connection == nil && e.dialDone == nil && (e.failure == nil || time.Since(e.lastDialTime) >= redialInterval) {
		e.dialDone, e.lastDialTime = make(chan struct{}), time.Now()
		go e.connect()
	}
	if dialDone := e.dialDone; dialDone != nil {
		timeout := dialTimeout
		if e.failure != nil {
			timeout = redialInterval - time.Since(e.lastDialTime)
		}
		e.mutex.Unlock()
		select {
		case <-dialDone:
		case <-time.After(timeout):
		case <-ctx.Done():
		}
		e.mutex.Lock()
	}
	if e.connection == nil {
		// The cause is not wrapped, so that it cannot make the error match another class.
		return nil, fmt.Errorf("%w: no connection to %s (last failure: %s)", queue.ErrUnavailable, e.name, fmt.Sprint(e.failure))
	}
	return e.connection, nil
}

// connect dials the request stream and serves it until it fails.
func (e *endpoint) connect() {
	socket, closeSocket, err := e.dialStream(e.client.ctx, wire.StreamRequests)
	var established *connection
	if err == nil {
		established = newConnection(socket, closeSocket)
	}
	e.mutex.Lock()
	close(e.dialDone)
	e.connection, e.dialDone, e.failure = established, nil, err
	e.mutex.Unlock()
	if err != nil {
		return
	}
	err = established.run()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.connection, e.failure = nil, err
}

// call sends one request that is not an append, and waits for its reply.
func (e *endpoint) call(ctx context.Context, request wire.Request) (wire.Reply, error) {
	connection, err := e.getConnection(ctx)
	if err != nil {
		return wire.Reply{}, err
	}
	replies, err := connection.sendRequest(&request, windowCredit{})
	if err != nil {
		return wire.Reply{}, err
	}
	select {
	case reply := <-replies:
		return reply, nil
	case <-ctx.Done():
		return wire.Reply{}, fmt.Errorf("%w: no reply from %s", queue.ErrUnavailable, e.name)
	}
}
