package wal

import (
	"errors"
	"os"
	"syscall"
)

func preallocateFile(file *os.File, size int64) error {
	err := syscall.Fallocate(int(file.Fd()), 0, 0, size)
	if errors.Is(err, syscall.EOPNOTSUPP) {
		return file.Truncate(size)
	}
	return err
}

func syncFileData(file *os.File) error { return syscall.Fdatasync(int(file.Fd())) }
