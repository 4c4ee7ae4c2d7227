package maintenance

import (
	"maps"
	"slices"
	"strings"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
)

// ListZoneProblems names the zones whose loss the object stores would not survive. An external service has no zone.
func (r *Reconciler) ListZoneProblems() (problems []api.Problem) {
	locationsByZone := map[string][]string{}
	for _, location := range r.Objects.Locations() {
		zone := r.Objects.GetZone(location)
		locationsByZone[zone] = append(locationsByZone[zone], location)
	}
	if unknown := locationsByZone[""]; len(unknown) > 0 {
		if len(locationsByZone) > 1 {
			problems = append(problems, api.NewProblem("zone_missing", api.SeverityWarning, "these object stores have reported no --zone: %s", strings.Join(unknown, ", ")))
		}
		return problems
	}
	for _, zone := range slices.Sorted(maps.Keys(locationsByZone)) {
		hasOtherZone := slices.ContainsFunc(r.Views.GetView().Nodes, func(n clusterview.Node) bool { return n.Zone != zone })
		remainingCount := len(r.Objects.Locations()) - len(locationsByZone[zone])
		switch {
		case hasOtherZone && len(r.Objects.Locations()) == 1:
			// A single store stands in for a regional service. No status permits its loss, with or without zones.
			problems = append(problems, api.NewProblem("zone_single_store", api.SeverityWarning, "the loss of zone %s would stop the only object store", zone))
		case hasOtherZone && (r.Objects.CopyCount() == 1 || remainingCount < r.Objects.CopyCount()):
			problems = append(problems, api.NewProblem("zone_unsafe", api.SeverityWarning,
				"the loss of zone %s would stop the object store: it needs --object-copies of 2 or more, and as many stores in the other zones", zone))
		case len(locationsByZone) == 2:
			problems = append(problems, api.NewProblem("zone_unsafe", api.SeverityWarning, "the loss of zone %s would stop commits: an upload needs object stores in two zones", zone))
		}
	}
	return problems
}
