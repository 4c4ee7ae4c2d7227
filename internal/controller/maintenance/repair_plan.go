package maintenance

import (
	"slices"
	"strings"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

// repair is an object with too few copies or zones, or whose entry names the wrong locations.
type repair struct {
	entry packmeta.Entry
	// locations lists the listed copies before the repair, and all copies after it.
	locations []string
	// isDegraded is false if the object lacks only a second zone.
	isDegraded bool
	err        error
}

// repairPlan is the difference between the entries and the listings.
type repairPlan struct {
	repairs []*repair
	// unreachable has the locations whose listing failed, and delayed those of them that are within the repair delay.
	unreachable, delayed []string
	// hasDeferredRepairs is set if repairs are left to the next inventory.
	hasDeferredRepairs bool
	// uncheckedCount counts the objects with no listed copy that may have one on a location whose listing failed.
	uncheckedCount int
	// degradedCount counts the objects that need a repair, or that have a copy on a delayed location.
	degradedCount int
	// singleZoneCount counts the other objects that can get a copy in a second zone.
	singleZoneCount int
	// lostCount counts the objects with no reachable copy. lostExample names one, and lostLocations has the locations of all.
	lostCount     int
	lostExample   string
	lostLocations map[string]bool
}

// classifyFailedLocations returns the locations whose listing failed, and those of them that are within repairDelay.
func (r *Reconciler) classifyFailedLocations(inventories []*inventory) (unreachable, delayed []string) {
	for _, listing := range inventories {
		if listing.err == nil {
			delete(r.unreachableSince, listing.location)
			continue
		}
		if r.unreachableSince[listing.location].IsZero() {
			r.unreachableSince[listing.location] = time.Now()
		}
		unreachable = append(unreachable, listing.location)
		if time.Since(r.unreachableSince[listing.location]) < r.repairDelay {
			delayed = append(delayed, listing.location)
		}
	}
	return unreachable, delayed
}

// planRepairs plans no repair of an object with a copy on a delayed location. snapshot precedes the listings, and references follows them,
// so an object that was uploaded or collected meanwhile is not taken for lost.
func (r *Reconciler) planRepairs(inventories []*inventory, snapshot int64, references ReferenceSet) *repairPlan {
	unreachable, delayed := r.classifyFailedLocations(inventories)
	plan := &repairPlan{unreachable: unreachable, delayed: delayed, lostLocations: map[string]bool{}}
	// A location that answers but fails to list is evidence of no loss, however long that lasts.
	isUnchecked := map[string]bool{}
	for _, listing := range inventories {
		isUnchecked[listing.location] = listing.err != nil && listing.hasAnswered || slices.Contains(delayed, listing.location)
	}
	inventories = selectSuccessful(inventories)
	var present []string
	var singleZone []*repair
	listings := map[string]*inventory{}
	for _, listing := range inventories {
		listings[listing.location] = listing
	}
	for entry := range references.Entries(packmeta.TierWriter, packmeta.TierFinal) {
		if entry.Revision > snapshot {
			continue
		}
		present = slices.DeleteFunc(append(present[:0], entry.Locations...), func(location string) bool {
			return listings[location] == nil || !listings[location].hasObject(entry.Object)
		})
		// Only an object that needs a repair is searched for elsewhere, or the cost would be entries times locations.
		isDegraded := len(present) < max(len(entry.Locations), r.Objects.CopyCount())
		lacksZone := !isDegraded && r.Objects.CanAddZone(entry.Locations, unreachable...)
		for index := 0; (isDegraded || lacksZone) && index < len(inventories); index++ {
			if listing := inventories[index]; listing.hasObject(entry.Object) && !slices.Contains(present, listing.location) {
				present = append(present, listing.location)
			}
		}
		switch {
		case len(present) == 0 && slices.ContainsFunc(entry.Locations, func(location string) bool { return isUnchecked[location] }):
			plan.uncheckedCount++
		case len(present) == 0:
			plan.lostCount, plan.lostExample = plan.lostCount+1, entry.Object
			for _, location := range entry.Locations {
				plan.lostLocations[location] = true
			}
		case isDegraded:
			plan.degradedCount++
			if !slices.ContainsFunc(entry.Locations, func(location string) bool { return slices.Contains(delayed, location) }) {
				plan.repairs = append(plan.repairs, &repair{entry: entry, locations: slices.Clone(present), isDegraded: true})
			}
		case lacksZone:
			singleZone = append(singleZone, &repair{entry: entry, locations: slices.Clone(present)})
		}
	}
	plan.singleZoneCount, plan.repairs = len(singleZone), append(plan.repairs, singleZone[:min(len(singleZone), maxZoneRepairCount)]...)
	return plan
}

func (r *Reconciler) reportRepairPlan(plan *repairPlan) {
	r.Metrics.UnreachableStores.Set(float64(len(plan.unreachable)))
	r.Metrics.LostObjects.Set(float64(plan.lostCount))
	r.Metrics.DegradedObjects.Set(float64(plan.degradedCount))
	var problems []api.Problem
	if plan.lostCount > 0 {
		problems = append(problems, api.NewProblem("objects_lost", api.SeverityError,
			"%d objects are lost or have no reachable copy, such as %s: `zorvane verify` lists them", plan.lostCount, plan.lostExample))
	}
	if plan.uncheckedCount > 0 {
		problems = append(problems, api.NewProblem("objects_unchecked", api.SeverityError,
			"the copies of %d objects are unknown, because the listing of %s has failed", plan.uncheckedCount, strings.Join(plan.unreachable, ", ")))
	}
	if plan.degradedCount > 0 {
		problems = append(problems, api.NewProblem("objects_degraded", api.SeverityError,
			"%d objects are degraded to fewer than %d copies: stop no object store", plan.degradedCount, r.Objects.CopyCount()))
	}
	if plan.singleZoneCount > 0 {
		problems = append(problems, api.NewProblem("zone_unsafe", api.SeverityWarning, "%d objects have all of their copies in one zone, and are being copied to another", plan.singleZoneCount))
	}
	r.Health.SetProblems(copiesCheck, problems)
}
