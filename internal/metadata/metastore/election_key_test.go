package metastore

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/platform/release"
)

// releasedElectionKey is spelled out, because the released binaries cannot follow a change of the constant.
const releasedElectionKey = "zorvane/config/controller"

// campaignAsReleasedCatalog makes the requests of one campaign of the releases of cluster versions 1 and 2. It returns 0 after a defeat.
func campaignAsReleasedCatalog(ctx context.Context, t *testing.T, client *Client) (term int64) {
	lease, err := client.etcd.GrantLease(ctx, 100*SessionTTL)
	require.NoError(t, err)
	stored, err := client.etcd.CreateLeasedKey(ctx, releasedElectionKey, schema.EncodeValue("old-catalog"), lease)
	require.NoError(t, err)
	if stored.Lease == int64(lease) {
		return stored.CreateRevision
	}
	client.etcd.RevokeLease(ctx, lease)
	return 0
}

func putTestClusterVersion(ctx context.Context, t *testing.T, client *Client, version int) {
	_, err := client.etcd.RunTransaction(ctx, nil, []clientv3.Op{clientv3.OpPut(schema.ClusterVersionKey, schema.EncodeClusterVersion(version))}, nil)
	require.NoError(t, err)
}

func TestReleasedCatalogCannotLeadAfterTheRaise(t *testing.T) {
	ctx, client := startTestClient(t)
	putTestClusterVersion(ctx, t, client, 2)
	oldTerm := campaignAsReleasedCatalog(ctx, t, client)
	require.NotZero(t, oldTerm)

	require.NoError(t, client.RaiseClusterVersion(ctx, release.ClusterVersion3))
	response, err := client.etcd.ReadKeys(ctx, releasedElectionKey)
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
	_, err := first.SwapRecord(ctx, StateRecord{Name: "record"})
	require.ErrorIs(t, err, metaapi.ErrFenced)
	for err != nil { // A term can begin and end during the raise.
		_, err = (<-terms).SwapRecord(ctx, StateRecord{Name: "record"})
		require.NoError(t, ctx.Err())
	}
}
