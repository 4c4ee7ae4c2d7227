package devcluster

import (
	"golang.org/x/sys/unix"

	"github.com/zorvane/zorvane/internal/platform/failpoint"
)

// applyToThread gives the calling thread the class, which the processes that it starts inherit.
// Kernels before 6.12 ignore the time slice.
func (c schedulingClass) applyToThread() error {
	attributes, err := unix.SchedGetAttr(0, 0)
	if err != nil || failpoint.IsSet("disable/scheduling-classes") {
		return err
	}
	attributes.Nice, attributes.Runtime = min(attributes.Nice+c.niceIncrement, maxNice), uint64(c.timeSlice)
	if c.isBatch && attributes.Policy == unix.SCHED_NORMAL {
		attributes.Policy = unix.SCHED_BATCH
	}
	return unix.SchedSetAttr(0, attributes, 0)
}

const maxNice = 19

// applyToThread restricts the calling thread, and the processes that it starts, to the CPUs.
func (c cpuRange) applyToThread() error {
	var set unix.CPUSet
	for offset := range c.count {
		set.Set(c.first + offset)
	}
	return unix.SchedSetaffinity(0, &set)
}
