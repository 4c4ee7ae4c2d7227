package upload

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"time"
)

// FileVersion identifies a file and the state of its contents. A field is 0 if it is unknown. Times are in Unix nanoseconds.
type FileVersion struct {
	// Inode and BirthTime distinguish a rotated file from its successor, which may reuse the inode.
	Inode     uint64
	BirthTime int64
	// ModificationTime and Size distinguish an unchanged file from one that was written again with the same bytes.
	ModificationTime, Size int64
}

// GetFileVersion returns the version of the regular file that info describes.
func GetFileVersion(file *os.File, info os.FileInfo) FileVersion {
	return FileVersion{Inode: getInode(file), BirthTime: getBirthTime(file), ModificationTime: info.ModTime().UnixNano(), Size: info.Size()}
}

// minDistinctTimeCount is the number of times from which equal chunks on two hosts can be taken for copies.
const minDistinctTimeCount = 3

// computeFileRunID returns a run ID that repeats only with hostID, version, the path and the options.
func (r *run) computeFileRunID(hostID string, version FileVersion) string {
	if r.config.Again {
		return rand.Text()
	}
	settings := r.config.TimeSettings
	return computeDigest(fmt.Sprintf("%q %v %s %q %s %s ", hostID, version, r.config.Format, settings.FieldName, settings.Zone, settings.DateOrder), []byte(r.source.Path))
}

// selectFileRunID omits the file version, or also the host, from the run ID if first, whose events have the ascending times, is
// unlikely to recur as new events. The server then deduplicates a copy that has no checkpoint. Scheduled jobs on several hosts can
// write equal short logs with whole seconds, so those keep the host.
func (r *run) selectFileRunID(first *chunk, times []int64) {
	var secondCount, fractionCount int
	for _, nanos := range slices.Compact(slices.Clone(times)) {
		if nanos != r.requests.options.ReceiptTime.UnixNano() && hasSeconds(nanos) {
			if secondCount++; nanos%int64(time.Second) != 0 {
				fractionCount++
			}
		}
	}
	switch size := r.source.Version.Size; {
	case fractionCount >= minDistinctTimeCount, secondCount >= minDistinctTimeCount && first.isFull():
		r.checkpoint.recordRunID(r.computeFileRunID("", FileVersion{}))
	case secondCount > 0:
		r.checkpoint.recordRunID(r.computeFileRunID(r.config.HostID, FileVersion{}))
	case first.isFull() && size > 0 && len(r.checkpoint.startTimes) == 0: // A file that replaced another is new, even if it equals an unrecorded one.
		r.warn("cannot tell a rerun from new input: the file has no checkpoint, and its start has no timestamps. If this host sent an equal file " +
			"from this path within the deduplication window, only one is stored; --again stores both")
		r.checkpoint.recordRunID(r.computeFileRunID(r.config.HostID, FileVersion{Size: size}))
	default:
		r.checkpoint.recordRunID(r.computeVersionRunID())
	}
}

func (r *run) computeVersionRunID() string {
	return r.computeFileRunID(r.config.HostID, cmp.Or(r.source.archiveVersion, r.source.Version))
}

// GetHostID returns a value for Config.HostID. The boot ID of Linux distinguishes clones of a machine that have one host name.
func GetHostID() string {
	name, _ := os.Hostname()
	bootID, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return name + " " + string(bootID)
}

// loadFileCheckpoint sets r.checkpoint, and r.syntax if the file continues an earlier run. It refuses a file whose checkpoint
// exists and cannot be used, because all of its events would be stored again.
func (r *run) loadFileCheckpoint() error {
	group, runID := r.getGroupName(r.identity.ID, "", r.source.Path), r.computeVersionRunID()
	path := r.getCheckpointPath(group, computeDigest(r.identity.UID, nil))
	hasRecords, versionOneSyntax, err := r.adoptCheckpoint(group, path)
	r.needsRunID = !hasRecords && !r.config.Again
	var loaded *checkpoint
	if err == nil {
		loaded, err = openCheckpoint(path, runID, r.config.Again)
	}
	switch {
	case errors.Is(err, errCheckpointLocked):
		return errors.New("another zorvane ingest is sending this file. Nothing was sent. Run the command again when that has ended")
	case err != nil && hasRecords && !r.config.Again:
		return fmt.Errorf("the checkpoint of an earlier run cannot be used: %w. Nothing was sent. Correct that, or use --again to store the whole file again", err)
	case err != nil:
		r.warnOfCheckpointError(err)
		r.checkpoint = &checkpoint{runID: runID}
		return nil
	}
	if versionOneSyntax != (syntax{}) {
		loaded.recordRunID(rand.Text()) // That of version 1 is equal on all hosts.
		err = loaded.recordSyntax(versionOneSyntax)
	}
	if len(loaded.chunks) == 0 && loaded.runID == r.computeFileRunID(r.config.HostID, loaded.version) {
		// The run ID covers a version that had no events. A random one, as from Config.Again, stays.
		r.needsRunID = true
		loaded.recordRunID(runID)
	}
	if err == nil && len(loaded.chunks) > 0 {
		var isContinuation bool
		if isContinuation, err = r.isContinuation(loaded); err == nil && !isContinuation {
			r.needsRunID = len(loaded.startTimes) > 0 // Otherwise the keys of the earlier files are unknown.
			err = loaded.resetRecords()
		}
	}
	if errors.Is(err, errNoEvents) || isIncompleteEventError(err) {
		// The records stay, because a copy may be in progress. What is written next was not appended to the recorded events.
		truncated := loaded.version
		truncated.Inode = math.MaxUint64
		err = cmp.Or(loaded.recordVersion(truncated), err)
	}
	if err != nil {
		return errors.Join(err, loaded.close(false))
	}
	r.checkpoint = loaded
	return loaded.recordVersion(r.source.Version)
}

// adoptCheckpoint renames the file's checkpoint to path if it has a name of version 1 or, with Config.Resume, another tenant UID.
func (r *run) adoptCheckpoint(group, path string) (hasRecords bool, versionOneSyntax syntax, err error) {
	if info, err := os.Stat(path); err == nil {
		return info.Size() > 0, syntax{}, nil
	}
	entries := r.listCheckpoints(group, r.source.Path)
	index := slices.IndexFunc(entries, func(entry checkpointEntry) bool { return entry.versionOneSyntax != syntax{} })
	switch {
	case len(entries) == 0:
	case index >= 0 || r.config.Resume:
		entry := entries[max(index, 0)]
		return true, entry.versionOneSyntax, os.Rename(entry.path, path)
	case !r.config.Again:
		r.warn("the whole file is stored, although an earlier run sent it to a tenant with this name and another UID. " +
			"If only the cluster secret has changed, that repeats events; use --resume for the other files")
	}
	return false, syntax{}, nil
}

var errIncompleteLine = errors.New("the last event has no line end or no closing quote or bracket, and the file is still being written, so that event was not sent. " +
	"Run the command again when it is complete, or use --assume-complete to store it as it is")

var errUnclosedValue = errors.New("the file ends before the closing quote or bracket of the event that starts here, so nothing from this line on was sent. " +
	"Run the command again when the file is complete, or use --assume-complete to store it as it is")

// isIncompleteEventError reports whether err leaves the end of a file for a later run.
func isIncompleteEventError(err error) bool {
	return errors.Is(err, errIncompleteLine) || errors.Is(err, errUnclosedValue)
}

// isBeingWritten reports whether the file may have more bytes than were read, now or later.
func (r *run) isBeingWritten() bool {
	reader, isFile := r.source.Reader.(*truncationDetector)
	return isFile && r.isBeingWrittenAfter(reader.offset)
}

// isBeingWrittenAfter is isBeingWritten for a reader that has reached offset.
func (r *run) isBeingWrittenAfter(offset int64) bool {
	reader, isFile := r.source.Reader.(*truncationDetector)
	if !isFile || r.config.AssumeComplete {
		return false
	}
	if file, hasDescriptor := reader.file.(*os.File); hasDescriptor && isOpenForWriting(file) {
		return true
	}
	count, _ := reader.file.ReadAt(make([]byte, 1), offset) // A writer may have finished since the last read.
	return count > 0
}

// overlapBytes is how much of the previous read truncationDetector reads again.
const overlapBytes = 4 << 10

// truncationDetector reads a file, and fails if it was truncated meanwhile, even if it has grown again. Otherwise a part of a
// line, or a join of two, would become an event.
type truncationDetector struct {
	file   io.ReaderAt
	offset int64
	// overlap holds the bytes before offset.
	overlap []byte
}

func (d *truncationDetector) Read(output []byte) (int, error) {
	count, err := d.file.ReadAt(output, d.offset)
	current := make([]byte, len(d.overlap))
	currentCount, overlapErr := d.file.ReadAt(current, d.offset-int64(len(current)))
	if overlapErr != nil && !errors.Is(overlapErr, io.EOF) {
		return 0, overlapErr
	}
	if !bytes.Equal(current[:currentCount], d.overlap) {
		return 0, fmt.Errorf("the file was truncated or overwritten during the upload, so its contents after byte %d were not read", d.offset)
	}
	if count > 0 {
		d.offset, d.overlap = d.offset+int64(count), append(d.overlap[:0], output[max(count-overlapBytes, 0):count]...)
		return count, nil
	}
	return 0, err
}
