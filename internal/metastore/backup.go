package metastore

import (
	"context"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
)

// Backup is the record of a backup that is retained or in progress.
//
// Invariant: the record is created before the snapshot is taken, and deleted after the backup's objects. So garbage
// collection, which keeps every object that had an entry between StartRevision and EndRevision, never breaks a backup.
type Backup struct {
	// Name is the common prefix of the backup's objects.
	Name string `json:"name"`
	// StartRevision is the revision that created the record. The snapshot is at least that new.
	StartRevision int64 `json:"start_revision,omitempty"`
	// EndRevision is the revision of the record's last write. If IsComplete, the snapshot is at most that new.
	EndRevision int64 `json:"end_revision,omitempty"`
	// Time is the median of the members' clocks at the start.
	Time time.Time `json:"time"`
	// IsComplete is true once the backup can be restored.
	IsComplete bool `json:"complete"`
}

func decodeBackup(stored *mvccpb.KeyValue) (Backup, error) {
	backup, err := decodeValue[Backup](stored)
	backup.StartRevision, backup.EndRevision = stored.CreateRevision, stored.ModRevision
	return backup, err
}

// ListBackups is a linearizable read of the backups that are retained or in progress, ordered by name.
func (c *Client) ListBackups(ctx context.Context) ([]Backup, error) {
	backups, _, err := listValues(ctx, c, backupPrefix, decodeBackup)
	return backups, err
}
