package devcluster

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"
)

// checkDeferralPrivilege returns nil if a writer's thread may leave SCHED_IDLE. That takes CAP_SYS_NICE, or an RLIMIT_NICE that
// allows its nice value.
func checkDeferralPrivilege() error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // The thread ends with the goroutine, whichever policy it is left with.
		result <- cmp.Or(pipelineClass.applyToThread(), setThreadDeferred(0, true), setThreadDeferred(0, false))
	}()
	return <-result
}

// listThreads returns nothing for a process that has ended.
func listThreads(pid int) (threadIDs []int) {
	entries, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	for _, entry := range entries {
		if threadID, err := strconv.Atoi(entry.Name()); err == nil {
			threadIDs = append(threadIDs, threadID)
		}
	}
	return threadIDs
}

// isProcessRunnable reports whether a thread of the process runs or waits for a processor.
func isProcessRunnable(pid int) bool {
	return slices.ContainsFunc(listThreads(pid), func(threadID int) bool {
		text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%d/stat", pid, threadID))
		// The state follows the command's name, which is in parentheses.
		return bytes.HasPrefix(text[bytes.LastIndexByte(text, ')')+1:], []byte(" R"))
	})
}

// setProcessDeferred skips the threads that end during the call.
func setProcessDeferred(pid int, isDeferred bool) {
	for _, threadID := range listThreads(pid) {
		_ = setThreadDeferred(threadID, isDeferred)
	}
}

// setThreadDeferred moves a thread between SCHED_BATCH and SCHED_IDLE, and leaves one of another policy alone.
func setThreadDeferred(threadID int, isDeferred bool) error {
	from, to := uint32(unix.SCHED_IDLE), uint32(unix.SCHED_BATCH)
	if isDeferred {
		from, to = to, from
	}
	attributes, err := unix.SchedGetAttr(threadID, 0)
	if err != nil || attributes.Policy != from {
		return err
	}
	attributes.Policy = to
	return unix.SchedSetAttr(threadID, attributes, 0)
}
