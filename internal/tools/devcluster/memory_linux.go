package devcluster

import (
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// readMachineMemory returns the bytes of physical memory, or the limit of the container if that is lower.
func readMachineMemory() int64 {
	var info unix.Sysinfo_t
	_ = unix.Sysinfo(&info) // It cannot fail with a valid pointer.
	byteCount := int64(info.Totalram) * int64(info.Unit)
	for _, path := range []string{"/sys/fs/cgroup/memory.max", "/sys/fs/cgroup/memory/memory.limit_in_bytes"} {
		text, _ := os.ReadFile(path)
		if limit, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil {
			byteCount = min(byteCount, limit)
		}
	}
	return byteCount
}
