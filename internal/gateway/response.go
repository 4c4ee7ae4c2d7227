package gateway

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/apierror"
	"github.com/zorvane/zorvane/internal/gateway/body"
)

const (
	// maxJSONRequestBytes limits the body of every request other than ingest.
	maxJSONRequestBytes = 1 << 20
	// discardTimeout and maxDiscardBytes bound the reading of a refused request's body.
	discardTimeout  = 5 * time.Second
	maxDiscardBytes = 64 << 20
)

// Header values are shared between replies, so that setting them allocates nothing.
var (
	jsonContentType  = []string{"application/json"}
	bearerChallenge  = []string{`Bearer realm="zorvane"`}
	retryAfterValues = [...][]string{1: {"1"}, {"2"}, {"3"}, {"4"}, {"5"}}
)

// readJSON decodes the request's body into value. An empty body leaves value unchanged, and an unknown field is an error.
func readJSON(r *http.Request, value any) error {
	data, err := io.ReadAll(io.LimitReader(r.Body, maxJSONRequestBytes+1))
	switch {
	case err != nil:
		return newReadError(err)
	case len(data) > maxJSONRequestBytes:
		return apierror.New(apierror.TooLarge, "body_too_large", "request body exceeds the limit of %d bytes", maxJSONRequestBytes)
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

// newReadError reports a body that did not arrive whole. It is retryable, because a network fault is the usual cause.
func newReadError(err error) *apierror.Error {
	return apierror.New(apierror.Unavailable, "body_incomplete", "request body did not arrive completely (the limit is %v): %v", readTimeout, err)
}

// writeJSON writes value as the reply. It returns an error only if nothing was written.
func writeJSON(w http.ResponseWriter, status int, value any) error {
	scratch := body.GetBuffer(0)
	defer scratch.Release()
	encoded := bytes.NewBuffer(scratch.Bytes)
	encoder := json.NewEncoder(encoded)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(value); err != nil {
		return err
	}
	writeBody(w, status, jsonContentType, encoded.Bytes())
	return nil
}

func writeBody(w http.ResponseWriter, status int, contentType []string, data []byte) {
	w.Header()["Content-Type"] = contentType
	w.WriteHeader(status)
	_, _ = w.Write(data) // An error means that the client is gone.
}

// writeEmptyObject is the reply of a call that returns nothing.
func writeEmptyObject(w http.ResponseWriter) error {
	return writeJSON(w, http.StatusOK, struct{}{})
}

// writeError writes failure in the API's own error form.
func writeError(w http.ResponseWriter, failure *apierror.Error) {
	detail := api.ErrorDetail{Code: failure.Code, Message: failure.Message, Position: failure.Position}
	_ = writeJSON(w, setErrorHeaders(w, failure), api.ErrorResponse{Error: detail})
}

// setErrorHeaders sets the headers that failure's status requires, and returns that status.
func setErrorHeaders(w http.ResponseWriter, failure *apierror.Error) int {
	status := failure.Class.HTTPStatus()
	switch status {
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		w.Header()["Retry-After"] = retryAfterValues[getRetryAfterSeconds(failure)]
	case http.StatusUnauthorized:
		w.Header()["Www-Authenticate"] = bearerChallenge
	}
	return status
}

// getRetryAfterSeconds rounds up to 1 to 5 seconds. The OpenTelemetry SDK drops a batch that is told to wait much longer.
func getRetryAfterSeconds(failure *apierror.Error) int {
	return min(max(int((failure.RetryAfter+time.Second-1)/time.Second), 1), len(retryAfterValues)-1)
}

// classifyError returns err as an API error. It logs the errors that need an operator.
func (s *Server) classifyError(r *http.Request, err error) *apierror.Error {
	failure, isUnwrapped := err.(*apierror.Error) //nolint:errorlint // Only avoids the copy that From makes.
	if !isUnwrapped {
		failure = apierror.From(err)
	}
	if failure.Class == apierror.Internal || failure.Class == apierror.Corrupt {
		s.node.Logger.Error("request failed", "route", r.Pattern, "error", err)
	}
	return failure
}

// discardBody reads the rest of a refused HTTP/1 request. If the server closed the connection instead, a client that is still
// sending would see a connection reset and not the reply. A client that waits for 100 Continue has sent no body.
func discardBody(w http.ResponseWriter, r *http.Request) {
	if r.ProtoMajor != 1 || r.ContentLength == 0 || r.ContentLength > maxDiscardBytes || len(r.Header["Expect"]) > 0 {
		return
	}
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(discardTimeout))
	_, _ = io.CopyN(io.Discard, r.Body, maxDiscardBytes)
}
