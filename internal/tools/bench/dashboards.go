package bench

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	refreshInterval = 10 * time.Second
	panelTimeout    = 30 * time.Second
	// maxPanelsInFlight keeps the connections of panels that wait for a stalled cluster within the driver's file descriptors.
	// Further panels wait in the driver, which counts toward their latency and their timeout.
	maxPanelsInFlight = 8192
	// mixedWindows is a value of Config.Windows.
	mixedWindows = "mixed"
	day          = 24 * time.Hour
	shortWindow  = 15 * time.Minute
)

// panel is a dashboard query. Its first column is a count, which adds up to measure over all rows.
type panel struct {
	table   tenant.Table
	measure measure
	// columns follows the count. BUCKET in it stands for the dashboard's time bucket.
	columns, condition, grouping string
}

var panels = []panel{
	{tenant.Logs, eventCount, `BUCKET AS bucket, level`, ``, `bucket, level ORDER BY bucket`},
	{tenant.Logs, errorCount, `service`, `level = 'error'`, `service ORDER BY n DESC`},
	{tenant.Logs, serverErrorCount, `http.route`, `http.status >= 500`, `http.route ORDER BY n DESC`},
	{tenant.Logs, routeCount, `http.method, approx_quantile(duration_ms, 0.99)`, `http.route IS NOT NULL`, `http.method`},
	{tenant.Logs, timeoutCount, `region`, `has_token(message, 'timeout')`, `region`},
	{tenant.Spans, eventCount, `service, avg(duration_ms), max(duration_ms)`, ``, `service`},
	{tenant.Spans, serverErrorCount, `BUCKET AS bucket`, `http.status >= 500`, `bucket`},
	{tenant.Events, userCount, `plan, approx_count_distinct(user_id)`, ``, `plan`},
}

// mixedWindowCycle has 35% of 15 minutes, 30% of an hour, 20% of 6 hours, 10% of a day and 5% of 7 days.
var mixedWindowCycle = []time.Duration{
	time.Hour, shortWindow, 6 * time.Hour, day, shortWindow, time.Hour, shortWindow, 6 * time.Hour, time.Hour, 7 * day,
	shortWindow, time.Hour, day, shortWindow, 6 * time.Hour, time.Hour, shortWindow, 6 * time.Hour, time.Hour, shortWindow,
}

var bucketWidths = map[time.Duration]time.Duration{
	shortWindow: time.Minute, time.Hour: time.Minute, 6 * time.Hour: 5 * time.Minute, day: 15 * time.Minute, 7 * day: 2 * time.Hour,
}

// rangeForm is how a dashboard states its window.
type rangeForm uint8

const (
	startInRequest rangeForm = iota
	rangeInRequest
	rangeInSQL
	relativeStartInSQL
)

type dashboard struct {
	tenant              *Tenant
	window, bucketWidth time.Duration
	rangeForm           rangeForm
}

// listDashboards returns this driver's count dashboards. They are spread evenly over tenants, starting with the first.
func (d *Driver) listDashboards(tenants []*Tenant, count int) []dashboard {
	dashboards := make([]dashboard, count)
	for index := range dashboards {
		globalIndex, window, form := index*d.config.DriverCount+d.config.DriverIndex, shortWindow, startInRequest
		if d.config.Windows == mixedWindows {
			window, form = mixedWindowCycle[globalIndex%len(mixedWindowCycle)], rangeInRequest+rangeForm(globalIndex%3)
		}
		if form == relativeStartInSQL && d.config.AlignRanges {
			form = rangeInSQL
		}
		dashboards[index] = dashboard{
			tenant: tenants[globalIndex*len(tenants)/(count*d.config.DriverCount)],
			window: min(window, d.getMaxQueriedAge()), bucketWidth: bucketWidths[window], rangeForm: form,
		}
	}
	return dashboards
}

// RunDashboards refreshes count dashboards of tenants until end.
func (d *Driver) RunDashboards(ctx context.Context, tenants []*Tenant, count int, end time.Time) {
	var group sync.WaitGroup
	defer group.Wait()
	// In the order of the tenants, the largest dashboards would all refresh at once.
	start, dashboards, order := time.Now(), d.listDashboards(tenants, count), d.newRandom().Perm(count)
	inFlight := semaphore.NewWeighted(maxPanelsInFlight)
	for refresh := 0; count > 0; refresh++ {
		scheduled := start.Add(time.Duration(refresh) * refreshInterval / time.Duration(count))
		if !scheduled.Before(end) || !retry.Sleep(ctx, time.Until(scheduled)) {
			return
		}
		board := dashboards[order[refresh%count]]
		for _, p := range panels {
			group.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, panelTimeout)
				defer cancel()
				var stats api.QueryStats
				err := inFlight.Acquire(ctx, 1)
				if err == nil {
					stats, err = d.queryPanel(ctx, board, p, scheduled, scheduled.Add(-promisedFreshness))
					inFlight.Release(1)
				}
				board.tenant.addPanelSample(panelSample{newSample(scheduled, err), board.window, p.table, stats})
			})
		}
	}
}

// verifyDashboards queries each panel once more, after all events are visible. Its count may then vary only by the requests that the window's start divides.
func (d *Driver) verifyDashboards(ctx context.Context, tenants []*Tenant) {
	var group errgroup.Group
	group.SetLimit(d.config.CheckConcurrency)
	for _, board := range d.listDashboards(tenants, d.config.Dashboards) {
		for _, p := range panels {
			group.Go(func() error {
				_, err := d.queryPanel(ctx, board, p, time.Now(), time.Now())
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		d.addViolation("the check of the dashboards did not finish: %v", err)
	}
}

// queryPanel queries the window that ends at end, and checks that the answer has the requests that were acknowledged before visibleBefore.
func (d *Driver) queryPanel(ctx context.Context, board dashboard, p panel, end, visibleBefore time.Time) (api.QueryStats, error) {
	start := end.Add(-board.window).Truncate(time.Microsecond)
	if d.config.AlignRanges {
		start = start.Truncate(board.bucketWidth)
	}
	request := d.newPanelRequest(board, p, start, end)
	response, err := d.query(ctx, d.pickGateway(), board.tenant, request)
	if err != nil {
		return api.QueryStats{}, err
	}
	latestStart := start
	if board.rangeForm == relativeStartInSQL {
		start, latestStart = start.Add(-d.getClockSkew()), time.Now().Add(d.getClockSkew()-board.window)
	}
	total, stats := sumCounts(response), response.Stats
	lower, upper := board.tenant.getBounds(p.table, p.measure, start, latestStart, visibleBefore)
	if total <= upper && (total >= lower || request.AllowStale) {
		return stats, nil
	}
	format := "tenant %s: %q counts %d events at snapshot %d, with a lag of %.1f s: expected %d to %d"
	lagSeconds := *cmp.Or(stats.LagSeconds, new(0.0))
	reportedTime := end.Add(-time.Duration(lagSeconds * float64(time.Second)))
	if reportedLower, _ := board.tenant.getBounds(p.table, p.measure, start, latestStart, reportedTime); total <= upper && total >= reportedLower {
		format = "late events that the lag reports: " + format
	}
	d.addViolation(format, board.tenant.ID, request.SQL, total, stats.Snapshot, lagSeconds, lower, upper)
	return stats, nil
}

// getClockSkew returns how far the cluster's now() may be from the driver's clock. Several drivers run on separate machines.
func (d *Driver) getClockSkew() time.Duration {
	if d.config.DriverCount > 1 {
		return time.Second
	}
	return 0
}

// formatCount returns the start of a statement whose first column, n, counts only this driver's events, and those of the
// history, which the driver of a tenant's dashboard has loaded.
func (d *Driver) formatCount() string {
	if d.config.DriverCount > 1 {
		return "SELECT count(*) FILTER (WHERE " + d.getOwnNumbers().formatPredicate() + " OR " + RequestField + " IS NULL) AS n"
	}
	return "SELECT count(*) AS n"
}

func (d *Driver) newPanelRequest(board dashboard, p panel, start, end time.Time) api.QueryRequest {
	request := api.QueryRequest{SQL: d.formatCount()}
	request.AllowStale = d.isStaleAllowed(end)
	var conditions []string
	if p.condition != "" {
		conditions = append(conditions, p.condition)
	}
	switch board.rangeForm {
	case startInRequest:
		request.Start = &start
	case rangeInRequest:
		request.Start, request.End = &start, &end
	case rangeInSQL:
		conditions = append(conditions, fmt.Sprintf("_time >= TIMESTAMP '%s' AND _time < TIMESTAMP '%s'", start.UTC().Format(time.RFC3339Nano), end.UTC().Format(time.RFC3339Nano)))
	case relativeStartInSQL:
		conditions = append(conditions, fmt.Sprintf("_time >= now() - INTERVAL '%.0f seconds'", board.window.Seconds()))
	}
	bucket := fmt.Sprintf("time_bucket(INTERVAL '%.0f minutes', _time)", board.bucketWidth.Minutes())
	request.SQL += fmt.Sprintf(", %s FROM %s", strings.Replace(p.columns, "BUCKET", bucket, 1), p.table)
	if len(conditions) > 0 {
		request.SQL += " WHERE " + strings.Join(conditions, " AND ")
	}
	request.SQL += " GROUP BY " + p.grouping
	return request
}
