package aggregate

import (
	"cmp"
	"math"
	"slices"

	"github.com/zorvane/zorvane/internal/query/exec/codec"
	"github.com/zorvane/zorvane/internal/query/exec/sort"
	"github.com/zorvane/zorvane/internal/query/exec/vector"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/value"
)

// scalarExtreme is the smallest or largest value so far among those that a kind and bits describe.
type scalarExtreme struct {
	bits int64
	kind value.Kind
}

func (s scalarExtreme) getValue() value.Value { return value.Value{Kind: s.kind, Bits: s.bits} }

// boxedExtreme is the smallest or largest key so far. For arg_min and arg_max, payload is the other argument of that row.
type boxedExtreme struct {
	key, payload value.Value
	// tieRanks continue key. Only an extreme with a payload has them.
	tieRanks [plan.MaxTieRankCount]int64
	// prefix is the sort prefix of a stored key.
	prefix int64
}

// extremeAccumulator computes min, max, arg_min or arg_max.
//
// Invariant: a group's extreme is the first in order of its scalar and its boxed extreme. The latter is more than four times as
// large and has pointers, so boxed covers the groups only once a text, an interval or a payload has been added.
type extremeAccumulator struct {
	*vector.Runtime
	order   value.SortOrder
	scalars []scalarExtreme
	boxed   []boxedExtreme
	tally   *numberTally
}

func (a *extremeAccumulator) extend(groupCount int) {
	if a.scalars = vector.ExtendSlice(a.Runtime, a.scalars, groupCount); a.boxed != nil {
		a.extendBoxed()
	}
}

func (a *extremeAccumulator) extendBoxed() {
	a.boxed = vector.ExtendSlice(a.Runtime, a.boxed, len(a.scalars))
}

func (a *extremeAccumulator) truncate(groupCount int) {
	if a.scalars = vector.TruncateSlice(a.scalars, groupCount); a.boxed == nil {
		return
	}
	for index := groupCount; index < len(a.boxed); index++ {
		a.Memory.Charge(-len(a.boxed[index].key.Text) - len(a.boxed[index].payload.Text))
	}
	a.boxed = vector.TruncateSlice(a.boxed, groupCount)
}

// isBefore reports whether candidate replaces current. It breaks ties by tieRanks, payload, kind and bits, so that the order of
// rows cannot change the result.
func (a *extremeAccumulator) isBefore(candidate, current *boxedExtreme) bool {
	if candidate.key.Kind == value.Null || current.key.Kind == value.Null {
		return candidate.key.Kind != value.Null
	}
	order := value.CompareInOrder(candidate.key, current.key, a.order)
	if order == 0 {
		if order = slices.Compare(candidate.tieRanks[:], current.tieRanks[:]); a.order.Descending {
			order = -order
		}
	}
	if order == 0 {
		order = cmp.Or(compareRepresentations(candidate.payload, current.payload), compareRepresentations(candidate.key, current.key))
	}
	return order < 0
}

func compareRepresentations(a, b value.Value) int {
	return cmp.Or(value.CompareInOrder(a, b, value.SortOrder{NullsFirst: true}), cmp.Compare(a.Kind, b.Kind), cmp.Compare(uint64(a.Bits), uint64(b.Bits)))
}

// offerScalar decides the common cases itself: the first value, values of the same kind that differ, and numbers that differ as floats.
func (a *extremeAccumulator) offerScalar(current *scalarExtreme, candidate scalarExtreme) {
	switch first, second := candidate.getValue().Float(), current.getValue().Float(); {
	case current.kind == value.Null:
	case candidate.kind == current.kind && candidate.kind != value.Float:
		if candidate.bits < current.bits == a.order.Descending {
			return
		}
	case candidate.kind.Class() == value.Int && current.kind.Class() == value.Int && (first < second || first > second):
		if first < second == a.order.Descending {
			return
		}
	case candidate == *current || !a.isBefore(&boxedExtreme{key: candidate.getValue()}, &boxedExtreme{key: current.getValue()}):
		return
	}
	*current = candidate
}

// offerBoxed REQUIRES: boxed covers the groups.
func (a *extremeAccumulator) offerBoxed(group uint32, candidate boxedExtreme) {
	current := &a.boxed[group]
	if a.Meter.Charge(10 + len(candidate.key.Text)/16); a.isBefore(&candidate, current) {
		a.Memory.Charge(len(candidate.key.Text) + len(candidate.payload.Text) - len(current.key.Text) - len(current.payload.Text))
		*current = boxedExtreme{candidate.key.Clone(), candidate.payload.Clone(), candidate.tieRanks, sort.GetSortPrefix(candidate.key, a.order)}
	}
}

func (a *extremeAccumulator) addRows(temporary *vector.Arena, groups []uint32, arguments []*vector.Vector) {
	keys, scalars := arguments[len(arguments)-1], a.scalars
	// Multiplying by sign, or flipping the bits, makes the extreme a minimum.
	sign, flip := 1-2*float64(vector.ToByte(a.order.Descending)), -int64(vector.ToByte(a.order.Descending))
	switch ints, floats, kind := keys.Ints, keys.Floats, keys.Kind; {
	case len(arguments) > 1 || keys.Layout == vector.LayoutStrings:
		a.addBoxedRows(temporary, groups, arguments)
	case keys.Layout == vector.LayoutInts:
		for row, code := range keys.Codes {
			if int(code) >= len(ints) {
				continue
			} else if current := &scalars[groups[row]]; current.kind == kind {
				current.bits = min(current.bits^flip, ints[code]^flip) ^ flip
			} else {
				a.offerScalar(current, scalarExtreme{ints[code], kind})
			}
		}
	case keys.Layout == vector.LayoutFloats:
		for row, code := range keys.Codes {
			if int(code) >= len(floats) {
				continue
			} else if current := &scalars[groups[row]]; current.kind != kind || !(sign*floats[code] > sign*math.Float64frombits(uint64(current.bits))) {
				a.offerScalar(current, scalarExtreme{int64(math.Float64bits(floats[code])), kind})
			}
		}
	default:
		hasBoxedRow := false
		for row, code := range keys.Codes {
			if key := keys.GetEntry(code); key.Text != "" || key.Kind == value.String || key.Kind == value.Interval {
				hasBoxedRow = true
				break
			} else if key.Kind != value.Null {
				a.offerScalar(&scalars[groups[row]], scalarExtreme{key.Bits, key.Kind})
			}
		}
		if hasBoxedRow {
			a.addBoxedRows(temporary, groups, arguments)
		}
	}
}

// addBoxedRows rejects most rows by their sort prefixes. Rows refer to the entries in random order, and a prefix is more likely to be
// in the cache than a text.
func (a *extremeAccumulator) addBoxedRows(temporary *vector.Arena, groups []uint32, arguments []*vector.Vector) {
	a.extendBoxed()
	keys := arguments[len(arguments)-1]
	prefixes := sort.ComputePrefixes(a.Runtime, temporary, keys, a.order)
	if keys.Layout == vector.LayoutStrings {
		a.tally.countPrefixes(prefixes[:keys.EntryCount], keys.Codes, a.order)
	}
	// Events mostly ascend in time. Starting at the likely extreme avoids a copy of every row's payload.
	first, step := 0, 1
	if a.order.Descending {
		first, step = len(keys.Codes)-1, -1
	}
	for row := first; uint(row) < uint(len(keys.Codes)); row += step {
		code, current := keys.Codes[row], &a.boxed[groups[row]]
		if prefixes[code] > current.prefix && current.key.Kind != value.Null {
			continue
		}
		candidate := boxedExtreme{key: keys.GetEntry(code)}
		if len(arguments) == 1 && candidate.key == current.key {
			continue
		} else if len(arguments) > 1 {
			if candidate.payload = arguments[0].GetRow(row); candidate.payload.Kind == value.Null {
				continue
			}
			for index, ranks := range arguments[1 : len(arguments)-1] {
				candidate.tieRanks[index] = ranks.GetRow(row).Bits
			}
		}
		a.offerBoxed(groups[row], candidate)
	}
}

// encode writes the kinds and the bits of the scalars, and whether the boxed extremes follow.
func (a *extremeAccumulator) encode(out *codec.Encoder, groups []uint32) {
	kinds, bits := out.Temporary.NewInts(len(groups)), out.Temporary.NewInts(len(groups))
	for index, group := range groups {
		kinds[index], bits[index] = int64(a.scalars[group].kind), a.scalars[group].bits
	}
	out.WriteInts(kinds)
	out.WriteInts(bits)
	if out.WriteCount(int(vector.ToByte(a.boxed != nil))); a.boxed == nil {
		return
	}
	for _, group := range groups {
		extreme := &a.boxed[group]
		out.WriteValue(extreme.key)
		if out.WriteValue(extreme.payload); extreme.payload.Kind != value.Null {
			for _, rank := range extreme.tieRanks {
				out.WriteValue(value.NewInt(rank))
			}
		}
	}
}

func (a *extremeAccumulator) merge(in *codec.Decoder, groups []uint32) {
	kinds, bits := in.ReadInts(len(groups)), in.ReadInts(len(groups))
	for index, group := range groups {
		kind := value.Kind(kinds[index])
		in.Require(kind < value.Interval && kind != value.String && kind != value.Array)
		a.offerScalar(&a.scalars[group], scalarExtreme{bits[index], kind})
	}
	if a.Meter.Charge(5 * len(groups)); in.ReadIndex(2) == 0 {
		return
	}
	a.extendBoxed()
	for _, group := range groups {
		extreme := boxedExtreme{key: in.ReadValue(), payload: in.ReadValue()}
		if extreme.payload.Kind != value.Null {
			for index := range extreme.tieRanks {
				extreme.tieRanks[index] = in.ReadValue().Bits
			}
		}
		a.offerBoxed(group, extreme)
	}
}

func (a *extremeAccumulator) getResult(_ *vector.Arena, _ plan.Aggregate, group uint32) value.Value {
	scalar := a.scalars[group].getValue()
	switch {
	case a.boxed == nil || !a.isBefore(&a.boxed[group], &boxedExtreme{key: scalar}):
		return scalar
	case a.boxed[group].payload.Kind != value.Null:
		return a.boxed[group].payload
	}
	return a.boxed[group].key
}
