package operations

import (
	"context"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestRevocationReachesAGatewayWithoutTheMetastore(t *testing.T) {
	t.Parallel()
	ctx, d := t.Context(), startDeployment(t, nil)
	first, second, third := d.createAccount("first"), d.createAccount("second"), d.createAccount("third")
	admin := client.New(client.Config{URLs: d.listGatewayURLs()[:1], Token: d.environment["ADMIN_TOKEN"]})
	cutOff := client.New(client.Config{URLs: d.listGatewayURLs()[1:2], MaxAttempts: 1})
	ingest := func(ctx context.Context, a *account) error {
		_, err := cutOff.WithToken(a.key.Secret).Ingest(ctx, client.IngestRequest{Table: tenant.Logs, Body: []byte(`{"message": "hello"}`)})
		return err
	}
	// Without the metastore, the gateway cannot distinguish a revoked key from a new one, so it answers 503.
	requireRefused := func(a *account) {
		t.Helper()
		_, usageErr := cutOff.WithToken(a.key.Secret).GetUsage(ctx)
		_, dashboardErr := cutOff.WithToken(a.key.Secret).ListDashboards(ctx)
		for _, err := range []error{ingest(ctx, a), usageErr, dashboardErr} {
			require.Equal(t, http.StatusServiceUnavailable, client.GetStatus(err))
			require.ErrorContains(t, err, "does not know the API key")
		}
	}
	startCutOff := func() {
		d.startNode("gateway-1", "--metastore", d.getURL("unused"))
		waitUntil(t, "the gateway accepts events", func(ctx context.Context) error { return ingest(ctx, third) })
	}
	waitUntil(t, "the gateway knows the keys", func(ctx context.Context) error { return ingest(ctx, third) })
	d.stopNode("gateway-1")
	startCutOff()

	require.NoError(t, ingest(ctx, first))
	revocation, err := admin.RevokeKey(ctx, "first", first.key.ID)
	require.NoError(t, err)
	require.Equal(t, api.Revocation{Unconfirmed: []string{}, BackedUp: true}, revocation)
	requireRefused(first)

	d.stopNode("gateway-1")
	revocation, err = admin.DeleteTenant(ctx, "second")
	require.NoError(t, err)
	require.Equal(t, []string{"gateway-1"}, revocation.Unconfirmed)
	startCutOff()
	requireRefused(second)

	// Nothing is pushed to a gateway for a new key, so it arrives by polling.
	third.key, err = admin.CreateKey(ctx, "third", tenant.ScopeIngest)
	require.NoError(t, err)
	waitUntil(t, "the gateway accepts the new key", func(ctx context.Context) error { return ingest(ctx, third) })
}
