package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	refreshInterval = 10 * time.Second
	dashboardRange  = 15 * time.Minute
	panelTimeout    = 30 * time.Second
	// promisedFreshness is the age after which an acknowledged event must be in every answer.
	promisedFreshness = 30 * time.Second
	// maxPanelsInFlight keeps the connections of panels that wait for a stalled cluster within the driver's file descriptors.
	// Further panels wait in the driver, which counts toward their latency and their timeout.
	maxPanelsInFlight = 8192
	probeInterval     = 200 * time.Millisecond
)

// panel is a dashboard query. Its first column is a count, which adds up to measure over all rows.
type panel struct {
	table   tenant.Table
	measure measure
	sql     string // the text after the first column
}

var panels = []panel{
	{tenant.Logs, eventCount, `, time_bucket(INTERVAL '1 minute', _time) AS minute, level FROM logs GROUP BY minute, level ORDER BY minute`},
	{tenant.Logs, errorCount, `, service FROM logs WHERE level = 'error' GROUP BY service ORDER BY n DESC`},
	{tenant.Logs, serverErrorCount, `, http.route FROM logs WHERE http.status >= 500 GROUP BY http.route ORDER BY n DESC`},
	{tenant.Logs, routeCount, `, http.method, approx_quantile(duration_ms, 0.99) FROM logs WHERE http.route IS NOT NULL GROUP BY http.method`},
	{tenant.Logs, timeoutCount, `, region FROM logs WHERE has_token(message, 'timeout') GROUP BY region`},
	{tenant.Spans, eventCount, `, service, avg(duration_ms), max(duration_ms) FROM spans GROUP BY service`},
	{tenant.Spans, serverErrorCount, `, time_bucket(INTERVAL '1 minute', _time) AS minute FROM spans WHERE http.status >= 500 GROUP BY minute`},
	{tenant.Events, userCount, `, plan, approx_count_distinct(user_id) FROM events GROUP BY plan`},
}

// RunDashboards refreshes count dashboards until end. They are spread evenly over tenants, starting with the first.
func (d *Driver) RunDashboards(ctx context.Context, tenants []*Tenant, count int, end time.Time) {
	var group sync.WaitGroup
	defer group.Wait()
	// In the order of the tenants, the largest dashboards would all refresh at once.
	start, order := time.Now(), d.newRandom().Perm(count)
	inFlight := semaphore.NewWeighted(maxPanelsInFlight)
	for refresh := 0; count > 0; refresh++ {
		scheduled := start.Add(time.Duration(refresh) * refreshInterval / time.Duration(count))
		if !scheduled.Before(end) || !retry.Sleep(ctx, time.Until(scheduled)) {
			return
		}
		dashboardIndex := order[refresh%count]*d.config.DriverCount + d.config.DriverIndex
		t := tenants[dashboardIndex*len(tenants)/(count*d.config.DriverCount)]
		for _, p := range panels {
			group.Go(func() { t.addSample(&t.panels, scheduled, d.queryPanel(ctx, inFlight, t, p, scheduled)) })
		}
	}
}

func (d *Driver) queryPanel(ctx context.Context, inFlight *semaphore.Weighted, t *Tenant, p panel, scheduled time.Time) error {
	ctx, cancel := context.WithTimeout(ctx, panelTimeout)
	defer cancel()
	if err := inFlight.Acquire(ctx, 1); err != nil {
		return err
	}
	defer inFlight.Release(1)
	start := scheduled.Add(-min(dashboardRange, d.getMaxQueriedAge()))
	request := api.QueryRequest{SQL: d.formatPanel(p)}
	request.Start, request.AllowStale = &start, d.config.AllowStale
	response, err := d.query(ctx, d.pickGateway(), t, request)
	if err != nil {
		return err
	}
	total := sumCounts(response)
	lower, upper := t.getBounds(p.table, p.measure, start, scheduled.Add(-promisedFreshness))
	if total > upper || total < lower && !d.config.AllowStale {
		d.addViolation("tenant %s: %q counts %d events at snapshot %d: expected %d to %d", t.ID, request.SQL, total, response.Stats.Snapshot, lower, upper)
	}
	return nil
}

// formatPanel returns the statement of p, which counts only this driver's events.
func (d *Driver) formatPanel(p panel) string {
	count := "count(*)"
	if d.config.DriverCount > 1 {
		count += " FILTER (WHERE " + d.getOwnNumbers().formatPredicate() + ")"
	}
	return "SELECT " + count + " AS n" + p.sql
}

// sumCounts returns the sum of the first column.
func sumCounts(response api.QueryResponse) (total int64) {
	for _, row := range response.Rows {
		total += parseInteger(row[0])
	}
	return total
}

// parseInteger returns 0 for null.
func parseInteger(value json.RawMessage) int64 {
	number, _ := strconv.ParseInt(string(value), 10, 64)
	return number
}

// CountRunningProbes returns how many probed requests that were acknowledged before end are not visible yet.
func (d *Driver) CountRunningProbes(end time.Time) (count int) {
	for request := range d.runningProbes.Range {
		if request.(*Request).finished < getOffset(end) {
			count++
		}
	}
	return count
}

// probeFreshness polls until an acknowledged request is visible, and checks that it appears whole.
func (d *Driver) probeFreshness(ctx context.Context, t *Tenant, request *Request) {
	d.runningProbes.Store(request, nil)
	defer d.runningProbes.Delete(request)
	ctx, cancel := context.WithTimeout(ctx, retryTimeout)
	defer cancel()
	query := api.QueryRequest{SQL: fmt.Sprintf("SELECT count(*) FROM %s WHERE %s = %d", request.Table, RequestField, request.Number)}
	query.Start, query.End = new(time.Unix(0, request.minTime)), new(time.Unix(0, request.maxTime+1))
	for retry.Sleep(ctx, probeInterval) {
		response, err := d.query(ctx, d.pickGateway(), t, query)
		if err != nil {
			continue
		}
		if count := parseInteger(response.Rows[0][0]); count > 0 {
			if count != request.GetEventCount() && !request.lacksIdentity {
				d.addViolation("tenant %s: request %d of %d events appeared with %d", t.ID, request.Number, request.GetEventCount(), count)
			}
			break
		}
	}
	t.addSample(&t.probes, processStart.Add(request.finished), ctx.Err())
}
