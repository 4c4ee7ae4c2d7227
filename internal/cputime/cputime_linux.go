package cputime

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// maxStatBytes holds the lines of 1,024 processors.
const maxStatBytes = 128 << 10

func (m *Meter) readTimes() times {
	var allowed unix.CPUSet
	file, err := os.Open("/proc/stat")
	if err != nil {
		return times{}
	}
	defer file.Close()
	if m.buffer == nil {
		m.buffer = make([]byte, maxStatBytes)
	}
	count, err := file.Read(m.buffer)
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return times{}
	}
	return parseTimes(m.buffer[:count], allowed.IsSet)
}

// ReadThreadTime returns the CPU time of the calling thread, or 0 if the system does not say.
func ReadThreadTime() time.Duration {
	var value unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &value)
	return time.Duration(value.Nano())
}
