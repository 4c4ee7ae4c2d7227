package web_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

func testServiceMap(t *testing.T, cluster *devclustertest.Cluster) {
	const hostileService = `<img src=x> "it's"`
	s := startSession(t, cluster, "services")
	s.loadRoute("services")
	s.waitForText(".empty", "No spans match")
	var spans []fields
	for trace, status := range []string{"ok", "ok", "error"} {
		for id, span := range []struct {
			service string
			parent  int
		}{{"web", 0}, {"checkout", 1}, {"cart", 1}, {hostileService, 2}, {"cart", 2}, {"database", 5}, {"auth", 1}, {"catalog", 1}, {"web", 6}} {
			event := fields{"trace_id": fmt.Sprintf("%032x", trace+1), "span_id": fmt.Sprint(id + 1), "service": span.service, "name": "handle", "duration_ms": 90 - 10*id}
			if span.parent > 0 {
				event["parent_span_id"] = fmt.Sprint(span.parent)
			}
			if span.service == hostileService {
				event["status.code"] = status
			}
			spans = append(spans, event)
		}
	}
	s.ingestEvents(tenant.Spans, spans...)
	s.loadRoute("services?from=1h")
	s.waitForCount(".service-graph .service", 7)
	s.waitForCount(".service-graph .call", 8)
	s.waitForText(".service-graph .service.failing", "33.33%")
	s.waitForCount("main img", 0)
	s.saveScreenshot("service-map")
	// A call that is drawn behind a service looks like a call of that service.
	require.Empty(t, evaluateJS[[]string](s.page, `[...document.querySelectorAll('.service-graph .call path')].filter(path =>
		Array.from({length: Math.floor(path.getTotalLength()) - 2}, (_, offset) => path.getPointAtLength(offset + 2)).some(point =>
			[...document.querySelectorAll('.service-graph rect')].some(rectangle => rectangle.isPointInFill(point)))).map(path => path.parentNode.textContent)`))

	s.clickText("td a", hostileService)
	s.waitForCount(".service-graph .service", 2)
	s.clickText("td a", "Failed trace")
	s.waitForText(".waterfall", "database")
	s.waitUntil(fmt.Sprintf(`location.hash.includes('%032x')`, 3))
	evaluateJS[bool](s.page, `history.back(); true`)
	s.clickText("td a", "Failed")
	s.waitForText(".status-line", "1 slowest matching spans")
}
