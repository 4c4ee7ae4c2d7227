package upload

import (
	"errors"
	"os"

	"golang.org/x/sys/windows"
)

// getInode returns the number that identifies file in its file system, or 0.
func getInode(file *os.File) uint64 {
	var info windows.ByHandleFileInformation
	_ = windows.GetFileInformationByHandle(windows.Handle(file.Fd()), &info)
	return uint64(info.FileIndexHigh)<<32 | uint64(info.FileIndexLow)
}

// lockFile locks file until it is closed. It returns errCheckpointLocked if another process has the lock.
func lockFile(file *os.File) error {
	const flags = windows.LOCKFILE_EXCLUSIVE_LOCK | windows.LOCKFILE_FAIL_IMMEDIATELY
	err := windows.LockFileEx(windows.Handle(file.Fd()), flags, 0, 1, 0, new(windows.Overlapped))
	if errors.Is(err, windows.ERROR_LOCK_VIOLATION) {
		return errCheckpointLocked
	}
	return err
}

// deleteAndClose empties file while it is still locked, because Windows deletes no open file.
func deleteAndClose(file *os.File) error {
	err := errors.Join(file.Truncate(0), file.Close())
	_ = os.Remove(file.Name()) // It fails if another process has already started a new checkpoint in the file.
	return err
}
