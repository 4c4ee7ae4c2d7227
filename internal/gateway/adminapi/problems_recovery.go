package adminapi

import (
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/clock"
)

// lossWarningPeriod is how long the status mentions a loss of queue records.
const lossWarningPeriod = 24 * time.Hour

func listRecoveryProblems(view *metastore.View) (problems []api.Problem) {
	switch {
	case view.Restore.Revision != 0:
		problems = append(problems, api.NewProblem("restore_unfinished", api.SeverityError,
			"the metastore was restored: queries fail and the queue is not trimmed until metastore-admin finish-restore"))
	case view.HasLostCommits:
		problems = append(problems, api.NewProblem("restore_lost_events", api.SeverityError,
			"a restore has lost commits, whose events are only in the packs that zorvane verify lists as leaked: copy those, and run metastore-admin resume-gc"))
	case view.IsGarbageCollectionSuspended:
		problems = append(problems, api.NewProblem("gc_suspended", api.SeverityWarning, "no object is deleted until metastore-admin resume-gc"))
	}
	if partitions, lastTime := listRecentLosses(view, false); len(partitions) > 0 {
		problems = append(problems, api.NewProblem("queue_records_lost", api.SeverityWarning,
			"partitions %v had lost records at %s: send the requests again that were acknowledged before then and are not visible", partitions, lastTime))
	}
	if partitions, lastTime := listRecentLosses(view, true); len(partitions) > 0 {
		problems = append(problems, api.NewProblem("queue_claims_lost", api.SeverityWarning,
			"partitions %v had lost claims at %s: a retry of a request that was visible before then can be stored twice", partitions, lastTime))
	}
	return problems
}

// listRecentLosses returns the claims or data partitions that have a loss within lossWarningPeriod, and the time of the last one.
func listRecentLosses(view *metastore.View, isClaims bool) (partitions []uint32, lastTime string) {
	for _, loss := range view.Losses {
		if loss.IsClaims == isClaims && clock.Now().Sub(loss.Time) < lossWarningPeriod {
			partitions, lastTime = append(partitions, loss.Partition), loss.Time.UTC().Format(time.RFC3339)
		}
	}
	slices.Sort(partitions)
	return slices.Compact(partitions), lastTime
}
