package demo

import (
	"context"
	"net/http"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
)

// The web UI replaces $interval with a bucket width that suits the time range.
var shopDashboard = api.Dashboard{
	ID: "shop-overview", Title: "Shop overview", Range: "15m", RefreshSeconds: 5,
	Panels: []api.Panel{
		{Title: "Requests", Type: "stat", Width: 1, SQL: `SELECT count(*) FROM spans WHERE parent_span_id IS NULL`},
		{Title: "Failed requests", Type: "stat", Unit: "%", Width: 1,
			SQL: `SELECT 100 * count(*) FILTER (WHERE status.code = 'error') / count(*) FROM spans WHERE parent_span_id IS NULL`},
		{Title: "p99 latency", Type: "stat", Unit: "ms", Width: 1,
			SQL: `SELECT approx_quantile(duration_ms, 0.99) FROM spans WHERE parent_span_id IS NULL`},
		{Title: "Revenue", Type: "stat", Unit: "EUR", Width: 1, SQL: `SELECT sum(amount) FROM events WHERE name = 'order_placed'`},
		{Title: "Requests by route", Type: "bar", Width: 2,
			SQL: `SELECT time_bucket($interval, _time) AS time, name, count(*) AS requests FROM spans WHERE parent_span_id IS NULL GROUP BY 1, 2`},
		{Title: "Checkout latency", Type: "line", Unit: "ms", Width: 2,
			SQL: "SELECT time_bucket($interval, _time) AS time, approx_quantile(duration_ms, 0.5) AS p50, approx_quantile(duration_ms, 0.95) AS p95\n" +
				"FROM spans WHERE name = 'POST /checkout' GROUP BY 1"},
		{Title: "Errors by service", Type: "bar", Width: 2,
			SQL: `SELECT time_bucket($interval, _time) AS time, service, count(*) AS errors FROM logs WHERE level = 'error' GROUP BY 1, 2`},
		{Title: "Slowest operations (p99)", Type: "top", Unit: "ms", Width: 1,
			SQL: `SELECT name, approx_quantile(duration_ms, 0.99) AS p99 FROM spans GROUP BY name ORDER BY p99 DESC LIMIT 8`},
		{Title: "Log volume", Type: "top", Width: 1, SQL: `SELECT service, count(*) AS logs FROM logs GROUP BY service ORDER BY logs DESC LIMIT 8`},
		{Title: "Latest errors", Type: "table", Width: 4, SQL: `SELECT * FROM logs WHERE level = 'error' ORDER BY _time DESC LIMIT 20`},
	},
}

// saveDashboard creates shopDashboard. One that exists is kept, because the user may have edited it.
func saveDashboard(ctx context.Context, owner *client.Client) error {
	if _, err := owner.GetDashboard(ctx, shopDashboard.ID); client.GetStatus(err) != http.StatusNotFound {
		return err
	}
	return owner.PutDashboard(ctx, shopDashboard)
}
