package metastore

import (
	"context"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/api"
)

// PutAuditEntry creates or replaces an entry. It works in a full store, since some changes free space.
func (c AuditStore) PutAuditEntry(ctx context.Context, entry api.AuditEntry) error {
	key := auditPrefix + entry.ID
	_, err := c.updateKeys(ctx, []string{key}, func(current readSet) ([]clientv3.Op, error) {
		return current.planPut(key, encodeValue(entry)), nil
	})
	return err
}

// ListAuditEntries returns the newest limit entries, of those before the ID beforeID unless that is empty.
func (c AuditStore) ListAuditEntries(ctx context.Context, beforeID string, limit int) ([]api.AuditEntry, error) {
	end := clientv3.GetPrefixRangeEnd(auditPrefix)
	if beforeID != "" {
		end = auditPrefix + beforeID
	}
	response, err := c.readKeys(ctx, auditPrefix, clientv3.WithRange(end), clientv3.WithSort(clientv3.SortByKey, clientv3.SortDescend), clientv3.WithLimit(int64(limit)))
	if err != nil {
		return nil, err
	}
	return decodeAll(response.Kvs, decodeValue[api.AuditEntry])
}

// TrimAuditLog deletes all but the newest keptCount entries.
func (c AuditStore) TrimAuditLog(ctx context.Context, keptCount int64) error {
	counted, err := c.readKeys(ctx, auditPrefix, clientv3.WithPrefix(), clientv3.WithCountOnly())
	if err != nil || counted.Count <= keptCount {
		return err
	}
	oldest, err := c.readKeys(ctx, auditPrefix, clientv3.WithPrefix(), clientv3.WithKeysOnly(), clientv3.WithRev(counted.Header.Revision), clientv3.WithLimit(counted.Count-keptCount+1))
	if err != nil {
		return err
	}
	firstKept := string(oldest.Kvs[len(oldest.Kvs)-1].Key)
	_, err = c.deleteKey(ctx, string(oldest.Kvs[0].Key), clientv3.OpDelete(auditPrefix, clientv3.WithRange(firstKept)))
	return err
}

func decodeAll[Value any](results []*mvccpb.KeyValue, decode func(*mvccpb.KeyValue) (Value, error)) (values []Value, err error) {
	values = make([]Value, len(results))
	for index, stored := range results {
		if values[index], err = decode(stored); err != nil {
			return nil, err
		}
	}
	return values, nil
}
