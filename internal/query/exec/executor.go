// Package exec runs a plan over segment files, with no network access.
//
// An [Executor] prunes row groups and filters the others (package scan). It adds the remaining rows to a table of groups
// (package aggregate) or to the first rows of the plan's order (package sort). Both can be serialized (package codec) and
// merged, so the files of a query may be scanned by any number of executors. All of them compute with package vector.
package exec

import (
	"cmp"
	"context"
	"fmt"
	"math"

	"github.com/zorvane/zorvane/internal/query/exec/aggregate"
	"github.com/zorvane/zorvane/internal/query/exec/codec"
	"github.com/zorvane/zorvane/internal/query/exec/scan"
	"github.com/zorvane/zorvane/internal/query/exec/sort"
	"github.com/zorvane/zorvane/internal/query/exec/vector"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryresult"
	"github.com/zorvane/zorvane/internal/query/value"
	"github.com/zorvane/zorvane/internal/storage/segment"
)

// Options configures an Executor. The zero value has no memory limit and never yields.
type Options struct {
	// Yield is called after about every millisecond of CPU work. An error ends the operation and is returned unchanged.
	Yield func() error
	// Budget is charged for all state and scan buffers until Close.
	Budget vector.Budget
	// DisableIndexes turns off pruning and the search of encoded chunks. It only
	// costs time (see journal/query-engine.md), and exists for tests and measurements.
	DisableIndexes bool
	// IsSourceVerified skips the checksums of chunks, for a Source that verifies bytes once, before it caches them.
	IsSourceVerified bool
	// BorrowExecutor, if set, returns the executor to which a scan adds its groups, or the rows of a large LIMIT, after its last
	// read. The scan uses it exclusively until it returns. Many scans can then wait for reads while only a few tables exist.
	BorrowExecutor func() (*Executor, error)
	// OldestRevision is that of the scanned files. The slices of a plan with a Grid record it.
	OldestRevision int64
	// Deletions select, by their TimeRange and Filter, the rows that scans skip. The executor may then scan only one file.
	Deletions []*plan.Plan

	// SpillLimits, if set, replaces DefaultSpillLimits, so that tests can spill small tables.
	spillLimits aggregate.SpillLimits
}

// Executor accumulates the result of one plan from any mix of scans and partial results, in any order.
// It is cheap to create, and is not safe for concurrent use. After an error only GetStats and Close are valid.
type Executor struct {
	runtime        vector.Runtime
	plan           *plan.Plan
	options        Options
	scanner        scan.Scanner
	spillLimits    aggregate.SpillLimits
	borrowExecutor func() (*Executor, error)
	neededRange    plan.TimeRange
	hasInput       bool
	// groups is nil for a plan.Events plan. Otherwise rows is used only by Finalize.
	groups *aggregate.GroupTable
	rows   sort.RowCollector
	// bounds takes the place of rows if the plan has FindsSortBound.
	bounds *sort.BoundFinder
	// cells replaces all three if the plan has a Grid.
	cells          cellTables
	oldestRevision int64
}

// NewExecutor returns an empty Executor. The caller must call Close.
func NewExecutor(p *plan.Plan, options Options) *Executor {
	e := &Executor{plan: p, options: options, scanner: scan.Scanner{Plan: p, DisableIndexes: options.DisableIndexes}, borrowExecutor: options.BorrowExecutor, neededRange: p.TimeRange}
	e.scanner.Deletions = scan.NewDeletionMatcher(options.Deletions)
	e.spillLimits = cmp.Or(options.spillLimits, aggregate.DefaultSpillLimits)
	e.runtime.Init(options.Budget, options.Yield, options.IsSourceVerified)
	if e.rows = sort.NewRowCollector(p, &e.runtime); len(p.Grid) > 0 {
		e.cells, e.oldestRevision = newCellTables(e), options.OldestRevision
	} else if p.Shape != plan.Events {
		e.groups = aggregate.NewGroupTable(p, &e.runtime, &e.spillLimits)
	} else if p.FindsSortBound {
		e.bounds = sort.NewBoundFinder(p, &e.runtime)
	}
	return e
}

// SetExpectsMatches makes later scans fetch the outputs of a row group with the columns of its filter, which saves a round trip
// if a row matches.
func (e *Executor) SetExpectsMatches(expectsMatches bool) { e.scanner.ExpectsMatches = expectsMatches }

// ScanFile adds every row group of a file: SelectRowGroups, then ScanRowGroup for each.
func (e *Executor) ScanFile(ctx context.Context, footer *segment.Footer, source scan.Source) error {
	return e.runtime.Run(int(footer.RowCount)*vector.WorkspaceBytesPerRow, func(w *vector.Workspace) {
		for _, index := range e.selectRowGroups(ctx, w, footer, source) {
			e.scanRowGroup(ctx, w, footer, source, index)
		}
	})
}

// SelectRowGroups returns the row groups that time bounds, statistics and bloom
// filters cannot exclude, in the plan's TimeOrder. It calls source at most once.
func (e *Executor) SelectRowGroups(ctx context.Context, footer *segment.Footer, source scan.Source) (indexes []int, err error) {
	err = e.runtime.Run(0, func(w *vector.Workspace) {
		indexes = e.selectRowGroups(ctx, w, footer, source)
	})
	return indexes, err
}

// ScanRowGroup adds one row group of a file, unless it is outside GetNeededRange. It calls source at most twice.
func (e *Executor) ScanRowGroup(ctx context.Context, footer *segment.Footer, source scan.Source, rowGroupIndex int) error {
	expectedSize := footer.RowGroups[rowGroupIndex].RowCount * vector.WorkspaceBytesPerRow
	return e.runtime.Run(expectedSize, func(w *vector.Workspace) { e.scanRowGroup(ctx, w, footer, source, rowGroupIndex) })
}

// Merge adds a partial result. It may retain parts of it, which it charges to the budget.
func (e *Executor) Merge(partial queryresult.Partial) error {
	if len(partial) == 0 {
		return nil
	}
	e.hasInput = true
	return e.runtime.Run(4*int(partial.ComputeSize()), func(w *vector.Workspace) {
		if !codec.HasCompressedPiece(partial) {
			e.getState().Merge(w, partial)
			return
		}
		for _, piece := range partial {
			piece, err := codec.DecompressPiece(piece)
			vector.AbortOnError(err)
			w.Meter.Charge(len(piece))
			e.getState().Merge(w, queryresult.Partial{piece})
		}
	})
}

// scanState is what an executor accumulates while it scans.
type scanState interface {
	Encode(w *vector.Workspace) queryresult.Partial
	Merge(w *vector.Workspace, partial queryresult.Partial)
}

func (e *Executor) getState() scanState {
	switch {
	case e.cells != nil:
		return e.cells
	case e.groups != nil:
		return e.groups
	case e.bounds != nil:
		return e.bounds
	}
	return &e.rows
}

// GetMemorySize returns the bytes of the state.
func (e *Executor) GetMemorySize() int64 { return e.runtime.Memory.Used }

// IsEmpty reports whether no row has been added, so that the Partial would be empty.
func (e *Executor) IsEmpty() bool { return !e.hasInput }

// EncodePartial serializes everything added so far. The result is not charged to the budget.
func (e *Executor) EncodePartial() (partial queryresult.Partial, err error) {
	if !e.hasInput {
		return queryresult.Partial{}, nil
	}
	err = e.runtime.Run(int(e.runtime.Memory.Used), func(w *vector.Workspace) { partial = e.getState().Encode(w) })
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
		return e.bounds.RestrictRange(needed, e.plan.TimeOrder)
	}
	return e.rows.RestrictRange(needed)
}

// RestrictRange skips rows outside needed, which is GetNeededRange of the executor that will merge this one's partial.
// If needed does not cover a scanned file, the partial must not be cached.
func (e *Executor) RestrictRange(needed plan.TimeRange) {
	e.neededRange = e.neededRange.Intersect(needed)
}

// GetStats returns the statistics of this executor's own scans; partial results carry none.
func (e *Executor) GetStats() queryresult.ScanStats { return e.scanner.Stats }

// Close releases the executor's memory. It may be called more than once.
func (e *Executor) Close() {
	e.groups, e.cells, e.runtime.Memory.Used = nil, nil, 0
	e.rows.ReleaseRows()
	if e.bounds != nil {
		e.bounds.ReleasePrefixes()
	}
	e.runtime.Memory.ReleaseUnused()
}

// Explain returns the result of an EXPLAIN statement: the plan, the caller's notes (such as files pruned) and stats.
func Explain(p *plan.Plan, stats queryresult.ScanStats, notes []string) *queryresult.Result {
	lines := append(append(p.Describe(), notes...),
		fmt.Sprintf("row groups: %d scanned, %d pruned by time, %d pruned by statistics, %d pruned by bloom filters",
			stats.RowGroupsScanned, stats.RowGroupsPrunedByTime, stats.RowGroupsPrunedByStatistics, stats.RowGroupsPrunedByBloom),
		fmt.Sprintf("rows: %d scanned, %d matched; bytes read: %d", stats.RowsScanned, stats.RowsMatched, stats.BytesRead))
	var rows []byte
	for _, line := range lines {
		rows = append(sort.AppendCell(append(rows, ",["...), p, value.NewString(line)), ']')
	}
	rows[0] = '['
	return &queryresult.Result{Columns: []string{"plan"}, Rows: append(rows, ']'), RowCount: len(lines)}
}
