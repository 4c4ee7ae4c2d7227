package catalog

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogtest"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/node/nodetest"
	"github.com/zorvane/zorvane/internal/tenant"
)

func commitPack(index *Index, revision int64) {
	pack := catalogtest.NewPack(1, 0)
	index.Apply(&packmeta.EntryUpdate{Snapshot: revision, Changes: []packmeta.EntryChange{{Object: pack.Object, Pack: pack, Revision: revision}}})
}

func newPinnedRequest(afterSnapshot int64) (catalogclient.ListRequest, catalogclient.Pin) {
	request := catalogtest.NewListRequest(tenant.Logs)
	request.AfterSnapshot = afterSnapshot
	return request, catalogclient.Pin{Stream: packmeta.Stream{Tenant: request.Tenant, Table: request.Table}, AfterSnapshot: afterSnapshot}
}

func TestRenewedPinKeepsOneStreamUpToTheMaximumAge(t *testing.T) {
	const periodCount = int(maxPinnedAge / commitHistory)
	index := NewIndex()
	request, pin := newPinnedRequest(1)
	for period := range periodCount + 1 {
		index.PinCommits(pin)
		commitPack(index, int64(period+2))
		listing := index.ListFiles(request)
		require.False(t, listing.IsIncomplete)
		require.Len(t, listing.Files, period+1)
		require.EqualValues(t, 1, index.GetOldestPinnedSnapshot())
		index.forgetCommits(int64(period + 2))
	}
	require.True(t, index.ListFiles(request).IsIncomplete)
	require.EqualValues(t, 2, index.GetOldestPinnedSnapshot())
	request.AfterSnapshot = 2
	require.False(t, index.ListFiles(request).IsIncomplete)
	request.Table = tenant.Spans
	require.True(t, index.ListFiles(request).IsIncomplete)
}

func TestPinExpiresAndCannotRestoreCommits(t *testing.T) {
	index := NewIndex()
	request, pin := newPinnedRequest(1)
	index.PinCommits(pin)
	commitPack(index, 2)
	for range pinPeriodCount {
		require.False(t, index.ListFiles(request).IsIncomplete)
		index.forgetCommits(2)
	}
	require.EqualValues(t, int64(math.MaxInt64), index.GetOldestPinnedSnapshot())
	index.PinCommits(pin)
	index.forgetCommits(2)
	require.True(t, index.ListFiles(request).IsIncomplete)
}

func TestIncompleteListingIsRepeatedOnAnotherCatalog(t *testing.T) {
	restarted, running := startReplica(t, catalogtest.NewFakeSource(9)), startReplica(t, catalogtest.NewFakeSource(5))
	restarted.prependCommits(NewIndex(), 9, 9)
	nodes := []clusterview.Node{serveReplica(t, "catalog-0", restarted), serveReplica(t, "catalog-1", running)}
	nodes[1].IsStopping = true // It is asked last.
	view := clusterview.NewView(clusterview.ViewContents{Nodes: nodes})
	client := catalogclient.NewClient(nodetest.Start(t, "gateway", "gateway-0").RPC, func() *clusterview.View { return view })
	request, _ := newPinnedRequest(5)
	listing, err := client.ListFiles(t.Context(), request)
	require.NoError(t, err)
	require.False(t, listing.IsIncomplete)
}
