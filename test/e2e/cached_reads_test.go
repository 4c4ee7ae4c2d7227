package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

// Each endpoint that reads events is called twice after each change, so that the next change meets its warm caches.
func TestEveryReadFollowsCommitsDeletionsAndCompactions(t *testing.T) {
	t.Parallel()
	const traceID = "4bf92f3577b34da6a3ce929d0e0e4736"
	cluster := devclustertest.Start(t, devclustertest.Options{Environment: []string{"ZORVANE_COMPACTION_INTERVAL=1h"}})
	ctx, key, start := t.Context(), createAdminKey(t, cluster, "acme", nil), time.Now().Add(-10*time.Minute).UTC()
	own, tables := cluster.Admin.WithToken(key), []tenant.Table{tenant.Logs, tenant.Spans}
	empty, err := own.Query(ctx, api.QueryRequest{SQL: "SELECT count(*) FROM logs"})
	require.NoError(t, err)

	eventCount := 0
	sendEvents := func(user string) {
		for _, table := range tables {
			var body []byte
			for range 40 {
				eventCount++
				body = fmt.Appendf(body, `{"_time": %q, "message": "login of %[2]s", "service": %[2]q, "%[2]s_field": 1, "kind": "server", "duration_ns": 5, "is_first": %t, "trace_id": %q, "span_id": "%016x"}`+"\n",
					start.Add(time.Duration(eventCount)*time.Millisecond).Format(time.RFC3339Nano), user, user == "kept", traceID, eventCount)
			}
			_, err := own.Ingest(ctx, client.IngestRequest{Table: table, Body: body})
			require.NoError(t, err)
		}
		_, err := own.Query(ctx, api.QueryRequest{SQL: "SELECT count(*) FROM logs", ReadOptions: api.ReadOptions{WaitForIngest: true}})
		require.NoError(t, err)
	}
	// callEndpoint returns a reply without the members that differ between calls. The members of an export's lines stay.
	callEndpoint := func(route, members string) string {
		method, path, _ := strings.Cut(route, " ")
		request, err := http.NewRequestWithContext(ctx, method, cluster.GetGatewayURLs()[0]+path, strings.NewReader("{"+members+"}"))
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+key)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Equal(t, http.StatusOK, response.StatusCode, "%s: %s", route, body)
		if reply := map[string]json.RawMessage{}; json.Unmarshal(body, &reply) == nil {
			delete(reply, "stats")
			delete(reply, "warnings")
			return fmt.Sprintf("%s", reply)
		}
		return string(body)
	}
	sendEvents("kept")
	first, err := own.Query(ctx, api.QueryRequest{SQL: "SELECT * FROM logs ORDER BY _time LIMIT 1"})
	require.NoError(t, err)
	timeRange := fmt.Sprintf(`"start": %q, "end": %q`, start.Format(time.RFC3339Nano), start.Add(time.Minute).Format(time.RFC3339Nano))
	const tailRoute, traceRoute = "POST /v1/tail", "GET /v1/traces/" + traceID
	reads := [][2]string{
		{"POST /v1/query", `"sql": "SELECT message, count(*) FROM logs GROUP BY 1 ORDER BY 1", ` + timeRange},
		{"POST /v1/query", `"sql": "SELECT * FROM logs WHERE search('login') ORDER BY _time DESC LIMIT 500", ` + timeRange},
		{"POST /v1/query", `"sql": "SELECT DISTINCT l.message FROM logs l JOIN spans s ON l.message = s.message ORDER BY 1", ` + timeRange},
		{"POST /v1/fields", timeRange},
		{"POST /v1/fields/values", `"field": "message", ` + timeRange},
		{"POST /v1/patterns", timeRange},
		{"POST /v1/differences", `"where": "NOT is_first", ` + timeRange},
		{"POST /v1/service-map", timeRange},
		{"POST /v1/context", fmt.Sprintf(`"event": {"_time": %s, "event": %s}, "source_fields": [], "after": 500, `, first.Rows[0][0], first.Rows[0][1]) + timeRange},
		{"POST /v1/export", timeRange},
		{traceRoute, ""},
		{tailRoute, fmt.Sprintf(`"after_snapshot": %d, "limit": 500`, empty.Stats.Snapshot)},
	}
	checkReads := func(presentUser, absentUser string) {
		t.Helper()
		for _, read := range reads {
			route, members := read[0], read[1]
			for range 2 {
				reply := callEndpoint(route, members)
				require.Contains(t, reply, presentUser, route)
				require.NotContains(t, reply, absentUser, route)
				if route != tailRoute && route != traceRoute { // They have no option to bypass a cache.
					require.Equal(t, callEndpoint(route, members+`, "no_cache": true`), reply, route)
				}
			}
		}
	}
	deleteEvents := func(user string) {
		for _, table := range tables {
			_, err := own.DeleteEvents(ctx, api.DeletionRequest{EventFilter: api.EventFilter{Table: table.String(), Search: user}})
			require.NoError(t, err)
		}
	}

	sendEvents("alice")
	checkReads("alice", "brian")
	sendEvents("brian")
	checkReads("brian", "carol")
	deleteEvents("alice")
	checkReads("brian", "alice")
	sendEvents("carol")
	require.NoError(t, cluster.Admin.Compact(ctx))
	checkReads("carol", "alice")
	deleteEvents("brian")
	checkReads("carol", "brian")
}
