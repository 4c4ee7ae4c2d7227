package directhttp

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
)

// channelListener passes connections to net/http.
type channelListener struct {
	address     net.Addr
	connections chan net.Conn
	closed      chan struct{}
	closeOnce   sync.Once
}

func newChannelListener() *channelListener {
	return &channelListener{connections: make(chan net.Conn), closed: make(chan struct{})}
}

func (l *channelListener) Addr() net.Addr { return l.address }

func (l *channelListener) Accept() (net.Conn, error) {
	select {
	case stream := <-l.connections:
		return stream, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *channelListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return nil
}

func (l *channelListener) isClosed() bool {
	select {
	case <-l.closed:
		return true
	default:
		return false
	}
}

// sendConnection reports whether net/http has accepted stream.
func (l *channelListener) sendConnection(stream net.Conn) bool {
	select {
	case l.connections <- stream:
		return true
	case <-l.closed:
		return false
	}
}

// bufferedConnection is a connection whose first bytes are in reader.
type bufferedConnection struct {
	net.Conn
	reader *bufio.Reader
}

func (c *bufferedConnection) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

// CloseWrite lets net/http end its last reply before it resets a client that is still sending.
func (c *bufferedConnection) CloseWrite() error { return closeWrite(c.Conn) }

func closeWrite(stream net.Conn) error {
	if halfCloser, canClose := stream.(interface{ CloseWrite() error }); canClose {
		return halfCloser.CloseWrite()
	}
	return nil
}

// requestConnection appears to net/http as a connection that ends after one request.
type requestConnection struct {
	bufferedConnection
	remainingBytes int64
	// isIdle is set once net/http has completed the reply and would keep the connection.
	isIdle atomic.Bool
	// released is closed after net/http's last call.
	released chan struct{}
}

func (c *requestConnection) Read(buffer []byte) (int, error) {
	if c.isIdle.Load() {
		return 0, io.EOF
	}
	if c.remainingBytes == 0 { // This read only detects a departed client, and must not take a byte of the next request.
		_, err := c.reader.Peek(1)
		return 0, err
	}
	count, err := c.reader.Read(buffer[:min(int64(len(buffer)), c.remainingBytes)])
	c.remainingBytes -= int64(count)
	return count, err
}

func (c *requestConnection) Close() error {
	if c.isIdle.Load() {
		return nil
	}
	return c.Conn.Close()
}

// delegateRequest lets net/http serve the next byteCount bytes, and reports whether another request may follow.
func (c *connection) delegateRequest(byteCount int64) (isReusable bool) {
	stream := &requestConnection{
		bufferedConnection: bufferedConnection{Conn: c.stream, reader: c.reader}, remainingBytes: byteCount, released: make(chan struct{}),
	}
	if !c.server.delegated.sendConnection(stream) {
		return false
	}
	<-stream.released
	return stream.isIdle.Load() && stream.remainingBytes == 0
}

// observeDelegatedState is net/http's ConnState hook.
func (s *Server) observeDelegatedState(stream net.Conn, state http.ConnState) {
	request, isSingleRequest := stream.(*requestConnection)
	switch {
	case state == http.StateNew, isSingleRequest && state == http.StateActive: // These have been reported.
	case !isSingleRequest:
		s.reportState(getSocket(stream), state)
	case state == http.StateIdle:
		request.isIdle.Store(true)
	default:
		close(request.released)
	}
}

// getSocket returns the connection that the listener returned.
func getSocket(stream net.Conn) net.Conn {
	for {
		switch layer := stream.(type) {
		case *tls.Conn:
			stream = layer.NetConn()
		case *handshakeSocket:
			stream = layer.Conn
		case *requestConnection:
			stream = layer.Conn
		case *bufferedConnection:
			stream = layer.Conn
		default:
			return stream
		}
	}
}
