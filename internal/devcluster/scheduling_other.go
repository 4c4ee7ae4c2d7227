//go:build !linux

package devcluster

// applyToThread does nothing, because only Linux has priorities for single threads.
func (schedulingClass) applyToThread() error { return nil }
