package coordinator

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/zorvane/zorvane/internal/apierror"
)

type metrics struct {
	queries, restarts *prometheus.CounterVec
	duration          prometheus.Histogram
	movedTasks        prometheus.Counter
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
		movedTasks: factory.NewCounter(prometheus.CounterOpts{
			Name: "zorvane_query_moved_tasks_total", Help: "Tasks sent to another worker because theirs failed or did not respond.",
		}),
		restarts: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "zorvane_query_restarts_total", Help: "Queries started again after a deleted file or a shortage of memory, by error code.",
		}, []string{"code"}),
	}
}

func (m *metrics) recordQuery(duration time.Duration, err error) {
	if err != nil {
		m.queries.WithLabelValues(apierror.From(err).Code).Inc()
		return
	}
	m.queries.WithLabelValues("ok").Inc()
	m.duration.Observe(duration.Seconds())
}
