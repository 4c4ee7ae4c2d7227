package metastore

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
)

// tenantAuditPrefix has an empty key for each audit entry of a tenant's own change.
const tenantAuditPrefix = schema.RootPrefix + "tenant-audit/"

// CreateAuditEntry stores entry unless its ID exists, so that a delayed attempt cannot undo PutAuditEntry. Both work in a full
// store, since some changes free space.
func (c AuditStore) CreateAuditEntry(ctx context.Context, entry api.AuditEntry) error {
	isAbsent := clientv3.Compare(clientv3.CreateRevision(schema.AuditPrefix+entry.ID), "=", 0)
	puts := []clientv3.Op{buildAuditPut(entry)}
	if entry.Tenant != "" {
		puts = append(puts, clientv3.OpPut(tenantAuditPrefix+entry.Tenant+"/"+entry.ID, schema.EncodeBytes(nil)))
	}
	return c.etcd.WriteBatched(ctx, clientv3.OpTxn([]clientv3.Cmp{isAbsent}, puts, nil))
}

// TrimTenantAuditEntries deletes the oldest entries of a tenant's own changes beyond keptCount, as many as fit in one transaction.
func (c AuditStore) TrimTenantAuditEntries(ctx context.Context, tenantID string, keptCount int64) error {
	const maxTrimmedCount = 32
	prefix := tenantAuditPrefix + tenantID + "/"
	oldest, err := c.etcd.ReadKeys(ctx, prefix, clientv3.WithPrefix(), clientv3.WithKeysOnly(), clientv3.WithLimit(maxTrimmedCount))
	if err != nil || oldest.Count <= keptCount {
		return err
	}
	var deletions []clientv3.Op
	for _, stored := range oldest.Kvs[:min(oldest.Count-keptCount, maxTrimmedCount)] {
		deletions = append(deletions, clientv3.OpDelete(string(stored.Key)), clientv3.OpDelete(schema.AuditPrefix+string(stored.Key[len(prefix):])))
	}
	_, err = c.etcd.DeleteKey(ctx, string(oldest.Kvs[0].Key), deletions...)
	return err
}

// PutAuditEntry stores the last version of an entry.
func (c AuditStore) PutAuditEntry(ctx context.Context, entry api.AuditEntry) error {
	return c.etcd.WriteBatched(ctx, buildAuditPut(entry))
}

func buildAuditPut(entry api.AuditEntry) clientv3.Op {
	return clientv3.OpPut(schema.AuditPrefix+entry.ID, schema.EncodeValue(entry))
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
