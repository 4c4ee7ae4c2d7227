//go:build failpoints

package failpoint

import (
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// stopProcess returns after SIGCONT. It signals the calling thread: a signal to the process stops nothing until the main
// thread gets a core, and the caller would pass its failpoint meanwhile.
func stopProcess() error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	return unix.Tgkill(os.Getpid(), unix.Gettid(), unix.SIGSTOP)
}
