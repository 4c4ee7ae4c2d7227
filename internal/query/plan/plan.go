// Package plan compiles SQL text into an immutable logical plan.
package plan

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/query/search"
	"github.com/zorvane/zorvane/internal/query/sql"
	"github.com/zorvane/zorvane/internal/query/value"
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

// Contains reports whether every timestamp of other is in r.
func (r TimeRange) Contains(other TimeRange) bool { return r.Min <= other.Min && other.Max <= r.Max }

// Intersect returns the timestamps that are in both ranges.
func (r TimeRange) Intersect(other TimeRange) TimeRange {
	return TimeRange{max(r.Min, other.Min), min(r.Max, other.Max)}
}

// Extend returns the least range that contains both. REQUIRES: neither is empty.
func (r TimeRange) Extend(other TimeRange) TimeRange {
	return TimeRange{min(r.Min, other.Min), max(r.Max, other.Max)}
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
	// Parameters holds the text of $1, $2 and so on, or nil for NULL.
	Parameters []*string
	// ParameterTypes has, for the number of each parameter with a declared type, the name of that type in a cast.
	// A gateway sets it with SetParameterTypes.
	ParameterTypes map[int]string `cbor:",omitempty"`
	Version2ParameterTypes
	// NamedParameters holds the JSON text of the value of each $name. Without HasNamedParameters, such a name is a field.
	NamedParameters    map[string]string `cbor:",omitempty"`
	HasNamedParameters bool              `cbor:",omitempty"`
	Dialect            sql.Dialect       `cbor:",omitempty"`
	// SearchVersion is set by queryclient.Client, unless the sender has chosen one.
	SearchVersion search.Version `cbor:",omitempty"`
	// EncodesValues asks for rows that value.DecodeRows reads, which keep their kinds.
	EncodesValues bool
	// DescribesColumns asks for exec.DescribeColumns instead of an execution. Only the number of Parameters counts.
	DescribesColumns bool
	// Stage selects one of Plan.Stages.
	Stage int
	// SubqueryResults holds, by stage, the rows of the subqueries in expressions.
	SubqueryResults map[int][]byte
	// FindsSortBound and SortBound set the fields of the Plan. They require a statement that returns events, without DISTINCT.
	FindsSortBound bool
	SortBound      *int64
	// WarningScan, if set, asks for the plan of one of the stage's WarningScans.
	WarningScan *WarningScanRequest `cbor:",omitempty"`
	// Grid, if not empty, is the argument of Plan.WithGrid.
	Grid Grid `cbor:",omitempty"`
	// Members, if not empty, replaces all other fields. A query worker compiles each, and applies Combine.
	Members []Request `cbor:",omitempty"`
	// IgnoresInputOrder lets stage 0 read partitions if it satisfies CanIgnoreInputOrder. Its rows that tie in ORDER BY are then in the
	// order of their hashes.
	IgnoresInputOrder bool `cbor:",omitempty"`
	// DisabledRewrites is empty except in tests, and in a plan that is analyzed but not run.
	DisabledRewrites Rewrites `cbor:",omitempty"`
}

// WithSubqueryResult returns a copy of r with the rows of one more subquery.
func (r Request) WithSubqueryResult(stage int, rows []byte) Request {
	results := map[int][]byte{stage: rows}
	maps.Copy(results, r.SubqueryResults)
	r.SubqueryResults = results
	return r
}

// ClampTime converts t to Unix nanoseconds, saturating outside the years 1678 to 2262.
func ClampTime(t time.Time) int64 { return value.ClampTime(t) }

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

// CacheKey is equal for plans whose partial results over the same events are.
type CacheKey [32]byte

// Shape is what a plan accumulates while it scans.
type Shape uint8

// The values of Shape.
const (
	// Events plans keep the first rows in Order.
	Events Shape = iota
	// Groups plans keep Accumulators for each combination of GroupKeys.
	Groups
	// Fields plans are Groups plans whose input is not the events that pass Filter
	// but a summary of them: rows with the fields name, kind and count.
	Fields
)

// NoLimit is the Limit of a query without a LIMIT clause.
const NoLimit = -1

// SortKey is one key of Plan.Order.
type SortKey struct {
	Expression *Expression
	value.SortOrder
}

// Plan is a compiled query. It is immutable and safe for concurrent use.
//
// Filter, GroupKeys and Accumulators read fields of events. In a Groups plan,
// Having, Outputs and Order read slots: first the GroupKeys, then the Aggregates.
type Plan struct {
	// Stage numbers the plans of a statement. That of the result is 0.
	Stage int
	// EncodesValues is that of the Request, and is set for every other stage.
	EncodesValues bool
	// Stages lists all of them, and PendingSubqueries those that must run first, in order. Only stage 0 has these.
	Stages            []*Plan
	PendingSubqueries []int
	// Footprint is nil if Combine has made the plan.
	Footprint *Footprint
	// MaxRowCount is the largest number of result rows.
	MaxRowCount int64
	// Table is "logs", "spans" or "events", unless the plan reads Input.
	Table string
	Input *Input
	// ReadsPartitions is set if Input may be computed for each hash partition of its stages by itself. Those have GroupKeys.
	ReadsPartitions bool
	// TimeRange is the request's range, narrowed by the WHERE clause and the cursor. Files outside it contribute nothing.
	TimeRange TimeRange
	// Grid is empty unless WithGrid has set it.
	Grid Grid
	// Members is empty unless Combine has set it. The plan then has no expression of its own.
	Members []*Plan
	// TimeOrder is not Unordered if the query returns events (not groups) by _time with a LIMIT.
	TimeOrder TimeOrder
	// isSortedByTime reports that the first item of ORDER BY is _time, or a time column of Input.
	isSortedByTime bool
	// hasReversedDefaultOrder is set once sortOldestFirst has replaced the keys of Order that follow the explicitKeyCount of ORDER BY.
	hasOrderBy, hasReversedDefaultOrder bool
	explicitKeyCount                    int
	// Columns holds the names of the result columns.
	Columns []string
	// Explain reports that the statement began with EXPLAIN. The caller runs it and passes the statistics to exec.Explain.
	Explain bool
	// NamedFields lists the first fields that the statement names, for ListFieldWarnings.
	NamedFields []NamedField
	// Warnings are those that do not depend on the data.
	Warnings []string
	// WarningScans find the warnings that depend on the rows that Filter rejects.
	WarningScans []WarningScan
	// substringWarning, unless empty, may explain why no event matched.
	substringWarning string

	Shape Shape
	// Filter holds the conjuncts of WHERE other than bounds on _time, cheapest first. Only the last can fail.
	Filter    []*Expression
	GroupKeys []*Expression
	// HasJoinHash is set if the first of GroupKeys alone decides the partition of a group.
	HasJoinHash  bool
	Accumulators []Accumulator
	Aggregates   []Aggregate
	Having       *Expression
	Outputs      []*Expression
	// Distinct drops repeated result rows.
	Distinct bool
	// Order is ORDER BY followed by implicit keys. A hash of the rendered row breaks the remaining ties.
	Order         []SortKey
	Limit, Offset int64
	// Cursor, if set, is the position after which the result starts.
	Cursor *Cursor
	// FindsSortBound replaces the rows by the sort prefix of the last that the result needs. Order then has one key, and Outputs none.
	FindsSortBound bool
	// SortBound is that prefix if it is known, and otherwise math.MaxInt64. Rows with a larger one are not rendered.
	SortBound int64

	digest [sha256.Size]byte
}

// GetRetainedRowCount returns how many leading rows decide the result, counting
// skipped ones and the one row that shows that a result is too large.
func (p *Plan) GetRetainedRowCount() int64 {
	if p.Cursor != nil && p.Cursor.IsAbbreviated {
		return math.MaxInt32 // The order does not tell which row matches.
	}
	count := p.MaxRowCount + 1
	if p.Limit != NoLimit {
		count = min(count, p.Limit)
	}
	if p.Cursor != nil {
		if count += p.Cursor.ReturnedCount; p.Cursor.LastRowHash != nil {
			count += MaxLateTies
		}
	}
	return count + p.Offset
}

// WalkExpressions calls visit for each expression of the plan and each of its subexpressions.
func (p *Plan) WalkExpressions(visit func(*Expression)) {
	expressions := slices.Concat(p.Filter, p.GroupKeys, p.Outputs, []*Expression{p.Having}, p.Input.listExpressions())
	for _, accumulator := range p.Accumulators {
		expressions = append(append(expressions, accumulator.Arguments...), accumulator.Filter)
	}
	for _, key := range p.Order {
		expressions = append(expressions, key.Expression)
	}
	for _, expression := range expressions {
		if expression != nil {
			expression.Walk(visit)
		}
	}
}

// GetCacheKey returns a key that does not depend on TimeRange, so a sliding window keeps it.
func (p *Plan) GetCacheKey() CacheKey { return p.digest }

// computeDigest hashes everything that a partial result depends on, except the time range.
func (p *Plan) computeDigest() [sha256.Size]byte {
	data := append([]byte(p.Table), byte(p.Shape))
	data = appendDigests(appendDigests(data, p.Filter...), p.GroupKeys...)
	for _, accumulator := range p.Accumulators {
		data = accumulator.appendIdentity(data)
	}
	for _, field := range p.NamedFields {
		data = value.NewBool(field.IsSearched).AppendEncoded(value.NewString(field.Name).AppendEncoded(data))
	}
	if p.Shape == Events {
		data = binary.AppendVarint(appendDigests(data, p.Outputs...), p.GetRetainedRowCount())
		data = binary.AppendUvarint(value.NewBool(p.Distinct).AppendEncoded(data), uint64(len(p.Order)))
		data = binary.AppendVarint(value.NewBool(p.FindsSortBound).AppendEncoded(data), p.SortBound)
		data = value.NewBool(p.EncodesValues).AppendEncoded(data)
		for _, key := range p.Order {
			data = value.NewBool(key.Descending).AppendEncoded(appendDigests(data, key.Expression))
			data = value.NewBool(key.NullsFirst).AppendEncoded(data)
		}
		if p.Cursor != nil {
			data = append(data, p.Cursor.SortKey...)
		}
	}
	return sha256.Sum256(data)
}
