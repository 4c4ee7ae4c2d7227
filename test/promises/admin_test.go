package promises

import (
	"fmt"
	"net/http"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAdministration(t *testing.T) {
	c := getSharedCluster(t)
	for _, id := range []string{"0", "a_b-c", strings.Repeat("a", 63)} {
		requireStatus(t, http.StatusOK, c.callAdmin(http.MethodPut, "/tenants/"+id, `{}`))
	}
	for _, id := range []string{"A", "-a", "_a", "a.b", "a%2Fb", "a%0A", "%C3%A9", strings.Repeat("a", 64)} {
		requireStatus(t, http.StatusBadRequest, c.callAdmin(http.MethodPut, "/tenants/"+id, `{}`))
	}
	n := c.createTenant(t, "admin", object{"weight": 3, "retention": "48h"})
	path := "/tenants/" + n.id
	for _, limits := range []string{`{"weight":0}`, `{"weight":-1}`, `{"wieght":1}`, `{"retention":"0s"}`, `{"retention":"-1h"}`, `{"retention":30}`, `{"query_concurrency":"x"}`, `[`} {
		requireStatus(t, http.StatusBadRequest, c.callAdmin(http.MethodPut, path, `{"limits":`+limits+`}`))
	}
	requireStatus(t, http.StatusBadRequest, c.callAdmin(http.MethodPut, path, `{"retention":"8760h"}`))
	reply := requireStatus(t, http.StatusOK, c.callAdmin(http.MethodPut, path, `{"limits":{"ingest_events_per_second":1000}}`))
	limits := decodeJSON[struct{ Limits object }](t, reply.body).Limits
	require.Equal(t, `[1,"720h",2000,4096000]`, encodeJSON([]any{limits["weight"], limits["retention"], limits["ingest_burst_events"], limits["ingest_bytes_per_second"]}))

	requireStatus(t, http.StatusBadRequest, c.callAdmin(http.MethodPost, path+"/keys", `{"scopes":["owner"]}`))
	requireStatus(t, http.StatusNotFound, c.callAdmin(http.MethodPost, "/tenants/absent/keys", `{"scopes":["query"]}`))
	requireStatus(t, http.StatusNotFound, c.callAdmin(http.MethodGet, "/tenants/absent/files?table=logs", ""))
	requireStatus(t, http.StatusNotFound, c.callAdmin(http.MethodGet, "/absent", ""))
	require.Contains(t, c.callAdmin(http.MethodGet, path+"/files?table=logs", "").String(), `"files":[]`)
}

func TestNewKeyWorksOnEveryGatewayAtOnce(t *testing.T) {
	c := getSharedCluster(t)
	for index := range 20 {
		n := c.createTenant(t, fmt.Sprint("new-", index), nil)
		for _, gatewayURL := range c.gatewayURLs {
			requireStatus(t, http.StatusOK, sendRequest(http.MethodPost, gatewayURL+"/v1/query", n.key, `{"sql":"SELECT count(*) FROM logs"}`))
			requireStatus(t, http.StatusOK, sendRequest(http.MethodPost, gatewayURL+"/v1/ingest/logs", n.key, `{}`))
		}
	}
}

func TestListedRangesAreParquetFiles(t *testing.T) {
	skipIfExternal(t)
	skipWithoutDuckDB(t)
	c := getSharedCluster(t)
	tenants := []*tenant{c.createTenant(t, "files", nil), c.createTenant(t, "files", nil)}
	for _, n := range tenants {
		for _, table := range []string{"logs", "events"} {
			requireStatus(t, http.StatusOK, c.sendWithRetries(http.MethodPost, "/v1/ingest/"+table, n.key,
				strings.Repeat(encodeJSON(object{"source": n.id + table}), 1000), "Idempotency-Key", "key"))
		}
	}
	for range 2 {
		for _, n := range tenants {
			for _, table := range []string{"logs", "events"} {
				n.waitForRows(t, table, 1000)
				require.Equal(t, 1000, n.listFiles(t, table).sumRows())
				rows := runDuckDB(t, "SELECT source, count(*) FROM "+n.extractFiles(t, table)+" GROUP BY 1")
				require.Equal(t, fmt.Sprintf(`[[%q,1000]]`, n.id+table), encodeJSON(rows))
			}
		}
		c.forceCompaction(t)
	}
}

// TestSupervisor also checks that a request is still recognized after the whole cluster has restarted.
func TestSupervisor(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "supervisor", nil, "--writers", "2", "--query-workers", "1")
	for role, expected := range map[string]int{"gateway": 2, "queue": 3, "metastore": 3, "writer": 2, "query-worker": 1, "object-store": 1} {
		require.Len(t, c.listNodes(role), expected, role)
	}
	for _, role := range allRoles {
		before := c.listNodes(role)[0]
		assert.True(t, strings.HasPrefix(before.DataDirectory, c.directory+"/"), before.DataDirectory)
		c.signalNodes(t, syscall.SIGKILL, before.Name)
		after := c.waitForNode(t, before.Name)
		assert.NotEqual(t, before.PID, after.PID)
		assert.Equal(t, before.URL, after.URL)
	}
	n := c.createTenant(t, "restart", nil)
	for index, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGINT, syscall.SIGTERM} {
		for request := range index + 1 {
			n.ingestLogs(t, `{"a":1}`, "Idempotency-Key", fmt.Sprint(request))
		}
		nodes := c.listNodes("")
		c.signalNodes(t, syscall.SIGSTOP, c.listNodes("compactor")[0].Name)
		c.signalSupervisor(signal)
		for _, node := range nodes {
			waitUntil(t, node.Name+" ends with the supervisor", func() bool { return !isRunning(node.PID) })
		}
		c.startSupervisor(t)
		c.forceCompaction(t)
		require.Equal(t, index+1, n.countRows(t, "logs"))
	}
}
