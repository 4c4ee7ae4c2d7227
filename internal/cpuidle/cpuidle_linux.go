package cpuidle

import (
	"os"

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
