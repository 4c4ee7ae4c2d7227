package gateway

import (
	"net/http"
	"strconv"
	"strings"

	"github.com/zorvane/zorvane/internal/apierror"
	"github.com/zorvane/zorvane/internal/gateway/body"
	"github.com/zorvane/zorvane/internal/protocol/json"
	"github.com/zorvane/zorvane/internal/tenant"
)

// nativeProtocol is /v1/ingest/{table}.
type nativeProtocol struct {
	table tenant.Table
}

func serveUnknownTable(_ http.ResponseWriter, r *http.Request) error {
	_, err := tenant.ParseTable(r.PathValue("table"))
	return apierror.New(apierror.NotFound, "unknown_table", "%v", err)
}

// parseHeaders takes any type other than text and protobuf for JSON, because curl and many agents label JSON as something else.
func (p nativeProtocol) parseHeaders(r *http.Request) (format bodyFormat, err error) {
	format = bodyFormat{table: p.table, decode: json.Decode}
	switch mediaType := getMediaType(r); mediaType {
	case "text/plain":
		format.decode = json.DecodeText
	case protobufMediaType, "application/protobuf", "application/xml", "text/xml", "text/csv", "multipart/form-data":
		return bodyFormat{}, newMediaTypeError(mediaType, "application/json, application/x-ndjson or text/plain")
	}
	format.encoding, err = parseEncoding(r, "Content-Encoding")
	return format, err
}

// writeSuccess writes an api.IngestResponse without reflection.
func (nativeProtocol) writeSuccess(w http.ResponseWriter, _ *http.Request, outcome ingestOutcome) {
	reply := body.GetBuffer(0)
	defer reply.Release()
	reply.Bytes = strconv.AppendInt(append(reply.Bytes, `{"accepted":`...), int64(outcome.eventCount), 10)
	if !outcome.isIdempotent {
		reply.Bytes = append(reply.Bytes, `,"idempotent":false`...)
	}
	writeBody(w, http.StatusOK, jsonContentType, append(reply.Bytes, "}\n"...))
}

func (nativeProtocol) writeFailure(w http.ResponseWriter, _ *http.Request, failure *apierror.Error) {
	writeError(w, failure)
}

const (
	jsonMediaType     = "application/json"
	protobufMediaType = "application/x-protobuf"
)

// getMediaType returns the Content-Type in lowercase without its parameters.
func getMediaType(r *http.Request) string {
	mediaType, _, _ := strings.Cut(getHeader(r, "Content-Type"), ";")
	return strings.ToLower(strings.TrimSpace(mediaType))
}

func newMediaTypeError(mediaType, expected string) error {
	return apierror.New(apierror.Unsupported, "unsupported_content_type", "Content-Type is %.100q: expected %s", mediaType, expected)
}

func parseEncoding(r *http.Request, headerName string) (body.Encoding, error) {
	value := getHeader(r, headerName)
	encoding, isSupported := body.ParseEncoding(value)
	if !isSupported {
		return 0, apierror.New(apierror.Unsupported, "unsupported_encoding",
			"%s is %.100q: expected gzip, zstd, deflate, snappy or identity", headerName, value)
	}
	return encoding, nil
}
