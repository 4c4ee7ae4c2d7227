package clocklog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClockLogNeverDatesRevisionEarlyAndStaysSmall(t *testing.T) {
	const tickCount, interval = 20_000, 2 * time.Second
	start := time.UnixMilli(1_800_000_000_000)
	var log Log
	for snapshot := int64(1); snapshot <= tickCount; snapshot++ {
		log = log.AppendTick(Tick{Snapshot: snapshot, Time: start.Add(time.Duration(snapshot) * interval)})
	}
	require.Less(t, len(log), 800)
	for exact := int64(0); exact <= tickCount; exact += 7 {
		found := log.FindRevision(start.Add(time.Duration(exact) * interval))
		require.LessOrEqual(t, found, exact)
		require.LessOrEqual(t, exact-found, (tickCount-exact)/clockPrecision)
	}
}

func TestClockLogIgnoresClockThatStepsBack(t *testing.T) {
	now := time.UnixMilli(1_800_000_000_000)
	log := Log{}.AppendTick(Tick{1, now}).AppendTick(Tick{2, now.AddDate(0, -3, 0)})
	require.Zero(t, log.FindRevision(now.Add(-time.Second)))
	require.EqualValues(t, 2, log.FindRevision(now))
}

func TestClockLogMatchesGoldenBytes(t *testing.T) {
	log := Log{{5, time.UnixMilli(1000)}, {70, time.UnixMilli(3000)}}
	golden := []byte{0x01, 0x0a, 0xd0, 0x0f, 0x82, 0x01, 0xa0, 0x1f}
	require.Equal(t, golden, log.Encode())
	decoded, err := Decode(golden)
	require.NoError(t, err)
	require.Equal(t, log, decoded)
	_, err = Decode(golden[:5])
	require.Error(t, err)
}

func TestRevisionKeepsItsDay(t *testing.T) {
	const tickCount = 40 * 24
	getTime := func(revision int64) time.Time { return time.Unix(3600*revision+1, 0).UTC() }
	var log Log
	for revision := range int64(tickCount) {
		log = log.AppendTick(Tick{revision, getTime(revision)})
	}
	for revision := range int64(tickCount) {
		date, _ := log.FindTime(revision)
		require.Equal(t, getTime(revision).YearDay(), date.YearDay(), revision)
	}
}
