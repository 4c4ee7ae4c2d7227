package promises

import (
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// TestRevokedKeyReadsNothingWithoutQuorum restarts a gateway that missed a revocation while the metastore is unreachable.
func TestRevokedKeyReadsNothingWithoutQuorum(t *testing.T) {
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
}
