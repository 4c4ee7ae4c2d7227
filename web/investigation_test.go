package web_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

func testInvestigation(t *testing.T, cluster *devclustertest.Cluster) {
	const traceID = "4bf92f3577b34da6a3ce929d0e0e4736"
	s, now := startSession(t, cluster, "investigation"), time.Now().Unix()
	events := []fields{{"time": now - 20*60, "pod": "a", "log": "served request 0"}}
	for index := range 600 {
		events = append(events, fields{"time": now, "pod": []string{"a", "b"}[index%2], "log": fmt.Sprint("served request ", index)})
	}
	events[301]["log"] = `{"level":"error","msg":"disk 7 is full","traceId":"` + traceID + `"}`
	events[2]["log"], events[4]["trace_id"] = "level=info msg=retrying trace_id="+traceID, traceID
	s.ingestEvents(tenant.Logs, events...)
	s.ingestEvents(tenant.Spans, fields{"trace_id": traceID, "span_id": "1", "name": "root"})
	s.runCase("field inside lines, and context", func(t *testing.T) {
		s.runSearch("")
		s.clickText(".top-value button", "error")
		s.waitForCount(".event", 1)
		s.clickText(".event summary", "disk 7")
		s.saveScreenshot("line-fields")
		s.clickText(".details button", "Context")
		s.waitForCount("dialog .event", 101)
		s.waitForText("dialog .event[aria-current]", "disk 7 is full")
		lines := s.getTexts("dialog .event")
		require.Contains(t, lines[49], "request 298 ")
		require.Contains(t, lines[51], "request 302 ")
		s.saveScreenshot("context")
		s.typeKeys(kb.Escape)
	})
	s.runCase("field inside lines, with SQL", func(*testing.T) {
		s.runSearch("SELECT * FROM logs")
		s.waitForText(".total", "600 rows")
		s.clickText(".top-value button", "error")
		s.waitForCount(".event", 1)
	})
	s.runCase("patterns", func(t *testing.T) {
		s.runSearch("pod:a")
		s.clickText(".toolbar button", "Patterns")
		s.waitForCount("dialog tbody tr", 2)
		require.Equal(t, []string{"299", "1", "×299", "served request <*>", "1", "0", "new", "disk <*> is full"}, s.getTexts("dialog td"))
		s.saveScreenshot("patterns")
		evaluateJS[bool](s.page, `document.querySelector('dialog input').focus(), true`)
		s.typeKeys("pod\r")
		s.waitForCount("dialog tbody tr", 1)
		require.Equal(t, []string{"300", "1", "×300", "a"}, s.getTexts("dialog td"))
	})
	s.runCase("logs of a trace", func(*testing.T) {
		for _, spelling := range []string{traceID, strings.ToUpper(traceID)} {
			s.loadRoute("traces/" + spelling)
			s.waitForCount(".event", 3)
			s.clickText("a", "Open in search")
			s.waitForText(".total", "3 events")
		}
	})
	const upperCaseID = "ABCDEF0123456789"
	s.ingestEvents(tenant.Logs, fields{"time": now, "pod": "c", "log": "declined", "trace_id": upperCaseID}, fields{"time": now, "pod": "c", "log": "retrying"},
		fields{"time": now, "pod": "c", "log": "declined", "trace_id": upperCaseID})
	s.runCase("context of identical lines", func(t *testing.T) {
		requireSecondRowIndex := func(expected int) {
			s.waitForCount(".event", 2)
			evaluateJS[bool](s.page, `document.querySelectorAll('.event')[1].open = true`)
			s.clickText(".details button", "Context")
			s.waitForCount("dialog .event", 3)
			require.Equal(t, expected, evaluateJS[int](s.page, `[...document.querySelectorAll('dialog .event')].findIndex(row => row.ariaCurrent)`))
			s.typeKeys(kb.Escape)
			s.loadRoute("traces")
			s.waitForCount(".event", 0)
		}
		for query, expected := range map[string]int{"declined": 0, "SELECT * FROM logs WHERE log = 'declined' ORDER BY _time": 2} {
			s.runSearch(query)
			requireSecondRowIndex(expected)
		}
		s.waitForCount("textarea", 1)
		evaluateJS[bool](s.page, `document.querySelector('textarea').focus(), true`)
		s.typeKeys(upperCaseID + "\r")
		requireSecondRowIndex(2)
	})
	stageEvents := []fields{{"time": now, "job": "deploy", "message": `{"stage":"failed"}`}}
	for _, line := range []string{`{"stage":"failed"}`, `{"stage":"failed"}`, `{"stage":"passed"}`} {
		stageEvents = append(stageEvents, fields{"time": now, "job": "build", "stage": "collected", "message": line})
	}
	s.ingestEvents(tenant.Events, stageEvents...)
	s.runCase("field inside lines with the name of a field of the events", func(*testing.T) {
		for button, expectedCount := range map[string]int{"Filter for this value": 2, "Exclude this value": 1} {
			s.loadRoute("search?table=events&q=job:build")
			s.waitForCount(".event", 3)
			s.clickText(".field summary", "in lines")
			s.waitForText(".top-value", "failed")
			s.clickText(fmt.Sprintf(".top-value button[title=%q]", button), "")
			s.waitForCount(".event", expectedCount)
		}
	})
}
