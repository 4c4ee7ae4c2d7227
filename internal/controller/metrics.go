package controller

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/controller/compaction"
	"github.com/zorvane/zorvane/internal/controller/health"
	"github.com/zorvane/zorvane/internal/controller/indexing"
	"github.com/zorvane/zorvane/internal/controller/maintenance"
)

type metrics struct {
	errors, storageJobs                        *prometheus.CounterVec
	elected, backlogAge, unavailablePartitions prometheus.Gauge
	compaction                                 compaction.Metrics
	maintenance                                maintenance.Metrics
	indexing                                   indexing.Metrics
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
		errors:                newCounters("errors_total", "task", "Failed runs of a background task."),
		storageJobs:           newCounters("storage_jobs_total", "role", "Copies, verifications and listings, by the role that ran them: compactor or controller."),
		elected:               newGauge("elected", "1 if this catalog is the controller."),
		backlogAge:            newGauge("backlog_age_seconds", "Lower bound of the age of the oldest record that is not committed and trimmed."),
		unavailablePartitions: newGauge("unavailable_partitions", "Partitions whose leader did not answer."),
		indexing:              indexing.NewMetrics(registerer),
		compaction: compaction.Metrics{
			Jobs:          newCounters("compaction_jobs_total", "result", "Compaction jobs by result: committed or failed."),
			QueuedJobs:    newGauge("compaction_jobs", "Compaction jobs that are due or running."),
			SkippedInputs: newGauge("corrupt_files", "Files that compaction skips because no copy is intact."),
		},
		maintenance: maintenance.Metrics{
			DeletedObjects:    newCounters("deleted_objects_total", "kind", "Deleted objects by kind: replaced, orphan, payload or checkpoint."),
			RepairedObjects:   factory.NewCounter(prometheus.CounterOpts{Name: prefix + "repaired_objects_total", Help: "Objects whose copies were restored."}),
			CorruptCopies:     factory.NewCounter(prometheus.CounterOpts{Name: prefix + "corrupt_copies_total", Help: "Copies that failed a checksum in a scrub."}),
			DegradedObjects:   newGauge("degraded_objects", "Objects with too few copies."),
			LostObjects:       newGauge("lost_objects", "Objects with no reachable copy."),
			UnreachableStores: newGauge("unreachable_object_stores", "Object store endpoints whose last listing failed."),
		},
	}
}

// registerProblemGauge exports the problems that no other metric shows.
func registerProblemGauge(registerer prometheus.Registerer, listProblems func() []api.Problem) {
	for _, code := range []string{health.CodeTaskFailing, health.CodeFilesCorrupt} {
		options := prometheus.GaugeOpts{Name: "zorvane_controller_problems", Help: "Problems in the cluster's status, by code.", ConstLabels: prometheus.Labels{"code": code}}
		promauto.With(registerer).NewGaugeFunc(options, func() float64 {
			return float64(len(slices.DeleteFunc(listProblems(), func(problem api.Problem) bool { return problem.Code != code })))
		})
	}
}

// resetGauges keeps a deposed controller from reporting old values.
func (m *metrics) resetGauges() {
	for _, gauge := range []prometheus.Gauge{
		m.elected, m.backlogAge, m.unavailablePartitions, m.compaction.QueuedJobs, m.compaction.SkippedInputs,
		m.maintenance.DegradedObjects, m.maintenance.LostObjects, m.maintenance.UnreachableStores,
	} {
		gauge.Set(0)
	}
}
