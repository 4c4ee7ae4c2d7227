package metastore

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/internal/etcdtest"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/metadata/metastore/recovery"
	"github.com/zorvane/zorvane/internal/platform/node/nodetest"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestDelayedCreationDoesNotUndoAConfirmedRevocation(t *testing.T) {
	ctx, client := startTestClient(t)
	_, err := client.PutTenant(ctx, "acme", tenant.Limits{})
	require.NoError(t, err)
	proxy := etcdtest.StartStallingProxy(t, client.etcd.Endpoints[0].URL)
	source, lagging := client.WatchView(""), connectTestClient(t, proxy.URL).WatchView("")
	sourceNode, laggingNode := nodetest.Start(t, "gateway", "source"), nodetest.Start(t, "gateway", "lagging")
	source.ServePeers(sourceNode)
	lagging.ServePeers(laggingNode)
	_, err = lagging.Refresh(ctx)
	require.NoError(t, err)
	proxy.Responses.Stall()

	owner, err := client.GetTenant(ctx, "acme")
	require.NoError(t, err)
	key, _, err := client.CreateKey(ctx, owner.Ref(), []tenant.Scope{tenant.ScopeIngest}, tenant.KeyOptions{})
	require.NoError(t, err)
	creation, err := client.etcd.ReadKeys(ctx, formatAPIKeyKey("acme", key.Hash))
	require.NoError(t, err)
	require.NoError(t, client.RevokeKey(ctx, "acme", key.ID))
	current, err := source.Refresh(ctx)
	require.NoError(t, err)
	_, err = confirmTenants.Call(ctx, sourceNode.RPC, laggingNode.URL, &confirmTenantsRequest{Revision: current.TenantsRevision, SourceURL: sourceNode.URL})
	require.NoError(t, err)

	require.ErrorIs(t, lagging.applyEvents([]*mvccpb.Event{{Kv: creation.Kvs[0]}}, creation.Kvs[0].ModRevision), errViewAhead)
	_, _, isFound := lagging.GetView().GetKey(key.Hash)
	require.False(t, isFound)
}

func TestNodeReportsTheTenantsThatAnUnfinishedRestoreLacks(t *testing.T) {
	ctx, client := startTestClient(t)
	deleted, lost := tenant.Tenant{ID: "deleted", Incarnation: 1}, tenant.Tenant{ID: "lost", Incarnation: 2}
	path := filepath.Join(t.TempDir(), "view")
	_, _, err := writeViewFile(path, clusterview.ViewContents{Revision: 2, Tenants: []tenant.Tenant{deleted, lost}})
	require.NoError(t, err)
	_, err = client.etcd.RunTransaction(ctx, nil, []clientv3.Op{clientv3.OpPut(schema.RestoreKey, schema.EncodeValue(clusterview.Restore{Revision: 1}))}, nil)
	require.NoError(t, err)
	for range 2 { // The second process has only what the first one saved.
		process, n := connectTestClient(t, client.etcd.Endpoints[0].URL), nodetest.Start(t, "queue", "queue-0")
		views := process.WatchView(path)
		views.ServePeers(n)
		_, err = views.Refresh(ctx)
		require.NoError(t, err)
		refs, err := ListPeerTenants(ctx, n.RPC, n.URL)
		require.NoError(t, err)
		require.Equal(t, []tenant.Ref{lost.Ref()}, refs)
		process.Close()
	}

	views := client.WatchView(path)
	restored, err := views.Refresh(ctx)
	require.NoError(t, err)
	source := clusterview.NewView(clusterview.ViewContents{Restore: restored.Restore})
	require.Equal(t, []tenant.Ref{lost.Ref()}, clusterview.MergePeerView(restored, source).UnrestoredTenants)
	require.NoError(t, client.Recovery.FinishRestore(ctx, true, recovery.RestoreEnds{}))
	finished, err := views.Refresh(ctx)
	require.NoError(t, err)
	require.Empty(t, finished.UnrestoredTenants)
}

func TestNodeKeepsTheTenantsThatAHaltedStoreLacksUntilTheRestore(t *testing.T) {
	t.Parallel()
	deleted, lost := tenant.Tenant{ID: "deleted", Incarnation: 1}, tenant.Tenant{ID: "lost", Incarnation: 2}
	halted, restored := clusterview.NewView(clusterview.ViewContents{RollbackEvidence: "a node saw revision 2"}), clusterview.NewView(clusterview.ViewContents{Restore: clusterview.Restore{Revision: 1}})
	clusterview.KeepUnrestoredTenants(halted, clusterview.NewView(clusterview.ViewContents{Revision: 2, Tenants: []tenant.Tenant{deleted, lost}}))
	clusterview.KeepUnrestoredTenants(restored, halted)
	require.Equal(t, []tenant.Ref{lost.Ref()}, restored.UnrestoredTenants)
}

func TestNodeReportsTheTenantsThatAHaltedStoreLacksAtAnyRevision(t *testing.T) {
	t.Parallel()
	lost, views, n := tenant.Ref{ID: "lost", Incarnation: 9}, &Watcher{}, nodetest.Start(t, "queue", "queue-0")
	views.view.Store(clusterview.NewView(clusterview.ViewContents{RollbackEvidence: "a node saw revision 9", UnrestoredTenants: []tenant.Ref{lost}}))
	views.ServePeers(n)
	refs, err := ListPeerTenants(t.Context(), n.RPC, n.URL)
	require.NoError(t, err)
	require.Equal(t, []tenant.Ref{lost}, refs)
}
