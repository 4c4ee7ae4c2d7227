package worker

import (
	"context"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryclient"
)

// planShareDivisor gives a tenant's plans a quarter of the pool. Queries that only wait hold them, and must leave room for those that scan.
const planShareDivisor = 4

// listPlanBytesPerSQLByte is about the ratio for a list of IDs. With it, a statement that would not fit is refused before it takes the
// CPU time of the tenant's running queries.
const listPlanBytesPerSQLByte = 50

// PlanShareError wraps the CodeMemoryExhausted error of a tenant whose own plans fill its share, whatever the pool has free.
type PlanShareError struct{ error }

// Unwrap returns the *apierror.Error.
func (e PlanShareError) Unwrap() error { return e.error }

// heldPlans is the part of a tenant's memory that its plans take. The mutex of the pool guards it.
type heldPlans struct {
	byteCount       int64
	referenceCounts map[*plan.Footprint]int
}

// Compile compiles request with a CPU slot, since a large statement is as costly as a scan. The plan is charged to the tenant until
// release is called.
func (q *Query) Compile(ctx context.Context, request plan.Request) (compiled *plan.Plan, release func(), err error) {
	if len(request.Members) > 0 {
		return q.compileMembers(ctx, request.Members)
	}
	err = q.NewThread().Run(ctx, func() (err error) {
		if err := q.worker.memory.checkPlanShare(&q.state.memory, listPlanBytesPerSQLByte*int64(len(request.SQL))); err != nil {
			return err
		}
		if compiled, err = plan.Compile(request); err == nil {
			release, err = q.HoldPlan(compiled)
		}
		return err
	})
	return compiled, release, err
}

// compileMembers charges each member before it compiles the next.
func (q *Query) compileMembers(ctx context.Context, requests []plan.Request) (_ *plan.Plan, release func(), err error) {
	members, releases := make([]*plan.Plan, len(requests)), make([]func(), 0, len(requests))
	release = func() {
		for _, releaseMember := range releases {
			releaseMember()
		}
	}
	for index, request := range requests {
		var releaseMember func()
		if members[index], releaseMember, err = q.Compile(ctx, request); err != nil {
			release()
			return nil, nil, err
		}
		releases = append(releases, releaseMember)
	}
	return plan.Combine(members), release, nil
}

// HoldPlan charges p to the tenant until release is called, which may be after Close. A plan that is already held is not charged again.
func (q *Query) HoldPlan(p *plan.Plan) (release func(), err error) {
	query := q.worker.OpenQuery(q.tenant, q.id) // It keeps the tenant's state.
	pool, memory, footprint := q.worker.memory, &query.state.memory, p.Footprint
	if err := pool.addPlanReference(&query.memory, footprint); err != nil {
		query.Close()
		return nil, err
	}
	return func() {
		pool.removePlanReference(memory, footprint)
		query.Close()
	}, nil
}

func (p *memoryPool) checkPlanShare(owner *tenantMemory, byteCount int64) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.checkPlanShareLocked(owner, byteCount)
}

// checkPlanShareLocked fails if byteCount does not fit beside the other plans of owner.
func (p *memoryPool) checkPlanShareLocked(owner *tenantMemory, byteCount int64) error {
	if heldBytes, limit := owner.plans.byteCount, p.capacity/planShareDivisor; heldBytes > 0 && heldBytes+byteCount > limit {
		return PlanShareError{apierror.New(apierror.Throttled, CodeMemoryExhausted, "the tenant's compiled statements use %d bytes of a query worker, and the limit is %d", heldBytes, limit)}
	}
	return nil
}

func (p *memoryPool) addPlanReference(requester *queryMemory, footprint *plan.Footprint) error {
	owner := requester.tenant
	p.mutex.Lock()
	defer p.mutex.Unlock()
	held, byteCount := &owner.plans, footprint.ByteCount
	if held.referenceCounts[footprint] == 0 {
		if limit := p.capacity / planShareDivisor; byteCount > limit {
			return apierror.New(apierror.Invalid, queryclient.CodeMemoryLimit, "the compiled statement needs %d bytes, and the limit is %d: shorten its lists", byteCount, limit)
		}
		if err := p.checkPlanShareLocked(owner, byteCount); err != nil {
			return err
		}
		if err := p.makeRoomLocked(requester, byteCount); err != nil {
			return err
		}
		if held.byteCount += byteCount; held.referenceCounts == nil {
			held.referenceCounts = map[*plan.Footprint]int{}
		}
		p.addLocked(owner, byteCount)
	}
	held.referenceCounts[footprint]++
	return nil
}

func (p *memoryPool) removePlanReference(owner *tenantMemory, footprint *plan.Footprint) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	held := &owner.plans
	if held.referenceCounts[footprint]--; held.referenceCounts[footprint] == 0 {
		delete(held.referenceCounts, footprint)
		held.byteCount -= footprint.ByteCount
		p.addLocked(owner, -footprint.ByteCount)
	}
}
