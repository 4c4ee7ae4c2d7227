package directhttp

import (
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// http2Reply is the [http.ResponseWriter] of a stream. It sends the header with the first content. `Connection: close` in that
// header causes a GOAWAY.
type http2Reply struct {
	stream *http2Stream
	header http.Header
	status int
	// content is not sent yet.
	content []byte
	isHead  bool
	// The connection's mutex guards the fields below.
	deadline     time.Time
	isHeaderSent bool
	err          error
}

func (w *http2Reply) Header() http.Header { return w.header }

func (w *http2Reply) WriteHeader(status int) {
	if w.status == 0 {
		w.status = status
	}
}

func (w *http2Reply) Write(data []byte) (count int, err error) {
	w.WriteHeader(http.StatusOK)
	if !w.allowsContent() {
		return 0, http.ErrBodyNotAllowed
	}
	for len(w.content)+len(data)-count > maxFrameBytes {
		end := count + maxFrameBytes - len(w.content)
		w.content, count = append(w.content, data[count:end]...), end
		if err := w.FlushError(); err != nil {
			return count, err
		}
	}
	w.content = append(w.content, data[count:]...)
	return len(data), nil
}

func (w *http2Reply) allowsContent() bool {
	return w.status != http.StatusNoContent && w.status != http.StatusNotModified
}

// Flush implements [http.Flusher], which gRPC's handler requires.
func (w *http2Reply) Flush() { _ = w.FlushError() }

// FlushError, SetReadDeadline and SetWriteDeadline are for [http.ResponseController].
func (w *http2Reply) FlushError() error {
	w.stream.connection.mutex.Lock()
	defer w.stream.connection.unlockAndSend()
	return w.sendContent(false)
}

func (w *http2Reply) SetReadDeadline(deadline time.Time) error {
	w.stream.connection.mutex.Lock()
	defer w.stream.connection.mutex.Unlock()
	w.stream.body.deadline = deadline
	w.stream.body.isReadable.Broadcast()
	return nil
}

func (w *http2Reply) SetWriteDeadline(deadline time.Time) error {
	w.stream.connection.mutex.Lock()
	defer w.stream.connection.mutex.Unlock()
	w.deadline = deadline
	w.stream.connection.isWritable.Broadcast()
	return nil
}

// sendContent adds the header and w.content to the connection's output, and if isEnd the trailers. REQUIRES: the connection's mutex is held.
func (w *http2Reply) sendContent(isEnd bool) error {
	s, h, content := w.stream, w.stream.connection, w.content
	if w.content = w.content[:0]; w.checkStream() != nil {
		return w.err
	}
	hasTrailers := isEnd && !w.isHead && w.hasTrailers()
	endsWithContent := isEnd && !hasTrailers
	if !w.isHeaderSent {
		w.addHeaderFields(content, isEnd)
		isLast := endsWithContent && (len(content) == 0 || w.isHead)
		if h.writeHeaderBlock(s.id, isLast); isLast {
			return nil
		}
	}
	if w.isHead {
		content = nil
	}
	if len(content) == 0 && endsWithContent {
		return h.frames.WriteData(s.id, true, nil)
	}
	for len(content) > 0 && w.checkStream() == nil {
		if count := min(int64(len(content)), s.getSendWindow(), h.sendWindow); count > 0 && len(h.output.data) < maxContentOutputBytes {
			s.sendWindowChange, h.sendWindow = s.sendWindowChange-count, h.sendWindow-count
			_ = h.frames.WriteData(s.id, endsWithContent && int(count) == len(content), content[:count])
			content = content[count:]
		} else if h.startSending(); waitUntil(&h.isWritable, w.deadline) {
			w.err = os.ErrDeadlineExceeded
		}
	}
	if hasTrailers && w.err == nil {
		w.addFields(true)
		h.writeHeaderBlock(s.id, true)
	}
	return w.err
}

func (w *http2Reply) checkStream() error {
	if w.err == nil && (w.stream.isRemoved || w.stream.connection.isClosed) {
		w.err = errStreamClosed
	}
	return w.err
}

func (w *http2Reply) isTrailer(name string) bool {
	return strings.HasPrefix(name, http.TrailerPrefix) || slices.Contains(w.header["Trailer"], name)
}

func (w *http2Reply) hasTrailers() bool {
	for name := range w.header {
		if w.isTrailer(name) {
			return true
		}
	}
	return false
}

// addHeaderFields gets the start of the content, or all of it if isEnd.
func (w *http2Reply) addHeaderFields(content []byte, isEnd bool) {
	h := w.stream.connection
	w.WriteHeader(http.StatusOK)
	if w.isHeaderSent = true; w.header["Connection"] != nil {
		h.goAway(http2.ErrCodeNo)
	}
	h.addField(":status", strconv.Itoa(w.status))
	w.addFields(false)
	if _, exists := w.header["Content-Type"]; !exists && len(content) > 0 {
		h.addField("content-type", http.DetectContentType(content))
	}
	if _, exists := w.header["Content-Length"]; !exists && isEnd && w.allowsContent() && (len(content) > 0 || !w.isHead) {
		h.addField("content-length", strconv.Itoa(len(content)))
	}
	if _, exists := w.header["Date"]; !exists {
		h.addField("date", formatCurrentDate())
	}
}

func (w *http2Reply) addFields(areTrailers bool) {
	for name, values := range w.header {
		if w.isTrailer(name) != areTrailers {
			continue
		}
		name = strings.ToLower(strings.TrimPrefix(name, http.TrailerPrefix))
		for _, value := range values {
			if !isConnectionField(name) && httpguts.ValidHeaderFieldValue(value) {
				w.stream.connection.addField(name, value)
			}
		}
	}
}

func (h *http2Connection) addField(name, value string) {
	_ = h.headerEncoder.WriteField(hpack.HeaderField{Name: name, Value: value}) // No write to a bytes.Buffer fails.
}

// writeHeaderBlock writes the fields of the calls of addField. The mutex must have been held since the first of them.
func (h *http2Connection) writeHeaderBlock(id uint32, isEnd bool) {
	fragment := h.headerBlock.Next(maxFrameBytes)
	_ = h.frames.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: fragment, EndStream: isEnd, EndHeaders: h.headerBlock.Len() == 0})
	for h.headerBlock.Len() > 0 {
		fragment = h.headerBlock.Next(maxFrameBytes)
		_ = h.frames.WriteContinuation(id, h.headerBlock.Len() == 0, fragment)
	}
	h.headerBlock.Reset()
}
