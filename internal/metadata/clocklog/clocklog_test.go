package clocklog

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var start = time.UnixMilli(1_800_000_000_000)

// newInstant returns the instant elapsed after start, with a wall clock that is offset ahead.
func newInstant(elapsed, offset time.Duration) Instant {
	return Instant{ClusterTime: start.Add(elapsed), WallTime: start.Add(elapsed + offset)}
}

func TestClockLogNeverDatesRevisionEarlyAndStaysSmall(t *testing.T) {
	const tickCount, interval = 20_000, 2 * time.Second
	var log Log
	for snapshot := int64(1); snapshot <= tickCount; snapshot++ {
		log = log.AppendTick(Tick{snapshot, newInstant(time.Duration(snapshot)*interval, 0)})
	}
	require.Less(t, len(log), 800)
	for exact := int64(0); exact <= tickCount; exact += 7 {
		found := log.FindRevisionOlderThan(time.Duration(tickCount-exact)*interval, newInstant(tickCount*interval, 0))
		require.LessOrEqual(t, found, exact)
		require.LessOrEqual(t, exact-found, (tickCount-exact)/clockPrecision)
	}
}

func TestClockLogMatchesGoldenBytes(t *testing.T) {
	log := Log{{5, Instant{time.UnixMilli(1000), time.UnixMilli(1000)}}, {70, Instant{time.UnixMilli(1001), time.UnixMilli(3000)}}}
	golden := []byte{0x02, 0x0a, 0xd0, 0x0f, 0xd0, 0x0f, 0x82, 0x01, 0xa0, 0x1f, 0x02}
	require.Equal(t, golden, log.encode(formatVersion))
	decoded, err := decodeLog(golden, formatVersion)
	require.NoError(t, err)
	require.Equal(t, log, decoded)
	_, err = decodeLog(golden[:5+2], formatVersion)
	require.Error(t, err)

	golden = []byte{0x01, 0x0a, 0xd0, 0x0f, 0x82, 0x01, 0xa0, 0x1f}
	require.Equal(t, golden, log.encode(wallTimeVersion))
	decoded, err = decodeLog(golden, wallTimeVersion)
	require.NoError(t, err)
	require.Equal(t, log[1].WallTime, decoded[1].WallTime)
}

func TestRevisionKeepsItsDayAcrossDowntime(t *testing.T) {
	const tickCount = 40 * 24
	getInstant := func(revision int64) Instant { // The cluster is stopped for half of the time.
		return newInstant(time.Duration(revision)*30*time.Minute, time.Duration(revision)*30*time.Minute)
	}
	var log Log
	for revision := range int64(tickCount) {
		log = log.AppendTick(Tick{revision, getInstant(revision)})
	}
	for revision := range int64(tickCount) {
		require.Equal(t, getInstant(revision).WallTime.UTC().YearDay(), log.FindCommit(revision, getInstant(tickCount)).WallTime.UTC().YearDay(), revision)
	}
}

func TestTickOfAClockThatWasAheadIsDatedByItsAge(t *testing.T) {
	log, now := Log{{1, newInstant(0, 365*day)}, {2, newInstant(time.Hour, 0)}}, newInstant(2*time.Hour, 0)
	require.Equal(t, start, log.FindCommit(1, now).WallTime)
	require.EqualValues(t, 1, log.FindRevisionBefore(start.Add(time.Minute), now))
}

func TestCreditAgesOnlyTheRevisionsBeforeTheDowntime(t *testing.T) {
	log := Log{
		{1, newInstant(0, 0)},
		{2, newInstant(time.Hour, 365*day)},
		{3, newInstant(2*time.Hour, 0)},
		{4, newInstant(3*time.Hour, 3*day)}, // It follows the downtime.
		{5, newInstant(4*time.Hour, -7*day)},
	}
	now := newInstant(5*time.Hour, 3*day)
	listAges := func(log Log) (ages []time.Duration) {
		for _, tick := range log {
			ages = append(ages, now.ClusterTime.Sub(tick.ClusterTime))
		}
		return ages
	}
	credited, maxCredit := log.CreditDowntime(day, now)
	require.Equal(t, day, maxCredit)
	require.Equal(t, []time.Duration{day + 5*time.Hour, day + 3*time.Hour, day + 3*time.Hour, 2 * time.Hour, time.Hour}, listAges(credited))
	for _, expected := range []time.Duration{2 * day, 0} {
		credited, maxCredit = credited.CreditDowntime(math.MaxInt64, now)
		require.Equal(t, expected, maxCredit)
		require.Equal(t, []time.Duration{3*day + 5*time.Hour, 3*day + 3*time.Hour, 3*day + 3*time.Hour, 2 * time.Hour, time.Hour}, listAges(credited))
	}
}
