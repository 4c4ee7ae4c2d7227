package gateway

import (
	"sync"
	"time"
)

const (
	// maxSampledRecordBytes excludes the appends that are slow because they are large.
	maxSampledRecordBytes = 256 << 10
	// The queue counts as overloaded when its mean latency exceeds the usual one by this factor and by this margin.
	congestionFactor = 1.25
	congestionMargin = 4 * time.Millisecond
	// The usual latency follows a lower one quickly, and a higher one only if that lasts.
	baselineFallTime = 5 * time.Second
	baselineRiseTime = 2 * time.Minute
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
func (m *congestionMeter) measureHeadroom(now time.Duration) float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.sampleCount == 0 {
		return 1
	}
	latency, elapsed := float64(m.totalLatency)/float64(m.sampleCount), float64(now-m.measuredAt)
	m.totalLatency, m.sampleCount, m.measuredAt = 0, 0, now
	limit := max(m.baseline*congestionFactor, m.baseline+float64(congestionMargin))
	switch {
	case m.baseline == 0:
		m.baseline = latency
		return 1
	case latency < m.baseline:
		m.baseline += (latency - m.baseline) * min(elapsed/float64(baselineFallTime), 1)
	default:
		m.baseline += (min(latency, 4*limit) - m.baseline) * min(elapsed/float64(baselineRiseTime), 1)
	}
	return max(1-latency/limit, -0.25)
}
