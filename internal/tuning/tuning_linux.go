package tuning

import (
	"syscall"
	"time"
)

// setTimerSlack changes every thread. New threads inherit the value.
func setTimerSlack(slack time.Duration) {
	_, _, _ = syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(slack.Nanoseconds()), 0)
}
