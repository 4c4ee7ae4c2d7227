package directhttp

import (
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

// maxBufferedBytes of content are sent together with their length. A longer reply is chunked.
const maxBufferedBytes = 16 << 10

var lineBreakRemover = strings.NewReplacer("\r", " ", "\n", " ")

// replyWriter is the [http.ResponseWriter] of a direct request. It sends the header with the first content.
type replyWriter struct {
	connection *connection
	body       *requestBody
	header     http.Header
	status     int
	// content is not sent yet. output is the buffer of a write.
	content, output []byte
	// isLast means that the connection ends after this reply.
	isHeaderSent, isChunked, isLast bool
	err                             error
}

func (w *replyWriter) Header() http.Header { return w.header }

func (w *replyWriter) WriteHeader(status int) {
	if w.status == 0 {
		w.status = status
	}
}

func (w *replyWriter) Write(data []byte) (count int, err error) {
	w.WriteHeader(http.StatusOK)
	for len(w.content)+len(data)-count > maxBufferedBytes && w.err == nil {
		end := count + maxBufferedBytes - len(w.content)
		w.content, count = append(w.content, data[count:end]...), end
		w.sendContent(false)
	}
	if w.err != nil {
		return count, w.err
	}
	w.content = append(w.content, data[count:]...)
	return len(data), nil
}

// FlushError, SetReadDeadline and SetWriteDeadline are for [http.ResponseController].
func (w *replyWriter) FlushError() error {
	w.sendContent(false)
	return w.err
}

func (w *replyWriter) SetReadDeadline(deadline time.Time) error {
	return w.connection.socket.SetReadDeadline(deadline)
}

func (w *replyWriter) SetWriteDeadline(deadline time.Time) error {
	return w.connection.socket.SetWriteDeadline(deadline)
}

func (w *replyWriter) finishReply() error {
	w.sendContent(true)
	return w.err
}

func (w *replyWriter) sendContent(isEnd bool) {
	output := w.output[:0]
	if !w.isHeaderSent {
		output, w.isHeaderSent = w.appendHeader(output, isEnd), true
	}
	if !w.isChunked {
		output = append(output, w.content...)
	} else if len(w.content) > 0 {
		output = append(strconv.AppendInt(output, int64(len(w.content)), 16), "\r\n"...)
		output = append(append(output, w.content...), "\r\n"...)
	}
	if w.isChunked && isEnd {
		output = append(output, "0\r\n\r\n"...)
	}
	if w.output, w.content = output, w.content[:0]; w.err == nil && len(output) > 0 {
		_, w.err = w.connection.stream.Write(output)
	}
}

// appendHeader also decides how the content is delimited, and whether the connection ends.
func (w *replyWriter) appendHeader(output []byte, isEnd bool) []byte {
	w.WriteHeader(http.StatusOK)
	if w.isLast = w.header["Connection"] != nil || !w.body.isComplete() || w.connection.server.isClosing(); w.isLast {
		w.header.Set("Connection", "close")
	}
	output = strconv.AppendInt(append(output, "HTTP/1.1 "...), int64(w.status), 10)
	output = append(append(append(output, ' '), http.StatusText(w.status)...), "\r\n"...)
	output = appendField(output, "Date", formatCurrentDate())
	for name, values := range w.header {
		for _, value := range values {
			output = appendField(output, name, lineBreakRemover.Replace(value))
		}
	}
	switch {
	case w.status == http.StatusNoContent:
		w.content = w.content[:0]
	case w.header["Content-Length"] != nil:
	case isEnd:
		output = append(strconv.AppendInt(append(output, "Content-Length: "...), int64(len(w.content)), 10), "\r\n"...)
	default:
		output, w.isChunked = appendField(output, "Transfer-Encoding", "chunked"), true
	}
	return append(output, "\r\n"...)
}

func appendField(output []byte, name, value string) []byte {
	return append(append(append(append(output, name...), ": "...), value...), "\r\n"...)
}

type formattedDate struct {
	unixSecond int64
	text       string
}

var lastDate atomic.Pointer[formattedDate]

func formatCurrentDate() string {
	now, date := time.Now(), lastDate.Load()
	if date == nil || date.unixSecond != now.Unix() {
		date = &formattedDate{unixSecond: now.Unix(), text: now.UTC().Format(http.TimeFormat)}
		lastDate.Store(date)
	}
	return date.text
}
