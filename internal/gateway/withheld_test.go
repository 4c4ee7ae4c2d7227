package gateway

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/metaapi"
)

func TestDecisionOnWithheldRequestsSucceedsOnlyIfARestoreKeepsIt(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	c.createTenant("acme", nil)
	for _, decision := range []string{"release", "discard"} {
		path := "/admin/v1/tenants/acme/keys/0123456789abcdef/" + decision
		c.syncErr = metaapi.ErrNotController
		c.gateways[0].send(t, http.MethodPost, path, testAdminToken, []byte("{}")).requireError(t, http.StatusServiceUnavailable, "not_backed_up")
		c.syncErr = nil
		require.Equal(t, http.StatusOK, c.gateways[0].send(t, http.MethodPost, path, testAdminToken, []byte("{}")).status)
	}
}
