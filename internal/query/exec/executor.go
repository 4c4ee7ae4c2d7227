// Package exec runs a plan over segment files, with no network access.
package exec

import (
	"context"
	"errors"

	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/segment"
)

// Source reads the bytes of one file.
type Source interface {
	// ReadRanges returns the content of each range, in order. Offsets are relative to the start of the file.
	// The executor never modifies the slices, and retains none after the scan returns.
	ReadRanges(ctx context.Context, ranges []segment.Range) ([][]byte, error)
}

// Budget is a memory limit that several executors may share. Implementations are safe for concurrent use.
type Budget interface {
	// Reserve charges byteCount to the budget, or returns the error that ends the query.
	Reserve(byteCount int64) error
	// Release returns byteCount to the budget.
	Release(byteCount int64)
}

// NewBudget returns a Budget whose Reserve fails with a 400 error once more than limit bytes are in use.
func NewBudget(limit int64) Budget { return nil }

// Options configures an Executor. The zero value has no memory limit and never yields.
type Options struct {
	// Yield is called after about every millisecond of CPU work. An error ends the operation and is returned unchanged.
	Yield func() error
	// Budget is charged for all state and scan buffers until Close.
	Budget Budget
	// DisableIndexes turns off pruning by statistics and bloom filters. It only costs time, and exists for tests and measurements.
	DisableIndexes bool
}

// Partial is the serialized state of an Executor: immutable, and valid for every plan with the same cache key.
// Its length is its size. An empty Partial matches no rows.
type Partial []byte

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
func (s *Stats) Add(other Stats) {}

// Result is a finalized query result.
type Result struct {
	Columns []string
	// Rows is a JSON array of RowCount arrays.
	Rows     []byte
	RowCount int
	// NextCursor continues a query with a TimeOrder whose LIMIT was reached; otherwise it is empty.
	NextCursor string
}

// Executor accumulates the result of one plan from any mix of scans and partial results, in any order.
// It is cheap to create, and is not safe for concurrent use. After an error only Close is valid.
type Executor struct{}

// NewExecutor returns an empty Executor. The caller must call Close.
func NewExecutor(p *plan.Plan, options Options) *Executor { return &Executor{} }

// ScanFile adds every row group of a file.
func (e *Executor) ScanFile(ctx context.Context, footer *segment.Footer, source Source) error {
	return errors.ErrUnsupported
}

// ScanRowGroup adds one row group of a file.
func (e *Executor) ScanRowGroup(ctx context.Context, footer *segment.Footer, source Source, rowGroupIndex int) error {
	return errors.ErrUnsupported
}

// Merge adds a partial result.
func (e *Executor) Merge(partial Partial) error { return errors.ErrUnsupported }

// EncodePartial serializes everything added so far.
func (e *Executor) EncodePartial() (Partial, error) { return nil, errors.ErrUnsupported }

// GetNeededRange returns the timestamps that can still change the result. It starts as the plan's TimeRange and
// shrinks once a query with a TimeOrder has enough rows. Files outside it need no scan.
func (e *Executor) GetNeededRange() plan.TimeRange { return plan.AllTime() }

// RestrictRange skips rows outside needed, which is GetNeededRange of the executor that will merge this one's partial.
// If needed does not cover a scanned file, the partial must not be cached.
func (e *Executor) RestrictRange(needed plan.TimeRange) {}

// Finalize applies HAVING, ORDER BY, OFFSET and LIMIT and renders the rows. Afterwards only GetStats and Close are valid.
func (e *Executor) Finalize() (*Result, error) { return nil, errors.ErrUnsupported }

// GetStats returns the statistics of this executor's own scans; partial results carry none.
func (e *Executor) GetStats() Stats { return Stats{} }

// Close releases the executor's memory.
func (e *Executor) Close() {}

// Explain returns the result of an EXPLAIN statement: the plan, the caller's notes (such as files pruned) and stats.
func Explain(p *plan.Plan, stats Stats, notes []string) *Result { return nil }
