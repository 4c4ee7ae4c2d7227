package metering

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/controller/clustertime"
	"github.com/zorvane/zorvane/internal/controller/swap"
	"github.com/zorvane/zorvane/internal/metadata/catalog"
	"github.com/zorvane/zorvane/internal/metadata/clocklog"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/metadata/usage"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/query/querycost"
	"github.com/zorvane/zorvane/internal/query/routing"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
	"github.com/zorvane/zorvane/internal/tenant"
)

// simulation is a metastore, a clock and a query worker in memory. Its index is always current.
type simulation struct {
	*catalog.Index
	t        testing.TB
	random   *rand.Rand
	objects  *objstore.Store
	costs    *querycost.Accumulator
	time     clustertime.Reading
	revision int64
	recorder *Recorder
	// faultRate is the probability that a swap fails, is delayed, or loses its reply.
	faultRate    float64
	delayedSwaps []*packmeta.Swap
}

func newSimulation(t testing.TB, seed uint64) *simulation {
	s := &simulation{Index: catalog.NewIndex(), t: t, random: rand.New(rand.NewPCG(seed, 0)), costs: querycost.NewAccumulator()}
	s.objects, _ = objstoretest.NewStore(1)
	s.time.Now.WallTime = time.Date(2027, 1, 31, 22, 30, 0, 0, time.UTC)
	s.time.Now.ClusterTime = s.time.Now.WallTime
	s.startTerm()
	return s
}

func (s *simulation) startTerm() {
	s.recorder = NewRecorder(Dependencies{
		Entries: s, Views: s, Objects: s.objects, Swapper: swap.NewSwapper(s, s, nil), Logger: slog.New(slog.DiscardHandler),
		GetTime:      func() clustertime.Reading { return s.time },
		ReadWallTime: func() time.Time { return s.time.Now.WallTime },
		AcquireName:  func(context.Context) (string, func(), error) { return packmeta.NewObjectName(int64(1)), func() {}, nil },
		CollectCosts: func(ctx context.Context, _ string, stored *packmeta.UsageCursor) (*querycost.Costs, error) {
			costs, err := s.costs.CollectCosts(ctx, stored)
			if s.random.Float64() < s.faultRate {
				return nil, metaapi.ErrUnavailable
			}
			return costs, err
		},
	})
}

func (s *simulation) Sync(context.Context) error { return nil }

func (s *simulation) GetView() *clusterview.View {
	view := &clusterview.View{}
	view.ClusterVersion, view.Nodes = release.ClusterVersion3, []clusterview.Node{{Name: "worker", Role: routing.Role, IsLive: true}}
	return view
}

func (s *simulation) SwapEntries(_ context.Context, change *packmeta.Swap) (int64, error) {
	if s.random.Float64() >= s.faultRate {
		return s.applySwap(change)
	}
	if s.random.IntN(2) == 0 {
		s.delayedSwaps = append(s.delayedSwaps, change)
	} else {
		_, _ = s.applySwap(change)
	}
	return 0, []error{metaapi.ErrUnavailable, metaapi.ErrFenced}[s.random.IntN(2)]
}

func (s *simulation) applySwap(change *packmeta.Swap) (int64, error) {
	if change.BaseRevision != s.GetVersion().SwapRevision {
		return 0, metaapi.ErrConflict
	}
	s.revision++
	update := &packmeta.EntryUpdate{Snapshot: s.revision, SwapRevision: s.revision}
	for _, pack := range change.Add {
		update.Changes = append(update.Changes, packmeta.EntryChange{Object: pack.Object, Pack: s.storePack(pack), Revision: s.revision})
	}
	for object, removed := range change.Trim {
		update.Changes = append(update.Changes, packmeta.EntryChange{Object: object, Removed: removed})
	}
	for _, replaced := range change.Delete {
		update.Changes = append(update.Changes, packmeta.EntryChange{Object: replaced.Object, IsDeleted: true})
	}
	s.Apply(update)
	return s.revision, nil
}

func (s *simulation) storePack(pack *packmeta.Pack) *packmeta.Pack {
	decoded, err := packmeta.DecodePack(pack.Object, packmeta.EncodePack(pack))
	require.NoError(s.t, err)
	return decoded
}

// commitPack adds a writer's pack with one segment of each tenant. An event has 100 ingested bytes and 10 stored ones.
func (s *simulation) commitPack(rowCount int64, tenantIDs ...string) {
	pack := &packmeta.Pack{Object: packmeta.NewObjectName(int64(1))}
	for _, id := range tenantIDs {
		pack.Segments = append(pack.Segments, packmeta.Segment{Tenant: getTestKey(id).Tenant, Offset: pack.Size, Size: 10 * rowCount, RowCount: rowCount})
		pack.Size += 10 * rowCount
	}
	for item := range pack.Segments {
		pack.AddIngestedBytes(item, 100*rowCount)
	}
	s.revision++
	s.Apply(&packmeta.EntryUpdate{Snapshot: s.revision, Changes: []packmeta.EntryChange{{Object: pack.Object, Pack: s.storePack(pack), Revision: s.revision}}})
}

func getTestKey(id string) usage.Key {
	return usage.Key{Tenant: tenant.Ref{ID: id, Incarnation: 1}, Table: "logs"}
}

// removeFiles removes every file of the writers, as compaction or retention would.
func (s *simulation) removeFiles() error {
	return swap.CommitEach(s.t.Context(), s.recorder.Swapper, slices.Collect(s.Entries(packmeta.TierWriter, packmeta.TierWriter)), func(builder *swap.Builder, entry packmeta.Entry) {
		for item := range entry.Segments {
			builder.RemoveItem(entry.Object, item)
		}
	})
}

// advanceClock dates the commits so far by the current time, and then lets duration pass.
func (s *simulation) advanceClock(duration time.Duration) {
	if s.revision > s.time.Log.GetLastSnapshot() {
		s.time.Log = append(s.time.Log, clocklog.Tick{Snapshot: s.revision, Instant: s.time.Now})
	}
	s.time.Now = clocklog.Instant{ClusterTime: s.time.Now.ClusterTime.Add(duration), WallTime: s.time.Now.WallTime.Add(duration)}
}

func (s *simulation) readUsage() usage.Totals {
	totals := usage.Totals{}
	require.NoError(s.t, usage.Reader{Store: s.objects}.VisitAll(s.t.Context(), s.ListUsageEntries(), func(series usage.Series) error {
		totals[series.Key] = slices.Clone(series.Rows)
		return nil
	}))
	return totals
}

func TestEachCommitAndQueryIsCountedOnceUnderFaults(t *testing.T) {
	for seed := range uint64(40) {
		s, expected, expectedQueryCount := newSimulation(t, seed), usage.Totals{}, int64(0)
		s.faultRate = 0.3
		for range 300 {
			switch s.random.IntN(8) {
			case 0, 1:
				id, rowCount := fmt.Sprint("t", s.random.IntN(3)), 1+s.random.Int64N(9)
				s.commitPack(rowCount, id)
				expected.GetCounts(getTestKey(id), usage.GetHour(s.time.Now.WallTime)).Add(usage.Counts{Events: rowCount, IngestedBytes: 100 * rowCount})
				s.costs.AddCost(getTestKey(id), usage.Counts{Queries: 1})
				expectedQueryCount++
			case 2:
				_ = s.removeFiles()
			case 3:
				_ = s.recorder.UpdateUsage(t.Context())
			case 4:
				_ = s.recorder.CompactUsage(t.Context())
			case 5:
				s.advanceClock(time.Duration(s.random.ExpFloat64() * float64(2*time.Hour)))
			case 6:
				s.startTerm()
			case 7:
				for _, delayed := range s.delayedSwaps {
					_, _ = s.applySwap(delayed)
				}
				s.delayedSwaps = nil
			}
		}
		s.faultRate = 0
		require.NoError(t, s.removeFiles())
		require.NoError(t, s.recorder.UpdateUsage(t.Context()))
		require.NoError(t, s.recorder.UpdateUsage(t.Context())) // The worker may have had its limit of batches.
		require.Zero(t, s.GetCounts().Entries[packmeta.TierWriter], "seed %d", seed)

		actual, queryCount := usage.Totals{}, int64(0)
		for key, rows := range s.readUsage() {
			for _, row := range rows {
				if queryCount += row.Queries; row.Events+row.IngestedBytes > 0 {
					actual.GetCounts(key, row.Hour).Add(usage.Counts{Events: row.Events, IngestedBytes: row.IngestedBytes})
				}
			}
		}
		require.Equal(t, expected, actual, "seed %d", seed)
		require.Equal(t, expectedQueryCount, queryCount, "seed %d", seed)
	}
}

func TestHoursAreSampledMergedByDayAndExpire(t *testing.T) {
	s := newSimulation(t, 0)
	firstHour := usage.GetHour(s.time.Now.WallTime)
	runTasks := func() {
		require.NoError(t, s.recorder.UpdateUsage(t.Context()))
		require.NoError(t, s.recorder.CompactUsage(t.Context()))
	}
	s.commitPack(5, "a")
	runTasks()
	require.NoError(t, s.removeFiles())
	s.commitPack(2, "a")
	s.startTerm()
	runTasks()
	revision := s.revision
	runTasks()
	require.Equal(t, revision, s.revision, "an update without a change must write nothing")
	for range 3 {
		s.advanceClock(time.Hour)
		runTasks()
	}
	expected := []usage.Row{{Hour: firstHour, Counts: usage.Counts{Events: 7, IngestedBytes: 700, StoredBytes: 20}}}
	for hour := range int64(3) {
		expected = append(expected, usage.Row{Hour: firstHour + 1 + hour, Counts: usage.Counts{StoredBytes: 20}})
	}
	require.Equal(t, usage.Totals{getTestKey("a"): expected}, s.readUsage())
	require.Len(t, s.ListUsageEntries(), 3, "one object for January 31, and one for each hour of February 1")

	require.NoError(t, s.removeFiles())
	s.advanceClock(397 * 24 * time.Hour)
	runTasks()
	require.Equal(t, expected, s.readUsage()[getTestKey("a")])
	s.time.Now.WallTime = s.time.Now.WallTime.AddDate(5, 0, 0)
	runTasks()
	require.Equal(t, expected, s.readUsage()[getTestKey("a")], "a jump of the wall clock must expire nothing")
	s.advanceClock(4 * 24 * time.Hour)
	runTasks()
	require.Equal(t, expected[3:], s.readUsage()[getTestKey("a")], "only the head, which has the watermark, stays")
}

func TestUnreadableHeadIsKept(t *testing.T) {
	s := newSimulation(t, 0)
	var backends []*objstoretest.Backend
	s.objects, backends = objstoretest.NewStore(1)
	for range 2 {
		s.startTerm()
		s.commitPack(3, "a")
		require.NoError(t, s.recorder.UpdateUsage(t.Context()))
		backends[0].FlipBit(packmeta.FindUsageHead(s.ListUsageEntries()).Object, 0)
	}
	for _, entry := range s.ListUsageEntries() {
		backends[0].FlipBit(entry.Object, 0)
	}
	require.Equal(t, usage.Counts{Events: 6, IngestedBytes: 600, StoredBytes: 60}, s.readUsage()[getTestKey("a")][0].Counts)
}

// BenchmarkUpdateAtFullSize counts 10 s of 450 commits a second, beside 3 million files of 40,000 tenants.
func BenchmarkUpdateAtFullSize(b *testing.B) {
	s := newSimulation(b, 0)
	commitPacks := func(count int) {
		ids := make([]string, 130)
		for range count {
			for index, first := 0, s.random.IntN(40_000); index < len(ids); index++ {
				ids[index] = fmt.Sprint("tenant-", (first+index*307)%40_000)
			}
			s.commitPack(250, ids...)
		}
	}
	commitPacks(23_000)
	require.NoError(b, s.recorder.UpdateUsage(b.Context()))
	for b.Loop() {
		b.StopTimer()
		commitPacks(4_500)
		b.StartTimer()
		require.NoError(b, s.recorder.UpdateUsage(b.Context()))
	}
	b.ReportMetric(float64(len(s.recorder.cachedData)), "object-bytes")
}
