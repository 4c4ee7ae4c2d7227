package overload

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	// testRefusalCost makes a share of 0.1 pay for 1,000 refusals per second.
	testRefusalCost = 100 * time.Microsecond
	testMaxWait     = 2 * time.Second
)

// runFlood repeats a refusal at once on each connection for duration, and returns the refusals per second.
func runFlood(t *testing.T, pacer *Pacer, tenant string, connectionCount int, duration time.Duration) float64 {
	var group sync.WaitGroup
	var count atomic.Int64
	end := time.Now().Add(duration)
	for range connectionCount {
		group.Go(func() {
			for start := time.Now(); ; start = time.Now() {
				pacer.WaitForTurn(tenant, testRefusalCost, testMaxWait)
				if assert.LessOrEqual(t, time.Since(start), testMaxWait); time.Now().After(end) {
					return
				}
				count.Add(1)
			}
		})
	}
	group.Wait()
	return float64(count.Load()) / duration.Seconds()
}

func TestRefusalsWithinTheShareDoNotWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer := NewPacer(PacerConfig{Share: 0.2, WaitingShare: 0.1, MaxWaitingCount: 100})
		for range 50 {
			for range 190 {
				require.False(t, pacer.WaitForTurn("a", testRefusalCost, testMaxWait))
			}
			time.Sleep(100 * time.Millisecond)
		}
	})
}

func TestFloodsDivideTheShareAndHardlyDelayOtherRefusals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer := NewPacer(PacerConfig{Share: 0.2, WaitingShare: 0.1, MaxWaitingCount: 10_000})
		var group sync.WaitGroup
		for tenant, connectionCount := range map[string]int{"a": 50, "b": 500} {
			group.Go(func() {
				assert.InEpsilon(t, 500, runFlood(t, pacer, tenant, connectionCount, 10*time.Second), 0.1, tenant)
			})
		}
		for range 5 {
			time.Sleep(time.Second)
			start := time.Now()
			pacer.WaitForTurn("quiet", testRefusalCost, testMaxWait)
			require.LessOrEqual(t, time.Since(start), pacerInterval)
		}
		group.Wait()
		time.Sleep(time.Second)
		require.False(t, pacer.WaitForTurn("a", testRefusalCost, testMaxWait))
		require.Zero(t, pacer.waitingCount)
	})
}

func TestRefusalsWaitAtMostMaxWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const connectionCount = 4000
		assert.LessOrEqual(t, runFlood(t, NewPacer(PacerConfig{Share: 0.2, WaitingShare: 0.1, MaxWaitingCount: 10_000}), "a", connectionCount, 10*time.Second), 1000+connectionCount/testMaxWait.Seconds())
		time.Sleep(time.Second)
	})
}

func TestRefusalDoesNotWaitBeyondMaxWaitingCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer := NewPacer(PacerConfig{Share: 0.2, WaitingShare: 0.1, MaxWaitingCount: 1})
		for range 3 {
			go pacer.WaitForTurn("a", time.Hour, testMaxWait)
			synctest.Wait()
		}
		require.False(t, pacer.WaitForTurn("a", testRefusalCost, testMaxWait))
		time.Sleep(testMaxWait)
	})
}
