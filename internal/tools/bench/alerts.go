package bench

import (
	"context"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/tenant"
)

// errorRule is the alert rule of each tenant that has a dashboard. It has no destination.
var errorRule = api.AlertRule{
	ID: "errors", Title: "Errors", SQL: "SELECT service, count(*) AS n FROM logs WHERE level = 'error' GROUP BY 1 HAVING n > 100",
	Range: tenant.Duration(5 * time.Minute), Every: tenant.Duration(refreshInterval),
}

// alertMonitor records how far the rules are behind.
type alertMonitor struct {
	*Driver
	tenants []*Tenant

	mutex sync.Mutex // guards samples
	// The latency of a sample is the time for which a rule's next window had been due. It has failed if the rule's state is "error".
	samples []sample
}

// putRules saves errorRule in each of m.tenants.
func (m *alertMonitor) putRules(ctx context.Context) error {
	return forEachTenant(ctx, m.tenants, adminConcurrency, func(ctx context.Context, t *Tenant) error {
		_, err := m.admin.WithToken(t.Key).PutAlert(ctx, errorRule)
		return err
	})
}

// pollRules reads the status of each rule once in each refreshInterval until end. A rule whose status cannot be read, or is not
// known to its new gateway, counts with the last window that was reported.
func (m *alertMonitor) pollRules(ctx context.Context, end time.Time) {
	var group sync.WaitGroup
	defer group.Wait()
	start := time.Now()
	for index, t := range m.tenants {
		group.Go(func() {
			evaluatedThrough := start.Add(-refreshInterval)
			scheduled := start.Add(time.Duration(index) * refreshInterval / time.Duration(len(m.tenants)))
			for ; scheduled.Before(end) && retry.Sleep(ctx, time.Until(scheduled)); scheduled = scheduled.Add(refreshInterval) {
				requestCtx, cancel := context.WithDeadline(ctx, scheduled.Add(refreshInterval))
				alert, _ := m.pickGateway().WithToken(t.Key).GetAlert(requestCtx, errorRule.ID)
				if cancel(); !alert.EvaluatedThrough.IsZero() {
					evaluatedThrough = alert.EvaluatedThrough
				}
				m.addSample(sample{scheduled: getOffset(scheduled), latency: max(scheduled.Sub(evaluatedThrough)-refreshInterval, 0), hasFailed: alert.State == api.AlertError}, scheduled)
			}
		})
	}
}

// addSample omits the time without a metastore quorum, in which no rule is evaluated.
func (m *alertMonitor) addSample(s sample, scheduled time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.isStaleAllowed(scheduled) {
		m.samples = append(m.samples, s)
	}
}
