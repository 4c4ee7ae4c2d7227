package upload

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
)

// isOpenForWriting reports whether a process that this user may inspect has a writable descriptor of file.
func isOpenForWriting(file *os.File) bool {
	expected, statErr := file.Stat()
	path, linkErr := os.Readlink(fmt.Sprint("/proc/self/fd/", file.Fd()))
	if statErr != nil || linkErr != nil {
		return false
	}
	links, _ := filepath.Glob("/proc/[0-9]*/fd/*") // The pattern is valid.
	return slices.ContainsFunc(links, func(link string) bool {
		// A container has the file in another directory. Other names are excluded first, because Stat can block on a network file system.
		if target, _ := os.Readlink(link); filepath.Base(target) != filepath.Base(path) {
			return false
		}
		descriptor, linkErr := os.Lstat(link) // The permissions of the link are the access mode.
		actual, statErr := os.Stat(link)
		return linkErr == nil && statErr == nil && descriptor.Mode()&0o200 != 0 && os.SameFile(actual, expected)
	})
}
