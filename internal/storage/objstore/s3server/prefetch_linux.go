package s3server

import (
	"os"

	"golang.org/x/sys/unix"
)

// adviceStepBytes is the default of read_ahead_kb. The kernel may ignore the rest of a longer advice.
const adviceStepBytes = 128 << 10

// The functions here affect only speed, so they ignore errors.

// disableReadahead keeps the kernel from taking the pieces in which one range is sent for the start of a sequential read. It
// would fetch up to eight times the range from the disk.
func disableReadahead(file *os.File) { _ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_RANDOM) }

// isCached reports whether the bytes from start to end of file are in the page cache. It is false before Linux 6.5.
func isCached(file *os.File, start, end int64) bool {
	var stats unix.Cachestat_t
	err := unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{Off: uint64(start), Len: uint64(end - start)}, &stats, 0)
	pageSize := int64(os.Getpagesize())
	return err == nil && int64(stats.Cache) > (end-1)/pageSize-start/pageSize
}

// prefetchRange reads the bytes from start to end of file into the page cache, and waits for the first and the last.
func prefetchRange(file *os.File, start, end int64) {
	for offset := start; offset < end; offset += adviceStepBytes {
		_ = unix.Fadvise(int(file.Fd()), offset, min(adviceStepBytes, end-offset), unix.FADV_WILLNEED)
	}
	var buffer [1]byte
	_, _ = file.ReadAt(buffer[:], start)
	_, _ = file.ReadAt(buffer[:], end-1)
}
