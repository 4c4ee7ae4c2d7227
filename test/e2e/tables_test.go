package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

// httpCaller sends requests with one token, without retries.
type httpCaller struct {
	t          *testing.T
	url, token string
}

// send sends the request "METHOD PATH". headers alternates names and values.
func (c httpCaller) send(requestLine, body string, headers ...string) (status int, reply string) {
	c.t.Helper()
	method, path, _ := strings.Cut(requestLine, " ")
	request, err := http.NewRequestWithContext(c.t.Context(), method, c.url+path, strings.NewReader(body))
	require.NoError(c.t, err)
	request.Header = http.Header{"Authorization": {"Bearer " + c.token}, "Content-Type": {"application/json"}}
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	contents, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	return response.StatusCode, string(contents)
}

func (c httpCaller) requireStatus(expected int, requestLine, body string, headers ...string) string {
	c.t.Helper()
	status, reply := c.send(requestLine, body, headers...)
	require.Equal(c.t, expected, status, "%s %s: %s", requestLine, body, reply)
	return reply
}

// createKey needs the admin token, and returns a caller with a new key of the tenant.
func (c httpCaller) createKey(tenantID, body string) httpCaller {
	var key api.Key
	require.NoError(c.t, json.Unmarshal([]byte(c.requireStatus(201, "POST /admin/v1/tenants/"+tenantID+"/keys", body)), &key))
	return httpCaller{t: c.t, url: c.url, token: key.Secret}
}

func (c httpCaller) waitForRows(statement, expected string) {
	c.t.Helper()
	require.EventuallyWithT(c.t, func(collect *assert.CollectT) {
		_, reply := c.send("POST /v1/query", fmt.Sprintf(`{"sql": %q}`, statement))
		assert.Contains(collect, reply, `"rows":`+expected, statement)
	}, devclustertest.Timeout, pollInterval)
}

func startTablesCluster(t *testing.T) (*devclustertest.Cluster, httpCaller) {
	cluster := devclustertest.Start(t, devclustertest.Options{
		Arguments: []string{"--object-faults", "none"}, Environment: []string{"ZORVANE_SWEEP_INTERVAL=500ms", "ZORVANE_FLUSH_INTERVAL=500ms"},
	})
	return cluster, httpCaller{t: t, url: cluster.GetGatewayURLs()[0], token: devclustertest.AdminToken}
}

const tablesTraceID = "5b8efff798038103d269b633813fc60c"

// listIngestBodies returns a request of each protocol that chooses its table by a header. Each has one event with the text marker.
func listIngestBodies(marker string) map[string]string {
	now := time.Now().UnixNano()
	return map[string]string{
		"POST /v1/logs": fmt.Sprintf(`{"resourceLogs": [{"scopeLogs": [{"logRecords": [{"timeUnixNano": "%d", "traceId": %q, "body": {"stringValue": %q}}]}]}]}`, now+1, tablesTraceID, marker),
		"POST /v1/traces": fmt.Sprintf(`{"resourceSpans": [{"scopeSpans": [{"spans": [{"startTimeUnixNano": "%d", "traceId": %q, "spanId": "0000000000000001", "name": %q}]}]}]}`,
			now+2, tablesTraceID, marker),
		"POST /loki/api/v1/push":    fmt.Sprintf(`{"streams": [{"stream": {"app": "x"}, "values": [["%d", %q]]}]}`, now+3, marker),
		"POST /elasticsearch/_bulk": fmt.Sprintf("{\"create\": {\"_id\": \"1\"}}\n{\"message\": %q}\n", marker),
	}
}

// listReadRequests returns a request of each route that reads table.
func listReadRequests(table string) [][2]string {
	filter := fmt.Sprintf(`"table": %q`, table)
	requests := [][2]string{
		{"POST /v1/fields", "{" + filter + "}"},
		{"POST /v1/fields/values", `{"field": "message", ` + filter + "}"},
		{"POST /v1/patterns", "{" + filter + "}"},
		{"POST /v1/differences", "{" + filter + `, "search": "a"}`},
		{"POST /v1/export", "{" + filter + "}"},
		{"POST /v1/tail", "{" + filter + "}"},
		{"POST /v1/context", `{"event": {"_time": "2027-01-01T00:00:00Z", "event": {"message": "first"}}, ` + filter + "}"},
		{"GET /v1/traces/" + tablesTraceID + "?spans_table=" + table, ""},
		{"GET /v1/traces/" + tablesTraceID + "?logs_table=" + table, ""},
	}
	predicate := fmt.Sprintf(`message IN (SELECT message FROM %q)`, table)
	for _, path := range []string{"fields", "patterns", "export"} {
		requests = append(requests, [2]string{"POST /v1/" + path, fmt.Sprintf(`{"table": "spans", "where": %q}`, predicate)})
	}
	for _, statement := range []string{
		`SELECT count(*) FROM %q`,
		`SELECT * FROM %q ORDER BY _time DESC LIMIT 2 OFFSET 1`,
		`SELECT * FROM %q WHERE search('first')`,
		`SELECT * FROM %q LIMIT 0`,
		`DESCRIBE %q`,
		`EXPLAIN SELECT * FROM %q`,
		`SELECT (SELECT max(message) FROM %q)`,
		`SELECT count(*) FROM spans WHERE name IN (SELECT message FROM %q)`,
		`SELECT count(*) FROM spans s WHERE EXISTS (SELECT 1 FROM %q t WHERE t.message = s.name)`,
		`SELECT s.name, t.message FROM spans s JOIN %q t ON s.trace_id = t.trace_id`,
		`SELECT name FROM spans UNION ALL SELECT message FROM %q`,
		`WITH spans AS (SELECT * FROM %q) SELECT count(*) FROM spans`,
		`SELECT message FROM (SELECT * FROM (SELECT message FROM %q))`,
	} {
		requests = append(requests, [2]string{"POST /v1/query", fmt.Sprintf(`{"sql": %q}`, fmt.Sprintf(statement, table))})
	}
	return requests
}

func TestKeysAreLimitedToTheirTablesOnEveryRoute(t *testing.T) {
	t.Parallel()
	_, admin := startTablesCluster(t)
	// The name of the table is a keyword of SQL.
	admin.requireStatus(200, "PUT /admin/v1/tenants/acme", `{"limits": {"tables": {"order": {"retention": "9600h"}, "items": {}}}}`)
	full := admin.createKey("acme", `{"scopes": ["ingest", "query"]}`)
	owner := admin.createKey("acme", `{"scopes": ["ingest", "query"], "tables": ["order", "spans"]}`)
	limited := admin.createKey("acme", `{"scopes": ["ingest", "query"], "tables": ["spans"]}`)
	admin.requireStatus(400, "POST /admin/v1/tenants/acme/keys", `{"scopes": ["read"], "tables": []}`)
	admin.requireStatus(400, "POST /admin/v1/tenants/acme/keys", `{"scopes": ["read"], "tables": ["undeclared"]}`)

	const event = `{"_time": "2027-01-01T00:00:00Z", "message": "first"}`
	for range 2 { // The second round is a retry, and an equal request to another table is not.
		for _, table := range []string{"order", "items", "logs"} {
			full.requireStatus(200, "POST /v1/ingest/"+table, event, api.IdempotencyKeyHeader, "same")
		}
	}
	full.requireStatus(404, "POST /v1/ingest/undeclared", event)
	full.requireStatus(400, "POST /v1/ingest/order", event, api.TableHeader, "items")
	for _, table := range []string{"order", "logs", "undeclared"} {
		limited.requireStatus(403, "POST /v1/ingest/"+table, event)
	}
	for requestLine, body := range listIngestBodies("confidential") {
		for range 2 {
			status, reply := owner.send(requestLine, body, api.TableHeader, "order")
			require.Less(t, status, 300, reply)
		}
		full.requireStatus(404, requestLine, body, api.TableHeader, "undeclared")
		limited.requireStatus(403, requestLine, body, api.TableHeader, "order")
		if requestLine != "POST /v1/traces" {
			limited.requireStatus(403, requestLine, body)
		}
	}
	limited.requireStatus(200, "POST /v1/traces", listIngestBodies("public")["POST /v1/traces"])
	full.requireStatus(200, "POST /v1/logs", listIngestBodies("confidential")["POST /v1/logs"])
	const counts = `SELECT (SELECT count(*) FROM "order"), (SELECT count(*) FROM items), (SELECT count(*) FROM logs), (SELECT count(*) FROM spans)`
	full.waitForRows(counts, "[[5,1,2,1]]")
	admin.requireStatus(200, "POST /admin/v1/compact", "")
	full.waitForRows(counts, "[[5,1,2,1]]")

	for _, request := range listReadRequests("order") {
		for range 3 { // The repetitions fill the caches.
			owner.requireStatus(200, request[0], request[1])
		}
		require.Contains(t, limited.requireStatus(403, request[0], request[1]), "table_forbidden")
	}
	for _, request := range listReadRequests("undeclared") {
		require.Contains(t, full.requireStatus(400, request[0], request[1]), "unknown table")
		require.NotContains(t, limited.requireStatus(403, request[0], request[1]), "order")
	}
	full.requireStatus(200, "POST /v1/patterns", `{"table": "items"}`)
	require.Contains(t, full.requireStatus(400, "POST /v1/query", `{"sql": "SELECT a FROM metrics"}`), `"position":15`)
	trace := limited.requireStatus(200, "GET /v1/traces/"+tablesTraceID, "")
	require.Contains(t, trace, "public")
	require.Contains(t, trace, `"logs":[]`)
	admin.createKey("acme", `{"scopes": ["read"], "tables": ["items"]}`).requireStatus(403, "GET /v1/traces/"+tablesTraceID, "")

	const privateDashboard = `{"title": "confidential", "panels": [{"sql": "SELECT 1 FROM spans WHERE name IN (SELECT $name FROM \"ORDER\")"}]}`
	const publicDashboard = `{"title": "public", "panels": [{"sql": "WITH recent AS (SELECT * FROM spans) SELECT count(*) FROM recent"}]}`
	owner.requireStatus(200, "PUT /v1/dashboards/private", privateDashboard)
	limited.requireStatus(200, "PUT /v1/dashboards/shared", publicDashboard)
	limited.requireStatus(200, "GET /v1/dashboards/shared", "")
	limited.requireStatus(403, "PUT /v1/dashboards/shared", privateDashboard)
	limited.requireStatus(403, "PUT /v1/dashboards/private", publicDashboard)
	limited.requireStatus(403, "GET /v1/dashboards/private", "")
	limited.requireStatus(403, "DELETE /v1/dashboards/private", "")
	for statement, expectedStatus := range map[string]int{
		"SELECT 1 FROM undeclared": 403, // A 200 would show which tables exist.
		"WITH Items AS (SELECT * FROM spans) SELECT (SELECT 1 FROM items)":    200,
		"WITH items AS (SELECT * FROM items) SELECT 1 FROM items":             403,
		"SELECT 1 FROM (WITH items AS (SELECT 1) SELECT 1 FROM items), items": 403,
	} {
		limited.requireStatus(expectedStatus, "PUT /v1/searches/saved", fmt.Sprintf(`{"title": "Saved", "sql": %q}`, statement))
	}

	limited.waitForRows("SELECT count(*) FROM spans", "[[1]]")
	for _, path := range []string{"tables", "usage", "usage/history", "queries", "dashboards"} {
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			assert.Contains(collect, strings.ToLower(full.requireStatus(200, "GET /v1/"+path, "")), "order", path)
		}, 2*time.Minute, pollInterval)
		reply := limited.requireStatus(200, "GET /v1/"+path, "")
		require.NotRegexp(t, `\bitems|confidential|"logs"`, reply, path)
	}
	require.Contains(t, limited.requireStatus(200, "GET /v1/queries", ""), "SELECT count(*) FROM spans")
	require.JSONEq(t, `{"tables": [{"name": "spans", "retention": "720h"}, {"name": "order", "retention": "9600h"}]}`, owner.requireStatus(200, "GET /v1/tables", ""))
}

func TestEachTableHasItsOwnRetention(t *testing.T) {
	t.Parallel()
	cluster, admin := startTablesCluster(t)
	output, err := runAdminCommand(t, cluster, "tenant", "create", "acme", "tables.audit.retention=400d", "tables.debug.retention=1h")
	require.NoError(t, err, output)
	require.Regexp(t, `tables.audit.retention +9600h`, output)
	output, err = runAdminCommand(t, cluster, "key", "create", "acme", "--tables", "audit,debug")
	require.NoError(t, err, output)
	output, err = runAdminCommand(t, cluster, "key", "list", "acme")
	require.NoError(t, err, output)
	require.Contains(t, output, "audit,debug")

	user := admin.createKey("acme", `{"scopes": ["ingest", "query"]}`)
	for _, table := range []string{"audit", "debug", "logs", "events"} {
		user.requireStatus(200, "POST /v1/ingest/"+table, `{"message": "a"}`)
	}
	const counts = `SELECT (SELECT count(*) FROM audit), (SELECT count(*) FROM debug), (SELECT count(*) FROM logs), (SELECT count(*) FROM events)`
	user.waitForRows(counts, "[[1,1,1,1]]")

	for _, tables := range []string{`{"audit": null}`, `{"audit": {"retention": "9601h"}}`, `{"audit": {"retention": "0s"}}`, `{"Audit": {}}`, `{"pg_class": {}}`, `{"audit": {"days": 1}}`} {
		admin.requireStatus(400, "PUT /admin/v1/tenants/acme", `{"limits": {"tables": `+tables+`}}`)
	}
	admin.requireStatus(200, "PUT /admin/v1/tenants/acme", `{"limits": {"retention": "1s", "tables": {"debug": {}, "events": {"retention": "72h"}}}}`)
	user.waitForRows(counts, "[[1,1,0,1]]")

	output, err = runAdminCommand(t, cluster, "tenant", "update", "acme", "tables.debug.retention=1s")
	require.Error(t, err, output)
	require.Contains(t, output, "lowers the retention of the table debug from 1h to 1s")
	output, err = runAdminCommand(t, cluster, "tenant", "update", "acme", "tables.debug.retention=1s", "--yes")
	require.NoError(t, err, output)
	user.waitForRows(counts, "[[1,0,0,1]]")

	admin.requireStatus(200, "PATCH /admin/v1/tenants/acme", `{"limits": {"tables": {"debug": {"retention": "1h"}}}}`)
	user.waitForRows(counts, "[[1,1,0,1]]")
	admin.requireStatus(200, "PUT /admin/v1/tenants/acme", `{}`)
	user.waitForRows(counts, "[[1,1,1,1]]")
	require.JSONEq(t, `{"tables": [{"name": "logs", "retention": "720h"}, {"name": "spans", "retention": "720h"}, {"name": "events", "retention": "72h"},
		{"name": "audit", "retention": "9600h"}, {"name": "debug", "retention": "1h"}]}`, user.requireStatus(200, "GET /v1/tables", ""))
}
