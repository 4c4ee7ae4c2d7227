package web_test

import (
	"fmt"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

// advanceClock moves the page's Date.now forward.
func (p *page) advanceClock(offset time.Duration) {
	p.t.Helper()
	evaluateJS[bool](p, fmt.Sprintf(`{ const original = Date.now; Date.now = () => original() + %d; true }`, offset.Milliseconds()))
}

func testFollowedCount(t *testing.T, cluster *devclustertest.Cluster) {
	s, now := startSession(t, cluster, "followed-count"), time.Now()
	createEvents := func(count int, message string, age time.Duration) []fields {
		return slices.Repeat([]fields{{"_time": now.Add(-age), "message": message}}, count)
	}
	requireOneCount := func(t *testing.T, expectedText string, expectedCount int) {
		s.waitUntil(`document.querySelector('.total').textContent === ` + quoteJS(expectedText))
		s.saveScreenshot("followed-count")
		require.Equal(t, expectedCount, strings.Count(s.exportFile("NDJSON"), "\n"))
		s.loadURL(s.copyLink())
		s.waitForCount(".results[aria-busy=false]", 1)
		require.Equal(t, []string{expectedText}, s.getTexts(".total"))
	}
	s.ingestEvents(tenant.Logs, slices.Concat(createEvents(250, "job", 40*time.Minute), createEvents(7, "job", 2*time.Hour), createEvents(7, "task", 2*time.Hour))...)
	s.runCase("longer than the range", func(t *testing.T) {
		s.loadRoute("search?q=job+OR+absent&from=1h&follow=1")
		s.waitForText(".total", "250 events")
		s.waitForText(".status-line .badge", "live")
		s.advanceClock(30 * time.Minute)
		s.ingestEvents(tenant.Logs, slices.Concat(createEvents(10, "job", time.Minute), createEvents(2, "job", 50*time.Minute), createEvents(3, "job", 3*time.Hour))...)
		s.waitForCount(".event", 215)
		requireOneCount(t, "265 events", 265)
	})
	s.runCase("shortcut before a closed dialog is removed", func(t *testing.T) {
		s.loadRoute("search?q=job&from=1h")
		s.waitForCount(".results[aria-busy=false]", 1)
		s.clickText(".toolbar button", "Export")
		require.True(t, evaluateJS[bool](s.page, `{
			document.querySelector('dialog').close();
			const event = new KeyboardEvent('keydown', {key: 'r', bubbles: true, cancelable: true});
			document.activeElement.dispatchEvent(event);
			event.defaultPrevented }`))
	})
	s.runCase("only a delayed event", func(t *testing.T) {
		s.loadRoute("search?q=task&from=1h&follow=1")
		s.waitForText(".status-line .badge", "live")
		s.ingestEvents(tenant.Logs, createEvents(1, "task", 3*time.Hour)...)
		s.waitForCount(".event", 1)
		requireOneCount(t, "1 event", 1)
	})
	s.runCase("full list of delayed events", func(t *testing.T) {
		start := now.Add(-5 * time.Hour).Truncate(time.Second)
		s.ingestEvents(tenant.Logs, fields{"_time": start.Add(time.Microsecond), "message": "backfill"})
		s.loadRoute("search?q=backfill&from=1h&follow=1")
		s.waitForText(".status-line .badge", "live")
		events := make([]fields, 1000)
		for index := range events {
			events[index] = fields{"_time": start.Add(time.Duration(index) * (time.Second + 1)), "message": "backfill"}
		}
		s.ingestEvents(tenant.Logs, events...)
		s.waitForCount(".event", len(events))
		requireOneCount(t, "1,000 events", len(events))
	})
}

func testSidebarScope(t *testing.T, cluster *devclustertest.Cluster) {
	s := startSession(t, cluster, "sidebar-scope")
	s.ingestEvents(tenant.Logs, fields{"service": "cart"}, fields{"service": "cart"}, fields{"service": "billing"})
	s.runCase("counts beside SQL", func(t *testing.T) {
		s.runSearch("SELECT * FROM logs WHERE service = 'billing'")
		s.waitForCount(".sidebar .top-value", 2)
		require.Contains(t, s.getTexts(".sidebar")[0], "Counts of all events of logs in the time range, not of the statement's result")
	})
	s.runCase("counts of a slow search", func(t *testing.T) {
		s.runSearch("")
		s.waitForCount(".sidebar .top-value", 2)
		releaseRequests := s.holdRequests("v1/fields")
		s.openFragment("#/search?q=" + url.QueryEscape("service:billing"))
		s.waitForCount(".event", 1)
		s.saveScreenshot("sidebar-reloading")
		require.Equal(t, []string{"stale"}, s.getTexts(".sidebar .badge"))
		releaseRequests()
		s.waitForCount(".sidebar .top-value", 1)
		require.Empty(t, s.getTexts(".sidebar .badge"))
	})
}

func testServiceRequests(t *testing.T, cluster *devclustertest.Cluster) {
	s := startSession(t, cluster, "service-requests")
	s.ingestEvents(tenant.Spans, slices.Concat(
		slices.Repeat([]fields{{"service": "many", "status": "error"}}, 130),
		[]fields{
			{"service": "cart", "kind": "SERVER", "parent_span_id": "1", "status.code": "ERROR"},
			{"service": "cart", "kind": "consumer", "parentSpanId": "1", "status": "error", "level": "info"},
			{"service": "cart", "parent_span_id": "", "status.code": "error"},
			{"service": "cart", "kind": "server", "level": "error"},
			{"service": "cart", "kind": "internal", "parent_span_id": "1", "status.code": "error"},
			{"service": "cart", "kind": "client", "ParentSpanID": "1", "status.code": "error"},
			{"service": "cart", "kind": "server", "status.code": "error", "_time": time.Now().Add(-2 * time.Hour)},
			{"service": "library", "kind": "internal", "parent_span_id": "1", "status.code": "error"},
			{"service": "library", "kind": "internal", "parent_span_id": "1"},
			{"status.code": "error"},
		})...)
	for service, expectedCounts := range map[string][2]int{"cart": {4, 3}, "library": {2, 1}, "unknown": {1, 1}, "many": {130, 130}} {
		s.runCase("requests to "+service, func(t *testing.T) {
			for index, linkText := range []string{"Slowest", "Failed"} {
				s.loadRoute("services?from=1h")
				s.waitForText("td a", service)
				cells := `[...document.querySelectorAll('tbody tr')].find(row => row.cells[0].textContent === ` + quoteJS(service) + `).cells`
				require.Equal(t, expectedCounts[index], evaluateJS[int](s.page, fmt.Sprintf("parseInt(%s[%d].textContent)", cells, 1+2*index)))
				evaluateJS[bool](s.page, `![...`+cells+`[6].querySelectorAll('a')].find(link => link.textContent === `+quoteJS(linkText)+`).click()`)
				s.waitForText(".status-line", "slowest")
				require.Len(t, s.getTexts("tbody tr"), min(expectedCounts[index], 100))
				require.Contains(t, s.getTexts(".status-line")[0], fmt.Sprintf("of %d ", expectedCounts[index]))
			}
		})
	}
}
