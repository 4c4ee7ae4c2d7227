package worker

import (
	"time"

	"github.com/zorvane/zorvane/internal/platform/failpoint"
	"github.com/zorvane/zorvane/internal/platform/fairqueue"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// A query is interactive while it is a short refresh, and otherwise elastic. Each class of a tenant is a flow of its own
// in the worker's fair queues, so scans use up neither the share nor the credit of dashboards. The reads of a short
// elastic query are a third flow, so they do not wait for the tenant's next turn among the scans.
const (
	// interactiveWeightFactor multiplies the weight of an interactive flow. Beside 200 scanning tenants it has a quarter of a worker.
	interactiveWeightFactor = 64
	// cpuCredit is the CPU time, per unit of weight, for which a flow that was idle precedes the busy ones.
	cpuCredit = 100 * time.Millisecond
)

// classJobs holds a query's jobs in the worker's schedulers for one class.
type classJobs struct {
	cpu, tenantReads, reads *fairqueue.Job
	// storeFlow is the class's share of the object store's request rate, and names its share of the read window.
	storeFlow objstore.Flow
}

// tenantReadSlots bounds the reads of one tenant. A read keeps its slot while it waits for the window, so short queries have their own.
type tenantReadSlots struct{ short, long *fairqueue.Scheduler }

func newTenantReadSlots() tenantReadSlots {
	return tenantReadSlots{short: fairqueue.NewScheduler(maxTenantReads), long: fairqueue.NewScheduler(maxTenantReads)}
}

// createJobs sets the jobs of each class.
func (q *Query) createJobs() {
	id, weight, rank := q.tenant.ID, q.tenant.Limits.Weight, &q.rank.value
	newJobs := func(cpu *fairqueue.Job, slots *fairqueue.Scheduler, flow objstore.Flow) classJobs {
		return classJobs{cpu: cpu, tenantReads: slots.NewRankedJob(id, 1, rank), reads: q.worker.reads.NewRankedJob(flow.Name, flow.Weight, rank), storeFlow: flow}
	}
	interactive := objstore.Flow{Name: id + "/interactive", Weight: weight * interactiveWeightFactor}
	q.interactiveJobs = newJobs(q.worker.cpu.NewRankedJob(interactive.Name, interactive.Weight, rank), q.state.reads.short, interactive)
	q.elasticJobs = newJobs(q.worker.cpu.NewRankedJob(id, weight, rank), q.state.reads.long, objstore.Flow{Name: id, Weight: weight, IsBulk: true})
	q.shortJobs = newJobs(q.elasticJobs.cpu, q.state.reads.short, objstore.Flow{Name: id + "/short", Weight: weight})
}

func (q *Query) isInteractive() bool {
	return q.rank.isInteractive.Load() && !failpoint.IsSet("disable/interactive-class")
}

func (q *Query) getJobs() classJobs {
	switch {
	case q.isInteractive():
		return q.interactiveJobs
	case q.rank.isLong.Load(), q.isFill(): // Each step of a fill would otherwise start with all read slots of the short queries.
		return q.elasticJobs
	}
	return q.shortJobs
}

// TakeCPUTime returns the CPU time that the query has used on this worker since the last call.
func (q *Query) TakeCPUTime() time.Duration {
	return time.Duration(q.interactiveJobs.cpu.TakeCost() + q.elasticJobs.cpu.TakeCost())
}
