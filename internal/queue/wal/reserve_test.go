package wal_test

import (
	"math"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/queue/wal"
)

func TestStartWithoutSparesUsesTheReservedDiskSpace(t *testing.T) {
	directory, err := wal.OpenDirectory(t.TempDir(), math.MaxInt64)
	require.NoError(t, err)
	defer directory.Close()
	log, _ := openLog(t, directory)
	defer log.Close()
	require.ErrorIs(t, log.Maintain(), syscall.ENOSPC)
	appendRecord(log, "checkpoint")
	require.NoError(t, flushLog(log))
	require.Equal(t, wal.SpaceExhausted, log.GetUsage().Space)
}

func TestDeletedSpareIsNotRetried(t *testing.T) {
	path := t.TempDir()
	directory, err := wal.OpenDirectory(path, 0)
	require.NoError(t, err)
	defer directory.Close()
	log, _ := openLog(t, directory)
	defer log.Close()
	require.NoError(t, log.Maintain())
	sparePaths, err := filepath.Glob(filepath.Join(path, "*.spare"))
	require.NoError(t, err)
	for _, sparePath := range sparePaths {
		require.NoError(t, os.Remove(sparePath))
	}
	appendRecord(log, "a")
	batch, _ := log.TakeBatch()
	for range testOptions.SpareCount + 1 {
		require.ErrorIs(t, log.WriteBatch(batch), os.ErrNotExist)
	}
	require.NoError(t, log.WriteBatch(batch))
}
