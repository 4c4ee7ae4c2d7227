package controller

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
)

const (
	// failureThreshold is the number of consecutive failures at which a task is a problem.
	failureThreshold = 3
	codeTaskFailing  = "task_failing"
	codeFilesCorrupt = "files_corrupt"
)

// findings holds what the tasks of one term have last found to be wrong. The zero value is ready, and safe for concurrent use.
type findings struct {
	mutex sync.Mutex // guards all fields
	// problems maps the name of a check to its last result.
	problems map[string][]api.Problem
	// failures has the tasks whose last run failed.
	failures map[string]taskFailure
}

type taskFailure struct {
	consecutiveCount int
	lastError        error
}

func (f *findings) setProblems(check string, problems []api.Problem) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.problems == nil {
		f.problems = map[string][]api.Problem{}
	}
	f.problems[check] = problems
}

// recordRun records the result of one run of task.
func (f *findings) recordRun(task string, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err == nil {
		delete(f.failures, task)
		return
	}
	if f.failures == nil {
		f.failures = map[string]taskFailure{}
	}
	f.failures[task] = taskFailure{consecutiveCount: f.failures[task].consecutiveCount + 1, lastError: err}
}

// isFailing reports whether the last run of task has failed.
func (f *findings) isFailing(task string) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.failures[task].consecutiveCount > 0
}

func (f *findings) listProblems() (problems []api.Problem) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, check := range slices.Sorted(maps.Keys(f.problems)) {
		problems = append(problems, f.problems[check]...)
	}
	for _, task := range slices.Sorted(maps.Keys(f.failures)) {
		if failure := f.failures[task]; failure.consecutiveCount >= failureThreshold {
			problems = append(problems, newTaskProblem(task, failure))
		}
	}
	return problems
}

func newTaskProblem(task string, failure taskFailure) api.Problem {
	return api.NewProblem(codeTaskFailing, api.SeverityError, "the controller's task %q has failed %d times in a row: %v", task, failure.consecutiveCount, failure.lastError)
}

// reportResult records the result of one run of task, and logs an error.
func (t *term) reportResult(ctx context.Context, task string, err error) {
	if ctx.Err() != nil {
		return
	}
	t.findings.recordRun(task, err)
	if err != nil {
		t.metrics.errors.WithLabelValues(task).Inc()
		t.Logger.Warn("controller task failed", "task", task, "error", err)
	}
}

// getHealth probes the object store, and adds the findings of the tasks.
func (t *term) getHealth(ctx context.Context) *catalogclient.Health {
	var problems []api.Problem
	locationProblems, unreadyReasons := t.probeLocations(ctx, true), map[string]string{}
	for _, location := range slices.Sorted(maps.Keys(locationProblems)) {
		problems, unreadyReasons[location] = append(problems, locationProblems[location]), locationProblems[location].Message
	}
	problems = append(problems, t.findings.listProblems()...)
	counts := t.Entries.GetCounts()
	if counts.DeferredClaims > 0 {
		severity := api.SeverityWarning // The next sweep usually decides them.
		if t.findings.isFailing("deferred claims") {
			severity = api.SeverityError
		}
		problems = append(problems, api.NewProblem("records_quarantined", severity,
			"%d acknowledged requests are stored but not visible yet, because %s, is an uncommitted pointer, or is still being looked up", counts.DeferredClaims, metastore.ReasonClaimDeferred))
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
		Problems: slices.Concat(problems, t.listStoreZoneProblems(), t.ListUploadProblems()), BacklogAges: t.backlog.getAges(),
		ObjectStores: t.Objects.Locations(), ObjectCopies: t.Objects.CopyCount(), ObjectStoreReleases: t.Objects.ListReleases(),
		ObjectStoreZones: t.Objects.ListZones(), FullObjectStores: fullLocations, UnreadyObjectStores: unreadyReasons,
	}
}
