package gateway

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/metadata/metastore/metastoretest"
	"github.com/zorvane/zorvane/internal/platform/node/nodetest"
	"github.com/zorvane/zorvane/internal/query/routing"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestRetriedKeyCreationRevivesNoKey(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1), t.Context()
	admin := c.newClient(0, testAdminToken)
	for expectedCode, revokeKey := range map[string]func(tenantID string){
		"key_revoked": func(tenantID string) {
			keys, err := admin.ListKeys(ctx, tenantID)
			require.NoError(t, err)
			_, err = admin.RevokeKey(ctx, tenantID, keys[0].ID)
			require.NoError(t, err)
		},
		"tenant_not_found": func(tenantID string) {
			_, err := admin.DeleteTenant(ctx, tenantID)
			require.NoError(t, err)
			_, err = admin.PutTenant(ctx, tenantID, nil)
			require.NoError(t, err)
		},
	} {
		_, err := admin.PutTenant(ctx, "acme", nil)
		require.NoError(t, err)
		transport := &replyLosingTransport{onLostReply: func() { revokeKey("acme") }}
		retrying := client.New(client.Config{URLs: []string{c.gateways[0].url}, Token: testAdminToken, HTTPClient: &http.Client{Transport: transport}})
		_, err = retrying.CreateKey(ctx, "acme", tenant.ScopeIngest)
		require.ErrorContains(t, err, expectedCode)
		keys, err := admin.ListKeys(ctx, "acme")
		require.NoError(t, err)
		require.Empty(t, keys)
	}
}

func TestGatewayThatCannotSaveARevocationIsUnconfirmed(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	notDirectory := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(notDirectory, nil, 0o600))
	for _, name := range []string{"caller", "peer"} {
		c.gateways = append(c.gateways, c.startGateway(name, c.metastore, filepath.Join(notDirectory, "view")))
	}
	c.startGateways(0)
	secret := c.createTenant("acme", nil)

	revocation, err := c.newClient(0, testAdminToken).RevokeKey(t.Context(), "acme", tenant.HashSecret(secret).FormatID())
	require.NoError(t, err)
	require.Equal(t, []string{"caller", "peer"}, revocation.Unconfirmed)
	for _, gateway := range c.gateways {
		gateway.ingest(t, secret, repeatEvents(1)).requireError(t, http.StatusUnauthorized, "invalid_key")
	}
}

func TestRevocationOmitsAStoppedQueryWorker(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	secret := c.createTenant("acme", nil)
	store := metastoretest.Connect(t, c.metastore)
	stopped := nodetest.Start(t, routing.Role, "stopped-worker") // It serves no procedure, so its confirmation fails.
	registration := store.Register(stopped)
	c.waitUntil(func() bool { return registration.CheckReady() == nil })
	require.NoError(t, store.MarkNodeStopped(t.Context(), stopped))
	addUnreachableNode(t, c, routing.Role, "unreachable-worker")

	revocation, err := c.newClient(0, testAdminToken).RevokeKey(t.Context(), "acme", tenant.HashSecret(secret).FormatID())
	require.NoError(t, err)
	require.Equal(t, []string{"unreachable-worker"}, revocation.Unconfirmed)
}

// Views index keys by hash, so the revocation of one of two such keys would make the other look revived, which halts the cluster.
func TestConcurrentCreationsGiveAHashToOneTenant(t *testing.T) {
	t.Parallel()
	c, tenantIDs := startTestCluster(t, 1), []string{"first", "second"}
	for _, id := range tenantIDs {
		c.createTenant(id, nil)
	}
	for range 20 {
		request := api.CreateKeyRequest{Scopes: []tenant.Scope{tenant.ScopeIngest}, Hash: tenant.HashSecret(tenant.GenerateSecret())}
		errs := make([]error, len(tenantIDs))
		var group sync.WaitGroup
		for index, id := range tenantIDs {
			admin := c.newClient(0, testAdminToken)
			group.Go(func() {
				errs[index] = admin.CallJSON(t.Context(), http.MethodPost, "/admin/v1/tenants/"+id+"/keys", request, nil)
			})
		}
		group.Wait()
		require.Contains(t, errs, nil)
		require.ErrorContains(t, errors.Join(errs...), "hash is that of a key of another tenant")
	}
}
