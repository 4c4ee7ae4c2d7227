//go:build unix

package upload

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// getInode returns the number that identifies file in its file system, or 0.
func getInode(file *os.File) uint64 {
	var stat unix.Stat_t
	_ = unix.Fstat(int(file.Fd()), &stat)
	return stat.Ino
}

// lockFile locks file until it is closed. It returns errCheckpointLocked if another process has the lock.
func lockFile(file *os.File) error {
	err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		return errCheckpointLocked
	}
	return err
}

// deleteAndClose deletes file while it is still locked.
func deleteAndClose(file *os.File) error { return errors.Join(os.Remove(file.Name()), file.Close()) }
