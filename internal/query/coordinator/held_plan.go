package coordinator

import (
	"context"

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

func (h *heldPlan) release() {
	if h.releasePlan != nil {
		h.releasePlan()
		h.releasePlan = nil
	}
}
