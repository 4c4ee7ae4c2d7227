package objstore

// IsFlowThrottled reports whether the reads of flow are limited to its share of the store's request rate.
func (s *Store) IsFlowThrottled(flow Flow) bool {
	limiter := &s.traffic.reads
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	state := limiter.flows[flow]
	return state != nil && state.bucket != nil
}
