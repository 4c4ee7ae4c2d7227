package queryapi

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/auth"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/sql"
	"github.com/zorvane/zorvane/internal/tenant"
)

// NewSavedSearches returns the endpoints of a tenant's saved searches.
func (q *API) NewSavedSearches(store metastore.DocumentStore) *SavedDocuments[api.SavedSearch] {
	return &SavedDocuments[api.SavedSearch]{
		documents: q.newDocuments(store), kind: metastore.SearchKind, prepare: prepareSavedSearch, checkTables: checkSearchTables,
		newList: func(searches []api.SavedSearch, isStale bool) any {
			return api.SavedSearchList{Searches: searches, Stale: isStale}
		},
	}
}

func prepareSavedSearch(r *http.Request, caller auth.Caller, search *api.SavedSearch) (metastore.DocumentKind, error) {
	kind := metastore.SearchKind
	if err := kind.CheckSize([]byte(search.Search + search.SQL)); err != nil { // It is not worth parsing.
		return kind, err
	}
	if err := cmp.Or(adoptPathID(r, &search.ID), validateSavedSearch(search)); err != nil {
		return kind, apierror.New(apierror.Invalid, "invalid_search", "%v", err)
	} else if search.SQL != "" {
		return kind, nil
	}
	search.Table = cmp.Or(search.Table, tenant.Logs.String())
	_, err := findQueriedTable(caller, search.Table)
	return kind, err
}

func validateSavedSearch(search *api.SavedSearch) error {
	switch {
	case strings.TrimSpace(search.Title) == "":
		return errors.New("title is blank")
	case search.SQL != "" && (search.Search != "" || search.Table != ""):
		return errors.New("sql is set beside search or table: expected either")
	case search.SQL != "":
		if _, err := sql.Parse(search.SQL, sql.DuckDB); err != nil {
			return fmt.Errorf("sql is invalid: %w", err)
		}
	case strings.TrimSpace(search.Search) != "":
		if _, err := plan.Compile(plan.Request{SQL: "SELECT 1 FROM logs WHERE search(" + quoteSQL(search.Search, `'`) + ")"}); err != nil {
			message, _, _ := strings.Cut(apierror.From(err).Message, ", at position ")
			return fmt.Errorf("search is invalid: %s", message)
		}
	}
	return validateOptionalDuration("range", search.Range)
}

func checkSearchTables(caller auth.Caller, search api.SavedSearch) error {
	if search.SQL != "" {
		return checkStatementTables(caller, search.SQL)
	}
	return checkStatementTables(caller, "DESCRIBE "+quoteSQL(search.Table, `"`))
}
