package promises

import (
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	dashboardBody = `{"title":"private-text","range":"15m","refresh_seconds":10,"panels":[{"title":"All","sql":"SELECT count(*) FROM logs","type":"stat","width":1}]}`
	privateEvents = `{"message":"private-text","private-text":1,"trace_id":"abc"}{"message":"private-text"}{"message":"private-text"}`
	pagingSQL     = "SELECT * FROM logs ORDER BY _time LIMIT 1"
)

type route struct{ method, path, body string }

var (
	// readRoutes would each return the string private-text to the tenant that stored privateEvents and dashboardBody.
	readRoutes = []route{
		{"POST", "/v1/query", `{"sql":"SELECT * FROM logs"}`}, {"POST", "/v1/query", `{"sql":"SELECT message, count(*) FROM logs GROUP BY 1","allow_stale":true}`},
		{"POST", "/v1/query", `{"sql":"DESCRIBE logs"}`}, {"POST", "/v1/fields", `{}`}, {"POST", "/v1/fields/values", `{"field":"message"}`},
		{"POST", "/v1/export", `{}`}, {"GET", "/v1/traces/abc", ""}, {"GET", "/v1/dashboards", ""}, {"GET", "/v1/dashboards/main", ""},
	}
	queryRoutes  = append([]route{{"POST", "/v1/tail", `{}`}, {"PUT", "/v1/dashboards/main", dashboardBody}, {"DELETE", "/v1/dashboards/main", ""}}, readRoutes...)
	ingestRoutes = []route{{"POST", "/v1/ingest/logs", `{}`}, {"POST", "/v1/logs", `{}`}, {"POST", "/v1/traces", `{}`}, {"POST", "/loki/api/v1/push", `{"streams":[]}`}}
)

func assertRoutesRefuse(t *testing.T, c *cluster, routes []route, token string, expectedStatuses ...int) {
	t.Helper()
	for _, r := range routes {
		for _, gatewayURL := range c.gatewayURLs {
			reply := sendRequest(r.method, gatewayURL+r.path, token, r.body, "Content-Type", "application/json")
			assert.Contains(t, expectedStatuses, reply.status, "%v: %s", r, reply)
		}
	}
}

func waitForKeyRefusal(t *testing.T, n *tenant) {
	for _, gatewayURL := range n.cluster.gatewayURLs {
		waitUntil(t, gatewayURL+" refuses the key", func() bool {
			return sendRequest(http.MethodGet, gatewayURL+"/v1/usage", n.key, "").status == http.StatusUnauthorized
		})
	}
}

func TestCredentialsAndScopes(t *testing.T) {
	c := getSharedCluster(t)
	n := c.createTenant(t, "scopes", nil)
	path := "/admin/v1/tenants/" + n.id
	adminRoutes := []route{
		{"PUT", path, `{}`}, {"GET", path, ""}, {"DELETE", path, ""}, {"GET", "/admin/v1/tenants", ""}, {"POST", path + "/keys", `{"scopes":["query"]}`},
		{"GET", path + "/keys", ""}, {"DELETE", path + "/keys/" + n.keyID, ""}, {"GET", path + "/files?table=logs", ""}, {"GET", path + "/usage", ""},
		{"POST", "/admin/v1/compact", ""}, {"GET", "/admin/v1/status", ""}, {"PUT", "/admin/v1/nodes/absent/drain", ""}, {"DELETE", "/admin/v1/nodes/absent", ""},
	}
	tenantRoutes := slices.Concat(queryRoutes, ingestRoutes, []route{{"GET", "/v1/usage", ""}})
	for _, token := range []string{"", "wrong", n.key[:len(n.key)-1], n.key + "x", n.keyID, *adminTokenFlag + "x"} {
		assertRoutesRefuse(t, c, slices.Concat(adminRoutes, tenantRoutes), token, 401)
	}
	assertRoutesRefuse(t, c, adminRoutes, n.key, 401, 403)
	assertRoutesRefuse(t, c, tenantRoutes, *adminTokenFlag, 401, 403)
	assertRoutesRefuse(t, c, queryRoutes, n.createKey(t, "ingest").key, 403)
	assertRoutesRefuse(t, c, ingestRoutes, n.createKey(t, "query").key, 403)
	requireStatus(t, http.StatusOK, c.sendWithRetries(http.MethodGet, "/v1/usage", "", "", "Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte("user:"+n.key))))
	require.NotContains(t, string(c.callAdmin(http.MethodGet, "/tenants/"+n.id+"/keys", "").body), n.key)

	requireStatus(t, http.StatusOK, sendRequest(http.MethodDelete, c.gatewayURLs[0]+path+"/keys/"+n.keyID, *adminTokenFlag, ""))
	requireStatus(t, http.StatusUnauthorized, sendRequest(http.MethodPost, c.gatewayURLs[0]+"/v1/ingest/logs", n.key, "{}"))
	waitForKeyRefusal(t, n)
	assertRoutesRefuse(t, c, tenantRoutes, n.key, 401)
}

func TestReadScopeChangesNothing(t *testing.T) {
	c := getSharedCluster(t)
	n := c.createTenant(t, "read-only", nil)
	readKey, queryKey := n.createKey(t, "read").key, n.createKey(t, "query").key
	const path = "/v1/dashboards/main"
	requireStatus(t, http.StatusOK, c.sendWithRetries(http.MethodPut, path, queryKey, dashboardBody))
	assertRoutesRefuse(t, c, append([]route{{"PUT", path, dashboardBody}, {"DELETE", path, ""}}, ingestRoutes...), readKey, 403)
	for _, key := range []string{readKey, queryKey} {
		for _, r := range readRoutes {
			requireStatus(t, http.StatusOK, c.sendWithRetries(r.method, r.path, key, r.body))
		}
	}
	requireStatus(t, http.StatusOK, c.sendWithRetries(http.MethodDelete, path, queryKey, ""))
}

// TestTenantsAreSeparate tries one tenant's data, cached results, cursor, tail position and dashboard with the key of
// another tenant, and with the key of a new tenant of the same ID.
func TestTenantsAreSeparate(t *testing.T) {
	c := getSharedCluster(t)
	owner := c.createTenant(t, "owner", nil)
	tailCursor := owner.startTail(t, "logs")
	owner.ingestLogs(t, privateEvents, "Idempotency-Key", "key")
	owner.ingestLogs(t, `{"a":1}`, "Idempotency-Key", "key")
	requireStatus(t, http.StatusOK, c.sendWithRetries(http.MethodPut, "/v1/dashboards/main", owner.key, dashboardBody))
	owner.waitForRows(t, "logs", 4)
	page := owner.runQueryRequest(t, object{"sql": pagingSQL})
	cursorRoute := route{"POST", "/v1/query", encodeJSON(object{"sql": pagingSQL, "cursor": page.NextCursor})}
	routes := append([]route{{"POST", "/v1/tail", encodeJSON(object{"cursor": tailCursor})}}, readRoutes...)
	assertOwnerSeesData := func() {
		for _, r := range routes {
			assert.Contains(t, string(c.sendWithRetries(r.method, r.path, owner.key, r.body).body), "private-text", "%v", r)
		}
	}
	assertSeesNothing := func(n *tenant) {
		for _, r := range routes {
			reply := c.sendWithRetries(r.method, r.path, n.key, r.body, "X-Scope-OrgID", owner.id)
			assert.Less(t, reply.status, 500, "%v: %s", r, reply)
			assert.NotContains(t, string(reply.body), "private-text", "%v", r)
		}
		requireStatus(t, http.StatusBadRequest, c.sendWithRetries(cursorRoute.method, cursorRoute.path, n.key, cursorRoute.body))
		assert.Empty(t, n.listFiles(t, "logs").Files)
	}
	assertOwnerSeesData()
	requireStatus(t, http.StatusOK, c.sendWithRetries(cursorRoute.method, cursorRoute.path, owner.key, cursorRoute.body))

	other := &tenant{cluster: c, id: owner.id[:len(owner.id)-1]} // One ID is a prefix of the other.
	other.setLimits(t, nil)
	other = other.createKey(t, "ingest", "query")
	assertSeesNothing(other)
	c.sendWithRetries(http.MethodDelete, "/v1/dashboards/main", other.key, "")
	requireStatus(t, http.StatusNotFound, c.callAdmin(http.MethodDelete, "/tenants/"+other.id+"/keys/"+owner.keyID, ""))
	requireStatus(t, http.StatusOK, c.callAdmin(http.MethodDelete, "/tenants/"+other.id, ""))
	routes = routes[1:] // Another test's forced compaction may expire the tail position.
	assertOwnerSeesData()
	routes = append(routes, route{"POST", "/v1/tail", encodeJSON(object{"cursor": tailCursor})})

	owner.ingestLogs(t, privateEvents) // These are still in the queue when the tenant is deleted.
	requireStatus(t, http.StatusOK, c.callAdmin(http.MethodDelete, "/tenants/"+owner.id, ""))
	owner.setLimits(t, nil)
	successor := owner.createKey(t, "ingest", "query")
	assertSeesNothing(successor)
	assertRoutesRefuse(t, c, slices.Concat(queryRoutes, ingestRoutes), owner.key, 401)
	c.forceCompaction(t)
	assertSeesNothing(successor)
	successor.ingestLogs(t, `{"a":1}`, "Idempotency-Key", "key")
	successor.waitForRows(t, "logs", 1)
}

func TestInternalPortsNeedTheSecret(t *testing.T) {
	skipIfExternal(t)
	c := getSharedCluster(t)
	n := c.createTenant(t, "ports", nil)
	n.ingestLogs(t, privateEvents)
	n.waitForRows(t, "logs", 3)
	objectPath := "/zorvane/" + n.listFiles(t, "logs").Files[0].Object
	for _, node := range c.listNodes("") {
		for _, token := range []string{"", n.key} {
			for _, path := range []string{"/", "/metrics", "/debug/pprof/", "/debug/pprof/cmdline"} {
				assert.Equal(t, http.StatusUnauthorized, sendRequest(http.MethodGet, node.InternalURL+path, token, "").status, "%s %s", node.Name, path)
			}
		}
		switch node.Role {
		case "gateway":
			assert.NotContains(t, string(sendRequest(http.MethodGet, node.URL+"/metrics", "", "").body), "zorvane_gateway")
			assert.NotContains(t, string(sendRequest(http.MethodGet, node.URL+"/debug/pprof/", "", "").body), "goroutine")
		case "object-store":
			for _, r := range []route{{"GET", objectPath, ""}, {"GET", "/zorvane?list-type=2", ""}, {"PUT", "/zorvane/unsigned", "x"}} {
				assert.Equal(t, http.StatusForbidden, sendRequest(r.method, node.URL+r.path, "", r.body).status, "%v", r)
			}
		case "metastore":
			assertMetastoreNeedsCertificate(t, node)
		}
	}
}

// assertMetastoreNeedsCertificate reads the member's client and peer addresses from its command line.
func assertMetastoreNeedsCertificate(t *testing.T, node clusterNode) {
	commandLine, err := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", node.PID))
	require.NoError(t, err)
	arguments := strings.Split(string(commandLine), "\x00")
	client := &http.Client{Timeout: 30 * time.Second, Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
	for _, name := range []string{"--client-listen", "--peer-listen"} {
		require.Contains(t, arguments, name)
		for _, scheme := range []string{"http://", "https://"} {
			if reply, err := client.Get(scheme + arguments[slices.Index(arguments, name)+1] + "/version"); err == nil {
				assert.GreaterOrEqual(t, reply.StatusCode, 400, "%s %s %s", node.Name, name, scheme)
				reply.Body.Close()
			}
		}
	}
}
