package auth

import (
	"context"
	"maps"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/tenant"
)

var errUnverifiableTable = apierror.New(apierror.Unavailable, "metastore_unavailable",
	"this gateway does not know the table, and cannot reach the metadata store to look it up")

// NewQueryRequest returns a request that runs query with the caller's limits and tables.
func (c Caller) NewQueryRequest(query plan.Request) *queryclient.Request {
	return &queryclient.Request{Credential: c.Credential, Tenant: *c.Tenant, AllowedTables: c.AllowedTables, Query: query}
}

// ListTables returns the tenant's tables that the caller may use.
func (c Caller) ListTables() tenant.TableSet {
	if len(c.AllowedTables) > 0 {
		return c.AllowedTables
	}
	return c.Tenant.ListTables()
}

// FindTable returns the table with the given name. It fails with 403 if the caller may not use it, and with 404 if there is none.
func (c Caller) FindTable(name string) (tenant.Table, error) {
	return queryclient.ResolveTable(c.Tenant, c.AllowedTables, name)
}

// GetVisibleLimits returns the tenant's limits without those of the tables that the caller may not use.
func (c Caller) GetVisibleLimits() tenant.Limits {
	limits := c.Limits
	limits.Tables = maps.Clone(limits.Tables)
	maps.DeleteFunc(limits.Tables, func(table tenant.Table, _ tenant.TableLimits) bool { return !c.AllowedTables.Allows(table) })
	return limits
}

// FindIngestTable is [Caller.FindTable] for a key of owner. Agents drop their data on a 404, so only a current view justifies one.
func (a *Authenticator) FindIngestTable(ctx context.Context, owner *tenant.Tenant, key *tenant.Key, name string) (tenant.Table, error) {
	table, err := queryclient.ResolveTable(owner, key.Tables, name)
	if !apierror.HasCode(err, queryclient.CodeUnknownTable) {
		return table, err
	} else if a.RefreshView(ctx) != nil {
		return table, errUnverifiableTable
	}
	_, owner, isFound := a.views.GetView().GetKey(key.Hash)
	if !isFound {
		return table, errInvalidKey
	}
	return queryclient.ResolveTable(owner, key.Tables, name)
}
