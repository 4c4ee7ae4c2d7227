package wal

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
)

// recordOverheadBytes approximates the header and metadata of a retained record.
const recordOverheadBytes = 32

// maxSpareCount bounds the disk space that a drained backlog keeps.
const maxSpareCount = 64

// spareRemovalInterval is the number of calls of Maintain for each surplus spare that is removed, since the load may return.
// Above the ceiling, each call removes one.
const spareRemovalInterval = 10

// Space says which records the owner should still append.
type Space uint8

const (
	// SpaceAvailable accepts everything.
	SpaceAvailable Space = iota
	// SpaceLow means that the budget or the disk is full and that the reserve is in use.
	// New payloads should be refused, while those already in flight still fit.
	SpaceLow
	// SpaceExhausted means that the reserve is used up, except for records that free space.
	SpaceExhausted
)

// Usage describes the disk space of a Log.
type Usage struct {
	Space Space
	// LogFileBytes is the size of all log files, without spare files.
	LogFileBytes int64
	// BudgetBytes is Options.MaxBytes.
	BudgetBytes int64
	// UsedPercent is LogFileBytes over the budget.
	UsedPercent int64
	// IsUnderPressure is set once half of the budget is used, or the disk is full.
	IsUnderPressure bool
	// IsAtLastSpare is set if the disk is full and at most one spare is left. No new payload may then be written:
	// a batch without a file is never synced, and no log file is reclaimed until it is.
	IsAtLastSpare bool
}

type spareFile struct {
	name    string
	file    File
	erasure erasureState
}

func generateSpareName() string { return fmt.Sprintf("%016x%s", rand.Uint64(), spareSuffix) }

// Retain keeps the log file of extent until the matching Release.
func (l *Log) Retain(extent Extent) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.logFiles[extent.LogFile].retainedBytes += int64(extent.Size) + recordOverheadBytes
}

// Release undoes Retain. The record that supersedes the extent must be in the open batch.
func (l *Log) Release(extent Extent) {
	l.cache.releasePayload(extent)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	s := l.logFiles[extent.LogFile]
	s.retainedBytes -= int64(extent.Size) + recordOverheadBytes
	s.requiredBatch = l.openBatch.Number
	if extent.Size > 0 && s.erasure.deadline == 0 {
		s.erasure.mergeWith(l.newErasureStateLocked())
	}
}

// GetUsage returns the current use of space.
func (l *Log) GetUsage() Usage {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	usage := Usage{LogFileBytes: int64(len(l.logFiles)) * l.options.LogFileBytes, BudgetBytes: l.options.MaxBytes}
	reserveBytes := int64(l.options.SpareCount) * l.options.LogFileBytes
	usage.IsAtLastSpare = l.allocationFailed && len(l.spares)-l.unattachedCount <= 1
	switch {
	case usage.LogFileBytes >= l.options.MaxBytes+reserveBytes, usage.IsAtLastSpare:
		usage.Space = SpaceExhausted
	case usage.LogFileBytes >= l.options.MaxBytes, l.allocationFailed:
		usage.Space = SpaceLow
	}
	usage.UsedPercent = 100 * usage.LogFileBytes / l.options.MaxBytes
	usage.IsUnderPressure = usage.Space != SpaceAvailable || usage.LogFileBytes >= l.options.MaxBytes/2
	return usage
}

// CanRewrite reports whether copies of recordCount retained records with payloadBytes in total may be appended. On a full disk,
// they must leave a quarter of a log file for the records that free space.
func (l *Log) CanRewrite(recordCount int, payloadBytes int64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	freeBytes := int64(len(l.spares)-l.unattachedCount+1)*l.options.LogFileBytes - l.current.size
	return !l.allocationFailed || freeBytes-payloadBytes-int64(recordCount)*recordOverheadBytes >= l.options.LogFileBytes/4
}

// GetReclaimablePercent returns the part of the budget that is freed once the sparse log files that Open found are relocated.
// Each Open finishes a log file, however empty it is. The result is rounded down.
func (l *Log) GetReclaimablePercent() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var reclaimableBytes int64
	for _, s := range l.logFiles {
		if s.isRecovered && l.isSparse(s) {
			reclaimableBytes += l.options.LogFileBytes - s.retainedBytes
		}
	}
	return 100 * reclaimableBytes / l.options.MaxBytes
}

func (l *Log) isSparse(s *logFile) bool { return s.retainedBytes < l.options.LogFileBytes/2 }

// ListLogFilesToRelocate returns the finished log files of which less than half is retained, or that are overdue for a requested
// erasure, emptiest first.
func (l *Log) ListLogFilesToRelocate() []uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var sequences []uint64
	for sequence, s := range l.logFiles {
		if s != l.current && s.retainedBytes > 0 && (l.isSparse(s) || s.erasure.isRequested && l.isOverdueLocked(s.erasure)) {
			sequences = append(sequences, sequence)
		}
	}
	slices.SortFunc(sequences, func(a, b uint64) int {
		return cmp.Or(cmp.Compare(l.logFiles[a].retainedBytes, l.logFiles[b].retainedBytes), cmp.Compare(a, b))
	})
	return sequences
}

// Maintain reclaims the log files that are no longer needed and refills the reserve of spare files.
// Call it periodically, from one goroutine. Until a failed allocation succeeds, space is SpaceLow.
func (l *Log) Maintain() error {
	var errs []error
	spareLimit := l.getSpareLimit()
	if l.maintenanceCount++; l.maintenanceCount%cacheShrinkInterval == 0 {
		l.cache.shrink()
	}
	for _, s := range l.detachUnusedLogFiles() {
		errs = append(errs, l.recycleLogFile(s))
	}
	// One at a time, because discarding a file's blocks can block the whole disk for 8 ms.
	if l.maintenanceCount%spareRemovalInterval != 0 {
		spareLimit = l.getSpareCeiling()
	}
	removed := l.takeOverdueSpare()
	if removed.file == nil {
		removed = l.takeSpare(spareLimit)
	}
	if removed.file != nil {
		errs = append(errs, removed.file.Close(), l.fileSystem.RemoveFile(removed.name))
	}
	var allocationErr error
	for allocationErr == nil && l.countSpares() <= l.options.SpareCount {
		spare := spareFile{name: generateSpareName()}
		if spare.file, allocationErr = l.fileSystem.CreateFile(spare.name, l.options.LogFileBytes); allocationErr == nil {
			l.addSpare(spare)
		}
	}
	l.mutex.Lock()
	if l.allocationFailed = allocationErr != nil; errors.Join(errs...) == nil {
		l.updateErasedUntilLocked()
	}
	l.mutex.Unlock()
	return errors.Join(append(errs, allocationErr)...)
}

func (l *Log) detachUnusedLogFiles() []*logFile {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var unused []*logFile
	for sequence, s := range l.logFiles {
		if s != l.current && s.retainedBytes == 0 && s.readerCount == 0 && s.requiredBatch <= l.syncedNumber {
			unused = append(unused, s)
			delete(l.logFiles, sequence)
		}
	}
	slices.SortFunc(unused, func(a, b *logFile) int { return cmp.Compare(a.sequence, b.sequence) })
	return unused
}

// getSpareLimit returns how many spares to keep. Overwriting allocated blocks takes two thirds as long as writing
// new ones, and a busy log frees most of its log files at once, so it keeps twice as many spares as it has log files.
func (l *Log) getSpareLimit() int {
	return max(3*l.options.SpareCount, min(2*l.countLogFiles(), l.getSpareCeiling()))
}

func (l *Log) getSpareCeiling() int {
	budgetCount := int(l.options.MaxBytes / l.options.LogFileBytes)
	return max(3*l.options.SpareCount, min(budgetCount/4, budgetCount-l.countLogFiles(), maxSpareCount))
}

func (l *Log) countLogFiles() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.logFiles)
}

// recycleLogFile turns a detached log file into a spare.
func (l *Log) recycleLogFile(s *logFile) error {
	spare := spareFile{name: generateSpareName(), file: s.file, erasure: s.erasure}
	if err := l.fileSystem.RenameFile(formatLogFileName(s.sequence), spare.name); err != nil {
		return errors.Join(err, s.file.Close())
	}
	l.addSpare(spare)
	return nil
}

func (l *Log) countSpares() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.spares)
}

func (l *Log) addSpare(spare spareFile) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isOverdueLocked(spare.erasure) { // It is the last choice for a new log file.
		l.spares = slices.Insert(l.spares, 0, spare)
	} else {
		l.spares = append(l.spares, spare)
	}
}

// takeSpare removes and returns the most recently added spare if there are more than keptCount. Otherwise its file is nil.
func (l *Log) takeSpare(keptCount int) (spare spareFile) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if count := len(l.spares); count > keptCount {
		spare, l.spares = l.spares[count-1], l.spares[:count-1]
	}
	return spare
}

// attachFile gives a new log file the most recently added spare, or else a new file.
func (l *Log) attachFile(target *logFile) error {
	spare, name := l.takeSpare(0), formatLogFileName(target.sequence)
	if spare.file == nil {
		var err error
		if spare.file, err = l.fileSystem.CreateFile(name, l.options.LogFileBytes); err != nil {
			return err
		}
	} else if err := l.fileSystem.RenameFile(spare.name, name); err != nil {
		if errors.Is(err, fs.ErrNotExist) {
			return errors.Join(err, spare.file.Close())
		}
		l.addSpare(spare)
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	target.file = spare.file
	target.erasure.mergeWith(spare.erasure)
	l.unattachedCount--
	return nil
}
