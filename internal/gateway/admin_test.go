package gateway

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/gateway/metering"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestTenantAndKeyLifecycle(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 2)
	admin, ctx := c.newClient(0, testAdminToken), t.Context()

	created, err := admin.PutTenant(ctx, "acme", map[string]any{"weight": 3, "retention": "24h"})
	require.NoError(t, err)
	require.Equal(t, "24h", created.Limits.Retention.String())
	stored, err := admin.GetTenant(ctx, "acme")
	require.NoError(t, err)
	require.Equal(t, created, stored)
	tenants, err := c.newClient(1, testAdminToken).ListTenants(ctx)
	require.NoError(t, err)
	require.Equal(t, []tenant.Tenant{created}, tenants)

	var key api.Key
	for range 20 {
		key, err = admin.CreateKey(ctx, "acme", tenant.ScopeIngest)
		require.NoError(t, err)
		require.Equal(t, http.StatusOK, c.gateways[1].ingest(t, key.Secret, repeatEvents(1)).status)
	}
	keys, err := admin.ListKeys(ctx, "acme")
	require.NoError(t, err)
	require.Contains(t, keys, api.Key{ID: key.ID, Scopes: key.Scopes})

	_, err = admin.RevokeKey(ctx, "acme", key.ID)
	require.NoError(t, err)
	c.gateways[0].ingest(t, key.Secret, repeatEvents(1)).requireError(t, 401, "invalid_key")
	c.waitUntil(func() bool { return c.gateways[1].ingest(t, key.Secret, nil).status == http.StatusUnauthorized })

	files, err := admin.ListFiles(ctx, "acme", tenant.Spans)
	require.NoError(t, err)
	require.Equal(t, api.FileList{Snapshot: 42, Files: []api.File{{Object: "acme/spans", Offset: 1, Size: 2, Rows: 3}}}, files)
	require.NoError(t, admin.Compact(ctx))

	oldKey := c.createTenant("acme", nil)
	_, err = admin.DeleteTenant(ctx, "acme")
	require.NoError(t, err)
	c.waitUntil(func() bool {
		return len(c.gateways[1].meters.List()) == 0 && c.gateways[1].ingestAPI.CountTenants() == 0
	})
	c.createTenant("acme", nil)
	c.gateways[0].ingest(t, oldKey, repeatEvents(1)).requireError(t, 401, "invalid_key")
}

func TestInvalidAdminRequests(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	key := c.createTenant("acme", nil)
	for _, test := range []struct {
		method, path, token, body string
		status                    int
		text                      string
	}{
		{"GET", "/admin/v1/tenants", "", "", 401, "missing_credential"},
		{"GET", "/admin/v1/tenants", "wrong", "", 401, "invalid_admin_token"},
		{"GET", "/admin/v1/tenants", key, "", 403, "admin_token_required"},
		{"PUT", "/admin/v1/tenants/Acme", testAdminToken, "", 400, "invalid_tenant_id"},
		{"PUT", "/admin/v1/tenants/a", testAdminToken, `{"limits":{"weight":-1}}`, 400, "limit weight is -1"},
		{"PUT", "/admin/v1/tenants/a", testAdminToken, `{"limits":{"wieght":1}}`, 400, "wieght"},
		{"PUT", "/admin/v1/tenants/a", testAdminToken, `{"weight":1}`, 400, "invalid_request"},
		{"PUT", "/admin/v1/tenants/a", testAdminToken, `{} {}`, 400, "invalid_request"},
		{"PUT", "/admin/v1/tenants/a", testAdminToken, fmt.Sprintf("%1000000s%100000s", "", ""), 413, "body_too_large"},
		{"GET", "/admin/v1/tenants/a", testAdminToken, "", 404, "tenant_not_found"},
		{"POST", "/admin/v1/tenants/a/keys", testAdminToken, `{"scopes":["query"]}`, 404, "tenant_not_found"},
		{"POST", "/admin/v1/tenants/acme/keys", testAdminToken, `{"scopes":["owner"]}`, 400, "invalid_scopes"},
		{"DELETE", "/admin/v1/tenants/acme/keys/0", testAdminToken, "", 404, "key_not_found"},
		{"GET", "/admin/v1/tenants/acme/files?table=x", testAdminToken, "", 400, "unknown_table"},
		{"DELETE", "/admin/v1/nodes/queue-0", testAdminToken, "", 400, "node_has_partitions"},
		{"DELETE", "/admin/v1/nodes/gateway-0", testAdminToken, "", 400, "node_is_live"},
		{"PUT", "/admin/v1/nodes/x/drain", testAdminToken, "", 404, "node_not_found"},
		{"PUT", "/v1/dashboards/a", key, `{"title":"A","panels":[{}]}`, 400, "panels[0].sql"},
		{"GET", "/v2/query", key, "", 404, "unknown_route"},
	} {
		c.gateways[0].send(t, test.method, test.path, test.token, []byte(test.body)).requireError(t, test.status, test.text)
	}
}

func TestClusterStatusAndNodeRemoval(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 2)
	admin, key := c.newClient(0, testAdminToken), c.createTenant("acme", nil)
	for _, gateway := range c.gateways {
		require.Equal(t, http.StatusOK, gateway.ingest(t, key, repeatEvents(5)).status)
	}
	require.NoError(t, admin.CheckReady(t.Context()))
	require.NoError(t, admin.SetNodeDraining(t.Context(), "gateway-1", true))

	status, err := admin.GetClusterStatus(t.Context())
	require.NoError(t, err)
	require.True(t, status.Nodes[1].Draining)
	require.Len(t, status.Partitions, sharedCount+overflowCount)
	require.EqualValues(t, 10, status.Tenants[0].Usage.AcceptedEvents)
	require.EqualValues(t, 2, status.Partitions[status.Tenants[0].Shard.Shared[0]-1].LagRecords)
	c.waitUntil(func() bool {
		return client.GetStatus(c.newClient(1, "").CheckReady(t.Context())) == http.StatusServiceUnavailable
	})

	c.gateways[1].stop()
	require.NoError(t, admin.RemoveNode(t.Context(), "gateway-1"))
	status, err = admin.GetClusterStatus(t.Context())
	require.NoError(t, err)
	require.Len(t, status.Nodes, 1)
}

func TestDashboardsBelongToOneTenant(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 2)
	key, ctx := c.createTenant("acme", nil), t.Context()
	owner, other := c.newClient(0, key), c.newClient(0, c.createTenant("other", nil))
	expected := api.Dashboard{ID: "main", Title: "Main", Panels: []api.Panel{{Title: "All", SQL: "SELECT count(*) FROM logs"}}}
	require.NoError(t, owner.PutDashboard(ctx, expected))

	dashboards, err := c.newClient(1, key).ListDashboards(ctx)
	require.NoError(t, err)
	require.Equal(t, []api.Dashboard{expected}, dashboards)
	_, err = other.GetDashboard(ctx, "main")
	require.Equal(t, http.StatusNotFound, client.GetStatus(err))
	require.Equal(t, http.StatusNotFound, client.GetStatus(other.DeleteDashboard(ctx, "main")))

	dashboard, err := owner.GetDashboard(ctx, "main")
	require.NoError(t, err)
	require.Equal(t, expected, dashboard)
	require.NoError(t, owner.DeleteDashboard(ctx, "main"))
	dashboards, err = owner.ListDashboards(ctx)
	require.NoError(t, err)
	require.Empty(t, dashboards)
}

func TestTenantMetricsAreBounded(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	for index := range 2 * metering.ExportedTenantCount {
		require.Equal(t, http.StatusOK, c.gateways[0].ingest(t, c.createTenant(fmt.Sprint("t", index), nil), repeatEvents(1)).status)
	}
	families, err := c.gateways[0].node.Metrics.Gather()
	require.NoError(t, err)
	seriesCounts := map[string]int{}
	for _, family := range families {
		seriesCounts[family.GetName()] = len(family.GetMetric())
	}
	require.Equal(t, metering.ExportedTenantCount, seriesCounts["zorvane_gateway_tenant_events_per_second"])
}

func TestOnlyAnExplicitRetentionShortensThatOfStoredEvents(t *testing.T) {
	t.Parallel()
	admin := startTestCluster(t, 1).newClient(0, testAdminToken)
	for _, step := range []struct {
		limits                      map[string]any
		expectedNew, expectedStored string
	}{
		{map[string]any{"retention": "8760h"}, "8760h", "8760h"},
		{map[string]any{"weight": 2}, "720h", "8760h"},
		{map[string]any{"retention": nil}, "720h", "8760h"},
		{map[string]any{"retention": "720h"}, "720h", "8760h"},
		{map[string]any{"retention": "1000h"}, "1000h", "8760h"},
		{nil, "720h", "8760h"},
		{map[string]any{"retention": "24h"}, "24h", "24h"},
		{nil, "720h", "720h"},
	} {
		updated, err := admin.PutTenant(t.Context(), "acme", step.limits)
		require.NoError(t, err)
		require.Equal(t, step.expectedNew, updated.Limits.Retention.String(), "limits %v", step.limits)
		require.Equal(t, step.expectedNew, updated.GetDefaultRetentionPolicy().GetRetention(updated.EarlierRetention.UntilSnapshot+1).String(), "limits %v", step.limits)
		require.Equal(t, step.expectedStored, updated.GetDefaultRetentionPolicy().GetRetention(int64(updated.Incarnation)).String(), "limits %v", step.limits)
		stored, err := admin.GetTenant(t.Context(), "acme")
		require.NoError(t, err)
		require.Equal(t, updated, stored)
	}
}

func TestTenantUIDDiffersBetweenClustersWithOneSecret(t *testing.T) {
	t.Parallel()
	var identities [2]api.Identity
	for index := range identities {
		c := startTestCluster(t, 1)
		tenantClient := c.newClient(0, c.createTenant("acme", nil))
		var err error
		identities[index], err = tenantClient.GetIdentity(t.Context())
		require.NoError(t, err)
		c.createTenant("acme", map[string]any{"weight": 2})
		require.NoError(t, c.gateways[0].authenticator.RefreshView(t.Context()))
		updated, err := tenantClient.GetIdentity(t.Context())
		require.NoError(t, err)
		require.Equal(t, identities[index], updated)
	}
	require.NotEqual(t, identities[0].UID, identities[1].UID)
}
