package metastore

import (
	"context"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/etcdclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/tenant"
)

// RecoverTenant recreates, with default limits and no keys, a tenant that was created after the restored revision.
// Its retention is unknown, so it gets the longest. An earlier incarnation is deleted, as it was in the lost store.
// It does nothing if the tenant was recovered before.
func (c TenantStore) RecoverTenant(ctx context.Context, ref tenant.Ref) error {
	stored, err := c.GetTenant(ctx, ref.ID)
	if err == nil && stored.Incarnation < ref.Incarnation {
		if err := c.DeleteTenant(ctx, ref.ID); err != nil {
			return err
		}
	}
	key := schema.TenantPrefix + ref.ID
	_, err = c.etcd.UpdateKeys(ctx, []string{key, schema.RestoreGapsKey}, func(current etcdclient.ReadSet) ([]clientv3.Op, error) {
		if current[key] == nil {
			gaps, err := schema.DecodeRestoreGaps(current[schema.RestoreGapsKey])
			if err != nil || slices.Contains(gaps.Recovered, ref.Incarnation) {
				return nil, err
			}
			gaps.Recovered = append(gaps.Recovered, ref.Incarnation)
			recovered := storedTenant{Limits: tenant.Limits{Retention: tenant.MaxRetention}.WithDefaults(), Incarnation: ref.Incarnation}
			return []clientv3.Op{clientv3.OpPut(key, schema.EncodeValue(recovered)), clientv3.OpPut(schema.RestoreGapsKey, schema.EncodeValue(gaps))}, nil
		}
		existing, err := decodeTenant(current[key])
		if err == nil && existing.Incarnation != ref.Incarnation {
			err = fmt.Errorf("%w: tenant %s has acknowledged events, but its ID now belongs to %s, which must be deleted first", metaapi.ErrConflict, ref, existing.Ref())
		}
		return nil, err
	})
	return err
}
