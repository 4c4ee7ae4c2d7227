//go:build !linux

package devcluster

import "errors"

// applyToThread does nothing, because only Linux has priorities for single threads.
func (schedulingClass) applyToThread() error { return nil }

func (cpuRange) applyToThread() error { return errors.ErrUnsupported }
