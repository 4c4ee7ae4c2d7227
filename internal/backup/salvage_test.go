package backup

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	sealed "github.com/zorvane/zorvane/internal/metadata/manifest"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/metastore/metastoretest"
	"github.com/zorvane/zorvane/internal/metadata/metastore/recovery"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/queue/queuetest"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
	"github.com/zorvane/zorvane/internal/tenant"
)

// salvageFixture is a store with one tenant, and one partition that is committed up to offset 10. Its queue is empty.
type salvageFixture struct {
	Finisher
	t         *testing.T
	config    metastore.Config
	backends  []*objstoretest.Backend
	owner     tenant.Ref
	partition clusterview.Partition
	storageID string
	// revision is the restored one, once startRestore has run.
	revision int64
	sequence uint64
}

func newTestPosition(offset uint64) clusterview.Position {
	return clusterview.Position{Offset: offset, Checksum: offset}
}

func newSalvageFixture(t *testing.T) *salvageFixture {
	t.Parallel()
	ctx, config := t.Context(), metastoretest.StartServer(t)
	client := metastoretest.Connect(t, config)
	f := &salvageFixture{Finisher: newTestFinisher(client, queuetest.New()), t: t, config: config}
	f.Store, f.backends = objstoretest.NewStore(3)
	leadership, err := client.Campaign(ctx, "catalog-0")
	require.NoError(t, err)
	f.storageID, err = metastore.EnsureStorageID(ctx, struct {
		*metastore.Client
		*metastore.Leadership
	}{client, leadership})
	require.NoError(t, err)
	created, err := leadership.CreatePartitions(ctx, clusterview.Partition{Kind: clusterview.PartitionShared, State: clusterview.PartitionActive})
	require.NoError(t, err)
	owner, err := client.PutTenant(ctx, "acme", tenant.Limits{})
	require.NoError(t, err)
	f.partition, f.owner = created[0], owner.Ref()
	_, err = client.CommitPack(ctx, metastore.Commit{Advances: []metastore.Advance{{Partition: f.partition.ID, OwnerEpoch: f.partition.OwnerEpoch, Next: newTestPosition(10), LogGeneration: 7}}})
	require.NoError(t, err)
	return f
}

func (f *salvageFixture) startRestore(hasWholeLog bool) {
	etcd, err := clientv3.New(clientv3.Config{Endpoints: f.config.Endpoints})
	require.NoError(f.t, err)
	defer etcd.Close()
	f.revision, err = f.Metastore.ReadRevision(f.t.Context())
	require.NoError(f.t, err)
	_, err = etcd.Put(f.t.Context(), "zorvane/config/restore", fmt.Sprintf("\x01{\"revision\": %d, \"whole_log\": %t}", f.revision, hasWholeLog))
	require.NoError(f.t, err)
	_, err = etcd.Put(f.t.Context(), "zorvane/change-log", "\x01{}")
	require.NoError(f.t, err)
}

// uploadIntent stores an object with one item of rowCount rows.
func (f *salvageFixture) uploadIntent(rowCount int64, edit func(*packmeta.Intent)) string {
	data := []byte("the bytes of one item")
	size := int64(len(data))
	f.sequence++
	intent := packmeta.Intent{StorageID: f.storageID, Revision: f.revision, Sequence: f.sequence, Pack: &packmeta.Pack{
		Object: packmeta.NewObjectName(int64(1)), Size: size,
		Segments: []packmeta.Segment{{Tenant: f.owner, Size: size, Checksum: crc32c.Checksum(data), RowCount: rowCount}},
	}}
	edit(&intent)
	_, err := f.Store.Put(f.t.Context(), intent.Pack.Object, intent.AppendTo(data))
	require.NoError(f.t, err)
	return intent.Pack.Object
}

// uploadCommit stores a writer's pack with one row for each offset from start to end.
func (f *salvageFixture) uploadCommit(start, end uint64, edits ...func(*packmeta.Intent)) string {
	return f.uploadIntent(int64(end-start), func(intent *packmeta.Intent) {
		intent.Advances = []packmeta.IntentAdvance{{
			Partition: f.partition.ID, OwnerEpoch: f.partition.OwnerEpoch, LogGeneration: 7,
			Previous: packmeta.IntentPosition(newTestPosition(start)), Next: packmeta.IntentPosition(newTestPosition(end)),
		}}
		for _, edit := range edits {
			edit(intent)
		}
	})
}

func (f *salvageFixture) uploadDeletion(id string, revision int64) string {
	return f.uploadIntent(0, func(intent *packmeta.Intent) {
		intent.Revision, intent.Pack.Tier, intent.Pack.Deletion = revision, packmeta.TierDeletion, &packmeta.Deletion{ID: id}
	})
}

func (f *salvageFixture) listEntryObjects() (objects []string) {
	scan, err := f.Metastore.ScanEntries(f.t.Context())
	require.NoError(f.t, err)
	for entry := range scan.ScannedEntries {
		objects = append(objects, entry.Object)
	}
	return objects
}

func (f *salvageFixture) findHolder(object string) *objstoretest.Backend {
	return f.backends[slices.IndexFunc(f.backends, func(backend *objstoretest.Backend) bool { return slices.Contains(backend.ListNames(), object) })]
}

func TestRecoveryFromTheBucketCommitsEachUnloggedOffsetOnce(t *testing.T) {
	f := newSalvageFixture(t)
	f.startRestore(true)
	withNextEpoch := func(intent *packmeta.Intent) { intent.Advances[0].OwnerEpoch++ }
	f.uploadCommit(5, 12)  // It has lost against a logged commit.
	f.uploadCommit(10, 15) // Its upload was repeated.
	expected := []string{f.uploadCommit(10, 15), f.uploadCommit(15, 20), f.uploadCommit(20, 24, withNextEpoch), f.uploadCommit(26, 30, withNextEpoch)}
	f.uploadCommit(20, 25) // Its writer was fenced, and has not noticed yet.
	f.uploadCommit(40, 45)
	f.uploadCommit(50, 55, withNextEpoch, func(intent *packmeta.Intent) { intent.StorageID = "other" })
	f.uploadCommit(60, 65, withNextEpoch, func(intent *packmeta.Intent) {
		intent.Pack.Object = packmeta.NewObjectName(int64(clusterview.RestoreRevisionBump + 1))
	})
	corrupt := f.uploadCommit(70, 75, withNextEpoch)
	for _, backend := range f.backends {
		backend.FlipBit(corrupt, 0)
	}
	f.findHolder(expected[0]).Truncate(expected[0])
	f.findHolder(expected[1]).FlipBit(expected[1], 30)
	f.uploadDeletion("logged", f.revision-1)

	_, err := f.FinishRestore(t.Context(), false)
	require.ErrorIs(t, err, ErrIncompleteRestore)
	require.Empty(t, f.listEntryObjects())
	degraded := f.Finisher
	degraded.Store, _ = cloneStore(t, f.backends, 0b001)
	_, err = degraded.FinishRestore(t.Context(), true)
	require.ErrorContains(t, err, "bring memory-0 back")

	report, err := f.FinishRestore(t.Context(), true)
	require.NoError(t, err)
	require.ElementsMatch(t, expected, f.listEntryObjects())
	require.EqualValues(t, 5+5+4+4, report.SalvagedRowCount)
	view, err := f.Metastore.LoadView(t.Context())
	require.NoError(t, err)
	for offset, isLost := range map[uint64]bool{12: false, 23: false, 24: true, 25: true, 29: false, 30: true} {
		_, isFound := view.FindLoss(0, f.partition.ID, offset)
		require.Equal(t, isLost, isFound, "offset %d", offset)
	}
}

func TestPackOfAWriterThatTheLogShowsAsFencedIsNotCommitted(t *testing.T) {
	f := newSalvageFixture(t)
	f.startRestore(true)
	f.uploadCommit(10, 15, func(intent *packmeta.Intent) { intent.Advances[0].OwnerEpoch-- })
	_, err := f.FinishRestore(t.Context(), true)
	require.NoError(t, err)
	require.Empty(t, f.listEntryObjects())
}

func TestUnloggedCommitSkipsNoRecordThatTheQueueHas(t *testing.T) {
	intent := packmeta.Intent{Advances: []packmeta.IntentAdvance{{Previous: packmeta.IntentPosition(newTestPosition(12))}}}
	for end, expected := range map[uint64]bool{10: true, 11: false} {
		partitions := map[uint32]*partitionState{0: {status: queue.Status{End: queue.Position{Offset: end}}}}
		_, canApply := findSkippedRanges(intent, partitions, map[uint32]clusterview.Position{0: newTestPosition(10)})
		require.Equal(t, expected, canApply, "the queue ends at offset %d", end)
	}
}

func TestRestoreWithAGapRepeatsLaterDeletionsAndNoCommit(t *testing.T) {
	f := newSalvageFixture(t)
	backupTime := time.Date(2026, 1, 2, 3, 4, 5, 0, time.UTC)
	require.NoError(t, f.Metastore.Recovery.BeginBackup(t.Context(), recovery.Backup{Name: "base", Time: backupTime}))
	f.startRestore(false)
	f.uploadCommit(10, 15) // A deletion whose condition is gone may have erased its events.
	f.uploadDeletion("earlier", f.revision-1)
	f.uploadDeletion("twice", f.revision+1)
	expected := []string{f.uploadDeletion("twice", f.revision+2), f.uploadDeletion("once", f.revision)}
	report, err := f.FinishRestore(t.Context(), true)
	require.NoError(t, err)
	require.ElementsMatch(t, expected, f.listEntryObjects())
	require.Equal(t, 2, report.RepeatedDeletionCount)
	require.True(t, backupTime.Equal(report.RestoredTime), report.RestoredTime)
}

func TestRepeatedDeletionCoversNoEventThatWasCommittedAfterTheRestore(t *testing.T) {
	ctx, f := t.Context(), newSalvageFixture(t)
	f.startRestore(false)
	f.uploadDeletion("first", f.revision)
	lease, err := f.Metastore.NewUploadLeases(ctx).Acquire(ctx)
	require.NoError(t, err)
	pack := &packmeta.Pack{Object: lease.NewObjectName(), Size: 1, Segments: []packmeta.Segment{{Tenant: f.owner, Size: 1, RowCount: 1}}}
	pack.Locations, err = f.Store.Put(ctx, pack.Object, []byte{0})
	require.NoError(t, err)
	advance := metastore.Advance{Partition: f.partition.ID, OwnerEpoch: f.partition.OwnerEpoch, Previous: newTestPosition(10), Next: newTestPosition(11)}
	_, err = f.Metastore.CommitPack(ctx, metastore.Commit{Lease: lease, Pack: pack, Advances: []metastore.Advance{advance}})
	require.NoError(t, err)
	_, err = f.FinishRestore(ctx, true)
	require.NoError(t, err)
	require.Equal(t, []string{pack.Object}, f.listEntryObjects())
}

// The orphan is from before the restored revision, and names a pack that a deletion has replaced since.
func TestEarlierOrphanManifestRevivesNoReplacedPack(t *testing.T) {
	newEntry := func(rowCount int64) packmeta.Entry {
		return packmeta.NewEntry(&packmeta.Pack{Object: packmeta.NewObjectName(int64(1)), Tier: packmeta.TierFinal, Size: 1, Segments: []packmeta.Segment{{Size: 1, RowCount: rowCount}}}, 2)
	}
	replaced, current := newEntry(10), newEntry(9)
	collected, _, err := sealed.Encode(packmeta.NewObjectName(int64(3)), []packmeta.Entry{current})
	require.NoError(t, err)
	s := &salvage{
		copySizes:     map[string]map[string]int64{replaced.Object: {}, current.Object: {}},
		sealedEntries: map[string][]packmeta.Entry{packmeta.NewObjectName(int64(1)): {replaced}, packmeta.NewObjectName(int64(9)): {current}},
	}
	require.Equal(t, []packmeta.Entry{current}, recoverManifests([]packmeta.Entry{collected}, s, 5)[0].entries)
}
