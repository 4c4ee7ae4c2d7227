//go:build !linux

package cputime

import "time"

// ReadThreadTime returns 0, which means that the system does not say.
func ReadThreadTime() time.Duration { return 0 }

// ReadProcessTime returns 0, which means that the system does not say.
func ReadProcessTime() time.Duration { return 0 }

// ReadProcess reports that the CPU time of another process is not known.
func ReadProcess(int) (used time.Duration, isKnown bool) { return 0, false }
