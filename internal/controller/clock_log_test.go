package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClockLogNeverDatesRevisionEarlyAndStaysSmall(t *testing.T) {
	const tickCount, interval = 20_000, 2 * time.Second
	start := time.UnixMilli(1_800_000_000_000)
	var log clockLog
	for snapshot := int64(1); snapshot <= tickCount; snapshot++ {
		log = log.appendTick(tick{snapshot: snapshot, time: start.Add(time.Duration(snapshot) * interval)})
	}
	require.Less(t, len(log), 800)
	for exact := int64(0); exact <= tickCount; exact += 7 {
		found := log.findRevision(start.Add(time.Duration(exact) * interval))
		require.LessOrEqual(t, found, exact)
		require.LessOrEqual(t, exact-found, (tickCount-exact)/clockPrecision)
	}
}

func TestClockLogIgnoresClockThatStepsBack(t *testing.T) {
	now := time.UnixMilli(1_800_000_000_000)
	log := clockLog{}.appendTick(tick{1, now}).appendTick(tick{2, now.AddDate(0, -3, 0)})
	require.Zero(t, log.findRevision(now.Add(-time.Second)))
	require.EqualValues(t, 2, log.findRevision(now))
}

func TestClockLogMatchesGoldenBytes(t *testing.T) {
	log := clockLog{{5, time.UnixMilli(1000)}, {70, time.UnixMilli(3000)}}
	golden := []byte{0x01, 0x0a, 0xd0, 0x0f, 0x82, 0x01, 0xa0, 0x1f}
	require.Equal(t, golden, log.encode())
	decoded, err := decodeClockLog(golden)
	require.NoError(t, err)
	require.Equal(t, log, decoded)
	_, err = decodeClockLog(golden[:5])
	require.Error(t, err)
}
