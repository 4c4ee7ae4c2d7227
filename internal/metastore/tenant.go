package metastore

import (
	"cmp"
	"context"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/tenant"
)

// storedTenant is the value of a tenant's key. The incarnation is the key's create revision.
type storedTenant struct {
	Limits tenant.Limits `json:"limits"`
}

func decodeTenant(stored *mvccpb.KeyValue) (tenant.Tenant, error) {
	value, err := decodeValue[storedTenant](stored)
	return tenant.Tenant{
		ID:          string(stored.Key[len(tenantPrefix):]),
		Incarnation: uint64(stored.CreateRevision),
		Limits:      value.Limits.WithDefaults(), // A limit that was added after the tenant was stored is zero.
	}, err
}

// PutTenant creates a tenant, or replaces its limits. Zero limits take their defaults, except that a zero
// retention keeps a stored one that is longer than the default: shortening it deletes data.
func (c *Client) PutTenant(ctx context.Context, id string, limits tenant.Limits) (tenant.Tenant, error) {
	if err := tenant.ValidateID(id); err != nil {
		return tenant.Tenant{}, newInvalidError("invalid_tenant_id", err)
	}
	isRetentionOmitted := limits.Retention == 0
	limits = limits.WithDefaults()
	if err := limits.Validate(); err != nil {
		return tenant.Tenant{}, newInvalidError("invalid_limits", err)
	}
	key := tenantPrefix + id
	var createRevision int64
	revision, err := c.update(ctx, []string{key, fullKey}, func(current snapshot) ([]clientv3.Op, error) {
		if isRetentionOmitted {
			limits.Retention = tenant.DefaultRetention // An earlier attempt may have read another value.
			if current[key].GetCreateRevision() != 0 {
				stored, err := decodeTenant(current[key])
				if err != nil {
					return nil, err
				}
				limits.Retention = max(limits.Retention, stored.Limits.Retention)
			}
		}
		operations := current.planPut(key, encodeValue(storedTenant{Limits: limits}))
		if createRevision = current[key].GetCreateRevision(); createRevision != 0 {
			return operations, nil // Allowed in a full store: a shorter retention frees space.
		}
		return operations, current.checkSpace()
	})
	if err != nil {
		return tenant.Tenant{}, err
	}
	return tenant.Tenant{ID: id, Incarnation: uint64(cmp.Or(createRevision, revision)), Limits: limits}, nil
}

// GetTenant is a linearizable read of one tenant. Request paths use [View.GetTenant].
func (c *Client) GetTenant(ctx context.Context, id string) (tenant.Tenant, error) {
	response, err := c.get(ctx, tenantPrefix+id)
	if err != nil {
		return tenant.Tenant{}, err
	}
	if len(response.Kvs) == 0 {
		return tenant.Tenant{}, newNotFoundError("tenant", id)
	}
	return decodeTenant(response.Kvs[0])
}

// DeleteTenant deletes a tenant with its keys and dashboards. The controller then deletes its files.
func (c *Client) DeleteTenant(ctx context.Context, id string) error {
	wasFound, err := c.deleteKey(ctx, tenantPrefix+id,
		clientv3.OpDelete(apiKeyPrefix+id+"/", clientv3.WithPrefix()),
		clientv3.OpDelete(dashboardPrefix+id+"/", clientv3.WithPrefix()))
	if err == nil && !wasFound {
		return newNotFoundError("tenant", id)
	}
	return err
}

func formatAPIKeyKey(tenantID string, hash tenant.KeyHash) string {
	return apiKeyPrefix + tenantID + "/" + hash.String()
}

// CreateKey creates an API key for a tenant and returns it with its secret, which cannot be read again.
func (c *Client) CreateKey(ctx context.Context, tenantID string, scopes []tenant.Scope) (key tenant.Key, secret string, err error) {
	key, secret, err = tenant.NewKey(tenant.Ref{ID: tenantID}, scopes)
	if err != nil {
		return tenant.Key{}, "", newInvalidError("invalid_scopes", err)
	}
	tenantKey, storageKey := tenantPrefix+tenantID, formatAPIKeyKey(tenantID, key.Hash)
	_, err = c.update(ctx, []string{tenantKey, storageKey, fullKey}, func(current snapshot) ([]clientv3.Op, error) {
		if current[tenantKey] == nil {
			return nil, newNotFoundError("tenant", tenantID)
		}
		key.Tenant.Incarnation = uint64(current[tenantKey].CreateRevision)
		return current.planPut(storageKey, encodeValue(key)), current.checkSpace()
	})
	if err != nil {
		return tenant.Key{}, "", err
	}
	return key, secret, nil
}

// ListKeys is a linearizable read of a tenant's keys, ordered by ID.
func (c *Client) ListKeys(ctx context.Context, tenantID string) ([]tenant.Key, error) {
	if _, err := c.GetTenant(ctx, tenantID); err != nil {
		return nil, err
	}
	keys, _, err := listValues(ctx, c, apiKeyPrefix+tenantID+"/", decodeValue[tenant.Key])
	return keys, err
}

// RevokeKey deletes one of a tenant's keys.
func (c *Client) RevokeKey(ctx context.Context, tenantID, keyID string) error {
	keys, err := c.ListKeys(ctx, tenantID)
	if err != nil {
		return err
	}
	index := slices.IndexFunc(keys, func(key tenant.Key) bool { return key.ID == keyID })
	if index < 0 {
		return newNotFoundError("key", keyID)
	}
	_, err = c.deleteKey(ctx, formatAPIKeyKey(tenantID, keys[index].Hash))
	return err
}
