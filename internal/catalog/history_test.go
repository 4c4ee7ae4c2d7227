package catalog

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/apierror"
	"github.com/zorvane/zorvane/internal/metastore"
	"github.com/zorvane/zorvane/internal/tenant"
)

// historySource retains the history after revision 4, where the snapshot was 3. The test sends the replay's updates.
type historySource struct {
	*fakeSource
	replay *fakeSource
}

func (historySource) FindHistoryStart(context.Context, int64) (revision, snapshot int64, err error) {
	return 4, 3, nil
}

func (s historySource) WatchEntries(ctx context.Context, afterRevision int64, apply func(*metastore.EntryUpdate)) error {
	if afterRevision == 4 {
		return s.replay.WatchEntries(ctx, afterRevision, apply)
	}
	return s.fakeSource.WatchEntries(ctx, afterRevision, apply)
}

func TestStartingReplicaRestoresEachCommitOnce(t *testing.T) {
	source := historySource{newFakeSource(8), newFakeSource(8)}
	client := newTestClient(t, serveReplica(t, "catalog-0", startReplica(t, source)))
	old, replaced, merged, recent := newTestPack(1, 0), newTestPack(1, 0), newTestPack(1, 0), newTestPack(1, 0)
	merged.Tier = metastore.TierMinute
	source.snapshot.Store(9)
	source.updates <- &metastore.EntryUpdate{Snapshot: 9, Changes: []metastore.EntryChange{{Object: recent.Object, Pack: recent, Revision: 9}}}

	request := newListRequest(tenant.Logs)
	_, err := client.ListFiles(t.Context(), request)
	require.NoError(t, err, "a listing without AfterSnapshot does not depend on the replay")
	request.AfterSnapshot = 3
	_, err = client.ListFiles(t.Context(), request)
	require.True(t, apierror.HasCode(err, CodeSnapshotUnavailable), "%v", err)

	source.replay.updates <- nil // The first attempt fails with ErrCompacted.
	source.replay.updates <- &metastore.EntryUpdate{Snapshot: 9, Changes: []metastore.EntryChange{
		{Object: replaced.Object, Pack: replaced, Revision: 5},
		{Object: old.Object, Pack: old, Revision: 3},           // Repair of a pack that precedes the history.
		{Object: replaced.Object, Pack: replaced, Revision: 5}, // Repair of a replayed pack.
		{Object: merged.Object, Pack: merged, Revision: 8},
		{Object: replaced.Object, IsDeleted: true},
		{Object: recent.Object, Pack: recent, Revision: 9},
	}}
	listing, err := client.ListFiles(t.Context(), request)
	for apierror.HasCode(err, CodeSnapshotUnavailable) {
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
