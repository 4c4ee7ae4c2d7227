package queryresult

import (
	"github.com/zorvane/zorvane/internal/platform/spill"
	"github.com/zorvane/zorvane/internal/query/plan"
)

// Slice is the partial result of matching events whose times are within Bounds.
type Slice struct {
	Bounds plan.TimeRange
	// OldestRevision is at most the revision at which any of the events was committed.
	OldestRevision int64
	Partial        Partial
	// In a span with a RowWidth, each event is also in one piece of aggregate.KeptRows, which is in Rows or in one of RowBlocks.
	Rows      Partial
	RowBlocks []*spill.Block
}
