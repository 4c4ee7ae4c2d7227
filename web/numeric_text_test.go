package web_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/devcluster/devclustertest"
)

func testNumericText(t *testing.T, cluster *devclustertest.Cluster) {
	s, start := startSession(t, cluster, "numeric-text"), time.Now().Add(-10*time.Minute)
	s.ingestEvents(tenant.Logs, fields{"_time": start, "took": "9", "status": "200"}, fields{"_time": start.Add(2 * time.Minute), "took": "1500", "status": "200"})
	s.ingestEvents(tenant.Spans, fields{"_time": start, "trace_id": "a1", "duration_ms": "250.0"}, fields{"_time": start, "trace_id": "b2", "duration_ms": 30})

	s.runCase("maximum of text in panels", func(t *testing.T) {
		s.openDashboard(0,
			api.Panel{Title: "Line", Type: "line", SQL: "SELECT time_bucket(INTERVAL '1 minute', _time), avg(took) AS mean, max(took) AS maximum FROM logs GROUP BY 1"},
			api.Panel{Title: "Top", Type: "top", Unit: "ms", SQL: "SELECT status, max(took) FROM logs GROUP BY 1"},
			api.Panel{Title: "Stat", Type: "stat", Unit: "ms", SQL: "SELECT max(took) FROM logs"})
		require.Contains(t, s.getTexts(".panel")[0], "maximum")
		require.Equal(t, []string{"200", "1.5 s"}, s.getTexts(".top-value > span"))
		require.Equal(t, []string{"1.5 s"}, s.getTexts(".stat-value"))
	})
	s.runCase("duration of a span as text", func(t *testing.T) {
		s.loadRoute("traces")
		s.waitForCount("tbody tr", 2)
		require.Equal(t, []string{"250 ms", "30 ms"}, s.getTexts(".wide-meter"))
	})
}
