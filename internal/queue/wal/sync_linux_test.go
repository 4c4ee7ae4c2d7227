package wal_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/queue/wal"
)

// The simulated disk shows that Log calls these methods. Here the kernel's errors show that they make their system calls.
func TestSyncsReachTheKernel(t *testing.T) {
	t.Parallel()
	path := t.TempDir()
	require.NoError(t, syscall.Mkfifo(filepath.Join(path, "fifo"), 0o600))
	directory, err := wal.OpenDirectory(path, 0)
	require.NoError(t, err)
	file, err := directory.OpenFile("fifo")
	require.NoError(t, err)
	require.ErrorIs(t, file.Sync(), syscall.EINVAL, "fdatasync of a FIFO")
	require.NoError(t, file.Close())

	require.NoError(t, directory.SyncDirectory())
	require.NoError(t, directory.Close())
	require.ErrorIs(t, directory.SyncDirectory(), os.ErrClosed)
}
