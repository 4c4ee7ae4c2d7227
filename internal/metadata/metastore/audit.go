package metastore

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/etcdclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
)

// PutAuditEntry creates or replaces an entry. It works in a full store, since some changes free space.
func (c AuditStore) PutAuditEntry(ctx context.Context, entry api.AuditEntry) error {
	key := schema.AuditPrefix + entry.ID
	_, err := c.etcd.UpdateKeys(ctx, []string{key}, func(current etcdclient.ReadSet) ([]clientv3.Op, error) {
		return current.PlanPut(key, schema.EncodeValue(entry)), nil
	})
	return err
}

// ListAuditEntries returns the newest limit entries, of those before the ID beforeID unless that is empty.
func (c AuditStore) ListAuditEntries(ctx context.Context, beforeID string, limit int) ([]api.AuditEntry, error) {
	end := clientv3.GetPrefixRangeEnd(schema.AuditPrefix)
	if beforeID != "" {
		end = schema.AuditPrefix + beforeID
	}
	response, err := c.etcd.ReadKeys(ctx, schema.AuditPrefix, clientv3.WithRange(end), clientv3.WithSort(clientv3.SortByKey, clientv3.SortDescend), clientv3.WithLimit(int64(limit)))
	if err != nil {
		return nil, err
	}
	return schema.DecodeAll(response.Kvs, schema.DecodeValue[api.AuditEntry])
}

// TrimAuditLog deletes all but the newest keptCount entries.
func (c AuditStore) TrimAuditLog(ctx context.Context, keptCount int64) error {
	counted, err := c.etcd.ReadKeys(ctx, schema.AuditPrefix, clientv3.WithPrefix(), clientv3.WithCountOnly())
	if err != nil || counted.Count <= keptCount {
		return err
	}
	oldest, err := c.etcd.ReadKeys(ctx, schema.AuditPrefix, clientv3.WithPrefix(), clientv3.WithKeysOnly(), clientv3.WithRev(counted.Header.Revision), clientv3.WithLimit(counted.Count-keptCount+1))
	if err != nil {
		return err
	}
	firstKept := string(oldest.Kvs[len(oldest.Kvs)-1].Key)
	_, err = c.etcd.DeleteKey(ctx, string(oldest.Kvs[0].Key), clientv3.OpDelete(schema.AuditPrefix, clientv3.WithRange(firstKept)))
	return err
}
