package metastore

import (
	"cmp"
	"context"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/etcdclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/platform/clock"
	"github.com/zorvane/zorvane/internal/tenant"
)

// MaxTombstonesPerTenant bounds the revoked keys that are remembered. A revocation beyond it deletes the tenant's oldest tombstone.
const MaxTombstonesPerTenant = 1000

// keyTombstone is the value that replaces a revoked key. While it exists, the key cannot be stored again.
type keyTombstone struct {
	// RevokedAt is the clock of the gateway that revoked the key.
	RevokedAt time.Time `json:"revoked_at"`
}

func formatTombstoneKey(key tenant.KeyRef) string {
	return schema.KeyTombstonePrefix + key.TenantID + "/" + key.KeyID
}

// RevokeKey replaces one of a tenant's keys with a tombstone.
func (c TenantStore) RevokeKey(ctx context.Context, tenantID, keyID string) error {
	keys, err := c.ListKeys(ctx, tenantID)
	if err != nil {
		return err
	}
	index := slices.IndexFunc(keys, func(key tenant.Key) bool { return key.ID == keyID })
	if index < 0 {
		return metaapi.NewNotFoundError("key", keyID)
	}
	operations, err := c.planTombstonePruning(ctx, tenantID)
	if err != nil {
		return err
	}
	tombstone := clientv3.OpPut(formatTombstoneKey(tenant.KeyRef{TenantID: tenantID, KeyID: keyID}), schema.EncodeValue(keyTombstone{RevokedAt: clock.Now().UTC()}))
	_, err = c.etcd.DeleteKey(ctx, formatAPIKeyKey(tenantID, keys[index].Hash), append(operations, tombstone)...)
	return err
}

// planTombstonePruning returns the deletions that leave room for one more tombstone of a tenant.
func (c TenantStore) planTombstonePruning(ctx context.Context, tenantID string) (deletions []clientv3.Op, err error) {
	response, err := c.etcd.ReadKeys(ctx, schema.KeyTombstonePrefix+tenantID+"/", clientv3.WithPrefix(), clientv3.WithKeysOnly())
	if err != nil {
		return nil, err
	}
	slices.SortFunc(response.Kvs, func(a, b *mvccpb.KeyValue) int { return cmp.Compare(b.CreateRevision, a.CreateRevision) })
	for _, stored := range response.Kvs[min(len(response.Kvs), MaxTombstonesPerTenant-1):] {
		deletions = append(deletions, clientv3.OpDelete(string(stored.Key)))
	}
	return deletions, nil
}

// GetRevocationTimes is a linearizable read of the tombstones of keys. The result omits the keys that have none.
func (c TenantStore) GetRevocationTimes(ctx context.Context, keys []tenant.KeyRef) (map[tenant.KeyRef]time.Time, error) {
	times := map[tenant.KeyRef]time.Time{}
	for chunk := range slices.Chunk(keys, metaapi.MaxTransactionOperations) {
		reads := make([]clientv3.Op, len(chunk))
		for index, key := range chunk {
			reads[index] = clientv3.OpGet(formatTombstoneKey(key))
		}
		response, err := c.etcd.RunTransaction(ctx, nil, reads, nil)
		if err != nil {
			return nil, err
		}
		for index, key := range chunk {
			if stored := etcdclient.GetFirstResult(response, index); stored != nil {
				tombstone, err := schema.DecodeValue[keyTombstone](stored)
				if err != nil {
					return nil, err
				}
				times[key] = tombstone.RevokedAt
			}
		}
	}
	return times, nil
}
