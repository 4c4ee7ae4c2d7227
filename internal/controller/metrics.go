package controller

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	jobs, deletedObjects, errors   *prometheus.CounterVec
	repairedObjects, corruptCopies prometheus.Counter
	elected                        prometheus.Gauge
	queuedJobs, skippedInputs      prometheus.Gauge
	degradedObjects, lostObjects   prometheus.Gauge
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	const prefix = "zorvane_controller_"
	factory := promauto.With(registerer)
	newCounters := func(name, label, help string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: prefix + name, Help: help}, []string{label})
	}
	newGauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: prefix + name, Help: help})
	}
	return &metrics{
		jobs:            newCounters("compaction_jobs_total", "result", "Compaction jobs by result: committed or failed."),
		deletedObjects:  newCounters("deleted_objects_total", "kind", "Deleted objects by kind: replaced or orphan."),
		errors:          newCounters("errors_total", "task", "Failed runs of a background task."),
		repairedObjects: factory.NewCounter(prometheus.CounterOpts{Name: prefix + "repaired_objects_total", Help: "Objects whose copies were restored."}),
		corruptCopies:   factory.NewCounter(prometheus.CounterOpts{Name: prefix + "corrupt_copies_total", Help: "Copies that failed a checksum in a scrub."}),
		elected:         newGauge("elected", "1 if this catalog is the controller."),
		queuedJobs:      newGauge("compaction_jobs", "Compaction jobs that are waiting or running."),
		skippedInputs:   newGauge("corrupt_files", "Files that compaction skips because no copy is intact."),
		degradedObjects: newGauge("degraded_objects", "Objects with too few copies."),
		lostObjects:     newGauge("lost_objects", "Objects with no reachable copy."),
	}
}

// resetGauges keeps a deposed controller from reporting old values.
func (m *metrics) resetGauges() {
	for _, gauge := range []prometheus.Gauge{m.elected, m.queuedJobs, m.skippedInputs, m.degradedObjects, m.lostObjects} {
		gauge.Set(0)
	}
}
