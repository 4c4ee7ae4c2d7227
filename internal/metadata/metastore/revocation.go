package metastore

import (
	"cmp"
	"context"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/platform/clock"
	"github.com/zorvane/zorvane/internal/tenant"
)

// MaxTombstonesPerTenant bounds the revoked keys that are remembered. A revocation beyond it deletes the tenant's oldest tombstone.
const MaxTombstonesPerTenant = 1000

// KeyRef identifies an API key.
type KeyRef struct {
	TenantID, KeyID string
}

// keyTombstone is the value that replaces a revoked key. While it exists, the key cannot be stored again.
type keyTombstone struct {
	// RevokedAt is the clock of the gateway that revoked the key.
	RevokedAt time.Time `json:"revoked_at"`
}

func formatTombstoneKey(key KeyRef) string {
	return keyTombstonePrefix + key.TenantID + "/" + key.KeyID
}

// RevokeKey replaces one of a tenant's keys with a tombstone.
func (c TenantStore) RevokeKey(ctx context.Context, tenantID, keyID string) error {
	keys, err := c.ListKeys(ctx, tenantID)
	if err != nil {
		return err
	}
	index := slices.IndexFunc(keys, func(key tenant.Key) bool { return key.ID == keyID })
	if index < 0 {
		return newNotFoundError("key", keyID)
	}
	operations, err := c.planTombstonePruning(ctx, tenantID)
	if err != nil {
		return err
	}
	tombstone := clientv3.OpPut(formatTombstoneKey(KeyRef{TenantID: tenantID, KeyID: keyID}), encodeValue(keyTombstone{RevokedAt: clock.Now().UTC()}))
	_, err = c.deleteKey(ctx, formatAPIKeyKey(tenantID, keys[index].Hash), append(operations, tombstone)...)
	return err
}

// planTombstonePruning returns the deletions that leave room for one more tombstone of a tenant.
func (c TenantStore) planTombstonePruning(ctx context.Context, tenantID string) (deletions []clientv3.Op, err error) {
	response, err := c.readKeys(ctx, keyTombstonePrefix+tenantID+"/", clientv3.WithPrefix(), clientv3.WithKeysOnly())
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
func (c TenantStore) GetRevocationTimes(ctx context.Context, keys []KeyRef) (map[KeyRef]time.Time, error) {
	times := map[KeyRef]time.Time{}
	for chunk := range slices.Chunk(keys, MaxTransactionOperations) {
		reads := make([]clientv3.Op, len(chunk))
		for index, key := range chunk {
			reads[index] = clientv3.OpGet(formatTombstoneKey(key))
		}
		response, err := c.runTransaction(ctx, nil, reads, nil)
		if err != nil {
			return nil, err
		}
		for index, key := range chunk {
			if stored := getFirstResult(response, index); stored != nil {
				tombstone, err := decodeValue[keyTombstone](stored)
				if err != nil {
					return nil, err
				}
				times[key] = tombstone.RevokedAt
			}
		}
	}
	return times, nil
}
