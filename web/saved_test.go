package web_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

// setControl sets the value of a menu or a text box, as a user would.
func (p *page) setControl(selector, value string) {
	p.t.Helper()
	p.waitUntil(`document.querySelector(` + quoteJS(selector) + `)`)
	require.Equal(p.t, value, evaluateJS[string](p, `((control) => {
		control.value = `+quoteJS(value)+`;
		const value = control.value;
		control.dispatchEvent(new Event('change'));
		return value;
	})(document.querySelector(`+quoteJS(selector)+`))`))
}

func testVariablesAndComparison(t *testing.T, cluster *devclustertest.Cluster) {
	s := startSession(t, cluster, "variables")
	const quoted = `it's "eu"`
	var events []fields
	for minute := range 20 {
		now := time.Now().Add(-time.Duration(minute+2) * time.Minute)
		events = append(events, fields{"_time": now, "region": quoted}, fields{"_time": now, "region": quoted}, fields{"_time": now, "region": "us"},
			fields{"_time": now.Add(-7 * 24 * time.Hour), "region": quoted})
	}
	s.ingestEvents(tenant.Logs, events...)
	s.openDashboard(0)
	s.runCase("editing", func(t *testing.T) {
		s.clickText("button", "Settings")
		s.clickText("dialog button", "Add variable")
		s.setControl("dialog [name=variable]", "$region")
		s.setControl("dialog [name=choices]", "SELECT DISTINCT region FROM logs ORDER BY 1")
		s.saveScreenshot("variable-editor")
		s.clickText("dialog button", "Save")
		s.waitForCount(".variables option", 3)
		require.Equal(t, []string{"All", quoted, "us"}, s.getTexts(".variables option"))
	})
	dashboard, err := s.client.GetDashboard(t.Context(), "main")
	require.NoError(t, err)
	const source = " FROM logs WHERE $region IS NULL OR region = $region"
	dashboard.Range, dashboard.Panels = "1h", []api.Panel{
		{Title: "stat", Type: "stat", SQL: "SELECT count(*)" + source},
		{Title: "top", Type: "top", SQL: "SELECT region, count(*)" + source + " GROUP BY 1 ORDER BY 1"},
		{Title: "table", SQL: "SELECT region, count(*) AS n" + source + " GROUP BY 1 ORDER BY 1"},
		{Title: "line", Type: "line", SQL: "SELECT time_bucket(INTERVAL 2 MINUTE, _time), region, count(*)" + source + " GROUP BY 1, 2"},
		{Title: "bar", Type: "bar", SQL: "SELECT time_bucket(INTERVAL 2 MINUTE, _time), region, count(*)" + source + " GROUP BY 1, 2"},
	}
	require.NoError(t, s.client.PutDashboard(t.Context(), dashboard))
	s.runCase("comparison", func(t *testing.T) {
		s.loadRoute("dashboards/main?refresh=0")
		s.waitForText(".stat-value", "60")
		s.setControl("[aria-label=Comparison]", "7d")
		s.waitForText(".stat .change", "+200% · 20 last week")
		s.waitForCount(".chart .line.earlier", 2)
		s.waitForText(".top-value .change", "+100%")
		s.waitForText(".panel th", "n, last week")
		require.Equal(t, []string{quoted, "40", "20", "us", "20"}, s.getTexts(".panel td")[:5])
	})
	s.runCase("choice", func(t *testing.T) {
		s.setControl(".variables select", quoted)
		s.waitForText(".stat .change", "+100% · 20 last week")
		s.loadURL(s.copyLink())
		s.waitForText(".stat-value", "40")
		s.clickText("[title='Open in search']", "")
		s.waitForText("td", "40")
		require.Contains(t, s.getQuery(), `region = 'it''s "eu"'`)
	})
}

func testTablesAndSavedSearches(t *testing.T, cluster *devclustertest.Cluster) {
	s := startSession(t, cluster, "tables")
	_, err := cluster.Admin.UpdateTenant(t.Context(), "tables", map[string]any{"tables": fields{"order": fields{}}})
	require.NoError(t, err)
	table, err := tenant.ParseTable("order")
	require.NoError(t, err)
	const traceID = "5b8efff798038103d269b633813fc60c"
	_, err = s.client.Ingest(t.Context(), client.IngestRequest{
		Table: table, Body: []byte(`{"message": "paid"} {"message": "refunded", "name": "refund", "duration_ms": 5, "span_id": "1", "trace_id": "` + traceID + `"}`),
	})
	require.NoError(t, err)
	s.ingestEvents(tenant.Logs, fields{"message": "unrelated"})

	s.runCase("saved search", func(t *testing.T) {
		s.loadRoute("dashboards")
		s.loadRoute("search?from=3h")
		s.waitForCount("[aria-label=Table] option", 4)
		s.setControl("[aria-label=Table]", "order")
		s.waitForCount(".event", 2)
		s.loadRoute("search?from=3h&table=order&q=refunded")
		s.waitForCount(".event", 1)
		s.clickText("button", "Searches")
		s.waitForText("dialog", "No saved searches")
		s.setControl("dialog [name=title]", "<b>Refunds</b>")
		s.clickText("dialog button", "Save search")
		s.waitForCount("dialog", 0)

		s.loadRoute("search")
		s.waitForText(".event", "unrelated")
		s.clickText("button", "Searches")
		s.waitForText("dialog a", "<b>Refunds</b>")
		s.saveScreenshot("saved-searches")
		s.clickText("dialog a", "<b>Refunds</b>")
		s.waitForText(".event", "refunded")
		require.Contains(t, evaluateJS[string](s.page, "location.hash"), "table=order&from=3h")
	})
	s.runCase("limited key", func(t *testing.T) {
		key, err := cluster.Admin.CreateKeyWithOptions(t.Context(), "tables",
			api.CreateKeyRequest{Scopes: []tenant.Scope{tenant.ScopeRead}, KeyOptions: tenant.KeyOptions{Tables: tenant.TableSet{table}}})
		require.NoError(t, err)
		s.clickText("button", "Sign out")
		s.loadRoute("search?key=" + key.Secret)
		s.waitForCount(".event", 2)
		require.Equal(t, []string{"order"}, s.getTexts("[aria-label=Table] option"))
		s.loadRoute("traces?spans_table=order")
		s.clickText("td a", traceID[:8])
		s.waitForText(".span-line", "refund")
	})
}
