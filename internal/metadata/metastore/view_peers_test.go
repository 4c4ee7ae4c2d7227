package metastore

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/zorvane/zorvane/internal/platform/node/nodetest"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestDelayedCreationDoesNotUndoAConfirmedRevocation(t *testing.T) {
	ctx, client := startTestClient(t)
	_, err := client.PutTenant(ctx, "acme", tenant.Limits{})
	require.NoError(t, err)
	proxy := startStallingProxy(t, client.endpoints[0].url)
	source, lagging := client.WatchView(""), connectTestClient(t, proxy.url).WatchView("")
	sourceNode, laggingNode := nodetest.Start(t, "gateway", "source"), nodetest.Start(t, "gateway", "lagging")
	source.ServePeers(sourceNode)
	lagging.ServePeers(laggingNode)
	_, err = lagging.Refresh(ctx)
	require.NoError(t, err)
	proxy.responses.stall()

	key, _, err := client.CreateKey(ctx, "acme", []tenant.Scope{tenant.ScopeIngest}, tenant.KeyOptions{})
	require.NoError(t, err)
	creation, err := client.readKeys(ctx, formatAPIKeyKey("acme", key.Hash))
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
