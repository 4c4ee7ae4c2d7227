package wal

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
)

// RecoveredRecord is a record found by Open.
type RecoveredRecord struct {
	// Metadata is valid only during the callback.
	Metadata []byte
	Extent   Extent
	// IsDamaged means that the record was synced and that its payload no longer matches its checksum.
	IsDamaged bool
}

// Open passes every record to replay, oldest first, and returns the log.
//
// A log file ends at its first invalid record header, or at a bad payload in its last batch. That is
// normally a torn write, but it may be corruption of synced records: the owner must tolerate their loss.
// Before the first Maintain, the owner retains the extents that it needs and calls StartLogFile.
func Open(fileSystem FileSystem, options Options, replay func(RecoveredRecord) error) (*Log, error) {
	names, err := fileSystem.ListFiles()
	if err != nil {
		return nil, fmt.Errorf("list log files: %w", err)
	}
	slices.Sort(names)
	cache, err := newPayloadCache(options.CacheBytes)
	if err != nil {
		return nil, err
	}
	l := &Log{fileSystem: fileSystem, options: options, cache: cache, logFiles: map[uint64]*logFile{}, openBatch: Batch{Number: 1}}
	var content bytes.Buffer
	for _, name := range names {
		if err := l.recoverFile(name, &content, replay); err != nil {
			return nil, errors.Join(fmt.Errorf("recover %s: %w", name, err), l.Close())
		}
	}
	return l, nil
}

func (l *Log) recoverFile(name string, content *bytes.Buffer, replay func(RecoveredRecord) error) error {
	sequence, _ := strconv.ParseUint(strings.TrimSuffix(name, logFileSuffix), 16, 64)
	isSpare := strings.HasSuffix(name, spareSuffix)
	if !isSpare && name != formatLogFileName(sequence) {
		return nil
	}
	file, err := l.fileSystem.OpenFile(name)
	if err != nil {
		return err
	}
	if isSpare {
		l.spares = append(l.spares, spareFile{name: name, file: file, erasure: l.newErasureStateLocked()})
		return nil
	}
	l.logFiles[sequence] = &logFile{sequence: sequence, file: file, requiredBatch: l.openBatch.Number, isRecovered: true, erasure: l.newErasureStateLocked()}
	l.lastSequence = sequence
	// A killed process can leave records in the page cache, which the owner will now treat as durable.
	if err := file.Sync(); err != nil {
		return err
	}
	content.Reset()
	content.Grow(int(l.options.LogFileBytes) + bytes.MinRead)
	if _, err := content.ReadFrom(io.NewSectionReader(file, 0, math.MaxUint32)); err != nil {
		return err
	}
	return replayLogFile(content.Bytes(), sequence, replay)
}

func replayLogFile(data []byte, sequence uint64, replay func(RecoveredRecord) error) error {
	salt, isValid, err := parseLogFileHeader(data, sequence)
	if !isValid {
		return err
	}
	var records []RecoveredRecord
	lastBatchStart := 0
	for offset := logFileHeaderBytes; ; {
		record, flags, isValid := parseRecord(data, offset, sequence, salt)
		if !isValid {
			break
		}
		if flags&flagBatchStart != 0 {
			lastBatchStart = len(records)
		}
		records = append(records, record)
		offset = int(record.Extent.Offset + record.Extent.Size)
	}
	for i, record := range records {
		if record.IsDamaged && i >= lastBatchStart {
			break
		}
		if err := replay(record); err != nil {
			return err
		}
	}
	return nil
}
