// Package cputime reads the kernel's accounts of CPU time: what a thread has used, and what the processors have to spare.
package cputime

import (
	"bytes"
	"strconv"
)

// Meter compares successive readings of the kernel's CPU times. It is not safe for concurrent use.
type Meter struct {
	previous times
	buffer   []byte
}

// times holds hundredths of clock ticks, summed over processors.
type times struct {
	spare, total   uint64
	processorCount int
}

// MeasureSpare returns the fraction of time since the previous call in which the processors that this process may run on
// were idle, and their number. Threads with a positive nice value yield to others but must not starve, so half of their
// time counts as idle. The fraction is 1 where the kernel does not say.
func (m *Meter) MeasureSpare() (fraction float64, processorCount int) {
	previous := m.previous
	m.previous = m.readTimes()
	if m.previous.total <= previous.total || m.previous.spare < previous.spare {
		return 1, m.previous.processorCount
	}
	return float64(m.previous.spare-previous.spare) / float64(m.previous.total-previous.total), m.previous.processorCount
}

// parseTimes sums the lines of /proc/stat for the processors that isAllowed accepts.
func parseTimes(text []byte, isAllowed func(processor int) bool) (sum times) {
	// The columns are user, nice, system, idle, iowait, irq, softirq and steal. Later ones repeat parts of these.
	sparePercentages := [...]uint64{1: 50, 3: 100, 4: 100, 7: 0}
	for line := range bytes.Lines(text) {
		rest, isProcessor := bytes.CutPrefix(line, []byte("cpu"))
		if !isProcessor {
			break
		}
		name, rest, _ := bytes.Cut(rest, []byte(" "))
		if processor, err := strconv.Atoi(string(name)); err != nil || !isAllowed(processor) {
			continue
		}
		sum.processorCount++
		for column := range sparePercentages {
			var field []byte
			field, rest, _ = bytes.Cut(rest, []byte(" "))
			ticks, _ := strconv.ParseUint(string(field), 10, 64)
			sum.total += 100 * ticks
			sum.spare += sparePercentages[column] * ticks
		}
	}
	return sum
}
