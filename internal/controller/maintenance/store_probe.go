package maintenance

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
)

const (
	probeTimeout = catalogclient.HealthTimeout / 2
	// inventoryWaitTimeout is how long a probe waits for the inventory that it has started.
	inventoryWaitTimeout = catalogclient.HealthTimeout / 3
)

// inventorySummary describes the last inventory. The zero value stands for none.
type inventorySummary struct {
	// refreshAt is when a status request may start the next inventory.
	refreshAt time.Time
	// retryAt is when a probe may start the next inventory, if this one isUnfinished or a location has failed or returned since.
	retryAt      time.Time
	isUnfinished bool
	// silentLocations did not list their start markers.
	silentLocations []string
	// seenMarkers lists the start markers that existed before the listing, and deletedMarkers those that it has deleted.
	seenMarkers, deletedMarkers []string
}

// RunInventory waits for the running inventory, or for a new one. The inventory's result goes to the health registry.
func (r *Reconciler) RunInventory(context.Context) error { return (<-r.startInventory()).Err }

// startInventory starts an inventory unless one is running, and returns the channel of its result.
func (r *Reconciler) startInventory() <-chan singleflight.Result {
	return r.inventoryRun.DoChan("", func() (any, error) {
		r.Health.ReportResult(r.lifetime, "inventory", r.reconcileObjects(r.lifetime))
		return nil, nil
	})
}

// ProbeLocations returns the problem of each location that is unreachable, or whose contents were not checked since their node started.
// It starts an inventory for the latter, or in any case if needsInventory, unless the last one is recent.
func (r *Reconciler) ProbeLocations(ctx context.Context, needsInventory bool) map[string]api.Problem {
	locations := r.Objects.Locations()
	markers, errs := make([][]string, len(locations)), make([]error, len(locations))
	probeCtx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var group sync.WaitGroup
	for index, location := range locations {
		group.Go(func() { markers[index], errs[index] = r.Objects.ListStartMarkers(probeCtx, location) })
	}
	group.Wait()

	last, allMarkers := r.lastInventory.Load(), slices.Concat(markers...)
	if !isSubset(allMarkers, last.seenMarkers) || (needsInventory || len(allMarkers) > 0) && time.Now().After(last.refreshAt) {
		select {
		case <-r.startInventory():
		case <-time.After(inventoryWaitTimeout):
		case <-ctx.Done():
		}
		last = r.lastInventory.Load()
	}
	var silentLocations []string
	for index, location := range locations {
		if errs[index] != nil {
			silentLocations = append(silentLocations, location)
		}
	}
	// The regular inventory of a large cluster may be half an hour away.
	if ctx.Err() == nil && time.Now().After(last.retryAt) && (last.isUnfinished || !slices.Equal(silentLocations, last.silentLocations)) {
		r.startInventory()
	}
	problems := map[string]api.Problem{}
	for index, location := range locations {
		if errs[index] != nil {
			problems[location] = api.NewProblem("object_store_unreachable", api.SeverityError, "object store %s does not answer: %v", location, errs[index])
		} else if !isSubset(markers[index], last.deletedMarkers) {
			problems[location] = api.NewProblem("object_store_unready", api.SeverityError, "object store %s: its objects are not yet known to have all of their copies", location)
		}
	}
	return problems
}

func isSubset(names, superset []string) bool {
	return !slices.ContainsFunc(names, func(name string) bool { return !slices.Contains(superset, name) })
}
