package directhttp

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"net"
	"net/http"
	"os"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// readBufferBytes also bounds the header of a direct request.
	readBufferBytes = 4 << 10
	// departureCheckDelay is how long after its body a request starts to detect that its client has left. Most have ended by then,
	// which saves them a goroutine and a system call.
	departureCheckDelay = 100 * time.Millisecond
	// resetDelay lets a client that is still sending read the last reply, which a reset would discard.
	resetDelay = 500 * time.Millisecond
)

var headerEnd = []byte("\r\n\r\n")

// connectionState orders the start of a request and a shutdown.
const (
	stateIdle int32 = iota
	stateActive
	stateClosed
)

// connection is a client connection that net/http does not own.
type connection struct {
	server *Server
	// stream is socket, or TLS on it.
	socket, stream net.Conn
	reader         *bufio.Reader
	state          atomic.Int32
	// template has the fields that all requests of the connection share.
	template *http.Request
	cancel   context.CancelFunc
	// departureTimer starts detectDeparture. departureCheck counts it until it was stopped or has returned.
	departureTimer *time.Timer
	departureCheck sync.WaitGroup
	// multiplexer is set once the connection serves HTTP/2.
	multiplexer atomic.Pointer[http2Connection]
}

// startShutdown ends the connection if it is idle. Otherwise it ends after its requests.
func (c *connection) startShutdown() {
	if c.state.CompareAndSwap(stateIdle, stateClosed) {
		_ = c.socket.Close()
	} else if h := c.multiplexer.Load(); h != nil {
		h.startShutdown()
	}
}

// serveRequests returns when the connection must be closed, or has been transferred to net/http.
func (c *connection) serveRequests() (isTransferred bool) {
	s, settings := c.server, c.server.httpServer
	deadline := time.Now().Add(settings.ReadHeaderTimeout)
	_ = c.socket.SetDeadline(deadline)
	c.template = (&http.Request{Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1, RemoteAddr: c.socket.RemoteAddr().String()}).
		WithContext(settings.ConnContext(context.Background(), c.socket))
	if s.tlsConfig != nil {
		secure, err := c.performHandshake(deadline)
		// net/http gets the same error again. It logs that, and answers a client that has sent plain HTTP.
		if c.stream = secure; err != nil {
			return c.transferStream(secure)
		}
		if secure.ConnectionState().NegotiatedProtocol == "h2" {
			c.serveHTTP2(secure)
			return false
		}
	}
	c.reader = bufio.NewReaderSize(c.stream, readBufferBytes)
	if header, err := c.peekHeader(); err != nil {
		return false
	} else if bytes.Equal(header, http2PrefaceHeader) {
		c.serveHTTP2(c.reader)
		return false
	}
	ctx, cancel := context.WithCancel(c.template.Context())
	defer cancel()
	c.cancel, c.template = cancel, c.template.WithContext(ctx)
	for !s.isClosing() {
		header, err := c.peekHeader()
		if err != nil {
			return false
		}
		e := getExchange(c)
		bodyBytes, isParsed := e.parseHeader(header)
		isDirect := isParsed && e.prepareRequest(bodyBytes)
		if !isDirect {
			if e.release(); !isParsed || bodyBytes < 0 {
				return c.transferStream(&bufferedConnection{Conn: c.stream, reader: c.reader})
			}
		}
		if !c.state.CompareAndSwap(stateIdle, stateActive) {
			return false
		}
		s.reportState(c.socket, http.StateActive)
		_ = c.socket.SetWriteDeadline(time.Time{})
		if isDirect && !c.serveDirectly(e, len(header)) || !isDirect && !c.delegateRequest(int64(len(header))+bodyBytes) {
			return false
		}
		c.state.Store(stateIdle)
		s.reportState(c.socket, http.StateIdle)
		_ = c.socket.SetReadDeadline(time.Now().Add(settings.IdleTimeout))
	}
	return false
}

func (c *connection) transferStream(stream net.Conn) bool {
	_ = c.socket.SetDeadline(time.Time{})
	return c.state.CompareAndSwap(stateIdle, stateActive) && c.server.delegated.sendConnection(stream)
}

// peekHeader waits for the header of the next request, and leaves it in c.reader. It returns nil if the bytes are not
// a header with CRLF line ends that fits the buffer.
func (c *connection) peekHeader() ([]byte, error) {
	for hasDeadline := false; ; {
		if _, err := c.reader.Peek(1); err != nil {
			return nil, err
		}
		buffered, _ := c.reader.Peek(c.reader.Buffered())
		if blankCount := len(buffered) - len(bytes.TrimLeft(buffered, "\r\n")); blankCount > 0 { // Some clients end a body with a line.
			_, _ = c.reader.Discard(blankCount)
			continue
		}
		if index := bytes.Index(buffered, headerEnd); index >= 0 {
			return buffered[:index+len(headerEnd)], nil
		}
		hasBareLineFeed := bytes.Count(buffered, headerEnd[1:2]) != bytes.Count(buffered, headerEnd[:2])
		if hasBareLineFeed || len(buffered) == readBufferBytes {
			return nil, nil
		}
		if !hasDeadline {
			hasDeadline = true
			_ = c.socket.SetReadDeadline(time.Now().Add(c.server.httpServer.ReadHeaderTimeout))
		}
		if _, err := c.reader.Peek(len(buffered) + 1); err != nil {
			return nil, err
		}
	}
}

// serveDirectly calls the handler for the request in e, and reports whether another request may follow.
func (c *connection) serveDirectly(e *exchange, headerBytes int) (isReusable bool) {
	defer e.release()
	defer func() { c.logPanic(recover()) }()
	defer c.stopDepartureCheck(e)
	_, _ = c.reader.Discard(headerBytes)
	_ = c.socket.SetReadDeadline(time.Now().Add(c.server.httpServer.ReadTimeout))
	c.server.httpServer.Handler.ServeHTTP(&e.reply, &e.request)
	if e.reply.finishReply() != nil {
		return false
	}
	if !e.body.isComplete() {
		_ = closeWrite(c.stream)
		time.Sleep(resetDelay)
	}
	return !e.reply.isLast
}

// logPanic gets the result of recover after a handler.
func (c *connection) logPanic(cause any) {
	if cause != nil && cause != http.ErrAbortHandler { //nolint:errorlint // net/http compares it so.
		c.server.httpServer.ErrorLog.Printf("panic serving %s: %v\n%s", c.template.RemoteAddr, cause, debug.Stack())
	}
}

// startDepartureCheck is called at the end of a request's body.
func (c *connection) startDepartureCheck() {
	c.departureCheck.Add(1)
	if c.departureTimer == nil {
		c.departureTimer = time.AfterFunc(departureCheckDelay, c.detectDeparture)
	} else {
		c.departureTimer.Reset(departureCheckDelay)
	}
}

func (c *connection) detectDeparture() {
	defer c.departureCheck.Done()
	if _, err := c.reader.Peek(1); err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		c.cancel()
	}
}

func (c *connection) stopDepartureCheck(e *exchange) {
	switch {
	case !e.body.isComplete():
	case c.departureTimer.Stop():
		c.departureCheck.Done()
	default:
		_ = c.socket.SetReadDeadline(time.Unix(1, 0))
		c.departureCheck.Wait()
	}
}
