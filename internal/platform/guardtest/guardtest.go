//go:build unix

// Package guardtest allocates memory between guard pages, for tests of assembly, which has no bounds checks.
package guardtest

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// Allocate returns at least size bytes, in whole pages. An access just before or after them ends the process.
func Allocate(t testing.TB, size int) []byte {
	pageSize := os.Getpagesize()
	size = (size + pageSize - 1) / pageSize * pageSize
	mapping, err := unix.Mmap(-1, 0, size+2*pageSize, unix.PROT_NONE, unix.MAP_ANON|unix.MAP_PRIVATE)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Munmap(mapping)) })
	memory := mapping[pageSize:][:size:size]
	require.NoError(t, unix.Mprotect(memory, unix.PROT_READ|unix.PROT_WRITE))
	return memory
}
