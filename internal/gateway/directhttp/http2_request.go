package directhttp

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http2"

	"github.com/zorvane/zorvane/internal/platform/tuning"
)

var errStreamClosed = errors.New("the HTTP/2 stream is closed")

// http2Stream is one request and its reply. The mutex of connection guards its fields.
type http2Stream struct {
	connection *http2Connection
	id         uint32
	cancel     context.CancelFunc
	// sendWindowChange is relative to the connection's initialSendWindow.
	sendWindowChange int64
	isRemoved        bool
	// isAnswered is set if the reply has ended before the request.
	isAnswered bool

	body  http2Body
	reply http2Reply
}

func (s *http2Stream) getSendWindow() int64 {
	return s.connection.initialSendWindow + s.sendWindowChange
}

// newStream returns nil if the request in frame is malformed.
func (h *http2Connection) newStream(frame *http2.MetaHeadersFrame) (*http2Stream, *http.Request) {
	method, path, scheme := frame.PseudoValue("method"), frame.PseudoValue("path"), frame.PseudoValue("scheme")
	header, isValid := convertHeader(frame)
	target, err := url.ParseRequestURI(path)
	if !isValid || err != nil || target.IsAbs() || method == "" || scheme == "" || frame.PseudoValue("protocol") != "" {
		return nil, nil
	}
	bodyBytes := int64(-1)
	if frame.StreamEnded() {
		bodyBytes = 0
	}
	for _, value := range header["Content-Length"] {
		stated, err := strconv.ParseUint(value, 10, 63)
		if err != nil || bodyBytes >= 0 && int64(stated) != bodyBytes {
			return nil, nil
		}
		bodyBytes = int64(stated)
	}

	s := &http2Stream{connection: h, id: frame.StreamID}
	s.body = http2Body{
		stream: s, window: newReceiveWindow(streamWindowBytes), missingBytes: bodyBytes, isEnded: frame.StreamEnded(),
		deadline: time.Now().Add(h.server.httpServer.ReadTimeout),
	}
	s.body.isReadable.L = &h.mutex
	s.reply = http2Reply{stream: s, header: http.Header{}, isHead: method == http.MethodHead}
	if values := header["Expect"]; len(values) > 0 && strings.EqualFold(values[0], "100-continue") {
		s.body.needsContinue = true
		delete(header, "Expect")
	}
	ctx, cancel := context.WithCancel(h.template.Context())
	r := h.template.WithContext(ctx)
	s.cancel, r.Method, r.RequestURI, r.URL, r.Header, r.Body, r.ContentLength = cancel, method, path, target, header, &s.body, bodyBytes
	if r.Host = frame.PseudoValue("authority"); r.Host == "" {
		r.Host = header.Get("Host")
	}
	return s, r
}

// convertHeader reports whether the fields of frame are allowed in HTTP/2.
func convertHeader(frame *http2.MetaHeadersFrame) (header http.Header, isValid bool) {
	fields := frame.RegularFields()
	header, values := make(http.Header, len(fields)), make([]string, len(fields))
	for index, field := range fields {
		if isConnectionField(field.Name) || field.Name == "te" && field.Value != "trailers" {
			return nil, false
		}
		name := http.CanonicalHeaderKey(field.Name)
		if values[index] = field.Value; header[name] == nil {
			header[name] = values[index : index+1 : index+1]
		} else {
			header[name] = append(header[name], field.Value)
		}
	}
	if cookies := header["Cookie"]; len(cookies) > 1 {
		header.Set("Cookie", strings.Join(cookies, "; "))
	}
	return header, true
}

// isConnectionField reports whether the lowercase name belongs only to HTTP/1.
func isConnectionField(name string) bool {
	return name == "connection" || name == "transfer-encoding" || name == "keep-alive" || name == "proxy-connection" || name == "upgrade"
}

func (s *http2Stream) runHandler(handler http.Handler, r *http.Request) {
	tuning.GrowStack()
	h, hasReturned := s.connection, false
	defer func() {
		h.logPanic(recover())
		h.mutex.Lock()
		defer h.unlockAndSend()
		isComplete := hasReturned && s.reply.sendContent(true) == nil
		if isComplete && !s.body.isEnded {
			s.discardRemainingBody()
		}
		switch {
		case s.isRemoved:
		case !isComplete:
			h.resetStream(s.id, http2.ErrCodeInternal)
		case !s.body.isEnded: // The client may stop sending, and keeps the reply.
			h.resetStream(s.id, http2.ErrCodeNo)
		default:
			h.removeStream(s.id)
		}
		h.handlerCount--
	}()
	handler.ServeHTTP(&s.reply, r)
	hasReturned = true
}

// discardRemainingBody gives the client resetDelay to read the complete reply and to end its stream. curl reports a protocol error
// in place of a reply that arrives together with a reset. Java 17 hangs if it is reset while it sends, so each arrival of data renews
// the delay, up to maxDiscardedBytes and maxDiscardTime.
// REQUIRES: the connection's mutex is held.
func (s *http2Stream) discardRemainingBody() {
	s.isAnswered = true
	s.cancel()
	s.body.discardData(errStreamClosed)
	s.connection.startSending()
	const maxDiscardedBytes, maxDiscardTime = 64 << 20, 2 * time.Minute
	start, discardedBytes := time.Now(), s.body.discardedBytes
	for deadline := start.Add(resetDelay); !s.isRemoved; {
		if waitUntil(&s.body.isReadable, deadline) {
			return
		}
		if s.body.discardedBytes > discardedBytes && s.body.discardedBytes <= maxDiscardedBytes && time.Since(start) < maxDiscardTime {
			deadline, discardedBytes = time.Now().Add(resetDelay), s.body.discardedBytes
		}
	}
}

// dataChunk is a node in a list of received bytes, of which data[start:end] are unread.
type dataChunk struct {
	next       *dataChunk
	start, end int
	data       [maxFrameBytes - 64]byte // With the other fields, it fits an allocation of 16 KiB.
}

var dataChunks = sync.Pool{New: func() any { return new(dataChunk) }}

// http2Body is the body of a request. A handler may read it from another goroutine.
type http2Body struct {
	stream      *http2Stream
	isReadable  sync.Cond
	first, last *dataChunk
	window      receiveWindow
	// missingBytes is negative if the request states no length.
	missingBytes           int64
	deadline               time.Time
	isEnded, needsContinue bool
	// err is set once data is discarded, and discardedBytes counts what arrives from then on.
	err            error
	discardedBytes int
}

func (b *http2Body) addData(data []byte, isEnd bool) error {
	if b.isEnded {
		return http2.StreamError{StreamID: b.stream.id, Code: http2.ErrCodeStreamClosed}
	}
	if b.missingBytes >= 0 {
		if b.missingBytes -= int64(len(data)); b.missingBytes < 0 || isEnd && b.missingBytes > 0 {
			return http2.StreamError{StreamID: b.stream.id, Code: http2.ErrCodeProtocol}
		}
	}
	if b.isEnded = isEnd; b.err != nil {
		b.releaseWindows(len(data))
		b.discardedBytes, data = b.discardedBytes+len(data), nil
	}
	for len(data) > 0 {
		if b.last == nil {
			b.first = dataChunks.Get().(*dataChunk)
			b.last = b.first
		} else if b.last.end == len(b.last.data) {
			b.last.next = dataChunks.Get().(*dataChunk)
			b.last = b.last.next
		}
		count := copy(b.last.data[b.last.end:], data)
		b.last.end, data = b.last.end+count, data[count:]
	}
	if isEnd && b.stream.isAnswered { // The client's next frame may open a stream in its place.
		b.stream.connection.removeStream(b.stream.id)
	}
	b.isReadable.Broadcast()
	return nil
}

func (b *http2Body) releaseWindows(byteCount int) {
	h := b.stream.connection
	h.releaseWindow(0, &h.receiveWindow, byteCount)
	if !b.isEnded && !b.stream.isRemoved {
		h.releaseWindow(b.stream.id, &b.window, byteCount)
	}
}

func (b *http2Body) removeFirstChunk() {
	chunk := b.first
	if b.first = chunk.next; b.first == nil {
		b.last = nil
	}
	chunk.next, chunk.start, chunk.end = nil, 0, 0
	dataChunks.Put(chunk)
}

// discardData makes further reads fail with err.
func (b *http2Body) discardData(err error) {
	if b.err == nil {
		b.err = err
	}
	for ; b.first != nil; b.removeFirstChunk() {
		b.releaseWindows(b.first.end - b.first.start)
	}
	b.isReadable.Broadcast()
}

func (b *http2Body) Read(buffer []byte) (count int, err error) {
	h := b.stream.connection
	h.mutex.Lock()
	defer h.unlockAndSend()
	if b.needsContinue && b.err == nil && !b.stream.reply.isHeaderSent {
		b.needsContinue = false
		h.addField(":status", "100")
		h.writeHeaderBlock(b.stream.id, false)
		h.startSending()
	}
	for b.first == nil && !b.isEnded && b.err == nil {
		if waitUntil(&b.isReadable, b.deadline) {
			b.discardData(os.ErrDeadlineExceeded)
		}
	}
	for b.first != nil && count < len(buffer) {
		copied := copy(buffer[count:], b.first.data[b.first.start:b.first.end])
		if count, b.first.start = count+copied, b.first.start+copied; b.first.start == b.first.end {
			b.removeFirstChunk()
		}
	}
	if b.releaseWindows(count); b.err == nil && b.first == nil && b.isEnded {
		return count, io.EOF
	}
	return count, b.err
}

func (b *http2Body) Close() error {
	b.stream.connection.mutex.Lock()
	defer b.stream.connection.unlockAndSend()
	b.discardData(http.ErrBodyReadAfterClose)
	return nil
}
