package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"os"
	"sync/atomic"

	"github.com/zorvane/zorvane/internal/rpc"
)

// timeoutListener accepts connections that close if a read times out between requests or in a header.
//
// If the header timeout cuts a line of a request's header, net/http parses the partial line and answers 400, on which
// agents drop their data. A network partition or a pause of this process is enough to cause that.
type timeoutListener struct{ net.Listener }

func (l timeoutListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if socket, isTCP := connection.(*net.TCPConn); isTCP {
		return &timeoutConnection{TCPConn: socket, rawSocket: rpc.WrapSocket(socket)}, nil
	}
	return connection, err
}

type timeoutConnection struct {
	*net.TCPConn
	rawSocket net.Conn
	// cancelRequests ends the contexts of the connection's requests. It is nil without attachConnection.
	cancelRequests context.CancelFunc
	// isActive is true from the end of a request's header to the end of its reply.
	isActive atomic.Bool
	// ignoresDisconnect is true from a call of ignoreDisconnect until the read that it skips, or the end of the reply.
	ignoresDisconnect atomic.Bool
}

func (c *timeoutConnection) Read(buffer []byte) (int, error) {
	if len(buffer) == 1 && c.ignoresDisconnect.Swap(false) {
		return 0, nil
	}
	count, err := c.rawSocket.Read(buffer)
	if errors.Is(err, os.ErrDeadlineExceeded) && !c.isActive.Load() {
		_ = c.Close()
	}
	return count, err
}

func (c *timeoutConnection) Write(buffer []byte) (int, error) { return c.rawSocket.Write(buffer) }

func (c *timeoutConnection) Close() error {
	if c.cancelRequests != nil {
		defer c.cancelRequests()
	}
	return c.TCPConn.Close()
}

// recordConnectionState is the ConnState hook that a server on a timeoutListener needs.
func recordConnectionState(connection net.Conn, state http.ConnState) {
	if secure, isTLS := connection.(*tls.Conn); isTLS {
		connection = secure.NetConn()
	}
	if tracked, isTracked := connection.(*timeoutConnection); isTracked {
		tracked.isActive.Store(state == http.StateActive || state == http.StateHijacked)
		tracked.ignoresDisconnect.Store(false)
	}
}

// connectionContextKey is the context key of a request's *timeoutConnection. A request over TLS has none.
type connectionContextKey struct{}

// attachConnection is the ConnContext hook that ignoreDisconnect needs.
func attachConnection(ctx context.Context, connection net.Conn) context.Context {
	if tracked, isTracked := connection.(*timeoutConnection); isTracked {
		ctx, tracked.cancelRequests = context.WithCancel(context.WithValue(ctx, connectionContextKey{}, tracked))
	}
	return ctx
}

// ignoreDisconnect lets the context of a plain HTTP/1 request outlive its client. Call it before reading the body.
//
// At the end of a body, net/http starts a read of one byte to detect a disconnect, and interrupts it after the reply. That wakes
// threads twice (journal/gateway-cpu.md). If the read returns at once, net/http takes it for an interrupted one.
func ignoreDisconnect(r *http.Request) {
	if connection, isTracked := r.Context().Value(connectionContextKey{}).(*timeoutConnection); isTracked && r.ProtoMajor == 1 {
		connection.ignoresDisconnect.Store(true)
	}
}
