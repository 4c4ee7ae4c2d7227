package operations

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/getkin/kin-openapi/routers/legacy"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

// apiChecker sends requests, and validates them and their replies against docs/openapi.yaml.
type apiChecker struct {
	t      *testing.T
	url    string
	router routers.Router
	// succeeded holds "METHOD PATH" of each operation that got a 2xx.
	succeeded map[string]bool
}

// forbidUndocumentedProperties makes a member that schema does not list a failure.
func forbidUndocumentedProperties(schema *openapi3.SchemaRef) {
	if schema == nil {
		return
	}
	if value := schema.Value; value.Type.Is("object") && value.AdditionalProperties == (openapi3.AdditionalProperties{}) {
		value.AdditionalProperties.Has = new(false)
	}
	forbidUndocumentedProperties(schema.Value.Items)
	for _, property := range schema.Value.Properties {
		forbidUndocumentedProperties(property)
	}
}

// call sends the request "METHOD PATH", and returns the reply's members.
func (c *apiChecker) call(expectedStatus int, token, requestLine, body string) (reply map[string]any) {
	c.t.Helper()
	method, path, _ := strings.Cut(requestLine, " ")
	request, err := http.NewRequestWithContext(c.t.Context(), method, c.url+path, strings.NewReader(body))
	require.NoError(c.t, err)
	request.Header = http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {"application/json"}}
	route, pathParameters, err := c.router.FindRoute(request)
	require.NoError(c.t, err, requestLine)
	input := &openapi3filter.RequestValidationInput{Request: request, PathParams: pathParameters, Route: route, Options: &openapi3filter.Options{
		AuthenticationFunc: openapi3filter.NoopAuthenticationFunc, SkipSettingDefaults: true, IncludeResponseStatus: true,
	}}
	if expectedStatus < 300 {
		require.NoError(c.t, openapi3filter.ValidateRequest(c.t.Context(), input), requestLine)
		c.succeeded[method+" "+route.Path] = true
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	contents, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	require.Equal(c.t, expectedStatus, response.StatusCode, "%s: %s", requestLine, contents)
	output := &openapi3filter.ResponseValidationInput{RequestValidationInput: input, Status: response.StatusCode, Header: response.Header, Options: input.Options}
	require.NoError(c.t, openapi3filter.ValidateResponse(c.t.Context(), output.SetBodyBytes(contents)), requestLine)
	_ = json.Unmarshal(contents, &reply) // Some replies are not one JSON object.
	return reply
}

func testOpenAPI(t *testing.T, d *deployment) {
	document, err := openapi3.NewLoader().LoadFromFile("../../docs/openapi.yaml")
	require.NoError(t, err)
	require.NoError(t, document.Validate(t.Context()))
	var documented []string
	for path, item := range document.Paths.Map() {
		for method, operation := range item.Operations() {
			documented = append(documented, method+" "+path)
			for _, response := range operation.Responses.Map() {
				for _, media := range response.Value.Content {
					forbidUndocumentedProperties(media.Schema)
				}
			}
		}
	}
	document.Servers = nil
	router, err := legacy.NewRouter(document)
	require.NoError(t, err)
	openapi3filter.RegisterBodyDecoder("application/x-ndjson", openapi3filter.PlainBodyDecoder)
	c := &apiChecker{t: t, url: d.getURL("gateway-0/api"), router: router, succeeded: map[string]bool{}}

	const admin, tenantPath = devclustertest.AdminToken, "/admin/v1/tenants/openapi"
	c.call(200, admin, "PUT "+tenantPath, `{"limits": {"weight": 2, "retention": "24h"}}`)
	c.call(200, admin, "PATCH "+tenantPath, `{"limits": {"weight": 3, "tables": {"logs": {"retention": "12h"}, "audit": {}}}}`)
	created := c.call(201, admin, "POST "+tenantPath+"/keys", `{"scopes": ["ingest", "query"]}`)
	key := created["key"].(string)
	c.call(201, admin, "POST "+tenantPath+"/keys", `{"scopes": ["read"], "tables": ["audit"]}`)
	c.checkDataOperations(key)
	c.checkSignInOperations()
	c.checkSettingsOperations(c.call(201, admin, "POST "+tenantPath+"/keys", `{"scopes": ["admin", "read"]}`)["key"].(string))

	for _, path := range []string{"/healthz", "/readyz", "/ready", "/admin/v1/tenants", "/admin/v1/status", tenantPath, tenantPath + "/keys", tenantPath + "/usage", tenantPath + "/files?table=spans"} {
		c.call(200, admin, "GET "+path, "")
	}
	require.NotEmpty(t, c.call(200, admin, "GET /admin/v1/usage?tenant=openapi&step=day", "")["rows"])
	c.call(200, admin, "PUT "+tenantPath+"/suspension", "")
	c.call(200, key, "GET /v1/usage", "")
	c.call(200, admin, "DELETE "+tenantPath+"/suspension", "")
	c.checkOperatorOperations(d, key)
	d.startNodes("compactor-9")
	c.call(200, admin, "PUT /admin/v1/nodes/compactor-9/drain", "")
	c.call(200, admin, "DELETE /admin/v1/nodes/compactor-9/drain", "")
	c.call(400, admin, "DELETE /admin/v1/nodes/compactor-9", "")
	c.call(200, admin, "PUT /admin/v1/cluster-version", fmt.Sprintf(`{"version":%d}`, release.MaxClusterVersion))
	c.call(400, admin, "PUT /admin/v1/cluster-version", `{"version":9}`)
	d.stopNode("compactor-9")
	c.call(200, admin, "DELETE /admin/v1/nodes/compactor-9", "")

	c.call(200, admin, "PUT "+tenantPath, `{"limits": {"ingest_events_per_second": 1}}`)
	d.sendUntilThrottled(key)
	c.call(429, key, "POST /v1/ingest/logs", `{}`)
	c.call(429, key, "POST /v1/logs", `{"resourceLogs": [{"scopeLogs": [{"logRecords": [{}]}]}]}`)
	c.call(200, admin, "DELETE "+tenantPath+"/keys/"+created["id"].(string), "")
	c.call(200, admin, "POST "+tenantPath+"/keys/"+created["id"].(string)+"/release", "")
	c.call(200, admin, "POST "+tenantPath+"/keys/"+created["id"].(string)+"/discard", "")
	c.call(200, admin, "DELETE "+tenantPath, "")
	c.call(404, admin, "GET "+tenantPath, "")
	for _, operation := range documented {
		if strings.Contains(operation, "/v1/") {
			c.call(401, key, strings.NewReplacer("{table}", "logs", "{", "", "}", "").Replace(operation), "{}")
		}
	}
	require.ElementsMatch(t, documented, slices.Collect(maps.Keys(c.succeeded)), "this test must call every operation")

	// The gateway exports one latency series per route that it serves.
	served := map[string]bool{}
	routePattern := regexp.MustCompile(`request_duration_seconds_count\{route="([A-Z]+ /(v1|admin|auth|loki|health|ready)[^"]*)"`)
	for _, match := range routePattern.FindAllStringSubmatch(d.scrapeMetrics("gateway-0"), -1) {
		served[regexp.MustCompile(`ingest/\w+$`).ReplaceAllString(match[1], "ingest/{table}")] = true
	}
	require.ElementsMatch(t, slices.Collect(maps.Keys(served)), documented)
}

// checkSignInOperations signs in the user that TestInterfaces has queued at the provider.
func (c *apiChecker) checkSignInOperations() {
	c.call(200, "", "GET /auth/options", "")
	start := c.call(200, "", "POST /auth/start", `{"redirect_uri": "http://127.0.0.1:1/"}`)
	request, err := http.NewRequestWithContext(c.t.Context(), http.MethodGet, start["url"].(string), nil)
	require.NoError(c.t, err)
	response, err := http.DefaultTransport.RoundTrip(request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	redirect, err := response.Location()
	require.NoError(c.t, err)
	signIn := c.call(200, "", "POST /auth/finish",
		fmt.Sprintf(`{"redirect_uri": "http://127.0.0.1:1/", "code": %q, "verifier": %q}`, redirect.Query().Get("code"), start["verifier"]))
	token := signIn["tenants"].([]any)[0].(map[string]any)["token"].(string)
	c.call(200, token, "GET /v1/identity", "")
	c.call(201, token, "POST /v1/keys", `{"scopes": ["ingest"]}`)
	c.call(200, signIn["staff"].(map[string]any)["token"].(string), "GET /admin/v1/audit-log", "")
}

func (c *apiChecker) checkSettingsOperations(key string) {
	created := c.call(201, key, "POST /v1/keys", `{"scopes": ["read"], "name": "reader"}`)
	c.call(403, created["key"].(string), "GET /v1/deletions", "")
	c.call(200, key, "GET /v1/keys", "")
	c.call(200, key, "PUT /v1/rules", `{"rules": [{"action": "drop", "table": "logs", "search": "noise"}, {"action": "redact", "field": "a", "pattern": "b", "replacement": ""}]}`)
	c.call(200, key, "GET /v1/rules", "")
	c.call(200, key, "DELETE /v1/keys/"+created["id"].(string), "")
	c.call(200, key, "POST /v1/deletions", `{"table": "logs", "search": "absent", "dry_run": true}`)
	deletion := c.call(200, key, "POST /v1/deletions", `{"table": "logs", "where": "absent = 1", "start": "2020-01-01T00:00:00Z", "reference": "42"}`)
	c.call(200, key, "GET /v1/deletions", "")
	c.call(200, key, "GET /v1/deletions/"+deletion["id"].(string), "")
	c.call(404, key, "GET /v1/deletions/absent", "")
	for _, where := range []string{" ", "a IN (SELECT a FROM logs)", "a = ", "true) OR (true", "count(*) > 0"} {
		c.call(400, key, "POST /v1/deletions", fmt.Sprintf(`{"table": "logs", "where": %q}`, where))
	}
}

func (c *apiChecker) checkDataOperations(key string) {
	const traceID = "5b8efff798038103d269b633813fc60c"
	position := c.call(200, key, "POST /v1/tail", `{}`)
	c.call(200, key, "POST /v1/ingest/logs", `[{"message": "a", "tags": [1], "trace_id": "`+traceID+`"}, {"ok": true}]`)
	c.call(200, key, "POST /v1/logs", `{"resourceLogs": [{"scopeLogs": [{"logRecords": [{"body": {"stringValue": "b"}}]}]}]}`)
	c.call(200, key, "POST /v1/traces", `{"resourceSpans": [{"scopeSpans": [{"spans": [{"traceId": "`+traceID+`", "name": "c"}]}]}]}`)
	c.call(204, key, "POST /loki/api/v1/push", `{"streams": [{"stream": {"app": "x"}, "values": [["1799380800000000001", "d", {"user": "e"}]]}]}`)
	for _, path := range []string{"/v1/ingest/logs", "/v1/logs", "/v1/traces", "/loki/api/v1/push", "/v1/query"} {
		c.call(400, key, "POST "+path, `{"`)
	}
	c.call(200, devclustertest.AdminToken, "POST /admin/v1/compact", "")

	require.Contains(c.t, c.call(200, key, "POST /v1/query", `{"sql": "SELECT _time, message, tags FROM logs ORDER BY _time LIMIT 3", "no_cache": true}`), "next_cursor")
	require.Contains(c.t, c.call(400, key, "POST /v1/query", `{"sql": "SELECT FROM"}`)["error"], "position")
	c.call(200, key, "POST /v1/query", `{"sql": "SELECT $a, $b", "params": {"a": 1, "b": null}, "partial_results": true}`)
	require.NotEmpty(c.t, c.call(200, key, "GET /v1/queries", "")["queries"])
	c.call(503, key, "POST /v1/query", `{"sql": "SELECT 1 FROM logs", "min_snapshot": 1000000000000, "allow_stale": true}`)
	require.NotEmpty(c.t, c.call(200, key, "POST /v1/fields", `{"table": "logs", "start": "2020-01-01T00:00:00Z"}`)["fields"])
	require.NotEmpty(c.t, c.call(200, key, "POST /v1/fields/values", `{"field": "message", "limit": 5, "where": "true"}`)["values"])
	require.NotEmpty(c.t, c.call(200, key, "GET /v1/traces/"+traceID+"?allow_stale=true", "")["spans"])
	require.NotEmpty(c.t, c.call(200, key, "POST /v1/tail", `{"cursor": "`+position["cursor"].(string)+`"}`)["events"])
	c.call(200, key, "POST /v1/ingest/spans", `[{"trace_id": "a", "span_id": "1", "service": "web", "duration_ms": 2}, {"trace_id": "a", "parent_span_id": "1", "status": "error"}]`)
	require.NotEmpty(c.t, c.call(200, key, "POST /v1/service-map", `{"wait_for_ingest": true}`)["calls"])
	c.call(200, key, "POST /v1/export", `{"search": "a", "newest_first": true, "limit": 2}`)
	c.call(200, key, "GET /v1/usage", "")
	c.call(200, key, "GET /v1/usage/history?start=2027-01&format=csv", "")
	c.call(200, key, "GET /v1/identity", "")
	c.call(200, key, "GET /v1/tables", "")
	c.call(200, key, "PUT /v1/dashboards/main", `{"title": "Main", "range": "15m", "refresh_seconds": 10, "compare": "7d",
		"variables": [{"name": "a", "values": ["b"], "all": true, "default": "b"}, {"name": "c", "sql": "SELECT 1"}],
		"panels": [{"title": "All", "sql": "SELECT count(*) FROM logs", "type": "stat", "unit": "ms", "width": 1}]}`)
	c.call(200, key, "GET /v1/dashboards", "")
	c.call(200, key, "GET /v1/dashboards/main", "")
	c.call(200, key, "DELETE /v1/dashboards/main", "")
	c.call(200, key, "PUT /v1/searches/errors", `{"title": "Errors", "search": "level:error", "range": "1h", "columns": ["service"]}`)
	c.call(200, key, "GET /v1/searches", "")
	c.call(200, key, "GET /v1/searches/errors", "")
	c.call(200, key, "DELETE /v1/searches/errors", "")
	c.checkAlertOperations(key)
	c.call(403, key, "GET /admin/v1/status", "")
}

func (c *apiChecker) checkAlertOperations(key string) {
	const rule = `{"title": "All", "description": "d", "sql": "SELECT $a AS a, count(*) AS n FROM logs", "params": {"a": 1}, "labels": {"b": "c"},
		"range": "5s", "every": "10s", "for": "0s", "delay": "1s"}`
	c.call(200, key, "PUT /v1/alerts/main", rule)
	c.call(400, key, "PUT /v1/alerts/main", `{"title": "All", "sql": "SELECT 1", "webhook": "http://10.0.0.1"}`)
	for deadline := time.Now().Add(devclustertest.Timeout); c.call(200, key, "GET /v1/alerts/main", "")["state"] != "firing"; time.Sleep(100 * time.Millisecond) {
		require.True(c.t, time.Now().Before(deadline), "the alert does not fire")
	}
	require.NotEmpty(c.t, c.call(200, key, "GET /v1/alerts/main/history", "")["instances"])
	require.NotEmpty(c.t, c.call(200, key, "POST /v1/alerts/test", `{"sql": "SELECT 1 AS a", "every": "10m"}`)["instances"])
	c.call(200, key, "GET /v1/alerts", "")
	c.call(200, key, "PUT /v1/silences/main", `{"matchers": {"alertname": "main"}, "duration": "1h", "comment": "c"}`)
	require.NotEmpty(c.t, c.call(200, key, "GET /v1/silences", "")["silences"])
	c.call(200, key, "DELETE /v1/silences/main", "")
	c.call(200, key, "DELETE /v1/alerts/main", "")
}
