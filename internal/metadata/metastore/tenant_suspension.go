package metastore

import (
	"context"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/etcdclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/tenant"
)

// SetTenantSuspended sets [tenant.Tenant.IsSuspended] of an existing tenant. It is allowed in a full store.
func (c TenantStore) SetTenantSuspended(ctx context.Context, id string, isSuspended bool) (updated tenant.Tenant, err error) {
	key := schema.TenantPrefix + id
	_, err = c.etcd.UpdateSmallKeys(ctx, []string{key}, func(current etcdclient.ReadSet) ([]clientv3.Op, error) {
		if current[key] == nil {
			return nil, metaapi.NewNotFoundError("tenant", id)
		}
		next, err := planTenantRewrite(current[key])
		next.IsSuspended = isSuspended
		updated = next.toTenant(id, current[key].CreateRevision, current[key].ModRevision)
		return current.PlanPut(key, schema.EncodeValue(next)), err
	})
	return updated, err
}

// planTenantRewrite returns a value that means the same as stored. It resolves the fields that depend on the key's revision.
func planTenantRewrite(stored *mvccpb.KeyValue) (storedTenant, error) {
	previous, err := schema.DecodeValue[storedTenant](stored)
	if err != nil {
		return previous, err
	}
	return planTenantUpdate(stored, previous.getExplicitLimits())
}
