package wal

import (
	"errors"
	"fmt"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

func preallocateFile(file *os.File, size int64) error {
	err := syscall.Fallocate(int(file.Fd()), 0, 0, size)
	if errors.Is(err, syscall.EOPNOTSUPP) {
		return file.Truncate(size)
	}
	return err
}

// reopenForDirectWrites returns nil if the file system has no direct I/O. The file may have been renamed since it was opened.
func reopenForDirectWrites(file *os.File) *os.File {
	direct, _ := os.OpenFile(fmt.Sprint("/proc/self/fd/", file.Fd()), os.O_WRONLY|syscall.O_DIRECT, 0)
	return direct
}

// prefetchRange starts reading a range into the page cache, and disables other readahead for the file.
func prefetchRange(file *os.File, offset, size int64) {
	_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_RANDOM)
	_ = unix.Fadvise(int(file.Fd()), offset, size, unix.FADV_WILLNEED)
}

// populateMemory faults pages in inside a system call, during which other goroutines run. Before Linux 5.14 it has no effect.
func populateMemory(memory []byte) { _ = unix.Madvise(memory, unix.MADV_POPULATE_WRITE) }

func syncFileData(file *os.File) error { return syscall.Fdatasync(int(file.Fd())) }
