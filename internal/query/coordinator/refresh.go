package coordinator

import "github.com/zorvane/zorvane/internal/query/plan"

const (
	// recentPlanBytes holds 65,000 plans.
	recentPlanBytes = 16 << 20
	// maxRefreshStateBytes bounds the merged state of a plan whose partial results are likely to stay cached.
	maxRefreshStateBytes = 1 << 20
)

func (e *execution) getPlanKey() plan.CacheKey { return e.plan.GetCacheKey(e.plan.TimeRange) }

// isRefresh reports whether the tenant has run this plan before, over any time range, with a small result. Such a query, like the
// panel of a dashboard, is answered mostly from the workers' result caches.
func (e *execution) isRefresh() bool {
	if e.request.NoCache {
		return false
	}
	_, isKnown := e.coordinator.recentPlans.Get(e.request.Tenant.Ref(), e.getPlanKey())
	return isKnown
}

// recordPlan updates the answer of isRefresh, which was wasRefresh. REQUIRES: all partial results are merged.
func (e *execution) recordPlan(wasRefresh bool) {
	plans, owner := e.coordinator.recentPlans, e.request.Tenant
	switch isSmall := e.executor.GetMemorySize() <= maxRefreshStateBytes; {
	case isSmall && !wasRefresh && !e.request.NoCache:
		plans.Put(owner.Ref(), owner.Limits.Weight, e.getPlanKey(), struct{}{}, 0)
	case !isSmall && wasRefresh:
		plans.RemoveMatching(owner.Ref(), func(key plan.CacheKey) bool { return key == e.getPlanKey() })
	}
}
