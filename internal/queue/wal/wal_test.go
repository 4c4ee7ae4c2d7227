package wal_test

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/queue/wal"
	"github.com/zorvane/zorvane/internal/queue/wal/waltest"
)

const firstLogFileName = "0000000000000001.wal"

var testOptions = wal.Options{LogFileBytes: 4096, MaxBytes: 4 * 4096, SpareCount: 2}

// openLog returns the metadata of the recovered records, with "!" after a damaged one.
func openLog(t *testing.T, fileSystem wal.FileSystem) (*wal.Log, []string) {
	var names []string
	log, err := wal.Open(fileSystem, testOptions, func(record wal.RecoveredRecord) error {
		name := string(record.Metadata)
		if record.IsDamaged {
			name += "!"
		}
		names = append(names, name)
		return nil
	})
	require.NoError(t, err)
	log.StartLogFile()
	return log, names
}

func appendRecord(log *wal.Log, name string) wal.Extent {
	payload := bytes.Repeat([]byte(name), 100)
	return log.Append([]byte(name), payload, crc32c.Checksum(payload))
}

func flushLog(log *wal.Log) error {
	batch, _ := log.TakeBatch()
	return log.WriteBatch(batch)
}

func TestPowerLossKeepsSyncedRecordsAndAPrefixOfTheRest(t *testing.T) {
	for seed := range uint64(200) {
		disk := waltest.NewFileSystem()
		log, _ := openLog(t, disk)
		var expected []string
		for i := range 12 {
			expected = append(expected, fmt.Sprint(i))
			appendRecord(log, expected[i])
			if i == 3 {
				require.NoError(t, flushLog(log))
			}
		}
		disk.FailSync = true
		require.Error(t, flushLog(log))
		disk.FailSync = false
		disk.LosePower(rand.New(rand.NewPCG(seed, 0)))
		_, actual := openLog(t, disk)
		require.GreaterOrEqual(t, len(actual), 4, "seed %d", seed)
		require.Equal(t, expected[:len(actual)], actual, "seed %d", seed)
	}
}

func TestRecordsRecoveredFromThePageCacheSurviveAPowerLoss(t *testing.T) {
	for seed := range uint64(20) {
		disk := waltest.NewFileSystem()
		log, _ := openLog(t, disk)
		appendRecord(log, "unsynced")
		disk.FailSync = true
		require.Error(t, flushLog(log))
		disk.FailSync = false
		_, recovered := openLog(t, disk)
		require.Equal(t, []string{"unsynced"}, recovered)
		disk.LosePower(rand.New(rand.NewPCG(seed, 0)))
		_, actual := openLog(t, disk)
		require.Equal(t, recovered, actual, "seed %d", seed)
	}
}

func TestFlippedPayloadBitIsReported(t *testing.T) {
	disk := waltest.NewFileSystem()
	log, _ := openLog(t, disk)
	extent := appendRecord(log, "a")
	require.NoError(t, flushLog(log))
	appendRecord(log, "b")
	require.NoError(t, flushLog(log))
	disk.GetContent(firstLogFileName)[extent.Offset] ^= 1

	_, err := log.ReadPayload(nil, extent)
	require.ErrorIs(t, err, wal.ErrCorrupt)
	_, names := openLog(t, disk)
	require.Equal(t, []string{"a!", "b"}, names)
}

func TestRecycledFileDoesNotReplayOldRecords(t *testing.T) {
	disk := waltest.NewFileSystem()
	log, _ := openLog(t, disk)
	extent := appendRecord(log, "a")
	appendRecord(log, "b")
	log.Retain(extent)
	log.StartLogFile()
	appendRecord(log, "c")
	require.NoError(t, flushLog(log))

	appendRecord(log, "d")
	log.Release(extent)
	require.NoError(t, log.Maintain())
	require.EqualValues(t, 2*4096, log.GetUsage().LogFileBytes, "the release is not synced yet")
	require.NoError(t, flushLog(log))
	require.NoError(t, log.Maintain())
	_, err := log.ReadPayload(nil, extent)
	require.ErrorIs(t, err, wal.ErrReclaimed)

	log.StartLogFile()
	appendRecord(log, "e") // ends exactly where "b" starts
	require.NoError(t, flushLog(log))
	_, names := openLog(t, disk)
	require.Equal(t, []string{"c", "d", "e"}, names)
}

func TestFullDiskUsesTheReserveAndRecovers(t *testing.T) {
	disk := waltest.NewFileSystem()
	log, _ := openLog(t, disk)
	require.NoError(t, log.Maintain())
	disk.IsFull = true
	var extents []wal.Extent
	for _, expected := range []wal.Space{wal.SpaceLow, wal.SpaceExhausted} {
		extents = append(extents, appendRecord(log, "a"))
		log.Retain(extents[len(extents)-1])
		require.NoError(t, flushLog(log))
		require.ErrorIs(t, log.Maintain(), syscall.ENOSPC)
		require.Equal(t, expected, log.GetUsage().Space)
		if expected == wal.SpaceLow {
			log.StartLogFile()
		}
	}
	appendRecord(log, "trim")
	log.Release(extents[0])
	require.NoError(t, flushLog(log))
	require.Error(t, log.Maintain())
	require.Equal(t, wal.SpaceLow, log.GetUsage().Space)
	disk.IsFull = false
	require.NoError(t, log.Maintain())
	require.Equal(t, wal.SpaceAvailable, log.GetUsage().Space)
}

func TestPayloadsLeaveASpareForTheRecordsThatFreeSpace(t *testing.T) {
	disk := waltest.NewFileSystem()
	log, _ := openLog(t, disk)
	require.NoError(t, log.Maintain())
	disk.IsFull = true
	appendRecord(log, "checkpoint")
	require.NoError(t, flushLog(log))
	require.ErrorIs(t, log.Maintain(), syscall.ENOSPC)
	// One batch spans several log files, so no spare is taken before the flush.
	for !log.GetUsage().IsAtLastSpare {
		require.Less(t, log.GetUsage().LogFileBytes, 10*testOptions.LogFileBytes)
		log.StartLogFile()
		log.Retain(appendRecord(log, "a"))
	}
	require.Equal(t, wal.SpaceExhausted, log.GetUsage().Space)
	log.StartLogFile()
	appendRecord(log, "trim")
	require.NoError(t, flushLog(log))
}

func TestDirectoryIsLockedAndKeepsFreeSpace(t *testing.T) {
	path := t.TempDir()
	directory, err := wal.OpenDirectory(path, math.MaxInt64)
	require.NoError(t, err)
	defer directory.Close()
	_, err = wal.OpenDirectory(path, 0)
	require.ErrorContains(t, err, "another process")
	_, err = directory.CreateFile("file", 1)
	require.ErrorIs(t, err, syscall.ENOSPC)
}

func TestBusyLogRecyclesItsLogFilesAndAnIdleOneRemovesThem(t *testing.T) {
	const logFileCount = 20
	disk, options := waltest.NewFileSystem(), testOptions
	options.MaxBytes = 1 << 20
	log, err := wal.Open(disk, options, func(wal.RecoveredRecord) error { return nil })
	require.NoError(t, err)
	for range logFileCount {
		log.StartLogFile()
		appendRecord(log, "a")
		require.NoError(t, flushLog(log))
	}
	countFilesAfterMaintenance := func(callCount int) int {
		for range callCount {
			require.NoError(t, log.Maintain())
		}
		names, err := disk.ListFiles()
		require.NoError(t, err)
		return len(names)
	}
	require.Equal(t, logFileCount, countFilesAfterMaintenance(1))
	require.Equal(t, 1+3*options.SpareCount, countFilesAfterMaintenance(10*logFileCount))
}

func TestMaintenanceRemovesOneFileAtATime(t *testing.T) {
	const logFileCount = 20
	disk := waltest.NewFileSystem()
	log, _ := openLog(t, disk)
	for range logFileCount - 1 {
		appendRecord(log, "a")
		log.StartLogFile()
	}
	appendRecord(log, "a")
	require.NoError(t, flushLog(log))
	for callCount := 1; callCount <= logFileCount; callCount++ {
		require.NoError(t, log.Maintain())
		names, err := disk.ListFiles()
		require.NoError(t, err)
		require.Len(t, names, max(logFileCount-callCount, 1+3*testOptions.SpareCount))
	}
}

// discardingFileSystem has files that keep nothing.
type discardingFileSystem struct{ wal.FileSystem }

type discardingFile struct{ wal.File }

func (d discardingFileSystem) CreateFile(name string, _ int64) (wal.File, error) {
	file, err := d.FileSystem.CreateFile(name, 0)
	return discardingFile{file}, err
}

func (discardingFile) WriteAt(data []byte, _ int64) (int, error) { return len(data), nil }

func TestLargeBatchesReuseTheirBuffers(t *testing.T) {
	const batchBytes, batchCount = 20 << 20, 10
	log, err := wal.Open(discardingFileSystem{waltest.NewFileSystem()}, wal.Options{LogFileBytes: 32 << 20, MaxBytes: 1 << 40}, nil)
	require.NoError(t, err)
	log.StartLogFile()
	payload := make([]byte, 16<<10)
	measureAllocatedBytes := func() uint64 {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		for range batchCount {
			for range batchBytes / len(payload) {
				if log.IsLogFileFull() {
					log.StartLogFile()
				}
				log.Append([]byte("a"), payload, 0)
			}
			require.NoError(t, flushLog(log))
		}
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc
	}
	measureAllocatedBytes()
	require.Less(t, measureAllocatedBytes(), uint64(batchBytes*batchCount/2))
}
