package compactor

import (
	"context"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/platform/fairqueue"
)

// rampInterval is how long work must wait before a [rampingScheduler] grows.
const rampInterval = 3 * time.Second

// rampingScheduler is a fair scheduler that starts with minCount slots, gains half as many again after each rampInterval
// in which work had to wait, and returns to minCount when it is idle.
//
// Each running job and merge touches tens of megabytes of its own. For a few seconds of work, the page faults of using every core
// cost up to 40% of the CPU, and the burst delays the other roles of the machine (journal/compaction.md).
type rampingScheduler struct {
	scheduler          *fairqueue.Scheduler
	minCount, maxCount int

	mutex     sync.Mutex // guards the fields below
	slotCount int
	// userCount counts the callers that hold a slot or wait for one.
	userCount         int
	isGrowthScheduled bool
}

func newRampingScheduler(minCount, maxCount int) *rampingScheduler {
	return &rampingScheduler{scheduler: fairqueue.NewScheduler(minCount), minCount: minCount, maxCount: maxCount, slotCount: minCount}
}

// acquireSlot waits for a slot. The callers of one tenant get theirs in order of arrival.
func (s *rampingScheduler) acquireSlot(ctx context.Context, tenant string, weight float64) (releaseSlot func(), err error) {
	s.addUsers(1)
	slot, err := s.scheduler.NewJob(tenant, weight).Acquire(ctx)
	if err != nil {
		s.addUsers(-1)
		return nil, err
	}
	return func() {
		slot.Release()
		s.addUsers(-1)
	}, nil
}

// openSlot is acquireSlot for work that yields. The slot is not held yet.
func (s *rampingScheduler) openSlot(tenant string, weight float64) (slot *fairqueue.HeldSlot, closeSlot func()) {
	s.addUsers(1)
	slot = s.scheduler.NewJob(tenant, weight).NewHeldSlot()
	return slot, func() {
		slot.Release()
		s.addUsers(-1)
	}
}

func (s *rampingScheduler) addUsers(difference int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.userCount += difference; s.userCount == 0 {
		s.setSlotCountLocked(s.minCount)
	}
	s.scheduleGrowthLocked()
}

func (s *rampingScheduler) setSlotCountLocked(count int) {
	s.scheduler.AddSlots(count - s.slotCount)
	s.slotCount = count
}

func (s *rampingScheduler) scheduleGrowthLocked() {
	if !s.isGrowthScheduled && s.userCount > s.slotCount && s.slotCount < s.maxCount {
		s.isGrowthScheduled = true
		time.AfterFunc(rampInterval, s.growIfBacklogged)
	}
}

func (s *rampingScheduler) growIfBacklogged() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isGrowthScheduled = false; s.userCount > s.slotCount {
		s.setSlotCountLocked(min(s.slotCount+(s.slotCount+1)/2, s.maxCount))
	}
	s.scheduleGrowthLocked()
}
