package queryapi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/auth"
	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	// linearizableReadTimeout is how long a read waits for a metastore quorum before it accepts an older answer.
	linearizableReadTimeout = time.Second
	// staleReadTimeout is how long it then waits for any member.
	staleReadTimeout = 2 * time.Second
)

// Dashboards serves a tenant's saved dashboards.
type Dashboards struct {
	store       metastore.DashboardStore
	replyBudget *replyBudget
}

// NewDashboards returns endpoints whose replies share the memory budget of queries.
func (q *API) NewDashboards(store metastore.DashboardStore) *Dashboards {
	return &Dashboards{store: store, replyBudget: q.replyBudget}
}

// ServeList returns all of the caller's dashboards.
func (d *Dashboards) ServeList(w http.ResponseWriter, r *http.Request, caller auth.Caller) error {
	memory := d.replyBudget.newMemory(caller.Tenant, reencodedFactor)
	defer memory.release()
	list, err := d.readDashboards(r.Context(), caller.Ref(), memory, func(ctx context.Context) ([]metastore.Dashboard, error) {
		return d.store.ListDashboards(ctx, caller.Ref())
	})
	if err != nil {
		return err
	}
	return writeChargedJSON(w, list)
}

// ServeGet returns one dashboard.
func (d *Dashboards) ServeGet(w http.ResponseWriter, r *http.Request, caller auth.Caller) error {
	id := r.PathValue("id")
	memory := d.replyBudget.newMemory(caller.Tenant, reencodedFactor)
	defer memory.release()
	list, err := d.readDashboards(r.Context(), caller.Ref(), memory, func(ctx context.Context) ([]metastore.Dashboard, error) {
		stored, err := d.store.GetDashboard(ctx, caller.Ref(), id)
		return []metastore.Dashboard{stored}, err
	})
	if err != nil {
		return err
	}
	index := slices.IndexFunc(list.Dashboards, func(dashboard api.Dashboard) bool { return dashboard.ID == id })
	if index < 0 {
		return apierror.New(apierror.NotFound, "dashboard_not_found", "dashboard %.100q does not exist", id)
	}
	return writeChargedJSON(w, list.Dashboards[index])
}

// readDashboards returns the result of readCurrent. Without a quorum, it returns all of owner's dashboards from a stale read of
// one metastore member. They are charged to memory.
func (d *Dashboards) readDashboards(
	ctx context.Context, owner tenant.Ref, memory *replyMemory, readCurrent func(context.Context) ([]metastore.Dashboard, error),
) (api.DashboardList, error) {
	currentCtx, cancel := context.WithTimeout(ctx, linearizableReadTimeout)
	defer cancel()
	stored, err := readCurrent(currentCtx)
	list := api.DashboardList{Stale: errors.Is(err, metastore.ErrUnavailable)}
	if list.Stale {
		staleCtx, cancel := context.WithTimeout(ctx, staleReadTimeout)
		defer cancel()
		stored, err = d.store.ListDashboardsStale(staleCtx, owner)
	}
	if err != nil {
		return list, err
	}
	byteCount := 0
	for _, dashboard := range stored {
		byteCount += len(dashboard.Definition)
	}
	if err := memory.reserve(byteCount); err != nil {
		return list, err
	}
	list.Dashboards = make([]api.Dashboard, len(stored))
	for index, dashboard := range stored {
		if err := json.Unmarshal(dashboard.Definition, &list.Dashboards[index]); err != nil {
			return list, fmt.Errorf("decode dashboard %q: %w", dashboard.ID, err)
		}
	}
	return list, nil
}

// ServePut creates or replaces a dashboard.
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
	if err := d.store.PutDashboard(r.Context(), caller.Ref(), metastore.Dashboard{ID: id, Definition: definition}); err != nil {
		return err
	}
	return httpapi.WriteJSON(w, http.StatusOK, dashboard)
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

// ServeDelete deletes a dashboard.
func (d *Dashboards) ServeDelete(w http.ResponseWriter, r *http.Request, caller auth.Caller) error {
	if err := d.store.DeleteDashboard(r.Context(), caller.Ref(), r.PathValue("id")); err != nil {
		return err
	}
	return httpapi.WriteEmptyObject(w)
}
