package server

import (
	"context"
	"fmt"
	"net"
	"time"

	"github.com/zorvane/zorvane/internal/platform/failpoint"
	"github.com/zorvane/zorvane/internal/queue/wire"
)

// maxQueuedReplyBytes disconnects a client that does not read its replies.
const maxQueuedReplyBytes = 4 << 20

// clientConnection holds the encoded replies that wait for a request stream's writer.
type clientConnection struct {
	signal  signal
	replies []byte // guarded by engine.mutex
	// requests is the buffer of handleRequests.
	requests []wire.Request
}

// SendReply implements replica.Output.
func (e *engine) SendReply(connectionID uint64, reply *wire.Reply) {
	switch reply.Code {
	case wire.CodeFull:
		e.metrics.refusedFull.Inc()
	case wire.CodeOverloaded:
		e.metrics.refusedOverloaded.Inc()
	default:
	}
	if client := e.clients[connectionID]; client != nil {
		if len(client.replies) == 0 {
			e.unlockSignals = append(e.unlockSignals, client.signal)
		}
		reply.NodeBytes = e.nodeBytes
		client.replies = reply.AppendFrame(client.replies)
	}
}

// serveRequests receives the requests of one client.
func (e *engine) serveRequests(connection net.Conn) error {
	client := &clientConnection{signal: newSignal()}
	e.mutex.Lock()
	e.lastConnectionID++
	id := e.lastConnectionID
	e.clients[id] = client
	e.mutex.Unlock()
	ctx, stopWriter := context.WithCancel(e.ctx)
	e.goroutines.Go(func() { e.writeReplies(ctx, connection, client) })
	defer func() {
		stopWriter()
		e.mutex.Lock()
		defer e.mutex.Unlock()
		delete(e.clients, id)
	}()

	reader := wire.NewReader(connection)
	// Clients ping every second. After a long silence, whether of the client, the network or this
	// process, an append may be a copy so old that its claim has expired, so none is read.
	for lastTime := time.Now(); ; {
		if err := connection.SetReadDeadline(lastTime.Add(e.config.MaxClientSilence)); err != nil {
			return err
		}
		if err := reader.WaitForFrame(); err != nil {
			return err
		}
		if err := failpoint.Hit("queue/before-propose"); err != nil {
			return err
		}
		now := time.Now()
		if silence := now.Sub(lastTime); silence > e.config.MaxClientSilence {
			return fmt.Errorf("connection was silent for %s", silence)
		}
		lastTime = now
		if err := e.handleRequests(id, client, reader); err != nil {
			return err
		}
	}
}

// handleRequests processes all buffered frames. It verifies their checksums before it takes the mutex.
func (e *engine) handleRequests(connectionID uint64, client *clientConnection, reader *wire.Reader) error {
	defer func() { clear(client.requests) }()
	client.requests = client.requests[:0]
	for body, exists := reader.NextFrame(); exists; body, exists = reader.NextFrame() {
		request, err := wire.DecodeRequest(body)
		if err != nil {
			return err
		}
		client.requests = append(client.requests, request)
	}
	e.mutex.Lock()
	defer e.unlock()
	if len(client.replies) > maxQueuedReplyBytes {
		return fmt.Errorf("client has %d bytes of unread replies", len(client.replies))
	}
	if e.canDeferLocked(client.requests) {
		e.deferred.addRequests(connectionID, client.requests)
		return nil
	}
	e.deferred.flush(e.replicas.HandleRequests) // The requests of a connection take effect in order.
	e.replicas.HandleRequests(connectionID, client.requests)
	return nil
}

func (e *engine) writeReplies(ctx context.Context, connection net.Conn, client *clientConnection) {
	defer connection.Close()
	var replies []byte
	for {
		select {
		case <-client.signal:
		case <-ctx.Done():
			return
		}
		e.mutex.Lock()
		replies, client.replies = client.replies, replies[:0]
		e.mutex.Unlock()
		if failpoint.Hit("queue/before-reply") != nil || writeWithTimeout(connection, replies) != nil {
			return
		}
	}
}
