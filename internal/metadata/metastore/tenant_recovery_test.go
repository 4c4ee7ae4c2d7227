package metastore

import (
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/metadata/metastore/recovery"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestTenantOfARestoreGapCountsAsDeletedOnlyAfterItsRecovery(t *testing.T) {
	ctx, client := startTestClient(t)
	putValue := func(key string, value any) uint64 {
		response, err := client.etcd.RunTransaction(ctx, nil, []clientv3.Op{clientv3.OpPut(key, schema.EncodeValue(value))}, nil)
		require.NoError(t, err)
		return uint64(response.Header.Revision)
	}
	restored, lost := tenant.Ref{ID: "acme", Incarnation: putValue("unrelated", 1)}, tenant.Ref{ID: "acme", Incarnation: putValue("unrelated", 2)}
	putValue(schema.RestoreKey, clusterview.Restore{Revision: int64(restored.Incarnation)})
	putValue(schema.ChangeLogKey, recovery.LogState{})
	require.NoError(t, client.Recovery.FinishRestore(ctx, false, recovery.RestoreEnds{}))
	later, err := client.PutTenant(ctx, "later", tenant.Limits{})
	require.NoError(t, err)
	require.NoError(t, client.DeleteTenant(ctx, later.ID))
	isDeleted := func(ref tenant.Ref) bool {
		view, err := client.LoadView(ctx)
		require.NoError(t, err)
		return clusterview.NewView(view.GetContents()).IsTenantDeleted(ref)
	}
	require.True(t, isDeleted(restored))
	require.True(t, isDeleted(later.Ref()))
	require.False(t, isDeleted(lost))

	require.NoError(t, client.RecoverTenant(ctx, lost))
	require.False(t, isDeleted(lost))
	require.NoError(t, client.DeleteTenant(ctx, lost.ID))
	require.NoError(t, client.RecoverTenant(ctx, lost), "a controller with an old view")
	require.True(t, isDeleted(lost))
}
