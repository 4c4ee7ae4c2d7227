package ingestapi

import (
	"net/http"

	"github.com/zorvane/zorvane/internal/gateway/body"
	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/ingest/protocol/loki"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/tenant"
)

var textContentType = []string{"text/plain; charset=utf-8"}

// lokiProtocol is Loki's push API. The API key names the tenant, so X-Scope-OrgID is ignored.
type lokiProtocol struct{}

// parseHeaders follows Loki: every type other than JSON is protobuf, which is snappy-compressed whether or not a header says so.
func (lokiProtocol) parseHeaders(r *http.Request) (bodyFormat, error) {
	encoding, err := parseEncoding(r, "Content-Encoding")
	if err != nil {
		return bodyFormat{}, err
	}
	format := bodyFormat{table: tenant.Logs, encoding: encoding, decode: loki.DecodeProtobuf}
	switch {
	case getMediaType(r) == jsonMediaType:
		format.decode = loki.DecodeJSON
		format.charset, err = parseCharset(r)
	case encoding == body.Identity || encoding == body.Snappy:
		format.encoding = body.Snappy
	default:
		format.innerEncoding = body.Snappy
	}
	return format, err
}

func (lokiProtocol) writeSuccess(w http.ResponseWriter, _ *http.Request, _ ingestOutcome) {
	w.WriteHeader(http.StatusNoContent)
}

func (lokiProtocol) writeFailure(w http.ResponseWriter, _ *http.Request, failure *apierror.Error) {
	httpapi.WriteBody(w, httpapi.SetErrorHeaders(w, failure), textContentType, []byte(failure.Code+": "+failure.Message+"\n"))
}
