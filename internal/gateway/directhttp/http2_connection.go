package directhttp

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	maxStreamCount = 250
	// maxHandlerCount also counts the handlers of streams that the client has reset.
	maxHandlerCount = 2 * maxStreamCount
	// The windows bound the request bytes that no handler has read.
	connectionWindowBytes, streamWindowBytes = 4 << 20, 1 << 20
	// These are the initial values and the limit of RFC 9113.
	initialWindowBytes, maxWindowBytes = 1<<16 - 1, 1<<31 - 1
	maxFrameBytes, headerTableBytes    = 16 << 10, 4 << 10

	// frameBufferBytes lets one system call read several requests.
	frameBufferBytes = 32 << 10
	// closeDelay lets a client read the last frames of a connection.
	closeDelay = time.Second
)

// http2PrefaceHeader is the part of the client's preface that ends like an HTTP/1 header.
var http2PrefaceHeader = []byte("PRI * HTTP/2.0\r\n\r\n")

// http2Connection serves HTTP/2. One goroutine reads frames, each request has one, and replies share system calls.
//
// Invariants:
//  1. No I/O on the socket happens under mutex.
//  2. The reader waits for no handler, because the windows bound what it buffers. It waits only while the client reads no output.
//  3. A body ends with io.EOF only if the client has ended its stream, after as many bytes as its Content-Length states.
type http2Connection struct {
	*connection

	mutex sync.Mutex // Guards the fields below, and those of each stream.
	// isWritable is signalled when a send window grows, output is sent, or a stream ends.
	isWritable   sync.Cond
	streams      map[uint32]*http2Stream
	lastStreamID uint32
	handlerCount int

	receiveWindow                 receiveWindow
	sendWindow, initialSendWindow int64

	// frames writes to output, which is not sent yet, and headerEncoder to headerBlock.
	frames        *http2.Framer
	output        outputBuffer
	headerEncoder *hpack.Encoder
	headerBlock   bytes.Buffer
	isSending     bool

	// idleTimer runs while isIdle.
	idleTimer                     *time.Timer
	isIdle, isGoingAway, isClosed bool
}

// serveHTTP2 returns when the connection must be closed. The preface of the client is the next input.
func (c *connection) serveHTTP2(input io.Reader) {
	settings := c.server.httpServer
	c.template.Proto, c.template.ProtoMajor, c.template.ProtoMinor = "HTTP/2.0", 2, 0
	h := &http2Connection{
		connection: c, streams: map[uint32]*http2Stream{}, receiveWindow: newReceiveWindow(connectionWindowBytes),
		sendWindow: initialWindowBytes, initialSendWindow: initialWindowBytes,
	}
	h.isWritable.L, h.frames, h.headerEncoder = &h.mutex, http2.NewFramer(&h.output, nil), hpack.NewEncoder(&h.headerBlock)
	maxHeaderBytes := uint32(cmp.Or(settings.MaxHeaderBytes, http.DefaultMaxHeaderBytes))

	h.mutex.Lock()
	h.idleTimer = time.AfterFunc(settings.IdleTimeout, h.handleIdleTimeout)
	_ = h.frames.WriteSettings( // No write to output fails.
		http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: maxStreamCount},
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: streamWindowBytes},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: maxHeaderBytes},
	)
	_ = h.frames.WriteWindowUpdate(0, connectionWindowBytes-initialWindowBytes)
	h.unlockAndSend()
	if !c.state.CompareAndSwap(stateIdle, stateActive) {
		h.closeStreams(nil)
		return
	}
	if c.multiplexer.Store(h); c.server.isClosing() {
		h.startShutdown()
	}

	input = bufio.NewReaderSize(input, frameBufferBytes)
	reader := http2.NewFramer(nil, input)
	reader.ReadMetaHeaders, reader.MaxHeaderListSize = hpack.NewDecoder(headerTableBytes, nil), maxHeaderBytes
	reader.SetMaxReadFrameSize(maxFrameBytes)
	reader.SetReuseFrames()
	err := h.readPreface(input, reader)
	for err == nil {
		err = h.readFrame(reader)
	}
	h.closeStreams(err)
}

func (h *http2Connection) readPreface(input io.Reader, reader *http2.Framer) error {
	preface := make([]byte, len(http2.ClientPreface))
	if _, err := io.ReadFull(input, preface); err != nil {
		return err
	}
	if string(preface) != http2.ClientPreface {
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	frame, err := reader.ReadFrame()
	if err != nil {
		return err
	}
	settings, isSettings := frame.(*http2.SettingsFrame)
	if !isSettings {
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	_ = h.socket.SetReadDeadline(time.Time{})
	h.mutex.Lock()
	defer h.unlockAndSend()
	return h.applySettings(settings)
}

// readFrame returns an error that ends the connection, or nil.
func (h *http2Connection) readFrame(reader *http2.Framer) error {
	frame, err := reader.ReadFrame()
	h.mutex.Lock()
	defer h.unlockAndSend()
	if err == nil {
		err = h.handleFrame(frame)
	}
	if failure, isStreamError := err.(http2.StreamError); isStreamError { //nolint:errorlint // It is never wrapped.
		h.lastStreamID, err = max(h.lastStreamID, failure.StreamID), nil
		h.resetStream(failure.StreamID, failure.Code)
	}
	for err == nil && len(h.output.data) > maxOutputBytes && !h.isClosed {
		h.startSending()
		h.isWritable.Wait()
	}
	return err
}

func (h *http2Connection) handleFrame(frame http2.Frame) error {
	id := frame.Header().StreamID
	switch frame := frame.(type) {
	case *http2.MetaHeadersFrame:
		return h.handleHeaders(frame)
	case *http2.DataFrame:
		return h.handleData(frame)
	case *http2.SettingsFrame:
		return h.applySettings(frame)
	case *http2.WindowUpdateFrame:
		return h.growSendWindow(id, int64(frame.Increment))
	case *http2.RSTStreamFrame:
		if id > h.lastStreamID && !h.isGoingAway {
			return http2.ConnectionError(http2.ErrCodeProtocol)
		}
		h.removeStream(id)
	case *http2.PingFrame:
		if !frame.IsAck() {
			return h.frames.WritePing(true, frame.Data)
		}
	case *http2.GoAwayFrame:
		h.goAway(http2.ErrCodeNo)
	case *http2.PushPromiseFrame:
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	return nil
}

func (h *http2Connection) handleHeaders(frame *http2.MetaHeadersFrame) error {
	id := frame.StreamID
	switch s := h.streams[id]; {
	case id%2 == 0:
		return http2.ConnectionError(http2.ErrCodeProtocol)
	case s != nil && frame.StreamEnded() && len(frame.PseudoFields()) == 0: // Handlers get no trailers.
		return s.body.addData(nil, true)
	case s != nil:
		return http2.StreamError{StreamID: id, Code: http2.ErrCodeProtocol}
	case id <= h.lastStreamID || h.isGoingAway: // After a GOAWAY, the client knows that it can send the request elsewhere.
		return nil
	case len(h.streams) >= maxStreamCount || h.handlerCount >= maxHandlerCount:
		return http2.StreamError{StreamID: id, Code: http2.ErrCodeRefusedStream}
	}
	s, request := h.newStream(frame)
	if s == nil {
		return http2.StreamError{StreamID: id, Code: http2.ErrCodeProtocol}
	}
	handler := h.server.httpServer.Handler
	if frame.Truncated {
		handler = http.HandlerFunc(refuseLargeHeader)
	}
	h.streams[id], h.lastStreamID, h.handlerCount = s, id, h.handlerCount+1
	go s.runHandler(handler, request)
	return nil
}

func refuseLargeHeader(w http.ResponseWriter, _ *http.Request) {
	http.Error(w, "the request's header is too large", http.StatusRequestHeaderFieldsTooLarge)
}

func (h *http2Connection) handleData(frame *http2.DataFrame) (err error) {
	id, frameBytes, s := frame.StreamID, int(frame.Length), h.streams[frame.StreamID]
	if id > h.lastStreamID && !h.isGoingAway {
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	if !h.receiveWindow.take(frameBytes) {
		return http2.ConnectionError(http2.ErrCodeFlowControl)
	}
	switch {
	case s == nil: // The client may not have seen the stream's end yet.
	case !s.body.window.take(frameBytes):
		err = http2.StreamError{StreamID: id, Code: http2.ErrCodeFlowControl}
	default:
		if err = s.body.addData(frame.Data(), frame.StreamEnded()); err == nil {
			s.body.releaseWindows(frameBytes - len(frame.Data()))
			return nil
		}
	}
	h.releaseWindow(0, &h.receiveWindow, frameBytes)
	return err
}

func (h *http2Connection) applySettings(frame *http2.SettingsFrame) error {
	if frame.IsAck() {
		return nil
	}
	if err := frame.ForeachSetting(func(setting http2.Setting) error {
		if err := setting.Valid(); err != nil {
			return err
		}
		switch setting.ID {
		case http2.SettingHeaderTableSize:
			h.headerEncoder.SetMaxDynamicTableSize(setting.Val)
		case http2.SettingInitialWindowSize:
			h.initialSendWindow = int64(setting.Val)
		default: // The server pushes nothing, and keeps the smallest frame size.
		}
		return nil
	}); err != nil {
		return err
	}
	h.isWritable.Broadcast()
	return h.frames.WriteSettingsAck()
}

func (h *http2Connection) growSendWindow(id uint32, increment int64) error {
	h.isWritable.Broadcast()
	switch s := h.streams[id]; {
	case id == 0:
		if h.sendWindow += increment; h.sendWindow > maxWindowBytes {
			return http2.ConnectionError(http2.ErrCodeFlowControl)
		}
	case s != nil:
		if s.sendWindowChange += increment; s.getSendWindow() > maxWindowBytes {
			return http2.StreamError{StreamID: id, Code: http2.ErrCodeFlowControl}
		}
	case id > h.lastStreamID && !h.isGoingAway:
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	return nil
}

func (h *http2Connection) resetStream(id uint32, code http2.ErrCode) {
	_ = h.frames.WriteRSTStream(id, code)
	h.removeStream(id)
}

// removeStream ends the stream id, if it is open. Its handler's reads and writes then fail.
func (h *http2Connection) removeStream(id uint32) {
	if s := h.streams[id]; s != nil {
		delete(h.streams, id)
		s.isRemoved = true
		s.body.discardData(errStreamClosed)
		s.cancel()
		h.isWritable.Broadcast()
	}
}

// goAway refuses further streams. The connection is closed once it has been idle for closeDelay.
func (h *http2Connection) goAway(code http2.ErrCode) {
	if !h.isGoingAway || code != http2.ErrCodeNo {
		h.isGoingAway = true
		_ = h.frames.WriteGoAway(h.lastStreamID, code, nil)
		if h.isIdle {
			h.idleTimer.Reset(closeDelay)
		}
	}
}

func (h *http2Connection) startShutdown() {
	h.mutex.Lock()
	defer h.unlockAndSend()
	h.goAway(http2.ErrCodeNo)
}

func (h *http2Connection) handleIdleTimeout() {
	h.mutex.Lock()
	defer h.unlockAndSend()
	if h.isIdle && h.isGoingAway {
		_ = h.socket.Close()
	} else if h.isIdle {
		h.goAway(http2.ErrCodeNo)
	}
}

// updateIdleState counts the connection as active from a request's header until its reply is sent.
func (h *http2Connection) updateIdleState() {
	switch {
	case h.isClosed:
	case h.isIdle && h.handlerCount > 0:
		h.isIdle = false
		h.idleTimer.Stop()
		h.server.reportState(h.socket, http.StateActive)
	case !h.isIdle && h.handlerCount == 0 && !h.isSending:
		timeout := h.server.httpServer.IdleTimeout
		if h.isIdle = true; h.isGoingAway {
			timeout = closeDelay
		}
		h.idleTimer.Reset(timeout)
		h.server.reportState(h.socket, http.StateIdle)
	}
}

// closeStreams ends every stream, and sends the remaining output. cause is the reader's error.
func (h *http2Connection) closeStreams(cause error) {
	defer time.AfterFunc(closeDelay, func() { _ = h.socket.Close() }).Stop()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if code, isViolation := errors.AsType[http2.ConnectionError](cause); isViolation {
		h.goAway(http2.ErrCode(code))
	} else if errors.Is(cause, http2.ErrFrameTooLarge) {
		h.goAway(http2.ErrCodeFrameSize)
	}
	for id := range h.streams {
		h.removeStream(id)
	}
	for h.startSending(); h.isSending; {
		h.isWritable.Wait()
	}
	h.isClosed = true
	h.idleTimer.Stop()
}

// receiveWindow is the flow control of one stream's or connection's request bytes.
type receiveWindow struct {
	// The client may send availableBytes more. releasedBytes have been consumed, which the client has not been told yet.
	sizeBytes, availableBytes, releasedBytes int
}

func newReceiveWindow(sizeBytes int) receiveWindow {
	return receiveWindow{sizeBytes: sizeBytes, availableBytes: sizeBytes}
}

func (w *receiveWindow) take(byteCount int) (isAllowed bool) {
	w.availableBytes -= byteCount
	return w.availableBytes >= 0
}

// releaseWindow must follow each take too, so that a client never waits for bytes that have been released.
func (h *http2Connection) releaseWindow(id uint32, w *receiveWindow, byteCount int) {
	if w.releasedBytes += byteCount; w.releasedBytes > min(w.availableBytes, w.sizeBytes/8) {
		_ = h.frames.WriteWindowUpdate(id, uint32(w.releasedBytes))
		w.availableBytes, w.releasedBytes = w.availableBytes+w.releasedBytes, 0
	}
}
