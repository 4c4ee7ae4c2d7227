package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
)

// getCompleteUsage returns the first usage reply of a gateway to which all others have contributed.
func (c *testCluster) getCompleteUsage(gatewayIndex int, key string) (status api.TenantStatus) {
	var err error
	apiClient := c.newClient(gatewayIndex, key)
	c.waitUntil(func() bool {
		status, err = apiClient.GetUsage(c.t.Context())
		return err != nil || len(status.UnreachableGateways) == 0
	})
	require.NoError(c.t, err)
	return status
}

func TestUsageNamesTheGatewaysThatItLacks(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 2)
	key := c.createTenant("acme", nil)
	c.gateways[1].node.Close()
	status, err := c.newClient(0, key).GetUsage(t.Context())
	require.NoError(t, err)
	require.Equal(t, []string{"gateway-1"}, status.UnreachableGateways)
}
