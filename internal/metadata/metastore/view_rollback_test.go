package metastore

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/platform/node/nodetest"
)

// saveViewWithoutKeys saves the view that a node would have if the store's last change had revoked all keys. The store is then
// a rolled-back one whose revision has caught up.
func saveViewWithoutKeys(t *testing.T, client *Client) (path string) {
	t.Helper()
	view, err := client.LoadView(t.Context())
	require.NoError(t, err)
	contents := view.GetContents()
	contents.Keys, path = nil, filepath.Join(t.TempDir(), "view")
	_, _, err = writeViewFile(path, contents)
	require.NoError(t, err)
	return path
}

func TestQueueNodeHaltsAStoreThatRevivesAKey(t *testing.T) {
	ctx, client := startTestClient(t)
	key := createTestKey(t, client, "acme")
	queueNode, process := nodetest.Start(t, clusterview.QueueRole, "queue-0"), connectTestClient(t, client.etcd.Endpoints[0].URL)
	const storageID = "ABCDEFGHIJKLMNOPQRSTUVWXYZ"
	_, err := client.etcd.Endpoints[0].KV.Put(ctx, schema.RecordPrefix+metaapi.StorageIDRecordName, schema.EncodeBytes([]byte(storageID)))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(queueNode.DataDirectory, metaapi.StorageIDRecordName), formatSavedID([]byte(storageID)), 0o600))
	require.NoError(t, process.BindToCluster(queueNode))

	view, err := process.WatchView(saveViewWithoutKeys(t, client)).Refresh(ctx)
	require.NoError(t, err)
	require.Contains(t, view.RollbackEvidence, key.ID)
}

func TestKeyThatIsNewerThanTheSavedViewIsNoEvidence(t *testing.T) {
	ctx, client := startTestClient(t)
	createTestKey(t, client, "acme")
	previous, err := client.LoadView(ctx)
	require.NoError(t, err)
	createTestKey(t, client, "acme")
	loaded, stored, err := client.loadConfiguration(ctx)
	require.NoError(t, err)
	require.Empty(t, findRevivedKey(previous, loaded, stored))

	withoutKeys := clusterview.NewView(clusterview.ViewContents{Revision: loaded.Revision})
	require.NotEmpty(t, findRevivedKey(withoutKeys, loaded, stored))
	require.Empty(t, findRevivedKey(withoutKeys, clusterview.NewView(clusterview.ViewContents{Revision: clusterview.RestoreRevisionBump}), stored), "a restore may lack a revocation")
}

func TestGatewayAcceptsNoKeyUntilTheStoreIsVerified(t *testing.T) {
	for _, role := range []string{clusterview.QueueRole, clusterview.CatalogRole} {
		t.Run(role, func(t *testing.T) {
			ctx, client := startTestClient(t)
			createTestKey(t, client, "acme")
			verifier, otherGateway := nodetest.Start(t, role, "verifier"), nodetest.Start(t, clusterview.GatewayRole, "other")
			client.Register(verifier)
			client.Register(otherGateway)
			otherViews := client.WatchView("")
			otherViews.ServePeers(otherGateway)
			_, err := otherViews.WaitUntil(ctx, func(view *clusterview.View) bool { return len(view.Nodes) == 2 })
			require.NoError(t, err)
			verifierViews, hasCheckedBucket := &Watcher{}, new(atomic.Bool)
			verifierViews.view.Store(clusterview.NewView(clusterview.ViewContents{}))
			verifierViews.ServePeers(verifier).ReportBucketCheck(hasCheckedBucket.Load)

			views := client.WatchView("")
			_, err = views.Refresh(ctx)
			require.NoError(t, err)
			peers := views.ServePeers(nodetest.Start(t, clusterview.GatewayRole, "new"))
			peers.Follow(ctx)
			peers.verifyStore(ctx)
			require.ErrorIs(t, views.CheckCaughtUp(), errCatchingUp)

			verifierViews.hasLoaded.Store(role == clusterview.QueueRole)
			hasCheckedBucket.Store(role == clusterview.CatalogRole)
			require.Eventually(t, func() bool { return views.CheckCaughtUp() == nil }, time.Minute, 10*time.Millisecond)
		})
	}
}

func TestGatewayVerifiesAStoreThatRevivesAKey(t *testing.T) {
	ctx, client := startTestClient(t)
	createTestKey(t, client, "acme")
	views := client.WatchView(saveViewWithoutKeys(t, client))
	view, err := views.Refresh(ctx)
	require.NoError(t, err)
	require.NoError(t, view.CheckNotHalted(), "the saved view may be that of another cluster")
	require.ErrorIs(t, views.CheckCaughtUp(), errCatchingUp)
}
