package overload

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

const promisedLatency = 300 * time.Millisecond

func runSeeds(t *testing.T, test func(t *testing.T, s *simulator)) {
	t.Helper()
	t.Parallel()
	for seed := range uint64(3) {
		for slotCount, bottleneck := range []string{"downstream", "processor"} {
			t.Run(fmt.Sprint(bottleneck, " seed ", seed), func(t *testing.T) { test(t, newSimulator(seed, slotCount)) })
		}
	}
}

func TestSpikeWithinCapacityIsServedWhole(t *testing.T) {
	runSeeds(t, func(t *testing.T, s *simulator) {
		quiet := s.addPopulation(1000, 1.1, capacity/2)
		calm := s.runFor(3 * time.Second)
		spike := s.addTenant("spike", 1, 1, 0.4*capacity)
		noisy := s.runFor(5 * time.Second)
		limit := s.summarize(calm, quiet...).p99 * 5 / 4
		assert.Less(t, s.summarize(noisy, quiet...).p99, limit)
		if s.controller.config.SlotCount > 0 {
			limit += limit / 5 // Slots go to the quiet tenants first, so the spike has all of the queueing at a load of 90%.
		}
		assert.Less(t, s.summarize(noisy, spike).p99, limit)
		assert.Zero(t, s.summarize(noisy, append(quiet, spike)...).refusalCount)
	})
}

func TestSpikesBeyondCapacityShareTheRestByWeight(t *testing.T) {
	runSeeds(t, func(t *testing.T, s *simulator) {
		quiet := s.addPopulation(1000, 1.1, capacity/2)
		s.runFor(time.Second)
		spikes := []*simulatedTenant{s.addTenant("a", 1, 0.5, 2*capacity), s.addTenant("b", 2, 4, capacity)}
		noisy := s.runFor(15 * time.Second)
		result := s.summarize(noisy, quiet...)
		assert.Zero(t, result.refusalCount)
		assert.Less(t, result.p99, promisedLatency/3)
		assert.Greater(t, result.goodput+s.summarize(noisy, spikes...).goodput, 0.85)
		assert.InEpsilon(t, 2, s.summarize(noisy, spikes[1]).goodput/s.summarize(noisy, spikes[0]).goodput, 0.02)
	})
}

func TestOverloadFromAllTenantsKeepsGoodputAndEnds(t *testing.T) {
	for _, factor := range []float64{2, 4} {
		t.Run(fmt.Sprint(factor, "x"), func(t *testing.T) {
			runSeeds(t, func(t *testing.T, s *simulator) {
				tenants := s.addPopulation(4000, 1.1, capacity/2)
				calm := s.runFor(2 * time.Second)
				scaleRates(tenants, 2*factor)
				overloaded := s.runFor(12 * time.Second)
				goodput := s.summarize(overloaded, tenants...).goodput
				small := listUnderFairShare(tenants, goodput*capacity)
				scaleRates(tenants, 1/(2*factor))
				s.runFor((maxAttempts-1)*maxRetryAfter + testConfig.MaxWait) // Until then, the retries exceed the capacity.
				recovered := s.runFor(2 * time.Second)
				assert.Greater(t, goodput, 0.9)
				assert.Less(t, s.summarize(overloaded, small...).p99, promisedLatency)
				assert.Less(t, s.summarize(recovered, tenants...).p99, s.summarize(calm, tenants...).p99*5/4)
			})
		})
	}
}

// Without a history, the first requests of an overload decide the order, and a small tenant that sends three of them waits.
func TestSmallTenantsDoNotWaitAtTheStartOfAnOverload(t *testing.T) {
	t.Parallel()
	s := newSimulator(0, 1)
	s.serviceRate = 0.45 * capacity // Refusals and the network take the rest.
	tenants := s.addPopulation(4000, 1.1, capacity/3)
	s.runFor(time.Minute)
	scaleRates(tenants, 8)
	overloaded := s.runFor(4 * time.Second)
	small := listUnderFairShare(tenants, s.summarize(overloaded, tenants...).goodput*capacity)
	assert.Less(t, s.summarize(overloaded, small...).p99, promisedLatency)
}

func TestStormOfRequestsLeavesNoLastingBacklog(t *testing.T) {
	runSeeds(t, func(t *testing.T, s *simulator) {
		tenants := s.addPopulation(10_000, 0, 0.7*capacity)
		calm := s.runFor(time.Second)
		for _, tenant := range tenants {
			s.sendAttempt(tenant, &call{})
		}
		storm := s.runFor(10 * time.Second) // The spare capacity serves the storm in 8.3 s.
		recovered := s.runFor(time.Second)
		assert.Greater(t, s.summarize(storm, tenants...).goodput, 0.5)
		assert.Less(t, s.summarize(recovered, tenants...).p99, s.summarize(calm, tenants...).p99*5/4)
	})
}

func TestLimitFollowsLatencyAndCapacity(t *testing.T) {
	runSeeds(t, func(t *testing.T, s *simulator) {
		quiet, heavy := s.addTenant("quiet", 1, 1, capacity/20), s.addTenant("heavy", 1, 1, 1.2*capacity)
		s.runFor(time.Second)
		s.replyDelay = 150 * time.Millisecond // The minimum limit would now allow a quarter of the capacity.
		s.runFor(15 * time.Second)
		distant := s.runFor(30 * time.Second)
		assert.Greater(t, s.summarize(distant, quiet, heavy).goodput, 0.9)
		assert.Less(t, s.summarize(distant, quiet).p99, promisedLatency, "the baseline has drifted")

		s.replyDelay, s.serviceRate = 10*time.Millisecond, capacity/4
		s.runFor(5 * time.Second)
		slow := s.runFor(5 * time.Second)
		assert.Less(t, s.summarize(slow, quiet).p99, promisedLatency)
		assert.Zero(t, s.summarize(slow, quiet).refusalCount)
	})
}

func TestQueueStaysShortWhileTenantsExceedTheirSharesOneAfterAnother(t *testing.T) {
	runSeeds(t, func(t *testing.T, s *simulator) {
		for index := range 10 {
			s.addTenant(fmt.Sprint("heavy-", index), 1, 1, capacity)
			s.runFor(300 * time.Millisecond)
		}
		assert.Less(t, float64(s.maxWaitingCount)/capacity, 0.7, "seconds of work in the queue")
	})
}

func TestShortStallsBesideASpikeRefuseNoQuietTenant(t *testing.T) {
	runSeeds(t, func(t *testing.T, s *simulator) {
		quiet := s.addPopulation(4000, 1.1, capacity/2)
		s.addTenant("spike", 1, 1, 1.5*capacity)
		for index := range 4 {
			s.scheduleEvent(time.Duration(2*index+2)*time.Second, func() { s.occupyServer(0.4 * capacity) })
		}
		assert.Zero(t, s.summarize(s.runFor(10*time.Second), quiet...).refusalCount)
	})
}
