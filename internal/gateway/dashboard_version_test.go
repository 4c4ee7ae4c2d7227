package gateway

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIfMatchReplacesOnlyTheNamedDashboardVersion(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	key := c.createTenant("acme", nil)
	putTitle := func(title, ifMatch string) reply {
		return c.gateways[0].send(t, http.MethodPut, "/v1/dashboards/main", key, fmt.Appendf(nil, `{"title": %q}`, title), "If-Match", ifMatch)
	}
	putTitle("first", "*").requireError(t, http.StatusPreconditionFailed, "dashboard_changed")
	firstTag := putTitle("first", "").header.Get("ETag")
	require.Equal(t, firstTag, c.gateways[0].send(t, http.MethodGet, "/v1/dashboards/main", key, nil).header.Get("ETag"))

	second := putTitle("second", firstTag)
	require.Equal(t, http.StatusOK, second.status)
	require.Equal(t, http.StatusOK, putTitle("second", firstTag).status, "a repeated request must succeed")
	putTitle("third", firstTag).requireError(t, http.StatusPreconditionFailed, "dashboard_changed")
	stored, err := c.newClient(0, key).GetDashboard(t.Context(), "main")
	require.NoError(t, err)
	require.Equal(t, "second", stored.Title)

	require.Equal(t, http.StatusOK, putTitle("third", `"other", W/`+second.header.Get("ETag")).status)
}
