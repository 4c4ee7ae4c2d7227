package rpc

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"
	"math"
	"net"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"
)

// A connection serves the calls of one path, one at a time, as frames:
//
//	request:  timeout in ms or 0 (uint32), body size (uint32), body
//	response: body size or -1 (int64), body
//
// Integers are little-endian. The first request frame is the body of the upgrade request, which saves a round trip. Later calls
// bypass net/http, whose goroutine, two system calls and parser per request are a fifth of a small call (journal/rpc.md).
const (
	frameHeaderSize = 8
	// disconnectCheckDelay is how long a call runs before a goroutine watches its connection.
	disconnectCheckDelay = 20 * time.Millisecond
)

// RawHandler answers a [RawRequest]. It calls beginResponse once, with the size of the response's body, and writes that. A body of
// size -1 must show its own end. An error aborts the call. ctx ends when the caller disconnects or its deadline passes.
type RawHandler func(ctx context.Context, body []byte, beginResponse func(size int64) io.Writer) error

// HandleRaw registers handler for path. REQUIRES: the server of mux has a [FrameServer].
func HandleRaw(mux *http.ServeMux, path string, handler RawHandler) {
	mux.Handle("POST "+path, requireUpgrade(func(w http.ResponseWriter, request *http.Request) {
		first, err := readFramedCall(request.Body)
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		server := request.Context().Value(frameServerKey{}).(*FrameServer)
		serveUpgrade(w, func(connection net.Conn) { server.serveCalls(connection, handler, first) })
	}))
}

type framedCall struct {
	timeoutMS uint32
	body      []byte
}

func (c framedCall) run(ctx context.Context, handler RawHandler, beginResponse func(int64) io.Writer) error {
	if c.timeoutMS > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Duration(c.timeoutMS)*time.Millisecond)
		defer cancel()
	}
	return handler(ctx, c.body, beginResponse)
}

func readFramedCall(reader io.Reader) (call framedCall, err error) {
	var header [frameHeaderSize]byte
	if _, err = io.ReadFull(reader, header[:]); err == nil {
		call.timeoutMS = binary.LittleEndian.Uint32(header[:])
		call.body, err = readBody(reader, int64(binary.LittleEndian.Uint32(header[4:])), maxMessageSize)
	}
	return call, err
}

// FrameServer owns the upgraded connections of an http.Server, which does not track them.
type FrameServer struct {
	lifetime context.Context
	cancel   context.CancelFunc
	// calls has one unit for each running call.
	calls *semaphore.Weighted
}

type frameServerKey struct{}

// NewFrameServer sets server.BaseContext.
func NewFrameServer(server *http.Server) *FrameServer {
	s := &FrameServer{calls: semaphore.NewWeighted(math.MaxInt64)}
	s.lifetime, s.cancel = context.WithCancel(context.Background())
	server.BaseContext = func(net.Listener) context.Context {
		return context.WithValue(context.Background(), frameServerKey{}, s)
	}
	return s
}

// Shutdown refuses new calls, waits for the running ones until ctx ends, and closes all connections.
func (s *FrameServer) Shutdown(ctx context.Context) {
	if s.calls.Acquire(ctx, math.MaxInt64) == nil {
		defer s.calls.Release(math.MaxInt64)
	}
	s.cancel()
}

// serveCalls answers call and those that follow it on connection, until one fails.
func (s *FrameServer) serveCalls(connection net.Conn, handler RawHandler, call framedCall) {
	ctx, cancel := context.WithCancel(s.lifetime)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = connection.SetDeadline(time.Unix(1, 0)) })
	socket := WrapSocket(connection)
	reader, writer := bufio.NewReader(socket), bufio.NewWriterSize(socket, maxCopiedBodySize)
	beginResponse := func(size int64) io.Writer {
		_, _ = writer.Write(binary.LittleEndian.AppendUint64(writer.AvailableBuffer(), uint64(size))) // Flush reports an error.
		return writer
	}
	// The watcher has reader from its start until it sends on peeked, at the next request or the disconnect.
	peeked := make(chan struct{}, 1)
	watcher := time.AfterFunc(disconnectCheckDelay, func() {
		if _, err := reader.Peek(1); err != nil {
			cancel()
		}
		peeked <- struct{}{}
	})
	defer watcher.Stop()
	answerCall := func() bool {
		if !s.calls.TryAcquire(1) {
			return false
		}
		defer s.calls.Release(1)
		return ctx.Err() == nil && call.run(ctx, handler, beginResponse) == nil && writer.Flush() == nil
	}
	for answerCall() {
		if call = (framedCall{}); !watcher.Stop() {
			<-peeked
		}
		var err error
		if call, err = readFramedCall(reader); err != nil {
			return
		}
		watcher.Reset(disconnectCheckDelay)
	}
}
