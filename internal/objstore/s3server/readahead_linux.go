package s3server

import (
	"os"

	"golang.org/x/sys/unix"
)

// adviceStepBytes is the default of read_ahead_kb. The kernel may ignore the rest of a longer advice.
const adviceStepBytes = 128 << 10

// limitReadahead makes the kernel read the length bytes at offset of file, and no others. By default it takes the pieces in
// which one range is sent for the start of a sequential read, and fetches up to eight times the range from the disk.
func limitReadahead(file *os.File, offset, length int64) {
	descriptor := int(file.Fd())
	if unix.Fadvise(descriptor, 0, 0, unix.FADV_RANDOM) != nil || length <= readBufferSize {
		return
	}
	for end := offset + length; offset < end; offset += adviceStepBytes {
		_ = unix.Fadvise(descriptor, offset, min(adviceStepBytes, end-offset), unix.FADV_WILLNEED) // Advice affects only speed.
	}
}
