package metastore

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/tenant"
)

type commitFixture struct {
	*Client
	ctx        context.Context
	leadership *Leadership
	partitions []clusterview.Partition
	leases     *UploadLeases
}

func newCommitFixture(t *testing.T, partitionCount int) *commitFixture {
	ctx, client := startTestClient(t)
	leadership, err := client.Campaign(ctx, "catalog-0")
	require.NoError(t, err)
	partitions, err := leadership.CreatePartitions(ctx, make([]clusterview.Partition, partitionCount)...)
	require.NoError(t, err)
	return &commitFixture{Client: client, ctx: ctx, leadership: leadership, partitions: partitions, leases: client.NewUploadLeases(ctx)}
}

// buildCommit advances every partition from previous to next with a new pack.
func (f *commitFixture) buildCommit(t *testing.T, previous, next uint64) Commit {
	lease, err := f.leases.Acquire(f.ctx)
	require.NoError(t, err)
	commit := Commit{Lease: lease, Pack: &packmeta.Pack{Object: lease.NewObjectName(), Size: 1, Segments: []packmeta.Segment{{Size: 1}}}}
	for _, p := range f.partitions {
		commit.Advances = append(commit.Advances, Advance{Partition: p.ID, OwnerEpoch: p.OwnerEpoch, Previous: clusterview.Position{Offset: previous, Checksum: 7 * previous}, Next: clusterview.Position{Offset: next, Checksum: 7 * next}})
	}
	return commit
}

func (f *commitFixture) requireState(t *testing.T, offset uint64, packCount int) {
	t.Helper()
	positions, _, err := f.ListPositions(f.ctx)
	require.NoError(t, err)
	for _, p := range f.partitions {
		require.Equal(t, clusterview.Position{Offset: offset, Checksum: 7 * offset}, positions[p.ID])
	}
	entries, err := f.ScanEntries(f.ctx)
	require.NoError(t, err)
	require.Len(t, entries.Changes, packCount)
}

func TestCommitOfManyPartitionsAndSegments(t *testing.T) {
	f := newCommitFixture(t, 500)
	commit := f.buildCommit(t, 0, 5)
	for index := range 12_000 {
		commit.Pack.Segments = append(commit.Pack.Segments, packmeta.Segment{Tenant: tenant.Ref{ID: "tenant", Incarnation: uint64(index)}})
	}
	_, err := f.CommitPack(f.ctx, commit)
	require.NoError(t, err)
	f.requireState(t, 5, 1)

	_, err = f.CommitPack(f.ctx, Commit{Advances: f.buildCommit(t, 5, 6).Advances})
	require.NoError(t, err)
	f.requireState(t, 6, 1)
}

func TestRepeatedAndDelayedCommitsAreHarmless(t *testing.T) {
	f := newCommitFixture(t, 2)
	first, delayed := f.buildCommit(t, 0, 5), f.buildCommit(t, 0, 3)
	_, err := connectWithLostReply(t, f.Client).CommitPack(f.ctx, first)
	require.NoError(t, err)
	_, err = f.CommitPack(f.ctx, f.buildCommit(t, 0, 5))
	require.NoError(t, err, "the same ranges are already committed")

	_, err = f.CommitPack(f.ctx, delayed)
	require.ErrorIs(t, err, metaapi.ErrConflict)
	var rejection *RejectedCommitError
	require.ErrorAs(t, err, &rejection)
	require.Equal(t, clusterview.Position{Offset: 5, Checksum: 35}, rejection.Positions[f.partitions[0].ID])

	wrongChecksum := f.buildCommit(t, 5, 6)
	wrongChecksum.Advances[1].Previous.Checksum++
	_, err = f.CommitPack(f.ctx, wrongChecksum)
	require.ErrorIs(t, err, metaapi.ErrConflict)
	_, err = f.CommitPack(f.ctx, f.buildCommit(t, 5, 5))
	require.ErrorContains(t, err, "expected an increase")
	f.requireState(t, 5, 1)
}

func TestCommitIsFencedByOwnerOnly(t *testing.T) {
	f := newCommitFixture(t, 3)
	draining := f.partitions[0]
	draining.State = clusterview.PartitionDraining
	_, err := f.leadership.UpdatePartitions(f.ctx, draining)
	require.NoError(t, err)
	_, err = f.CommitPack(f.ctx, f.buildCommit(t, 0, 1))
	require.NoError(t, err)

	reassigned := f.partitions[1]
	reassigned.OwnerLease++
	_, err = f.leadership.UpdatePartitions(f.ctx, reassigned)
	require.NoError(t, err)
	require.NoError(t, f.leadership.DeletePartition(f.ctx, f.partitions[2]))
	_, err = f.CommitPack(f.ctx, f.buildCommit(t, 1, 2))
	require.ErrorIs(t, err, metaapi.ErrFenced)
	require.Equal(t, &RejectedCommitError{FencedPartitions: []uint32{2, 3}, Positions: map[uint32]clusterview.Position{1: {Offset: 1, Checksum: 7}}}, err)
	f.partitions = f.partitions[:2]
	f.requireState(t, 1, 1)
}

func TestCommitNeedsItsUploadLease(t *testing.T) {
	f := newCommitFixture(t, 1)
	before, err := f.ListUploadLeases(f.ctx)
	require.NoError(t, err)
	f.leases.rotation = time.Nanosecond
	commit := f.buildCommit(t, 0, 1)
	require.False(t, before.IsGone(commit.Lease.ID), "the lease is newer than the set")
	require.NotEqual(t, commit.Lease.ID, f.buildCommit(t, 0, 1).Lease.ID)
	isGone := func() bool {
		leases, err := f.ListUploadLeases(f.ctx)
		return err == nil && leases.IsGone(commit.Lease.ID)
	}
	require.False(t, isGone(), "a rotated lease lasts while it is held")

	commit.Lease.Release()
	require.Eventually(t, isGone, time.Minute, 5*time.Millisecond)
	_, err = f.CommitPack(f.ctx, commit)
	require.ErrorIs(t, err, metaapi.ErrLeaseExpired)
	f.requireState(t, 0, 0)
}

func TestFullStoreRefusesPacksOnly(t *testing.T) {
	f := newCommitFixture(t, 1)
	require.NoError(t, f.SetFull(f.ctx, true))
	_, err := f.CommitPack(f.ctx, Commit{Advances: f.buildCommit(t, 0, 1).Advances})
	require.NoError(t, err)
	commit := f.buildCommit(t, 1, 2)
	_, err = f.CommitPack(f.ctx, commit)
	require.ErrorIs(t, err, metaapi.ErrFull)
	require.NoError(t, f.SetFull(f.ctx, false))
	_, err = f.CommitPack(f.ctx, commit)
	require.NoError(t, err)
	f.requireState(t, 2, 1)
}

func TestPartitionLifecycle(t *testing.T) {
	f := newCommitFixture(t, 1)
	retrying := func() *Leadership {
		return &Leadership{client: connectWithLostReply(t, f.Client).connection, Term: f.leadership.Term, key: f.leadership.key}
	}
	created, err := retrying().CreatePartitions(f.ctx, clusterview.Partition{Kind: clusterview.PartitionOverflow, State: clusterview.PartitionActive})
	require.NoError(t, err)
	p := created[0]
	require.EqualValues(t, 2, p.ID)
	p.Owner = "writer-0"
	updated, err := retrying().UpdatePartitions(f.ctx, p)
	require.NoError(t, err)
	require.EqualValues(t, 2, updated[0].OwnerEpoch)

	first, second := tenant.Ref{ID: "a", Incarnation: 1}, tenant.Ref{ID: "b", Incarnation: 2}
	require.NoError(t, f.ReservePartition(f.ctx, p.ID, first))
	require.NoError(t, f.ReleasePartition(f.ctx, p.ID, second))
	require.ErrorIs(t, f.ReservePartition(f.ctx, p.ID, second), metaapi.ErrConflict)
	_, err = f.leadership.UpdatePartitions(f.ctx, updated[0])
	require.ErrorIs(t, err, metaapi.ErrConflict, "the update would drop the reservation")
	require.ErrorIs(t, f.leadership.DeletePartition(f.ctx, updated[0]), metaapi.ErrConflict)

	view, err := f.LoadView(f.ctx)
	require.NoError(t, err)
	require.Len(t, view.Partitions, 2)
	require.NoError(t, retrying().DeletePartition(f.ctx, view.Partitions[1]))
	view, err = f.LoadView(f.ctx)
	require.NoError(t, err)
	require.True(t, view.IsPartitionDeleted(2))
	require.False(t, view.IsPartitionDeleted(3))
	created, err = f.leadership.CreatePartitions(f.ctx, clusterview.Partition{})
	require.NoError(t, err)
	require.EqualValues(t, 3, created[0].ID)
}

func TestDeposedControllerIsFenced(t *testing.T) {
	f := newCommitFixture(t, 1)
	record, err := f.leadership.SwapRecord(f.ctx, StateRecord{Name: "ticks", Value: []byte("1")})
	require.NoError(t, err)
	_, err = f.leadership.SwapRecord(f.ctx, StateRecord{Name: "ticks", Value: []byte("2")})
	require.ErrorIs(t, err, metaapi.ErrConflict)

	elected := make(chan *Leadership)
	go func() {
		successor, _ := f.Campaign(f.ctx, "catalog-1")
		elected <- successor
	}()
	f.leadership.Resign()
	successor := <-elected
	require.Greater(t, successor.Term, f.leadership.Term)
	record.Value = []byte("2")
	_, err = f.leadership.SwapRecord(f.ctx, record)
	require.ErrorIs(t, err, metaapi.ErrFenced)
	record, err = successor.SwapRecord(f.ctx, record)
	require.NoError(t, err)
	records, err := f.ListRecords(f.ctx, "t")
	require.NoError(t, err)
	require.Equal(t, []StateRecord{record}, records)

	restarted, err := f.Campaign(f.ctx, "catalog-1")
	require.NoError(t, err)
	require.ErrorIs(t, successor.DeleteRecord(f.ctx, record), metaapi.ErrFenced)
	require.NoError(t, restarted.DeleteRecord(f.ctx, record))
}
