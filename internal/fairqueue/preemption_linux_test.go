package fairqueue

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestPacedSlotChangesItsThreadUntilTheRelease(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	readAttributes := func() unix.SchedAttr {
		attributes, err := unix.SchedGetAttr(0, 0)
		require.NoError(t, err)
		return *attributes
	}
	restore := makeThreadPreemptible()
	if restore == nil {
		t.Skip("the thread's policy is not SCHED_NORMAL, or the system refuses to change it")
	}
	restore()
	usual := readAttributes()
	slot := Slot{job: NewCPUScheduler(1, time.Second).NewJob("busy", 1), isPaced: true}.start()
	require.EqualValues(t, unix.SCHED_BATCH, readAttributes().Policy)
	slot.stop()
	require.Equal(t, usual, readAttributes())
}
