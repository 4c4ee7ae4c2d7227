package rpc

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"runtime/debug"
	"sync"
	"time"

	"google.golang.org/grpc"
)

const (
	// ShutdownTimeout is how long a stopping node lets running calls finish.
	ShutdownTimeout = time.Second
	writeBufferSize = 32 << 10
	// streamWorkerCount goroutines keep their grown stacks between calls. Further calls get new goroutines.
	streamWorkerCount = 32
)

// RawHandler answers a [RawRequest]. It calls beginResponse once, with the size of the response's body, and writes that. A body of
// size -1 must show its own end. An error aborts the call. ctx ends when the caller cancels, disconnects or passes its deadline.
type RawHandler func(ctx context.Context, body []byte, beginResponse func(size int64) io.Writer) error

// HandleRaw registers handler for path. REQUIRES: the server of mux has a [Server].
func HandleRaw(mux *http.ServeMux, path string, handler RawHandler) {
	handleUpgrade(mux, path, func(ctx context.Context, connection net.Conn) {
		server := ctx.Value(serverKey{}).(*Server)
		server.handlers.Store(path, handler)
		server.serveConnection(connection)
	})
}

// Server serves gRPC on the upgraded connections of an http.Server.
type Server struct {
	grpcServer *grpc.Server
	listener   *upgradeListener
	// handlers maps a path to its RawHandler. A grpc.Server takes no registration once it runs.
	handlers sync.Map
	lifetime context.Context
	cancel   context.CancelFunc
}

type serverKey struct{}

// NewServer sets httpServer.BaseContext.
func NewServer(httpServer *http.Server) *Server {
	s := &Server{listener: &upgradeListener{connections: make(chan net.Conn), closed: make(chan struct{})}}
	s.lifetime, s.cancel = context.WithCancel(context.Background())
	s.grpcServer = grpc.NewServer(grpc.UnknownServiceHandler(s.serveCall), grpc.ForceServerCodecV2(bytesCodec{}),
		grpc.MaxRecvMsgSize(maxMessageSize), grpc.NumStreamWorkers(streamWorkerCount),
		grpc.StaticStreamWindowSize(streamWindowSize), grpc.StaticConnWindowSize(connectionWindowSize))
	go func() { _ = s.grpcServer.Serve(s.listener) }() // It fails only after Shutdown.
	httpServer.BaseContext = func(net.Listener) context.Context { return context.WithValue(context.Background(), serverKey{}, s) }
	return s
}

// Shutdown refuses new calls, waits for the running ones until ctx ends, and closes all connections.
func (s *Server) Shutdown(ctx context.Context) {
	defer context.AfterFunc(ctx, s.cancel)()
	go func() {
		s.grpcServer.GracefulStop()
		s.cancel()
	}()
	<-s.lifetime.Done()
}

// serveConnection returns once connection is to be closed.
func (s *Server) serveConnection(connection net.Conn) {
	ctx, cancel := context.WithCancel(s.lifetime)
	defer cancel()
	select {
	case s.listener.connections <- borrowedConnection{connection, cancel}:
		<-ctx.Done()
	case <-s.listener.closed:
	}
}

var writerPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, writeBufferSize) }}

func (s *Server) serveCall(_ any, stream grpc.ServerStream) (err error) {
	path, _ := grpc.MethodFromServerStream(stream)
	writer := writerPool.Get().(*bufio.Writer)
	writer.Reset(messageWriter{stream})
	defer func() {
		if cause := recover(); cause != nil {
			slog.Error("a call panicked", "path", path, "panic", cause, "stack", string(debug.Stack()))
			err = fmt.Errorf("the handler panicked: %v", cause)
		}
		writer.Reset(nil)
		writerPool.Put(writer)
	}()
	handler, exists := s.handlers.Load(path)
	if !exists {
		return fmt.Errorf("no connection was opened for the method %s", path)
	}
	var body []byte
	if err := stream.RecvMsg(&body); err != nil {
		return err
	}
	if err := handler.(RawHandler)(stream.Context(), body, func(size int64) io.Writer {
		_, _ = writer.Write(binary.LittleEndian.AppendUint64(writer.AvailableBuffer(), uint64(size))) // Flush reports an error.
		return writer
	}); err != nil {
		return err
	}
	return writer.Flush()
}

// upgradeListener passes upgraded connections to a grpc.Server, which closes it once.
type upgradeListener struct {
	connections chan net.Conn
	closed      chan struct{}
}

func (l *upgradeListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *upgradeListener) Close() error {
	close(l.closed)
	return nil
}

func (l *upgradeListener) Addr() net.Addr { return new(net.TCPAddr) }

// borrowedConnection leaves closing to its owner.
type borrowedConnection struct {
	net.Conn
	release func()
}

func (c borrowedConnection) Close() error {
	c.release()
	return nil
}
