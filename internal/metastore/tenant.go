package metastore

import (
	"cmp"
	"context"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/tenant"
)

// storedTenant is the value of a tenant's key.
type storedTenant struct {
	Limits tenant.Limits `json:"limits"`
	// Incarnation is set only for a tenant that a restore has recovered. Otherwise it is the key's create revision.
	Incarnation uint64 `json:"incarnation,omitempty"`
}

func decodeTenant(stored *mvccpb.KeyValue) (tenant.Tenant, error) {
	value, err := decodeValue[storedTenant](stored)
	return tenant.Tenant{
		ID:          string(stored.Key[len(tenantPrefix):]),
		Incarnation: cmp.Or(value.Incarnation, uint64(stored.CreateRevision)),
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
	var existing tenant.Tenant
	revision, err := c.update(ctx, []string{key, fullKey}, func(current snapshot) (_ []clientv3.Op, err error) {
		value := storedTenant{Limits: limits}
		if existing = (tenant.Tenant{Limits: limits}); current[key] == nil {
			return current.planPut(key, encodeValue(value)), current.checkSpace()
		}
		if existing, err = decodeTenant(current[key]); err != nil {
			return nil, err
		}
		if isRetentionOmitted {
			value.Limits.Retention = max(limits.Retention, existing.Limits.Retention)
		}
		if existing.Limits = value.Limits; existing.Incarnation != uint64(current[key].CreateRevision) {
			value.Incarnation = existing.Incarnation
		}
		return current.planPut(key, encodeValue(value)), nil // Allowed in a full store: a shorter retention frees space.
	})
	if err != nil {
		return tenant.Tenant{}, err
	}
	return tenant.Tenant{ID: id, Incarnation: cmp.Or(existing.Incarnation, uint64(revision)), Limits: existing.Limits}, nil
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
		owner, err := decodeTenant(current[tenantKey])
		key.Tenant = owner.Ref()
		return current.planPut(storageKey, encodeValue(key)), cmp.Or(err, current.checkSpace())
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
