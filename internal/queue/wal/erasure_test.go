package wal_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/queue/wal"
	"github.com/zorvane/zorvane/internal/queue/wal/waltest"
)

const erasureDelay = time.Minute

type countingFileSystem struct {
	*waltest.FileSystem
	createdCount int
}

func (s *countingFileSystem) CreateFile(name string, size int64) (wal.File, error) {
	s.createdCount++
	return s.FileSystem.CreateFile(name, size)
}

// erasureFixture drives a log as its owner does, with one Maintain per second.
type erasureFixture struct {
	*wal.Log
	t      *testing.T
	disk   *countingFileSystem
	uptime time.Duration
}

func newErasureFixture(t *testing.T, disk *waltest.FileSystem) *erasureFixture {
	f := &erasureFixture{t: t, disk: &countingFileSystem{FileSystem: disk}}
	var err error
	options := wal.Options{LogFileBytes: 4096, MaxBytes: 64 * 4096, SpareCount: 2, ErasureDelay: erasureDelay}
	f.Log, err = wal.Open(f.disk, options, func(wal.RecoveredRecord) error { return nil })
	require.NoError(t, err)
	f.startLogFile()
	return f
}

func (f *erasureFixture) startLogFile() {
	f.StartLogFile()
	f.Append([]byte("checkpoint"), nil, 0)
	require.NoError(f.t, flushLog(f.Log))
}

func (f *erasureFixture) retainRecord(name string) wal.Extent {
	extent := appendRecord(f.Log, name)
	f.Retain(extent)
	require.NoError(f.t, flushLog(f.Log))
	return extent
}

func (f *erasureFixture) releaseRecord(extent wal.Extent) {
	f.Release(extent)
	f.Append([]byte("trim"), nil, 0)
	require.NoError(f.t, flushLog(f.Log))
}

// runFor calls step, unless it is nil, before each maintenance.
func (f *erasureFixture) runFor(duration time.Duration, step func()) {
	for end := f.uptime + duration; f.uptime < end; {
		if step != nil {
			step()
		}
		f.uptime += time.Second
		f.AdvanceClock(f.uptime)
		if f.IsLogFileFull() {
			f.startLogFile()
		}
		require.NoError(f.t, f.Maintain())
	}
}

func (f *erasureFixture) containsText(text string) bool {
	names, err := f.disk.ListFiles()
	require.NoError(f.t, err)
	return slices.ContainsFunc(names, func(name string) bool { return bytes.Contains(f.disk.GetContent(name), []byte(text)) })
}

func TestIdleLogErasesReleasedPayloadsOnce(t *testing.T) {
	f := newErasureFixture(t, waltest.NewFileSystem())
	inSpare := f.retainRecord("first secret")
	f.startLogFile()
	f.releaseRecord(inSpare)
	f.releaseRecord(f.retainRecord("second secret"))
	f.runFor(erasureDelay-time.Second, nil)
	require.True(t, f.containsText("first secret") && f.containsText("second secret"))
	f.runFor(5*time.Second, nil)
	require.False(t, f.containsText("secret"))

	f.disk.createdCount = 0
	f.runFor(3*erasureDelay, nil)
	require.Zero(t, f.disk.createdCount)
}

func TestBusyLogErasesTheEndsOfRecycledFilesAndReusesThem(t *testing.T) {
	f := newErasureFixture(t, waltest.NewFileSystem())
	f.releaseRecord(f.retainRecord("padding before the end"))
	f.releaseRecord(f.retainRecord("secret"))
	writeShortLogFile := func() {
		f.startLogFile()
		f.releaseRecord(f.retainRecord("x"))
	}
	f.runFor(erasureDelay+5*time.Second, writeShortLogFile)
	require.False(t, f.containsText("secret"))

	f.disk.createdCount = 0
	f.runFor(10*erasureDelay, writeShortLogFile)
	require.LessOrEqual(t, f.disk.createdCount, 10*5, "600 log files use a pool of at most 5 files")
}

func TestRestartedLogErasesTheFilesOfItsPredecessor(t *testing.T) {
	f := newErasureFixture(t, waltest.NewFileSystem())
	inSpare := f.retainRecord("first secret")
	f.startLogFile()
	f.releaseRecord(inSpare)
	f.retainRecord("second secret")
	f.runFor(time.Second, nil)

	f = newErasureFixture(t, f.disk.FileSystem)
	f.runFor(erasureDelay+5*time.Second, nil)
	require.False(t, f.containsText("secret"))
}

func TestBacklogIsRelocatedOnlyOnRequest(t *testing.T) {
	f := newErasureFixture(t, waltest.NewFileSystem())
	backlog := f.retainRecord("most of the first log file")
	f.releaseRecord(f.retainRecord("secret"))
	f.startLogFile()
	f.retainRecord("most of the second log file")
	f.startLogFile()
	f.runFor(2*erasureDelay, nil)
	require.Empty(t, f.ListLogFilesToRelocate())
	f.RequestErasure()
	require.Equal(t, []uint64{backlog.LogFile}, f.ListLogFilesToRelocate())
}
