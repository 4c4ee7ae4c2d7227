package metastore

import (
	"context"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/platform/release"
)

// releasedElectionKey is spelled out, because the released binaries cannot follow a change of the constant.
const releasedElectionKey = "zorvane/config/controller"

// campaignAsReleasedCatalog makes the requests of one campaign of the releases of cluster versions 1 and 2. It returns 0 after a defeat.
func campaignAsReleasedCatalog(ctx context.Context, t *testing.T, client *Client) (term int64) {
	lease, err := client.grantLease(ctx, 100*SessionTTL)
	require.NoError(t, err)
	stored, err := client.createLeasedKey(ctx, releasedElectionKey, encodeValue("old-catalog"), lease)
	require.NoError(t, err)
	if stored.Lease == int64(lease) {
		return stored.CreateRevision
	}
	client.revokeLease(ctx, lease)
	return 0
}

func putTestClusterVersion(ctx context.Context, t *testing.T, client *Client, version int) {
	_, err := client.runTransaction(ctx, nil, []clientv3.Op{clientv3.OpPut(clusterVersionKey, encodeClusterVersion(version))}, nil)
	require.NoError(t, err)
}

func TestReleasedCatalogCannotLeadAfterTheRaise(t *testing.T) {
	ctx, client := startTestClient(t)
	putTestClusterVersion(ctx, t, client, 2)
	oldTerm := campaignAsReleasedCatalog(ctx, t, client)
	require.NotZero(t, oldTerm)

	require.NoError(t, client.RaiseClusterVersion(ctx, release.ClusterVersion3))
	response, err := client.readKeys(ctx, releasedElectionKey)
	require.NoError(t, err)
	require.NotEqual(t, oldTerm, response.Kvs[0].CreateRevision, "the writes of the old controller must be fenced")
	require.Zero(t, campaignAsReleasedCatalog(ctx, t, client))

	leadership, err := client.Campaign(ctx, "catalog-0")
	require.NoError(t, err)
	view, err := client.LoadView(ctx)
	require.NoError(t, err)
	require.Equal(t, "catalog-0", view.Controller)
	leadership.Resign()
	require.Zero(t, campaignAsReleasedCatalog(ctx, t, client))
}

func TestReleasedCatalogCannotLeadANewCluster(t *testing.T) {
	ctx, client := startTestClient(t)
	require.NoError(t, client.endFirstClusterVersion(ctx))
	require.Zero(t, campaignAsReleasedCatalog(ctx, t, client))
}

func TestBothReleasesShareOneElectionUntilTheRaise(t *testing.T) {
	ctx, client := startTestClient(t)
	putTestClusterVersion(ctx, t, client, 2)
	terms := make(chan *Leadership)
	for _, name := range []string{"catalog-0", "catalog-1"} {
		go client.RunAsController(ctx, name, func(termContext context.Context, leadership *Leadership) error {
			select {
			case terms <- leadership:
			case <-termContext.Done():
			}
			<-termContext.Done()
			return nil
		})
	}
	first := <-terms
	require.Zero(t, campaignAsReleasedCatalog(ctx, t, client))

	require.NoError(t, client.RaiseClusterVersion(ctx, release.ClusterVersion3))
	_, err := first.SwapRecord(ctx, Record{Name: "record"})
	require.ErrorIs(t, err, ErrFenced)
	for err != nil { // A term can begin and end during the raise.
		_, err = (<-terms).SwapRecord(ctx, Record{Name: "record"})
		require.NoError(t, ctx.Err())
	}
}

// offlineMap is an OfflineStore.
type offlineMap map[string]string

func (m offlineMap) Get(key string) (stored *mvccpb.KeyValue, err error) {
	if value, exists := m[key]; exists {
		stored = &mvccpb.KeyValue{Key: []byte(key), Value: []byte(value)}
	}
	return stored, nil
}

func (m offlineMap) DeleteRange(start, end string) {
	maps.DeleteFunc(m, func(key, _ string) bool { return start <= key && key < end })
}

func (m offlineMap) Put(key, value string) { m[key] = value }

func TestRestoreEndsTheTermAndKeepsReleasedCatalogsOut(t *testing.T) {
	raised := offlineMap{clusterVersionKey: encodeClusterVersion(3), releasedElectionKey: encodeValue(""), electionKey: encodeValue("catalog-0")}
	require.NoError(t, PrepareRestoredKeys(raised, 10))
	require.Contains(t, raised, releasedElectionKey)
	require.NotContains(t, raised, electionKey)

	unraised := offlineMap{clusterVersionKey: encodeClusterVersion(2), releasedElectionKey: encodeValue("catalog-0")}
	require.NoError(t, PrepareRestoredKeys(unraised, 10))
	require.NotContains(t, unraised, releasedElectionKey)
}
