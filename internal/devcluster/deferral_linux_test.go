package devcluster

import (
	"os"
	"os/exec"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestDeferralIsUndoneWithTheNiceValueKept(t *testing.T) {
	if err := checkDeferralPrivilege(); err != nil {
		t.Skipf("a thread may not leave SCHED_IDLE: %v", err)
	}
	runtime.LockOSThread() // The thread ends with the test.
	require.NoError(t, pipelineClass.applyToThread())
	command := exec.CommandContext(t.Context(), "sleep", "600")
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test's context kills it.
	readAttributes := func() *unix.SchedAttr {
		attributes, err := unix.SchedGetAttr(command.Process.Pid, 0)
		require.NoError(t, err)
		return attributes
	}
	usual := readAttributes()
	if usual.Policy != unix.SCHED_BATCH {
		t.Skipf("the test runs under scheduling policy %d", usual.Policy)
	}
	setProcessDeferred(command.Process.Pid, true)
	require.EqualValues(t, unix.SCHED_IDLE, readAttributes().Policy)
	setProcessDeferred(command.Process.Pid, false)
	require.Equal(t, usual, readAttributes())
}

func TestCallingProcessIsRunnable(t *testing.T) {
	runtime.LockOSThread() // The reading thread must be among those listed.
	defer runtime.UnlockOSThread()
	// A listing of the threads can skip one while another ends, as those of earlier tests do. Only a few can still be ending.
	isRunnable := false
	for attempt := 0; attempt < 1000 && !isRunnable; attempt++ {
		isRunnable = isProcessRunnable(os.Getpid())
	}
	require.True(t, isRunnable)
	require.False(t, isProcessRunnable(-1))
}
