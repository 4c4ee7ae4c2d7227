package gateway

import (
	"sync"
	"time"
)

const (
	// maxSampledRecordBytes excludes the appends that are slow because they are large.
	maxSampledRecordBytes = 256 << 10
	// The queue counts as overloaded when its mean latency exceeds the usual one by this factor.
	congestionFactor = 1.25
	// A latency up to minLatencyLimit is no overload: an idle queue answers at once, and a busy one waits to fill its group commits.
	minLatencyLimit = 22 * time.Millisecond
	// maxQueueHeadroom makes every spike start slowly, since a low latency does not say how much more the disks can take.
	maxQueueHeadroom = 0.12
	// baselineTime is the time constant of the usual latency.
	baselineTime = 3 * time.Second
)

// congestionMeter derives the headroom of the queue's disks and network from the latency of appends. The queue has one log
// per node, so a tenant that fills it delays every other. It is safe for concurrent use.
type congestionMeter struct {
	mutex sync.Mutex
	// totalLatency and sampleCount cover the appends since measuredAt, an uptime.
	totalLatency time.Duration
	sampleCount  int
	measuredAt   time.Duration
	baseline     float64
}

func (m *congestionMeter) recordAppend(recordBytes int, latency time.Duration) {
	if recordBytes <= maxSampledRecordBytes {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.totalLatency += latency
		m.sampleCount++
	}
}

// measureHeadroom is a fairqueue.MeasureHeadroom at uptime now.
func (m *congestionMeter) measureHeadroom(now time.Duration, isBaseline bool) float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.sampleCount == 0 {
		return maxQueueHeadroom
	}
	latency, elapsed := float64(m.totalLatency)/float64(m.sampleCount), float64(now-m.measuredAt)
	m.totalLatency, m.sampleCount, m.measuredAt = 0, 0, now
	limit := max(m.baseline*congestionFactor, float64(minLatencyLimit))
	// A baseline that followed the latency of a lasting spike would raise the limit without end.
	if isBaseline || latency < m.baseline {
		m.baseline += (min(latency, 2*limit) - m.baseline) * min(elapsed/float64(baselineTime), 1)
	}
	return min(max(1-latency/limit, -0.25), maxQueueHeadroom)
}
