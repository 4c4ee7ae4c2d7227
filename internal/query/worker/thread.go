package worker

import (
	"context"
	"time"

	"github.com/zorvane/zorvane/internal/platform/fairqueue"
	"github.com/zorvane/zorvane/internal/query/exec"
	"github.com/zorvane/zorvane/internal/query/exec/vector"
	"github.com/zorvane/zorvane/internal/query/plan"
)

// Thread is a sequence of computations of one query. It computes only while it holds a CPU slot,
// and offers the slot to other tenants about every millisecond. It is not safe for concurrent use.
type Thread struct {
	query  *Query
	budget vector.Budget
	// ctx is that of the current call of Run; executors yield through a callback that has no context.
	ctx  context.Context
	slot fairqueue.Slot
	// job is the one that holds slot.
	job *fairqueue.Job
	// acquiredAt is zero while no slot is held.
	acquiredAt time.Time
	// runTime is the time for which the current call of Run has held a slot.
	runTime time.Duration
}

// NewThread returns a thread whose executors are charged to GetScanBudget.
func (q *Query) NewThread() *Thread { return &Thread{query: q, budget: q.GetScanBudget()} }

// NewMergeThread returns a thread whose executors are charged to Budget.
func (q *Query) NewMergeThread() *Thread { return &Thread{query: q, budget: q.Budget()} }

// Run calls compute with a CPU slot, and returns a panic in it as an error.
func (t *Thread) Run(ctx context.Context, compute func() error) (err error) {
	t.ctx, t.runTime = ctx, 0
	if err := t.acquireSlot(); err != nil {
		return err
	}
	defer t.releaseSlot()
	defer t.query.RecoverPanic(&err)
	return compute()
}

// NewExecutor returns an executor that is charged to the query's memory. Its methods that compute
// must be called inside Run.
func (t *Thread) NewExecutor(p *plan.Plan) *exec.Executor {
	return exec.NewExecutor(p, t.getOptions())
}

func (t *Thread) getOptions() exec.Options {
	return exec.Options{Yield: t.Yield, IsSourceVerified: true, Budget: t.budget}
}

// timeSlice is the least time for which a thread keeps its slot across calls of Yield.
const timeSlice = 500 * time.Microsecond

// Yield offers the CPU slot to other queries. REQUIRES: called inside Run.
func (t *Thread) Yield() (err error) {
	if err := t.ctx.Err(); err != nil || time.Since(t.acquiredAt) < timeSlice {
		return err
	}
	// Slot.Yield keeps precedence over the tenant's long queries whatever the rank, so it is only for the first turnTime of a computation.
	if t.job != t.query.getJobs().cpu || t.runTime >= turnTime {
		t.releaseSlot()
		return t.acquireSlot()
	}
	t.endSlice()
	if t.slot, err = t.slot.Yield(t.ctx); err == nil {
		t.acquiredAt = time.Now()
	}
	return err
}

// block calls wait without a CPU slot. REQUIRES: called inside Run.
func (t *Thread) block(wait func() error) error {
	t.releaseSlot()
	if err := wait(); err != nil {
		return err
	}
	return t.acquireSlot()
}

func (t *Thread) acquireSlot() (err error) {
	if err := t.ctx.Err(); err != nil {
		return err
	}
	start := time.Now()
	t.job = t.query.getJobs().cpu
	if t.slot, err = t.job.AcquireSlice(t.ctx); err != nil {
		return err
	}
	if t.acquiredAt = time.Now(); t.job == t.query.elasticJobs.cpu {
		t.query.worker.ObserveElasticWait(t.acquiredAt.Sub(start))
	}
	return nil
}

func (t *Thread) releaseSlot() {
	if !t.acquiredAt.IsZero() {
		t.endSlice()
		t.slot.Release()
	}
}

func (t *Thread) endSlice() {
	elapsed := time.Since(t.acquiredAt)
	t.query.worker.metrics.cpuSeconds.Add(elapsed.Seconds())
	t.query.rank.addCPUTime(elapsed)
	t.acquiredAt, t.runTime = time.Time{}, t.runTime+elapsed
}
