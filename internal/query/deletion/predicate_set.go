package deletion

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// PredicateSet holds the compiled predicates of the deletions of one call, by object. It is safe for concurrent use.
type PredicateSet struct {
	objects *objstore.Store

	mutex sync.Mutex // guards plans
	plans map[string]*plan.Plan
}

// NewPredicateSet returns an empty set that reads from objects.
func NewPredicateSet(objects *objstore.Store) *PredicateSet {
	return &PredicateSet{objects: objects, plans: map[string]*plan.Plan{}}
}

// LoadPlans returns the plans of deletions, oldest first. The count that admitted a deletion skipped the rows that older ones hide, and
// so does a scan in this order.
func (s *PredicateSet) LoadPlans(ctx context.Context, deletions catalogclient.Deletions) (plans []*plan.Plan, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, described := range slices.SortedFunc(slices.Values(deletions), func(a, b catalogclient.Deletion) int { return cmp.Compare(a.Revision, b.Revision) }) {
		if s.plans[described.Object] == nil {
			data, err := ReadPredicate(ctx, s.objects, objstore.MaintenanceFlow, described)
			if err == nil {
				s.plans[described.Object], err = CompilePredicate(data)
			}
			if err != nil {
				return nil, err
			}
		}
		plans = append(plans, s.plans[described.Object])
	}
	return plans, nil
}
