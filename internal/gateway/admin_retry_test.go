package gateway

import (
	"io"
	"net/http"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestDotSegmentsDeleteNothing(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	admin := c.newClient(0, testAdminToken)
	c.createTenant("acme", nil)

	for _, keyID := range []string{"..", "x/../..", ""} {
		_, err := admin.RevokeKey(t.Context(), "acme", keyID)
		require.ErrorContains(t, err, "invalid ID")
	}
	for _, path := range []string{"/admin/v1/tenants/acme/keys/..", "/admin/v1/nodes/./drain", "/admin/v1/nodes//drain"} {
		c.gateways[0].send(t, http.MethodDelete, path, testAdminToken, nil).requireError(t, http.StatusNotFound, "unknown_route")
	}
	_, err := admin.GetTenant(t.Context(), "acme")
	require.NoError(t, err)
}

// replyLosingTransport loses the reply to every second change, beginning with the first.
type replyLosingTransport struct {
	changeCount int
	// onLostReply, if set, runs before the client sees the error.
	onLostReply func()
}

func (l *replyLosingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request.Close = true
	reply, err := http.DefaultTransport.RoundTrip(request)
	if err == nil && request.Method != http.MethodGet {
		if l.changeCount++; l.changeCount%2 == 1 {
			reply.Body.Close()
			if l.onLostReply != nil {
				l.onLostReply()
			}
			return nil, io.ErrUnexpectedEOF
		}
	}
	return reply, err
}

func TestChangesApplyOnceAfterALostReply(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1), t.Context()
	admin := client.New(client.Config{URLs: []string{c.gateways[0].url}, Token: testAdminToken, HTTPClient: &http.Client{Transport: &replyLosingTransport{}}})

	_, err := admin.CreateTenant(ctx, "acme", map[string]any{"weight": 2})
	require.NoError(t, err)
	key, err := admin.CreateKey(ctx, "acme", tenant.ScopeIngest)
	require.NoError(t, err)
	keys, err := admin.ListKeys(ctx, "acme")
	require.NoError(t, err)
	require.Len(t, keys, 1)
	require.Equal(t, http.StatusOK, c.gateways[0].ingest(t, key.Secret, repeatEvents(1)).status)

	_, err = admin.RevokeKey(ctx, "acme", key.ID)
	require.NoError(t, err)
	c.gateways[0].ingest(t, key.Secret, repeatEvents(1)).requireError(t, http.StatusUnauthorized, "invalid_key")
	_, err = admin.RevokeKey(ctx, "acme", "0123456789abcdef")
	require.ErrorContains(t, err, "key_not_found")

	_, err = admin.DeleteTenant(ctx, "acme")
	require.NoError(t, err)
	_, err = admin.DeleteTenant(ctx, "acme")
	require.ErrorContains(t, err, "tenant_not_found")
}

func TestRetriedDeletionKeepsARecreatedTenant(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1), t.Context()
	c.createTenant("existing", nil)
	for id, expectedStatus := range map[string]int{"existing": 0, "missing": http.StatusNotFound} {
		transport := &replyLosingTransport{onLostReply: func() { c.createTenant(id, nil) }}
		admin := client.New(client.Config{URLs: []string{c.gateways[0].url}, Token: testAdminToken, HTTPClient: &http.Client{Transport: transport}})
		_, deletionErr := admin.DeleteTenant(ctx, id)
		keys, err := admin.ListKeys(ctx, id)
		require.NoError(t, err)
		require.Len(t, keys, 1)
		require.Equal(t, expectedStatus, client.GetStatus(deletionErr))
	}
	c.gateways[0].send(t, http.MethodDelete, "/admin/v1/tenants/existing?incarnation=", testAdminToken, nil).requireError(t, http.StatusBadRequest, "invalid_request")
}

func TestKeyHashBelongsToOneTenant(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	body := `{"scopes": ["query"], "hash": "` + tenant.HashSecret(c.createTenant("acme", nil)).String() + `"}`
	c.createTenant("other", nil)
	c.gateways[0].send(t, http.MethodPost, "/admin/v1/tenants/other/keys", testAdminToken, []byte(body)).requireError(t, http.StatusBadRequest, "invalid_request")
}

func TestConcurrentTenantUpdatesAllApply(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1), t.Context()
	admin := c.newClient(0, testAdminToken)
	c.createTenant("acme", nil)
	for value := 2; value < 12; value++ {
		var updates sync.WaitGroup
		for _, name := range []string{"weight", "query_concurrency"} {
			updates.Go(func() {
				_, err := admin.UpdateTenant(ctx, "acme", map[string]any{name: value})
				assert.NoError(t, err)
			})
		}
		updates.Wait()
		stored, err := admin.GetTenant(ctx, "acme")
		require.NoError(t, err)
		require.Equal(t, []int{value, value}, []int{int(stored.Limits.Weight), stored.Limits.QueryConcurrency})
	}

	_, err := admin.CreateTenant(ctx, "acme", nil)
	require.ErrorContains(t, err, "tenant_exists")
	_, err = admin.UpdateTenant(ctx, "deleted", map[string]any{"weight": 2})
	require.ErrorContains(t, err, "tenant_not_found")
}

func TestTenantUpdateKeepsExplicitLimits(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	admin := c.newClient(0, testAdminToken)
	c.createTenant("acme", map[string]any{"ingest_events_per_second": 1000, "ingest_burst_events": 2000, "retention": "2400h"})
	updateTenant := func(changes map[string]any) tenant.Tenant {
		updated, err := admin.UpdateTenant(t.Context(), "acme", changes)
		require.NoError(t, err)
		return updated
	}

	limits := updateTenant(map[string]any{"ingest_events_per_second": 500_000}).Limits
	require.EqualValues(t, 2000, limits.IngestBurstEvents)
	require.EqualValues(t, 500_000*4096, limits.IngestBytesPerSecond)
	require.Equal(t, "2400h", limits.Retention.String())

	updated := updateTenant(map[string]any{"ingest_burst_events": nil, "retention": nil})
	require.EqualValues(t, 1_000_000, updated.Limits.IngestBurstEvents)
	require.Equal(t, tenant.DefaultRetention, updated.GetDefaultRetentionPolicy().GetRetention(0))

	for _, changes := range []map[string]any{{"weight": 0}, {"wieght": 2}, {"wieght": nil}, {"Weight": 2}} {
		_, err := admin.UpdateTenant(t.Context(), "acme", changes)
		require.ErrorContains(t, err, "invalid_limits")
	}
}
