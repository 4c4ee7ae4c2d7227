// Package exec runs a plan over segment files, with no network access.
//
// A scan prunes row groups (prune.go), filters each survivor (scan.go, frame.go)
// and adds the remaining rows to a table of groups (groups.go) or to the first
// rows of the plan's order (rows.go). Both can be serialized and merged, so the
// files of a query may be scanned by any number of executors.
package exec

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"time"

	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/value"
	"github.com/zorvane/zorvane/internal/segment"
)

// Source reads the bytes of one file.
type Source interface {
	// ReadRanges returns the content of each range, in order. Offsets are relative to the start of the file.
	// The executor never modifies the slices, and retains none after the scan returns.
	ReadRanges(ctx context.Context, ranges []segment.Range) ([][]byte, error)
}

// Options configures an Executor. The zero value has no memory limit and never yields.
type Options struct {
	// Yield is called after about every millisecond of CPU work. An error ends the operation and is returned unchanged.
	Yield func() error
	// Budget is charged for all state and scan buffers until Close.
	Budget Budget
	// DisableIndexes turns off pruning and the search of encoded chunks. It only
	// costs time (see journal/query-engine.md), and exists for tests and measurements.
	DisableIndexes bool
	// IsSourceVerified skips the checksums of chunks, for a Source that verifies bytes once, before it caches them.
	IsSourceVerified bool
	// BorrowExecutor, if set, returns the executor to which a scan adds its groups, or the rows of a large LIMIT, after its last
	// read. The scan uses it exclusively until it returns. Many scans can then wait for reads while only a few tables exist.
	BorrowExecutor func() (*Executor, error)

	// spillLimits, if set, replaces defaultSpillLimits, so that tests can spill small tables.
	spillLimits spillLimits
}

// Stats counts the work of scans.
type Stats struct {
	RowGroupsScanned            int64
	RowGroupsPrunedByTime       int64
	RowGroupsPrunedByStatistics int64
	RowGroupsPrunedByBloom      int64
	RowsScanned                 int64
	RowsMatched                 int64
	BytesRead                   int64
}

// Add adds other to s.
func (s *Stats) Add(other Stats) {
	s.RowGroupsScanned += other.RowGroupsScanned
	s.RowGroupsPrunedByTime += other.RowGroupsPrunedByTime
	s.RowGroupsPrunedByStatistics += other.RowGroupsPrunedByStatistics
	s.RowGroupsPrunedByBloom += other.RowGroupsPrunedByBloom
	s.RowsScanned += other.RowsScanned
	s.RowsMatched += other.RowsMatched
	s.BytesRead += other.BytesRead
}

// Result is a finalized query result.
type Result struct {
	Columns  []string
	RowCount int
	// NextCursor continues a query with a TimeOrder whose LIMIT was reached; otherwise it is empty.
	NextCursor string
	// Rows is a JSON array of RowCount arrays. It is the last field, so that a reply can send it without a copy.
	Rows SharedBytes
}

// Executor accumulates the result of one plan from any mix of scans and partial results, in any order.
// It is cheap to create, and is not safe for concurrent use. After an error only GetStats and Close are valid.
type Executor struct {
	runtime        runtime
	plan           *plan.Plan
	disableIndexes bool
	expectsMatches bool
	borrowExecutor func() (*Executor, error)
	neededRange    plan.TimeRange
	stats          Stats
	hasInput       bool
	// groups is nil for a plan.Events plan. Otherwise rows is used only by Finalize.
	groups *groupTable
	rows   rowCollector
	// bounds takes the place of rows if the plan has FindsSortBound.
	bounds *boundFinder
}

// NewExecutor returns an empty Executor. The caller must call Close.
func NewExecutor(p *plan.Plan, options Options) *Executor {
	e := &Executor{plan: p, disableIndexes: options.DisableIndexes, borrowExecutor: options.BorrowExecutor, neededRange: p.TimeRange}
	e.runtime.memory.budget, e.runtime.spillLimits = options.Budget, cmp.Or(options.spillLimits, defaultSpillLimits)
	e.runtime.isSourceVerified = options.IsSourceVerified
	e.runtime.yield, e.runtime.lastYield = options.Yield, time.Now()
	if e.rows = (rowCollector{runtime: &e.runtime, plan: p, retainedCount: p.GetRetainedRowCount()}); p.Shape != plan.Events {
		e.groups = newGroupTable(p, &e.runtime)
	} else if p.FindsSortBound {
		e.bounds = newBoundFinder(p, &e.runtime)
	}
	return e
}

// SetExpectsMatches makes later scans fetch the outputs of a row group with the columns of its filter, which saves a round trip
// if a row matches.
func (e *Executor) SetExpectsMatches(expectsMatches bool) { e.expectsMatches = expectsMatches }

// ScanFile adds every row group of a file: SelectRowGroups, then ScanRowGroup for each.
func (e *Executor) ScanFile(ctx context.Context, footer *segment.Footer, source Source) error {
	return e.runtime.run(int(footer.RowCount)*workspaceBytesPerRow, func(w *workspace) {
		for _, index := range e.selectRowGroups(ctx, w, footer, source) {
			e.scanRowGroup(ctx, w, footer, source, index)
		}
	})
}

// SelectRowGroups returns the row groups that time bounds, statistics and bloom
// filters cannot exclude, in the plan's TimeOrder. It calls source at most once.
func (e *Executor) SelectRowGroups(ctx context.Context, footer *segment.Footer, source Source) (indexes []int, err error) {
	err = e.runtime.run(0, func(w *workspace) { indexes = e.selectRowGroups(ctx, w, footer, source) })
	return indexes, err
}

// ScanRowGroup adds one row group of a file, unless it is outside GetNeededRange. It calls source at most twice.
func (e *Executor) ScanRowGroup(ctx context.Context, footer *segment.Footer, source Source, rowGroupIndex int) error {
	expectedSize := footer.RowGroups[rowGroupIndex].RowCount * workspaceBytesPerRow
	return e.runtime.run(expectedSize, func(w *workspace) { e.scanRowGroup(ctx, w, footer, source, rowGroupIndex) })
}

// Merge adds a partial result. It may retain parts of it, which it charges to the budget.
func (e *Executor) Merge(partial Partial) error {
	if len(partial) == 0 {
		return nil
	}
	e.hasInput = true
	return e.runtime.run(4*int(partial.ComputeSize()), func(w *workspace) { e.getState().merge(w, partial) })
}

// scanState is what an executor accumulates while it scans.
type scanState interface {
	encode(w *workspace) Partial
	merge(w *workspace, partial Partial)
}

func (e *Executor) getState() scanState {
	if e.groups != nil {
		return e.groups
	} else if e.bounds != nil {
		return e.bounds
	}
	return &e.rows
}

// GetMemorySize returns the bytes of the state.
func (e *Executor) GetMemorySize() int64 { return e.runtime.memory.used }

// IsEmpty reports whether no row has been added, so that the Partial would be empty.
func (e *Executor) IsEmpty() bool { return !e.hasInput }

// EncodePartial serializes everything added so far. The result is not charged to the budget.
func (e *Executor) EncodePartial() (partial Partial, err error) {
	if !e.hasInput {
		return Partial{}, nil
	}
	err = e.runtime.run(int(e.runtime.memory.used), func(w *workspace) { partial = e.getState().encode(w) })
	return partial, err
}

// GetNeededRange returns the timestamps that can still change the result. It starts as the plan's TimeRange and
// shrinks once a query with a TimeOrder has enough rows. Files outside it need no scan.
func (e *Executor) GetNeededRange() plan.TimeRange {
	needed := e.neededRange
	switch {
	case e.plan.Shape == plan.Events && e.plan.Limit == 0:
		return plan.TimeRange{Min: math.MaxInt64, Max: math.MinInt64}
	case e.bounds != nil:
		return e.bounds.restrictRange(needed, e.plan.TimeOrder)
	case e.rows.threshold != nil && e.plan.TimeOrder == plan.NewestFirst:
		needed.Min = max(needed.Min, e.rows.getTime(e.rows.threshold))
	case e.rows.threshold != nil && e.plan.TimeOrder == plan.OldestFirst:
		needed.Max = min(needed.Max, e.rows.getTime(e.rows.threshold))
	}
	return needed
}

// RestrictRange skips rows outside needed, which is GetNeededRange of the executor that will merge this one's partial.
// If needed does not cover a scanned file, the partial must not be cached.
func (e *Executor) RestrictRange(needed plan.TimeRange) {
	e.neededRange = e.neededRange.Intersect(needed)
}

// GetStats returns the statistics of this executor's own scans; partial results carry none.
func (e *Executor) GetStats() Stats { return e.stats }

// Close releases the executor's memory. It may be called more than once.
func (e *Executor) Close() {
	e.groups, e.rows.rows, e.rows.threshold, e.rows.store, e.runtime.memory.used = nil, nil, nil, rowStore{}, 0
	if e.bounds != nil {
		e.bounds.prefixes = nil
	}
	e.runtime.memory.releaseUnused()
}

// Explain returns the result of an EXPLAIN statement: the plan, the caller's notes (such as files pruned) and stats.
func Explain(p *plan.Plan, stats Stats, notes []string) *Result {
	lines := append(append(p.Describe(), notes...),
		fmt.Sprintf("row groups: %d scanned, %d pruned by time, %d pruned by statistics, %d pruned by bloom filters",
			stats.RowGroupsScanned, stats.RowGroupsPrunedByTime, stats.RowGroupsPrunedByStatistics, stats.RowGroupsPrunedByBloom),
		fmt.Sprintf("rows: %d scanned, %d matched; bytes read: %d", stats.RowsScanned, stats.RowsMatched, stats.BytesRead))
	var rows []byte
	for _, line := range lines {
		rows = append(value.AppendJSONString(append(rows, ",["...), line), ']')
	}
	rows[0] = '['
	return &Result{Columns: []string{"plan"}, Rows: append(rows, ']'), RowCount: len(lines)}
}
