package cputime

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ReadThreadTime returns the CPU time of the calling thread, or 0 if the system does not say.
func ReadThreadTime() time.Duration { return readClock(unix.CLOCK_THREAD_CPUTIME_ID) }

// ReadProcessTime returns the CPU time of all threads of this process, or 0 if the system does not say.
func ReadProcessTime() time.Duration { return readClock(unix.CLOCK_PROCESS_CPUTIME_ID) }

func readClock(clockID uintptr) time.Duration {
	var value unix.Timespec
	// A raw call does not wake the runtime's monitor thread.
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, clockID, uintptr(unsafe.Pointer(&value)), 0) //nolint:gosec // The kernel fills value.
	return time.Duration(value.Nano())
}

// ReadProcess returns the CPU time of all threads of the process with the given ID, if it exists.
func ReadProcess(pid int) (used time.Duration, isKnown bool) {
	var reading unix.Timespec
	err := unix.ClockGettime(int32(^pid<<3|2), &reading) // The ID that clock_getcpuclockid returns.
	return time.Duration(reading.Nano()), err == nil && pid > 0
}
