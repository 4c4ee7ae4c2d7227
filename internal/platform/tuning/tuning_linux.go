package tuning

import (
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// setProcessTimerSlack changes every thread. New threads inherit the value.
func setProcessTimerSlack(slack time.Duration) {
	_, _, _ = syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(slack.Nanoseconds()), 0)
}

func setThreadTimerSlack(slack time.Duration) {
	_, _, _ = syscall.RawSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(slack.Nanoseconds()), 0)
}

// descriptorTableSize covers the connections of most spikes, for 128 KiB of kernel memory.
const descriptorTableSize = 16 << 10

// GrowDescriptorTable makes room for many connections at once. Each time that the table doubles, every thread that opens or
// accepts one blocks for about 30 ms, so a tenant that opens many connections would delay the others several times.
func GrowDescriptorTable() {
	for size := descriptorTableSize; size >= 1024; size /= 2 { // The limit on open files may be lower.
		if descriptor, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, size-1); err == nil {
			_ = unix.Close(descriptor)
			return
		}
	}
}

// UseHugePages advises the kernel to back a new, large slice with huge pages. The first touch of a small page takes up to 7 µs
// in a virtual machine, which is more than filling it.
func UseHugePages[Element any](elements []Element) {
	const minSize = 4 << 20
	if size := len(elements) * int(unsafe.Sizeof(*new(Element))); size >= minSize {
		_ = unix.Madvise(unsafe.Slice((*byte)(unsafe.Pointer(&elements[0])), size), unix.MADV_HUGEPAGE) //nolint:gosec // The bytes are not accessed.
	}
}
