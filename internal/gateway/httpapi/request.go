package httpapi

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"time"
	"unicode/utf8"

	"github.com/zorvane/zorvane/internal/gateway/body"
	"github.com/zorvane/zorvane/internal/platform/apierror"
)

const (
	// ReadTimeout bounds the time to receive a whole request.
	ReadTimeout = 2 * time.Minute
	// maxJSONRequestBytes limits the body of every request other than ingest.
	maxJSONRequestBytes = 1 << 20
	// DiscardTimeout and maxDiscardBytes bound the reading of a refused request's body.
	DiscardTimeout  = 5 * time.Second
	maxDiscardBytes = 64 << 20

	discardBufferBytes = 64 << 10
)

// GetHeader is r.Header.Get for a name in canonical form.
func GetHeader(r *http.Request, name string) string {
	if values := r.Header[name]; len(values) > 0 {
		return values[0]
	}
	return ""
}

// ReadJSON decodes the request's body into value. An empty body leaves value unchanged, and an unknown field is an error.
func ReadJSON(r *http.Request, value any) error {
	data, err := io.ReadAll(io.LimitReader(r.Body, maxJSONRequestBytes+1))
	switch {
	case err != nil:
		return NewReadError(err)
	case len(data) > maxJSONRequestBytes:
		return apierror.New(apierror.TooLarge, "body_too_large", "request body exceeds the limit of %d bytes", maxJSONRequestBytes)
	case !utf8.Valid(data): // The decoder would replace the invalid bytes, so a pattern or a condition would match other text.
		return apierror.New(apierror.Invalid, "invalid_request", "request body is not valid UTF-8")
	case len(bytes.TrimSpace(data)) == 0:
		return nil
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(value); err != nil {
		return apierror.New(apierror.Invalid, "invalid_request", "request body is invalid: %.300v", err)
	}
	if offset := decoder.InputOffset(); len(bytes.TrimSpace(data[offset:])) > 0 {
		return apierror.New(apierror.Invalid, "invalid_request", "request body continues after its JSON value at byte %d", offset)
	}
	return nil
}

// NewReadError reports a body that did not arrive whole. It is retryable, because a network fault is the most common cause.
func NewReadError(err error) *apierror.Error {
	return apierror.New(apierror.Unavailable, "body_incomplete", "request body did not arrive completely (the limit is %v): %v", ReadTimeout, err)
}

// DiscardBody reads the rest of a refused HTTP/1 request. If the server closed the connection instead, a client that is still
// sending would receive a connection reset and not the reply.
func DiscardBody(w http.ResponseWriter, r *http.Request) {
	if r.ProtoMajor == 1 {
		DiscardBodyWithin(w, r, DiscardTimeout)
	}
}

// DiscardBodyWithin is DiscardBody for any version of HTTP. It returns the number of bytes that it has read.
func DiscardBodyWithin(w http.ResponseWriter, r *http.Request, timeout time.Duration) int64 {
	switch {
	case r.ContentLength == 0:
	case len(r.Header["Expect"]) > 0:
		if r.ProtoMajor == 1 {
			w.Header().Set("Connection", "close") // A read could send 100 Continue, so it is left to DiscardBodyAfterReply.
		}
	case r.ContentLength <= maxDiscardBytes:
		return readRemainingBody(w, r, timeout)
	}
	return 0
}

// DiscardBodyAfterReply is DiscardBody for a request with Expect, whose client either waits for the reply or is already sending.
func DiscardBodyAfterReply(w http.ResponseWriter, r *http.Request) {
	if r.ProtoMajor == 1 && len(r.Header["Expect"]) > 0 && isLastReply(w) && http.NewResponseController(w).Flush() == nil {
		readRemainingBody(w, r, DiscardTimeout)
	}
}

func isLastReply(w http.ResponseWriter) bool { return len(w.Header()["Connection"]) > 0 }

func readRemainingBody(w http.ResponseWriter, r *http.Request, timeout time.Duration) (byteCount int64) {
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(timeout))
	// Under overload most requests end here. io.Discard's own buffer would take a system call for every 8 KiB.
	buffer := body.GetBuffer(discardBufferBytes)
	defer buffer.Release()
	for err := error(nil); err == nil && byteCount <= maxDiscardBytes; {
		var count int
		count, err = r.Body.Read(buffer.Bytes[:discardBufferBytes])
		byteCount += int64(count)
	}
	return byteCount
}
