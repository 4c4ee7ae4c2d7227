package controller

import (
	"context"
	"math"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/metadata/clocklog"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/tenant"
)

// minReportedDelay keeps the seconds that restarts take out of the status.
const minReportedDelay = time.Hour

// serveDowntimeCredit handles catalogclient.CreditDowntime.
func (c *Controller) serveDowntimeCredit(ctx context.Context, limit *time.Duration) (*time.Duration, error) {
	t := c.current.Load()
	if t == nil {
		return nil, metastore.ErrNotController
	}
	var maxCredit time.Duration
	err := t.clock.updateLog(ctx, func(current clusterTime) (credited clocklog.Log) {
		credited, maxCredit = current.log.CreditDowntime(*limit, current.now)
		return credited
	})
	return &maxCredit, err
}

// reportLateExpiry warns of the events that are visible only because downtime does not count toward their age.
func (t *term) reportLateExpiry(context.Context) error {
	actual := t.clock.getTime()
	credited := actual
	var maxCredit time.Duration
	credited.log, maxCredit = actual.log.CreditDowntime(math.MaxInt64, actual.now)
	credited.now.ClusterTime = credited.now.ClusterTime.Add(-minReportedDelay)
	var problems []api.Problem
	if maxCredit >= minReportedDelay {
		if rowCount, revision := t.countLateRows(actual, credited); rowCount > 0 {
			delay := actual.log.FindCommit(revision, actual.now).ClusterTime.Sub(credited.log.FindCommit(revision, actual.now).ClusterTime)
			problems = append(problems, api.NewProblem("retention_behind", api.SeverityWarning,
				"%d events are past their retention by the controller's wall clock, which is %[2]v further than the time for which a catalog has run: "+
					"if that was downtime and the clock is right, run `zorvane metastore-admin credit-downtime %[2]v`", rowCount, delay.Round(time.Second)))
		}
	}
	t.findings.setProblems("late expiry", problems)
	return nil
}

// countLateRows returns the number of live rows that have expired at credited and not at actual, and the commit of their oldest file.
func (t *term) countLateRows(actual, credited clusterTime) (rowCount, revision int64) {
	view := t.Views.GetView()
	isExpired := func(reading clusterTime) func(*metastore.Segment) bool {
		policy := &expiryPolicy{view: view, time: reading, tenants: map[tenant.Ref]*tenant.Tenant{}, revisions: map[tenant.Duration]int64{}}
		return func(segment *metastore.Segment) bool {
			owner := policy.findTenant(segment.Tenant)
			return owner != nil && policy.isOlderThan(segment.NewestRevision, owner.GetRetention(segment.OldestRevision))
		}
	}
	hasExpired, wouldExpire := isExpired(actual), isExpired(credited)
	revision = math.MaxInt64
	for entry := range t.Entries.Entries(metastore.TierWriter, metastore.TierFinal) {
		for _, segment := range entry.LiveSegments {
			if wouldExpire(segment) && !hasExpired(segment) {
				rowCount, revision = rowCount+segment.RowCount, min(revision, segment.NewestRevision)
			}
		}
	}
	return rowCount, revision
}
