package retention

import (
	"context"
	"math"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/controller/clustertime"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/tenant"
)

// minReportedDelay keeps the seconds that restarts take out of the status.
const minReportedDelay = time.Hour

// ReportLateExpiry warns of the events that are visible only because downtime does not count toward their age.
func (e *Enforcer) ReportLateExpiry(context.Context) error {
	actual := e.GetTime()
	credited := actual
	var maxCredit time.Duration
	credited.Log, maxCredit = actual.Log.CreditDowntime(math.MaxInt64, actual.Now)
	credited.Now.ClusterTime = credited.Now.ClusterTime.Add(-minReportedDelay)
	var problems []api.Problem
	if maxCredit >= minReportedDelay {
		if rowCount, revision := e.countLateRows(actual, credited); rowCount > 0 {
			delay := actual.Log.FindCommit(revision, actual.Now).ClusterTime.Sub(credited.Log.FindCommit(revision, actual.Now).ClusterTime)
			problems = append(problems, api.NewProblem("retention_behind", api.SeverityWarning,
				"%d events are past their retention by the controller's wall clock, which is %[2]v further than the time for which a catalog has run: "+
					"if that was downtime and the clock is right, run `zorvane metastore-admin credit-downtime %[2]v`", rowCount, delay.Round(time.Second)))
		}
	}
	e.Health.SetProblems("late expiry", problems)
	return nil
}

// countLateRows returns the number of live rows that have expired at credited and not at actual, and the commit of their oldest file.
// It reads no manifest, so a section of which only some files are late counts as one row.
func (e *Enforcer) countLateRows(actual, credited clustertime.Reading) (rowCount, revision int64) {
	view := e.Views.GetView()
	isExpired := func(reading clustertime.Reading) func(*packmeta.Segment) bool {
		policy := &expiryPolicy{view: view, time: reading, tenants: map[tenant.Ref]*tenant.Tenant{}, revisions: map[tenant.Duration]int64{}}
		return func(segment *packmeta.Segment) bool {
			owner := policy.findTenant(segment.Tenant)
			return owner != nil && policy.isOlderThan(segment.NewestRevision, getRetention(owner, segment))
		}
	}
	hasExpired, wouldExpire := isExpired(actual), isExpired(credited)
	revision = math.MaxInt64
	for entry := range e.Entries.Entries(packmeta.TierWriter, packmeta.TierFinal) {
		for _, segment := range entry.LiveSegments {
			if wouldExpire(segment) && !hasExpired(segment) {
				rowCount, revision = rowCount+segment.RowCount, min(revision, segment.NewestRevision)
			}
		}
	}
	for manifest := range e.Entries.Entries(packmeta.TierManifest, packmeta.TierManifest) {
		for item := range manifest.LiveSegments {
			first, last := getSectionBounds(manifest, item)
			if !wouldExpire(first) || hasExpired(first) {
				continue
			}
			if revision = min(revision, first.NewestRevision); wouldExpire(last) {
				rowCount += last.RowCount
			} else {
				rowCount += min(last.RowCount, 1)
			}
		}
	}
	return rowCount, revision
}
