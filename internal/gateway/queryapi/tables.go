package queryapi

import (
	"net/http"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/auth"
	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/query/sql"
	"github.com/zorvane/zorvane/internal/tenant"
)

// ServeTableList returns the tables that the caller may use. It calls no other node.
func ServeTableList(w http.ResponseWriter, _ *http.Request, caller auth.Caller) error {
	var list api.TableList
	for _, table := range caller.ListTables() {
		list.Tables = append(list.Tables, api.Table{Name: table, Retention: caller.GetRetentionPolicy(table).Retention})
	}
	return httpapi.WriteJSON(w, http.StatusOK, list)
}

// findQueriedTable is [auth.Caller.FindTable] for a name in the body of a query, where an unknown one is a 400.
func findQueriedTable(caller auth.Caller, name string) (tenant.Table, error) {
	table, err := caller.FindTable(name)
	if apierror.HasCode(err, queryclient.CodeUnknownTable) {
		return table, apierror.New(apierror.Invalid, codeInvalidQueryRequest, "%s", apierror.From(err).Message)
	}
	return table, err
}

// checkStatementTables fails with 403 if a saved statement names a table that the caller may not use, whether or not it exists. It protects the
// statement's text. The coordinator protects the events.
func checkStatementTables(caller auth.Caller, statement string) error {
	if len(caller.AllowedTables) == 0 {
		return nil
	}
	names, err := sql.ListTableNames(statement, sql.DuckDB)
	if err != nil {
		return apierror.New(apierror.Forbidden, queryclient.CodeTableForbidden, "the API key is limited to some tables, and those of an invalid statement are not known")
	}
	for _, name := range names {
		if _, err := caller.FindTable(name.Name); err != nil && !name.IsCommonTable {
			return err
		}
	}
	return nil
}
