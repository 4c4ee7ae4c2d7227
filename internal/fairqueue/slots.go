package fairqueue

// AddSlots changes the number of slots by count. Slots that are removed while they are held disappear at their release.
// REQUIRES: s is not a CPU scheduler, whose pacer and reserved slots depend on that number.
func (s *Scheduler) AddSlots(count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.freeCount += count
	s.dispatchLocked()
}
