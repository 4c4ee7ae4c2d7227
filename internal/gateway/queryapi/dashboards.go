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
	"github.com/zorvane/zorvane/internal/gateway/metering"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/apierror"
)

const (
	// linearizableReadTimeout is how long a read waits for a metastore quorum before it accepts an older answer.
	linearizableReadTimeout = time.Second
	// staleReadTimeout is how long it then waits for any member.
	staleReadTimeout = 2 * time.Second
	// listTimeout bounds the read of all of a tenant's dashboards.
	listTimeout = 5 * time.Second
)

// Dashboards serves a tenant's saved dashboards.
type Dashboards struct {
	store       metastore.DashboardStore
	replyBudget *replyBudget
	meters      *metering.Table[metering.Meter]
}

// NewDashboards returns endpoints whose replies share the memory budget of queries.
func (q *API) NewDashboards(store metastore.DashboardStore) *Dashboards {
	return &Dashboards{store: store, replyBudget: q.replyBudget, meters: q.meters}
}

// ServeList returns all of the caller's dashboards. Without a quorum, they are from a stale read of one metastore member.
func (d *Dashboards) ServeList(w http.ResponseWriter, r *http.Request, caller auth.Caller) error {
	// A small read detects the quorum, so that a list that is merely slow is not abandoned and read again.
	ctx, cancel := context.WithTimeout(r.Context(), linearizableReadTimeout)
	defer cancel()
	_, err := d.store.ReadRevision(ctx)
	list, readDashboards := api.DashboardList{}, d.store.ListDashboards
	if errors.Is(err, metaapi.ErrUnavailable) {
		list.Stale, readDashboards = true, d.store.ListDashboardsStale
	}
	var stored []metastore.Dashboard
	err = d.meters.GetOrCreate(caller.Tenant).RunListing(r.Context(), func() (_ int, err error) {
		// A member finishes an abandoned read, so a client that disconnects is charged too.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(r.Context()), listTimeout)
		defer cancel()
		stored, err = readDashboards(ctx, caller.Ref())
		return sumDefinitionBytes(stored), err
	})
	if err != nil {
		return err
	}
	memory := d.replyBudget.newMemory(caller.Tenant, reencodedFactor)
	defer memory.release()
	if list.Dashboards, err = decodeDashboards(memory, stored...); err != nil {
		return err
	}
	return writeChargedJSON(w, list)
}

// ServeGet returns one dashboard. Without a quorum, it is from a stale read of one metastore member.
func (d *Dashboards) ServeGet(w http.ResponseWriter, r *http.Request, caller auth.Caller) error {
	id := r.PathValue("id")
	ctx, cancel := context.WithTimeout(r.Context(), linearizableReadTimeout)
	defer cancel()
	stored, err := d.store.GetDashboard(ctx, caller.Ref(), id)
	if errors.Is(err, metaapi.ErrUnavailable) {
		ctx, cancel := context.WithTimeout(r.Context(), staleReadTimeout)
		defer cancel()
		stored, err = d.store.GetDashboardStale(ctx, caller.Ref(), id)
	}
	if err != nil {
		return err
	}
	memory := d.replyBudget.newMemory(caller.Tenant, reencodedFactor)
	defer memory.release()
	dashboards, err := decodeDashboards(memory, stored)
	if err != nil {
		return err
	}
	w.Header().Set("ETag", stored.GetEntityTag())
	return writeChargedJSON(w, dashboards[0])
}

func sumDefinitionBytes(stored []metastore.Dashboard) (byteCount int) {
	for _, dashboard := range stored {
		byteCount += len(dashboard.Definition)
	}
	return byteCount
}

// decodeDashboards charges the definitions to memory and decodes them.
func decodeDashboards(memory *replyMemory, stored ...metastore.Dashboard) ([]api.Dashboard, error) {
	if err := memory.reserve(sumDefinitionBytes(stored)); err != nil {
		return nil, err
	}
	dashboards := make([]api.Dashboard, len(stored))
	for index, dashboard := range stored {
		if err := json.Unmarshal(dashboard.Definition, &dashboards[index]); err != nil {
			return nil, fmt.Errorf("decode dashboard %q: %w", dashboard.ID, err)
		}
	}
	return dashboards, nil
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
	if len(definition) <= metastore.MaxDashboardBytes { // The store refuses a larger one, which is not worth parsing.
		if err := d.checkContents(r.Context(), caller, dashboard); err != nil {
			return err
		}
	}
	stored := metastore.Dashboard{ID: id, Definition: definition}
	if err := d.store.PutDashboardIfMatch(r.Context(), caller.Ref(), stored, r.Header.Get("If-Match")); err != nil {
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
	stored, err := d.store.GetDashboard(ctx, caller.Ref(), dashboard.ID)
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

// ServeDelete deletes a dashboard.
func (d *Dashboards) ServeDelete(w http.ResponseWriter, r *http.Request, caller auth.Caller) error {
	if err := d.store.DeleteDashboard(r.Context(), caller.Ref(), r.PathValue("id")); err != nil {
		return err
	}
	return httpapi.WriteEmptyObject(w)
}
