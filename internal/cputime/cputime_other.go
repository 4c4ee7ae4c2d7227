//go:build !linux

package cputime

import "time"

// ReadThreadTime returns 0, which means that the system does not say.
func ReadThreadTime() time.Duration { return 0 }

func (*Meter) readTimes() times { return times{} }
