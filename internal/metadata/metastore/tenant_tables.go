package metastore

import (
	"cmp"
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/etcdclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/tenant"
)

// checkTablesAreSupported fails while a node may run that would ignore the tables of a tenant or a key. current has the cluster's version.
func checkTablesAreSupported(current etcdclient.ReadSet) error {
	version, err := schema.DecodeClusterVersion(current[schema.ClusterVersionKey])
	if err == nil && version < release.ClusterVersion3 {
		return apierror.New(apierror.Invalid, "cluster_version_too_low", "tables need cluster version %d, and the cluster has version %d: an operator must finish the upgrade",
			release.ClusterVersion3, version)
	}
	return err
}

// checkKeyTables returns an error unless a key of owner can be limited to tables.
func checkKeyTables(current etcdclient.ReadSet, owner *tenant.Tenant, tables tenant.TableSet) error {
	for _, table := range tables {
		if _, err := owner.FindTable(table.String()); err != nil {
			return metaapi.NewInvalidError("unknown_table", err)
		}
	}
	if len(tables) == 0 {
		return nil
	}
	return checkTablesAreSupported(current)
}

// planTableRetentions returns the histories of tables, which replace those of previous. Only an explicit retention changes that of a table.
func planTableRetentions(previous *tenant.Tenant, tables tenant.DeclaredTables) map[tenant.Table]tenant.RetentionHistory {
	histories := map[tenant.Table]tenant.RetentionHistory{}
	for table, limits := range tables {
		if previous.HasTable(table) {
			histories[table] = previous.GetRetentionPolicy(table).PlanChange(limits.Retention, true)
		}
	}
	return histories
}

// resolveHistory replaces the snapshots that stand for the write at modRevision.
func resolveHistory(history tenant.RetentionHistory, modRevision int64) tenant.RetentionHistory {
	for _, earlier := range []*tenant.EarlierRetention{&history.EarlierRetention, &history.ReplacedRetention} {
		if earlier.Retention > 0 {
			earlier.UntilSnapshot = cmp.Or(earlier.UntilSnapshot, modRevision)
		}
	}
	return history
}

// resolveTableHistories is resolveHistory for each table. It omits the empty histories, and returns nil if all are empty.
func resolveTableHistories(histories map[tenant.Table]tenant.RetentionHistory, modRevision int64) (resolved map[tenant.Table]tenant.RetentionHistory) {
	for table, history := range histories {
		if history == (tenant.RetentionHistory{}) {
			continue
		} else if resolved == nil {
			resolved = map[tenant.Table]tenant.RetentionHistory{}
		}
		resolved[table] = resolveHistory(history, modRevision)
	}
	return resolved
}

// isCriticalUpdate reports whether a restore that undid the update from previous to next would delete or hide events.
func isCriticalUpdate(previous, next *tenant.Tenant) bool {
	return slices.ContainsFunc(next.ListTables(), func(table tenant.Table) bool {
		return !previous.HasTable(table) || next.GetRetentionPolicy(table).Retention > previous.GetRetentionPolicy(table).Retention
	})
}

// logLoweredRetentions warns of each retention that the write of stored at revision has lowered.
func (c TenantStore) logLoweredRetentions(stored *tenant.Tenant, revision int64) {
	for _, table := range stored.ListTables() {
		if policy := stored.GetRetentionPolicy(table); policy.ReplacedRetention.UntilSnapshot == revision {
			c.logger.Warn("a tenant's retention was lowered", "tenant", stored.ID, "table", table.String(),
				"retention", policy.Retention.String(), "replaced_retention", policy.ReplacedRetention.Retention.String())
		}
	}
}
