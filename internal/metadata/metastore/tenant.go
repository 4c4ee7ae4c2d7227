package metastore

import (
	"cmp"
	"context"
	"crypto/rand"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/tenant"
)

// storedTenant is the value of a tenant's key.
type storedTenant struct {
	Limits tenant.Limits `json:"limits"`
	Nonce  string        `json:"nonce,omitempty"`
	// Incarnation is set only for a tenant that a restore has recovered. Otherwise it is the key's create revision.
	Incarnation uint64 `json:"incarnation,omitempty"`
	// These have an UntilSnapshot of 0 in the write that sets them, which stands for that write's revision.
	EarlierRetention  tenant.EarlierRetention `json:"earlier_retention,omitzero"`
	ReplacedRetention tenant.EarlierRetention `json:"replaced_retention,omitzero"`
}

func decodeTenant(stored *mvccpb.KeyValue) (tenant.Tenant, error) {
	value, err := decodeValue[storedTenant](stored)
	return value.toTenant(string(stored.Key[len(tenantPrefix):]), stored.CreateRevision, stored.ModRevision), err
}

func (s storedTenant) toTenant(id string, createRevision, modRevision int64) tenant.Tenant {
	for _, earlier := range []*tenant.EarlierRetention{&s.EarlierRetention, &s.ReplacedRetention} {
		if earlier.Retention > 0 {
			earlier.UntilSnapshot = cmp.Or(earlier.UntilSnapshot, modRevision)
		}
	}
	return tenant.Tenant{
		ID:                id,
		Incarnation:       cmp.Or(s.Incarnation, uint64(createRevision)),
		Limits:            s.Limits.WithDefaults(), // A limit that was added after the tenant was stored is zero.
		Nonce:             s.Nonce,
		EarlierRetention:  s.EarlierRetention,
		ReplacedRetention: s.ReplacedRetention,
	}
}

// PutTenant creates a tenant, or replaces its limits. Zero limits take their defaults. If that shortens the retention, the
// events that are already stored keep theirs, until an explicit retention shortens it.
func (c TenantStore) PutTenant(ctx context.Context, id string, limits tenant.Limits) (tenant.Tenant, error) {
	if err := tenant.ValidateID(id); err != nil {
		return tenant.Tenant{}, newInvalidError("invalid_tenant_id", err)
	}
	if err := limits.WithDefaults().Validate(); err != nil {
		return tenant.Tenant{}, newInvalidError("invalid_limits", err)
	}
	key := tenantPrefix + id
	var value storedTenant
	var createRevision int64
	revision, err := c.updateKeys(ctx, []string{key, fullKey}, func(current readSet) (_ []clientv3.Op, err error) {
		if createRevision = current[key].GetCreateRevision(); createRevision == 0 {
			value = storedTenant{Limits: limits.WithDefaults(), Nonce: rand.Text()}
			return current.planPut(key, encodeValue(value)), current.checkSpace()
		}
		value, err = planTenantUpdate(current[key], limits)
		return current.planPut(key, encodeValue(value)), err // Allowed in a full store: a shorter retention frees space.
	})
	if err != nil {
		return tenant.Tenant{}, err
	}
	if replaced := value.ReplacedRetention; replaced.Retention > 0 && replaced.UntilSnapshot == 0 {
		c.logger.Warn("a tenant's retention was lowered", "tenant", id, "retention", value.Limits.Retention.String(), "replaced_retention", replaced.Retention.String())
	}
	return value.toTenant(id, cmp.Or(createRevision, revision), revision), nil
}

func planTenantUpdate(stored *mvccpb.KeyValue, limits tenant.Limits) (storedTenant, error) {
	previous, err := decodeTenant(stored)
	next := storedTenant{Limits: limits.WithDefaults(), Nonce: previous.Nonce, EarlierRetention: previous.EarlierRetention, ReplacedRetention: previous.ReplacedRetention}
	if previous.Incarnation != uint64(stored.CreateRevision) {
		next.Incarnation = previous.Incarnation
	}
	if isShorter := next.Limits.Retention < previous.Limits.Retention; isShorter && limits.Retention == 0 {
		next.EarlierRetention = tenant.EarlierRetention{Retention: previous.GetRetention(0)}
	} else if isShorter {
		next.EarlierRetention = tenant.EarlierRetention{}
		next.ReplacedRetention = tenant.EarlierRetention{Retention: max(previous.GetRetention(0), previous.ReplacedRetention.Retention)}
	}
	return next, err
}

// GetTenant is a linearizable read of one tenant. Request paths use [View.GetTenant].
func (c TenantStore) GetTenant(ctx context.Context, id string) (tenant.Tenant, error) {
	response, err := c.readKeys(ctx, tenantPrefix+id)
	if err != nil {
		return tenant.Tenant{}, err
	}
	if len(response.Kvs) == 0 {
		return tenant.Tenant{}, newNotFoundError("tenant", id)
	}
	return decodeTenant(response.Kvs[0])
}

// DeleteTenant deletes a tenant with its keys and dashboards. The controller then deletes its files.
func (c TenantStore) DeleteTenant(ctx context.Context, id string) error {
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
func (c TenantStore) CreateKey(ctx context.Context, tenantID string, scopes []tenant.Scope, options tenant.KeyOptions) (key tenant.Key, secret string, err error) {
	key, secret, err = tenant.NewKey(tenant.Ref{ID: tenantID}, scopes)
	if err != nil {
		return tenant.Key{}, "", newInvalidError("invalid_scopes", err)
	}
	tenantKey, storageKey := tenantPrefix+tenantID, formatAPIKeyKey(tenantID, key.Hash)
	_, err = c.updateKeys(ctx, []string{tenantKey, storageKey, fullKey}, func(current readSet) ([]clientv3.Op, error) {
		if current[tenantKey] == nil {
			return nil, newNotFoundError("tenant", tenantID)
		}
		owner, err := decodeTenant(current[tenantKey])
		key.Tenant, key.KeyOptions = owner.Ref(), options
		return current.planPut(storageKey, encodeValue(key)), cmp.Or(err, current.checkSpace())
	})
	if err != nil {
		return tenant.Key{}, "", err
	}
	return key, secret, nil
}

// ListKeys is a linearizable read of a tenant's keys, ordered by ID.
func (c TenantStore) ListKeys(ctx context.Context, tenantID string) ([]tenant.Key, error) {
	if _, err := c.GetTenant(ctx, tenantID); err != nil {
		return nil, err
	}
	keys, _, err := listValues(ctx, c.connection, apiKeyPrefix+tenantID+"/", decodeValue[tenant.Key])
	return keys, err
}

// RevokeKey deletes one of a tenant's keys.
func (c TenantStore) RevokeKey(ctx context.Context, tenantID, keyID string) error {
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
