package metastore

import (
	"context"
	"slices"
	"strconv"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/etcdclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/metadata/metastore/recovery"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

// GarbageRecord lists the objects whose entries one swap deleted. A snapshot names one of them only if it is at least
// that object's AddedRevision and less than Revision.
type GarbageRecord struct {
	// BaseRevision is that of the swap. It is unique, so it identifies the record.
	BaseRevision int64
	// Revision is the revision of the swap.
	Revision int64
	Objects  []packmeta.ReplacedObject
	// Tenants is nil if the swap preceded cluster version 3, or was not the controller's.
	Tenants *packmeta.GarbageTenants
}

// IsInBackup reports whether one of backups may name replaced, which is an object of r.
func (r GarbageRecord) IsInBackup(replaced packmeta.ReplacedObject, backups []recovery.Backup) bool {
	return slices.ContainsFunc(backups, func(backup recovery.Backup) bool {
		return backup.StartRevision < r.Revision && (!backup.IsComplete || replaced.AddedRevision <= backup.EndRevision)
	})
}

// ListBackupPacks returns the objects of records that one of backups may name, by name.
func ListBackupPacks(records []GarbageRecord, backups []recovery.Backup) map[string]packmeta.ReplacedObject {
	packs := map[string]packmeta.ReplacedObject{}
	for _, record := range records {
		for _, replaced := range record.Objects {
			if record.IsInBackup(replaced, backups) {
				packs[replaced.Object] = replaced
			}
		}
	}
	return packs
}

// ListGarbage is a linearizable read of the garbage records, oldest first.
func (c EntryStore) ListGarbage(ctx context.Context) ([]GarbageRecord, error) {
	records, _, err := etcdclient.ListValues(ctx, c.etcd, schema.GarbagePrefix, func(stored *mvccpb.KeyValue) (record GarbageRecord, err error) {
		record.Revision = stored.CreateRevision
		if record.BaseRevision, err = strconv.ParseInt(string(stored.Key[len(schema.GarbagePrefix):]), 16, 64); err == nil {
			record.Objects, record.Tenants, err = packmeta.DecodeReplacedObjects(stored.Value)
		}
		if err != nil {
			return record, schema.NewDecodeError(stored, err)
		}
		return record, nil
	})
	return records, err
}

// DeleteGarbage deletes records, which must be fewer than MaxTransactionOperations. Objects that remain of them become orphans.
func (l *Leadership) DeleteGarbage(ctx context.Context, records []GarbageRecord) error {
	_, err := l.updateKeys(ctx, nil, func(etcdclient.ReadSet) ([]clientv3.Op, error) {
		deletes := make([]clientv3.Op, len(records))
		for index, record := range records {
			deletes[index] = clientv3.OpDelete(schema.FormatGarbageKey(record.BaseRevision))
		}
		return deletes, nil
	})
	return err
}
