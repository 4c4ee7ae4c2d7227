package adminapi

import (
	"cmp"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/clocklog"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/clock"
	"github.com/zorvane/zorvane/internal/tenant"
)

// reportStorage sums a tenant's files by the day of their oldest commit. Regular compaction merges only within a day.
func (a *API) reportStorage(w http.ResponseWriter, r *http.Request) error {
	owner, err := a.Tenants.GetTenant(r.Context(), r.PathValue("id"))
	if err != nil {
		return err
	}
	records, err := clocklog.ReadState(r.Context(), a.Records)
	if err != nil {
		return err
	}
	now := clocklog.Instant{ClusterTime: records.ClusterTime, WallTime: clock.Now().Round(0)}
	if now.IsZero() {
		now.ClusterTime = now.WallTime
	}
	dates := records.BuildLog(now.ClusterTime)
	report := api.StorageReport{Days: []api.StoredDay{}}
	for _, table := range owner.ListTables() {
		listing, err := a.Catalog.ListFiles(r.Context(), catalogclient.ListRequest{Tenant: owner.Ref(), Table: table, Start: catalogclient.MinTime, End: catalogclient.MaxTime})
		if err != nil {
			return err
		}
		sums := map[string]api.StoredDay{}
		for _, file := range listing.Files {
			day := dates.FindCommit(file.OldestRevision, now).WallTime.UTC().Format(time.DateOnly)
			sums[day] = api.StoredDay{Day: day, Table: table.String(), Events: sums[day].Events + file.RowCount, Bytes: sums[day].Bytes + file.Size}
		}
		report.Days = slices.AppendSeq(report.Days, maps.Values(sums))
	}
	slices.SortStableFunc(report.Days, func(a, b api.StoredDay) int { return cmp.Compare(a.Day, b.Day) })
	return httpapi.WriteJSON(w, http.StatusOK, report)
}

func (a *API) listFiles(w http.ResponseWriter, r *http.Request) error {
	owner, err := a.Tenants.GetTenant(r.Context(), r.PathValue("id"))
	if err != nil {
		return err
	}
	table, err := owner.FindTable(cmp.Or(r.URL.Query().Get("table"), tenant.Logs.String()))
	if err != nil {
		return apierror.New(apierror.Invalid, "unknown_table", "%v", err)
	}
	listing, err := a.Catalog.ListFiles(r.Context(), catalogclient.ListRequest{Tenant: owner.Ref(), Table: table, Start: catalogclient.MinTime, End: catalogclient.MaxTime})
	if err != nil {
		return err
	}
	list := api.FileList{Snapshot: listing.Snapshot, Files: make([]api.File, len(listing.Files))}
	for index, file := range listing.Files {
		list.Files[index] = api.File{Object: file.Object, Offset: file.Offset, Size: file.Size, Rows: file.RowCount, Locations: file.Locations}
	}
	return httpapi.WriteJSON(w, http.StatusOK, list)
}

func (a *API) compact(w http.ResponseWriter, r *http.Request) error {
	// The server detects a closed connection only after the body was read.
	if err := httpapi.ReadJSON(r, &struct{}{}); err != nil {
		return err
	}
	if err := a.Catalog.Compact(r.Context()); err != nil {
		return err
	}
	return httpapi.WriteEmptyObject(w)
}
