//go:build unix

package upload

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// lockFile locks file until it is closed. It returns errSourceLocked if another process has the lock.
func lockFile(file *os.File) error {
	err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		return errSourceLocked
	}
	return err
}
