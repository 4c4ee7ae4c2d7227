package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogtest"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/node/nodetest"
	"github.com/zorvane/zorvane/internal/tenant"
)

func getLogsHistory(index *Index) catalogclient.TableHistory {
	return index.ListFiles(catalogtest.NewListRequest(tenant.Logs)).History
}

// swapFiles adds a file of rowCount logs unless that is 0, and deletes inputs and expired. It returns the newest file.
func swapFiles(index *Index, rowCount int64, inputs []catalogclient.File, expired ...catalogclient.File) catalogclient.File {
	update := &packmeta.EntryUpdate{Snapshot: index.GetVersion().Snapshot + 1}
	if pack := catalogtest.NewPack(1, 0); rowCount > 0 {
		if pack.Segments[0].RowCount = rowCount; len(inputs) > 0 {
			pack.Tier = packmeta.TierMinute
			pack.Segments[0].OldestRevision, pack.Segments[0].NewestRevision = inputs[0].OldestRevision, inputs[len(inputs)-1].NewestRevision
		}
		update.Changes = []packmeta.EntryChange{{Object: pack.Object, Pack: pack, Revision: update.Snapshot}}
	}
	for _, file := range append(expired, inputs...) {
		update.Changes = append(update.Changes, packmeta.EntryChange{Object: file.Object, IsDeleted: true})
	}
	index.Apply(update)
	files := index.ListFiles(catalogtest.NewListRequest(tenant.Logs)).Files
	return files[len(files)-1]
}

func TestEpochAdvancesOnlyForChangesOtherThanCommitsCompactionsAndExpiry(t *testing.T) {
	index := NewIndex()
	index.Reset(&packmeta.EntryUpdate{Snapshot: 5})
	first, second := swapFiles(index, 1, nil), swapFiles(index, 1, nil)
	merged := swapFiles(index, 7, []catalogclient.File{swapFiles(index, 3, nil), swapFiles(index, 4, nil)})
	require.Equal(t, catalogclient.TableHistory{Epoch: 5}, getLogsHistory(index))

	merged = swapFiles(index, 7, []catalogclient.File{merged}, second)
	swapFiles(index, 0, nil, first)
	history := getLogsHistory(index)
	require.EqualValues(t, 5, history.Epoch)
	require.Equal(t, second.Revision, history.FindExpiredRevision(merged.Revision-1))
	require.Equal(t, first.Revision, history.FindExpiredRevision(merged.Revision))
	require.Zero(t, history.FindExpiredRevision(merged.Revision+1))

	rewritten := swapFiles(index, 6, []catalogclient.File{merged})
	require.Equal(t, rewritten.Revision, getLogsHistory(index).Epoch, "a rewrite with fewer rows")
	returned := swapFiles(index, 1, []catalogclient.File{first})
	require.Equal(t, returned.Revision, getLogsHistory(index).Epoch, "a file without inputs")

	index.Apply(&packmeta.EntryUpdate{Snapshot: clusterview.RestoreRevisionBump + 9})
	require.EqualValues(t, clusterview.RestoreRevisionBump, getLogsHistory(index).Epoch, "a restore")
}

func TestBoundedExpiriesStillCoverEveryRemoval(t *testing.T) {
	epochs, stream := newTableEpochs(1), packmeta.Stream{}
	for snapshot := int64(100); snapshot < 110; snapshot++ {
		epochs.recordExpiry(stream, snapshot, 150-snapshot)
	}
	history := epochs.getHistory(stream, 110)
	require.Len(t, history.Expiries, maxExpiryCount)
	for snapshot := int64(100); snapshot < 110; snapshot++ {
		require.GreaterOrEqual(t, history.FindExpiredRevision(snapshot-1), 150-snapshot)
	}
}

func TestStartingCatalogInheritsTableHistories(t *testing.T) {
	replica := startReplica(t, catalogtest.NewFakeSource(5))
	peer := serveReplica(t, "catalog-0", replica)
	expired := swapFiles(replica.Index, 1, nil)
	snapshot := swapFiles(replica.Index, 1, nil, expired).Revision
	view := clusterview.NewView(clusterview.ViewContents{Nodes: []clusterview.Node{{Name: "catalog-0", Role: catalogclient.Role, URL: peer.URL, IsLive: true}}})

	started := NewIndex()
	started.Reset(&packmeta.EntryUpdate{Snapshot: snapshot})
	require.Equal(t, snapshot, getLogsHistory(started).Epoch)
	started.inheritHistories(fetchHistories(t.Context(), nodetest.Start(t, "gateway", "gateway-1").RPC, view, "catalog-1", snapshot))
	require.Equal(t, catalogclient.TableHistory{Epoch: 5, Expiries: []catalogclient.Expiry{{Snapshot: snapshot, NewestRevision: expired.Revision}}}, getLogsHistory(started))
}
