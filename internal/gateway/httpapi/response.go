package httpapi

import (
	"bytes"
	"encoding/json"
	"net/http"
	"strconv"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/body"
	"github.com/zorvane/zorvane/internal/platform/apierror"
)

const replyTimeout = time.Minute

// Header values are shared between replies, so that setting them allocates nothing.
var (
	JSONContentType  = []string{"application/json"}
	bearerChallenge  = []string{`Bearer realm="zorvane"`}
	retryAfterValues = [...][]string{1: {"1"}, {"2"}, {"3"}, {"4"}, {"5"}}
)

// WriteJSON writes value as the reply. It returns an error only if nothing was written.
func WriteJSON(w http.ResponseWriter, status int, value any) error {
	scratch := body.GetBuffer(0)
	defer scratch.Release()
	encoded, err := AppendJSON(scratch.Bytes, value)
	if err == nil {
		WriteBody(w, status, JSONContentType, encoded)
	}
	return err
}

// AppendJSON appends the body that WriteJSON sends for value.
func AppendJSON(data []byte, value any) ([]byte, error) {
	encoded := bytes.NewBuffer(data)
	encoder := json.NewEncoder(encoded)
	encoder.SetEscapeHTML(false)
	err := encoder.Encode(value)
	return encoded.Bytes(), err
}

// WriteBody writes data as the whole reply.
func WriteBody(w http.ResponseWriter, status int, contentType []string, data []byte) {
	w.Header()["Content-Type"] = contentType
	if isLastReply(w) {
		w.Header().Set("Content-Length", strconv.Itoa(len(data))) // DiscardBodyAfterReply flushes the reply.
	}
	w.WriteHeader(status)
	_, _ = w.Write(data) // An error means that the client is gone.
}

// WriteEmptyObject is the reply of a call that returns nothing.
func WriteEmptyObject(w http.ResponseWriter) error {
	return WriteJSON(w, http.StatusOK, struct{}{})
}

// WriteError writes failure in the API's own error form.
func WriteError(w http.ResponseWriter, failure *apierror.Error) {
	detail := api.ErrorDetail{Code: failure.Code, Message: failure.Message, Position: failure.Position}
	_ = WriteJSON(w, SetErrorHeaders(w, failure), api.ErrorResponse{Error: detail})
}

// SetErrorHeaders sets the headers that failure's status requires, and returns that status.
func SetErrorHeaders(w http.ResponseWriter, failure *apierror.Error) int {
	status := failure.Class.HTTPStatus()
	switch status {
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		w.Header()["Retry-After"] = retryAfterValues[GetRetryAfterSeconds(failure)]
	case http.StatusUnauthorized:
		w.Header()["Www-Authenticate"] = bearerChallenge
	}
	return status
}

// GetRetryAfterSeconds rounds up to 1 to 5 seconds. The OpenTelemetry SDK drops a batch whose Retry-After is much longer.
func GetRetryAfterSeconds(failure *apierror.Error) int {
	return min(max(int((failure.RetryAfter+time.Second-1)/time.Second), 1), len(retryAfterValues)-1)
}

// SetReplyDeadline bounds how long a slow client holds a reply in memory.
func SetReplyDeadline(w http.ResponseWriter) {
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(replyTimeout)) // Unsupported only by test recorders.
}
