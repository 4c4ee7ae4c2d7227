package controller

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/zorvane/zorvane/internal/api"
)

type metrics struct {
	jobs, deletedObjects, errors      *prometheus.CounterVec
	repairedObjects, corruptCopies    prometheus.Counter
	elected                           prometheus.Gauge
	queuedJobs, skippedInputs         prometheus.Gauge
	degradedObjects, lostObjects      prometheus.Gauge
	unreachableStores                 prometheus.Gauge
	backlogAge, unavailablePartitions prometheus.Gauge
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
		jobs:                  newCounters("compaction_jobs_total", "result", "Compaction jobs by result: committed or failed."),
		deletedObjects:        newCounters("deleted_objects_total", "kind", "Deleted objects by kind: replaced, orphan or payload."),
		errors:                newCounters("errors_total", "task", "Failed runs of a background task."),
		repairedObjects:       factory.NewCounter(prometheus.CounterOpts{Name: prefix + "repaired_objects_total", Help: "Objects whose copies were restored."}),
		corruptCopies:         factory.NewCounter(prometheus.CounterOpts{Name: prefix + "corrupt_copies_total", Help: "Copies that failed a checksum in a scrub."}),
		elected:               newGauge("elected", "1 if this catalog is the controller."),
		queuedJobs:            newGauge("compaction_jobs", "Compaction jobs that are due or running."),
		skippedInputs:         newGauge("corrupt_files", "Files that compaction skips because no copy is intact."),
		degradedObjects:       newGauge("degraded_objects", "Objects with too few copies."),
		lostObjects:           newGauge("lost_objects", "Objects with no reachable copy."),
		unreachableStores:     newGauge("unreachable_object_stores", "Object store endpoints whose last listing failed."),
		backlogAge:            newGauge("backlog_age_seconds", "Lower bound of the age of the oldest record that is not committed and trimmed."),
		unavailablePartitions: newGauge("unavailable_partitions", "Partitions whose leader did not answer."),
	}
}

// registerProblemGauge exports the problems that no other metric shows.
func registerProblemGauge(registerer prometheus.Registerer, listProblems func() []api.Problem) {
	for _, code := range []string{codeTaskFailing, codeFilesCorrupt} {
		options := prometheus.GaugeOpts{Name: "zorvane_controller_problems", Help: "Problems in the cluster's status, by code.", ConstLabels: prometheus.Labels{"code": code}}
		promauto.With(registerer).NewGaugeFunc(options, func() float64 {
			return float64(len(slices.DeleteFunc(listProblems(), func(problem api.Problem) bool { return problem.Code != code })))
		})
	}
}

// resetGauges keeps a deposed controller from reporting old values.
func (m *metrics) resetGauges() {
	for _, gauge := range []prometheus.Gauge{m.elected, m.queuedJobs, m.skippedInputs, m.degradedObjects, m.lostObjects, m.unreachableStores, m.backlogAge, m.unavailablePartitions} {
		gauge.Set(0)
	}
}
