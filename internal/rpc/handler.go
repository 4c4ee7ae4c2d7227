package rpc

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"
	"math"
	"net"
	"net/http"
	"strconv"
	"time"

	"golang.org/x/sync/semaphore"
)

// A client asks to upgrade each new connection. If the server agrees, the response and all later calls of that path are frames:
//
//	request:  timeout in ms or 0 (uint32), body size (uint32), body
//	response: body size or -1 (int64), body
//
// Integers are little-endian. net/http takes a goroutine, two system calls and a parser per request, which is a fifth of a
// small call (journal/rpc.md).
const (
	frameHeaderSize = 8
	// disconnectCheckDelay is how long a framed call runs before a goroutine watches its connection.
	disconnectCheckDelay = 20 * time.Millisecond
)

// PostHandler answers a [Post]. It calls beginResponse once, with the size of the response's body, and writes that. A body of
// size -1 must show its own end. An error aborts the call. ctx ends when the caller disconnects or its deadline passes.
type PostHandler func(ctx context.Context, body []byte, beginResponse func(size int64) io.Writer) error

// HandlePost registers handler for path.
func HandlePost(mux *http.ServeMux, path string, handler PostHandler) {
	mux.HandleFunc("POST "+path, func(w http.ResponseWriter, r *http.Request) {
		body, err := readBody(r.Body, r.ContentLength, maxMessageSize)
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		timeoutMS, _ := strconv.ParseUint(r.Header.Get(timeoutHeader), 10, 32) // It is 0 without the header.
		first := framedCall{timeoutMS: uint32(timeoutMS), body: body}
		if server, exists := r.Context().Value(frameServerKey{}).(*FrameServer); exists && r.Header.Get("Upgrade") == upgradeProtocol {
			serveUpgrade(w, func(connection net.Conn) { server.serveCalls(connection, handler, first) })
			return
		}
		err = first.run(r.Context(), handler, func(size int64) io.Writer {
			if w.Header().Set("Content-Type", contentType); size >= 0 {
				w.Header().Set("Content-Length", strconv.FormatInt(size, 10))
			}
			return w
		})
		if err != nil {
			panic(http.ErrAbortHandler)
		}
	})
}

type framedCall struct {
	timeoutMS uint32
	body      []byte
}

func (c framedCall) run(ctx context.Context, handler PostHandler, beginResponse func(int64) io.Writer) error {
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

// FrameServer owns the upgraded connections of an http.Server, which does not track them. A server without one upgrades no call.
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
func (s *FrameServer) serveCalls(connection net.Conn, handler PostHandler, call framedCall) {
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
