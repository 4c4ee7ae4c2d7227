package gateway

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDashboardListingWaitsForTheTenantsEarlierOne(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	key, otherKey := c.createTenant("acme", nil), c.createTenant("other", nil)
	owner, err := c.newClient(0, testAdminToken).GetTenant(t.Context(), "acme")
	require.NoError(t, err)
	getListStatus := func(key string) int {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, c.gateways[0].url+"/v1/dashboards", nil)
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+key)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		return response.StatusCode
	}
	require.NoError(t, c.gateways[0].meters.GetOrCreate(&owner).RunListing(t.Context(), func() (int, error) {
		require.Equal(t, http.StatusTooManyRequests, getListStatus(key))
		require.Equal(t, http.StatusOK, getListStatus(otherKey))
		return 0, nil
	}))
	require.Equal(t, http.StatusOK, getListStatus(key))
}
