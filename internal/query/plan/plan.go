// Package plan compiles SQL text into an immutable logical plan.
package plan

import (
	"errors"
	"math"
	"time"
)

// MaxResultRows is the largest number of rows in one result.
const MaxResultRows = 100_000

// TimeRange is the closed interval [Min, Max] of Unix nanoseconds. It is empty if Min > Max.
type TimeRange struct{ Min, Max int64 }

// AllTime returns the range that contains every timestamp.
func AllTime() TimeRange { return TimeRange{math.MinInt64, math.MaxInt64} }

// Overlaps reports whether the two ranges have a timestamp in common.
func (r TimeRange) Overlaps(other TimeRange) bool {
	return max(r.Min, other.Min) <= min(r.Max, other.Max)
}

// Request holds every input of Compile. It is CBOR-serializable: a coordinator sends it to workers, which compile it again.
type Request struct {
	SQL string
	// Start (inclusive) and End (exclusive) bound _time, in Unix nanoseconds. Nil is unbounded.
	Start, End *int64
	// Now is the value of now(), in Unix nanoseconds.
	Now int64
	// Cursor is the NextCursor of the previous page, or empty for the first page.
	Cursor string
}

// ClampTime converts t to Unix nanoseconds, saturating outside the years 1678 to 2262.
func ClampTime(t time.Time) int64 { return t.UnixNano() }

// TimeOrder is the order in which a query should visit files.
type TimeOrder uint8

// The values of TimeOrder.
const (
	// Unordered queries need every file.
	Unordered TimeOrder = iota
	// NewestFirst queries stop early if files are visited by descending maximum time.
	NewestFirst
	// OldestFirst queries stop early if files are visited by ascending minimum time.
	OldestFirst
)

// CacheKey identifies the partial result of a plan over one file. It does not include the file's identity.
type CacheKey [32]byte

// Plan is a compiled query. It is immutable and safe for concurrent use.
type Plan struct {
	// Table is "logs", "spans" or "events".
	Table string
	// TimeRange is the request's range, narrowed by the WHERE clause and the cursor. Files outside it contribute nothing.
	TimeRange TimeRange
	// TimeOrder is not Unordered if the query returns events (not groups) by _time with a LIMIT.
	TimeOrder TimeOrder
	// Columns holds the names of the result columns.
	Columns []string
	// Explain reports that the statement began with EXPLAIN. The caller runs it and passes the statistics to exec.Explain.
	Explain bool
}

// Compile parses and binds request.SQL: a SELECT, or "DESCRIBE table [WHERE ...]", which returns the columns
// name, kind and count of every field. Equal requests give equal plans. Errors are *apierror.Error with a position.
func Compile(request Request) (*Plan, error) { return nil, errors.ErrUnsupported }

// GetCacheKey returns the key of the partial result for a file whose events lie in fileRange.
// A bound of TimeRange is part of the key only if it cuts fileRange, so a sliding window reuses results.
func (p *Plan) GetCacheKey(fileRange TimeRange) CacheKey { return CacheKey{} }

// Describe returns the plan as lines of text.
func (p *Plan) Describe() []string { return nil }
