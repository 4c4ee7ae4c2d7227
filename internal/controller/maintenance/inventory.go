package maintenance

import (
	"context"
	"errors"
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

const (
	// minInventoryPause bounds the rate of the inventories that status requests start.
	minInventoryPause = time.Second
	// maxResumeTimeout bounds how long a listing repeats a failed page, since the other locations' repairs wait for it.
	maxResumeTimeout = 30 * time.Second
)

// Reconciler compares the object store with the entries during one term. It repairs lost copies and deletes orphans.
type Reconciler struct {
	Dependencies
	lifetime     context.Context
	repairDelay  time.Duration
	computePause func(listingDuration time.Duration) time.Duration

	inventoryRun  singleflight.Group
	lastInventory atomic.Pointer[inventorySummary]
	// needsOrphanReport makes the next complete inventory replace lastOrphanReport.
	needsOrphanReport atomic.Bool
	lastOrphanReport  atomic.Pointer[orphanReport]
	// isRebuilding is set during a rebuild of manifests, and during the pause after one that has failed.
	isRebuilding atomic.Bool
	// needsBackupScrub is set by a sign of a corrupt copy of an object without an entry, such as a backup, until repairUnrecorded has scrubbed all of those.
	needsBackupScrub atomic.Bool
	// repairedZones has the zone of each location that was reachable when repairUnrecorded last succeeded. It is nil
	// from a sign of a lost disk or copy, or a change of those locations or zones, until it succeeds again.
	repairedZones map[string]string
	// unscrubbed has the objects that [Reconciler.checkRestartedStore] has still to scrub, by location. A location stays until it is ready.
	unscrubbed map[string][]string
	// unreachableSince maps each location whose last listing failed to the first of those failures.
	unreachableSince map[string]time.Time
}

// NewReconciler returns the reconciler of the term that ends with lifetime. A location's objects are copied to others once it has been
// unreachable for repairDelay. computePause returns the time after an inventory in which status requests start no other.
func NewReconciler(lifetime context.Context, dependencies Dependencies, repairDelay time.Duration,
	computePause func(listingDuration time.Duration) time.Duration,
) *Reconciler {
	r := &Reconciler{
		Dependencies: dependencies, lifetime: lifetime, repairDelay: repairDelay, computePause: computePause,
		unreachableSince: map[string]time.Time{}, unscrubbed: map[string][]string{},
	}
	r.lastInventory.Store(&inventorySummary{})
	r.Health.SetProblems(copiesCheck, []api.Problem{api.NewProblem("objects_unchecked", api.SeverityError, "a new controller has not listed the object store yet")})
	return r
}

// inventory is the listing of one location.
type inventory struct {
	location string
	err      error
	// hasAnswered is true if the location has listed its start markers, whatever failed afterwards.
	hasAnswered bool
	// nameHashes is sorted. It takes 24 MB for 3 million objects, a tenth of the names.
	nameHashes []uint64
	// unrecorded lists the objects that had no entry, or one newer than the snapshot, when they were listed.
	unrecorded []string
	// unrecordedSizes is parallel to unrecorded in a listing of packs.
	unrecordedSizes []int64
	// deleted lists objects that a bucket with versioning keeps behind a delete marker.
	deleted []string
	// startMarkers is listed first, so the other fields describe the disk of the process that created those markers, or of a later one.
	startMarkers []string
}

var inventorySeed = maphash.MakeSeed()

func (i *inventory) hasObject(object string) bool {
	_, isFound := slices.BinarySearch(i.nameHashes, maphash.String(inventorySeed, object))
	return isFound
}

func selectSuccessful(inventories []*inventory) []*inventory {
	return slices.DeleteFunc(slices.Clone(inventories), func(listing *inventory) bool { return listing.err != nil })
}

// reconcileObjects lists every location, repairs lost copies, and deletes start markers and orphans. Only
// startInventory calls it, so calls do not overlap.
func (r *Reconciler) reconcileObjects(ctx context.Context) error {
	startTime := time.Now()
	references, err := r.References.LoadReferences(ctx) // The listings must contain every object of its snapshot.
	if err != nil {
		return err
	}
	inventories, listingDuration := r.listLocations(ctx, references)
	snapshot := references.GetSnapshot()
	if references, err = r.References.LoadReferences(ctx); err != nil {
		return err
	}
	plan := r.planRepairs(inventories, snapshot, references)
	corrupt, corruptErr := r.listCorruptManifests(ctx, references)
	if len(plan.unreachable) == 0 && (plan.lostCount > 0 || len(corrupt) > 0 || references.CheckComplete() != nil) {
		r.startRebuild(ctx, inventories, corrupt)
	}
	complete, err := r.repairCopies(ctx, inventories, plan)
	if references.CheckComplete() != nil {
		complete = nil
	}
	errs := []error{err, corruptErr, references.CheckComplete()}
	summary := inventorySummary{isUnfinished: plan.hasDeferredRepairs || plan.uncheckedCount > 0 || len(plan.delayed) > 0}
	for _, listing := range complete {
		if len(listing.startMarkers) == 0 {
			continue
		} else if isIntact, err := r.checkRestartedStore(ctx, listing.location, references); !isIntact {
			errs, summary.isUnfinished = append(errs, err), true
			continue
		}
		err := r.deleteObjects(ctx, listing.location, listing.startMarkers)
		if errs = append(errs, err); err == nil {
			summary.deletedMarkers = append(summary.deletedMarkers, listing.startMarkers...)
		}
	}
	for _, listing := range inventories {
		errs, summary.seenMarkers = append(errs, listing.err), append(summary.seenMarkers, listing.startMarkers...)
		if !listing.hasAnswered {
			summary.silentLocations = append(summary.silentLocations, listing.location)
		}
	}
	summary.refreshAt = time.Now().Add(max(r.computePause(listingDuration), minInventoryPause))
	summary.retryAt = time.Now().Add(max(listingDuration, minInventoryPause))
	r.lastInventory.Store(&summary)
	return errors.Join(append(errs, r.deleteOrphans(ctx, startTime, inventories))...)
}

// listLocations returns the inventory of each location, and the time that its requests took.
func (r *Reconciler) listLocations(ctx context.Context, references ReferenceSet) (inventories []*inventory, duration time.Duration) {
	for _, location := range r.Objects.Locations() {
		inventories = append(inventories, &inventory{location: location})
	}
	runStep := func(step func(*inventory) error) {
		start := time.Now()
		var group sync.WaitGroup
		for _, listing := range inventories {
			if listing.err == nil {
				group.Go(func() { listing.err = step(listing) })
			}
		}
		group.Wait()
		duration += time.Since(start)
	}
	runStep(func(listing *inventory) (err error) {
		listing.startMarkers, err = r.Objects.ListStartMarkers(ctx, listing.location)
		listing.hasAnswered = err == nil
		return err
	})
	// An upload may have lost its first copy with a restarted store's disk, and not have written its second yet.
	seenMarkers := r.lastInventory.Load().seenMarkers
	if r.Objects.CopyCount() > 1 && slices.ContainsFunc(inventories, func(listing *inventory) bool { return !isSubset(listing.startMarkers, seenMarkers) }) {
		retry.Sleep(ctx, objstore.SlowPutDuration)
	}
	runStep(func(listing *inventory) error { return r.listLocation(ctx, listing, references) })
	return inventories, duration
}

func (r *Reconciler) listLocation(ctx context.Context, listing *inventory, references ReferenceSet) error {
	err := r.Objects.ListInParallel(ctx, listing.location, packmeta.PackObjectPrefix, min(r.repairDelay, maxResumeTimeout), func(info objstore.Info) error {
		entry, hasEntry := references.GetEntry(info.Name)
		if !hasEntry || entry.Revision > references.GetSnapshot() {
			listing.unrecorded, listing.unrecordedSizes = append(listing.unrecorded, info.Name), append(listing.unrecordedSizes, info.Size)
		}
		if !hasEntry || entry.Size == info.Size { // A truncated copy counts as lost.
			listing.nameHashes = append(listing.nameHashes, maphash.String(inventorySeed, info.Name))
		}
		return nil
	})
	slices.Sort(listing.nameHashes)
	return err
}

// deleteOrphans takes the time before which inventories were not listed.
func (r *Reconciler) deleteOrphans(ctx context.Context, startTime time.Time, inventories []*inventory) error {
	locationCount := len(inventories)
	inventories, err := r.selectOwned(ctx, inventories)
	errs := []error{err}
	var unreferenced []string
	for _, listing := range inventories {
		listing.deleted, err = r.Objects.ListDeletedInParallel(ctx, listing.location, packmeta.PackObjectPrefix)
		errs = append(errs, err)
		unreferenced = append(append(unreferenced, listing.unrecorded...), listing.deleted...)
	}
	// One call serves all locations, because it reads every garbage record.
	allOrphans, err := findOrphans(ctx, r.Store, &completeIndex{references: r.References}, r.Views, unreferenced)
	if len(allOrphans) > 0 {
		// This fails if the metastore was rolled back, which makes committed packs look like orphans.
		if err := r.SyncChangeLog(ctx); err != nil {
			return err
		}
	}
	slices.Sort(allOrphans)
	errs = append(errs, err)
	filterOrphans := func(objects []string) []string {
		return slices.DeleteFunc(slices.Clone(objects), func(object string) bool {
			_, isOrphan := slices.BinarySearch(allOrphans, object)
			return !isOrphan
		})
	}
	for _, listing := range inventories {
		orphans := filterOrphans(listing.unrecorded)
		err := r.deleteObjects(ctx, listing.location, orphans)
		if err == nil {
			r.Metrics.DeletedObjects.WithLabelValues("orphan").Add(float64(len(orphans)))
		}
		errs = append(errs, err, r.Objects.EraseDeleted(ctx, listing.location, filterOrphans(listing.deleted)))
	}
	if err := errors.Join(errs...); err != nil || len(inventories) < locationCount {
		return err
	}
	return r.reportOrphans(ctx, startTime, unreferenced, allOrphans)
}
