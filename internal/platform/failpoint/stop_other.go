//go:build failpoints && !linux

package failpoint

import (
	"os"
	"syscall"
)

// stopProcess returns after SIGCONT.
func stopProcess() error { return syscall.Kill(os.Getpid(), syscall.SIGSTOP) }
