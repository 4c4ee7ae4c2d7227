package metastore

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/tenant"
)

var ingestScopes = []tenant.Scope{tenant.ScopeIngest}

func createTestKey(t *testing.T, client *Client, tenantID string) tenant.Key {
	t.Helper()
	owner, err := client.PutTenant(t.Context(), tenantID, tenant.Limits{})
	require.NoError(t, err)
	key, _, err := client.CreateKey(t.Context(), owner.Ref(), ingestScopes, tenant.KeyOptions{})
	require.NoError(t, err)
	return key
}

func TestRevokedKeyCannotBeStoredAgain(t *testing.T) {
	ctx, client := startTestClient(t)
	key := createTestKey(t, client, "acme")
	require.NoError(t, client.RevokeKey(ctx, "acme", key.ID))
	_, err := client.PutKey(ctx, key.Tenant, key.Hash, ingestScopes, tenant.KeyOptions{}, func() error { return nil })
	require.ErrorContains(t, err, "has been revoked")
}

func TestTenantKeepsOnlyItsNewestTombstones(t *testing.T) {
	ctx, client := startTestClient(t)
	oldest, newest, other := createTestKey(t, client, "acme"), createTestKey(t, client, "acme"), createTestKey(t, client, "acme2")
	require.NoError(t, client.RevokeKey(ctx, "acme2", other.ID))
	require.NoError(t, client.RevokeKey(ctx, "acme", oldest.ID))
	kept := []tenant.KeyRef{{TenantID: "acme2", KeyID: other.ID}, {TenantID: "acme", KeyID: newest.ID}}
	var puts []clientv3.Op
	for index := range MaxTombstonesPerTenant - 1 {
		kept = append(kept, tenant.KeyRef{TenantID: "acme", KeyID: fmt.Sprintf("%016x", index)})
		puts = append(puts, clientv3.OpPut(formatTombstoneKey(kept[len(kept)-1]), schema.EncodeValue(keyTombstone{})))
	}
	_, err := client.etcd.RunTransaction(ctx, nil, puts, nil)
	require.NoError(t, err)
	listTombstones := func() []tenant.KeyRef {
		times, err := client.GetRevocationTimes(ctx, append(slices.Clone(kept), tenant.KeyRef{TenantID: "acme", KeyID: oldest.ID}))
		require.NoError(t, err)
		return slices.Collect(maps.Keys(times))
	}

	require.NoError(t, client.RevokeKey(ctx, "acme", newest.ID))
	require.ElementsMatch(t, kept, listTombstones())
	require.NoError(t, client.DeleteTenant(ctx, "acme"))
	require.Equal(t, kept[:1], listTombstones())
}

func TestHashIsCheckedAgainAfterAConcurrentCreation(t *testing.T) {
	ctx, client := startTestClient(t)
	first, second := createTestKey(t, client, "first").Tenant, createTestKey(t, client, "second").Tenant
	hash, errTaken, isTaken := tenant.HashSecret("secret"), errors.New("another tenant has the hash"), false
	_, err := client.PutKey(ctx, first, hash, ingestScopes, tenant.KeyOptions{}, func() error {
		if isTaken {
			return errTaken
		}
		isTaken = true
		_, err := client.PutKey(ctx, second, hash, ingestScopes, tenant.KeyOptions{}, func() error { return nil })
		return err
	})
	require.ErrorIs(t, err, errTaken)
}
