package e2e

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

// runCommand runs a client command with the caller's key. failure is its standard error if it exits with an error.
func (c httpCaller) runCommand(input string, arguments ...string) (output, failure string) {
	command := exec.CommandContext(c.t.Context(), devclustertest.GetBinary(c.t), arguments...)
	var errorOutput bytes.Buffer
	command.Env, command.Stdin, command.Stderr = append(os.Environ(), "ZORVANE_URL="+c.url, "ZORVANE_KEY="+c.token), strings.NewReader(input), &errorOutput
	standardOutput, err := command.Output()
	if err != nil {
		failure = err.Error() + ": " + errorOutput.String()
	}
	return string(standardOutput), failure
}

func (c httpCaller) requireCommand(input string, arguments ...string) string {
	c.t.Helper()
	output, failure := c.runCommand(input, arguments...)
	require.Empty(c.t, failure, arguments)
	return output
}

func (c httpCaller) requireFailure(expected, input string, arguments ...string) {
	c.t.Helper()
	_, failure := c.runCommand(input, arguments...)
	require.Contains(c.t, failure, expected, arguments)
}

func TestCommandsForEventsAndDocuments(t *testing.T) {
	t.Parallel()
	_, admin := startTablesCluster(t)
	admin.requireStatus(200, "PUT /admin/v1/tenants/acme", `{"limits": {"tables": {"order": {}, "copy": {}}}}`)
	user := admin.createKey("acme", `{"scopes": ["ingest", "query"]}`)
	const events = `{"_time":"2027-01-01T00:00:01Z","level":"error","message":"first","n":1,"trace_id":"` + tablesTraceID + `"}
{"_time":"2027-01-01T00:00:02Z","level":"info","message":"second","n":2}
{"_time":"2027-01-01T00:00:03Z","level":"error","message":"third","n":3}
`
	user.requireCommand(events, "ingest", "--table", "order")
	user.requireCommand(`{"resourceSpans": [{"resource": {"attributes": [{"key": "service.name", "value": {"stringValue": "shop"}}]}, "scopeSpans": [{"spans": [`+
		`{"traceId": "`+tablesTraceID+`", "spanId": "0000000000000001", "name": "root", "startTimeUnixNano": "1798761600000000000", "endTimeUnixNano": "1798761602000000000"},`+
		`{"traceId": "`+tablesTraceID+`", "spanId": "0000000000000002", "parentSpanId": "0000000000000001", "name": "child", "status": {"code": 2},`+
		`"startTimeUnixNano": "1798761600500000000", "endTimeUnixNano": "1798761600501500000"}]}]}]}`+"\n", "ingest", "--table", "copy")
	user.waitForRows(`SELECT (SELECT count(*) FROM "order"), (SELECT count(*) FROM copy)`, "[[3,2]]")

	require.Equal(t, "2027-01-01T00:00:03.000Z error third n=3\n", user.requireCommand("", "search", "-t", "order", "-n", "1", "level:error"))
	require.Empty(t, user.requireCommand("", "search", "level:error"))
	user.requireFailure("unknown table", "", "search", "-t", "orders")
	require.Regexp(t, `^START +DURATION +SERVICE +SPAN\n\+0s +2s +shop +root\n\+500ms +1.5ms +shop {5,}  child \[error\]\n\n\S+ error first n=1 trace_id=\w+\n$`,
		user.requireCommand("", "trace", tablesTraceID, "--spans-table", "copy", "--logs-table", "order"))
	user.requireFailure("no span or log", "", "trace", tablesTraceID)

	directory := t.TempDir()
	exportPath := filepath.Join(directory, "export.ndjson")
	require.Equal(t, events, user.requireCommand("", "export", "-t", "order"))
	user.requireFailure("nosuch", "", "export", "-t", "order", "--where", "nosuch(1)", "--output", exportPath)
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
	user.requireCommand("", "export", "-t", "order", "--where", "n > 1", "--newest-first", "-n", "1", "--output", exportPath)
	exported, err := os.ReadFile(exportPath)
	require.NoError(t, err)
	require.Equal(t, strings.SplitAfter(events, "\n")[2], string(exported))

	user.requireCommand(`{"id": "errors", "title": "Errors", "table": "order", "search": "level:error OR second"}`, "saved-search", "put", "-")
	require.Equal(t, "2027-01-01T00:00:02.000Z info second n=2\n", user.requireCommand("", "search", "--saved", "errors", "n:2"))
	require.Regexp(t, `errors +Errors`, user.requireCommand("", "saved-search", "list"))
	limited := admin.createKey("acme", `{"scopes": ["query"], "tables": ["logs"]}`)
	require.NotContains(t, limited.requireCommand("", "saved-search", "list"), "Errors")
	limited.requireFailure("may not use", "", "search", "--saved", "errors")
	for _, body := range []string{`{"title": " "}`, `{"title": "a", "table": "orders"}`, `{"title": "a", "sql": "SELEKT"}`, `{"title": "a", "sql": "SELECT 1", "search": "b"}`, `{"title": "a", "range": "soon"}`} {
		user.requireStatus(400, "PUT /v1/searches/invalid", body)
	}

	const dashboard = `{
  "id": "main",
  "title": "A & B \\u003c",
  "compare": "7d",
  "variables": [
    {
      "name": "level",
      "sql": "SELECT DISTINCT level FROM \"order\"",
      "all": true
    }
  ],
  "panels": [
    {
      "title": "count",
      "sql": "SELECT count(*) FROM logs WHERE n > 1 AND level <> $level"
    }
  ]
}
`
	mainPath, unnamedPath := filepath.Join(directory, "main.json"), filepath.Join(directory, "unnamed.json")
	require.NoError(t, os.WriteFile(mainPath, []byte(dashboard), 0o600))
	require.NoError(t, os.WriteFile(unnamedPath, []byte(`{"title": "Unnamed"}`), 0o600))
	user.requireCommand("", "dashboard", "put", mainPath, unnamedPath)
	require.Equal(t, dashboard, user.requireCommand("", "dashboard", "get", "main")) //nolint:testifylint // The file must be the same text.
	limited.requireFailure("may not use", "", "dashboard", "get", "main")
	user.requireCommand("", "dashboard", "get", "--output-directory", filepath.Join(directory, "all"))
	require.FileExists(t, filepath.Join(directory, "all", "unnamed.json"))
	user.requireFailure("both have the id", "", "dashboard", "put", mainPath, filepath.Join(directory, "all", "main.json"))
	user.requireCommand("", "dashboard", "delete", "unnamed")
	require.NotContains(t, user.requireCommand("", "dashboard", "list"), "Unnamed")
	for _, members := range []string{`"compare": "week"`, `"variables": [{"name": "$a"}]`, `"variables": [{"name": "interval"}]`, `"variables": [{"name": "a"}, {"name": "a"}]`, `"variables": [{"name": "a", "sql": "SELEKT"}]`} {
		user.requireStatus(400, "PUT /v1/dashboards/invalid", `{"title": "a", `+members+`}`)
	}
}
