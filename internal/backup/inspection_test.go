package backup

import (
	"context"
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/metastore/metastoretest"
	"github.com/zorvane/zorvane/internal/platform/node/nodetest"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestUnansweredPartitionIsSkippedOnlyIfItsMembersProveItEmpty(t *testing.T) {
	partition := clusterview.Partition{ID: 7, State: clusterview.PartitionCreating, Members: [3]string{"a", "b", "c"}}
	empty, written := []queue.Replica{{Partition: queue.Partition{ID: 7}}}, []queue.Replica{{Partition: queue.Partition{ID: 7}, WasWritten: true}}
	for _, test := range []struct {
		replicasByNode       map[string][]queue.Replica
		expectedProblemCount int
	}{
		{nil, 1},
		{map[string][]queue.Replica{"a": empty}, 1},
		{map[string][]queue.Replica{"a": empty, "b": written}, 1},
		{map[string][]queue.Replica{"a": empty, "b": nil}, 0},
	} {
		found := &inspection{replicasByNode: test.replicasByNode}
		require.NoError(t, found.addPartition(partitionState{Partition: partition}, context.DeadlineExceeded))
		require.Len(t, found.problems, test.expectedProblemCount, "%v", test.replicasByNode)
	}
}

func TestRecoveredTenantExpiresNothing(t *testing.T) {
	client := metastoretest.Start(t)
	view := clusterview.NewView(clusterview.ViewContents{Restore: clusterview.Restore{Revision: 5}})
	tenants := lostTenants{view: view, incarnations: map[string]uint64{}}
	tenants.add(tenant.Ref{ID: "first", Incarnation: clusterview.RestoreRevisionBump + 9}) // It was created after an earlier restore.
	_, err := tenants.recoverAll(t.Context(), client.TenantStore)
	require.NoError(t, err)
	recovered, err := client.GetTenant(t.Context(), "first")
	require.NoError(t, err)
	require.Equal(t, tenant.MaxRetention, recovered.Limits.Retention)
}

func TestTenantInTheViewOfANodeIsRecoveredUnlessItsIDIsInUse(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	restored, records, _ := startRestoredStore(t, clusterview.PartitionActive)
	kept, err := restored.PutTenant(ctx, "kept", tenant.Limits{})
	require.NoError(t, err)
	lost, gateway := metastoretest.Start(t), nodetest.Start(t, "gateway", "gateway-0")
	var missing tenant.Tenant
	for index := 0; missing.Incarnation <= kept.Incarnation; index++ {
		missing, err = lost.PutTenant(ctx, fmt.Sprint("missing-", index), tenant.Limits{})
		require.NoError(t, err)
	}
	_, err = lost.PutTenant(ctx, "kept", tenant.Limits{})
	require.NoError(t, err)
	views := lost.WatchView("")
	_, err = views.Refresh(ctx)
	require.NoError(t, err)
	views.ServePeers(gateway)
	t.Cleanup(restored.Register(gateway).Close)
	_, err = restored.WatchView("").WaitUntil(ctx, func(view *clusterview.View) bool { return len(view.Nodes) > 0 })
	require.NoError(t, err)

	finisher := newTestFinisher(restored, records)
	finisher.ListTenants = func(ctx context.Context, url string) ([]tenant.Ref, error) {
		return metastore.ListPeerTenants(ctx, gateway.RPC, url)
	}
	report, err := finisher.FinishRestore(ctx, false)
	require.NoError(t, err)
	require.Contains(t, report.RecoveredTenants, missing.Ref())
	actual, err := restored.GetTenant(ctx, "kept")
	require.NoError(t, err)
	require.Equal(t, kept.Ref(), actual.Ref())
}

func TestTenantDeletedBeforeTheRestoredRevisionIsNotRecovered(t *testing.T) {
	t.Parallel()
	tenants := lostTenants{view: clusterview.NewView(clusterview.ViewContents{Restore: clusterview.Restore{Revision: 5}}), incarnations: map[string]uint64{}}
	tenants.scanViews(t.Context(), []clusterview.Node{{Name: "queue-0", Role: queue.Role}}, func(context.Context, string) ([]tenant.Ref, error) {
		return []tenant.Ref{{ID: "deleted", Incarnation: 4}, {ID: "lost", Incarnation: 6}}, nil
	})
	require.Equal(t, map[string]uint64{"lost": 6}, tenants.incarnations)
}

func TestRestoreNeedsTheTenantsOfMostMembersOfEachPartition(t *testing.T) {
	t.Parallel()
	ctx, members := t.Context(), []string{"queue-0", "queue-1", "queue-2"}
	client, records, _ := startRestoredStore(t, clusterview.PartitionActive, members...)
	for _, name := range members {
		t.Cleanup(client.Register(nodetest.Start(t, queue.Role, name)).Close)
	}
	_, err := client.WatchView("").WaitUntil(ctx, func(view *clusterview.View) bool { return len(view.Nodes) == len(members) })
	require.NoError(t, err)

	missing := tenant.Ref{ID: "missing", Incarnation: 9}
	var hasStarted atomic.Bool
	var remainingAnswers atomic.Int32
	finisher := newTestFinisher(client, records)
	finisher.ListReplicas = func(context.Context, string) ([]queue.Replica, error) {
		hasStarted.Store(true) // The queue nodes start during the inspection.
		return nil, nil
	}
	finisher.ListTenants = func(context.Context, string) ([]tenant.Ref, error) {
		if !hasStarted.Load() || remainingAnswers.Add(-1) < 0 {
			return nil, syscall.ECONNREFUSED
		}
		return []tenant.Ref{missing}, nil
	}
	remainingAnswers.Store(1)
	_, err = finisher.FinishRestore(ctx, false)
	require.ErrorIs(t, err, syscall.ECONNREFUSED)

	hasStarted.Store(false)
	remainingAnswers.Store(2)
	report, err := finisher.FinishRestore(ctx, false)
	require.NoError(t, err)
	require.Equal(t, Report{IsLossless: true, RecoveredTenants: []tenant.Ref{missing}}, report)
}
