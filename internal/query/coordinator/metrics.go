package coordinator

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/zorvane/zorvane/internal/apierror"
)

type metrics struct {
	queries, restarts, warmups *prometheus.CounterVec
	duration                   prometheus.Histogram
	movedTasks                 prometheus.Counter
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
		warmups: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "zorvane_query_warmups_total", Help: `Background scans of newly compacted files for repeated queries, by error code or "ok".`,
		}, []string{"code"}),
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

func (m *metrics) recordWarmup(err error) { m.warmups.WithLabelValues(getOutcomeLabel(err)).Inc() }
