package exec

import (
	"math"
	"slices"

	"github.com/zorvane/zorvane/internal/query/plan"
)

// boundFinder is the state of a plan with FindsSortBound: the first sort prefixes, without their rows. A prefix costs about
// a fiftieth of a rendered row.
//
// Invariant: if bound is below math.MaxInt64, at least retainedCount rows have a prefix of at most bound, and prefixes lists
// all rows with a smaller one.
type boundFinder struct {
	*runtime
	retainedCount, totalCount int64
	bound                     int64
	prefixes                  []weightedKey
	// trimmedLength is the length of prefixes after the last trim.
	trimmedLength int
}

func newBoundFinder(p *plan.Plan, r *runtime) *boundFinder {
	return &boundFinder{runtime: r, retainedCount: max(p.GetRetainedRowCount(), 1), bound: math.MaxInt64}
}

func (b *boundFinder) addRows(f *frame, key plan.SortKey) {
	column := f.evaluate(key.Expression).requireSuccess()
	prefixes := computePrefixes(b.runtime, &f.stepArena, column, key.SortOrder)
	codes, counts := countCodes(&f.stepArena, column.codes, column.codeLimit)
	for index, code := range codes {
		b.addPrefix(prefixes[code], int64(counts[index]))
	}
	b.meter.Charge(5 * len(column.codes))
	b.trimIfDue()
}

func (b *boundFinder) addPrefix(prefix, count int64) {
	if prefix < b.bound {
		b.prefixes, b.totalCount = appendCharged(b.runtime, b.prefixes, weightedKey{prefix, count}), b.totalCount+count
	}
}

func (b *boundFinder) trimIfDue() {
	if len(b.prefixes)-b.trimmedLength > b.trimmedLength/4 {
		b.trim()
	}
}

func (b *boundFinder) trim() {
	if b.totalCount < b.retainedCount || len(b.prefixes) == b.trimmedLength {
		return
	}
	b.bound = selectKey(&b.meter, b.prefixes, b.retainedCount-1)
	length, count := partitionKeys(&b.meter, b.prefixes, b.bound)
	b.prefixes = append(b.prefixes[:length], weightedKey{b.bound, b.retainedCount - count})
	b.totalCount, b.trimmedLength = b.retainedCount, len(b.prefixes)
}

func (b *boundFinder) encode(w *workspace) (partial Partial) {
	b.trim()
	for block := range slices.Chunk(b.prefixes, maxFrameRows) {
		keys, counts := w.stepArena.newInts(len(block)), w.stepArena.newInts(len(block))
		for index, prefix := range block {
			keys[index], counts[index] = prefix.key, prefix.count
		}
		partial = append(partial, w.encodePiece(func(out *encoder) {
			out.writeCount(len(block))
			out.writeInts(keys)
			out.writeInts(counts)
		}))
		w.releaseArenas()
	}
	return partial
}

func (b *boundFinder) merge(w *workspace, partial Partial) {
	for _, piece := range partial {
		in := w.openPiece(piece)
		length := in.readIndex(maxFrameRows + 1)
		keys, counts := in.readInts(length), in.readInts(length)
		for index, count := range counts {
			in.require(count > 0 && count <= math.MaxInt64>>16)
			b.addPrefix(keys[index], count)
		}
		in.require(len(in.data) == 0)
		w.releaseArenas()
	}
	b.trimIfDue()
}

// restrictRange returns the part of needed that bound allows in a plan with the given order.
func (b *boundFinder) restrictRange(needed plan.TimeRange, order plan.TimeOrder) plan.TimeRange {
	// The prefix of a time lacks its lowest byte, and has the kind in place of it.
	switch {
	case b.bound == math.MaxInt64:
	case order == plan.NewestFirst:
		needed.Min = max(needed.Min, ^b.bound<<8^math.MinInt64)
	case order == plan.OldestFirst:
		needed.Max = min(needed.Max, (b.bound<<8^math.MinInt64)|0xff)
	}
	return needed
}

// GetSortBound returns the value for Request.SortBound. REQUIRES: the plan has FindsSortBound, and Finalize has succeeded.
// Like GetNeededRange, it remains valid after Close.
func (e *Executor) GetSortBound() int64 { return e.bounds.bound }
