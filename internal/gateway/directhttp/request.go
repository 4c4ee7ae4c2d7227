package directhttp

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"math"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync"

	"github.com/valyala/fasthttp"
)

// chunkedLength is the length of a chunked body, both in net/http and in fasthttp.
const chunkedLength = -1

// exchange is the pooled state of one request and its reply.
type exchange struct {
	connection *connection
	// The parser reads a copy of the header, so that net/http can still get the original.
	headerSource bytes.Reader
	headerReader *bufio.Reader
	parsed       fasthttp.RequestHeader

	request http.Request
	header  http.Header
	// text and textEnds collect the strings of request, which then share one allocation. values backs the slices of header.
	text     []byte
	textEnds []int
	values   []string

	body  requestBody
	reply replyWriter
}

var exchanges = sync.Pool{New: func() any {
	e := &exchange{header: http.Header{}, headerReader: bufio.NewReaderSize(nil, readBufferBytes)}
	e.reply.header = http.Header{}
	return e
}}

func getExchange(c *connection) *exchange {
	e := exchanges.Get().(*exchange)
	e.connection = c
	return e
}

func (e *exchange) release() {
	clear(e.header)
	clear(e.reply.header)
	e.headerSource.Reset(nil)
	e.connection, e.request, e.body = nil, http.Request{}, requestBody{}
	e.reply = replyWriter{header: e.reply.header, content: e.reply.content[:0], output: e.reply.output[:0]}
	exchanges.Put(e)
}

// parseHeader returns the length of the body. isParsed is false unless header is that of a valid HTTP/1.1 request after which the
// client keeps the connection.
func (e *exchange) parseHeader(header []byte) (bodyBytes int64, isParsed bool) {
	e.headerSource.Reset(header)
	e.headerReader.Reset(&e.headerSource)
	if e.parsed.Read(e.headerReader) != nil || e.headerReader.Buffered() > 0 || !e.parsed.IsHTTP11() || e.parsed.ConnectionClose() {
		return 0, false
	}
	if bodyBytes = int64(e.parsed.ContentLength()); bodyBytes < chunkedLength {
		return 0, true // The header states no length.
	}
	return bodyBytes, bodyBytes <= math.MaxInt64-readBufferBytes
}

// prepareRequest converts the parsed header, and reports whether the request is direct.
func (e *exchange) prepareRequest(bodyBytes int64) (isDirect bool) {
	if !e.parsed.IsPost() && !e.parsed.IsPut() || bodyBytes == 0 {
		return false
	}
	e.text, e.textEnds, e.values = e.text[:0], e.textEnds[:0], e.values[:0]
	e.addText(e.parsed.Method())
	e.addText(e.parsed.RequestURI())
	e.addText(e.parsed.Host())
	for name, value := range e.parsed.All() {
		e.addText(name)
		e.addText(value)
	}
	text, start := string(e.text), 0
	for _, end := range e.textEnds {
		e.values, start = append(e.values, text[start:end]), end
	}
	target, err := url.ParseRequestURI(e.values[1])
	if err != nil || target.IsAbs() || !e.connection.server.isDirect(target.Path) {
		return false
	}
	for index := 3; index < len(e.values); index += 2 {
		name, value := e.values[index], e.values[index+1:index+2:index+2]
		if earlier := e.header[name]; earlier != nil {
			value = append(earlier, value...)
		}
		e.header[name] = value
	}
	delete(e.header, "Host") // As in net/http.

	c := e.connection
	e.body = requestBody{connection: c, remainingBytes: bodyBytes}
	if bodyBytes == chunkedLength {
		e.body.chunks = httputil.NewChunkedReader(c.reader)
	}
	e.reply.connection, e.reply.body = c, &e.body
	e.request = *c.template
	r := &e.request
	r.Method, r.RequestURI, r.Host, r.URL, r.Header, r.Body, r.ContentLength = e.values[0], e.values[1], e.values[2], target, e.header, &e.body, bodyBytes
	return e.header["Expect"] == nil
}

func (e *exchange) addText(text []byte) {
	e.text = append(e.text, text...)
	e.textEnds = append(e.textEnds, len(e.text))
}

// requestBody is the body of a direct request.
type requestBody struct {
	connection *connection
	// chunks is nil unless the body is chunked, and then replaces remainingBytes.
	chunks         io.Reader
	remainingBytes int64
	err            error
}

func (b *requestBody) isComplete() bool { return errors.Is(b.err, io.EOF) }

func (b *requestBody) Close() error { return nil }

func (b *requestBody) Read(buffer []byte) (count int, err error) {
	if b.err != nil {
		return 0, b.err
	}
	if b.chunks != nil {
		count, b.err = b.readChunks(buffer)
	} else {
		count, b.err = b.readContent(buffer)
	}
	if b.isComplete() {
		b.connection.startDepartureCheck()
	}
	return count, b.err
}

func (b *requestBody) readContent(buffer []byte) (int, error) {
	count, err := b.connection.reader.Read(buffer[:min(int64(len(buffer)), b.remainingBytes)])
	if b.remainingBytes -= int64(count); b.remainingBytes == 0 {
		return count, io.EOF
	}
	return count, convertEOF(err)
}

func (b *requestBody) readChunks(buffer []byte) (int, error) {
	count, err := b.chunks.Read(buffer)
	if !errors.Is(err, io.EOF) {
		return count, err
	}
	for trailerBytes := 0; trailerBytes < readBufferBytes; {
		line, err := b.connection.reader.ReadSlice('\n')
		switch {
		case err != nil:
			return count, convertEOF(err)
		case !bytes.HasSuffix(line, headerEnd[:2]):
			return count, errInvalidTrailer
		case len(line) == 2:
			return count, io.EOF
		}
		trailerBytes += len(line)
	}
	return count, errInvalidTrailer
}

var errInvalidTrailer = errors.New("the trailer of the chunked body is too long, or has a line that does not end with CRLF")

// convertEOF reports the end of the stream as an error, because it precedes the end of the body.
func convertEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}
