package server

import (
	"context"
	"errors"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore/recovery"
)

// offlineDatabase is a database file that no server has open.
type offlineDatabase struct {
	backend backend.Backend
	store   mvcc.KV
}

// openOfflineDatabase also ends the file's leases and alarms.
func openOfflineDatabase(logger *zap.Logger, path string) offlineDatabase {
	database := backend.NewDefaultBackend(logger, path)
	transaction := database.BatchTx()
	transaction.LockOutsideApply()
	for _, bucket := range []backend.Bucket{schema.Lease, schema.Alarm} {
		transaction.UnsafeDeleteBucket(bucket)
		transaction.UnsafeCreateBucket(bucket)
	}
	transaction.Unlock()
	return offlineDatabase{backend: database, store: mvcc.NewStore(logger, database, &lease.FakeLessor{}, mvcc.StoreConfig{})}
}

// update runs one transaction. It consumes a revision if edit writes.
func (d offlineDatabase) update(edit func(recovery.OfflineStore) error) error {
	write := d.store.Write(traceutil.TODO())
	defer write.End()
	return edit(offlineTransaction{write})
}

// discardHistory shrinks the file to its current keys. The history of a long change log can exceed a member's quota.
func (d offlineDatabase) discardHistory() error {
	done, err := d.store.Compact(traceutil.TODO(), d.store.Rev())
	if err != nil {
		return err
	}
	<-done
	return d.backend.Defrag()
}

// raiseRestoreGeneration moves a lower revision into restoreGeneration, with an empty record, as etcd's restore does. REQUIRES: only close follows.
func (d offlineDatabase) raiseRestoreGeneration(restoreGeneration int64) {
	revision := d.store.Rev()
	if increase := restoreGeneration - clusterview.GetRestoreGeneration(revision); increase > 0 {
		transaction := d.backend.BatchTx()
		transaction.LockOutsideApply()
		defer transaction.Unlock()
		transaction.UnsafePut(schema.Key, mvcc.RevToBytes(mvcc.Revision{Main: revision + increase*clusterview.RestoreRevisionBump}, mvcc.NewRevBytes()), []byte{})
	}
}

func (d offlineDatabase) close() error {
	d.store.Commit()
	return errors.Join(d.store.Close(), d.backend.Close())
}

// offlineTransaction implements recovery.OfflineStore.
type offlineTransaction struct {
	write mvcc.TxnWrite
}

func (t offlineTransaction) Get(key string) (*mvccpb.KeyValue, error) {
	result, err := t.write.Range(context.Background(), []byte(key), nil, mvcc.RangeOptions{})
	if err != nil || len(result.KVs) == 0 {
		return nil, err
	}
	return result.KVs[0], nil
}

func (t offlineTransaction) DeleteRange(start, end string) {
	t.write.DeleteRange([]byte(start), []byte(end))
}

func (t offlineTransaction) Put(key, value string) {
	t.write.Put([]byte(key), []byte(value), lease.NoLease)
}
