package web_test

import (
	"fmt"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

func testTrace(t *testing.T, cluster *devclustertest.Cluster) {
	const traceID = "4bf92f3577b34da6a3ce929d0e0e4736"
	s := startSession(t, cluster, "trace")
	start := time.Date(2020, 5, 1, 12, 0, 0, 0, time.UTC)
	newSpan := func(id, parentID string, offset time.Duration, durationMS float64, status string) fields {
		return fields{"_time": start.Add(offset), "trace_id": traceID, "span_id": id, "parent_span_id": parentID, "name": id,
			"service": "api", "duration_ms": durationMS, "status.code": status}
	}
	// The offsets are below a millisecond, which is the resolution of a JavaScript date.
	s.ingestEvents(tenant.Spans, newSpan("root", "", 0, 0.8, "ok"), newSpan("second", "root", 200*time.Microsecond, 0.2, "ok"),
		newSpan("first", "root", 100*time.Microsecond, 0.6, "ok"), newSpan("nested", "first", 400*time.Microsecond, 0.2, "error"))
	s.ingestEvents(tenant.Logs, fields{"_time": start.Add(500 * time.Microsecond), "trace_id": traceID, "span_id": "nested", "message": "disk full"},
		fields{"_time": start, "trace_id": traceID, "message": "no span"}, fields{"_time": start, "trace_id": "other", "message": "unrelated"})

	s.loadRoute("traces")
	s.waitForText(".empty", "No spans match")
	s.typeKeys("/" + traceID + "\r")
	s.waitForText(".span-details .span-log", "disk full")
	require.Equal(t, []string{"root", "first", "nested", "second"}, s.getTexts(".span-label .name"))
	require.Equal(t, []string{"0% 100%", "12.5% 75%", "50% 25%", "25% 25%"},
		evaluateJS[[]string](s.page, formatSelection(".span-bar")+".map(e => e.style.left + ' ' + e.style.width)"))
	require.Len(t, s.getTexts(".trace-logs .event"), 2)

	s.typeKeys("j")
	s.waitForText(".span-details h2", "second")
	s.loadURL(evaluateJS[string](s.page, "location.href"))
	s.waitForText(".span-details h2", "second")
	s.clickText(".span-label button", "")
	s.waitForCount(".span-label", 1)
	s.clickText("a", "Open in search")
	s.waitForText(".total", "2 events")

	s.ingestEvents(tenant.Spans, fields{"trace_id": 4815162342108151623, "span_id": 1, "name": "numeric"})
	s.loadRoute("traces")
	s.clickText("a", "4815162342108151623")
	s.waitForText(".span-label .name", "numeric")

	s.loadRoute("traces/unknown")
	s.waitForText(".empty", "No spans have the trace ID unknown")
}

func testSpanSelection(t *testing.T, cluster *devclustertest.Cluster) {
	s := startSession(t, cluster, "large-trace")
	start := time.Now().Add(-time.Minute)
	spans := make([]fields, 3000)
	for index := range spans {
		spans[index] = fields{"_time": start.Add(time.Duration(index) * time.Millisecond), "trace_id": "t", "span_id": fmt.Sprint("s", index), "name": fmt.Sprint("step", index)}
	}
	s.ingestEvents(tenant.Spans, spans...)
	s.ingestEvents(tenant.Logs, fields{"_time": start, "trace_id": "t", "span_id": "s0", "msg": "disk full"},
		fields{"_time": start.Add(time.Second), "trace_id": "t", "span_id": "s0", "code": 7})

	s.runCase("logs without a message field", func(t *testing.T) {
		s.loadRoute("traces/t?span=s0")
		s.waitForCount(".span-log", 2)
		require.Equal(t, []string{"+0disk full", "+1 scode=7 "}, s.getTexts(".span-log"))
	})
	for name, route := range map[string]string{
		"hit in the trace list": "traces?q=name:step2500",
		"hit in the event list": "search?table=spans&q=name:step2500",
		"hit in a table":        "search?q=" + url.QueryEscape("SELECT trace_id, span_id FROM spans WHERE name = 'step2500'"),
	} {
		s.runCase(name, func(t *testing.T) {
			s.loadRoute(route)
			s.clickText(`main a[href^="#/traces/t"]`, "")
			s.waitForCount(".span-details h2", 1)
			require.Equal(t, []string{"step2500"}, s.getTexts(".span-details h2"))
		})
	}
	s.runCase("link to a missing span", func(*testing.T) {
		s.loadRoute("traces/t?span=absent")
		s.waitForText(".notice", "no span with the ID absent")
	})
}
