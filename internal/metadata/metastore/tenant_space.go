package metastore

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path"
	"strconv"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/etcdclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/tenant"
)

// Tenant space is the part of the store that holds the values which tenants write, apart from the space of commits.
//
// Invariants:
//  1. Each write of such a value changes its tenant's account and the total in the same transaction, so concurrent writes cannot
//     exceed a budget or a count.
//  2. A replaced or deleted value stays in etcd's history. So writes have a budget too, which they use until a compaction has passed them.
//  3. Bytes are counted only while the total exists, which it does from cluster version 3 on.
const (
	tenantSpaceKey           = schema.RootPrefix + "tenant-space/total"
	tenantSpaceAccountPrefix = schema.RootPrefix + "tenant-space/accounts/"
	// valueOverheadBytes stands for a value's key, and for the history of the account and the total.
	valueOverheadBytes = 1 << 10
)

func formatTenantPath(prefix string, owner tenant.Ref) string {
	return fmt.Sprintf("%s%s/%d", prefix, owner.ID, owner.Incarnation)
}

// parseTenantPath is the inverse of formatTenantPath.
func parseTenantPath(prefix, key string) (tenant.Ref, error) {
	id, incarnationText := path.Split(strings.TrimPrefix(key, prefix))
	incarnation, err := strconv.ParseUint(incarnationText, 10, 64)
	return tenant.Ref{ID: path.Clean(id), Incarnation: incarnation}, err
}

// spaceUsage is the account of one tenant, or the sum of all.
type spaceUsage struct {
	// Period is that of WrittenBytes. It is 0 in an account whose values have not been counted.
	Period              int64 `json:"period"`
	StoredBytes         int64 `json:"stored_bytes"`
	WrittenBytes        int64 `json:"written_bytes"`
	EarlierWrittenBytes int64 `json:"earlier_written_bytes"`
}

// advancePeriod forgets the writes before the period that precedes period.
func (u *spaceUsage) advancePeriod(period int64) {
	for count := min(period-u.Period, 2); count > 0; count-- {
		u.EarlierWrittenBytes, u.WrittenBytes = u.WrittenBytes, 0
	}
	u.Period = period
}

func (u *spaceUsage) getHistoryBytes() int64 { return u.WrittenBytes + u.EarlierWrittenBytes }

// TenantSpaceLimits are the inputs of the budgets of tenant space.
type TenantSpaceLimits struct {
	MaxStoredBytes  int64 `json:"max_stored_bytes"`
	MaxHistoryBytes int64 `json:"max_history_bytes"`
	TenantCount     int   `json:"tenant_count"`
}

// spaceTotal is the value of tenantSpaceKey. The zero value stands for its absence.
type spaceTotal struct {
	spaceUsage
	TenantSpaceLimits
	// PeriodRevision is at least that of every write before the current period.
	PeriodRevision int64 `json:"period_revision"`
}

// checkShares returns an error unless a tenant with account may write writtenBytes that add addedBytes to its values.
func (t *spaceTotal) checkShares(owner *tenant.Tenant, account *spaceUsage, addedBytes, writtenBytes int64) error {
	stored := tenant.Budget{Capacity: t.MaxStoredBytes, Used: t.StoredBytes, TenantCount: t.TenantCount}
	if addedBytes > 0 && !stored.Admits(owner.Limits.Weight, account.StoredBytes, addedBytes) {
		return apierror.New(apierror.Invalid, "space_share_exceeded",
			"tenant %q stores %d bytes of dashboards and other documents, and %d more exceed its share of the metastore; delete some", owner.ID, account.StoredBytes, addedBytes)
	}
	history := tenant.Budget{Capacity: t.MaxHistoryBytes, Used: t.getHistoryBytes(), TenantCount: t.TenantCount}
	if !history.Admits(owner.Limits.Weight, account.getHistoryBytes(), writtenBytes) {
		return apierror.New(apierror.Throttled, "write_share_exceeded",
			"tenant %q has saved %d bytes of dashboards and other documents in the last minutes, and %d more exceed its share of the metastore's history", owner.ID, account.getHistoryBytes(), writtenBytes)
	}
	return nil
}

// decodeOptionalValue returns the zero value for a key that does not exist.
func decodeOptionalValue[Value any](stored *mvccpb.KeyValue) (value Value, err error) {
	if stored == nil {
		return value, nil
	}
	return schema.DecodeValue[Value](stored)
}

func measureValue(value []byte) int64 {
	if len(value) == 0 {
		return 0
	}
	return int64(len(value)) + valueOverheadBytes
}

func (c *connection) measureTenantValues(ctx context.Context, owner tenant.Ref) (storedBytes int64, err error) {
	for _, kind := range documentKinds {
		if _, err := c.etcd.ScanPrefix(ctx, kind.formatPrefix(owner), func(page []*mvccpb.KeyValue) error {
			for _, stored := range page {
				storedBytes += measureValue(stored.Value)
			}
			return nil
		}); err != nil {
			return 0, err
		}
	}
	return storedBytes, nil
}

// writeOptions let a transaction succeed only while fenceKey, unless it is empty, has fenceRevision. byteCount is the size of the new definitions.
type writeOptions struct {
	fenceKey      string
	fenceRevision int64
	byteCount     int
}

// updateDocuments replaces the documents with ids in one transaction, within the limits of kind and the tenant's shares. update gets nil
// for a document that does not exist, and returns nil to delete one. Deletions need no share, and work in a full store. options may be nil.
func (c *connection) updateDocuments(ctx context.Context, kind DocumentKind, owner tenant.Ref, ids []string, options *writeOptions, update documentUpdate) error {
	codec := c.newDocumentCipher(owner)
	for loadCount := 0; ; loadCount++ {
		if err := c.updateWithCipher(ctx, kind, codec, ids, options, update); !errors.Is(err, errKeyNeeded) || loadCount == maxKeyLoads {
			return err
		}
		if err := codec.loadOrCreateKey(ctx); err != nil { // No other tenant's write waits meanwhile.
			return err
		}
	}
}

// documentUpdate returns the next definition of a document. stored has the current definition as its value, and is nil if there is none.
type documentUpdate func(id string, stored *mvccpb.KeyValue) (json.RawMessage, error)

// updateWithCipher is one attempt of updateDocuments. It returns errKeyNeeded unless codec has the key that it needs.
func (c *connection) updateWithCipher(ctx context.Context, kind DocumentKind, codec *documentCipher, ids []string, options *writeOptions, update documentUpdate) error {
	owner := codec.owner
	prefix, keys := kind.formatPrefix(owner), []string{schema.ClusterVersionKey, codec.getEntryKey()}
	for _, id := range ids {
		keys = append(keys, prefix+id)
	}
	write := &spaceWrite{owner: owner, keys: keys, byteCount: len(ids) * kind.MaxBytes}
	if options != nil {
		if write.byteCount = options.byteCount; options.fenceKey != "" {
			write.keys = append(write.keys, options.fenceKey)
		}
	}
	write.plan = func(ctx context.Context, current etcdclient.ReadSet) (change spaceChange, _ error) {
		if options != nil && current[options.fenceKey].GetModRevision() != options.fenceRevision {
			return change, metaapi.ErrFenced
		}
		version, err := schema.DecodeClusterVersion(current[schema.ClusterVersionKey])
		if err != nil {
			return change, err
		}
		codec.isCurrent = current[codec.getEntryKey()] != nil
		var addedCount int
		for _, id := range ids {
			stored := current[prefix+id]
			previous, err := codec.decodeWithKey(stored)
			if err != nil {
				return change, err
			}
			var decoded *mvccpb.KeyValue
			if previous.Definition != nil {
				decoded = &mvccpb.KeyValue{Value: previous.Definition, CreateRevision: stored.CreateRevision}
			}
			definition, err := update(id, decoded)
			if err == nil && kind == RulesKind { // It has one document.
				change.operations, err = planRulesDigest(current, owner, definition)
			} else if err == nil && kind == AlertStateKind {
				err = checkAlertData(current, owner, previous.Definition, definition)
			}
			switch {
			case err != nil:
				return change, err
			case definition == nil && stored != nil:
				change.operations, addedCount = append(change.operations, clientv3.OpDelete(prefix+id)), addedCount-1
				change.addedBytes -= measureValue(stored.Value)
			case definition != nil:
				if err := cmp.Or(kind.validateDocument(id, definition), current.CheckSpace()); err != nil {
					return change, err
				}
				if bytes.Equal(definition, previous.Definition) && !codec.hasPreviousKey(stored) {
					continue
				}
				value, err := codec.encode(prefix+id, definition, version)
				if err != nil {
					return change, err
				}
				change.operations = append(change.operations, clientv3.OpPut(prefix+id, string(value)))
				change.addedBytes += measureValue(value) - measureValue(stored.GetValue())
				change.writtenBytes += measureValue(value)
				if stored == nil {
					addedCount++
				}
			}
		}
		if change.writtenBytes == 0 {
			return change, nil
		}
		return change, c.checkKindLimits(ctx, kind, owner, version, addedCount)
	}
	return c.updateTenantValues(ctx, write)
}

// checkKindLimits returns an error unless owner may write documents of kind at the cluster version, and add addedCount.
func (c *connection) checkKindLimits(ctx context.Context, kind DocumentKind, owner tenant.Ref, version, addedCount int) error {
	if version < kind.minClusterVersion {
		return apierror.New(apierror.Invalid, "cluster_version_too_low", "%s need cluster version %d, and the cluster has version %d: an operator must finish the upgrade",
			cmp.Or(kind.featureName, kind.pluralName), kind.minClusterVersion, version)
	}
	if addedCount > 0 {
		existing, err := c.etcd.ReadKeys(ctx, kind.formatPrefix(owner), clientv3.WithPrefix(), clientv3.WithCountOnly())
		if err != nil {
			return err
		}
		if int(existing.Count)+addedCount > kind.MaxCount {
			return apierror.New(apierror.Invalid, "too_many_"+kind.pluralName, "tenant %q has %d %s: the limit is %d", owner.ID, existing.Count, kind.pluralName, kind.MaxCount)
		}
	}
	return nil
}

// MaintainTenantSpace stores limits, and releases the writes that etcd's history no longer has. compactedRevision is the oldest
// revision of that history. It returns the bytes that the accounts count. REQUIRES: cluster version 3.
func (c NodeStore) MaintainTenantSpace(ctx context.Context, limits TenantSpaceLimits, compactedRevision int64) (usedBytes int64, err error) {
	_, err = c.etcd.UpdateKeys(ctx, []string{tenantSpaceKey}, func(current etcdclient.ReadSet) ([]clientv3.Op, error) {
		total, err := decodeOptionalValue[spaceTotal](current[tenantSpaceKey])
		if total.Period == 0 || total.getHistoryBytes() > 0 && compactedRevision >= total.PeriodRevision {
			total.advancePeriod(total.Period + 1)
			total.PeriodRevision = current[tenantSpaceKey].GetModRevision()
		}
		total.TenantSpaceLimits, usedBytes = limits, total.StoredBytes+total.getHistoryBytes()
		return current.PlanPut(tenantSpaceKey, schema.EncodeValue(total)), err
	})
	return usedBytes, err
}

// ReleaseDeletedTenantSpace removes the accounts of the tenants that are deleted in view. Their values were deleted with them.
func (c NodeStore) ReleaseDeletedTenantSpace(ctx context.Context, view *clusterview.View) error {
	owners, _, err := etcdclient.ListValues(ctx, c.etcd, tenantSpaceAccountPrefix, func(stored *mvccpb.KeyValue) (tenant.Ref, error) {
		return parseTenantPath(tenantSpaceAccountPrefix, string(stored.Key))
	})
	for _, owner := range owners {
		if err == nil && view.IsTenantDeleted(owner) {
			err = c.deleteSpaceAccount(ctx, formatTenantPath(tenantSpaceAccountPrefix, owner))
		}
	}
	return err
}

func (c NodeStore) deleteSpaceAccount(ctx context.Context, accountKey string) error {
	_, err := c.etcd.UpdateKeys(ctx, []string{accountKey, tenantSpaceKey}, func(current etcdclient.ReadSet) ([]clientv3.Op, error) {
		if current[accountKey] == nil || current[tenantSpaceKey] == nil {
			return nil, nil
		}
		account, accountErr := schema.DecodeValue[spaceUsage](current[accountKey])
		total, totalErr := schema.DecodeValue[spaceTotal](current[tenantSpaceKey])
		total.StoredBytes -= account.StoredBytes
		return []clientv3.Op{clientv3.OpDelete(accountKey), clientv3.OpPut(tenantSpaceKey, schema.EncodeValue(total))}, cmp.Or(accountErr, totalErr)
	})
	return err
}
