package queryclient

import (
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/tenant"
)

// Codes of the errors of [ResolveTable].
const (
	CodeTableForbidden = "table_forbidden"
	CodeUnknownTable   = "unknown_table"
)

// ResolveTable returns the table of owner with the given name, if a key with the tables allowed may use it. A limited key gets the same
// error for every other name, so it cannot discover which tables exist.
func ResolveTable(owner *tenant.Tenant, allowed tenant.TableSet, name string) (tenant.Table, error) {
	table, err := owner.FindTable(name)
	switch {
	case err == nil && allowed.Allows(table):
		return table, nil
	case len(allowed) > 0:
		return tenant.Table{}, apierror.New(apierror.Forbidden, CodeTableForbidden, "the API key may not use the table %.100q: its tables are %s", name, allowed)
	default:
		return tenant.Table{}, apierror.New(apierror.NotFound, CodeUnknownTable, "%v", err)
	}
}
