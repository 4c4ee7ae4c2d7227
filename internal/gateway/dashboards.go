package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/apierror"
	"github.com/zorvane/zorvane/internal/metastore"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	// linearizableReadTimeout is how long a read waits for a metastore quorum before it accepts an older answer.
	linearizableReadTimeout = time.Second
	// staleReadTimeout is how long it then waits for any member.
	staleReadTimeout = 2 * time.Second
)

func (s *Server) listDashboards(w http.ResponseWriter, r *http.Request, owner *tenant.Tenant) error {
	list, err := s.readDashboards(r.Context(), owner.Ref(), func(ctx context.Context) ([]metastore.Dashboard, error) {
		return s.Metastore.ListDashboards(ctx, owner.Ref())
	})
	if err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, list)
}

func (s *Server) getDashboard(w http.ResponseWriter, r *http.Request, owner *tenant.Tenant) error {
	id := r.PathValue("id")
	list, err := s.readDashboards(r.Context(), owner.Ref(), func(ctx context.Context) ([]metastore.Dashboard, error) {
		stored, err := s.Metastore.GetDashboard(ctx, owner.Ref(), id)
		return []metastore.Dashboard{stored}, err
	})
	if err != nil {
		return err
	}
	index := slices.IndexFunc(list.Dashboards, func(dashboard api.Dashboard) bool { return dashboard.ID == id })
	if index < 0 {
		return apierror.New(apierror.NotFound, "dashboard_not_found", "dashboard %.100q does not exist", id)
	}
	return writeJSON(w, http.StatusOK, list.Dashboards[index])
}

// readDashboards returns the result of readCurrent. Without a quorum, it returns all of owner's dashboards as one metastore
// member knows them.
func (s *Server) readDashboards(
	ctx context.Context, owner tenant.Ref, readCurrent func(context.Context) ([]metastore.Dashboard, error),
) (api.DashboardList, error) {
	currentCtx, cancel := context.WithTimeout(ctx, linearizableReadTimeout)
	defer cancel()
	stored, err := readCurrent(currentCtx)
	list := api.DashboardList{Stale: errors.Is(err, metastore.ErrUnavailable)}
	if list.Stale {
		staleCtx, cancel := context.WithTimeout(ctx, staleReadTimeout)
		defer cancel()
		stored, err = s.Metastore.ListDashboardsStale(staleCtx, owner)
	}
	if err != nil {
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

func (s *Server) putDashboard(w http.ResponseWriter, r *http.Request, owner *tenant.Tenant) error {
	dashboard := api.Dashboard{}
	if err := readJSON(r, &dashboard); err != nil {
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
	if err := s.Metastore.PutDashboard(r.Context(), owner.Ref(), metastore.Dashboard{ID: id, Definition: definition}); err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, dashboard)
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

func (s *Server) deleteDashboard(w http.ResponseWriter, r *http.Request, owner *tenant.Tenant) error {
	if err := s.Metastore.DeleteDashboard(r.Context(), owner.Ref(), r.PathValue("id")); err != nil {
		return err
	}
	return writeEmptyObject(w)
}
