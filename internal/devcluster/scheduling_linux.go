package devcluster

import (
	"errors"

	"golang.org/x/sys/unix"

	"github.com/zorvane/zorvane/internal/failpoint"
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
	if err = unix.SchedSetAttr(0, attributes, 0); c.niceIncrement < 0 && errors.Is(err, unix.EPERM) {
		c.niceIncrement = 0
		return c.applyToThread()
	}
	return err
}

const maxNice = 19
