package clustertime

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/controller/planner"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/clocklog"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
)

const oneDay = 24 * time.Hour

// clockSimulation is the metastore, the index and the clocks that a Clock uses.
type clockSimulation struct {
	t              *testing.T
	records        map[string]metastore.StateRecord
	clusterVersion int
	snapshot       int64
	// elapsed is the true time, and skew the error of every wall clock.
	elapsed, skew time.Duration
}

func newClockSimulation(t *testing.T) *clockSimulation {
	return &clockSimulation{t: t, records: map[string]metastore.StateRecord{}, clusterVersion: 3}
}

func (s *clockSimulation) GetRecord(_ context.Context, name string) (metastore.StateRecord, error) {
	return metastore.StateRecord{Name: name, Value: s.records[name].Value}, nil
}

func (s *clockSimulation) SwapRecord(_ context.Context, record metastore.StateRecord) (metastore.StateRecord, error) {
	s.records[record.Name] = record
	return record, nil
}

func (s *clockSimulation) GetVersion() catalogclient.Version {
	return catalogclient.Version{Snapshot: s.snapshot}
}

func (s *clockSimulation) GetView() *clusterview.View {
	return clusterview.NewView(clusterview.ViewContents{ClusterVersion: s.clusterVersion})
}

func (s *clockSimulation) readWallTime() time.Time {
	return time.Date(2027, 1, 15, 8, 0, 0, 0, time.UTC).Add(s.elapsed + s.skew)
}

// startCatalog returns the stopwatch of a new process.
func (s *clockSimulation) startCatalog() *Stopwatch {
	start := s.elapsed
	catalog := &Stopwatch{readUptime: func() time.Duration { return s.elapsed - start }}
	s.followTime(catalog)
	return catalog
}

func (s *clockSimulation) followTime(catalog *Stopwatch) {
	saved, err := clocklog.DecodeTime(s.records[clocklog.TimeRecordName])
	require.NoError(s.t, err)
	catalog.readTime(saved)
}

// runTerm elects catalog for one reading.
func (s *clockSimulation) runTerm(catalog *Stopwatch) Reading {
	clock := &Clock{store: s, entries: s, views: s, stopwatch: catalog, readWallTime: s.readWallTime}
	require.NoError(s.t, clock.Advance(s.t.Context()))
	return clock.GetTime()
}

// commitAsReleasedController appends a tick to the log of cluster versions 1 and 2.
func (s *clockSimulation) commitAsReleasedController() {
	value, lastSums := s.records["clock-log"].Value, [2]int64{}
	if len(value) == 0 {
		value = []byte{1}
	}
	for index, rest := 0, value[1:]; len(rest) > 0; index++ {
		delta, size := binary.Varint(rest)
		lastSums[index%2], rest = lastSums[index%2]+delta, rest[size:]
	}
	s.snapshot++
	value = binary.AppendVarint(binary.AppendVarint(value, s.snapshot-lastSums[0]), max(s.readWallTime().UnixMilli()-lastSums[1], 0))
	s.records["clock-log"] = metastore.StateRecord{Value: value}
}

func (s *clockSimulation) saveTimeAsReleasedController() {
	s.records["expiry-time"] = metastore.StateRecord{Value: []byte(s.readWallTime().Add(-s.skew).Format(time.RFC3339Nano))}
}

func requireAge(t *testing.T, reading Reading, revision int64, expected time.Duration) {
	t.Helper()
	require.Equal(t, expected, reading.Now.ClusterTime.Sub(reading.Log.FindCommit(revision, reading.Now).ClusterTime))
}

// Each term has one reading. Catalogs crash, the whole cluster stops, and all wall clocks jump.
func TestAgeIsBetweenTheUptimeAndTheTrueAge(t *testing.T) {
	window := planner.Window{Length: time.Minute}
	for seed := range uint64(20) {
		s, random := newClockSimulation(t), rand.New(rand.NewPCG(seed, 0))
		catalogs := []*Stopwatch{s.startCatalog(), s.startCatalog()}
		var uptime time.Duration
		commitTimes, commitUptimes := []time.Duration{0}, []time.Duration{0}
		for range 300 {
			switch random.IntN(8) {
			case 0:
				s.skew = []time.Duration{0, time.Hour, -oneDay, 365 * oneDay, -50 * 365 * oneDay}[random.IntN(5)]
			case 1:
				s.elapsed += time.Duration(random.Int64N(int64(3 * oneDay)))
				catalogs = []*Stopwatch{s.startCatalog(), s.startCatalog()}
			case 2:
				catalogs[0] = s.startCatalog()
			}
			step := time.Duration(1+random.IntN(10_000)) * time.Millisecond
			s.elapsed, uptime, s.snapshot = s.elapsed+step, uptime+step, s.snapshot+1
			commitTimes, commitUptimes = append(commitTimes, s.elapsed), append(commitUptimes, uptime)
			elected := random.IntN(2)
			reading := s.runTerm(catalogs[elected])
			s.followTime(catalogs[1-elected])

			for revision := int64(1); revision <= s.snapshot; revision += 1 + random.Int64N(20) {
				trueAge, runningAge := s.elapsed-commitTimes[revision], uptime-commitUptimes[revision]
				require.Less(t, reading.FindRevisionOlderThan(trueAge+1), revision, "seed %d", seed)
				if minAge := runningAge - runningAge/64; minAge > 0 {
					require.GreaterOrEqual(t, reading.FindRevisionOlderThan(minAge), revision, "seed %d", seed)
				}
				if runningAge > 2*window.Length {
					require.GreaterOrEqual(t, reading.FindWindowBoundary(window), revision, "seed %d", seed)
				}
			}
		}
	}
}

func TestRevisionsOfEarlierReleasesKeepTheirAge(t *testing.T) {
	s := newClockSimulation(t)
	s.commitAsReleasedController()
	s.elapsed, s.skew = 10*oneDay, 365*oneDay
	s.commitAsReleasedController()
	s.saveTimeAsReleasedController()

	catalog := s.startCatalog()
	s.elapsed += time.Second
	reading := s.runTerm(catalog)
	requireAge(t, reading, 1, 10*oneDay+time.Second)
	requireAge(t, reading, 2, 0)
	s.elapsed, s.skew = s.elapsed+time.Hour, 0
	requireAge(t, s.runTerm(catalog), 2, time.Hour)
}

func TestControllersOfBothReleasesTakeTurns(t *testing.T) {
	s := newClockSimulation(t)
	s.clusterVersion, s.snapshot = 2, 1
	catalog := s.startCatalog()
	s.runTerm(catalog)
	require.Equal(t, binary.AppendVarint([]byte{1, 2}, s.readWallTime().UnixMilli()), s.records["clock-log"].Value)

	s.elapsed += time.Hour
	s.commitAsReleasedController()
	s.elapsed += time.Hour
	s.saveTimeAsReleasedController()
	reading := s.runTerm(catalog)
	requireAge(t, reading, 1, 2*time.Hour)
	requireAge(t, reading, 2, time.Hour)
}

// A released controller moves a cluster time that lags toward its wall clock, faster than time passes.
func TestRollbackAfterDowntimeMakesNoRevisionTooOld(t *testing.T) {
	for _, versionAfterRollback := range []int{2, 3} {
		s := newClockSimulation(t)
		s.clusterVersion, s.snapshot = 2, 1
		s.runTerm(s.startCatalog())
		s.elapsed, s.snapshot = s.elapsed+time.Hour, 2
		s.runTerm(s.startCatalog())

		s.elapsed += 3 * oneDay
		s.saveTimeAsReleasedController()
		s.clusterVersion = versionAfterRollback
		catalog := s.startCatalog()
		for hourCount := range time.Duration(3) {
			reading := s.runTerm(catalog)
			requireAge(t, reading, 1, 3*oneDay+time.Hour+hourCount*time.Hour)
			requireAge(t, reading, 2, 3*oneDay+hourCount*time.Hour)
			s.elapsed += time.Hour
		}
	}
}

func TestRollbackKeepsTheAgeOfRevisionsWhoseWallClockWasAhead(t *testing.T) {
	s := newClockSimulation(t)
	s.clusterVersion = 2
	catalog := s.startCatalog()
	s.runTerm(catalog)
	s.snapshot, s.skew = 1, 365*oneDay
	s.runTerm(catalog)
	s.elapsed, s.skew = s.elapsed+oneDay, 0
	s.runTerm(catalog)

	s.elapsed += time.Hour
	s.saveTimeAsReleasedController()
	requireAge(t, s.runTerm(s.startCatalog()), 1, oneDay)
}
