package web_test

import (
	"fmt"
	"net/url"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

// TestInvestigation runs every scenario in its own browser and tenant, against one cluster.
func TestInvestigation(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	for name, runScenario := range map[string]func(*testing.T, *devclustertest.Cluster){
		"conventional fields": testConventionalFields, "patterns": testPatterns, "incomplete traces": testIncompleteTraces,
		"partial buckets": testPartialBuckets, "rows on the screen": testRowsOnTheScreen, "search conveniences": testSearchConveniences,
		"numeric text": testNumericText, "links of dependent rows": testLinksOfDependentRows, "progress": testProgress,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScenario(t, cluster)
		})
	}
}

func testIncompleteTraces(t *testing.T, cluster *devclustertest.Cluster) {
	s, start := startSession(t, cluster, "incomplete-traces"), time.Now().Add(-5*time.Minute)
	var spans []fields
	addSpan := func(traceID, id, parentID, name, service, kind string, durationMS int) {
		spans = append(spans, fields{"_time": start.Add(time.Duration(len(spans)) * time.Millisecond), "trace_id": traceID, "span_id": id,
			"parent_span_id": parentID, "name": name, "service": service, "kind": kind, "duration_ms": durationMS})
	}
	for index := range 120 {
		addSpan(fmt.Sprint("whole-", index), "a", "", "fast", "web", "server", 10+index)
	}
	// Its root is too fast and too old for either list, but it has one.
	addSpan("whole-0", "b", "a", "background job", "web", "consumer", 9000)
	addSpan("rootless", "b", "a", "slow", "a-service-with-a-name-that-is-much-longer-than-the-column-of-the-waterfall", "server", 5000)
	addSpan("rootless", "c", "b", "inner", "web", "client", 4000)
	spans[len(spans)-2]["status.code"] = "error"
	spans[len(spans)-2]["events"] = []fields{{"name": "exception", "attributes": fields{"exception.stacktrace": "Error: timeout\n  at connect"}}}
	addSpan("shared", "a", "0000000000000000", "root", "web", "server", 200)
	addSpan("whole-119", "a", "", "fast", "api", "server", 129)
	spans[len(spans)-1]["_time"] = spans[119]["_time"]
	addSpan("shared", "b", "a", "client", "web", "client", 80)
	addSpan("shared", "b", "a", "server", "payments", "server", 60)
	addSpan("shared", "c", "b", "query", "payments", "client", 20)
	s.ingestEvents(tenant.Spans, spans...)

	s.runCase("list with a trace without root", func(t *testing.T) {
		for order, expected := range map[string][]string{"newest": {"shared", "rootless", "whole-119", "whole-118"}, "": {"rootless", "shared", "whole-119", "whole-118"}} {
			s.loadRoute("traces?order=" + order)
			s.waitForCount("tbody tr", 100)
			require.Equal(t, expected, s.getTexts("td a")[:4])
			require.Equal(t, []string{"rootless"}, s.getTexts("tr:has(.badge.warn) a"))
		}
	})
	s.runCase("missing parent", func(t *testing.T) {
		s.loadRoute("traces/rootless")
		s.waitForText(".notice", "at least 1 parent span is missing")
		require.Equal(t, []string{"slow"}, s.getTexts(".span-label:has(.badge.warn) .name"))
		s.waitForText(".span-details .element", "Error: timeout\n  at connect")
		require.True(t, evaluateJS[bool](s.page, `[...document.querySelectorAll('.span-label')].every(label => label.scrollWidth <= label.clientWidth)`))
	})
	s.runCase("shared span ID", func(t *testing.T) {
		s.loadRoute("traces/shared")
		s.waitForCount(".span-label", 4)
		require.Equal(t, []string{"root 0px", "client 14px", "server 28px", "query 42px"},
			evaluateJS[[]string](s.page, formatSelection(".span-label")+`.map(e => e.querySelector('.name').title + ' ' + e.style.paddingLeft)`))
		require.Empty(t, s.getTexts(".notice"))
	})
}

func testPartialBuckets(t *testing.T, cluster *devclustertest.Cluster) {
	s, start := startSession(t, cluster, "partial-buckets"), time.Now().Add(-2*time.Hour).Truncate(time.Hour)
	var events []fields
	for offset := time.Duration(0); offset < 35*time.Minute; offset += 5 * time.Second {
		events = append(events, fields{"time": start.Add(offset)})
	}
	s.ingestEvents(tenant.Logs, events...)
	formatRange := func(from, to time.Duration) string {
		return url.Values{"from": {start.Add(from).UTC().Format(time.RFC3339)}, "to": {start.Add(to).UTC().Format(time.RFC3339)}}.Encode()
	}
	cutRange, wholeRange := formatRange(4*time.Minute+10*time.Second, 32*time.Minute+5*time.Second), formatRange(5*time.Minute, 30*time.Minute)
	const sql = "SELECT time_bucket(INTERVAL 5 MINUTE, _time), count(*) FROM logs GROUP BY 1"
	s.openDashboard(0, api.Panel{Type: "line", SQL: sql}, api.Panel{Type: "bar", SQL: sql})
	for name, test := range map[string]struct {
		route      string
		chartCount int
	}{"histogram": {"search?", 1}, "SQL": {"search?q=" + url.QueryEscape(sql) + "&", 1}, "panels": {"dashboards/main?", 2}} {
		s.runCase("partial buckets in "+name, func(t *testing.T) {
			s.loadRoute(test.route + wholeRange)
			s.waitForCount(".chart :is(.line, .bars)", test.chartCount)
			require.Empty(t, s.getTexts(".partial-bucket, .partial-line, .swatch.partial"))
			s.loadRoute(test.route + cutRange)
			s.waitForCount(".chart :is(.line, .bars)", test.chartCount)
			require.Len(t, s.getTexts(".partial-bucket"), 2*test.chartCount)
			s.waitForText(".legend", "partial bucket")
			for _, path := range evaluateJS[[]string](s.page, formatSelection(".chart .line")+`.map(e => e.getAttribute('d'))`) {
				heights := map[string]bool{}
				for _, match := range regexp.MustCompile(`[ML][\d.]+ ([\d.]+)`).FindAllStringSubmatch(path, -1) {
					heights[match[1]] = true
				}
				require.Len(t, heights, 1, path)
			}
		})
	}
}

func testRowsOnTheScreen(t *testing.T, cluster *devclustertest.Cluster) {
	s, start := startSession(t, cluster, "rows-on-the-screen"), time.Now().Add(-5*time.Minute)
	ingestRange := func(job string, first, count int) {
		var events []fields
		for index := first; index < first+count; index++ {
			events = append(events, fields{"time": start.Add(time.Duration(index) * 10 * time.Millisecond), "job": job, "message": fmt.Sprint("line ", index)})
		}
		s.ingestEvents(tenant.Logs, events...)
	}
	// The largest count needs several pages.
	for eventCount, queryFormat := range map[int]string{20: "job:%s", 3000: "job:%s", 10: "SELECT * FROM logs WHERE job = '%s'"} {
		s.runCase(fmt.Sprint("export and link of ", eventCount, " events"), func(t *testing.T) {
			job := fmt.Sprint("job", eventCount)
			ingestRange(job, 0, eventCount)
			s.runSearch(fmt.Sprintf(queryFormat, job))
			expectedTotal, expectedFirstRow := s.getTexts(".total"), s.getTexts(".event")[0]
			// These have times inside the range, and become visible after the search.
			ingestRange(job, eventCount, 30)
			lines := strings.Split(strings.TrimSpace(s.exportFile("NDJSON")), "\n")
			require.Len(t, lines, eventCount)
			for index, line := range lines {
				require.Contains(t, line, fmt.Sprintf(`"line %d"`, eventCount-1-index))
			}
			s.waitForCount("dialog", 0)
			s.loadURL(s.copyLink())
			s.waitForCount(".results[aria-busy=false]", 1)
			require.Equal(t, expectedTotal, s.getTexts(".total"))
			require.Equal(t, expectedFirstRow, s.getTexts(".event")[0])
		})
	}
	for name, parameters := range map[string]string{"SQL": "q=SELECT+absent(1)+FROM+logs", "range": "q=line&from=yesterday", "search": "q=level:(error"} {
		s.runCase("export after an invalid "+name, func(t *testing.T) {
			s.runSearch("line")
			evaluateJS[string](s.page, "location.hash = "+quoteJS("#/search?"+parameters))
			s.waitForCount(".notice.error", 1)
			s.clickText(".toolbar button", "Export")
			require.Empty(t, s.getTexts("dialog"))
			s.waitForText(".toast", "no result to export")
		})
	}
}

func testLinksOfDependentRows(t *testing.T, cluster *devclustertest.Cluster) {
	s, start := startSession(t, cluster, "dependent-rows"), time.Now().Add(-5*time.Minute)
	var logs []fields
	for index := range 10 {
		logs = append(logs, fields{"_time": start.Add(time.Duration(index) * time.Second), "message": fmt.Sprint("line ", index)})
	}
	s.ingestEvents(tenant.Logs, logs...)
	for name, clause := range map[string]string{
		"offset": "ORDER BY _time DESC LIMIT 1 OFFSET 2", "window": "QUALIFY row_number() OVER (ORDER BY _time DESC) = 3",
	} {
		s.runCase("link with "+name, func(t *testing.T) {
			s.runSearch("SELECT * FROM logs " + clause)
			s.loadURL(s.copyLink())
			s.waitForCount(".event", 1)
			require.Contains(t, s.getTexts(".event")[0], "line 7")
		})
	}
}
