package client

import (
	"fmt"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/queue/wire"
)

const (
	// writeInterval coalesces requests under load. The first request after a pause is not delayed.
	writeInterval = 5 * time.Millisecond
	// fullWriteBytes are written without waiting for writeInterval.
	fullWriteBytes = 256 << 10
	// maxQueuedBytes bounds the requests that wait for a slow socket.
	maxQueuedBytes = 64 << 20
	// maxRetainedBufferBytes keeps one burst from pinning a large buffer forever.
	maxRetainedBufferBytes = 16 << 20

	pingInterval = time.Second
	// A node that owes replies and sends none is unresponsive after the first delay, and is
	// disconnected after the second.
	unresponsiveDelay = 250 * time.Millisecond
	disconnectDelay   = 3 * time.Second
)

// connection multiplexes requests on one stream. Every sent request gets exactly one reply, which
// the connection makes up itself if it fails.
type connection struct {
	socket         net.Conn
	closeSocket    func()
	hasRequests    chan struct{}
	fragmentWindow *semaphore.Weighted

	mutex          sync.Mutex // guards the fields below
	queuedRequests []byte
	// Requests after lastWrittenID have not reached the socket.
	lastID, lastWrittenID uint64
	calls                 map[uint64]pendingCall
	// waitingSince is the time of the last reply or of the oldest call, whichever is later.
	waitingSince time.Time
	appendDelay  appendDelay
	windows      map[uint64]*tenantWindow
	isClosed     bool
}

type pendingCall struct {
	replies chan wire.Reply
	credit  windowCredit
	// appendSentAt is zero unless the call is an append or a fragment.
	appendSentAt time.Time
}

func newConnection(socket net.Conn, closeSocket func()) *connection {
	return &connection{
		socket: socket, closeSocket: closeSocket, hasRequests: make(chan struct{}, 1),
		calls: map[uint64]pendingCall{}, windows: map[uint64]*tenantWindow{}, fragmentWindow: semaphore.NewWeighted(fragmentWindowBytes),
	}
}

// getReplyDelay returns how long the node has owed replies without sending one.
func (c *connection) getReplyDelay() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.calls) == 0 {
		return 0
	}
	return time.Since(c.waitingSince)
}

// sendRequest copies a request into the write queue. After an error it was not sent.
// credit is released with the reply or the error.
func (c *connection) sendRequest(request *wire.Request, credit windowCredit) (<-chan wire.Reply, error) {
	request.Checksum = crc32c.Checksum(request.Payload)
	call := pendingCall{replies: make(chan wire.Reply, 1), credit: credit}
	if request.Operation == wire.OperationAppend || request.Operation == wire.OperationFragment {
		call.appendSentAt = time.Now()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed || len(c.queuedRequests) >= maxQueuedBytes {
		c.releaseCreditLocked(credit)
		if c.isClosed {
			return nil, fmt.Errorf("%w: connection is closed", queue.ErrUnavailable)
		}
		return nil, fmt.Errorf("%w: %d bytes wait for the socket", queue.ErrOverloaded, len(c.queuedRequests))
	}
	if len(c.calls) == 0 {
		c.waitingSince = time.Now()
	}
	c.lastID++
	request.ID = c.lastID
	c.calls[request.ID] = call
	wasEmpty := len(c.queuedRequests) == 0
	c.queuedRequests = request.AppendFrame(c.queuedRequests)
	if wasEmpty {
		select {
		case c.hasRequests <- struct{}{}:
		default:
		}
	}
	return call.replies, nil
}

// run serves the connection until it fails, and returns why.
func (c *connection) run() error {
	done := make(chan struct{})
	go c.writeRequests(done)
	go c.sendPings(done)
	err := c.readReplies()
	close(done)
	c.closeSocket()

	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isClosed, c.queuedRequests = true, nil
	for id := range c.calls {
		code := wire.CodeOutcomeUnknown
		if id > c.lastWrittenID {
			code = wire.CodeUnavailable
		}
		c.finishCallLocked(wire.Reply{ID: id, Code: code})
	}
	return err
}

func (c *connection) finishCallLocked(reply wire.Reply) {
	if call, exists := c.calls[reply.ID]; exists {
		delete(c.calls, reply.ID)
		c.releaseCreditLocked(call.credit)
		if reply.Code == wire.CodeOK && !call.appendSentAt.IsZero() {
			c.appendDelay.recordReply(call.appendSentAt)
		}
		call.replies <- reply
	}
}

func (c *connection) readReplies() (err error) {
	for reader := wire.NewReader(c.socket); err == nil; {
		err = reader.WaitForFrame()
		c.mutex.Lock()
		c.waitingSince = time.Now()
		for body, exists := reader.NextFrame(); exists && err == nil; body, exists = reader.NextFrame() {
			var reply wire.Reply
			if reply, err = wire.DecodeReply(body); err == nil {
				c.finishCallLocked(reply)
			}
		}
		c.mutex.Unlock()
	}
	return err
}

func (c *connection) writeRequests(done <-chan struct{}) {
	defer c.closeSocket()
	var buffer []byte
	for {
		select {
		case <-c.hasRequests:
		case <-done:
			return
		}
		start := time.Now()
		c.mutex.Lock()
		buffer, c.queuedRequests, c.lastWrittenID = c.queuedRequests, buffer[:0], c.lastID
		c.mutex.Unlock()
		if _, err := c.socket.Write(buffer); err != nil {
			return
		}
		if len(buffer) < fullWriteBytes {
			time.Sleep(writeInterval - time.Since(start))
		} else if cap(buffer) > maxRetainedBufferBytes {
			buffer = nil
		}
	}
}

// sendPings keeps the server's silence timer from expiring, and detects a frozen node.
func (c *connection) sendPings(done <-chan struct{}) {
	defer c.closeSocket()
	ticker := time.NewTicker(pingInterval)
	defer ticker.Stop()
	for c.getReplyDelay() < disconnectDelay {
		_, _ = c.sendRequest(&wire.Request{Operation: wire.OperationPing}, windowCredit{}) // only its reply's arrival matters
		select {
		case <-ticker.C:
		case <-done:
			return
		}
	}
}
