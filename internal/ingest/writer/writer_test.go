package writer

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
	"github.com/zorvane/zorvane/internal/ingest/writer/writerclient"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/metastore/metastoretest"
	"github.com/zorvane/zorvane/internal/platform/node/nodetest"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/queue/queuetest"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
	"github.com/zorvane/zorvane/internal/storage/segment/segmenttest"
	"github.com/zorvane/zorvane/internal/tenant"
)

type memoryClaimer struct{ winners sync.Map }

func (c *memoryClaimer) Claim(_ context.Context, claims []dedupclient.Claim) (locations []dedupclient.Location, err error) {
	for _, claim := range claims {
		winner, _ := c.winners.LoadOrStore(claim.RequestID, claim.Location)
		locations = append(locations, winner.(dedupclient.Location))
	}
	return locations, nil
}

type fixture struct {
	*testing.T
	Dependencies
	backend    *objstoretest.Backend
	leadership *metastore.Leadership
	partitions []clusterview.Partition
	tenants    []tenant.Ref
}

func newFixture(t *testing.T) *fixture {
	client := metastoretest.Start(t)
	store, backends := objstoretest.NewStore(1)
	f := &fixture{T: t, backend: backends[0], Dependencies: Dependencies{
		Partitions: client.PartitionStore, Entries: client.EntryStore, Tenants: client.TenantStore,
		Views: client.WatchView(""), Queue: queuetest.New(), Claimer: &memoryClaimer{}, Objects: store,
		SyncChangeLog: func(context.Context) error { return nil },
	}}
	var err error
	f.leadership, err = client.Campaign(t.Context(), "controller")
	require.NoError(t, err)
	partition := clusterview.Partition{Kind: clusterview.PartitionShared, State: clusterview.PartitionActive, Owner: "writer-0"}
	overflow := partition
	overflow.Kind = clusterview.PartitionOverflow
	f.partitions, err = f.leadership.CreatePartitions(t.Context(), partition, partition, partition, overflow, overflow)
	require.NoError(t, err)
	for _, id := range []string{"a", "b"} {
		created, err := client.PutTenant(t.Context(), id, tenant.DefaultLimits())
		require.NoError(t, err)
		f.tenants = append(f.tenants, created.Ref())
	}
	return f
}

func (f *fixture) startWriter(name string) {
	n := nodetest.Start(f, writerclient.Role, name)
	var group sync.WaitGroup
	group.Go(func() {
		assert.NoError(f, Run(f.Context(), n, Config{FlushInterval: 5 * time.Millisecond}, f.Dependencies))
	})
	f.Cleanup(group.Wait)
}

func (f *fixture) encodeRequest(number int) []byte {
	header := batch.Header{Tenant: f.tenants[number%2], RequestID: batch.RequestID{byte(number), byte(number >> 8)}}
	return batch.AppendRecord(nil, header, batch.FromEvents([]batch.Event{{Time: int64(number)}}))
}

func (f *fixture) appendRecord(partitionIndex int, payload []byte) {
	_, err := f.Queue.Append(f.Context(), f.partitions[partitionIndex].ID, "", payload)
	require.NoError(f, err)
}

// readStored waits until the queue is committed, and returns how often each request is stored, and the quarantined records.
func (f *fixture) readStored() (copyCounts map[int]int, quarantined [][]byte) {
	require.EventuallyWithT(f, func(t *assert.CollectT) {
		positions, _, err := f.Partitions.ListPositions(f.Context())
		require.NoError(t, err)
		for _, partition := range f.partitions {
			status, err := f.Queue.Status(f.Context(), partition.ID)
			require.NoError(t, err)
			require.Equal(t, status.End, queue.Position(positions[partition.ID]))
		}
	}, time.Minute, 5*time.Millisecond)
	entries, err := f.Entries.ScanEntries(f.Context())
	require.NoError(f, err)
	copyCounts = map[int]int{}
	for _, change := range entries.Changes {
		data, err := f.Objects.ReadRange(f.Context(), objstore.Object{Name: change.Object, Locations: change.Pack.Locations}, 0, change.Pack.Size)
		require.NoError(f, err)
		for _, entry := range change.Pack.Segments {
			events, err := segmenttest.ReadEvents(data[entry.Offset:][:entry.Size])
			require.NoError(f, err)
			require.Len(f, events, int(entry.RowCount))
			for _, event := range events {
				require.Equal(f, f.tenants[event.Time%2], entry.Tenant)
				copyCounts[int(event.Time)]++
			}
		}
		for _, r := range change.Pack.Quarantined {
			quarantined = append(quarantined, data[r.Offset:][:r.Size])
		}
	}
	return copyCounts, quarantined
}

func TestEachRequestIsStoredOnceThroughReassignmentsAndFailedUploads(t *testing.T) {
	f := newFixture(t)
	var putCount atomic.Int64
	f.backend.SetHook(func(_ context.Context, operation objstoretest.Operation, _ string) error {
		if operation != objstoretest.Put {
			return nil
		}
		count := putCount.Add(1)
		time.Sleep(time.Duration(count%5) * 4 * time.Millisecond)
		if count%7 == 0 {
			return errors.New("injected failure")
		}
		return nil
	})
	f.startWriter("writer-0")
	f.startWriter("writer-1")
	random := rand.New(rand.NewPCG(1, 1))
	expected := map[int]int{}
	for step := range 600 {
		number := random.IntN(step + 1)
		expected[number] = 1
		f.appendRecord(random.IntN(len(f.partitions)), f.encodeRequest(number))
		time.Sleep(time.Millisecond)
		if step%40 == 0 {
			f.reassignRandomPartition(t, random)
		}
	}
	actual, quarantined := f.readStored()
	require.Equal(t, expected, actual)
	require.Empty(t, quarantined)
}

func (f *fixture) reassignRandomPartition(t *testing.T, random *rand.Rand) {
	f.partitions[random.IntN(len(f.partitions))].Owner = fmt.Sprint("writer-", random.IntN(2))
	var err error
	f.partitions, err = f.leadership.UpdatePartitions(t.Context(), f.partitions...)
	require.NoError(t, err)
}

// stallingClaimer holds the claims of one partition until resumed is closed.
type stallingClaimer struct {
	memoryClaimer
	partition        uint32
	stalled, resumed chan struct{}
}

func (c *stallingClaimer) Claim(ctx context.Context, claims []dedupclient.Claim) ([]dedupclient.Location, error) {
	if claims[0].Location.Partition == c.partition {
		select {
		case c.stalled <- struct{}{}:
		default:
		}
		select {
		case <-c.resumed:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return c.memoryClaimer.Claim(ctx, claims)
}

func TestStalledOverflowPartitionDelaysNoOtherPartition(t *testing.T) {
	f := newFixture(t)
	const sharedIndex, stalledIndex, overflowIndex = 0, 3, 4
	claimer := &stallingClaimer{partition: f.partitions[stalledIndex].ID, stalled: make(chan struct{}, 1), resumed: make(chan struct{})}
	f.Claimer = claimer
	f.appendRecord(stalledIndex, f.encodeRequest(0))
	f.startWriter("writer-0")
	<-claimer.stalled

	f.appendRecord(sharedIndex, f.encodeRequest(1))
	f.appendRecord(overflowIndex, f.encodeRequest(2))
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		positions, _, err := f.Partitions.ListPositions(f.Context())
		require.NoError(t, err)
		require.EqualValues(t, 1, positions[f.partitions[sharedIndex].ID].Offset)
		require.EqualValues(t, 1, positions[f.partitions[overflowIndex].ID].Offset)
	}, time.Minute, 5*time.Millisecond)

	close(claimer.resumed)
	actual, _ := f.readStored()
	require.Equal(t, map[int]int{0: 1, 1: 1, 2: 1}, actual)
}

func TestWriterTrimsWhatItHasCommitted(t *testing.T) {
	f := newFixture(t)
	f.appendRecord(0, f.encodeRequest(0))
	f.startWriter("writer-0")
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		status, err := f.Queue.Status(f.Context(), f.partitions[0].ID)
		require.NoError(t, err)
		require.Equal(t, status.End, status.Trimmed)
	}, time.Minute, 5*time.Millisecond)
}

func TestCommitIsTrimmedOnlyIfItIsStoredAndSynced(t *testing.T) {
	f := newFixture(t)
	f.appendRecord(0, f.encodeRequest(0))
	partition := f.partitions[0].ID
	appended, err := f.Queue.Status(t.Context(), partition)
	require.NoError(t, err)
	requireTrimmed := func(syncErr error, expected queue.Position) {
		t.Helper()
		w := &writer{Dependencies: f.Dependencies, logger: slog.New(slog.DiscardHandler)}
		w.SyncChangeLog = func(context.Context) error { return syncErr }
		w.trimPartitions(t.Context(), []metastore.Advance{{Partition: partition, Next: clusterview.Position(appended.End)}})
		actual, err := f.Queue.Status(t.Context(), partition)
		require.NoError(t, err)
		require.Equal(t, expected, actual.Trimmed)
	}
	requireTrimmed(nil, queue.Position{}) // The store lacks the commit, as after a restore.

	errNotSynced := errors.New("the change log cannot be written")
	f.SyncChangeLog = func(context.Context) error { return errNotSynced }
	f.startWriter("writer-0")
	f.readStored()
	requireTrimmed(errNotSynced, queue.Position{})
	requireTrimmed(nil, appended.End)
}

func TestPackThatWasClaimedBeforeARestoreIsNotCommitted(t *testing.T) {
	f := newFixture(t)
	w := &writer{Dependencies: f.Dependencies, logger: slog.New(slog.DiscardHandler)}
	partition := f.partitions[0]
	pack := &pendingPack{commit: metastore.Commit{
		ClaimRevision: partition.Revision,
		Advances:      []metastore.Advance{{Partition: partition.ID, OwnerEpoch: partition.OwnerEpoch, Next: clusterview.Position{Offset: 1}}},
		Lease:         &metastore.UploadLease{ID: partition.Revision + clusterview.RestoreRevisionBump},
	}}
	require.ErrorIs(t, w.commitPack(t.Context(), pack), errRestoredSinceClaims)
	positions, err := f.Partitions.GetPositions(t.Context(), partition.ID)
	require.NoError(t, err)
	require.Zero(t, positions[partition.ID])
}

// A position that was read before the sync could belong to a store that was replaced in between.
func TestTrimReadsThePositionAfterTheSync(t *testing.T) {
	f := newFixture(t)
	f.appendRecord(0, f.encodeRequest(0))
	partition := f.partitions[0].ID
	appended, err := f.Queue.Status(t.Context(), partition)
	require.NoError(t, err)
	f.SyncChangeLog = func(context.Context) error { return errors.New("the committing writer must not trim") }
	f.startWriter("writer-0")
	f.readStored()

	w := &writer{Dependencies: f.Dependencies, logger: slog.New(slog.DiscardHandler)}
	restored := newFixture(t)
	w.SyncChangeLog = func(context.Context) error {
		w.Partitions, w.Entries = restored.Partitions, restored.Entries
		return nil
	}
	w.trimPartitions(t.Context(), []metastore.Advance{{Partition: partition, Next: clusterview.Position(appended.End)}})
	actual, err := f.Queue.Status(t.Context(), partition)
	require.NoError(t, err)
	require.Zero(t, actual.Trimmed)
}

func TestBacklogGetsACycleAfterTheOtherPartitions(t *testing.T) {
	records := []queue.Record{{}}
	backlogged, current := &cursor{partition: 1, buffered: records, hasBacklog: true}, &cursor{partition: 2}
	source := &reader{cursors: []*cursor{backlogged, current}}
	for _, expected := range [][]uint32{{2}, {2, 1}} {
		current.buffered = records
		var actual []uint32
		for _, advance := range source.takeCycle(1).advances {
			actual = append(actual, advance.Partition)
		}
		require.Equal(t, expected, actual)
	}
}

func TestUnreadableRecordIsQuarantinedBetweenItsNeighbours(t *testing.T) {
	f := newFixture(t)
	unreadable := f.encodeRequest(2)
	unreadable[0] = 99
	for _, payload := range [][]byte{f.encodeRequest(0), unreadable, f.encodeRequest(4)} {
		f.appendRecord(0, payload)
	}
	f.startWriter("writer-0")
	actual, quarantined := f.readStored()
	require.Equal(t, map[int]int{0: 1, 4: 1}, actual)
	require.Equal(t, [][]byte{unreadable}, quarantined)
}

func TestPartitionStopsAtAGapUntilItsPositionIsMoved(t *testing.T) {
	f := newFixture(t)
	partition := f.partitions[0]
	f.appendRecord(0, f.encodeRequest(0))
	trimmed := queue.Position{}.Advance(f.encodeRequest(0))
	require.NoError(t, f.Queue.Trim(t.Context(), partition.ID, trimmed))
	f.appendRecord(0, f.encodeRequest(2))
	f.startWriter("writer-0")

	f.appendRecord(1, f.encodeRequest(4))
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		positions, _, err := f.Partitions.ListPositions(f.Context())
		require.NoError(t, err)
		require.EqualValues(t, 1, positions[f.partitions[1].ID].Offset)
		require.Zero(t, positions[partition.ID])
	}, time.Minute, 5*time.Millisecond)

	require.NoError(t, f.Partitions.ResetPartition(t.Context(), metastore.Reset{Partition: partition.ID, Next: clusterview.Position(trimmed)}))
	actual, _ := f.readStored()
	require.Equal(t, map[int]int{2: 1, 4: 1}, actual)
}

func TestWritersTakeTurnsWithinTheFlushInterval(t *testing.T) {
	now := time.Unix(3000, 0).Add(time.Second)
	for index, expected := range []time.Duration{time.Second, 0, 2 * time.Second} {
		require.Equal(t, expected, now.Sub(findLastTurn(now, 3*time.Second, index, 3)))
	}
}

func TestBusyPartitionIsReadMoreOften(t *testing.T) {
	const quantum = 100
	c := &cursor{period: ticksPerFlush}
	for _, step := range []struct {
		size, remainingCount int
		expectedNextTick     int64
	}{
		{size: 90, expectedNextTick: 4},
		{size: quantum, remainingCount: 1, expectedNextTick: 6},
		{size: 5, expectedNextTick: 6}, // The rest of a backlog says nothing about the rate.
		{size: 60, expectedNextTick: 8},
		{size: quantum, remainingCount: 1, expectedNextTick: 9},
		{size: 5, expectedNextTick: 9},
		{size: 30, expectedNextTick: 10},
		{size: 30, expectedNextTick: 12},
		{size: 30, expectedNextTick: 16},
	} {
		outcome := readOutcome{cursor: c, tick: c.nextTick, quantum: quantum}
		if c.hasBacklog {
			outcome.tick -= c.period
		}
		outcome.result.Records, outcome.result.Status.End.Offset = []queue.Record{{Payload: make([]byte, step.size)}}, uint64(step.remainingCount)
		new(reader).applyOutcome(t.Context(), outcome)
		require.Equal(t, step.expectedNextTick, c.nextTick)
	}
}

func TestFloodOfNamesIsCutIntoCyclesAndDeferred(t *testing.T) {
	events := make([]batch.Event, 100)
	for index := range events {
		events[index].Fields = map[string]any{fmt.Sprint(index): true}
	}
	records := slices.Repeat([]queue.Record{{Payload: batch.AppendRecord(nil, batch.Header{}, batch.FromEvents(events))}}, 10)
	flooded, quiet := &cursor{partition: 1, buffered: records}, &cursor{partition: 2}
	source := &reader{cursors: []*cursor{flooded, quiet}}
	for _, expected := range [][]uint32{{1, 1, 2}, {2, 1, 1}, {2}, {2, 1, 1}} {
		quiet.buffered = records[:1]
		var actual []uint32
		for _, r := range source.takeCycle(2 * len(events) * batch.NameOverheadBytes).records {
			actual = append(actual, r.location.Partition)
		}
		require.Equal(t, expected, actual)
	}
}
