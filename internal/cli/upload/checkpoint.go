package upload

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

const (
	headerFormat         = "zorvane-checkpoint 2 %s\n"
	runFormat            = "run %s\n"
	chunkFormat          = "chunk %d %d %s%s\n"
	acknowledgmentFormat = "stored %s\n"
	inodeFormat          = "inode %d\n"
	fileFormat           = "file %d %d %d %d\n"
	syntaxFormat         = "format %s %t %t\n"
	timeFormat           = "time %d\n"
	startFormat          = "start %s %d\n"
	eventHashesFormat    = "records %s %s\n"

	// maxStartCount bounds checkpoint.startTimes.
	maxStartCount = 1000
)

var errCheckpointLocked = errors.New("another process holds the checkpoint")

// chunkRecord describes a chunk that some run may have sent.
type chunkRecord struct {
	eventCount int
	// digest covers the chunk and everything before it, so equal chunks of one input have different digests.
	digest string
	// samples is the result of encodeSamples for a file, and of encodeEventHashes for the start of a pipe.
	samples string
	// runID is the first part of the chunk's idempotency key.
	runID string
	// attemptTime is that of the first attempt, in Unix seconds.
	attemptTime int64
}

// checkpoint is an append-only log of one input's chunks (docs/formats/checkpoint.md).
//
// Invariant: a chunk's record is durable before its first attempt, so a rerun cuts the input at the same events and uses the
// same idempotency key. Acknowledgements are synced at the end: without one, the chunk is sent again and deduplicated.
type checkpoint struct {
	// runID is that of the next new chunk.
	runID string
	// version and syntax describe the file that the chunks came from. An Inode of 0 matches any file.
	version FileVersion
	syntax  syntax
	// chunks and isStored hold what earlier runs recorded. They are read only by the goroutine that cuts chunks.
	chunks   []chunkRecord
	isStored map[string]bool
	// eventHashes has the result of encodeEventHashes for the chunks at the start of a file, by digest.
	eventHashes map[string]string
	// attemptTime is that of the next chunk line that is parsed.
	attemptTime int64
	// startTimes has the first digest of each file at this path whose run ID was not random, with a time in Unix seconds.
	startTimes map[string]int64

	mutex sync.Mutex
	// file is nil if no checkpoint can be kept.
	file *os.File
	// writeErr ends all writing, so that no line follows a partial one.
	writeErr error
}

// openCheckpoint locks and reads the checkpoint at path. A new one, or any if mustReset, gets newRunID.
func openCheckpoint(path, newRunID string, mustReset bool) (c *checkpoint, err error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			_ = file.Close()
		}
	}()
	if err := lockFile(file); err != nil {
		return nil, fmt.Errorf("lock %s: %w", path, err)
	}
	// The previous holder may have deleted the file between this process's open and its lock.
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	contents, err := io.ReadAll(file)
	if err != nil {
		return nil, err
	}
	if mustReset {
		contents = nil
	}
	contents = contents[:bytes.LastIndexByte(contents, '\n')+1] // A crash can leave a partial line.
	c = &checkpoint{
		runID: newRunID, isStored: map[string]bool{}, eventHashes: map[string]string{}, attemptTime: info.ModTime().Unix(), startTimes: map[string]int64{}, file: file,
	}
	if err := c.parse(string(contents)); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if err := errors.Join(c.truncateFile(len(contents)), os.Chtimes(path, time.Time{}, time.Now())); err != nil {
		return nil, err
	}
	if len(contents) == 0 {
		return c, c.appendLine(headerFormat, c.runID)
	}
	if slices.ContainsFunc(c.chunks, c.isLateRetry) && !bytes.Contains(contents, []byte("\ntime ")) {
		return c, c.appendLine(timeFormat, c.attemptTime) // The modification time no longer has it.
	}
	return c, nil
}

func (c *checkpoint) parse(contents string) error {
	for line := range strings.Lines(contents) {
		if err := c.parseLine(line); err != nil {
			return fmt.Errorf("invalid record %.100q: %w", line, err)
		}
	}
	return nil
}

func (c *checkpoint) parseLine(line string) (err error) {
	switch kind, value, _ := strings.Cut(strings.TrimSuffix(line, "\n"), " "); {
	case kind == "stored":
		c.isStored[value] = true
	case kind == "chunk":
		var index int
		record := chunkRecord{runID: c.runID, attemptTime: c.attemptTime}
		if count, _ := fmt.Sscanf(line, chunkFormat, &index, &record.eventCount, &record.digest, &record.samples); count < 3 || uint(index) > uint(len(c.chunks)) {
			return errors.New("expected a consecutive index, an event count and a digest")
		}
		c.truncateChunks(index)
		c.chunks = append(c.chunks, record)
	case kind == "run":
		c.runID = value
	case kind == "time":
		_, err = fmt.Sscanf(line, timeFormat, &c.attemptTime)
		for index := len(c.chunks) - 1; index >= 0 && c.chunks[index].attemptTime > c.attemptTime; index-- {
			c.chunks[index].attemptTime = c.attemptTime
		}
	case kind == "records":
		digest, hashes, _ := strings.Cut(value, " ")
		c.eventHashes[digest] = hashes
	case kind == "start":
		digest, seconds, _ := strings.Cut(value, " ")
		c.startTimes[digest], err = strconv.ParseInt(seconds, 10, 64)
	case kind == "inode":
		_, err = fmt.Sscanf(line, inodeFormat, &c.version.Inode)
	case kind == "file":
		_, err = fmt.Sscanf(line, fileFormat, &c.version.Inode, &c.version.BirthTime, &c.version.ModificationTime, &c.version.Size)
	case kind == "format":
		_, err = fmt.Sscanf(line, syntaxFormat, &c.syntax.format, &c.syntax.isDetected, &c.syntax.keepsEnvelopes)
	case kind == "zorvane-checkpoint" && (strings.HasPrefix(value, "1 ") || strings.HasPrefix(value, "2 ")):
		c.runID = value[len("1 "):]
	default:
		err = errors.New("unknown record type or version")
	}
	return err
}

// truncateChunks forgets the chunks from index on, with their acknowledgements: if their events return, they are new.
func (c *checkpoint) truncateChunks(index int) {
	for _, record := range c.chunks[index:] {
		delete(c.isStored, record.digest)
	}
	c.chunks = c.chunks[:index]
}

// resetRecords starts a new run, with new idempotency keys.
func (c *checkpoint) resetRecords() error {
	c.runID, c.version, c.syntax, c.chunks, c.isStored = rand.Text(), FileVersion{}, syntax{}, nil, nil
	maps.DeleteFunc(c.startTimes, func(_ string, seconds int64) bool { return time.Since(time.Unix(seconds, 0)) > checkpointLifetime })
	lines := fmt.Appendf(nil, headerFormat, c.runID)
	for digest, seconds := range c.startTimes {
		lines = fmt.Appendf(lines, startFormat, digest, seconds)
	}
	c.writeErr = c.truncateFile(0)
	return c.appendLine("%s", lines)
}

// reserveStart reports whether a file whose first chunk has digest cannot repeat a key of an earlier file at its path, whatever
// its run ID. It then records digest.
func (c *checkpoint) reserveStart(digest string) bool {
	if _, isUsed := c.startTimes[digest]; isUsed || len(c.startTimes) >= maxStartCount {
		return false
	}
	_ = c.appendLine(startFormat, digest, time.Now().Unix()) // The next write returns writeErr.
	return true
}

// isLateRetry reports whether record has no acknowledgement, and the cluster may have stored it and forgotten its key.
func (c *checkpoint) isLateRetry(record chunkRecord) bool {
	return !c.isStored[record.digest] && time.Since(time.Unix(record.attemptTime, 0)) > defaultDeduplicationWindow
}

func (c *checkpoint) recordVersion(version FileVersion) error {
	if c.version == version {
		return nil
	}
	c.version = version
	return c.appendLine(fileFormat, version.Inode, version.BirthTime, version.ModificationTime, version.Size)
}

func (c *checkpoint) recordSyntax(used syntax) error {
	if c.syntax == used {
		return nil
	}
	c.syntax = used
	return c.appendLine(syntaxFormat, used.format, used.isDetected, used.keepsEnvelopes)
}

func (c *checkpoint) recordRunID(runID string) {
	if c.runID != runID {
		c.runID = runID
		_ = c.appendLine(runFormat, runID) // The next write returns writeErr.
	}
}

// recordEventHashes adds the hashes of the events of added, which has digest.
func (c *checkpoint) recordEventHashes(digest string, added *chunk) {
	_ = c.appendLine(eventHashesFormat, digest, encodeEventHashes(added, len(added.events))) // The next write returns writeErr.
}

// joinEventHashes returns the hashes of the first recorded events, up to a chunk that has none.
func (c *checkpoint) joinEventHashes() string {
	var joined strings.Builder
	for _, record := range c.chunks {
		if c.eventHashes[record.digest] == "" {
			break
		}
		joined.WriteString(c.eventHashes[record.digest])
	}
	return joined.String()
}

// getEventCount returns the number of events that an earlier run put in the chunk at index, or 0.
func (c *checkpoint) getEventCount(index int) int {
	if index < len(c.chunks) {
		return c.chunks[index].eventCount
	}
	return 0
}

// recordChunk makes the chunk at index durable, and returns its idempotency key, also with an error. If an earlier run had another
// chunk there, its later chunks are forgotten, and their keys are never used again.
func (c *checkpoint) recordChunk(index int, record chunkRecord) (key string, err error) {
	if index < len(c.chunks) {
		if c.chunks[index].digest == record.digest {
			return c.chunks[index].runID + "-" + record.digest, nil
		}
		c.truncateChunks(index)
		c.recordRunID(rand.Text())
	}
	if record.attemptTime != 0 {
		_ = c.appendLine(timeFormat, record.attemptTime) // syncFile returns writeErr.
	}
	c.appendChunk(index, record)
	return c.runID + "-" + record.digest, c.syncFile()
}

func (c *checkpoint) appendChunk(index int, record chunkRecord) {
	_ = c.appendLine(chunkFormat, index, record.eventCount, record.digest, strings.TrimSuffix(" "+record.samples, " ")) // syncFile returns writeErr.
}

// copyStoredChunks adds acknowledged records to an empty checkpoint.
func (c *checkpoint) copyStoredChunks(records []chunkRecord) {
	for index, record := range records {
		c.appendChunk(index, record)
		_ = c.recordStored(record.digest) // The next write returns writeErr.
	}
}

func (c *checkpoint) recordStored(digest string) error {
	return c.appendLine(acknowledgmentFormat, digest)
}

// truncateFile also moves the write position. With O_APPEND instead, Windows would refuse to truncate.
func (c *checkpoint) truncateFile(size int) error {
	_, err := c.file.Seek(int64(size), io.SeekStart)
	return errors.Join(err, c.file.Truncate(int64(size)))
}

func (c *checkpoint) appendLine(format string, arguments ...any) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.file != nil && c.writeErr == nil {
		_, c.writeErr = fmt.Fprintf(c.file, format, arguments...)
	}
	return c.writeErr
}

func (c *checkpoint) syncFile() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.file != nil && c.writeErr == nil {
		c.writeErr = c.file.Sync()
	}
	return c.writeErr
}

func (c *checkpoint) close(mustDelete bool) error {
	if c.file == nil {
		return nil
	}
	if mustDelete {
		return deleteAndClose(c.file)
	}
	return c.file.Close()
}
