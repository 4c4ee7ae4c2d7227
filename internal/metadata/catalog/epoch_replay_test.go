package catalog

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogtest"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/tenant"
)

// seededSource is a historySource that has the given entries at the start of its history.
type seededSource struct {
	historySource
	entries []packmeta.EntryChange
}

func (s seededSource) ScanEntriesAt(context.Context, int64) (*packmeta.EntryUpdate, error) {
	return &packmeta.EntryUpdate{Snapshot: 3, Changes: s.entries}, nil
}

func TestCatalogWithoutPeersRebuildsRecentTableHistories(t *testing.T) {
	expired, compacted, output, returned := catalogtest.NewPack(1, 0), catalogtest.NewPack(1, 0), catalogtest.NewPack(1, 0), catalogtest.NewPack(2, 0)
	output.Tier, output.Segments[0].OldestRevision, output.Segments[0].NewestRevision = packmeta.TierMinute, 3, 3
	returned.Tier, returned.Segments = packmeta.TierMinute, returned.Segments[1:]
	source := seededSource{
		historySource{catalogtest.NewFakeSource(8), catalogtest.NewFakeSource(8)},
		[]packmeta.EntryChange{{Object: expired.Object, Pack: expired, Revision: 2}, {Object: compacted.Object, Pack: compacted, Revision: 3}},
	}
	client := newTestClient(t, serveReplica(t, "catalog-0", startReplica(t, source)))
	go func() {
		for _, update := range []*packmeta.EntryUpdate{
			{Snapshot: 5, Changes: []packmeta.EntryChange{{Object: output.Object, Pack: output, Revision: 5}, {Object: compacted.Object, IsDeleted: true}}},
			{Snapshot: 6, Changes: []packmeta.EntryChange{{Object: expired.Object, IsDeleted: true}}},
			{Snapshot: 8, Changes: []packmeta.EntryChange{{Object: returned.Object, Pack: returned, Revision: 8}}},
		} {
			source.replay.Updates <- update
		}
	}()
	for table, expected := range map[tenant.Table]catalogclient.TableHistory{
		tenant.Logs:   {Epoch: 3, Expiries: []catalogclient.Expiry{{Snapshot: 6, NewestRevision: 2}}},
		tenant.Spans:  {Epoch: 8},
		tenant.Events: {Epoch: 3},
	} {
		request := catalogtest.NewListRequest(table)
		request.AfterSnapshot, request.AllowIncomplete = 4, true
		listing, err := client.ListFiles(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, expected, listing.History, "%v", table)
	}
}
