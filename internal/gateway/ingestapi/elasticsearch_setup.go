package ingestapi

import (
	"net/http"
	"path"
	"strings"

	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/platform/apierror"
)

const (
	elasticsearchPrefix = "/elasticsearch"

	elasticsearchInfo = `{"name":"zorvane","cluster_name":"zorvane","cluster_uuid":"zorvane","tagline":"You Know, for Search",` +
		`"version":{"number":"8.19.0","build_flavor":"default"}}`
	acknowledgedReply = `{"acknowledged":true}`
	refreshReply      = `{"_shards":{"total":1,"successful":1,"failed":0}}`
)

// setupRoute has the replies to a request that shippers make before or after they send. They are constants, so they need no key.
// Every definition is reported to exist, and one that a shipper overwrites is discarded.
type setupRoute struct {
	// pattern is for path.Match. The patterns of http.ServeMux cannot exclude the names of APIs, which start with an underscore.
	pattern                       string
	getReply, putReply, postReply string
}

var setupRoutes = []setupRoute{
	{pattern: "", getReply: elasticsearchInfo},
	{pattern: "/", getReply: elasticsearchInfo},
	{pattern: "/_cat/health", getReply: `[{"status":"green"}]`},
	{pattern: "/_cluster/health", getReply: `{"cluster_name":"zorvane","status":"green"}`},
	{pattern: "/_license", getReply: `{"license":{"type":"basic","status":"active"}}`},
	{pattern: "/_xpack", getReply: `{"features":{"ilm":{"available":true,"enabled":true}}}`},
	{pattern: "/_index_template/*", getReply: `{"index_templates":[]}`, putReply: acknowledgedReply, postReply: acknowledgedReply},
	{pattern: "/_component_template/*", getReply: `{"component_templates":[]}`, putReply: acknowledgedReply, postReply: acknowledgedReply},
	{pattern: "/_template/*", getReply: `{}`, putReply: acknowledgedReply, postReply: acknowledgedReply},
	{pattern: "/_data_stream/*", getReply: `{"data_streams":[]}`, putReply: acknowledgedReply},
	{pattern: "/_ilm/policy/*", getReply: `{}`, putReply: acknowledgedReply},
	{pattern: "/_ingest/pipeline/*", getReply: `{}`, putReply: acknowledgedReply},
	{pattern: "/_alias/*", getReply: `{}`},
	{pattern: "/[^_]*", getReply: `{}`, putReply: acknowledgedReply}, // an index or an alias
	{pattern: "/_refresh", getReply: refreshReply, postReply: refreshReply},
	{pattern: "/*/_refresh", getReply: refreshReply, postReply: refreshReply},
}

// getMethodReply returns the empty string if the route does not take method.
func (s setupRoute) getMethodReply(method string) string {
	switch method {
	case http.MethodPut:
		return s.putReply
	case http.MethodPost:
		return s.postReply
	default:
		return s.getReply
	}
}

func (a *API) registerElasticsearchSetupRoutes() {
	a.mux.AddRoute("GET "+elasticsearchPrefix, serveElasticsearchSetup)
	for _, method := range []string{http.MethodGet, http.MethodPut, http.MethodPost} {
		a.mux.AddRoute(method+" "+elasticsearchPrefix+"/", serveElasticsearchSetup)
	}
}

func serveElasticsearchSetup(w http.ResponseWriter, r *http.Request) error {
	requestPath := strings.TrimPrefix(r.URL.EscapedPath(), elasticsearchPrefix) // An index name with a date format has an escaped slash.
	for _, route := range setupRoutes {
		isMatch, _ := path.Match(route.pattern, requestPath) // The patterns are valid.
		if reply := route.getMethodReply(r.Method); isMatch && reply != "" {
			httpapi.DiscardBody(w, r)
			setElasticsearchHeaders(w)
			httpapi.WriteBody(w, http.StatusOK, httpapi.JSONContentType, []byte(reply))
			return nil
		}
	}
	return apierror.New(apierror.NotFound, "unknown_route", "%s %.200q is not served: send documents with POST %s/_bulk", r.Method, r.URL.Path, elasticsearchPrefix)
}
