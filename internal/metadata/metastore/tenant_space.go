package metastore

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"strconv"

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

// tenantValueKind is one kind of value in tenant space.
type tenantValueKind struct {
	// name is singular, and part of error codes.
	name, prefix string
	maxCount     int64
}

var tenantValueKinds = []tenantValueKind{dashboardKind}

func formatTenantPath(prefix string, owner tenant.Ref) string {
	return fmt.Sprintf("%s%s/%d", prefix, owner.ID, owner.Incarnation)
}

func (k tenantValueKind) formatPrefix(owner tenant.Ref) string {
	return formatTenantPath(k.prefix, owner) + "/"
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
			"tenant %q stores %d bytes of dashboards, and %d more exceed its share of the metastore; delete some", owner.ID, account.StoredBytes, addedBytes)
	}
	history := tenant.Budget{Capacity: t.MaxHistoryBytes, Used: t.getHistoryBytes(), TenantCount: t.TenantCount}
	if !history.Admits(owner.Limits.Weight, account.getHistoryBytes(), writtenBytes) {
		return apierror.New(apierror.Throttled, "write_share_exceeded",
			"tenant %q has saved %d bytes of dashboards in the last minutes, and %d more exceed its share of the metastore's history", owner.ID, account.getHistoryBytes(), writtenBytes)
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

// tenantValueChange is the state of one transaction on a value in tenant space.
type tenantValueChange struct {
	current    etcdclient.ReadSet
	accountKey string
	owner      tenant.Tenant
	account    spaceUsage
	total      spaceTotal
}

// planAccounts returns the operations that count a write. They include the account even if nothing is counted, for invariant 1.
func (c *tenantValueChange) planAccounts(addedBytes, writtenBytes int64) []clientv3.Op {
	if c.total.Period == 0 {
		return []clientv3.Op{clientv3.OpPut(c.accountKey, schema.EncodeValue(spaceUsage{}))}
	}
	for _, usage := range []*spaceUsage{&c.account, &c.total.spaceUsage} {
		usage.StoredBytes += addedBytes
		usage.WrittenBytes += writtenBytes
	}
	return []clientv3.Op{clientv3.OpPut(c.accountKey, schema.EncodeValue(c.account)), clientv3.OpPut(tenantSpaceKey, schema.EncodeValue(c.total))}
}

// updateTenantValue is UpdateKeys for one value of owner. It first counts the values of an account that has not been counted.
func (c *connection) updateTenantValue(ctx context.Context, owner tenant.Ref, key string, plan func(context.Context, *tenantValueChange) ([]clientv3.Op, error)) error {
	ctx, cancel := context.WithTimeout(ctx, etcdclient.CallTimeout)
	defer cancel()
	// All writes conflict on the total, so tenants take turns instead of retrying against each other.
	slot, err := c.tenantWrites.NewJob(owner.ID, tenant.DefaultWeight).Acquire(ctx)
	if err != nil {
		return fmt.Errorf("%w: wait for earlier writes of tenants: %w", metaapi.ErrUnavailable, err)
	}
	defer slot.Release()
	tenantKey, accountKey := schema.TenantPrefix+owner.ID, formatTenantPath(tenantSpaceAccountPrefix, owner)
	for isPlanned := false; !isPlanned && err == nil; {
		_, err = c.etcd.UpdateKeys(ctx, []string{tenantKey, key, accountKey, tenantSpaceKey, schema.FullKey}, func(current etcdclient.ReadSet) (_ []clientv3.Op, err error) {
			change := tenantValueChange{current: current, accountKey: accountKey}
			if current[tenantKey] == nil {
				return nil, metaapi.NewNotFoundError("tenant", owner.ID)
			}
			if change.owner, err = decodeTenant(current[tenantKey]); err != nil || change.owner.Ref() != owner {
				return nil, cmp.Or(err, metaapi.NewNotFoundError("tenant", owner.ID))
			}
			if change.total, err = decodeOptionalValue[spaceTotal](current[tenantSpaceKey]); err != nil {
				return nil, err
			}
			if change.account, err = decodeOptionalValue[spaceUsage](current[accountKey]); err != nil {
				return nil, err
			}
			isPlanned = change.account.Period > 0 || change.total.Period == 0
			if change.account.advancePeriod(change.total.Period); isPlanned {
				return plan(ctx, &change)
			}
			storedBytes, err := c.measureTenantValues(ctx, owner)
			return change.planAccounts(storedBytes, 0), err
		})
	}
	return err
}

func (c *connection) measureTenantValues(ctx context.Context, owner tenant.Ref) (storedBytes int64, err error) {
	for _, kind := range tenantValueKinds {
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

// putTenantValue creates or replaces a value within the limits of its kind and the tenant's shares. checkStored can refuse the
// change. It gets nil if the value does not exist.
func (c *connection) putTenantValue(ctx context.Context, kind tenantValueKind, owner tenant.Ref, id, value string, checkStored func(*mvccpb.KeyValue) error) error {
	key := kind.formatPrefix(owner) + id
	return c.updateTenantValue(ctx, owner, key, func(ctx context.Context, change *tenantValueChange) ([]clientv3.Op, error) {
		operations := change.current.PlanPut(key, value)
		if err := change.current.CheckSpace(); err != nil || len(operations) == 0 {
			return nil, err
		}
		if err := checkStored(change.current[key]); err != nil {
			return nil, err
		}
		if change.current[key] == nil {
			existing, err := c.etcd.ReadKeys(ctx, kind.formatPrefix(owner), clientv3.WithPrefix(), clientv3.WithCountOnly())
			if err != nil {
				return nil, err
			}
			if existing.Count >= kind.maxCount {
				return nil, apierror.New(apierror.Invalid, "too_many_"+kind.name+"s", "tenant %q has %d %ss: the limit is %d", owner.ID, existing.Count, kind.name, kind.maxCount)
			}
		}
		writtenBytes := measureValue([]byte(value))
		addedBytes := writtenBytes - measureValue(change.current[key].GetValue())
		if change.total.Period > 0 {
			if err := change.total.checkShares(&change.owner, &change.account, addedBytes, writtenBytes); err != nil {
				return nil, err
			}
		}
		return append(operations, change.planAccounts(addedBytes, writtenBytes)...), nil
	})
}

// deleteTenantValue needs no share, and works in a full store.
func (c *connection) deleteTenantValue(ctx context.Context, kind tenantValueKind, owner tenant.Ref, id string) error {
	key := kind.formatPrefix(owner) + id
	var createRevision int64
	err := c.updateTenantValue(ctx, owner, key, func(_ context.Context, change *tenantValueChange) ([]clientv3.Op, error) {
		stored := change.current[key]
		if stored == nil || createRevision != 0 && stored.CreateRevision != createRevision {
			return nil, nil // An earlier attempt was applied, and the key may have been created again since.
		}
		createRevision = stored.CreateRevision
		return append(change.planAccounts(-measureValue(stored.Value), 0), clientv3.OpDelete(key)), nil
	})
	if err == nil && createRevision == 0 {
		return metaapi.NewNotFoundError(kind.name, id)
	}
	return err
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
		id, incarnationText := path.Split(string(stored.Key[len(tenantSpaceAccountPrefix):]))
		incarnation, err := strconv.ParseUint(incarnationText, 10, 64)
		return tenant.Ref{ID: path.Clean(id), Incarnation: incarnation}, err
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
