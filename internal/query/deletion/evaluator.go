package deletion

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/zorvane/zorvane/internal/platform/fairqueue"
	"github.com/zorvane/zorvane/internal/query/exec/scan"
	"github.com/zorvane/zorvane/internal/query/exec/vector"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryresult"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment"
)

const (
	// scanCount scans run at once, and half of them for one tenant. They have half of the memory, and one large attempt the other half.
	scanCount = 16
	// minLargeBytes holds the chunks of any row group, with a few strings of the greatest size.
	minLargeBytes = 256 << 20
	// An attempt that exceeds its memory is repeated with 1/rowCountDivisor of its rows. Below minSmallRowCount it becomes a large one.
	rowCountDivisor, minSmallRowCount = 4, 1024
)

var errMemoryExceeded = errors.New("the conditions of the deletions exceed their memory")

// Evaluator finds the rows that deletions match, on a node that works for all tenants. It is safe for concurrent use.
//
// Invariants:
//  1. The memory of all scans is bounded. A row's match does not depend on the other rows, so a scan that needs more evaluates fewer
//     rows at a time, with the same result.
//  2. A scan computes only in its tenant's slot, which it yields about every millisecond, and it waits for memory without that slot.
type Evaluator struct {
	small, large memoryPool
}

// memoryPool grants equal amounts of memory in order of arrival.
type memoryPool struct {
	grantBytes int64
	grants     *semaphore.Weighted
	tenants    *fairqueue.TenantLimiter
}

// NewEvaluator returns an evaluator with memoryBytes, or a little more if that is under 512 MiB.
func NewEvaluator(memoryBytes int64) *Evaluator {
	return &Evaluator{
		small: memoryPool{memoryBytes / 2 / scanCount, semaphore.NewWeighted(scanCount), fairqueue.NewTenantLimiter(scanCount / 2)},
		large: memoryPool{max(memoryBytes/2, minLargeBytes), semaphore.NewWeighted(1), fairqueue.NewTenantLimiter(1)},
	}
}

// MatchScan is a search of one file for the rows that match any of Plans.
type MatchScan struct {
	TenantID string
	Plans    []*plan.Plan
	Footer   *segment.Footer
	Source   scan.Source
}

// fileScan is a MatchScan in progress.
type fileScan struct {
	*Evaluator
	MatchScan
	slot    *fairqueue.HeldSlot
	matcher *scan.DeletionMatcher
	// maxRowCount is the number of rows of one attempt.
	maxRowCount int
	isLarge     bool
}

// VisitMatches calls visit for each row group from start to before end that has a match, until it returns false. slot is the tenant's
// share of the processors. The caller releases it.
func (e *Evaluator) VisitMatches(ctx context.Context, slot *fairqueue.HeldSlot, m MatchScan, start, end int, visit func(rowGroup int, rows batch.RowSet) bool) error {
	s := &fileScan{Evaluator: e, MatchScan: m, slot: slot, matcher: scan.NewDeletionMatcher(m.Plans), maxRowCount: segment.MaxRowGroupRows}
	if err := slot.Yield(ctx); err != nil {
		return err
	}
	// This reads only the filters of a few tokens, and excludes most files. So it waits for no memory.
	var rowGroups []int
	err := s.runWithBudget(ctx, e.large.grantBytes, 0, func(w *vector.Workspace) {
		rowGroups = s.matcher.SelectRowGroups(ctx, w, m.Footer, m.Source)
	})
	if rowGroups = slices.DeleteFunc(rowGroups, func(index int) bool { return index < start || index >= end }); err != nil || len(rowGroups) == 0 {
		return err
	}
	return s.runWithGrant(ctx, &e.small, func() error {
		for _, index := range rowGroups {
			if rows, err := s.findRows(ctx, index); err != nil || rows != nil && !visit(index, rows) {
				return err
			}
		}
		return nil
	})
}

// findRows returns the matching rows of the row group with the given index, or nil if there is none.
func (s *fileScan) findRows(ctx context.Context, index int) (rows batch.RowSet, err error) {
	for first, rowCount := 0, s.Footer.RowGroups[index].RowCount; first < rowCount; {
		count := min(s.maxRowCount, rowCount-first)
		evaluateRows := func(w *vector.Workspace) {
			s.matcher.AddRows(ctx, w, s.Footer, s.Source, index, scan.RowRange{First: first, End: first + count}, &rows, new(queryresult.ScanStats))
		}
		if s.isLarge {
			err = s.runWithGrant(ctx, &s.large, func() error { return s.runWithBudget(ctx, s.large.grantBytes, count, evaluateRows) })
		} else {
			err = s.runWithBudget(ctx, s.small.grantBytes, count, evaluateRows)
		}
		switch {
		case err == nil:
			first += count
		case !errors.Is(err, errMemoryExceeded):
			return nil, err
		case !s.isLarge && count <= minSmallRowCount:
			s.isLarge, s.maxRowCount = true, minSmallRowCount
		case count > 1:
			s.maxRowCount = max(count/rowCountDivisor, 1)
		default:
			return nil, fmt.Errorf("%w of %d bytes for one event", err, s.large.grantBytes)
		}
		if err := s.slot.Yield(ctx); err != nil {
			return nil, err
		}
	}
	return rows, nil
}

func (s *fileScan) runWithBudget(ctx context.Context, limitBytes int64, rowCount int, operation func(*vector.Workspace)) error {
	var runtime vector.Runtime
	runtime.Init(vector.NewFixedBudget(limitBytes, errMemoryExceeded), func() error { return s.slot.Yield(ctx) }, false)
	return runtime.Run(rowCount*vector.WorkspaceBytesPerRow, operation)
}

// runWithGrant calls operation while it holds one grant of pool.
func (s *fileScan) runWithGrant(ctx context.Context, pool *memoryPool, operation func() error) error {
	// The slot is kept if there is no wait, since another tenant's merge could take it for seconds.
	if !pool.tenants.TryAcquire(s.TenantID, 1) {
		s.slot.Release()
		if err := pool.tenants.Acquire(ctx, s.TenantID, 1); err != nil {
			return err
		}
	}
	defer pool.tenants.Release(s.TenantID, 1)
	if !pool.grants.TryAcquire(1) {
		s.slot.Release()
		if err := pool.grants.Acquire(ctx, 1); err != nil {
			return err
		}
	}
	defer pool.grants.Release(1)
	if err := s.slot.Yield(ctx); err != nil {
		return err
	}
	return operation()
}
