package controller

import (
	"maps"
	"slices"
	"strings"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
)

// listStoreZoneProblems names the zones whose loss the object stores would not survive. An external service has no zone.
func (t *term) listStoreZoneProblems() (problems []api.Problem) {
	locationsByZone := map[string][]string{}
	for _, location := range t.Objects.Locations() {
		zone := t.Objects.GetZone(location)
		locationsByZone[zone] = append(locationsByZone[zone], location)
	}
	if unknown := locationsByZone[""]; len(unknown) > 0 {
		if len(locationsByZone) > 1 {
			problems = append(problems, api.NewProblem("zone_missing", api.SeverityWarning, "these object stores have reported no --zone: %s", strings.Join(unknown, ", ")))
		}
		return problems
	}
	for _, zone := range slices.Sorted(maps.Keys(locationsByZone)) {
		hasOtherZone := slices.ContainsFunc(t.Views.GetView().Nodes, func(n metastore.Node) bool { return n.Zone != zone })
		remainingCount := len(t.Objects.Locations()) - len(locationsByZone[zone])
		switch {
		case hasOtherZone && len(t.Objects.Locations()) == 1:
			// A single store stands in for a regional service. No status permits its loss, with or without zones.
			problems = append(problems, api.NewProblem("zone_single_store", api.SeverityWarning, "the loss of zone %s would stop the only object store", zone))
		case hasOtherZone && (t.Objects.CopyCount() == 1 || remainingCount < t.Objects.CopyCount()):
			problems = append(problems, api.NewProblem("zone_unsafe", api.SeverityWarning,
				"the loss of zone %s would stop the object store: it needs --object-copies of 2 or more, and as many stores in the other zones", zone))
		case len(locationsByZone) == 2:
			problems = append(problems, api.NewProblem("zone_unsafe", api.SeverityWarning, "the loss of zone %s would stop commits: an upload needs object stores in two zones", zone))
		}
	}
	return problems
}
