package devcluster

import "syscall"

// newProcessAttributes kills a node when the supervisor exits, and keeps the
// terminal's signals from it, so that the supervisor orders the shutdown.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}
