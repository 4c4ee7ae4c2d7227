package queryapi

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/auth"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/apierror"
)

// Dashboards serves a tenant's saved dashboards.
type Dashboards = SavedDocuments[api.Dashboard]

// NewDashboards returns endpoints whose replies share the memory budget of queries.
func (q *API) NewDashboards(store metastore.DocumentStore) *Dashboards {
	documents := q.newDocuments(store)
	return &Dashboards{
		documents: documents, kind: metastore.DashboardKind, prepare: documents.prepareDashboard, checkTables: checkDashboardTables,
		newList: func(dashboards []api.Dashboard, isStale bool) any {
			return api.DashboardList{Dashboards: dashboards, Stale: isStale}
		},
	}
}

func (d documents) prepareDashboard(r *http.Request, caller auth.Caller, dashboard *api.Dashboard) (metastore.DocumentKind, error) {
	kind := metastore.DashboardKind
	if len(dashboard.Variables) > 0 || dashboard.Compare != "" { // A gateway of release 0.2.0 would drop them.
		kind = kind.RequireVersion3("a dashboard's variables and compare")
	}
	dashboard.Panels = append([]api.Panel{}, dashboard.Panels...)
	if definition, err := json.Marshal(dashboard); err != nil || len(definition) > kind.MaxBytes { // It is not worth parsing.
		return kind, cmp.Or(err, kind.CheckSize(definition))
	}
	if err := cmp.Or(adoptPathID(r, &dashboard.ID), validateDashboard(*dashboard)); err != nil {
		return kind, apierror.New(apierror.Invalid, "invalid_dashboard", "%v", err)
	}
	return kind, d.checkContents(r.Context(), caller, *dashboard)
}

// checkContents calls validateContents. It reads the stored version only for a dashboard that is invalid without one.
func (d documents) checkContents(ctx context.Context, caller auth.Caller, dashboard api.Dashboard) error {
	var previous api.Dashboard
	if validateContents(dashboard, previous) == nil {
		return nil
	}
	stored, err := d.store.GetDocument(ctx, metastore.DashboardKind, caller.Ref(), dashboard.ID)
	if err == nil {
		err = json.Unmarshal(stored.Definition, &previous)
	}
	if err != nil && !apierror.HasCode(err, "dashboard_not_found") {
		return err
	}
	if err := validateContents(dashboard, previous); err != nil {
		return apierror.New(apierror.Invalid, "invalid_dashboard", "%v", err)
	}
	return nil
}

// checkDashboardTables fails with 403 unless the caller may use the tables of all panels and variables.
func checkDashboardTables(caller auth.Caller, dashboard api.Dashboard) (err error) {
	for _, panel := range dashboard.Panels {
		err = cmp.Or(err, checkStatementTables(caller, panel.SQL))
	}
	for _, variable := range dashboard.Variables {
		if variable.SQL != "" {
			err = cmp.Or(err, checkStatementTables(caller, variable.SQL))
		}
	}
	return err
}
