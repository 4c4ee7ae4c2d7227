package queryresult

import "github.com/zorvane/zorvane/internal/query/plan"

// Slice is the partial result of matching events whose times are within Bounds.
type Slice struct {
	Bounds plan.TimeRange
	// OldestRevision is at most the revision at which any of the events was committed.
	OldestRevision int64
	Partial        Partial
}
