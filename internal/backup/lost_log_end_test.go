package backup

import (
	"cmp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/queue"
)

func withRevision(revision int64) func(*packmeta.Intent) {
	return func(intent *packmeta.Intent) { intent.Revision = revision }
}

func (f *salvageFixture) listObjectsByRevision() (objects []string) {
	scan, err := f.Metastore.ScanEntries(f.t.Context())
	require.NoError(f.t, err)
	for _, entry := range slices.SortedFunc(scan.ScannedEntries, func(a, b packmeta.Entry) int { return cmp.Compare(a.Revision, b.Revision) }) {
		objects = append(objects, entry.Object)
	}
	return objects
}

func TestDeletionAfterTheEndOfTheLogCoversOnlyEarlierCommits(t *testing.T) {
	f := newSalvageFixture(t)
	f.startRestore(true)
	f.uploadDeletion("extended", f.revision+1)
	expected := []string{
		f.uploadCommit(10, 15), f.uploadDeletion("first", f.revision),
		f.uploadCommit(15, 20, withRevision(f.revision+2)), f.uploadDeletion("extended", f.revision+5),
		f.uploadCommit(20, 25, withRevision(f.revision+6)),
	}
	report, err := f.FinishRestore(t.Context(), true)
	require.NoError(t, err)
	require.Equal(t, expected, f.listObjectsByRevision())
	require.Equal(t, 2, report.RepeatedDeletionCount)
}

func TestNoCommitIsRepeatedBesideADeletionThatCannotBe(t *testing.T) {
	for name, uploadDeletion := range map[string]func(*salvageFixture){
		"corrupt object": func(f *salvageFixture) {
			object := f.uploadDeletion("corrupt", f.revision)
			for _, backend := range f.backends {
				backend.FlipBit(object, 0)
			}
		},
		"lost tenant": func(f *salvageFixture) {
			f.owner.Incarnation++
			f.uploadDeletion("unowned", f.revision)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newSalvageFixture(t)
			f.startRestore(true)
			uploadDeletion(f)
			f.uploadCommit(10, 15)
			report, err := f.FinishRestore(t.Context(), true)
			require.NoError(t, err)
			require.Empty(t, f.listEntryObjects())
			require.True(t, report.HasUnloggedDeletion)
		})
	}
}

func TestCommitOfAnInterruptedRestoreIsRecognizedByItsLease(t *testing.T) {
	for lease, expected := range map[int64]bool{5: true, clusterview.RestoreRevisionBump + 5: false} {
		entry := packmeta.NewEntry(&packmeta.Pack{Object: packmeta.NewObjectName(lease)}, clusterview.RestoreRevisionBump+9)
		require.Equal(t, expected, isRedoneCommit(entry), "lease %d", lease)
	}
}

// fillQueue gives the queue 20 records, and commits 11. It returns the position after each number of records.
func (f *salvageFixture) fillQueue() []clusterview.Position {
	ctx, positions := f.t.Context(), []clusterview.Position{{}}
	for range 20 {
		_, err := f.Queue.Append(ctx, f.partition.ID, f.owner.ID, []byte("record"))
		require.NoError(f.t, err)
		status, err := f.Queue.Status(ctx, f.partition.ID)
		require.NoError(f.t, err)
		positions = append(positions, clusterview.Position(status.End))
	}
	advance := metastore.Advance{Partition: f.partition.ID, OwnerEpoch: f.partition.OwnerEpoch, Previous: newTestPosition(10), Next: positions[11]}
	_, err := f.Metastore.CommitPack(ctx, metastore.Commit{Advances: []metastore.Advance{advance}})
	require.NoError(f.t, err)
	return positions
}

func withPositions(previous, next clusterview.Position) func(*packmeta.Intent) {
	return func(intent *packmeta.Intent) {
		intent.Advances[0].Previous, intent.Advances[0].Next = packmeta.IntentPosition(previous), packmeta.IntentPosition(next)
	}
}

func TestLosslessRestoreRepeatsADeletionAfterTheCommitsThatItCovers(t *testing.T) {
	f := newSalvageFixture(t)
	positions := f.fillQueue()
	f.startRestore(true)
	expected := []string{f.uploadCommit(11, 15, withPositions(positions[11], positions[15])), f.uploadDeletion("unlogged", f.revision)}
	f.uploadCommit(15, 20, withPositions(positions[15], positions[20]), withRevision(f.revision+1)) // A writer commits those records.
	report, err := f.FinishRestore(t.Context(), false)
	require.NoError(t, err)
	require.Equal(t, expected, f.listObjectsByRevision())
	require.True(t, report.IsLossless)
	require.True(t, report.HasUnloggedDeletion)
}

func TestLogThatATrimShowsIncompleteRepeatsDeletionsAndNoCommit(t *testing.T) {
	f := newSalvageFixture(t)
	positions := f.fillQueue()
	require.NoError(t, f.Queue.Trim(t.Context(), f.partition.ID, queue.Position(positions[15])))
	f.startRestore(true)
	f.uploadCommit(11, 15, withPositions(positions[11], positions[15]))
	expected := []string{f.uploadDeletion("confirmed", f.revision)}
	_, err := f.FinishRestore(t.Context(), true)
	require.NoError(t, err)
	require.Equal(t, expected, f.listEntryObjects())
}
