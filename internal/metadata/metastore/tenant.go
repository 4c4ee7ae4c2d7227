package metastore

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"reflect"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/etcdclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/tenant"
)

// storedTenant is the value of a tenant's key.
type storedTenant struct {
	Limits           tenant.Limits `json:"limits"`
	Nonce            string        `json:"nonce,omitempty"`
	IsSuspended      bool          `json:"suspended,omitempty"`
	DeletionSnapshot int64         `json:"deletion_snapshot,omitempty"`
	MaxDeletedTime   int64         `json:"max_deleted_time,omitempty"`
	LastDeletionTime int64         `json:"last_deletion_time,omitempty"`
	RulesDigest      string        `json:"rules_digest,omitempty"`
	// These tell a limit that was set from an equal one that follows the event rate.
	HasExplicitBurst    bool `json:"explicit_burst,omitempty"`
	HasExplicitByteRate bool `json:"explicit_byte_rate,omitempty"`
	// Incarnation is set only for a tenant that a restore has recovered. Otherwise it is the key's create revision.
	Incarnation uint64 `json:"incarnation,omitempty"`
	// These have an UntilSnapshot of 0 in the write that sets them, which stands for that write's revision.
	tenant.RetentionHistory
	TableRetentions map[tenant.Table]tenant.RetentionHistory `json:"table_retentions,omitempty"`
}

// newStoredTenant returns a value with limits, of which the zero ones take their defaults.
func newStoredTenant(limits tenant.Limits, nonce string) storedTenant {
	return storedTenant{Limits: limits.WithDefaults(), Nonce: nonce, HasExplicitBurst: limits.IngestBurstEvents != 0, HasExplicitByteRate: limits.IngestBytesPerSecond != 0}
}

// getExplicitLimits returns the limits, with zero for those that follow the event rate.
func (s storedTenant) getExplicitLimits() tenant.Limits {
	limits, defaults := s.Limits, tenant.Limits{IngestEventsPerSecond: s.Limits.IngestEventsPerSecond}.WithDefaults()
	if !s.HasExplicitBurst && limits.IngestBurstEvents == defaults.IngestBurstEvents {
		limits.IngestBurstEvents = 0
	}
	if !s.HasExplicitByteRate && limits.IngestBytesPerSecond == defaults.IngestBytesPerSecond {
		limits.IngestBytesPerSecond = 0
	}
	return limits
}

func decodeTenant(stored *mvccpb.KeyValue) (tenant.Tenant, error) {
	value, err := schema.DecodeValue[storedTenant](stored)
	return value.toTenant(string(stored.Key[len(schema.TenantPrefix):]), stored.CreateRevision, stored.ModRevision), err
}

func (s storedTenant) toTenant(id string, createRevision, modRevision int64) tenant.Tenant {
	return tenant.Tenant{
		ID:               id,
		Incarnation:      cmp.Or(s.Incarnation, uint64(createRevision)),
		Limits:           s.Limits.WithDefaults(), // A limit that was added after the tenant was stored is zero.
		Nonce:            s.Nonce,
		IsSuspended:      s.IsSuspended,
		DeletionSnapshot: s.DeletionSnapshot,
		MaxDeletedTime:   s.MaxDeletedTime,
		LastDeletionTime: s.LastDeletionTime,
		RulesDigest:      s.RulesDigest,
		RetentionHistory: resolveHistory(s.RetentionHistory, modRevision),
		TableRetentions:  resolveTableHistories(s.TableRetentions, modRevision),
	}
}

// PutTenant creates a tenant, or replaces its limits. Zero limits take their defaults. If that shortens the retention, the
// events that are already stored keep theirs, until an explicit retention shortens it. Tables are merged by [tenant.DeclaredTables.Merge].
func (c TenantStore) PutTenant(ctx context.Context, id string, limits tenant.Limits) (tenant.Tenant, error) {
	return c.writeTenant(ctx, id, func(*storedTenant) (tenant.Limits, error) { return limits, nil })
}

// CreateTenant is [TenantStore.PutTenant], but refuses a tenant that exists with other limits. Equal ones may be those of an earlier attempt.
func (c TenantStore) CreateTenant(ctx context.Context, id string, limits tenant.Limits) (tenant.Tenant, error) {
	return c.writeTenant(ctx, id, func(previous *storedTenant) (tenant.Limits, error) {
		expected := limits.WithDefaults()
		expected.Tables = tenant.DeclaredTables{}.Merge(limits.Tables, expected.Retention)
		if previous != nil && !reflect.DeepEqual(previous.Limits, expected) {
			return limits, apierror.New(apierror.Invalid, "tenant_exists", "tenant %q exists", id)
		}
		return limits, nil
	})
}

// UpdateTenant changes some limits of an existing tenant atomically. See [tenant.Limits.ApplyChanges].
func (c TenantStore) UpdateTenant(ctx context.Context, id string, changes map[string]json.RawMessage) (tenant.Tenant, error) {
	return c.writeTenant(ctx, id, func(previous *storedTenant) (tenant.Limits, error) {
		if previous == nil {
			return tenant.Limits{}, metaapi.NewNotFoundError("tenant", id)
		}
		limits, err := previous.getExplicitLimits().ApplyChanges(changes)
		if err != nil {
			return limits, metaapi.NewInvalidError("invalid_limits", err)
		}
		return limits, nil
	})
}

// writeTenant stores the limits that chooseLimits returns for the tenant's current value, which is nil if there is none.
func (c TenantStore) writeTenant(ctx context.Context, id string, chooseLimits func(previous *storedTenant) (tenant.Limits, error)) (tenant.Tenant, error) {
	if err := tenant.ValidateID(id); err != nil {
		return tenant.Tenant{}, metaapi.NewInvalidError("invalid_tenant_id", err)
	}
	key := schema.TenantPrefix + id
	var value storedTenant
	var createRevision int64
	revision, err := c.etcd.UpdateSmallKeys(ctx, []string{key, schema.FullKey, schema.ClusterVersionKey}, func(current etcdclient.ReadSet) ([]clientv3.Op, error) {
		var previous *storedTenant
		var previousTables tenant.DeclaredTables
		if createRevision = current[key].GetCreateRevision(); createRevision != 0 {
			decoded, err := schema.DecodeValue[storedTenant](current[key])
			if err != nil {
				return nil, err
			}
			previous, previousTables = &decoded, decoded.Limits.Tables
		}
		limits, err := chooseLimits(previous)
		if err != nil {
			return nil, err
		}
		if limits.Tables = previousTables.Merge(limits.Tables, limits.WithDefaults().Retention); limits.Tables != nil {
			if err := checkTablesAreSupported(current); err != nil {
				return nil, err
			}
		}
		if err := limits.WithDefaults().Validate(); err != nil {
			return nil, metaapi.NewInvalidError("invalid_limits", err)
		}
		if previous == nil {
			value = newStoredTenant(limits, rand.Text())
			return current.PlanPut(key, schema.EncodeValue(value)), current.CheckSpace()
		}
		value, err = planTenantUpdate(current[key], limits)
		operations := current.PlanPut(key, schema.EncodeValue(value))
		if isCriticalUpdate(&tenant.Tenant{Limits: previous.Limits.WithDefaults()}, &tenant.Tenant{Limits: value.Limits}) {
			operations = append(operations, clientv3.OpPut(schema.CriticalChangeKey, schema.EncodeBytes(nil)))
		}
		return operations, err // Allowed in a full store: a shorter retention frees space.
	})
	if err != nil {
		return tenant.Tenant{}, err
	}
	stored := value.toTenant(id, cmp.Or(createRevision, revision), revision)
	c.logLoweredRetentions(&stored, revision)
	return stored, nil
}

func planTenantUpdate(stored *mvccpb.KeyValue, limits tenant.Limits) (storedTenant, error) {
	previous, err := decodeTenant(stored)
	next := newStoredTenant(limits, previous.Nonce)
	next.IsSuspended, next.DeletionSnapshot, next.RulesDigest = previous.IsSuspended, previous.DeletionSnapshot, previous.RulesDigest
	next.MaxDeletedTime, next.LastDeletionTime = previous.MaxDeletedTime, previous.LastDeletionTime
	next.RetentionHistory = previous.GetDefaultRetentionPolicy().PlanChange(next.Limits.Retention, limits.Retention != 0)
	next.TableRetentions = planTableRetentions(&previous, next.Limits.Tables)
	if previous.Incarnation != uint64(stored.CreateRevision) {
		next.Incarnation = previous.Incarnation
	}
	return next, err
}

// GetTenant is a linearizable read of one tenant. Request paths use [clusterview.View.GetTenant].
func (c TenantStore) GetTenant(ctx context.Context, id string) (tenant.Tenant, error) {
	response, err := c.etcd.ReadBatched(ctx, schema.TenantPrefix+id)
	if err != nil {
		return tenant.Tenant{}, err
	}
	stored := etcdclient.GetFirstResult(response, 0)
	if stored == nil {
		return tenant.Tenant{}, metaapi.NewNotFoundError("tenant", id)
	}
	return decodeTenant(stored)
}

// DeleteTenant deletes a tenant with its keys and documents. The controller then deletes its files.
func (c TenantStore) DeleteTenant(ctx context.Context, id string) error {
	return c.deleteTenantIf(ctx, id, func(*mvccpb.KeyValue) (bool, error) { return true, nil })
}

// DeleteIncarnation is [TenantStore.DeleteTenant], but treats a tenant with a later incarnation than that of ref as missing.
// An earlier one exists only if a restore has undone its deletion.
func (c TenantStore) DeleteIncarnation(ctx context.Context, ref tenant.Ref) error {
	return c.deleteTenantIf(ctx, ref.ID, func(stored *mvccpb.KeyValue) (bool, error) {
		current, err := decodeTenant(stored)
		return current.Incarnation <= ref.Incarnation, err
	})
}

func (c TenantStore) deleteTenantIf(ctx context.Context, id string, isMatch func(*mvccpb.KeyValue) (bool, error)) error {
	operations := []clientv3.Op{
		clientv3.OpPut(schema.CriticalChangeKey, schema.EncodeBytes(nil)),
		clientv3.OpDelete(schema.APIKeyPrefix+id+"/", clientv3.WithPrefix()),
		clientv3.OpDelete(schema.FirstKeyPrefix + id),
		clientv3.OpDelete(schema.KeyTombstonePrefix+id+"/", clientv3.WithPrefix()),
	}
	operations = append(operations, buildDeletionRecordDeletes(id)...)
	for _, kind := range documentKinds {
		operations = append(operations, clientv3.OpDelete(kind.prefix+id+"/", clientv3.WithPrefix()))
	}
	wasFound, err := c.etcd.DeleteKeyIf(ctx, schema.TenantPrefix+id, isMatch, operations...)
	if err == nil && !wasFound {
		return metaapi.NewNotFoundError("tenant", id)
	}
	return err
}

// GetCriticalChangeRevision returns the revision of the last deletion of a tenant, declaration of a table or raise of a retention, or 0.
func (c TenantStore) GetCriticalChangeRevision(ctx context.Context) (int64, error) {
	return c.etcd.GetModRevision(ctx, schema.CriticalChangeKey)
}

func formatAPIKeyKey(tenantID string, hash tenant.KeyHash) string {
	return schema.APIKeyPrefix + tenantID + "/" + hash.String()
}

// CreateKey creates an API key for a tenant and returns it with its secret, which cannot be read again.
func (c TenantStore) CreateKey(ctx context.Context, owner tenant.Ref, scopes []tenant.Scope, options tenant.KeyOptions) (key tenant.Key, secret string, err error) {
	secret = tenant.GenerateSecret()
	key, err = c.PutKey(ctx, owner, tenant.HashSecret(secret), scopes, options, func() error { return nil }) // No key has a random hash.
	return key, secret, err
}

// PutKey stores the API key whose secret has hash, unless it was revoked. Another incarnation than that of owner counts as not found.
//
// Invariant: no two tenants have a key with one hash. checkHashIsFree must fail if another tenant has one when it is called. It is
// called again if one may have been created before the write.
func (c TenantStore) PutKey(
	ctx context.Context, owner tenant.Ref, hash tenant.KeyHash, scopes []tenant.Scope, options tenant.KeyOptions, checkHashIsFree func() error,
) (tenant.Key, error) {
	key, err := tenant.NewKeyWithHash(owner, scopes, hash)
	if err != nil {
		return tenant.Key{}, metaapi.NewInvalidError("invalid_scopes", err)
	}
	key.KeyOptions = options
	key.Tables = tenant.NewTableSet(slices.Clone(options.Tables)...)
	tenantKey, storageKey, markerKey := schema.TenantPrefix+owner.ID, formatAPIKeyKey(owner.ID, key.Hash), schema.FirstKeyPrefix+owner.ID
	tombstoneKey, creationKey := formatTombstoneKey(tenant.KeyRef{TenantID: owner.ID, KeyID: key.ID}), schema.KeyCreationPrefix+key.ID[:3]
	_, err = c.etcd.UpdateSmallKeys(ctx, []string{tenantKey, storageKey, markerKey, tombstoneKey, creationKey, schema.FullKey, schema.ClusterVersionKey}, func(current etcdclient.ReadSet) ([]clientv3.Op, error) {
		if err := checkHashIsFree(); err != nil {
			return nil, err
		}
		if current[tombstoneKey] != nil {
			return nil, apierror.New(apierror.Invalid, "key_revoked", "API key %s has been revoked, and cannot be stored again: create another key", key.ID)
		}
		if current[tenantKey] == nil {
			return nil, metaapi.NewNotFoundError("tenant", owner.ID)
		}
		stored, err := decodeTenant(current[tenantKey])
		if err == nil && stored.Ref() != owner {
			return nil, metaapi.NewNotFoundError("tenant", owner.ID)
		}
		operations := append(current.PlanPut(storageKey, schema.EncodeValue(key)), current.PlanPut(markerKey, schema.EncodeValue(owner.Incarnation))...)
		if current[storageKey] == nil {
			operations = append(operations, clientv3.OpPut(creationKey, schema.EncodeBytes(nil)))
		}
		return operations, cmp.Or(err, checkKeyTables(current, &stored, key.Tables), current.CheckSpace())
	})
	return key, err
}

// WasKeyCreated reports whether PutKey has stored a key for this incarnation of a tenant, including one that is now revoked.
func (c TenantStore) WasKeyCreated(ctx context.Context, owner tenant.Ref) (bool, error) {
	response, err := c.etcd.ReadBatched(ctx, schema.FirstKeyPrefix+owner.ID)
	if err != nil {
		return false, err
	}
	return string(etcdclient.GetFirstResult(response, 0).GetValue()) == schema.EncodeValue(owner.Incarnation), nil
}

// ListKeys is a linearizable read of a tenant's keys, ordered by ID.
func (c TenantStore) ListKeys(ctx context.Context, tenantID string) ([]tenant.Key, error) {
	if _, err := c.GetTenant(ctx, tenantID); err != nil {
		return nil, err
	}
	keys, _, err := etcdclient.ListValues(ctx, c.etcd, schema.APIKeyPrefix+tenantID+"/", schema.DecodeValue[tenant.Key])
	return keys, err
}
