package catalog

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogtest"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/tenant"
)

// historySource retains the history after revision 4, where the snapshot was 3. The test sends the replay's updates.
type historySource struct {
	*catalogtest.FakeSource
	replay *catalogtest.FakeSource
}

func (historySource) FindHistoryStart(context.Context, int64) (revision, snapshot int64, err error) {
	return 4, 3, nil
}

func (s historySource) WatchEntries(ctx context.Context, afterRevision int64, apply func(*packmeta.EntryUpdate)) error {
	if afterRevision == 4 {
		return s.replay.WatchEntries(ctx, afterRevision, apply)
	}
	return s.FakeSource.WatchEntries(ctx, afterRevision, apply)
}

func TestStartingReplicaRestoresEachCommitOnce(t *testing.T) {
	source := historySource{catalogtest.NewFakeSource(8), catalogtest.NewFakeSource(8)}
	client := newTestClient(t, serveReplica(t, "catalog-0", startReplica(t, source)))
	old, replaced, merged, recent := catalogtest.NewPack(1, 0), catalogtest.NewPack(1, 0), catalogtest.NewPack(1, 0), catalogtest.NewPack(1, 0)
	merged.Tier = packmeta.TierMinute
	source.Snapshot.Store(9)
	source.Updates <- &packmeta.EntryUpdate{Snapshot: 9, Changes: []packmeta.EntryChange{{Object: recent.Object, Pack: recent, Revision: 9}}}

	request := catalogtest.NewListRequest(tenant.Logs)
	_, err := client.ListFiles(t.Context(), request)
	require.NoError(t, err, "a listing without AfterSnapshot does not depend on the replay")
	request.AfterSnapshot = 3
	_, err = client.ListFiles(t.Context(), request)
	require.True(t, apierror.HasCode(err, catalogclient.CodeSnapshotUnavailable), "%v", err)

	source.replay.Updates <- nil // The first attempt fails with ErrCompacted.
	source.replay.Updates <- &packmeta.EntryUpdate{Snapshot: 9, Changes: []packmeta.EntryChange{
		{Object: replaced.Object, Pack: replaced, Revision: 5},
		{Object: old.Object, Pack: old, Revision: 3},           // Repair of a pack that precedes the history.
		{Object: replaced.Object, Pack: replaced, Revision: 5}, // Repair of a replayed pack.
		{Object: merged.Object, Pack: merged, Revision: 8},
		{Object: replaced.Object, IsDeleted: true},
		{Object: recent.Object, Pack: recent, Revision: 9},
	}}
	listing, err := client.ListFiles(t.Context(), request)
	for apierror.HasCode(err, catalogclient.CodeSnapshotUnavailable) {
		listing, err = client.ListFiles(t.Context(), request)
	}
	require.NoError(t, err)
	require.False(t, listing.IsIncomplete)
	require.Len(t, listing.Files, 2)
	require.Equal(t, []string{replaced.Object, recent.Object}, []string{listing.Files[0].Object, listing.Files[1].Object})

	request.AfterSnapshot = 2
	listing, err = client.ListFiles(t.Context(), request)
	require.NoError(t, err)
	require.True(t, listing.IsIncomplete)
}
