package web_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

const day = 24 * time.Hour

// holdRequests delays each later request whose path or body contains text, until the returned function is called.
func (p *page) holdRequests(text string) (releaseRequests func()) {
	p.t.Helper()
	evaluateJS[bool](p, `{
		const [original, { promise, resolve }] = [fetch, Promise.withResolvers()];
		window.releaseRequests = resolve;
		window.fetch = async (path, options) => {
			if ((path + options.body).includes(`+quoteJS(text)+`)) await promise;
			return original(path, options);
		};
		true
	}`)
	return func() { evaluateJS[bool](p, `!releaseRequests()`) }
}

func (s *session) showDashboard(dashboard api.Dashboard) {
	s.t.Helper()
	dashboard.ID, dashboard.Title = "main", "Main"
	require.NoError(s.t, s.client.PutDashboard(s.t.Context(), dashboard))
	s.loadRoute("dashboards/main")
	s.waitForCount(".panel:not([aria-busy])", len(dashboard.Panels))
}

func testDashboardRange(t *testing.T, cluster *devclustertest.Cluster) {
	s, start := startSession(t, cluster, "dashboard-range"), time.Now().Add(-7*day)
	// The start is rounded down to a multiple of 2 hours, so one event precedes each bound that it can have, and one follows it.
	var events []fields
	for offset := -4 * time.Hour; offset <= 2*time.Hour; offset += time.Hour {
		for _, distance := range []time.Duration{-time.Millisecond, 0} {
			events = append(events, fields{"_time": start.Truncate(time.Hour).Add(offset + distance), "service": "cart"})
		}
	}
	s.ingestEvents(tenant.Logs, events...)
	const byBucket = "SELECT time_bucket($interval, _time), count(*) FROM logs GROUP BY 1 ORDER BY 1"
	dashboard := api.Dashboard{Range: "7d", Panels: []api.Panel{
		{Title: "stat", Type: "stat", SQL: "SELECT count(*) FROM logs"},
		{Title: "top", Type: "top", SQL: "SELECT service, count(*) FROM logs GROUP BY 1"},
		{Title: "table", Type: "table", SQL: byBucket},
	}}
	for index, selector := range []string{".stat-value", ".top-value > span", ".panel td"} {
		s.runCase("open in search from "+dashboard.Panels[index].Type, func(t *testing.T) {
			s.showDashboard(dashboard)
			panelTexts, shownRange := s.getTexts(selector), s.getTexts(".shown-range")
			s.saveScreenshot("dashboard-range")
			s.clickText(fmt.Sprintf(".panel:nth-child(%d) [title='Open in search']", index+1), "")
			s.waitForCount(".results[aria-busy=false]", 1)
			require.Equal(t, panelTexts, s.getTexts(".results td"))
			require.Len(t, shownRange, 1)
			require.Contains(t, s.getTexts(".time-range")[0], shownRange[0])
		})
	}
	s.runCase("search saved to a new dashboard", func(t *testing.T) {
		s.loadRoute("search?from=8d")
		s.clickText(".toolbar button", "Save")
		s.setControl("dialog [aria-label=Dashboard]", "")
		s.clickText("dialog button", "Save")
		s.waitForCount(".panels", 1)
		s.loadRoute("dashboards")
		s.clickText("td a", "logs")
		s.waitForCount(".panels > .panel:not([aria-busy])", 1)
		require.Equal(t, []string{"Last 8d"}, s.getTexts(".time-range"))
	})
}

func testComparedRows(t *testing.T, cluster *devclustertest.Cluster) {
	s, recent := startSession(t, cluster, "compared-rows"), time.Now().Add(-30*time.Minute)
	createEvents := func(count int, service string, age time.Duration) []fields {
		return slices.Repeat([]fields{{"_time": recent.Add(-age), "service": service}}, count)
	}
	s.ingestEvents(tenant.Logs, slices.Concat(createEvents(4, "kept", 0), createEvents(2, "new", 0), createEvents(3, "kept", day),
		createEvents(40, "ended", day), createEvents(100, "kept", day+4*time.Hour), createEvents(100, "kept", 2*day))...)
	s.runCase("current time", func(t *testing.T) {
		var panels []api.Panel
		for _, condition := range []string{
			"_time > now() - INTERVAL 3 HOUR", "_time > CURRENT_TIMESTAMP - INTERVAL 3 HOUR AND 'now()' = 'now' || '()'",
			"_time > NOW ( ) - INTERVAL 3 HOUR AND current_date = now()::DATE AND today() = current_timestamp()::DATE",
		} {
			panels = append(panels, api.Panel{Title: "count", Type: "stat", SQL: "SELECT count(*) FROM logs WHERE " + condition})
		}
		panels = append(panels, api.Panel{Title: "lines", Type: "line",
			SQL: "SELECT time_bucket($interval, _time), count(*), count(*) FILTER (WHERE _time > now() - INTERVAL 3 HOUR) FROM logs GROUP BY 1"})
		s.showDashboard(api.Dashboard{Range: "6h", Compare: "1d", Panels: panels})
		require.Equal(t, slices.Repeat([]string{"-86% · 43 yesterday"}, 3), s.getTexts(".stat .change"))
		require.Len(t, s.getTexts(".line.earlier"), 2)
	})
	for _, test := range []struct {
		name, condition           string
		expectedBarSum            int
		expectedLineCount         int
		expectedTop, expectedRows []string
	}{
		{"some labels ended", "true", 43, 2,
			[]string{"kept", "4", "+33%", "new", "2", "–", "ended", "–", "was 40"}, []string{"kept", "4", "3", "new", "2", "NULL", "ended", "NULL", "40"}},
		{"all labels are new", "service <> 'kept'", 40, 1,
			[]string{"new", "2", "–", "ended", "–", "was 40"}, []string{"new", "2", "NULL", "ended", "NULL", "40"}},
		{"all labels ended", "service = 'ended'", 40, 1, []string{"ended", "–", "was 40"}, []string{"ended", "NULL", "40"}},
	} {
		s.runCase(test.name, func(t *testing.T) {
			source := " FROM logs WHERE " + test.condition
			byService, byTime := "SELECT service, count(*)"+source+" GROUP BY 1 ORDER BY 1", "SELECT time_bucket($interval, _time), service, count(*)"+source+" GROUP BY 1, 2"
			s.showDashboard(api.Dashboard{Range: "1h", Compare: "1d", Panels: []api.Panel{
				{Title: "bar", Type: "bar", SQL: byTime}, {Title: "line", Type: "line", SQL: byTime},
				{Title: "top", Type: "top", SQL: byService}, {Title: "table", Type: "table", SQL: byService},
			}})
			require.Equal(t, test.expectedTop, s.getTexts(".top-value > span"))
			require.Equal(t, test.expectedRows, s.getTexts(".panel td"))
			require.Len(t, s.getTexts(".panel:nth-child(2) .line.earlier"), test.expectedLineCount)
			require.Contains(t, s.getTexts(".panel:nth-child(2) .legend > span"), "ended, yesterday")
			s.waitUntil(`((chart) => {
				const { left, width } = chart.querySelector('.line.earlier').getBoundingClientRect();
				chart.dispatchEvent(new PointerEvent('pointermove', { clientX: left + width / 2 }));
				return !chart.querySelector('.tooltip').hidden;
			})(document.querySelector('.chart'))`)
			require.Contains(t, s.getTexts(".tooltip > span"), fmt.Sprint("yesterday", test.expectedBarSum))
		})
	}
}

func testVariableValues(t *testing.T, cluster *devclustertest.Cluster) {
	s := startSession(t, cluster, "variable-values")
	createEvents := func(count int, region, service string, age time.Duration) []fields {
		return slices.Repeat([]fields{{"_time": time.Now().Add(-age), "region": region, "service": service}}, count)
	}
	s.ingestEvents(tenant.Logs, slices.Concat(createEvents(9, "eu", "cart", 150*time.Minute), createEvents(1, "eu", "cart", 30*time.Minute),
		createEvents(5, "eu", "search", 30*time.Minute), createEvents(7, "us", "billing", 30*time.Minute))...)
	dashboard := api.Dashboard{Range: "3h", Variables: []api.Variable{
		{Name: "region", Values: []string{"eu", "us"}},
		{Name: "service", SQL: "SELECT service AS choice FROM logs WHERE region = $region GROUP BY 1 ORDER BY count(*) DESC"},
	}, Panels: []api.Panel{{Title: "count", Type: "stat", SQL: "SELECT count(*) FROM logs WHERE region = $region AND service = $service"}}}
	waitForValue := func() []string {
		s.waitUntil(`document.querySelector('.panel:not([aria-busy]) .stat-value') && !document.querySelector('.stat-value').isPrevious`)
		evaluateJS[bool](s.page, `document.querySelector('.stat-value').isPrevious = true`)
		return []string{evaluateJS[string](s.page, `document.querySelector('[aria-label=service]').value`), s.getTexts(".stat-value")[0]}
	}
	s.runCase("slow choices", func(t *testing.T) {
		s.showDashboard(dashboard)
		require.Equal(t, []string{"cart", "10"}, waitForValue())
		releaseRequests := s.holdRequests("AS choice")
		s.setControl("[aria-label=region]", "us")
		s.saveScreenshot("dashboard-reloading")
		require.Equal(t, []string{"stale"}, s.getTexts(".panel .badge"))
		releaseRequests()
		require.Equal(t, []string{"billing", "7"}, waitForValue(), "the first choice follows the variable that its query reads")
		require.Empty(t, s.getTexts(".badge.stale"))
	})
	s.runCase("first choice in another range", func(t *testing.T) {
		s.showDashboard(dashboard)
		require.Equal(t, []string{"cart", "10"}, waitForValue())
		s.typeKeys("t")
		s.clickText(".presets button", "1h")
		require.Equal(t, []string{"cart", "1"}, waitForValue())
		s.loadURL(s.copyLink())
		require.Equal(t, []string{"cart", "1"}, waitForValue())
	})
}
