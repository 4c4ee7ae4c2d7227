package gateway

import (
	"math"
	"slices"
	"sync"
	"time"
)

const (
	// maxSampledRecordBytes excludes the appends that are slow because they are large.
	maxSampledRecordBytes = 256 << 10
	// latencyQuantile is measured, and not the mean: more load fills the group commits sooner, which hides the slow ones.
	latencyQuantile = 0.9
	// maxSampleCount bounds the samples of one measurement. The newest are kept.
	maxSampleCount = 512
	// The queue counts as overloaded when its latency exceeds the usual one by congestionFactor, and by deviationFactor times
	// its usual deviation. Without the second, a disk whose latency varies by itself would keep heavy tenants at their minimum.
	congestionFactor = 1.2
	deviationFactor  = 3
	// A latency up to minLatencyLimit is no overload: an idle queue answers at once, and a busy one waits to fill its group commits.
	minLatencyLimit = 30 * time.Millisecond
	// urgencyAllowance is added to the latency of an urgent append. Otherwise the busy tenants' rate would grow until it had used
	// up the time that urgency saves.
	urgencyAllowance = 8 * time.Millisecond
	// maxQueueHeadroom makes every spike start slowly, since a low latency does not say how much more the disks can take.
	maxQueueHeadroom = 0.12
	// baselineTime is the time constant of the usual latency.
	baselineTime = 3 * time.Second
)

// congestionMeter derives the headroom of the queue's disks and network from the latency of appends to shared partitions. The
// queue has one log per node, so a tenant that fills it delays every other. It is safe for concurrent use. Times are uptimes.
type congestionMeter struct {
	mutex sync.Mutex
	// samples is a ring of the sampleCount latencies since measuredAt.
	samples     [maxSampleCount]time.Duration
	sampleCount int
	measuredAt  time.Duration
	// While pendingCount is positive, no append has ended since waitingSince.
	pendingCount        int
	waitingSince        time.Duration
	baseline, deviation float64
}

// startAppend must be followed by finishAppend.
func (m *congestionMeter) startAppend(now time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.pendingCount++; m.pendingCount == 1 {
		m.waitingSince = now
	}
}

func (m *congestionMeter) finishAppend(startedAt, now time.Duration, isUrgent bool) {
	latency := now - startedAt
	if isUrgent {
		latency += urgencyAllowance
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.samples[m.sampleCount%maxSampleCount] = latency
	m.sampleCount, m.pendingCount, m.waitingSince = m.sampleCount+1, m.pendingCount-1, now
}

// measureHeadroom is a fairqueue.MeasureHeadroom.
func (m *congestionMeter) measureHeadroom(now time.Duration, isBaseline bool) float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	limit := max(m.baseline*congestionFactor, m.baseline+deviationFactor*m.deviation, float64(minLatencyLimit))
	latency, samples := 0.0, m.samples[:min(m.sampleCount, maxSampleCount)]
	if len(samples) > 0 {
		slices.Sort(samples)
		latency = float64(samples[int(latencyQuantile*float64(len(samples)))])
		// A baseline that followed the latency of a lasting spike would raise the limit without end.
		if isBaseline {
			difference, gain := min(latency, 2*limit)-m.baseline, min(float64(now-m.measuredAt)/float64(baselineTime), 1)
			m.baseline += gain * difference
			m.deviation += gain * (math.Abs(difference) - m.deviation)
		}
		m.sampleCount, m.measuredAt = 0, now
	}
	if m.pendingCount > 0 {
		latency = max(latency, float64(now-m.waitingSince))
	}
	return min(1-latency/limit, maxQueueHeadroom)
}
