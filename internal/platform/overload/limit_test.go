package overload

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The latencies are those of an object store that never queues. Only a full window gives samples, so they are sparse for 2 of every 5 s.
func TestLimitGrowsWhileLatenciesOnlyVary(t *testing.T) {
	config := &Config{MinLimit: 1, MaxLimit: 64, TargetDelay: 20 * time.Millisecond, MinSampleCount: 64}
	limit, random := newAdaptiveLimit(config), rand.New(rand.NewPCG(1, 0))
	for now := time.Duration(0); now < time.Minute; now += 2 * time.Millisecond {
		if now%(5*time.Second) >= 2*time.Second || now%(200*time.Millisecond) == 0 {
			limit.isReached = true
			limit.observeLatency(config, now, time.Duration(25e6*math.Exp(0.6*random.NormFloat64())))
		}
		if now > 15*time.Second {
			require.Equal(t, config.MaxLimit, limit.value, "at %v", now)
		}
	}
}
