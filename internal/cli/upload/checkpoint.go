package upload

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"

	"github.com/zorvane/zorvane/internal/platform/durable"
)

const (
	checkpointVersion   = 3
	checkpointExtension = ".checkpoint"
	// maxAppendedBytes is the growth after which a checkpoint is rewritten without its acknowledged requests.
	maxAppendedBytes = 64 << 20
)

var (
	errSourceLocked = errors.New("another zorvane ingest is sending this source, so nothing was sent. Run the command again when that has ended")
	errOtherTenant  = errors.New("an earlier run sent this source to a tenant with this ID and another UID, so nothing was sent. " +
		"Use --new if that was another cluster or a deleted tenant, or --resume if only the cluster secret has changed")
)

// checkpointRecord is one line of a checkpoint (docs/formats/checkpoint.md).
type checkpointRecord struct {
	Version      int           `json:"version,omitempty"`
	Source       string        `json:"source,omitempty"`
	Sent         *prefix       `json:"sent,omitempty"`
	Previous     *prefix       `json:"previous,omitempty"`
	FirstSize    int64         `json:"first_size,omitempty"`
	Request      *savedRequest `json:"request,omitempty"`
	Acknowledged string        `json:"acknowledged,omitempty"`
}

// checkpoint is the progress of one source, in an append-only file. The zero value, for an input without a name, keeps nothing.
//
// Invariant: each event within sent is acknowledged or in unacknowledged, and no later one has been attempted. So a request is
// durable, in one record with the new sent, before its first attempt. An acknowledgement need not be: the repeat is deduplicated.
type checkpoint struct {
	path, sourceName string
	lock             *os.File
	// legacy is set if only an earlier release has sent the source.
	legacy *legacyCheckpoint

	// firstSize is the Input.Size of the first run.
	firstSize int64

	mutex sync.Mutex
	sent  prefix
	// previous is what was sent of the source that the current one has replaced. If continuesPrevious, the two are swapped in memory.
	previous          prefix
	continuesPrevious bool
	unacknowledged    []*savedRequest
	// file is nil before the first record of this run, and after a failed write.
	file          *os.File
	appendedBytes int
}

func computeDigest(prefix string, data []byte) string {
	return fmt.Sprintf("%.16x", sha256.Sum256(append([]byte(prefix), data...)))
}

// openCheckpoint locks and reads the checkpoint of a source. It fails if one exists and cannot be used, unless Config.IsNew is set.
func (u *Uploader) openCheckpoint(sourceName string) (*checkpoint, error) {
	if sourceName == "" {
		return &checkpoint{}, nil
	}
	group, suffix := u.getGroupName(u.identity.ID, "", sourceName), u.resolveTenantName()+checkpointExtension
	directory := filepath.Join(u.config.CheckpointDirectory, group)
	c := &checkpoint{path: filepath.Join(directory, suffix), sourceName: sourceName}
	err := os.MkdirAll(directory, 0o700)
	if err == nil {
		c.lock, err = os.OpenFile(c.path+".lock", os.O_RDWR|os.O_CREATE, 0o600)
	}
	if err != nil {
		return nil, fmt.Errorf("no checkpoint can be kept, so nothing was sent: %w. Name a writable --checkpoint-dir, or use a pipe", err)
	}
	if err = lockFile(c.lock); err == nil {
		err = u.loadCheckpoint(c, group, suffix)
	}
	if err != nil {
		return nil, errors.Join(err, c.lock.Close())
	}
	return c, nil
}

func (u *Uploader) loadCheckpoint(c *checkpoint, group, suffix string) error {
	entries, err := os.ReadDir(filepath.Dir(c.path))
	var paths []string
	for _, entry := range entries {
		if strings.HasSuffix(entry.Name(), checkpointExtension) {
			paths = append(paths, filepath.Join(filepath.Dir(c.path), entry.Name()))
		}
	}
	paths = slices.Concat(paths, u.legacyPaths[group], u.findVersionOnePaths(c.sourceName))
	// The name of a checkpoint of version 1 has no suffix, and covers the UID.
	isOwn := func(path string) bool {
		return strings.HasSuffix(path, suffix) || filepath.Dir(path) != filepath.Dir(c.path) && !strings.Contains(filepath.Base(path), "-")
	}
	index := slices.IndexFunc(paths, isOwn)
	switch {
	case err != nil || len(paths) == 0 || u.config.IsNew && (index < 0 || paths[index] != c.path):
		return err
	case index < 0 && !u.config.Resume:
		return errOtherTenant
	case index < 0:
		index = findNewestFile(paths)
	}
	if filepath.Dir(paths[index]) != filepath.Dir(c.path) {
		c.legacy, err = readLegacyCheckpoint(paths[index], u.config.Format)
	} else if err = c.readRecords(paths[index]); err == nil && paths[index] != c.path {
		err = c.rewriteFile()
	}
	if err != nil && !errors.Is(err, errSourceLocked) && !u.config.IsNew {
		return fmt.Errorf("the checkpoint %s cannot be continued, so nothing was sent: %w. --new stores the whole input again", paths[index], err)
	} else if u.config.IsNew {
		return nil
	}
	return err
}

func findNewestFile(paths []string) (newestIndex int) {
	var newest fs.FileInfo
	for index, path := range paths {
		if info, err := os.Stat(path); err == nil && (newest == nil || info.ModTime().After(newest.ModTime())) {
			newest, newestIndex = info, index
		}
	}
	return newestIndex
}

func (c *checkpoint) readRecords(path string) error {
	contents, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	version := 0
	for line := range bytes.Lines(contents[:bytes.LastIndexByte(contents, '\n')+1]) { // A crash can leave a partial line.
		var record checkpointRecord
		if err := json.Unmarshal(line, &record); err != nil {
			return err
		}
		version = cmp.Or(version, record.Version)
		c.applyRecord(record)
	}
	if version != checkpointVersion {
		return fmt.Errorf("its version is %d, expected %d", version, checkpointVersion)
	}
	return nil
}

func (c *checkpoint) applyRecord(record checkpointRecord) {
	if record.Sent != nil {
		c.sent, c.firstSize = *record.Sent, record.FirstSize
	}
	if record.Previous != nil {
		c.previous = *record.Previous
	}
	if record.Request != nil {
		c.unacknowledged = append(c.unacknowledged, record.Request)
	}
	c.unacknowledged = slices.DeleteFunc(c.unacknowledged, func(request *savedRequest) bool { return request.Key == record.Acknowledged })
}

// isEmpty reports whether no run has sent any of the source. REQUIRES: sendChunks has no chunk yet.
func (c *checkpoint) isEmpty() bool { return c.sent.Length == 0 && c.legacy == nil }

// selectPreviousSource makes sent that of the previous source for the rest of the run.
func (c *checkpoint) selectPreviousSource() {
	c.sent, c.previous, c.continuesPrevious = c.previous, c.sent, true
}

// toStoredForm undoes the swap of selectPreviousSource, and omits an empty previous source.
func (c *checkpoint) toStoredForm(record checkpointRecord) checkpointRecord {
	if c.continuesPrevious && record.Sent != nil {
		record.Sent, record.Previous = &c.previous, record.Sent
	} else if record.Previous != nil && record.Previous.Length == 0 {
		record.Previous = nil
	}
	return record
}

// startNewSource replaces the source, and keeps previous as the one whose end a rotated file may still have. The unacknowledged requests
// stay, since their events may exist nowhere else. REQUIRES: previous is not empty, or this run has added no record.
func (c *checkpoint) startNewSource(previous prefix) error {
	c.legacy = nil
	return c.addRecord(checkpointRecord{Sent: &prefix{}, Previous: &previous})
}

// addRecord returns once record is durable, unless it is an acknowledgement.
func (c *checkpoint) addRecord(record checkpointRecord) error {
	if c.path == "" {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if record.Sent != nil {
		record.FirstSize = c.firstSize
	}
	line, err := json.Marshal(c.toStoredForm(record))
	if c.applyRecord(record); err == nil && (c.file == nil || c.appendedBytes > maxAppendedBytes) {
		err = c.rewriteFile()
	} else if err == nil {
		c.appendedBytes += len(line)
		if _, err = c.file.Write(append(line, '\n')); err == nil && record.Acknowledged == "" {
			err = c.file.Sync()
		}
	}
	if err != nil {
		c.closeFile() // No record may follow a partial one.
		return fmt.Errorf("write the checkpoint: %w", err)
	}
	return nil
}

func (c *checkpoint) closeFile() {
	_ = c.file.Close() // The records that must be durable are synced.
	c.file, c.appendedBytes = nil, 0
}

// rewriteFile atomically replaces the file with the current state, and opens it for appending.
func (c *checkpoint) rewriteFile() error {
	c.closeFile()
	temporary, err := os.OpenFile(c.path+".tmp", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	encoder := json.NewEncoder(temporary)
	err = encoder.Encode(c.toStoredForm(checkpointRecord{Version: checkpointVersion, Source: c.sourceName, Sent: &c.sent, Previous: &c.previous, FirstSize: c.firstSize}))
	for _, request := range c.unacknowledged {
		err = cmp.Or(err, encoder.Encode(checkpointRecord{Request: request}))
	}
	if err = cmp.Or(err, temporary.Sync(), temporary.Close()); err == nil {
		err = os.Rename(temporary.Name(), c.path)
	}
	if directory := filepath.Dir(c.path); err == nil && runtime.GOOS != "windows" {
		err = cmp.Or(durable.SyncDirectory(directory), durable.SyncDirectory(filepath.Dir(directory)))
	}
	if err == nil {
		c.file, err = os.OpenFile(c.path, os.O_WRONLY|os.O_APPEND, 0)
	}
	return err
}

// close removes the acknowledged requests from the file, and releases the lock.
func (c *checkpoint) close() (err error) {
	if c.path == "" {
		return nil
	}
	if c.appendedBytes > 0 {
		err = c.rewriteFile()
	}
	c.closeFile()
	return errors.Join(err, c.lock.Close())
}
