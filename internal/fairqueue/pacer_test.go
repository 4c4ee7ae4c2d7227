package fairqueue

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	testSlotCount = 4
	spareTarget   = 0.15
	testSlice     = time.Millisecond
	testCredit    = 100 * time.Millisecond
)

// machine runs tenants against a CPU scheduler on the fake clock of a synctest bubble.
type machine struct {
	t         *testing.T
	scheduler *Scheduler
	// otherLoad is the number of processors, of processorCount, that other processes use.
	processorCount, otherLoad float64
	// The fields below are guarded by scheduler.mutex.
	usage      map[string]time.Duration
	recent     time.Duration
	measuredAt time.Time
}

func newMachine(t *testing.T, processorCount, otherLoad float64) *machine {
	m := &machine{t: t, processorCount: processorCount, otherLoad: otherLoad, usage: map[string]time.Duration{}}
	m.scheduler = NewCPUScheduler(testSlotCount, testCredit, func(bool) float64 {
		usedCount := m.otherLoad + float64(m.recent)/float64(time.Since(m.measuredAt))
		m.recent, m.measuredAt = 0, time.Now()
		return max(1-usedCount/m.processorCount, 0) - spareTarget
	})
	m.scheduler.readThreadTime = nil // The tenants sleep instead of computing.
	return m
}

// compute uses a slot for duration, and returns how long it waited for it.
func (m *machine) compute(job *Job, duration time.Duration) (wait time.Duration, err error) {
	start := time.Now()
	slot, err := job.Acquire(m.t.Context())
	if err != nil {
		return 0, err
	}
	wait = time.Since(start)
	time.Sleep(duration)
	slot.Release()
	m.scheduler.mutex.Lock()
	defer m.scheduler.mutex.Unlock()
	m.usage[job.tenant] += duration
	m.recent += duration
	return wait, nil
}

// startBusyTenant keeps more work waiting than there are slots, until the test ends.
func (m *machine) startBusyTenant(tenant string, weight float64, slice time.Duration) {
	m.t.Cleanup(func() { time.Sleep(time.Second) })
	for range 3 * testSlotCount {
		go func() {
			for job, err := m.scheduler.NewJob(tenant, weight), error(nil); err == nil; {
				_, err = m.compute(job, slice)
			}
		}()
	}
}

// measure returns the mean slots in use by tenant, after the pacer has settled. If hasLightTenant, it also returns the longest wait
// of a tenant that computes for 1% of the time.
func (m *machine) measure(hasLightTenant bool) (slotCounts map[string]float64, maxWait time.Duration) {
	const period = 4 * time.Second
	light := m.scheduler.NewJob("light", 1)
	for range 2 {
		m.scheduler.mutex.Lock()
		clear(m.usage)
		m.scheduler.mutex.Unlock()
		for end := time.Now().Add(period); time.Now().Before(end); time.Sleep(99 * testSlice) {
			if hasLightTenant {
				wait, err := m.compute(light, testSlice)
				require.NoError(m.t, err)
				maxWait = max(maxWait, wait)
			}
		}
	}
	m.scheduler.mutex.Lock()
	defer m.scheduler.mutex.Unlock()
	slotCounts = map[string]float64{}
	for tenant, usage := range m.usage {
		slotCounts[tenant] = float64(usage) / float64(period)
	}
	return slotCounts, maxWait
}

func TestPacerLeavesSpareProcessors(t *testing.T) {
	for _, c := range []struct {
		name                      string
		processorCount, otherLoad float64
		hasLightTenant            bool
		expectedSlotCount         float64
	}{
		{"a tenant alone uses every slot", 8, 7, false, testSlotCount},
		{"a machine with spare processors paces nobody", 16, 2, true, testSlotCount},
		{"the busiest tenant leaves the spare target", 8, 4.8, true, 8*(1-spareTarget) - 4.8},
		{"a saturated machine leaves the minimum", 8, 8, true, minSlotFraction * testSlotCount},
	} {
		t.Run(c.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m := newMachine(t, c.processorCount, c.otherLoad)
				m.startBusyTenant("busy", 1, testSlice)
				slotCounts, _ := m.measure(c.hasLightTenant)
				require.InEpsilon(t, c.expectedSlotCount, slotCounts["busy"], 0.05)
			})
		})
	}
}

func TestBurstOnAnIdleMachineIsNotPaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMachine(t, 16, 0)
		m.measure(true)
		m.startBusyTenant("busy", 1, testSlice)
		const period = 200 * time.Millisecond
		time.Sleep(period)
		m.scheduler.mutex.Lock()
		defer m.scheduler.mutex.Unlock()
		require.InEpsilon(t, float64(testSlotCount*period), float64(m.usage["busy"]), 0.03)
	})
}

func TestPacedSharesFollowWeights(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMachine(t, 8, 3.3)
		m.startBusyTenant("single", 1, 3*testSlice)
		m.startBusyTenant("double", 2, testSlice)
		slotCounts, _ := m.measure(true)
		require.InEpsilon(t, 2, slotCounts["double"]/slotCounts["single"], 0.05)
		require.Less(t, slotCounts["double"]+slotCounts["single"], 0.95*testSlotCount)
	})
}

// startSteadyTenant asks for slotCount slots in open loop until the test ends. The result is its longest wait so far.
func (m *machine) startSteadyTenant(tenant string, slotCount float64) *atomic.Int64 {
	job, maxWait := m.scheduler.NewJob(tenant, 1), new(atomic.Int64)
	m.t.Cleanup(func() { time.Sleep(time.Second) })
	go func() {
		for m.t.Context().Err() == nil {
			go func() {
				wait, _ := m.compute(job, testSlice)
				maxWait.Store(max(maxWait.Load(), int64(wait)))
			}()
			time.Sleep(time.Duration(float64(testSlice) / slotCount))
		}
	}()
	return maxWait
}

// startCalmLoad uses one slot, a fifth of it for the tenant "large", whose longest wait it returns.
func (m *machine) startCalmLoad() *atomic.Int64 {
	for index := range 20 {
		m.startSteadyTenant(fmt.Sprint("small", index), 0.04)
		time.Sleep(testSlice)
	}
	return m.startSteadyTenant("large", 0.2)
}

func TestLargeSteadyTenantIsNotPacedWithNoisyOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMachine(t, 8, 7)
		maxWait := m.startCalmLoad()
		time.Sleep(20 * time.Second)
		for index := range 10 {
			m.startBusyTenant(fmt.Sprint("busy", index), 1, testSlice)
		}
		time.Sleep(time.Second)
		maxWait.Store(0)
		slotCounts, _ := m.measure(false)
		require.LessOrEqual(t, time.Duration(maxWait.Load()), testSlice)
		require.InEpsilon(t, minUsageRatio/10, slotCounts["busy0"], 0.2, "the minimum is for all busy tenants together")
	})
}

func TestElasticMinimumShrinksOnASaturatedMachine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMachine(t, 8, 8)
		m.scheduler.SetElasticMinimum()
		maxWait := m.startCalmLoad()
		time.Sleep(10 * time.Second)
		m.startBusyTenant("busy", 1, testSlice)
		maxWait.Store(0)
		slotCounts, _ := m.measure(false)
		require.InEpsilon(t, minSlotFraction*testSlotCount, slotCounts["busy"], 0.1, "it is half of minUsageRatio times the calm load")
		require.LessOrEqual(t, time.Duration(maxWait.Load()), testSlice)
	})
}

func TestTenantsBelowTheFairShareCountAgainstThePacedRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMachine(t, 8, 7)
		m.startCalmLoad()
		time.Sleep(20 * time.Second)
		m.startBusyTenant("busy", 1, testSlice)
		for index := range 6 {
			m.startSteadyTenant(fmt.Sprint("grown", index), 0.2)
		}
		slotCounts, _ := m.measure(false)
		require.Less(t, slotCounts["busy"]+6*slotCounts["grown0"], 2*minUsageRatio)
	})
}

func TestHistoryGivesNoShareToATenantThatAsksForMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMachine(t, 8, 7)
		m.startCalmLoad()
		time.Sleep(5 * time.Second)
		m.startBusyTenant("large", 1, testSlice)
		m.startBusyTenant("newcomer", 3, testSlice)
		slotCounts, _ := m.measure(false)
		require.InEpsilon(t, 3, slotCounts["newcomer"]/slotCounts["large"], 0.05)
		require.Greater(t, slotCounts["newcomer"]+slotCounts["large"], 0.8*minUsageRatio+0.1, "the usual share stays with the busy tenants")
	})
}

func TestSpikeOnABusyMachineStartsSlowly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMachine(t, 8, 5.4)
		m.startCalmLoad()
		time.Sleep(5 * time.Second)
		m.startBusyTenant("busy", 4, testSlice)
		const period = 500 * time.Millisecond
		time.Sleep(period)
		m.scheduler.mutex.Lock()
		defer m.scheduler.mutex.Unlock()
		require.Less(t, m.usage["busy"], testCredit+period/2)
	})
}

func TestMinimumShrinksInAStall(t *testing.T) {
	headroom, now := -0.2, time.Unix(0, 0)
	p := newPacer(testSlotCount, []MeasureHeadroom{func(bool) float64 { return headroom }})
	measureRateAfter := func(duration time.Duration) float64 {
		for range duration / paceInterval {
			now = now.Add(paceInterval)
			p.recordTenant(now, now.String(), true)
			p.allowCost(now, 0)
		}
		return p.rate
	}
	require.InEpsilon(t, p.minSlots, measureRateAfter(time.Second), 0.01)
	headroom = -10
	require.InEpsilon(t, p.minSlots*minCollapseFactor, measureRateAfter(time.Second), 0.01)
	headroom = -0.2
	require.Less(t, measureRateAfter(collapseTime), p.minSlots/2)
	require.InEpsilon(t, p.minSlots, measureRateAfter(2*time.Second), 0.01)
}

func TestBusyTenantsAreNotPacedForEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMachine(t, 8, 7)
		m.startBusyTenant("first", 1, testSlice)
		m.startBusyTenant("second", 1, testSlice)
		slotCounts, _ := m.measure(false)
		require.InEpsilon(t, testSlotCount, slotCounts["first"]+slotCounts["second"], 0.02)
	})
}

func TestHistorySurvivesTheRemovalOfIdleTenants(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMachine(t, 8, 0)
		computeOnce := func(prefix string, count int) {
			for index := range count {
				_, err := m.compute(m.scheduler.NewJob(fmt.Sprint(prefix, index), 1), time.Microsecond)
				require.NoError(t, err)
			}
		}
		computeOnce("old", minSweepSize-1)
		time.Sleep(2 * historyTime)
		computeOnce("recent", 2*minSweepSize)
		require.Contains(t, m.scheduler.flows, "recent0")
		require.NotContains(t, m.scheduler.flows, "old0")
	})
}

func TestLightTenantWaitsForNoLongSlice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMachine(t, 64, 0)
		m.startBusyTenant("busy", 1, 70*testSlice)
		time.Sleep(time.Second)
		_, maxWait := m.measure(true)
		require.Zero(t, maxWait)
	})
}
