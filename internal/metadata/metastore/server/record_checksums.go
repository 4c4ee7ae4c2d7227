package server

import (
	"encoding/binary"
	"fmt"
	"sync"

	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"github.com/zorvane/zorvane/internal/platform/crc32c"
)

// recordKeySize is that of the database key of a put. The key of a deletion has tombstoneMark after it.
const (
	recordKeySize = 17
	tombstoneMark = 't'
)

// recordChecksums has a checksum of each record in etcd's bucket of keys. A record is one version of a key: its name, value,
// revisions and lease. It is safe for concurrent use.
type recordChecksums struct {
	mutex sync.RWMutex // guards the fields, and those of each removalBatch
	live  map[mvcc.Revision]recordChecksum
	// removals is the batch that receives the next removal.
	removals *removalBatch
}

type recordChecksum struct {
	checksum    uint32
	isTombstone bool
}

// removalBatch has the records that one transaction of a compaction deletes. A reader that began earlier still sees them, and
// reaches them from the batch that was current then. The garbage collector frees a batch after the last such reader.
type removalBatch struct {
	records map[mvcc.Revision]recordChecksum
	next    *removalBatch
}

func newRecordChecksums() *recordChecksums {
	return &recordChecksums{live: map[mvcc.Revision]recordChecksum{}, removals: newRemovalBatch()}
}

func newRemovalBatch() *removalBatch {
	return &removalBatch{records: map[mvcc.Revision]recordChecksum{}}
}

// parseRecordKey is mvcc.BytesToRev without its panics. A missing part is 0.
func parseRecordKey(key []byte) mvcc.Revision {
	var padded [recordKeySize]byte
	copy(padded[:], key)
	return mvcc.Revision{Main: int64(binary.BigEndian.Uint64(padded[:])), Sub: int64(binary.BigEndian.Uint64(padded[9:]))}
}

func computeRecordChecksum(key, value []byte) recordChecksum {
	return recordChecksum{checksum: crc32c.Update(crc32c.Checksum(key), value), isTombstone: len(key) > recordKeySize}
}

func (c *recordChecksums) addRecord(key, value []byte) {
	checksum := computeRecordChecksum(key, value)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.live[parseRecordKey(key)] = checksum
}

func (c *recordChecksums) removeRecord(key []byte) {
	revision := parseRecordKey(key)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.removals.records[revision] = c.live[revision]
	delete(c.live, revision)
}

// startRemovalBatch is called once no new reader can see the records that were removed so far.
func (c *recordChecksums) startRemovalBatch() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.removals.next = newRemovalBatch()
	c.removals = c.removals.next
}

func (c *recordChecksums) getRemovalBatch() *removalBatch {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.removals
}

// listKeys returns the database keys of the records up to lastRevision.
func (c *recordChecksums) listKeys(lastRevision int64) (keys [][]byte) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for revision, record := range c.live {
		if revision.Main > lastRevision {
			continue
		}
		key := mvcc.RevToBytes(revision, mvcc.NewRevBytes())
		if record.isTombstone {
			key = append(key, tombstoneMark)
		}
		keys = append(keys, key)
	}
	return keys
}

// checkRecords returns an error unless each of the records is as it was written. removals was current before their reader began.
func (c *recordChecksums) checkRecords(keys, values [][]byte, removals *removalBatch) error {
	for index, key := range keys {
		if actual, expected := computeRecordChecksum(key, values[index]), c.findChecksum(parseRecordKey(key), removals); actual != expected {
			return fmt.Errorf("record %.18x has checksum %08x: expected %08x", key, actual.checksum, expected.checksum)
		}
	}
	return nil
}

// findChecksum returns the zero value for an unknown record.
func (c *recordChecksums) findChecksum(revision mvcc.Revision, removals *removalBatch) recordChecksum {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	record, isFound := c.live[revision]
	for ; !isFound && removals != nil; removals = removals.next {
		record, isFound = removals.records[revision]
	}
	return record
}

// checkNoneMissing returns an error if keys, the result of a read without a limit, lacks the record at startKey or the successor of
// one of its records. A corrupt database key hides the records after it. A nil endKey selects only startKey.
// REQUIRES: the reader can see every record of the range.
func (c *recordChecksums) checkNoneMissing(keys [][]byte, startKey, endKey []byte) error {
	if endKey == nil && len(keys) > 0 {
		return nil
	}
	start := parseRecordKey(startKey)
	isRead, expected := make(map[mvcc.Revision]bool, len(keys)), []mvcc.Revision{start}
	if endKey != nil { // A range can start at a revision that has no record.
		expected = append(expected, mvcc.Revision{Main: start.Main + 1})
	}
	for _, key := range keys {
		revision := parseRecordKey(key)
		isRead[revision], expected = true, append(expected, mvcc.Revision{Main: revision.Main, Sub: revision.Sub + 1}, mvcc.Revision{Main: revision.Main + 1})
	}
	for _, revision := range expected {
		if isInRange := endKey == nil || parseRecordKey(endKey).GreaterThan(revision); isInRange && !isRead[revision] && c.findChecksum(revision, nil) != (recordChecksum{}) {
			return fmt.Errorf("the record of revision %v is missing", revision)
		}
	}
	return nil
}
