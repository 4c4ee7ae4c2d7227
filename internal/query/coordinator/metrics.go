package coordinator

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/zorvane/zorvane/internal/platform/apierror"
)

type metrics struct {
	queries, restarts, backgroundScans *prometheus.CounterVec
	duration                           prometheus.Histogram
	movedTasks                         prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	return &metrics{
		queries: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "zorvane_query_queries_total", Help: `Queries coordinated, by error code or "ok".`,
		}, []string{"code"}),
		duration: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "zorvane_query_duration_seconds", Help: "Duration of successful queries, including the wait for a slot.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2, 19),
		}),
		backgroundScans: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "zorvane_query_background_scans_total", Help: `Scans that fill the result cache for repeated queries, by kind (prefetch or warmup) and error code or "ok".`,
		}, []string{"kind", "code"}),
		movedTasks: factory.NewCounter(prometheus.CounterOpts{
			Name: "zorvane_query_moved_tasks_total", Help: "Tasks sent to another worker because theirs failed or did not respond.",
		}),
		restarts: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "zorvane_query_restarts_total", Help: "Queries started again after a deleted file or a shortage of memory, by error code.",
		}, []string{"code"}),
	}
}

func getOutcomeLabel(err error) string {
	if err != nil {
		return apierror.From(err).Code
	}
	return "ok"
}

func (m *metrics) recordQuery(duration time.Duration, err error) {
	if m.queries.WithLabelValues(getOutcomeLabel(err)).Inc(); err == nil {
		m.duration.Observe(duration.Seconds())
	}
}

func (m *metrics) recordBackgroundScan(kind string, err error) {
	m.backgroundScans.WithLabelValues(kind, getOutcomeLabel(err)).Inc()
}
