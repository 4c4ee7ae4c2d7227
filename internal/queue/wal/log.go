// Package wal is a group-committed write-ahead log in preallocated, recycled log files.
//
// A record has small opaque metadata and a payload that can be read back by its Extent. The package
// starts no goroutines: its owner decides when to write a batch and when to reclaim space.
package wal

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvane/zorvane/internal/platform/crc32c"
)

// Errors of ReadPayload.
var (
	// ErrCorrupt means that the disk did not return the payload that was written.
	ErrCorrupt = errors.New("payload is corrupt")
	// ErrReclaimed means that the extent was released and that its log file is gone.
	ErrReclaimed = errors.New("log file was reclaimed")
)

// maxFreeBufferCount covers two batches that each span two log files. A stall makes batches large, and if their buffers were
// allocated anew, the page faults would prolong it.
const maxFreeBufferCount = 4

// Options sizes a Log.
type Options struct {
	// LogFileBytes is the preallocated size of a log file. A log file may outgrow it.
	LogFileBytes int64
	// MaxBytes is the total size of log files at which space becomes SpaceLow.
	MaxBytes int64
	// SpareCount is the number of preallocated files kept in reserve for the payloads that are in flight
	// when the disk fills. One more is kept for the records that free space.
	SpareCount int
	// CacheBytes is the capacity for the payloads that are passed to CachePayload.
	CacheBytes int64
	// ErasureDelay is the time after which a file with a released payload is removed. 0 keeps such files for reuse.
	ErasureDelay time.Duration
}

// Extent locates and checksums a payload.
type Extent struct {
	LogFile  uint64
	Offset   uint32
	Size     uint32
	Checksum uint32
	// cacheAddress is 0 unless the payload was cached.
	cacheAddress uint64
}

// Log is a sequence of records in log files.
//
// Invariants:
//  1. Batches are written in order, and each is synced before the next one starts.
//  2. The owner writes a checkpoint of all its state after each StartLogFile, in the same batch.
//     Older log files are then needed only for their retained extents, and can go in any order.
//  3. A log file is reclaimed only after the batch that made it unnecessary is synced.
//
// Only WriteBatch, ReadPayload, GrowCache, Maintain and Close block. They, AdvanceClock and RequestErasure may run
// concurrently with each other and with the rest. The owner serializes all other methods.
type Log struct {
	fileSystem FileSystem
	options    Options
	cache      *payloadCache
	// isCurrentOverdue is true while the current log file must end, so that its file can be erased.
	isCurrentOverdue atomic.Bool

	mutex            sync.Mutex // guards the fields below and all log files; never held during I/O
	logFiles         map[uint64]*logFile
	current          *logFile
	lastSequence     uint64
	openBatch        Batch // receives appends
	takenBatch       Batch // being written, or the last one written
	unsyncedBytes    int64
	syncedNumber     uint64
	freeBuffers      [][]byte // in ascending order of capacity
	spares           []spareFile
	maintenanceCount int // used only by Maintain
	allocationFailed bool
	// unattachedCount is the number of started log files that have no file yet. Each will take a spare.
	unattachedCount int
	// uptime is that of the last AdvanceClock.
	uptime time.Duration
	// erasedUntil is an uptime. No file has a payload that was released before it.
	erasedUntil time.Duration
}

type logFile struct {
	sequence      uint64
	salt          uint32
	size          int64
	retainedBytes int64
	// requiredBatch must be synced before the log file is reclaimed.
	requiredBatch uint64
	readerCount   int
	isRecovered   bool // found by Open
	erasure       erasureState
	file          File // nil until the first write
}

// Batch is the set of records of one group commit.
type Batch struct {
	// Number increases by one from batch to batch, starting at 1.
	Number uint64
	// Bytes is the encoded size of the records.
	Bytes  int64
	writes []logFileWrite
}

type logFileWrite struct {
	logFile *logFile
	offset  int64
	data    []byte
}

// StartLogFile directs later appends to a new log file. It must precede the first Append.
func (l *Log) StartLogFile() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.current != nil {
		l.current.requiredBatch = l.openBatch.Number
	}
	l.isCurrentOverdue.Store(false)
	l.lastSequence++
	l.unattachedCount++
	// The salt invalidates the records that a recycled file still contains.
	l.current = &logFile{sequence: l.lastSequence, salt: rand.Uint32()}
	l.logFiles[l.lastSequence] = l.current
}

// IsLogFileFull reports that the owner should call StartLogFile before it appends more.
func (l *Log) IsLogFileFull() bool {
	return l.current.size >= l.options.LogFileBytes-l.options.LogFileBytes/16 || l.isCurrentOverdue.Load()
}

// Append copies a record into the open batch. metadata has 1 to 65535 bytes, and payloadChecksum is
// the CRC32C of payload. The extent is not retained.
func (l *Log) Append(metadata, payload []byte, payloadChecksum uint32) Extent {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	batch, current := &l.openBatch, l.current
	var flags uint16
	if len(batch.writes) == 0 || batch.writes[len(batch.writes)-1].logFile != current {
		batch.writes = append(batch.writes, logFileWrite{logFile: current, offset: current.size, data: l.takeBufferLocked()})
		flags = flagBatchStart
	}
	write := &batch.writes[len(batch.writes)-1]
	if cap(write.data)-len(write.data) < len(payload) {
		write.data = slices.Grow(write.data, max(len(payload), len(write.data))) // append grows by only a quarter
	}
	if current.size == 0 {
		write.data = appendLogFileHeader(write.data, current.sequence, current.salt)
	}
	write.data = appendRecord(write.data, current.salt, flags, metadata, payload, payloadChecksum)
	addedBytes := write.offset + int64(len(write.data)) - current.size
	current.size += addedBytes
	batch.Bytes += addedBytes
	l.unsyncedBytes += addedBytes
	return Extent{
		LogFile:  current.sequence,
		Offset:   uint32(current.size) - uint32(len(payload)),
		Size:     uint32(len(payload)),
		Checksum: payloadChecksum,
	}
}

// CachePayload keeps a copy of a payload in memory until its Release, or until newer ones need the space. It returns the
// extent to use from now on. Other payloads are read from the disk.
func (l *Log) CachePayload(extent Extent, payload []byte) Extent {
	extent.cacheAddress = l.cache.addPayload(payload)
	return extent
}

// GetCacheBytes returns the memory that the cache uses.
func (l *Log) GetCacheBytes() int64 { return l.cache.getResidentBytes() }

// takeBufferLocked returns the largest free buffer, or nil.
func (l *Log) takeBufferLocked() (buffer []byte) {
	if last := len(l.freeBuffers) - 1; last >= 0 {
		buffer = l.freeBuffers[last]
		l.freeBuffers = slices.Delete(l.freeBuffers, last, last+1)
	}
	return buffer
}

// GetOpenBatchNumber returns the number of the batch that receives appends.
func (l *Log) GetOpenBatchNumber() uint64 { return l.openBatch.Number }

// GetOpenBatchBytes returns the size of the records appended since the last TakeBatch.
func (l *Log) GetOpenBatchBytes() int64 { return l.openBatch.Bytes }

// GetUnsyncedBytes returns the size of the records that are only in memory.
func (l *Log) GetUnsyncedBytes() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.unsyncedBytes
}

// TakeBatch closes the open batch, and returns false if it is empty.
// REQUIRES: WriteBatch has succeeded for the previous batch.
func (l *Log) TakeBatch() (Batch, bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.openBatch.writes) == 0 {
		return Batch{}, false
	}
	for _, write := range l.takenBatch.writes {
		l.freeBuffers = append(l.freeBuffers, write.data[:0])
	}
	slices.SortFunc(l.freeBuffers, func(a, b []byte) int { return cap(a) - cap(b) })
	l.freeBuffers = slices.Delete(l.freeBuffers, 0, max(len(l.freeBuffers)-maxFreeBufferCount, 0))
	l.takenBatch, l.openBatch = l.openBatch, Batch{Number: l.openBatch.Number + 1}
	return l.takenBatch, true
}

// WriteBatch writes and syncs a batch. After an error, call it again with the same batch:
// it rewrites every byte, because a failed fsync may have discarded dirty pages.
func (l *Log) WriteBatch(batch Batch) error {
	for _, write := range batch.writes {
		if write.logFile.file == nil {
			if err := l.attachFile(write.logFile); err != nil {
				return fmt.Errorf("create log file %d: %w", write.logFile.sequence, err)
			}
		}
		if write.offset == 0 {
			if err := l.fileSystem.SyncDirectory(); err != nil {
				return fmt.Errorf("sync directory: %w", err)
			}
		}
		if _, err := write.logFile.file.WriteAt(write.data, write.offset); err != nil {
			return fmt.Errorf("write log file %d: %w", write.logFile.sequence, err)
		}
		if err := write.logFile.file.Sync(); err != nil {
			return fmt.Errorf("sync log file %d: %w", write.logFile.sequence, err)
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.syncedNumber = batch.Number
	l.unsyncedBytes -= batch.Bytes
	return nil
}

// ReadPayload appends the payload at extent to buffer, whether or not it was written yet.
func (l *Log) ReadPayload(buffer []byte, extent Extent) ([]byte, error) {
	if extent.Size == 0 {
		return buffer, nil
	}
	start := len(buffer)
	buffer = slices.Grow(buffer, int(extent.Size))
	payload := buffer[start : start+int(extent.Size)]
	if l.cache.copyPayload(payload, extent) {
		return buffer[:start+len(payload)], nil
	}

	l.mutex.Lock()
	if l.openBatch.copyPayload(payload, extent) || l.takenBatch.copyPayload(payload, extent) {
		l.mutex.Unlock()
		return buffer[:start+len(payload)], nil
	}
	source := l.logFiles[extent.LogFile]
	if source == nil {
		l.mutex.Unlock()
		return buffer, ErrReclaimed
	}
	source.readerCount++
	l.mutex.Unlock()

	_, err := source.file.ReadAt(payload, int64(extent.Offset))

	l.mutex.Lock()
	source.readerCount--
	l.mutex.Unlock()
	if err == nil && crc32c.Checksum(payload) != extent.Checksum {
		err = errors.New("checksum mismatch")
	}
	if err != nil {
		return buffer, fmt.Errorf("%w: log file %d, offset %d: %w", ErrCorrupt, extent.LogFile, extent.Offset, err)
	}
	return buffer[:start+len(payload)], nil
}

func (b *Batch) copyPayload(payload []byte, extent Extent) bool {
	for _, write := range b.writes {
		offset := int64(extent.Offset) - write.offset
		if write.logFile.sequence == extent.LogFile && offset >= 0 && offset < int64(len(write.data)) {
			copy(payload, write.data[offset:])
			return true
		}
	}
	return false
}

// Close closes the files. Unwritten records are lost. No other call may be running.
func (l *Log) Close() error {
	errs := []error{l.cache.close()}
	for _, s := range l.logFiles {
		if s.file != nil {
			errs = append(errs, s.file.Close())
		}
	}
	for _, spare := range l.spares {
		errs = append(errs, spare.file.Close())
	}
	return errors.Join(errs...)
}
