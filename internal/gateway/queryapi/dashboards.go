package queryapi

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/auth"
	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/apierror"
)

// Dashboards serves a tenant's saved dashboards.
type Dashboards struct{ documents }

// NewDashboards returns endpoints whose replies share the memory budget of queries.
func (q *API) NewDashboards(store metastore.DocumentStore) *Dashboards {
	return &Dashboards{q.newDocuments(store)}
}

// ServeList returns all of the caller's dashboards. Without a quorum, they are from a stale read of one metastore member.
func (d *Dashboards) ServeList(w http.ResponseWriter, r *http.Request, caller auth.Caller) error {
	stored, isStale, err := d.listDocuments(r.Context(), metastore.DashboardKind, caller)
	if err != nil {
		return err
	}
	memory := d.replyBudget.newMemory(caller.Tenant, reencodedFactor)
	defer memory.release()
	dashboards, err := decodeDocuments[api.Dashboard](memory, stored...)
	if err != nil {
		return err
	}
	dashboards = slices.DeleteFunc(dashboards, func(dashboard api.Dashboard) bool { return checkDashboardTables(caller, dashboard) != nil })
	return writeChargedJSON(w, api.DashboardList{Dashboards: dashboards, Stale: isStale})
}

// ServeGet returns one dashboard. Without a quorum, it is from a stale read of one metastore member.
func (d *Dashboards) ServeGet(w http.ResponseWriter, r *http.Request, caller auth.Caller) error {
	stored, _, err := d.getDocument(r.Context(), metastore.DashboardKind, caller, r.PathValue("id"))
	if err != nil {
		return err
	}
	memory := d.replyBudget.newMemory(caller.Tenant, reencodedFactor)
	defer memory.release()
	dashboards, err := decodeDocuments[api.Dashboard](memory, stored)
	if err != nil {
		return err
	}
	if err := checkDashboardTables(caller, dashboards[0]); err != nil {
		return err
	}
	w.Header().Set("ETag", stored.GetEntityTag())
	return writeChargedJSON(w, dashboards[0])
}

// ServePut creates or replaces a dashboard. With If-Match, it replaces only the version that the header names.
func (d *Dashboards) ServePut(w http.ResponseWriter, r *http.Request, caller auth.Caller) error {
	dashboard := api.Dashboard{}
	if err := httpapi.ReadJSON(r, &dashboard); err != nil {
		return err
	}
	id := r.PathValue("id")
	if err := validateDashboard(dashboard, id); err != nil {
		return apierror.New(apierror.Invalid, "invalid_dashboard", "%v", err)
	}
	dashboard.ID, dashboard.Panels = id, append([]api.Panel{}, dashboard.Panels...)
	definition, err := json.Marshal(dashboard)
	if err != nil {
		return err
	}
	if len(definition) <= metastore.DashboardKind.MaxBytes { // The store refuses a larger one, which is not worth parsing.
		if err := d.checkContents(r.Context(), caller, dashboard); err != nil {
			return err
		}
	}
	if err := checkDashboardTables(caller, dashboard); err != nil {
		return err
	}
	stored := metastore.Document{ID: id, Definition: definition}
	err = d.store.UpdateDocument(r.Context(), metastore.DashboardKind, caller.Ref(), id, func(previous json.RawMessage) (json.RawMessage, error) {
		if bytes.Equal(previous, definition) { // It may be the result of an earlier attempt.
			return previous, nil
		}
		return definition, cmp.Or(checkStoredTables(caller, previous), metastore.DashboardKind.CheckEntityTag(id, previous, r.Header.Get("If-Match")))
	})
	if err != nil {
		return err
	}
	w.Header().Set("ETag", stored.GetEntityTag())
	return httpapi.WriteJSON(w, http.StatusOK, dashboard)
}

// checkContents calls validateContents. It reads the stored version only for a dashboard that is invalid without one.
func (d *Dashboards) checkContents(ctx context.Context, caller auth.Caller, dashboard api.Dashboard) error {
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

func validateDashboard(dashboard api.Dashboard, id string) error {
	switch {
	case dashboard.ID != "" && dashboard.ID != id:
		return fmt.Errorf("id is %.100q in the body and %.100q in the path", dashboard.ID, id)
	case dashboard.Title == "":
		return errors.New("title is empty")
	case dashboard.RefreshSeconds < 0:
		return fmt.Errorf("refresh_seconds is %d: expected 0 or more", dashboard.RefreshSeconds)
	}
	if index := slices.IndexFunc(dashboard.Panels, func(panel api.Panel) bool { return panel.SQL == "" }); index >= 0 {
		return fmt.Errorf("panels[%d].sql is empty", index)
	}
	return nil
}

// checkDashboardTables fails with 403 unless the caller may use the tables of all panels.
func checkDashboardTables(caller auth.Caller, dashboard api.Dashboard) error {
	for _, panel := range dashboard.Panels {
		if err := checkStatementTables(caller, panel.SQL); err != nil {
			return err
		}
	}
	return nil
}

// checkStoredTables is checkDashboardTables for a definition, which is nil if there is no dashboard.
func checkStoredTables(caller auth.Caller, definition json.RawMessage) error {
	if definition == nil || len(caller.AllowedTables) == 0 {
		return nil
	}
	var dashboard api.Dashboard
	if err := json.Unmarshal(definition, &dashboard); err != nil {
		return fmt.Errorf("decode stored dashboard: %w", err)
	}
	return checkDashboardTables(caller, dashboard)
}

// ServeDelete deletes a dashboard.
func (d *Dashboards) ServeDelete(w http.ResponseWriter, r *http.Request, caller auth.Caller) error {
	checkStored := func(stored json.RawMessage) error { return checkStoredTables(caller, stored) }
	if err := d.store.DeleteDocument(r.Context(), metastore.DashboardKind, caller.Ref(), r.PathValue("id"), checkStored); err != nil {
		return err
	}
	return httpapi.WriteEmptyObject(w)
}
