package coordinator

import (
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/query/sql"
)

// checkTables returns an error unless the tenant has every table that compiled reads, and the request may use it.
//
// Invariant: every read of events is a query, and this check precedes its first listing of files and its first lookup in a cache.
// A table is allowed or forbidden as a whole, so keys can share cached results.
func checkTables(request *queryclient.Request, compiled *plan.Plan) error {
	for _, stage := range compiled.Stages {
		if stage.Table == "" {
			continue
		}
		_, err := queryclient.ResolveTable(&request.Tenant, request.AllowedTables, stage.Table)
		if apierror.HasCode(err, queryclient.CodeUnknownTable) {
			return plan.ConvertError(request.Query.SQL, sql.Errorf(findTableOffset(request.Query, stage.Table), "%s", apierror.From(err).Message))
		} else if err != nil {
			return err
		}
	}
	return nil
}

func findTableOffset(query plan.Request, table string) int {
	names, _ := sql.ListTableNames(query.SQL, query.Dialect) // The statement has been compiled.
	for _, name := range names {
		if name.Name == table {
			return name.Offset
		}
	}
	return 0
}
