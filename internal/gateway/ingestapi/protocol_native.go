package ingestapi

import (
	"net/http"
	"strconv"
	"strings"

	"github.com/zorvane/zorvane/internal/gateway/body"
	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/ingest/protocol/json"
	"github.com/zorvane/zorvane/internal/platform/apierror"
)

// nativeProtocol is /v1/ingest/{table}.
type nativeProtocol struct{}

// parseHeaders takes any type other than text, CSV and protobuf for JSON, because curl and many agents label JSON as something else.
func (nativeProtocol) parseHeaders(r *http.Request) (format bodyFormat, err error) {
	format = bodyFormat{pathTableName: strings.TrimPrefix(r.URL.Path, nativePathPrefix), decode: json.Decode}
	switch mediaType := getMediaType(r); mediaType {
	case "text/plain":
		format.decode, format.isText = json.DecodeText, true
	case "text/csv", "application/csv", "text/tab-separated-values":
		format.decode, format.isCSV = json.DecodeCSV, true
	case protobufMediaType, "application/protobuf", "application/xml", "text/xml", "multipart/form-data":
		return bodyFormat{}, newMediaTypeError(mediaType, "application/json, application/x-ndjson, text/csv or text/plain")
	}
	if err = applyQueryParameters(r, &format); err != nil {
		return bodyFormat{}, err
	}
	if format.charset, err = parseCharset(r); err != nil {
		return bodyFormat{}, err
	}
	format.encoding, err = parseEncoding(r, "Content-Encoding")
	return format, err
}

// writeSuccess writes an api.IngestResponse without reflection.
func (nativeProtocol) writeSuccess(w http.ResponseWriter, _ *http.Request, outcome ingestOutcome) {
	reply := body.GetBuffer(0)
	defer reply.Release()
	reply.Bytes = strconv.AppendInt(append(reply.Bytes, `{"accepted":`...), int64(outcome.eventCount), 10)
	if outcome.droppedCount > 0 {
		reply.Bytes = strconv.AppendInt(append(reply.Bytes, `,"dropped":`...), int64(outcome.droppedCount), 10)
	}
	if outcome.untimedCount > 0 {
		reply.Bytes = strconv.AppendInt(append(reply.Bytes, `,"untimed":`...), int64(outcome.untimedCount), 10)
	}
	if outcome.guessedTimeCount > 0 {
		reply.Bytes = strconv.AppendInt(append(reply.Bytes, `,"time_guessed":`...), int64(outcome.guessedTimeCount), 10)
	}
	if !outcome.isIdempotent() {
		reply.Bytes = append(reply.Bytes, `,"idempotent":false`...)
	}
	httpapi.WriteBody(w, http.StatusOK, httpapi.JSONContentType, append(reply.Bytes, "}\n"...))
}

func (nativeProtocol) writeFailure(w http.ResponseWriter, _ *http.Request, failure *apierror.Error) {
	httpapi.WriteError(w, failure)
}

const (
	jsonMediaType     = "application/json"
	protobufMediaType = "application/x-protobuf"
)

// getMediaType returns the Content-Type in lowercase without its parameters.
func getMediaType(r *http.Request) string {
	mediaType, _, _ := strings.Cut(httpapi.GetHeader(r, "Content-Type"), ";")
	return strings.ToLower(strings.TrimSpace(mediaType))
}

func newMediaTypeError(mediaType, expected string) error {
	return apierror.New(apierror.Unsupported, "unsupported_content_type", "Content-Type is %.100q: expected %s", mediaType, expected)
}

func parseEncoding(r *http.Request, headerName string) (body.Encoding, error) {
	value := httpapi.GetHeader(r, headerName)
	encoding, isSupported := body.ParseEncoding(value)
	if !isSupported {
		return 0, apierror.New(apierror.Unsupported, "unsupported_encoding",
			"%s is %.100q: expected gzip, zstd, deflate, snappy or identity", headerName, value)
	}
	return encoding, nil
}
