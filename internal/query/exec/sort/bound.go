package sort

import (
	"math"
	"slices"

	"github.com/zorvane/zorvane/internal/query/exec/codec"
	"github.com/zorvane/zorvane/internal/query/exec/vector"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryresult"
)

// BoundFinder is the state of a plan with FindsSortBound: the first sort prefixes, without their rows. A prefix costs about
// a fiftieth of a rendered row.
//
// Invariant: if bound is below math.MaxInt64, at least RetainedCount rows have a prefix of at most bound, and prefixes lists
// all rows with a smaller one.
type BoundFinder struct {
	*vector.Runtime
	retainedCount, totalCount int64
	Bound                     int64
	prefixes                  []vector.WeightedKey
	// trimmedLength is the length of prefixes after the last trim.
	trimmedLength int
}

// NewBoundFinder returns an empty finder that charges r.
func NewBoundFinder(p *plan.Plan, r *vector.Runtime) *BoundFinder {
	return &BoundFinder{Runtime: r, retainedCount: max(p.GetRetainedRowCount(), 1), Bound: math.MaxInt64}
}

// AddRows adds the prefix of key for each selected row of f.
func (b *BoundFinder) AddRows(f *vector.Frame, key plan.SortKey) {
	column := f.Evaluate(key.Expression).RequireSuccess()
	prefixes := ComputePrefixes(b.Runtime, &f.StepArena, column, key.SortOrder)
	codes, counts := vector.CountCodes(&f.StepArena, column.Codes, column.CodeLimit)
	for index, code := range codes {
		b.addPrefix(prefixes[code], int64(counts[index]))
	}
	b.Meter.Charge(5 * len(column.Codes))
	b.trimIfDue()
}

func (b *BoundFinder) addPrefix(prefix, count int64) {
	if prefix < b.Bound {
		b.prefixes, b.totalCount = vector.AppendCharged(b.Runtime, b.prefixes, vector.WeightedKey{Key: prefix, Count: count}), b.totalCount+count
	}
}

func (b *BoundFinder) trimIfDue() {
	if len(b.prefixes)-b.trimmedLength > b.trimmedLength/4 {
		b.Trim()
	}
}

// Trim updates Bound, and drops the prefixes above it.
func (b *BoundFinder) Trim() {
	if b.totalCount < b.retainedCount || len(b.prefixes) == b.trimmedLength {
		return
	}
	b.Bound = vector.SelectKey(&b.Meter, b.prefixes, b.retainedCount-1)
	length, count := vector.PartitionKeys(&b.Meter, b.prefixes, b.Bound)
	b.prefixes = append(b.prefixes[:length], vector.WeightedKey{Key: b.Bound, Count: b.retainedCount - count})
	b.totalCount, b.trimmedLength = b.retainedCount, len(b.prefixes)
}

// Encode returns the prefixes as a partial result.
func (b *BoundFinder) Encode(w *vector.Workspace) (partial queryresult.Partial) {
	b.Trim()
	for block := range slices.Chunk(b.prefixes, vector.MaxFrameRows) {
		keys, counts := w.StepArena.NewInts(len(block)), w.StepArena.NewInts(len(block))
		for index, prefix := range block {
			keys[index], counts[index] = prefix.Key, prefix.Count
		}
		partial = append(partial, codec.EncodePiece(w, func(out *codec.Encoder) {
			out.WriteCount(len(block))
			out.WriteInts(keys)
			out.WriteInts(counts)
		}))
		w.ReleaseArenas()
	}
	return partial
}

// Merge adds a result of Encode.
func (b *BoundFinder) Merge(w *vector.Workspace, partial queryresult.Partial) {
	for _, piece := range partial {
		in := codec.OpenPiece(w, piece)
		length := in.ReadIndex(vector.MaxFrameRows + 1)
		keys, counts := in.ReadInts(length), in.ReadInts(length)
		for index, count := range counts {
			in.Require(count > 0 && count <= math.MaxInt64>>16)
			b.addPrefix(keys[index], count)
		}
		in.Require(len(in.Data) == 0)
		w.ReleaseArenas()
	}
	b.trimIfDue()
}

// RestrictRange returns the part of needed that bound allows in a plan with the given order.
func (b *BoundFinder) RestrictRange(needed plan.TimeRange, order plan.TimeOrder) plan.TimeRange {
	// The prefix of a time lacks its lowest byte, and has the kind in place of it.
	switch {
	case b.Bound == math.MaxInt64:
	case order == plan.NewestFirst:
		needed.Min = max(needed.Min, ^b.Bound<<8^math.MinInt64)
	case order == plan.OldestFirst:
		needed.Max = min(needed.Max, (b.Bound<<8^math.MinInt64)|0xff)
	}
	return needed
}

// ReleasePrefixes drops the prefixes and keeps the bound. It does not change the memory account.
func (b *BoundFinder) ReleasePrefixes() { b.prefixes = nil }
