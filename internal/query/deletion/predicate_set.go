package deletion

import (
	"context"
	"sync"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/query/exec/scan"
	"github.com/zorvane/zorvane/internal/query/exec/vector"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryresult"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/segment"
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

// LoadPlans returns the plan of each of deletions.
func (s *PredicateSet) LoadPlans(ctx context.Context, deletions catalogclient.Deletions) (plans []*plan.Plan, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, described := range deletions {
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

// MatchScan finds the rows of one file that match any of Plans.
type MatchScan struct {
	Plans  []*plan.Plan
	Footer *segment.Footer
	Source scan.Source
	// Yield is called after about every millisecond of work. Its error ends the scan.
	Yield func() error
}

// VisitMatches calls visit for each row group from start to before end that has a match, until it returns false.
func (m MatchScan) VisitMatches(ctx context.Context, start, end int, visit func(rowGroup int, rows batch.RowSet) bool) error {
	var runtime vector.Runtime
	runtime.Init(nil, m.Yield, false)
	matcher := scan.NewDeletionMatcher(m.Plans)
	return runtime.Run(int(min(m.Footer.RowCount, segment.MaxRowGroupRows))*vector.WorkspaceBytesPerRow, func(w *vector.Workspace) {
		for index := start; index < end; index++ {
			if rows := matcher.FindRows(ctx, w, m.Footer, m.Source, index, new(queryresult.ScanStats)); rows != nil && !visit(index, rows) {
				return
			}
		}
	})
}
