package server

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/etcdutl/v3/snapshot"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"github.com/zorvane/zorvane/internal/metastore"
)

// RestoreRevisionBump is added to the revision of a restored backup. It exceeds two years of 1,000 writes per second, so
// snapshots, incarnations and upload leases that were issued after the backup are not issued again.
const RestoreRevisionBump = 1 << 36

// computeOrigin returns what this member would create a cluster from. Members compare it, and it seeds the cluster ID.
func computeOrigin(config Config) (origin string, err error) {
	if config.Bootstrap {
		return bootstrapOrigin, nil
	}
	if config.Restore == "" {
		return "", nil
	}
	file, err := os.Open(config.Restore)
	if err != nil {
		return "", fmt.Errorf("open --restore file: %w", err)
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	hash := sha256.New()
	_, err = io.Copy(hash, file)
	return fmt.Sprintf("sha256:%x", hash.Sum(nil)), err
}

// restore fills the empty disk from the backup file. Every member does the same, so the result must be deterministic.
func (m *member) restore(plan startPlan) error {
	staging := m.disk.directory + ".restoring"
	if err := os.RemoveAll(staging); err != nil {
		return err
	}
	err := snapshot.NewV3(m.disk.logger).Restore(snapshot.RestoreConfig{
		SnapshotPath:        m.config.Restore,
		Name:                m.name,
		OutputDataDir:       staging,
		PeerURLs:            []string{m.peerURL},
		InitialCluster:      plan.formatInitialCluster(),
		InitialClusterToken: m.origin,
		SkipHashCheck:       filepath.Base(m.config.Restore) == "db", // A surviving member's database has no hash.
		RevisionBump:        RestoreRevisionBump,
		MarkCompacted:       true,
	})
	if err != nil {
		return err
	}
	if err := m.editRestoredDatabase(datadir.ToBackendFileName(staging)); err != nil {
		return err
	}
	if err := os.Rename(staging, m.disk.directory); err != nil {
		return err
	}
	parent, err := fileutil.OpenDir(filepath.Dir(staging))
	if err != nil {
		return err
	}
	return errors.Join(parent.Sync(), parent.Close())
}

// editRestoredDatabase ends all leases and alarms, and applies metastore.PrepareRestoredKeys, before any client sees it.
func (m *member) editRestoredDatabase(path string) (err error) {
	database := backend.NewDefaultBackend(m.disk.logger, path)
	transaction := database.BatchTx()
	transaction.LockOutsideApply()
	for _, bucket := range []backend.Bucket{schema.Lease, schema.Alarm} {
		transaction.UnsafeDeleteBucket(bucket)
		transaction.UnsafeCreateBucket(bucket)
	}
	transaction.Unlock()
	store := mvcc.NewStore(m.disk.logger, database, &lease.FakeLessor{}, mvcc.StoreConfig{})
	write := store.Write(traceutil.TODO())
	err = metastore.PrepareRestoredKeys(offlineStore{write})
	write.End()
	store.Commit()
	return errors.Join(err, store.Close(), database.Close())
}

// offlineStore implements metastore.OfflineStore.
type offlineStore struct {
	write mvcc.TxnWrite
}

func (s offlineStore) GetRange(start, end string) ([]*mvccpb.KeyValue, error) {
	result, err := s.write.Range(context.Background(), []byte(start), []byte(end), mvcc.RangeOptions{})
	if err != nil {
		return nil, err
	}
	return result.KVs, nil
}

func (s offlineStore) DeleteRange(start, end string) {
	s.write.DeleteRange([]byte(start), []byte(end))
}

func (s offlineStore) Put(key, value string) {
	s.write.Put([]byte(key), []byte(value), lease.NoLease)
}
