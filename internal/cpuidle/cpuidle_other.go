//go:build !linux

package cpuidle

func (*Meter) readTimes() times { return times{} }
