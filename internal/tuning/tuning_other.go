//go:build !linux

package tuning

import "time"

func setTimerSlack(time.Duration) {}
