package ingestapi

import (
	"encoding/json"
	"net/http"
	"strconv"

	"github.com/zorvane/zorvane/internal/gateway/body"
	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/ingest/protocol/elasticsearch"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/tenant"
)

// maxIndexNameBytes is Elasticsearch's limit. The name in the path is copied into every event.
const maxIndexNameBytes = 255

func (a *API) registerElasticsearchRoutes() {
	for _, path := range []string{"/elasticsearch/_bulk", "/elasticsearch/{index}/_bulk"} {
		a.handleIngest("POST "+path, "elasticsearch", elasticsearchProtocol{})
		a.handleIngest("PUT "+path, "elasticsearch", elasticsearchProtocol{})
	}
	a.registerElasticsearchSetupRoutes()
}

// setElasticsearchHeaders sets the header without which the official clients reject a reply.
func setElasticsearchHeaders(w http.ResponseWriter) {
	w.Header().Set("X-Elastic-Product", "Elasticsearch")
	w.Header()["Content-Type"] = httpapi.JSONContentType
}

// elasticsearchProtocol is Elasticsearch's bulk API.
type elasticsearchProtocol struct{}

func (elasticsearchProtocol) parseHeaders(r *http.Request) (format bodyFormat, err error) {
	format = bodyFormat{table: tenant.Logs, bulk: &elasticsearch.Bulk{DefaultIndex: r.PathValue("index")}}
	if size := len(format.bulk.DefaultIndex); size > maxIndexNameBytes {
		return format, apierror.New(apierror.Invalid, "invalid_request", "the index name has %d bytes; the limit is %d", size, maxIndexNameBytes)
	}
	format.decode = format.bulk.Decode
	if err = applyQueryParameters(r, &format); err != nil {
		return format, err
	}
	if format.charset, err = parseCharset(r); err != nil {
		return format, err
	}
	format.encoding, err = parseEncoding(r, "Content-Encoding")
	if format.encoding == body.Gzip {
		format.encoding = body.GzipLines
	}
	return format, err
}

func (elasticsearchProtocol) writeSuccess(w http.ResponseWriter, _ *http.Request, outcome ingestOutcome) {
	setElasticsearchHeaders(w)
	httpapi.SetReplyDeadline(w)
	_ = outcome.bulk.WriteReply(w) // The client is gone.
}

func (elasticsearchProtocol) writeFailure(w http.ResponseWriter, r *http.Request, failure *apierror.Error) {
	setElasticsearchHeaders(w)
	status, errorType := httpapi.SetErrorHeaders(w, failure), failure.Code
	if status == http.StatusTooManyRequests {
		errorType = "es_rejected_execution_exception"
	}
	reply, _ := json.Marshal(map[string]any{"status": status, "error": map[string]string{"type": errorType, "reason": failure.Message}})
	// rsyslog, which sends no User-Agent, discards its batch after any complete error reply, and retries only if the transfer fails.
	// The reply is therefore truncated. An HTTP proxy would turn a missing reply into a complete 502.
	if (status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable) && r.UserAgent() == "" {
		w.Header().Set("Content-Length", strconv.Itoa(len(reply)+1))
		w.WriteHeader(status)
		_, _ = w.Write(reply) // An error means that the client is gone.
		_ = http.NewResponseController(w).Flush()
		panic(http.ErrAbortHandler)
	}
	httpapi.WriteBody(w, status, httpapi.JSONContentType, reply)
}
