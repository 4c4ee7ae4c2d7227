package planner

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/compactor"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/tenant"
)

// simulation describes Zipf(1.1) tenants, each spread over as many writers as its rate needs.
type simulation struct {
	tenantCount, writerCount int
	eventsPerSecond          float64
	// commitInterval is the time that one writer pack covers, and roundInterval the time between compaction rounds.
	commitInterval, roundInterval time.Duration
	duration                      time.Duration
}

// eventsPerRequest is the granularity at which a small stream gets rows.
const eventsPerRequest = 250

type streamShare struct {
	stream        packmeta.Stream
	rowsPerCommit float64
	pendingRows   float64
}

// assignWriters gives each tenant above half a writer's load writers of its own, and shares the rest.
func (s simulation) assignWriters() [][]streamShare {
	weightSum := 0.0
	for rank := range s.tenantCount {
		weightSum += math.Pow(float64(rank+1), -1.1)
	}
	writers := make([][]streamShare, s.writerCount)
	loads := make([]float64, s.writerCount)
	for rank := range s.tenantCount {
		rate := s.eventsPerSecond * math.Pow(float64(rank+1), -1.1) / weightSum
		shardSize := int(math.Ceil(rate / (s.eventsPerSecond / float64(s.writerCount))))
		for range shardSize {
			writer := slices.Index(loads, slices.Min(loads))
			loads[writer] += rate / float64(shardSize)
			for table, share := range []float64{0.6, 0.3, 0.1} {
				writers[writer] = append(writers[writer], streamShare{
					stream:        newStream(rank, tenant.BuiltinTables[table]),
					rowsPerCommit: rate * share / float64(shardSize) * s.commitInterval.Seconds(),
				})
			}
		}
	}
	for _, shares := range writers {
		slices.SortFunc(shares, func(a, b streamShare) int { return a.stream.Compare(b.stream) })
	}
	return writers
}

// run calls beforeRound when the number of files is at a peak.
func (s simulation) run(m *model, beforeRound func()) {
	writers := s.assignWriters()
	start := time.Unix(0, 0)
	schedule := Schedule{WriterWindow: time.Minute, MinuteTierWindow: 30 * time.Minute, HourTierWindow: 24 * time.Hour}
	revisions := map[time.Time]int64{}
	var segments []compactor.Output
	for elapsed := s.commitInterval; elapsed <= s.duration; elapsed += s.commitInterval {
		for writer, shares := range writers {
			segments = segments[:0]
			for index := range shares {
				share := &shares[index]
				share.pendingRows += share.rowsPerCommit
				if rowCount := int64(share.pendingRows) / eventsPerRequest * eventsPerRequest; rowCount > 0 {
					share.pendingRows -= float64(rowCount)
					segments = append(segments, newOutput(share.stream, rowCount))
				}
			}
			if len(segments) > 0 {
				m.commit(writer+1, segments...)
			}
		}
		if now := start.Add(elapsed); elapsed%s.roundInterval == 0 {
			revisions[now] = m.revision
			beforeRound()
			m.compactDue(Boundaries{m.revision, revisions[schedule.GetMinuteWindow().FindLastEnd(now)], revisions[schedule.GetHourWindow().FindLastEnd(now)]})
		}
	}
}

func TestSimulatedDaysKeepFewFiles(t *testing.T) {
	const tenantCount, dayCount = 40, 3
	m := newModel(t)
	simulation{
		tenantCount: tenantCount, writerCount: 4, eventsPerSecond: 150_000,
		commitInterval: 30 * time.Second, roundInterval: time.Minute, duration: dayCount*24*time.Hour + 31*time.Minute,
	}.run(m, func() {})

	_, _, rowCount := countFiles(m.entries, m.final)
	require.Equal(t, m.rowCount, rowCount)
	// Apart from one file per stream and day, a final file has at least half the target size.
	_, finalCount, _ := countFiles(m.final)
	require.LessOrEqual(t, int64(finalCount), dayCount*tenantCount*int64(len(tenant.BuiltinTables))+rowCount*bytesPerEvent/(m.policy.TargetFileSize/2))
	counts, _, _ := countFiles(m.entries)
	require.LessOrEqual(t, computeMedian(counts), 32, "only the last 31 minutes are below the final tier")
}

var targetScale = simulation{tenantCount: 4000, writerCount: 300, eventsPerSecond: 15e6}

// BenchmarkTargetScaleHour runs the real intervals for 64 minutes, which covers two windows of the minute tier.
func BenchmarkTargetScaleHour(b *testing.B) {
	s := targetScale
	s.commitInterval, s.roundInterval, s.duration = 2*time.Second, time.Minute, 64*time.Minute
	for b.Loop() {
		m := newModel(b)
		peakFileCount, peakEntryCount, peakMedian := 0, 0, 0
		s.run(m, func() {
			counts, fileCount, _ := countFiles(m.entries)
			peakFileCount, peakEntryCount = max(peakFileCount, fileCount), max(peakEntryCount, len(m.entries))
			peakMedian = max(peakMedian, computeMedian(counts))
		})
		b.ReportMetric(float64(peakFileCount), "peak-files")
		b.ReportMetric(float64(peakEntryCount), "peak-entries")
		b.ReportMetric(float64(peakMedian), "peak-median-files/stream")
		b.ReportMetric(float64(m.jobCount)/s.duration.Seconds(), "swaps/s")
		b.ReportMetric(float64(m.getCount)/s.duration.Seconds(), "GETs/s")
		b.ReportMetric(float64(m.putCount)/s.duration.Seconds(), "PUTs/s")
		b.ReportMetric(float64(m.readSize)/float64(m.inputSize), "read-bytes/input-byte")
		b.ReportMetric(float64(m.encodedRowCount)/float64(m.rowCount), "rewrites/event")
	}
}

// BenchmarkTargetScaleMonth runs 30 days, in about 20 minutes.
// Writer packs and rounds are coarser than real ones, which leaves the hour
// and final tiers as they would be; BenchmarkTargetScaleHour measures the two tiers below.
func BenchmarkTargetScaleMonth(b *testing.B) {
	s := targetScale
	s.commitInterval, s.roundInterval, s.duration = 3*time.Minute, 15*time.Minute, 30*24*time.Hour
	for b.Loop() {
		m := newModel(b)
		s.run(m, func() {})
		counts, fileCount, rowCount := countFiles(m.entries, m.final)
		require.Equal(b, m.rowCount, rowCount)
		require.Less(b, fileCount, 3_000_000)
		b.ReportMetric(float64(fileCount), "files")
		b.ReportMetric(float64(len(m.entries)+len(m.final)), "entries")
		b.ReportMetric(float64(counts[newStream(0, tenant.Logs)]), "largest-stream-files")
		b.ReportMetric(float64(computeMedian(counts)), "median-files/stream")
		b.ReportMetric(float64(rowCount)*bytesPerEvent/1e12, "TB")
		b.ReportMetric(float64(m.encodedRowCount)/float64(m.rowCount), "rewrites/event")
	}
}

// BenchmarkTenfoldDay counts the final entries of one day at ten times the target rate. Every day adds as many.
func BenchmarkTenfoldDay(b *testing.B) {
	s := targetScale
	s.eventsPerSecond, s.writerCount = 10*s.eventsPerSecond, 10*s.writerCount
	s.commitInterval, s.roundInterval, s.duration = 3*time.Minute, 15*time.Minute, 24*time.Hour+30*time.Minute
	for _, sizeMiB := range []int64{512, 2048, 4096} {
		b.Run(fmt.Sprintf("TargetFileSize=%dMiB", sizeMiB), func(b *testing.B) {
			for b.Loop() {
				m := newModel(b)
				m.policy.TargetFileSize = sizeMiB << 20
				s.run(m, func() {})
				counts, fileCount, rowCount := countFiles(m.final)
				b.ReportMetric(float64(fileCount), "files")
				b.ReportMetric(float64(len(m.final)), "entries")
				b.ReportMetric(float64(counts[newStream(0, tenant.Logs)]), "largest-stream-files")
				b.ReportMetric(float64(m.encodedRowCount)/float64(rowCount), "rewrites/event")
			}
		})
	}
}
