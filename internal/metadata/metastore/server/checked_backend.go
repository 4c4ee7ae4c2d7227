package server

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

// checkedBackend checks each record that etcd's store reads: for a range, a comparison in a transaction, a watch or a compaction.
// The checksums are only in memory. Those of the records that exist at the start are right if a comparison with the other members
// succeeds afterwards.
//
// Invariant: getCorruption returns an error before any read returns a wrong result. So a reply that is computed first and sent only if
// getCorruption then returns nil depends on no corrupt record.
type checkedBackend struct {
	backend.Backend
	checksums    *recordChecksums
	corruption   atomic.Pointer[error]
	onCorruption func()
}

// newCheckedBackend reads all of database. REQUIRES: no record is written meanwhile, or later except through the result.
func newCheckedBackend(database backend.Backend, onCorruption func()) *checkedBackend {
	b := &checkedBackend{Backend: database, checksums: newRecordChecksums(), onCorruption: onCorruption}
	transaction := database.ConcurrentReadTx()
	defer transaction.RUnlock()
	_ = transaction.UnsafeForEach(schema.Key, func(key, value []byte) error { // Only the visitor can fail.
		b.checksums.addRecord(key, value)
		return nil
	})
	return b
}

// getCorruption returns nil, or an error that wraps errDiverged.
func (b *checkedBackend) getCorruption() error {
	if err := b.corruption.Load(); err != nil {
		return *err
	}
	return nil
}

// checkAllRecords reads every record up to lastRevision, which the store has reached. It returns getCorruption or the error of ctx.
func (b *checkedBackend) checkAllRecords(ctx context.Context, lastRevision int64) error {
	transaction := b.ConcurrentReadTx()
	defer transaction.RUnlock()
	keys := b.checksums.listKeys(lastRevision)
	slices.SortFunc(keys, slices.Compare) // The file is then read mostly in order.
	for _, key := range keys {
		if transaction.UnsafeRange(schema.Key, key, nil, 0); ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return b.getCorruption()
}

// readRange is UnsafeRange of reader. etcd expects no error, so a read that finds corruption returns one empty record or none.
func (b *checkedBackend) readRange(reader backend.UnsafeReader, removals *removalBatch, bucket backend.Bucket, startKey, endKey []byte, limit int64) (keys, values [][]byte) {
	keys, values = reader.UnsafeRange(bucket, startKey, endKey, limit)
	if bucket.ID() != schema.Key.ID() {
		return keys, values
	}
	err := b.checksums.checkRecords(keys, values, removals)
	if err == nil && limit == 0 {
		err = b.checksums.checkNoneMissing(keys, startKey, endKey)
	}
	if err == nil {
		return keys, values
	}
	b.corruption.CompareAndSwap(nil, new(fmt.Errorf("%w: %w", errDiverged, err)))
	b.onCorruption()
	if endKey == nil {
		return [][]byte{startKey}, [][]byte{nil}
	}
	return nil, nil
}

func (b *checkedBackend) ReadTx() backend.ReadTx {
	removals := b.checksums.getRemovalBatch()
	return &checkedReadTransaction{ReadTx: b.Backend.ReadTx(), backend: b, removals: removals}
}

func (b *checkedBackend) ConcurrentReadTx() backend.ReadTx {
	removals := b.checksums.getRemovalBatch()
	return &checkedReadTransaction{ReadTx: b.Backend.ConcurrentReadTx(), backend: b, removals: removals}
}

func (b *checkedBackend) BatchTx() backend.BatchTx {
	return &checkedBatchTransaction{BatchTx: b.Backend.BatchTx(), backend: b}
}

type checkedReadTransaction struct {
	backend.ReadTx
	backend  *checkedBackend
	removals *removalBatch
}

func (t *checkedReadTransaction) UnsafeRange(bucket backend.Bucket, startKey, endKey []byte, limit int64) (keys, values [][]byte) {
	return t.backend.readRange(t.ReadTx, t.removals, bucket, startKey, endKey, limit)
}

// checkedBatchTransaction serves one holder of the lock of the database's only write transaction.
type checkedBatchTransaction struct {
	backend.BatchTx
	backend     *checkedBackend
	hasRemovals bool
}

func (t *checkedBatchTransaction) UnsafeRange(bucket backend.Bucket, startKey, endKey []byte, limit int64) (keys, values [][]byte) {
	return t.backend.readRange(t.BatchTx, nil, bucket, startKey, endKey, limit)
}

// UnsafeSeqPut is the only call with which etcd's store adds a record.
func (t *checkedBatchTransaction) UnsafeSeqPut(bucket backend.Bucket, key, value []byte) {
	if bucket.ID() == schema.Key.ID() {
		t.backend.checksums.addRecord(key, value)
	}
	t.BatchTx.UnsafeSeqPut(bucket, key, value)
}

func (t *checkedBatchTransaction) UnsafeDelete(bucket backend.Bucket, key []byte) {
	if bucket.ID() == schema.Key.ID() {
		t.backend.checksums.removeRecord(key)
		t.hasRemovals = true
	}
	t.BatchTx.UnsafeDelete(bucket, key)
}

// Unlock relies on etcd to commit at once after a deletion.
func (t *checkedBatchTransaction) Unlock() {
	if t.BatchTx.Unlock(); t.hasRemovals {
		t.backend.checksums.startRemovalBatch()
	}
}
