package compactor

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

// rampInterval is how long work must wait before a [rampingSemaphore] grows.
const rampInterval = 3 * time.Second

// rampingSemaphore admits in order of arrival. It starts with minCount permits, gains half as many again after each rampInterval
// in which work had to wait, and returns to minCount when it is idle.
//
// Each running job and merge touches tens of megabytes of its own. For a few seconds of work, the page faults of using every core
// cost up to 40% of the CPU, and the burst delays the other roles of the machine (journal/compaction.md).
type rampingSemaphore struct {
	permits            *semaphore.Weighted
	minCount, maxCount int

	mutex sync.Mutex // guards the fields below
	// count is the number of permits in circulation. The semaphore itself holds the others.
	count int
	// userCount counts the callers that hold a permit or wait for one.
	userCount         int
	isGrowthScheduled bool
}

func newRampingSemaphore(minCount, maxCount int) *rampingSemaphore {
	s := &rampingSemaphore{permits: semaphore.NewWeighted(int64(maxCount)), minCount: minCount, maxCount: maxCount, count: maxCount}
	s.addUsers(0)
	return s
}

// acquire waits for a permit. Call release exactly if it returns nil.
func (s *rampingSemaphore) acquire(ctx context.Context) error {
	s.addUsers(1)
	err := s.permits.Acquire(ctx, 1)
	if err != nil {
		s.addUsers(-1)
	}
	return err
}

func (s *rampingSemaphore) release() {
	s.permits.Release(1)
	s.addUsers(-1)
}

func (s *rampingSemaphore) addUsers(difference int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.userCount += difference; s.userCount == 0 && s.permits.TryAcquire(int64(s.count-s.minCount)) {
		s.count = s.minCount
	}
	s.scheduleGrowthLocked()
}

func (s *rampingSemaphore) scheduleGrowthLocked() {
	if !s.isGrowthScheduled && s.userCount > s.count && s.count < s.maxCount {
		s.isGrowthScheduled = true
		time.AfterFunc(rampInterval, s.grow)
	}
}

func (s *rampingSemaphore) grow() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isGrowthScheduled = false; s.userCount > s.count {
		addedCount := min((s.count+1)/2, s.maxCount-s.count)
		s.count += addedCount
		s.permits.Release(int64(addedCount))
	}
	s.scheduleGrowthLocked()
}
