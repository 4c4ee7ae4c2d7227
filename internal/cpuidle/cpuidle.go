// Package cpuidle measures how much of the processors that this process may run on is spare.
package cpuidle

import (
	"bytes"
	"strconv"
)

// Meter compares successive readings of the kernel's CPU times. It is not safe for concurrent use.
type Meter struct {
	previous times
	buffer   []byte
}

// times holds clock ticks, summed over processors.
type times struct{ spare, total uint64 }

// MeasureSpareFraction returns the fraction of time since the previous call in which the processors were idle or ran
// threads with a positive nice value. It returns 1 where the kernel does not say.
func (m *Meter) MeasureSpareFraction() float64 {
	previous := m.previous
	m.previous = m.readTimes()
	if m.previous.total <= previous.total || m.previous.spare < previous.spare {
		return 1
	}
	return float64(m.previous.spare-previous.spare) / float64(m.previous.total-previous.total)
}

// parseTimes sums the lines of /proc/stat for the processors that isAllowed accepts.
func parseTimes(text []byte, isAllowed func(processor int) bool) (sum times) {
	// The columns are user, nice, system, idle, iowait, irq, softirq and steal. Later ones repeat parts of these.
	isSpare := [...]bool{1: true, 3: true, 4: true, 7: false}
	for line := range bytes.Lines(text) {
		rest, isProcessor := bytes.CutPrefix(line, []byte("cpu"))
		if !isProcessor {
			break
		}
		name, rest, _ := bytes.Cut(rest, []byte(" "))
		if processor, err := strconv.Atoi(string(name)); err != nil || !isAllowed(processor) {
			continue
		}
		for column := range isSpare {
			var field []byte
			field, rest, _ = bytes.Cut(rest, []byte(" "))
			ticks, _ := strconv.ParseUint(string(field), 10, 64)
			if sum.total += ticks; isSpare[column] {
				sum.spare += ticks
			}
		}
	}
	return sum
}
