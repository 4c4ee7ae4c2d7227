package server

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/etcdutl/v3/snapshot"
	"go.etcd.io/etcd/server/v3/storage/datadir"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore/recovery"
)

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
		RevisionBump:        clusterview.RestoreRevisionBump,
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

// editRestoredDatabase ends all leases and alarms, and applies recovery.PrepareRestoredKeys, before any client can read it.
func (m *member) editRestoredDatabase(path string) error {
	database := openOfflineDatabase(m.disk.logger, path)
	revision := database.store.Rev() - clusterview.RestoreRevisionBump
	return errors.Join(database.update(func(store recovery.OfflineStore) error { return recovery.PrepareRestoredKeys(store, revision) }), database.close())
}
