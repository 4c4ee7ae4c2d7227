package upload

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"
)

const (
	checkpointExtension = ".checkpoint"
	// checkpointLifetime is how long after its last use a checkpoint is deleted.
	checkpointLifetime = 30 * 24 * time.Hour

	headerFormat         = "zorvane-checkpoint 1 %s\n"
	chunkFormat          = "chunk %d %d %s%s\n"
	acknowledgmentFormat = "stored %s\n"
	inodeFormat          = "inode %d\n"
)

// chunkRecord describes a chunk that some run may have sent.
type chunkRecord struct {
	eventCount int
	// digest covers the chunk and everything before it, so equal chunks of one input have different digests.
	digest string
	// samples is the result of encodeSamples. It is empty for a pipe.
	samples string
}

// checkpoint is an append-only log of one input's chunks (docs/formats/checkpoint.md).
//
// Invariant: a chunk's record is durable before its first attempt, so a rerun cuts the input at the same events and uses the
// same idempotency key. Acknowledgements are not synced: without one, the chunk is sent again and deduplicated.
type checkpoint struct {
	// runID is the first part of every idempotency key.
	runID string
	// inode is that of the file that the chunks came from. 0 matches any file.
	inode uint64
	// chunks and isStored hold what earlier runs recorded. They are read only by the goroutine that cuts chunks.
	chunks   []chunkRecord
	isStored map[string]bool

	mutex sync.Mutex
	// file is nil if no checkpoint can be kept.
	file *os.File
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
		return nil, fmt.Errorf("another process holds %s: %w", path, err)
	}
	// The previous holder may have deleted the file between this process's open and its lock.
	if _, err := os.Stat(path); err != nil {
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
	c = &checkpoint{runID: newRunID, isStored: map[string]bool{}, file: file}
	if err := c.parse(string(contents)); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if err := errors.Join(c.truncateFile(len(contents)), os.Chtimes(path, time.Time{}, time.Now())); err != nil {
		return nil, err
	}
	if len(contents) == 0 {
		return c, c.appendLine(headerFormat, c.runID)
	}
	return c, nil
}

func (c *checkpoint) parse(contents string) error {
	for line := range strings.Lines(contents) {
		var index int
		var record chunkRecord
		if _, err := fmt.Sscanf(line, acknowledgmentFormat, &record.digest); err == nil {
			c.isStored[record.digest] = true
		} else if count, _ := fmt.Sscanf(line, chunkFormat, &index, &record.eventCount, &record.digest, &record.samples); count >= 3 && uint(index) <= uint(len(c.chunks)) {
			c.chunks = append(c.chunks[:index], record)
		} else if _, err := fmt.Sscanf(line, inodeFormat, &c.inode); err == nil {
			continue
		} else if _, err := fmt.Sscanf(line, headerFormat, &c.runID); err != nil {
			return fmt.Errorf("unknown record %.100q", line)
		}
	}
	return nil
}

// bindToInode starts a new run, with new idempotency keys, unless the file at inode continues the recorded chunks.
func (c *checkpoint) bindToInode(inode uint64, isContinuation bool) error {
	if !isContinuation {
		c.runID, c.inode, c.chunks, c.isStored = rand.Text(), 0, nil, nil
		if err := c.truncateFile(0); err != nil {
			return err
		}
		if err := c.appendLine(headerFormat, c.runID); err != nil {
			return err
		}
	}
	return c.recordInode(inode)
}

func (c *checkpoint) recordInode(inode uint64) error {
	if c.inode == inode {
		return nil
	}
	c.inode = inode
	return c.appendLine(inodeFormat, inode)
}

// getEventCount returns the number of events that an earlier run put in the chunk at index, or 0.
func (c *checkpoint) getEventCount(index int) int {
	if index < len(c.chunks) {
		return c.chunks[index].eventCount
	}
	return 0
}

// recordChunk makes the chunk at index durable. If an earlier run had another chunk there, its later chunks are forgotten.
func (c *checkpoint) recordChunk(index int, record chunkRecord) error {
	if index < len(c.chunks) {
		if c.chunks[index].digest == record.digest {
			return nil
		}
		c.chunks = c.chunks[:index]
	}
	if err := c.appendLine(chunkFormat, index, record.eventCount, record.digest, strings.TrimSuffix(" "+record.samples, " ")); err != nil || c.file == nil {
		return err
	}
	return c.file.Sync()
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
	if c.file == nil {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, err := fmt.Fprintf(c.file, format, arguments...)
	return err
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

// deleteExpiredCheckpoints ignores errors: a checkpoint that stays costs only its disk space.
func deleteExpiredCheckpoints(directory string) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && filepath.Ext(entry.Name()) == checkpointExtension && time.Since(info.ModTime()) > checkpointLifetime {
			_ = os.Remove(filepath.Join(directory, entry.Name()))
		}
	}
}
