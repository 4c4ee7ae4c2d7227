package controller

import (
	"context"
	"maps"
	"slices"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

// getHealth probes the object store, and adds the problems of the tasks.
func (t *term) getHealth(ctx context.Context) *catalogclient.Health {
	var problems []api.Problem
	locationProblems, unreadyReasons := t.reconciler.ProbeLocations(ctx, true), map[string]string{}
	for _, location := range slices.Sorted(maps.Keys(locationProblems)) {
		problems, unreadyReasons[location] = append(problems, locationProblems[location]), locationProblems[location].Message
	}
	problems = append(problems, t.health.ListProblems()...)
	counts := t.Entries.GetCounts()
	if counts.DeferredClaims > 0 {
		severity := api.SeverityWarning // The next sweep usually decides them.
		if t.health.IsFailing("deferred claims") {
			severity = api.SeverityError
		}
		problems = append(problems, api.NewProblem("records_quarantined", severity,
			"%d acknowledged requests are stored but not visible yet, because %s, is an uncommitted pointer, or is still being looked up, or because their release is unfinished", counts.DeferredClaims, packmeta.ReasonClaimDeferred))
	}
	if count := counts.Quarantined - counts.DeferredClaims; count > 0 {
		problems = append(problems, api.NewProblem("records_quarantined", api.SeverityError, "%d acknowledged requests are stored but not visible, because a writer could not encode them", count))
	}
	for _, location := range t.Objects.ListVersionedLocations() {
		problems = append(problems, api.NewProblem("bucket_versioned", api.SeverityWarning,
			"the bucket of object store %s has versioning: retention and tenant deletion erase nothing without the permissions s3:ListBucketVersions and s3:DeleteObjectVersion, or a lifecycle rule that expires noncurrent versions", location))
	}
	fullLocations := t.Objects.ListFullLocations()
	for _, location := range fullLocations {
		problems = append(problems, api.NewProblem("object_store_full", api.SeverityWarning, "object store %s may have no space for the next pack", location))
	}
	return &catalogclient.Health{
		Problems: slices.Concat(problems, t.reconciler.ListZoneProblems(), t.ListUploadProblems()), BacklogAges: t.backlog.getAges(),
		ObjectStores: t.Objects.Locations(), ObjectCopies: t.Objects.CopyCount(), ObjectStoreReleases: t.Objects.ListReleases(),
		ObjectStoreZones: t.Objects.ListZones(), FullObjectStores: fullLocations, UnreadyObjectStores: unreadyReasons,
	}
}
