package promises

import (
	"net/http"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// TestRevokedKeyIsRefusedWithoutQuorum restarts a gateway that missed a revocation while the metastore is unreachable.
func TestRevokedKeyIsRefusedWithoutQuorum(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "revocation", nil)
	n := c.createTenant(t, "revocation", nil)
	n.ingestLogs(t, privateEvents)
	n.waitForRows(t, "logs", 3)
	gateway := c.listNodes("gateway")[1]
	c.signalNodes(t, syscall.SIGSTOP, gateway.Name)
	requireStatus(t, http.StatusOK, sendRequest(http.MethodDelete, c.gatewayURLs[0]+"/admin/v1/tenants/"+n.id+"/keys/"+n.keyID, *adminTokenFlag, ""))
	time.Sleep(limitDelay)
	c.signalNodes(t, syscall.SIGSTOP, c.listNames("metastore")...)
	c.signalNodes(t, syscall.SIGKILL, gateway.Name)
	waitUntil(t, "the gateway listens", func() bool {
		return sendRequest(http.MethodGet, gateway.URL+"/healthz", "", "").status == http.StatusOK
	})
	time.Sleep(limitDelay)
	for _, r := range []route{{"POST", "/v1/query", `{"sql":"SELECT * FROM logs","allow_stale":true}`}, {"POST", "/v1/export", `{"allow_stale":true}`}} {
		assert.NotContains(t, string(sendRequest(r.method, gateway.URL+r.path, n.key, r.body).body), "private-text", r.path)
	}
	for _, r := range append([]route{{"GET", "/v1/usage", ""}}, ingestRoutes...) {
		reply := sendRequest(r.method, gateway.URL+r.path, n.key, r.body, "Content-Type", "application/json")
		assert.Contains(t, []int{http.StatusUnauthorized, http.StatusServiceUnavailable}, reply.status, "%v: %s", r, reply)
	}
}

func TestRevokedKeyStopsOnEveryGatewayAtOnce(t *testing.T) {
	owner := getSharedCluster(t).createTenant(t, "revoked", nil)
	for range 5 {
		n := owner.createKey(t, "ingest", "query")
		for _, gatewayURL := range n.cluster.gatewayURLs {
			requireStatus(t, http.StatusOK, sendRequest(http.MethodGet, gatewayURL+"/v1/identity", n.key, ""))
		}
		reply := requireStatus(t, http.StatusOK, n.cluster.callAdmin(http.MethodDelete, "/tenants/"+n.id+"/keys/"+n.keyID, ""))
		if len(decodeJSON[struct{ Unconfirmed []string }](t, reply.body).Unconfirmed) > 0 {
			waitForKeyRefusal(t, n) // On a busy machine, a node may not confirm within the call's 2 s.
		}
		assertRoutesRefuse(t, n.cluster, slices.Concat(ingestRoutes, queryRoutes), n.key, http.StatusUnauthorized)
	}
}
