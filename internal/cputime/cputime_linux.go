package cputime

import (
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxStatBytes holds the lines of 1,024 processors.
const maxStatBytes = 128 << 10

// openStat opens the file once, because opening can block for as long as the kernel grows the descriptor table.
var openStat = sync.OnceValues(func() (int, error) { return unix.Open("/proc/stat", unix.O_RDONLY|unix.O_CLOEXEC, 0) })

func (m *Meter) readTimes() times {
	var allowed unix.CPUSet
	file, err := openStat()
	if err != nil {
		return times{}
	}
	if m.buffer == nil {
		m.buffer = make([]byte, maxStatBytes)
	}
	count, err := unix.Pread(file, m.buffer, 0)
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return times{}
	}
	return parseTimes(m.buffer[:count], allowed.IsSet)
}

// ReadThreadTime returns the CPU time of the calling thread, or 0 if the system does not say.
func ReadThreadTime() time.Duration {
	var value unix.Timespec
	// A raw call does not wake the runtime's monitor thread.
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_THREAD_CPUTIME_ID, uintptr(unsafe.Pointer(&value)), 0) //nolint:gosec // The kernel fills value.
	return time.Duration(value.Nano())
}
