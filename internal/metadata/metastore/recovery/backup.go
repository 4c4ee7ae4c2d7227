package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/etcdclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
)

// Backup is the record of a backup that is retained or in progress.
//
// Invariant: the record is created before the snapshot is taken, completed after it, and deleted after the backup's
// objects. So garbage collection, which keeps every object that had an entry between StartRevision and EndRevision,
// never breaks a backup.
type Backup struct {
	Name string `json:"name"`
	// Time is the start of the backup by its creator's clock. It only schedules backups.
	Time time.Time `json:"time"`
	// IsComplete is true once the backup can be restored.
	IsComplete bool `json:"complete"`
	// IsScheduled is true if the controller took the backup. The records of the first release lack it.
	IsScheduled bool `json:"scheduled,omitempty"`
	// StartRevision and EndRevision bound the revision of the snapshot. EndRevision is 0 until the backup is complete.
	StartRevision int64 `json:"start_revision,omitempty"`
	EndRevision   int64 `json:"end_revision,omitempty"`
}

// IsContinuedBy reports whether b is complete and log has the changes after it.
func (b Backup) IsContinuedBy(log LogState) bool {
	return b.IsComplete && b.StartRevision > log.StartRevision
}

func decodeBackup(stored *mvccpb.KeyValue) (Backup, error) {
	backup, err := schema.DecodeValue[Backup](stored)
	if backup.StartRevision = stored.CreateRevision; backup.IsComplete {
		backup.EndRevision = stored.ModRevision
	}
	return backup, err
}

// ListBackups is a linearizable read of the backups that are retained or in progress, oldest first.
func (c Store) ListBackups(ctx context.Context) ([]Backup, error) {
	backups, _, err := etcdclient.ListValues(ctx, c.etcd, schema.BackupPrefix, decodeBackup)
	slices.SortFunc(backups, func(a, b Backup) int { return cmp.Compare(a.StartRevision, b.StartRevision) })
	return backups, err
}

// IsRevisionBackedUp reports whether the store's records show that a backup or the change log has revision, or that it precedes a restore.
func (c Store) IsRevisionBackedUp(ctx context.Context, revision int64) (bool, error) {
	if revision == 0 {
		return true, nil
	}
	log, err := c.ReadLogStatus(ctx)
	if err != nil {
		return false, err
	}
	backups, err := c.ListBackups(ctx)
	return clusterview.IsRestoredBetween(revision, log.StoreRevision) || slices.ContainsFunc(backups, func(b Backup) bool {
		return b.IsComplete && revision < b.StartRevision || b.IsContinuedBy(log.LogState) && revision <= log.Revision
	}), err
}

// BeginBackup records a backup in progress under a new name.
func (c Store) BeginBackup(ctx context.Context, backup Backup) error {
	key := schema.BackupPrefix + backup.Name
	_, err := c.etcd.UpdateKeys(ctx, []string{key}, func(current etcdclient.ReadSet) ([]clientv3.Op, error) {
		return current.PlanPut(key, schema.EncodeValue(backup)), nil
	})
	return err
}

// CompleteBackup marks a backup as complete. It fails if the record was deleted, since objects may then be gone.
func (c Store) CompleteBackup(ctx context.Context, name string) error {
	key := schema.BackupPrefix + name
	_, err := c.etcd.UpdateKeys(ctx, []string{key}, func(current etcdclient.ReadSet) ([]clientv3.Op, error) {
		if current[key] == nil {
			return nil, metaapi.NewNotFoundError("backup", name)
		}
		backup, err := schema.DecodeValue[Backup](current[key])
		backup.IsComplete = true
		return current.PlanPut(key, schema.EncodeValue(backup)), err
	})
	return err
}

// DeleteBackup deletes the record of a backup, if it exists.
func (c Store) DeleteBackup(ctx context.Context, name string) error {
	_, err := c.etcd.DeleteKey(ctx, schema.BackupPrefix+name)
	return err
}

// WriteSnapshot writes a copy of the whole database, in etcd's snapshot format, that includes every finished write.
func (c Store) WriteSnapshot(ctx context.Context, output io.Writer) error {
	// The read brings a member up to date, because a snapshot is taken from its local state.
	e, err := etcdclient.CallWithFailover(ctx, c.etcd, func(ctx context.Context, e *etcdclient.Endpoint) (*etcdclient.Endpoint, error) {
		_, err := e.KV.Get(ctx, schema.RootPrefix)
		return e, err
	})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := pb.NewMaintenanceClient(e.Connection).Snapshot(ctx, &pb.SnapshotRequest{})
	for err == nil {
		var chunk *pb.SnapshotResponse
		if chunk, err = stream.Recv(); err == nil {
			if _, err := output.Write(chunk.Blob); err != nil {
				return fmt.Errorf("write snapshot: %w", err)
			}
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return etcdclient.NewUnavailableError(ctx, e, err)
}
