package worker

import (
	"time"

	"github.com/zorvane/zorvane/internal/platform/failpoint"
	"github.com/zorvane/zorvane/internal/platform/fairqueue"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// A query is interactive while it is a short refresh, and otherwise elastic. Each class of a tenant is a flow of its own
// in the worker's fair queues, so scans use up neither the share nor the credit of dashboards.
const (
	// interactiveWeightFactor multiplies the weight of an interactive flow. Beside 200 scanning tenants it has a quarter of a worker.
	interactiveWeightFactor = 64
	// cpuCredit is the CPU time, per unit of weight, for which a flow that was idle precedes the busy ones.
	cpuCredit = 100 * time.Millisecond
)

// classJobs holds a query's jobs in the worker's schedulers for one class.
type classJobs struct {
	cpu, reads *fairqueue.Job
	// storeFlow is the class's share of the object store's request rate.
	storeFlow objstore.Flow
}

func (w *Worker) newClassJobs(flowName string, weight float64, rank *queryRank) classJobs {
	return classJobs{
		cpu: w.cpu.NewRankedJob(flowName, weight, &rank.value), reads: w.reads.NewRankedJob(flowName, weight, &rank.value),
		storeFlow: objstore.Flow{Name: flowName, Weight: weight},
	}
}

func (q *Query) isInteractive() bool {
	return q.rank.isInteractive.Load() && !failpoint.IsSet("disable/interactive-class")
}

func (q *Query) getJobs() classJobs {
	if q.isInteractive() {
		return q.interactiveJobs
	}
	return q.elasticJobs
}

// TakeCPUTime returns the CPU time that the query has used on this worker since the last call.
func (q *Query) TakeCPUTime() time.Duration {
	return time.Duration(q.interactiveJobs.cpu.TakeCost() + q.elasticJobs.cpu.TakeCost())
}
