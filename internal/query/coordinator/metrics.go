package coordinator

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/zorvane/zorvane/internal/platform/apierror"
)

type metrics struct {
	queries, restarts                     *prometheus.CounterVec
	duration                              prometheus.Histogram
	movedTasks, mergeTasks, memoryRetries prometheus.Counter
	repeats                               prometheus.Counter
	waitingFills                          prometheus.Gauge
	sharedScans, sharedScanMembers        prometheus.Counter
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
		repeats: factory.NewCounter(prometheus.CounterOpts{
			Name: "zorvane_query_repeats_total", Help: "Queries that a gateway repeated here because another worker did not respond. They are not billed again.",
		}),
		movedTasks: factory.NewCounter(prometheus.CounterOpts{
			Name: "zorvane_query_moved_tasks_total", Help: "Tasks sent to another worker because theirs failed or did not respond.",
		}),
		mergeTasks: factory.NewCounter(prometheus.CounterOpts{
			Name: "zorvane_query_merge_tasks_total", Help: "Tasks on this worker that merged partitions of the groups that workers held.",
		}),
		memoryRetries: factory.NewCounter(prometheus.CounterOpts{
			Name: "zorvane_query_memory_retries_total", Help: "Tasks that ran out of memory, and were run again beside fewer others.",
		}),
		sharedScans: factory.NewCounter(prometheus.CounterOpts{
			Name: "zorvane_query_shared_scans_total", Help: "Scans that updated the slices of several queries at once.",
		}),
		sharedScanMembers: factory.NewCounter(prometheus.CounterOpts{
			Name: "zorvane_query_shared_scan_members_total", Help: "Queries in those scans.",
		}),
		waitingFills: factory.NewGauge(prometheus.GaugeOpts{
			Name: "zorvane_query_waiting_fills", Help: "Steps of the first loads of dashboards, and of other fills of slices, that wait for a slot.",
		}),
		restarts: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "zorvane_query_restarts_total", Help: "Queries started again after a deleted file, a shortage of memory or an update of their slices, by error code.",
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
