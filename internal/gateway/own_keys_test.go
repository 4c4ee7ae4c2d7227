package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/tenant"
)

func (fakeCatalog) WaitForCommits(context.Context, tenant.Ref) (int64, error) { return 1, nil }

func (fakeCatalog) ListCoveredRecords(context.Context) ([]packmeta.QuarantinedRecord, error) {
	return nil, nil
}

func (fakeCatalog) CreateDeletion(context.Context, *catalogclient.DeletionRequest) (int64, error) {
	return 0, errors.New("the fake catalog has no controller")
}

func TestKeyCreatesNoKeyThatMayDoMore(t *testing.T) {
	c := startTestCluster(t, 1)
	plainKey, admin, g := c.createTenant("acme", nil), c.newClient(0, testAdminToken), c.gateways[0]
	otherKey, expiry := c.createTenant("other", nil), time.Now().Add(time.Hour).UTC().Truncate(time.Second)
	limited, err := admin.CreateKeyWithOptions(t.Context(), "acme", api.CreateKeyRequest{
		Scopes: []tenant.Scope{tenant.ScopeAdmin, tenant.ScopeQuery}, KeyOptions: tenant.KeyOptions{ExpiresAt: expiry, Tables: tenant.TableSet{tenant.Spans}},
	})
	require.NoError(t, err)
	g.send(t, http.MethodGet, "/v1/keys", plainKey, nil).requireError(t, 403, "missing_scope")
	plainID, otherID := tenant.HashSecret(plainKey).FormatID(), tenant.HashSecret(otherKey).FormatID()
	inTime := fmt.Sprintf(`"expires_at": %q`, expiry.Format(time.RFC3339))
	for body, code := range map[string]string{
		`{"scopes": ["ingest"], "tables": ["spans"], ` + inTime + `}`:                                                    "missing_scope",
		`{"scopes": ["read"], ` + inTime + `}`:                                                                           "table_forbidden",
		`{"scopes": ["read"], "tables": ["spans", "logs"], ` + inTime + `}`:                                              "table_forbidden",
		`{"scopes": ["read"], "tables": ["spans"]}`:                                                                      "key_outlives_creator",
		fmt.Sprintf(`{"scopes": ["read"], "tables": ["spans"], "expires_at": %q}`, expiry.Add(1e9).Format(time.RFC3339)): "key_outlives_creator",
	} {
		g.send(t, http.MethodPost, "/v1/keys", limited.Secret, []byte(body)).requireError(t, 403, code)
	}
	shadowing := fmt.Sprintf(`{"scopes": ["read"], "tables": ["spans"], %s, "hash": "%s%048d"}`, inTime, plainID, 0)
	g.send(t, http.MethodPost, "/v1/keys", limited.Secret, []byte(shadowing)).requireError(t, 400, "ID of another key")
	g.send(t, http.MethodDelete, "/v1/keys/"+plainID, limited.Secret, nil).requireError(t, 403, "table_forbidden")
	g.send(t, http.MethodDelete, "/v1/keys/"+otherID, limited.Secret, nil).requireError(t, 404, "key_not_found")
	g.send(t, http.MethodPost, "/v1/deletions", limited.Secret, []byte(`{"table": "logs", "where": "true"}`)).requireError(t, 403, "table_forbidden")

	own := c.newClient(0, limited.Secret)
	created, err := own.CreateOwnKey(t.Context(), api.CreateKeyRequest{Scopes: []tenant.Scope{tenant.ScopeRead}, KeyOptions: limited.KeyOptions})
	require.NoError(t, err)
	require.Contains(t, g.send(t, http.MethodGet, "/v1/identity", created.Secret, nil).body, `"acme"`)
	listed, err := own.ListOwnKeys(t.Context())
	require.NoError(t, err)
	require.Len(t, listed, 2, "the key without a table limit is not listed")
	_, err = own.RevokeOwnKey(t.Context(), created.ID)
	require.NoError(t, err)
	g.send(t, http.MethodGet, "/v1/identity", created.Secret, nil).requireError(t, 401, "invalid_key")

	audited, err := admin.ReadAuditLog(t.Context(), "", 2)
	require.NoError(t, err)
	for index, request := range []string{"DELETE /v1/keys/" + created.ID, "POST /v1/keys"} {
		entry := audited.Entries[index]
		require.Equal(t, []string{request, "acme", limited.ID, "ok"}, []string{entry.Request, entry.Tenant, entry.Key, entry.Outcome})
	}
}

func TestTenantsAuditEntriesDisplaceOnlyItsOwn(t *testing.T) {
	store := startTestCluster(t, 1).gateways[0].Metastore
	for index, owner := range []string{"", "first", "second", "first", "first"} {
		require.NoError(t, store.CreateAuditEntry(t.Context(), api.AuditEntry{ID: fmt.Sprint(index), Tenant: owner}))
	}
	require.NoError(t, store.TrimTenantAuditEntries(t.Context(), "first", 1))
	entries, err := store.ListAuditEntries(t.Context(), "", 10)
	require.NoError(t, err)
	require.Equal(t, []api.AuditEntry{{ID: "4", Tenant: "first"}, {ID: "2", Tenant: "second"}, {ID: "0"}}, entries)
}
