package metastore_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/metastore/metastoretest"
)

func TestSwapComparesBaseRevisionLeaseAndTerm(t *testing.T) {
	ctx, client := t.Context(), metastoretest.Start(t)
	leadership, err := client.Campaign(ctx, "catalog-0")
	require.NoError(t, err)
	lease, err := client.NewUploadLeases(ctx).Acquire(ctx)
	require.NoError(t, err)
	newPack := func(leaseID int64) *metastore.Pack {
		return &metastore.Pack{Object: metastore.NewObjectName(leaseID), Size: 2, Segments: []metastore.Segment{{Size: 1}, {Offset: 1, Size: 1}}}
	}
	first, second := newPack(lease.ID), newPack(lease.ID)

	added, err := leadership.SwapEntries(ctx, &metastore.Swap{Add: []*metastore.Pack{first}, Trim: map[string]metastore.ItemSet{first.Object: {1}}})
	require.NoError(t, err)
	scan, err := client.ScanEntries(ctx)
	require.NoError(t, err)
	require.Equal(t, &metastore.EntryUpdate{Revision: added, Snapshot: added, SwapRevision: added, Changes: []metastore.EntryChange{
		{Object: first.Object, Revision: added, Pack: first},
		{Object: first.Object, Revision: added, Removed: metastore.ItemSet{1}},
	}}, scan)

	replacement := &metastore.Swap{Add: []*metastore.Pack{second}, Delete: []metastore.ReplacedObject{{Object: first.Object, AddedRevision: added}}}
	_, err = leadership.SwapEntries(ctx, replacement)
	require.ErrorIs(t, err, metastore.ErrConflict)
	_, err = leadership.SwapEntries(ctx, &metastore.Swap{BaseRevision: added, Add: []*metastore.Pack{newPack(lease.ID + 100)}})
	require.ErrorIs(t, err, metastore.ErrLeaseExpired)
	replacement.BaseRevision = added
	replaced, err := leadership.SwapEntries(ctx, replacement)
	require.NoError(t, err)

	snapshot, err := client.ReadSnapshot(ctx)
	require.NoError(t, err)
	require.Equal(t, replaced, snapshot)
	watchContext, stopWatch := context.WithCancel(ctx)
	_ = client.WatchEntries(watchContext, added, func(update *metastore.EntryUpdate) {
		defer stopWatch()
		require.Equal(t, &metastore.EntryUpdate{Revision: replaced, Snapshot: replaced, SwapRevision: replaced, Changes: []metastore.EntryChange{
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
	_, err = leadership.SwapEntries(ctx, &metastore.Swap{BaseRevision: replaced, Add: []*metastore.Pack{newPack(lease.ID)}})
	require.ErrorIs(t, err, metastore.ErrFenced)
}
