//go:build !linux

package tuning

import "time"

func setProcessTimerSlack(time.Duration) {}

func setThreadTimerSlack(time.Duration) {}

// GrowDescriptorTable is needed only on Linux.
func GrowDescriptorTable() {}

// UseHugePages has an effect only on Linux.
func UseHugePages[Element any]([]Element) {}
