package upload

import (
	"errors"
	"os"

	"golang.org/x/sys/windows"
)

// lockFile locks file until it is closed. It returns errSourceLocked if another process has the lock.
func lockFile(file *os.File) error {
	const flags = windows.LOCKFILE_EXCLUSIVE_LOCK | windows.LOCKFILE_FAIL_IMMEDIATELY
	err := windows.LockFileEx(windows.Handle(file.Fd()), flags, 0, 1, 0, new(windows.Overlapped))
	if errors.Is(err, windows.ERROR_LOCK_VIOLATION) {
		return errSourceLocked
	}
	return err
}
