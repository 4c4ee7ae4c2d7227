package adminapi

import (
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/httpapi"
)

func (a *API) raiseClusterVersion(w http.ResponseWriter, r *http.Request) error {
	var request api.ClusterVersionRequest
	if err := httpapi.ReadJSON(r, &request); err != nil {
		return err
	}
	err := a.Nodes.RaiseClusterVersion(r.Context(), request.Version)
	if err == nil {
		err = a.waitForChangeLog(r.Context(), "the version is in force, but a restore could lower it")
	}
	return a.finishChange(w, r, err)
}

// listUpgradeProblems names the remaining step of an upgrade.
func listUpgradeProblems(status *api.ClusterStatus) []api.Problem {
	releases, commonVersion := slices.Collect(maps.Values(status.ObjectStoreReleases)), math.MaxInt
	for index := range status.Nodes {
		releases, commonVersion = append(releases, status.Nodes[index].Release), min(commonVersion, status.Nodes[index].MaxClusterVersion)
	}
	slices.Sort(releases)
	switch releases = slices.Compact(releases); {
	case len(releases) > 1:
		return []api.Problem{api.NewProblem("upgrade_unfinished", api.SeverityWarning, "nodes run different releases: %s", strings.Join(releases, ", "))}
	case len(status.Nodes) > 0 && commonVersion > status.ClusterVersion:
		return []api.Problem{api.NewProblem("upgrade_unfinished", api.SeverityWarning,
			"every node is upgraded: once you will not roll back, run `zorvane cluster raise-version %d`", status.ClusterVersion+1)}
	}
	return nil
}
