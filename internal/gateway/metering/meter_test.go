package metering

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
)

func TestRefusalsBeyondTheRateAreDelayed(t *testing.T) {
	for code, allowedCount := range map[string]int{"event_rate_exceeded": refusalsPerSecond, FairShareCode: fairShareRefusalsPerSecond} {
		meter, now := &Meter{refusalLimiter: rate.NewLimiter(fairShareRefusalsPerSecond, fairShareRefusalsPerSecond)}, time.Now()
		for range allowedCount {
			require.Zero(t, meter.reserveRefusal(now, code), code)
		}
		for range 10 * allowedCount {
			delay := meter.reserveRefusal(now, code)
			require.Positive(t, delay, code)
			require.LessOrEqual(t, delay, maxRefusalDelay, code)
		}
		require.Zero(t, meter.reserveRefusal(now.Add(time.Second), code), code)
	}
}
