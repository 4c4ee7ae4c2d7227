package metastore_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/metastore/metastoretest"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

func TestSwapComparesBaseRevisionLeaseAndTerm(t *testing.T) {
	ctx, client := t.Context(), metastoretest.Start(t)
	leadership, err := client.Campaign(ctx, "catalog-0")
	require.NoError(t, err)
	lease, err := client.NewUploadLeases(ctx).Acquire(ctx)
	require.NoError(t, err)
	newPack := func(leaseID int64) *packmeta.Pack {
		return &packmeta.Pack{Object: packmeta.NewObjectName(leaseID), Size: 2, Segments: []packmeta.Segment{{Size: 1}, {Offset: 1, Size: 1}}}
	}
	first, second := newPack(lease.ID), newPack(lease.ID)

	added, err := leadership.SwapEntries(ctx, &packmeta.Swap{Add: []*packmeta.Pack{first}, Trim: map[string]packmeta.ItemSet{first.Object: {1}}})
	require.NoError(t, err)
	scan, err := client.ScanEntries(ctx)
	require.NoError(t, err)
	require.Equal(t, &packmeta.EntryUpdate{Revision: added, Snapshot: added, SwapRevision: added, Changes: []packmeta.EntryChange{
		{Object: first.Object, Revision: added, Pack: first},
		{Object: first.Object, Revision: added, Removed: packmeta.ItemSet{1}},
	}}, scan)

	replacement := &packmeta.Swap{Add: []*packmeta.Pack{second}, Delete: []packmeta.ReplacedObject{{Object: first.Object, AddedRevision: added}}}
	_, err = leadership.SwapEntries(ctx, replacement)
	require.ErrorIs(t, err, metaapi.ErrConflict)
	_, err = leadership.SwapEntries(ctx, &packmeta.Swap{BaseRevision: added, Add: []*packmeta.Pack{newPack(lease.ID + 100)}})
	require.ErrorIs(t, err, metaapi.ErrLeaseExpired)
	replacement.BaseRevision = added
	replaced, err := leadership.SwapEntries(ctx, replacement)
	require.NoError(t, err)

	snapshot, err := client.ReadSnapshot(ctx)
	require.NoError(t, err)
	require.Equal(t, replaced, snapshot)
	watchContext, stopWatch := context.WithCancel(ctx)
	_ = client.WatchEntries(watchContext, added, func(update *packmeta.EntryUpdate) {
		defer stopWatch()
		require.Equal(t, &packmeta.EntryUpdate{Revision: replaced, Snapshot: replaced, SwapRevision: replaced, Changes: []packmeta.EntryChange{
			{Object: second.Object, Revision: replaced, Pack: second},
			{Object: first.Object, IsDeleted: true},
		}}, update)
	})
	records, err := client.ListGarbage(ctx)
	require.NoError(t, err)
	require.Equal(t, []metastore.GarbageRecord{{BaseRevision: added, Revision: replaced, Objects: replacement.Delete}}, records)
	require.NoError(t, leadership.DeleteGarbage(ctx, records))
	records, err = client.ListGarbage(ctx)
	require.NoError(t, err)
	require.Empty(t, records)

	leadership.Resign()
	_, err = leadership.SwapEntries(ctx, &packmeta.Swap{BaseRevision: replaced, Add: []*packmeta.Pack{newPack(lease.ID)}})
	require.ErrorIs(t, err, metaapi.ErrFenced)
}
