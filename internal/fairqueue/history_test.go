package fairqueue

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// startSkewedLoad uses slotCount slots, four fifths of them for four tenants, and returns the longest wait of each tenant.
func (m *machine) startSkewedLoad(slotCount float64) (maxWaits []*atomic.Int64) {
	for index := range 24 {
		share := 0.01
		if index < 4 {
			share = 0.2
		}
		maxWaits = append(maxWaits, m.startSteadyTenant(fmt.Sprint("steady", index), share*slotCount))
		time.Sleep(testSlice / 8)
	}
	return maxWaits
}

// saturateAndStall takes all headroom for good, and all slots for duration.
func (m *machine) saturateAndStall(duration time.Duration) {
	const slotCount = 2*testSlotCount + maxOverdraft
	s := m.scheduler
	s.mutex.Lock()
	m.otherLoad, s.freeCount = m.processorCount, s.freeCount-slotCount
	s.mutex.Unlock()
	time.Sleep(duration)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.freeCount += slotCount
	s.dispatchLocked()
}

func requireNoBacklog(t *testing.T, maxWaits []*atomic.Int64) {
	for _, maxWait := range maxWaits {
		maxWait.Store(0)
	}
	time.Sleep(time.Second)
	for index, maxWait := range maxWaits {
		require.LessOrEqual(t, time.Duration(maxWait.Load()), 10*testSlice, "tenant %d", index)
	}
}

func TestSteadyLoadRecoversFromAStallWithoutHeadroom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMachine(t, 8, 0)
		m.scheduler.SetElasticMinimum()
		maxWaits := m.startSkewedLoad(1)
		time.Sleep(10 * time.Second)
		m.saturateAndStall(maxSteadyBacklog + time.Second)
		time.Sleep(15 * time.Second)
		requireNoBacklog(t, maxWaits)
	})
}

func TestSteadyLoadRecoversFromAStallBesideNoisyTenants(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMachine(t, 8, 8)
		m.scheduler.SetElasticMinimum()
		maxWait := m.startCalmLoad()
		time.Sleep(10 * time.Second)
		for index := range 10 {
			m.startBusyTenant(fmt.Sprint("busy", index), 4, testSlice)
		}
		time.Sleep(5 * time.Second)
		m.saturateAndStall(maxSteadyBacklog + time.Second)
		time.Sleep(15 * time.Second)
		requireNoBacklog(t, []*atomic.Int64{maxWait})
	})
}

func TestSteadyLoadStartsWithoutHistoryOrHeadroom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMachine(t, 8, 8)
		m.scheduler.SetElasticMinimum()
		m.scheduler.credit = float64(5 * testSlice)
		maxWaits := m.startSkewedLoad(2)
		m.saturateAndStall(time.Second)
		time.Sleep(8 * time.Second)
		requireNoBacklog(t, maxWaits)
	})
}
