package worker

import (
	"syscall"
	"time"

	"github.com/zorvane/zorvane/internal/failpoint"
	"github.com/zorvane/zorvane/internal/fairqueue"
)

// newCPUHeadroom leaves more of a large machine idle than the pacer's usual target. A scan fills caches and memory channels, and
// the second thread of each core, so other tenants' requests slow down well before they wait for a processor.
func newCPUHeadroom(cpuSlotCount int) fairqueue.MeasureHeadroom {
	const extraSparePerSlot, maxExtraSpare = 0.025, 0.2
	measure := fairqueue.NewCPUHeadroom()
	if failpoint.IsSet("disable/extra-spare") {
		return measure
	}
	return func(isBaseline bool) float64 {
		return measure(isBaseline) - min(extraSparePerSlot*float64(cpuSlotCount), maxExtraSpare)
	}
}

// faultMeter estimates the processors that a process keeps busy with page faults. Scans make the heap grow by gigabytes. A
// virtual machine gets pages that it has never used from its host, which supplies few at once, and then every other process that
// needs one waits.
type faultMeter struct {
	// maxProcessors is the usage at which there is no headroom.
	maxProcessors, processors float64
	measuredAt                time.Time
	faultCount                int64
	systemTime                time.Duration
}

func newFaultHeadroom(cpuSlotCount int) fairqueue.MeasureHeadroom {
	const processorsPerSlot, maxProcessors = 0.3, 0.75
	meter := &faultMeter{maxProcessors: min(processorsPerSlot*float64(cpuSlotCount), maxProcessors)}
	return func(bool) float64 {
		var usage syscall.Rusage
		if syscall.Getrusage(syscall.RUSAGE_SELF, &usage) != nil || failpoint.IsSet("disable/fault-pacing") {
			return 1
		}
		return meter.computeHeadroom(time.Now(), int64(usage.Minflt), time.Duration(usage.Stime.Nano())) //nolint:unconvert // Its type depends on the platform.
	}
}

// computeHeadroom takes the totals of the process. The kernel does not say how long faults took, so they count as maxFaultTime
// each, as far as the system time allows.
func (m *faultMeter) computeHeadroom(now time.Time, faultCount int64, systemTime time.Duration) float64 {
	const (
		maxFaultTime = 20 * time.Microsecond
		meanTime     = 200 * time.Millisecond
		// minHeadroom halves the rate at each update, but leaves its minimum as it is.
		minHeadroom = -0.2
	)
	if elapsed := now.Sub(m.measuredAt); elapsed > 0 {
		faultTime := min(time.Duration(faultCount-m.faultCount)*maxFaultTime, systemTime-m.systemTime)
		m.processors += (faultTime.Seconds()/elapsed.Seconds() - m.processors) * min(elapsed.Seconds()/meanTime.Seconds(), 1)
		m.measuredAt, m.faultCount, m.systemTime = now, faultCount, systemTime
	}
	return max(1-m.processors/m.maxProcessors, minHeadroom)
}
