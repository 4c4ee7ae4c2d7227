package metering

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
)

func TestRefusalsBeyondTheRateAreDelayed(t *testing.T) {
	meter, now := &Meter{refusalLimiter: rate.NewLimiter(refusalsPerSecond, refusalsPerSecond)}, time.Now()
	for range refusalsPerSecond {
		require.Zero(t, meter.reserveRefusal(now))
	}
	for range 10 * refusalsPerSecond {
		delay := meter.reserveRefusal(now)
		require.Positive(t, delay)
		require.LessOrEqual(t, delay, maxRefusalDelay)
	}
	require.Zero(t, meter.reserveRefusal(now.Add(time.Second)))
}
