package server

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/maphash"
	"iter"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"github.com/zorvane/zorvane/internal/platform/crc32c"
)

const (
	// hashChunkSize is the number of revisions that are read at once.
	hashChunkSize = 4096
	// emptyRevision is that of a new store. Every later one has a record.
	emptyRevision = 1
)

var errDatabaseReplaced = errors.New("a snapshot from the leader has replaced the database")

// hashKeys hashes the keys as of the last compaction, and the history from there to revision. The result does not depend on
// how far the compaction's deletions have got.
//
// etcd's HashByRev blocks the member's writes while it runs. With millions of keys that is longer than a lease.
func hashKeys(ctx context.Context, store mvcc.KV, getDatabase func() backend.Backend, revision int64) (*hashResponse, error) {
	currentRevision := store.Rev()
	database := getDatabase()
	transaction := database.ConcurrentReadTx()
	defer transaction.RUnlock()
	if getDatabase() != database {
		return nil, errDatabaseReplaced
	}
	compactRevision, _ := mvcc.UnsafeReadScheduledCompact(transaction)
	if revision < compactRevision || revision > currentRevision {
		return nil, fmt.Errorf("revision is %d: expected %d to %d", revision, compactRevision, currentRevision)
	}
	response := &hashResponse{CompactRevision: compactRevision}
	// newestChecksums maps the hash of a key to the checksum of its newest version so far, up to compactRevision.
	newestChecksums, seed := map[uint64]uint32{}, maphash.MakeSeed()
	var keyValue mvccpb.KeyValue
	var record []byte
	var lastKey []byte
	for key, value := range iterateRecords(ctx, transaction, revision) {
		lastKey = key
		record = append(append(record[:0], key...), value...)
		checksum := crc32c.Checksum(record)
		// A value that does not decode counts as history, so it changes the hash.
		if proto.Unmarshal(value, &keyValue) == nil && len(key) >= 8 && int64(binary.BigEndian.Uint64(key)) <= compactRevision {
			if mvcc.IsTombstone(key) {
				checksum = 0
			}
			keyHash := maphash.Bytes(seed, keyValue.Key)
			response.Hash -= newestChecksums[keyHash]
			newestChecksums[keyHash] = checksum
		}
		response.Hash += checksum
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if revision > max(compactRevision, emptyRevision) && !bytes.HasPrefix(lastKey, encodeRevision(revision)) {
		return nil, errDatabaseReplaced // etcd gives the new one to store first.
	}
	return response, nil
}

// iterateRecords yields each record up to lastRevision once, in order, until ctx ends.
//
// A range returns the committed records and then the buffered ones. With a limit it would skip records between the two, so chunks are
// bounded by revision. Until the first write after a commit, both parts can have the same records.
func iterateRecords(ctx context.Context, transaction backend.ReadTx, lastRevision int64) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		var lastKey []byte
		for start, width := int64(0), int64(hashChunkSize); start <= lastRevision && ctx.Err() == nil; {
			startKey, endKey := encodeRevision(start), encodeRevision(min(start+width, lastRevision+1))
			// Compactions and restores leave gaps, which an exponential search crosses.
			if keys, _ := transaction.UnsafeRange(schema.Key, startKey, endKey, 1); len(keys) == 0 {
				start, width = start+width, 2*width
				continue
			} else if width > hashChunkSize {
				width /= 2
				continue
			}
			keys, values := transaction.UnsafeRange(schema.Key, startKey, endKey, 0)
			for index, key := range keys {
				if bytes.Compare(key, lastKey) > 0 {
					if lastKey = key; !yield(key, values[index]) {
						return
					}
				}
			}
			start += width
		}
	}
}

// encodeRevision returns the prefix of the keys of a revision's records.
func encodeRevision(revision int64) []byte {
	return binary.BigEndian.AppendUint64(nil, uint64(revision))
}
