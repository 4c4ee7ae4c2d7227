package coordinator

import (
	"context"
	"errors"
	"time"

	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/worker"
)

// heldPlan charges the last plan that it has compiled to the tenant of query, until release is called.
type heldPlan struct {
	query       *worker.Query
	releasePlan func()
}

// compile returns a plan that replaces the previous one.
func (h *heldPlan) compile(ctx context.Context, request plan.Request) (compiled *plan.Plan, err error) {
	h.release()
	compiled, h.releasePlan, err = h.query.Compile(ctx, request)
	return compiled, err
}

// compileWithRetries is compile for a caller outside a query's attempts, which would otherwise not wait for a full pool.
// A worker.PlanShareError is not retried: the query would keep its slot, and the tenant's excess queries would queue behind it.
func (h *heldPlan) compileWithRetries(ctx context.Context, request plan.Request, retries *memoryRetries, progress *queryProgress) (*plan.Plan, error) {
	for {
		attemptStart := time.Now()
		compiled, err := h.compile(ctx, request)
		if _, isShareFull := errors.AsType[worker.PlanShareError](err); isShareFull || !retries.waitForRetry(ctx, err, time.Since(attemptStart), progress) {
			return compiled, err
		}
	}
}

func (h *heldPlan) release() {
	if h.releasePlan != nil {
		h.releasePlan()
		h.releasePlan = nil
	}
}
