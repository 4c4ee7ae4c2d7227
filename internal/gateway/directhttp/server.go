// Package directhttp serves HTTP/2 and selected HTTP/1.1 requests without net/http's server, and delegates all others to it. Both call
// the same handler. net/http spends a goroutine, two contexts and several kilobytes of garbage on each request, and with HTTP/2 passes
// it between four goroutines. That is most of the cost of a small or refused one (journal/refusals.md).
package directhttp

import (
	"context"
	"crypto/tls"
	"errors"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"
)

const (
	// acceptRetryDelay follows a failed accept, as when the process has no free file descriptor.
	acceptRetryDelay     = 50 * time.Millisecond
	shutdownPollInterval = 10 * time.Millisecond
)

// Server accepts connections in place of an [http.Server].
//
// Invariants:
//  1. net/http decides on every HTTP/1 request that is not a plain HTTP/1.1 POST or PUT, so it alone answers malformed ones.
//  2. net/http gets a connection for one request if the header states that request's length, and otherwise for good. So a proxy that
//     sends all kinds of requests on each connection keeps the direct path.
type Server struct {
	// AdmitHandshake returns when a TLS handshake may compute, which then calls release. It may be replaced before Serve.
	AdmitHandshake func() (release func())

	httpServer  *http.Server
	isDirect    func(path string) bool
	tlsConfig   *tls.Config
	handshakes  *handshakeLimiter
	reportState func(net.Conn, http.ConnState)
	delegated   *channelListener

	mutex       sync.Mutex // Guards the fields below.
	listener    net.Listener
	connections map[*connection]struct{}
}

// NewServer returns a server with the handler, hooks, TLS configuration and timeouts of httpServer, which the caller must not use
// afterwards. All of them but TLSConfig, MaxHeaderBytes and WriteTimeout must be set. The hooks receive the connections that the listener returned.
//
// isDirect selects HTTP/1.1 requests by their path. Their handler must not keep the request or the writer after it returns. It gets
// no trailers and cannot hijack, and the request's context ends only with the connection.
func NewServer(httpServer *http.Server, isDirect func(path string) bool) *Server {
	s := &Server{
		AdmitHandshake: func() func() { return func() {} },
		httpServer:     httpServer, isDirect: isDirect, reportState: httpServer.ConnState,
		delegated: newChannelListener(), connections: map[*connection]struct{}{},
	}
	if httpServer.TLSConfig != nil {
		s.tlsConfig = httpServer.TLSConfig.Clone()
		s.tlsConfig.NextProtos, s.tlsConfig.GetConfigForClient, s.handshakes = []string{"h2", "http/1.1"}, waitForSlot, newHandshakeLimiter()
	}
	createContext := httpServer.ConnContext
	httpServer.ConnContext = func(ctx context.Context, stream net.Conn) context.Context {
		return createContext(ctx, getSocket(stream))
	}
	httpServer.ConnState = s.observeDelegatedState
	return s
}

// Serve accepts connections until Shutdown or Close, and then returns [http.ErrServerClosed].
func (s *Server) Serve(listener net.Listener) error {
	defer listener.Close()
	s.mutex.Lock()
	s.listener, s.delegated.address = listener, listener.Addr()
	s.mutex.Unlock()
	go func() { _ = s.httpServer.Serve(s.delegated) }() // It ends only when s.delegated is closed.
	for !s.isClosing() {
		socket, err := listener.Accept()
		switch {
		case err == nil:
			s.startConnection(socket)
		case !errors.Is(err, net.ErrClosed):
			s.httpServer.ErrorLog.Printf("cannot accept a connection: %v", err)
			time.Sleep(acceptRetryDelay)
		case !s.isClosing():
			return err
		}
	}
	return http.ErrServerClosed
}

func (s *Server) startConnection(socket net.Conn) {
	c := &connection{server: s, socket: socket, stream: socket}
	s.mutex.Lock()
	s.connections[c] = struct{}{}
	s.mutex.Unlock()
	s.reportState(socket, http.StateNew)
	go func() {
		if isTransferred := c.serveRequests(); !isTransferred {
			_ = c.stream.Close()
			s.reportState(socket, http.StateClosed)
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.connections, c)
	}()
}

func (s *Server) isClosing() bool { return s.delegated.isClosed() }

func (s *Server) stopAccepting() {
	_ = s.delegated.Close()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.listener != nil {
		_ = s.listener.Close()
	}
}

func (s *Server) listConnections() []*connection {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.connections))
}

// Shutdown closes the listener and the idle connections, and waits for the requests in flight or the end of ctx.
func (s *Server) Shutdown(ctx context.Context) error {
	s.stopAccepting()
	for _, c := range s.listConnections() {
		c.startShutdown()
	}
	if err := s.httpServer.Shutdown(ctx); err != nil {
		return err
	}
	for len(s.listConnections()) > 0 {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(shutdownPollInterval):
		}
	}
	return nil
}

// Close closes the listener and every connection.
func (s *Server) Close() error {
	s.stopAccepting()
	for _, c := range s.listConnections() {
		_ = c.socket.Close()
	}
	return s.httpServer.Close()
}
