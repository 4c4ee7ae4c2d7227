package metastore

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/etcdclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/tenant"
)

// The record of a deletion has the first prefix until its events are erased, so that the controller reads no finished one.
const (
	pendingDeletionPrefix = schema.RootPrefix + "pending-deletions/"
	erasedDeletionPrefix  = schema.RootPrefix + "erased-deletions/"
)

// lastEventDeletionKey is written with each new Snapshot of a deletion. See [ClaimHorizon.DeletionRevision].
const lastEventDeletionKey = schema.RecordPrefix + "last-event-deletion"

// MaxErasedDeletions is the number of finished deletions whose records a tenant keeps.
const MaxErasedDeletions = 500

// DeletionRecord is the state of a request to delete events. Only the controller writes it.
type DeletionRecord struct {
	api.Deletion
	Tenant tenant.Ref `json:"tenant"`
	// Snapshot is the first that hid all events: the revision of the deletion's last entry.
	Snapshot int64 `json:"snapshot"`
	// IsSettled means that Snapshot covers each match that a writer has committed without knowing of the deletion.
	IsSettled bool `json:"settled,omitempty"`
	// MinTime and MaxTime bound _time inclusively, in Unix nanoseconds.
	MinTime int64 `json:"min_time"`
	MaxTime int64 `json:"max_time"`
	// CleanSnapshot is the one at which the last stage that reads the entries has ended.
	CleanSnapshot int64 `json:"clean_snapshot,omitempty"`
}

func formatDeletionDirectory(owner tenant.Ref) string {
	return fmt.Sprintf("%s/%d/", owner.ID, owner.Incarnation)
}

func formatDeletionKeys(owner tenant.Ref, id string) (pendingKey, erasedKey string) {
	suffix := formatDeletionDirectory(owner) + id
	return pendingDeletionPrefix + suffix, erasedDeletionPrefix + suffix
}

// GetDeletion is a linearizable read of one of owner's deletions.
func (c RecordStore) GetDeletion(ctx context.Context, owner tenant.Ref, id string) (DeletionRecord, error) {
	pendingKey, erasedKey := formatDeletionKeys(owner, id)
	response, err := c.etcd.ReadBatched(ctx, pendingKey, erasedKey)
	if err != nil {
		return DeletionRecord{}, err
	}
	stored := cmp.Or(etcdclient.GetFirstResult(response, 0), etcdclient.GetFirstResult(response, 1))
	if stored == nil {
		return DeletionRecord{}, metaapi.NewNotFoundError("deletion", id)
	}
	return schema.DecodeValue[DeletionRecord](stored)
}

// ListDeletions is a linearizable read of owner's deletions, newest first.
func (c RecordStore) ListDeletions(ctx context.Context, owner tenant.Ref) ([]DeletionRecord, error) {
	pendingPrefix, erasedPrefix := formatDeletionKeys(owner, "")
	reads := []clientv3.Op{clientv3.OpGet(pendingPrefix, clientv3.WithPrefix()), clientv3.OpGet(erasedPrefix, clientv3.WithPrefix())}
	response, err := c.etcd.RunTransaction(ctx, nil, reads, nil)
	if err != nil {
		return nil, err
	}
	stored := slices.Concat(response.Responses[0].GetResponseRange().Kvs, response.Responses[1].GetResponseRange().Kvs)
	records, err := schema.DecodeAll(stored, schema.DecodeValue[DeletionRecord])
	slices.SortFunc(records, func(a, b DeletionRecord) int { return cmp.Compare(b.Snapshot, a.Snapshot) })
	return records, err
}

// ListPendingDeletions is a linearizable read of all tenants' deletions that are not erased.
func (c RecordStore) ListPendingDeletions(ctx context.Context) ([]DeletionRecord, error) {
	records, _, err := etcdclient.ListValues(ctx, c.etcd, pendingDeletionPrefix, schema.DecodeValue[DeletionRecord])
	return records, err
}

// CountPendingDeletions returns the number of owner's deletions that are not erased.
func (c RecordStore) CountPendingDeletions(ctx context.Context, owner tenant.Ref) (int64, error) {
	response, err := c.etcd.ReadKeys(ctx, pendingDeletionPrefix+formatDeletionDirectory(owner), clientv3.WithPrefix(), clientv3.WithCountOnly())
	if err != nil {
		return 0, err
	}
	return response.Count, nil
}

// CreateDeletionRecord stores record unless its ID exists with the same or a later Snapshot, and with it raises
// [tenant.Tenant.DeletionSnapshot]. maxCoveredTime is at least the _time of each row that it covers in a file. It is allowed in a full store,
// since a deletion frees space.
func (l *Leadership) CreateDeletionRecord(ctx context.Context, record DeletionRecord, maxCoveredTime int64) error {
	pendingKey, erasedKey := formatDeletionKeys(record.Tenant, record.ID)
	tenantKey := schema.TenantPrefix + record.Tenant.ID
	_, err := l.updateKeys(ctx, []string{pendingKey, erasedKey, tenantKey}, func(current etcdclient.ReadSet) ([]clientv3.Op, error) {
		if stored := cmp.Or(current[pendingKey], current[erasedKey]); stored != nil {
			if previous, err := schema.DecodeValue[DeletionRecord](stored); err != nil || previous.Snapshot >= record.Snapshot {
				return nil, err
			}
		}
		if current[tenantKey] == nil {
			return nil, metaapi.NewNotFoundError("tenant", record.Tenant.ID)
		} else if owner, err := decodeTenant(current[tenantKey]); err != nil || owner.Ref() != record.Tenant {
			return nil, cmp.Or(err, metaapi.NewNotFoundError("tenant", record.Tenant.ID))
		}
		value, err := planTenantRewrite(current[tenantKey])
		value.DeletionSnapshot = max(value.DeletionSnapshot, record.Snapshot)
		// A deletion without an end must not make writers look up every later event. A replay records the later rows that it erases.
		maxDeletedTime := min(record.MaxTime, max(maxCoveredTime, record.CreatedAt.UnixNano()))
		value.MaxDeletedTime, value.LastDeletionTime = max(value.MaxDeletedTime, maxDeletedTime), max(value.LastDeletionTime, record.CreatedAt.UnixNano())
		operations := append(current.PlanPut(tenantKey, schema.EncodeValue(value)),
			clientv3.OpPut(pendingKey, schema.EncodeValue(record)), clientv3.OpPut(lastEventDeletionKey, schema.EncodeValue(struct{}{})))
		if current[erasedKey] != nil {
			operations = append(operations, clientv3.OpDelete(erasedKey))
		}
		return operations, err
	})
	return err
}

// RecordErasedReplay makes writers search all files of owner for the erased events up to maxTime, in Unix nanoseconds. It precedes the commit
// of a replay that has erased rows, whose file is newer than their deletion.
func (c TenantStore) RecordErasedReplay(ctx context.Context, owner tenant.Ref, maxTime int64) error {
	tenantKey := schema.TenantPrefix + owner.ID
	_, err := c.etcd.UpdateSmallKeys(ctx, []string{tenantKey}, func(current etcdclient.ReadSet) ([]clientv3.Op, error) {
		if current[tenantKey] == nil {
			return nil, nil
		}
		if stored, err := decodeTenant(current[tenantKey]); err != nil || stored.Ref() != owner || maxTime <= min(stored.MaxDeletedTime, stored.LastDeletionTime) {
			return nil, err
		}
		value, err := planTenantRewrite(current[tenantKey])
		value.MaxDeletedTime, value.LastDeletionTime = max(value.MaxDeletedTime, maxTime), max(value.LastDeletionTime, maxTime)
		return []clientv3.Op{clientv3.OpPut(tenantKey, schema.EncodeValue(value)), clientv3.OpPut(lastEventDeletionKey, schema.EncodeValue(struct{}{}))}, err
	})
	return err
}

// UpdateDeletionRecord passes the stored record to update, and stores the result. It does nothing if the record does not exist.
func (l *Leadership) UpdateDeletionRecord(ctx context.Context, owner tenant.Ref, id string, update func(*DeletionRecord)) error {
	pendingKey, erasedKey := formatDeletionKeys(owner, id)
	_, err := l.updateKeys(ctx, []string{pendingKey, erasedKey}, func(current etcdclient.ReadSet) ([]clientv3.Op, error) {
		stored := cmp.Or(current[pendingKey], current[erasedKey])
		if stored == nil {
			return nil, nil
		}
		record, err := schema.DecodeValue[DeletionRecord](stored)
		if update(&record); record.State != api.DeletionErased {
			return current.PlanPut(pendingKey, schema.EncodeValue(record)), err
		}
		operations := current.PlanPut(erasedKey, schema.EncodeValue(record))
		if current[pendingKey] != nil {
			operations = append(operations, clientv3.OpDelete(pendingKey))
		}
		return operations, err
	})
	return err
}

// TrimErasedDeletions deletes owner's oldest finished records beyond [MaxErasedDeletions].
func (l *Leadership) TrimErasedDeletions(ctx context.Context, owner tenant.Ref) error {
	response, err := l.client.etcd.ReadKeys(ctx, erasedDeletionPrefix+formatDeletionDirectory(owner), clientv3.WithPrefix(), clientv3.WithKeysOnly())
	if err != nil || len(response.Kvs) <= MaxErasedDeletions {
		return err
	}
	slices.SortFunc(response.Kvs, func(a, b *mvccpb.KeyValue) int { return cmp.Compare(b.CreateRevision, a.CreateRevision) })
	var deletions []clientv3.Op
	for _, stored := range response.Kvs[MaxErasedDeletions:] {
		deletions = append(deletions, clientv3.OpDelete(string(stored.Key)))
	}
	_, err = l.updateKeys(ctx, nil, func(etcdclient.ReadSet) ([]clientv3.Op, error) { return deletions, nil })
	return err
}

// buildDeletionRecordDeletes returns the operations that delete the records of every incarnation of a tenant.
func buildDeletionRecordDeletes(tenantID string) []clientv3.Op {
	return []clientv3.Op{
		clientv3.OpDelete(pendingDeletionPrefix+tenantID+"/", clientv3.WithPrefix()),
		clientv3.OpDelete(erasedDeletionPrefix+tenantID+"/", clientv3.WithPrefix()),
	}
}
