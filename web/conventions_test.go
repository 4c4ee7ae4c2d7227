package web_test

import (
	"fmt"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

func (p *page) selectOption(label, value string) {
	p.t.Helper()
	evaluateJS[bool](p, fmt.Sprintf(`Object.assign(document.querySelector('select[aria-label=%q]'), {value: %q}).dispatchEvent(new Event('change'))`, label, value))
}

func testConventionalFields(t *testing.T, cluster *devclustertest.Cluster) {
	const traceID = "0bf92f3577b34da6a3ce929d0e0e4736"
	s := startSession(t, cluster, "conventions")
	s.ingestEvents(tenant.Logs,
		fields{"case": "level", "level": 50, "message": "pino"}, fields{"case": "level", "severity": "ERROR", "message": "cloud"},
		fields{"case": "level", "log": fields{"level": "error"}, "message": "ecs"}, fields{"case": "level", "message": `{"level":"error","msg":"line"}`},
		fields{"case": "trace", "traceId": traceID, "message": "camel case"}, fields{"case": "trace", "trace": fields{"id": traceID[1:]}, "message": "nested"},
		fields{"case": "trace", "message": "inside TraceId=" + traceID},
		fields{"pod": "a", "filename": "cart.py", "message": "before"}, fields{"pod": "a", "filename": "db.py", "message": "anchor"},
		fields{"pod": "b", "filename": "db.py", "message": "other pod"},
		fields{"host": fields{"hostname": "h1"}, "message": "first host"}, fields{"host": fields{"hostname": "h2"}, "message": "second host"})
	s.ingestEvents(tenant.Spans, fields{"trace_id": traceID, "span_id": "1", "name": "checkout", "user": "11111111-2222-4333-8444-555555555555"})

	s.runCase("levels in other fields", func(t *testing.T) {
		for _, query := range []string{"case:level", "level:error"} {
			s.runSearch(query)
			require.Equal(t, []string{"4 events"}, s.getTexts(".total"))
			require.Equal(t, []string{"error"}, s.getTexts(".status-line .legend > :not(.faint)"))
			require.Equal(t, []string{"error", "error", "error", "error"}, s.getTexts(".event.error .level"))
		}
	})
	s.runCase("trace IDs in other fields", func(*testing.T) {
		for _, message := range []string{"camel case", "nested", "inside"} {
			s.runSearch("case:trace")
			s.clickText(".event summary", message)
			s.clickText(".details a", "Open trace")
			s.waitForText(".span-label", "checkout")
			s.waitForCount(".trace-logs .event", 3)
		}
		s.runSearch("SELECT traceId FROM logs WHERE traceId IS NOT NULL")
		s.clickText("td a", traceID)
		s.waitForText(".span-label", "checkout")
	})
	s.runCase("pasted trace IDs", func(*testing.T) {
		for _, pasted := range []string{"0BF92F35-77B3-4DA6-A3CE-929D0E0E4736", "traceparent: 00-" + traceID + "-00f067aa0ba902b7-01", traceID[1:]} {
			s.loadRoute("traces")
			s.waitForCount("tbody tr", 1)
			s.typeKeys("/" + pasted + "\r")
			s.waitForText(".span-label", "checkout")
		}
		s.clickText("a", "Open in search")
		s.waitForText(".total", "3 events")
		s.loadRoute("traces")
		s.waitForCount("tbody tr", 1)
		s.typeKeys("/11111111-2222-4333-8444-555555555555\r")
		s.waitForText(".status-line", "1 slowest matching")
	})
	openContext := func(message string) {
		s.runSearch(`"` + message + `"`)
		s.clickText(".event summary", message)
		s.clickText(".details button", "Context")
		s.waitForText("dialog .event[aria-current]", message)
	}
	s.runCase("context of a host", func(t *testing.T) {
		openContext("first host")
		require.Len(t, s.getTexts("dialog .event"), 1)
	})
	s.runCase("choice of source", func(t *testing.T) {
		openContext("anchor")
		require.Len(t, s.getTexts("dialog .event"), 2)
		s.waitForText("dialog .event", "before")
		s.clickText("dialog label", "filename=db.py")
		s.waitForCount("dialog .event", 1)
		s.clickText("dialog label", "pod=a")
		s.waitForText("dialog .event", "other pod")
		s.selectOption("Another field", "message")
		s.waitForCount("dialog .event", 1)
	})
}

func testPatterns(t *testing.T, cluster *devclustertest.Cluster) {
	s, now := startSession(t, cluster, "patterns"), time.Now().Unix()
	var events []fields
	addLines := func(ageSeconds int64, count int, formatLine func(index int) string) {
		for index := range count {
			events = append(events, fields{"time": now - ageSeconds, "pod": "a", "message": formatLine(index)})
		}
	}
	formatWord := func(index int) string { return string([]rune{rune('g' + index%20), rune('g' + index/20)}) }
	addLines(20*60, 450, func(index int) string { return formatWord(index%150) + " " + formatWord(index%150) })
	addLines(20*60, 20, func(index int) string { return fmt.Sprintf(`"GET /orders/%d" 200`, index) })
	addLines(60, 10, func(index int) string { return fmt.Sprintf(`"GET /orders/%d" 200`, index) })
	addLines(60, 7, func(index int) string { return fmt.Sprintf(`"GET /orders/%d" 503`, index) })
	addLines(20*60, 10, func(index int) string { return "user " + formatWord(index) + " or guest logged in" })
	addLines(60, 40, func(index int) string { return "user " + formatWord(index) + " or guest logged in" })
	addLines(60, 1, func(int) string { return "panic: nil map" })
	addLines(20*60, 1, func(int) string { return "recovered from panic: nil map" })
	s.ingestEvents(tenant.Logs, events...)
	openPatterns := func() {
		s.runSearch("pod:a")
		s.clickText(".toolbar button", "Patterns")
		s.waitForCount("dialog tbody tr", 155)
	}

	s.runCase("changes of patterns", func(t *testing.T) {
		openPatterns()
		require.Equal(t, []string{
			"7", "0", "new", `"GET /orders/<*>" 503`, "40", "10", "×4", "user <*> or guest logged in", "1", "0", "new", "panic: nil map",
			"10", "20", "-50%", `"GET /orders/<*>" 200`,
		}, s.getTexts("dialog td")[:16])
		s.saveScreenshot("pattern-changes")
		s.selectOption("Show", "new")
		s.waitForCount("dialog tbody tr", 2)
		s.typeKeys(kb.Escape)
	})
	s.runCase("events of a pattern", func(t *testing.T) {
		for text, expected := range map[string]string{
			`"GET /orders/<*>" 503`: "7 events", "user <*> or guest logged in": "40 events", "panic: nil map": "1 event", "gg gg": "3 events",
		} {
			openPatterns()
			s.clickText("dialog td:last-child a", text)
			s.waitForCount("dialog", 0)
			s.waitUntil(`document.querySelector('.query-box textarea').value.includes('_pattern')`)
			s.waitForCount(".results[aria-busy=false]", 1)
			require.Equal(t, []string{expected}, s.getTexts(".total"), text)
			if strings.Contains(text, "<*>") {
				s.loadRoute("search?q=" + url.QueryEscape(text))
				s.waitForCount(".results[aria-busy=false]", 1)
				require.Equal(t, []string{expected}, s.getTexts(".total"), text)
			}
		}
	})
	s.runCase("events of a field's value", func(t *testing.T) {
		s.ingestEvents(tenant.Logs, fields{"time": now - 60, "pod": "b", "zone": "east"}, fields{"time": now - 60, "pod": "b", "zone": []string{"east", "west"}},
			fields{"time": now - 60, "pod": "b", "message": "zone=east moved=true"})
		for index := range 2 {
			s.runSearch("pod:b")
			s.clickText(".toolbar button", "Patterns")
			evaluateJS[bool](s.page, `document.querySelector('dialog input').focus(), true`)
			s.typeKeys("zone\r")
			s.waitForText("dialog", "in 2 values")
			s.clickText(fmt.Sprintf("dialog tr:nth-child(%d) td:last-child a", index+1), "east")
			s.waitUntil(`document.querySelector('.query-box textarea').value.includes('zone')`)
			s.waitForCount(".results[aria-busy=false]", 1)
			require.Equal(t, []string{"1 event"}, s.getTexts(".total"), s.getQuery())
		}
	})
}
