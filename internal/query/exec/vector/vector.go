// Package vector evaluates expressions over dictionary-encoded vectors. It also holds what all operators share: the accounting of
// CPU time and memory, arenas, and pooled workspaces. Operators fail through [AbortOnError], so they run only within [Runtime.Run].
package vector

import (
	"math"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/simd"
	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/query/value"
	"github.com/zorvane/zorvane/internal/storage/segment"
)

// MaxFrameRows is the largest number of rows in a vector.
const MaxFrameRows = segment.MaxRowGroupRows

// Read-only code slices that all vectors share.
var (
	ZeroCodes     = make([]uint32, MaxFrameRows+1)
	IdentityCodes = func() []uint32 {
		codes := make([]uint32, MaxFrameRows+1)
		for index := range codes {
			codes[index] = uint32(index)
		}
		return codes
	}()
)

// The states of a condition. The low bit is set for TruthTrue and, once errors are excluded, for no other.
const (
	truthFalse uint8 = iota
	TruthTrue
	truthNull
	truthError
)

// layout says which slice of a vector holds its entries.
type layout uint8

// The layouts.
const (
	layoutBoxed layout = iota
	layoutTruths
	LayoutInts
	LayoutFloats
	LayoutStrings
)

// Vector is a dictionary-encoded column of a frame: row i has entry codes[i].
// Functions run on the entries and share the codes, so their cost follows the
// number of distinct values.
//
// Invariants:
//  1. Every code is below CodeLimit. A code of EntryCount or more means NULL.
//  2. CodeLimit <= len(codes)+1 unless it is below 5, so entries cost no more than rows. This is required
//     of the result of an expression; DropUnusedEntries restores it.
//  3. Entries may repeat, and may be unused.
//  4. A vector is immutable once it is returned.
type Vector struct {
	Codes                 []uint32
	EntryCount, CodeLimit int
	Layout                layout
	// Kind is the kind of every entry of LayoutInts, LayoutFloats and LayoutStrings.
	Kind       value.Kind
	IsConstant bool
	// failure is set if some entry is an Error. It is the value of a truthError entry.
	failure value.Value

	Boxed   []value.Value
	Truths  []uint8
	Ints    []int64
	Floats  []float64
	Text    []byte
	Offsets []uint32
}

// NewBoxedVector returns a vector whose entries may have any kind.
func NewBoxedVector(entries []value.Value, codes []uint32) *Vector {
	return &Vector{Boxed: entries, Codes: codes, EntryCount: len(entries), CodeLimit: len(entries)}
}

// NewIntVector returns a vector whose entries are the bits of values of one kind.
func NewIntVector(kind value.Kind, entries []int64, codes []uint32) *Vector {
	return &Vector{Layout: LayoutInts, Kind: kind, Ints: entries, Codes: codes, EntryCount: len(entries), CodeLimit: len(entries)}
}

// NewTruthVector returns a vector whose entries are truth states.
func NewTruthVector(truths []uint8, codes []uint32) *Vector {
	return &Vector{Layout: layoutTruths, Truths: truths, Codes: codes, EntryCount: len(truths), CodeLimit: len(truths)}
}

// NewConstantVector returns a vector with constant in each of rowCount rows.
func NewConstantVector(constant value.Value, rowCount int) *Vector {
	result := NewBoxedVector([]value.Value{constant}, ZeroCodes[:rowCount])
	result.IsConstant = true
	return result
}

// WithCodes returns a copy of v for other rows.
func (v *Vector) WithCodes(codes []uint32) *Vector {
	result := *v
	result.Codes = codes
	return &result
}

// NewSequence returns the count numbers from first on. It may not be modified.
func NewSequence(storage *Arena, first, count int) []uint32 {
	if first+count <= len(IdentityCodes) {
		return IdentityCodes[first : first+count]
	}
	sequence := storage.NewCodes(count)
	for index := range sequence {
		sequence[index] = uint32(first + index)
	}
	return sequence
}

// SelectCodes returns the codes at the strictly ascending positions.
func SelectCodes(storage *Arena, codes, positions []uint32) []uint32 {
	if len(positions) == len(codes) {
		return codes
	} else if IsSameSlice(codes, IdentityCodes) {
		return positions
	}
	return Gather(storage.NewCodes(len(positions)), codes, positions)
}

// SelectRows returns the rows of v at the strictly ascending positions. The result may have more entries than rows.
func (v *Vector) SelectRows(storage *Arena, positions []uint32) *Vector {
	if len(positions) == len(v.Codes) {
		return v
	}
	return v.WithCodes(SelectCodes(storage, v.Codes, positions))
}

// SelectRows applies [Vector.SelectRows] to each of vectors.
func SelectRows(storage *Arena, vectors []*Vector, positions []uint32) []*Vector {
	selected := make([]*Vector, len(vectors))
	for index, v := range vectors {
		selected[index] = v.SelectRows(storage, positions)
	}
	return selected
}

// IsSameSlice reports whether a and b, which have equal lengths, start at the same address.
func IsSameSlice(a, b []uint32) bool { return len(a) == 0 || &a[0] == &b[0] }

// GetString returns the entry with the given code. v has LayoutStrings.
func (v *Vector) GetString(code uint32) string {
	return value.ViewString(v.Text[v.Offsets[code]:v.Offsets[code+1]])
}

// GetEntry returns the value of a code. Its text is valid only as long as the vector.
func (v *Vector) GetEntry(code uint32) value.Value {
	if int(code) >= v.EntryCount {
		return value.Value{}
	}
	switch v.Layout {
	case LayoutInts:
		return value.Value{Kind: v.Kind, Bits: v.Ints[code]}
	case LayoutFloats:
		return value.NewFloat(v.Floats[code])
	case LayoutStrings:
		return value.Value{Kind: v.Kind, Text: v.GetString(code)}
	case layoutTruths:
		switch truth := v.Truths[code]; truth {
		case truthNull:
			return value.Value{}
		case truthError:
			return v.failure
		default:
			return value.NewBool(truth == TruthTrue)
		}
	}
	return v.Boxed[code]
}

// BoxEntries stores the entries of v at the start of values.
func (v *Vector) BoxEntries(values []value.Value) {
	switch values = values[:v.EntryCount]; v.Layout {
	case LayoutInts:
		for code := range values {
			values[code] = value.Value{Kind: v.Kind, Bits: v.Ints[code]}
		}
	case LayoutFloats:
		for code := range values {
			values[code] = value.Value{Kind: value.Float, Bits: int64(math.Float64bits(v.Floats[code]))}
		}
	default:
		for code := range values {
			values[code] = v.GetEntry(uint32(code))
		}
	}
}

// HasEntry reports whether the entry of code has the same representation as entry.
func (v *Vector) HasEntry(code uint32, entry *value.Value) bool {
	if v.Layout == LayoutInts && int(code) < v.EntryCount {
		return v.Ints[code] == entry.Bits && v.Kind == entry.Kind
	}
	return v.GetEntry(code) == *entry
}

// GetRow returns the value of one row.
func (v *Vector) GetRow(row int) value.Value { return v.GetEntry(v.Codes[row]) }

// PrefetchEntries loads the entries of codes, if they may not be in the cache. The loads are independent of each other, so their
// cache misses overlap, which those of a loop with calls or unpredictable branches do not.
func (v *Vector) PrefetchEntries(r *Runtime, codes []uint32) {
	const maxCachedEntries = 1024
	if v.EntryCount <= maxCachedEntries {
		return
	}
	sum, last := uint64(0), uint32(v.EntryCount-1)
	switch {
	case v.Layout == LayoutInts:
		for _, code := range codes {
			sum += uint64(v.Ints[min(code, last)])
		}
	case v.Layout == LayoutFloats:
		for _, code := range codes {
			sum += math.Float64bits(v.Floats[min(code, last)])
		}
	case v.Layout == LayoutStrings && len(v.Text) > 0:
		for _, code := range codes {
			start, end := v.Offsets[min(code, last)], v.Offsets[min(code, last)+1]
			sum += uint64(v.Text[min(int(start), len(v.Text)-1)]) + uint64(v.Text[max(end, 1)-1])
		}
	}
	r.prefetchSum += sum
	r.Meter.Charge(5 * len(codes))
}

// PrefetchRows is PrefetchEntries for a loop over the rows of vectors, which calls it for each row. Elements may be nil.
func PrefetchRows(r *Runtime, vectors []*Vector, row int) {
	const blockSize = 256
	if row%blockSize != 0 {
		return
	}
	for _, v := range vectors {
		if v != nil {
			v.PrefetchEntries(r, v.Codes[row:min(row+blockSize, len(v.Codes))])
		}
	}
}

// findFailure returns the first Error that a row has, or NULL.
func (v *Vector) findFailure() value.Value {
	if v.failure.Kind == value.Error {
		for _, code := range v.Codes {
			if entry := v.GetEntry(code); entry.Kind == value.Error {
				return entry
			}
		}
	}
	return value.Value{}
}

// NewEvaluationError returns the error of a query that uses a value.Error with the message.
func NewEvaluationError(message string) error {
	return apierror.New(apierror.Invalid, "query_evaluation_failed", "%s", message)
}

// RequireSuccess aborts if a row has an Error, and otherwise returns v.
func (v *Vector) RequireSuccess() *Vector {
	if failure := v.findFailure(); failure.Kind == value.Error {
		AbortOnError(NewEvaluationError(failure.Text))
	}
	return v
}

// KeepPresentRows returns those of rows, which ascend strictly, that have an entry.
func (v *Vector) KeepPresentRows(storage *Arena, rows []uint32) []uint32 {
	if v.EntryCount == v.CodeLimit {
		return rows
	}
	kept, codes, count := storage.NewCodes(len(rows)), v.Codes, 0
	if len(rows) == len(codes) {
		return kept[:simd.ListIndexesBelow(kept, codes, uint32(v.EntryCount))]
	}
	for _, row := range rows {
		kept[count] = row
		count += int(ToByte(int(codes[row]) < v.EntryCount))
	}
	return kept[:count]
}

// GatherNumbers returns the rows that have a number, and those numbers as floats.
func (v *Vector) GatherNumbers(storage *Arena) (numbers []float64, rows []uint32) {
	if v.Layout == LayoutFloats {
		rows = v.KeepPresentRows(storage, IdentityCodes[:len(v.Codes)])
		return Gather(storage.NewFloats(len(rows)), v.Floats, SelectCodes(storage, v.Codes, rows)), rows
	}
	numbers, rows = storage.NewFloats(len(v.Codes))[:0], storage.NewCodes(len(v.Codes))[:0]
	for row, code := range v.Codes {
		if entry := v.GetEntry(code); entry.Kind.Class() == value.Int {
			numbers, rows = append(numbers, entry.Float()), append(rows, uint32(row))
		} else {
			RejectTemporal(entry)
		}
	}
	return numbers, rows
}

// Gather sets dst[i] to src[indexes[i]] and returns dst.
func Gather[T any](dst, src []T, indexes []uint32) []T {
	dst = dst[:len(indexes)]
	for i, index := range indexes {
		dst[i] = src[index]
	}
	return dst
}

// Fill sets every element of dst to item, and returns dst.
func Fill[T any](dst []T, item T) []T {
	if len(dst) > 0 {
		dst[0] = item
		for filled := 1; filled < len(dst); filled *= 2 {
			copy(dst[filled:], dst[:filled])
		}
	}
	return dst
}

// DropUnusedEntries establishes invariant 2 for a column: if v has more entries than rows, each row gets its own entry.
func (v *Vector) DropUnusedEntries(storage *Arena) *Vector {
	rowCount := len(v.Codes)
	if v.EntryCount <= rowCount {
		return v
	}
	presentRows := v.KeepPresentRows(storage, IdentityCodes[:rowCount])
	result, used := numberRows(storage, presentRows, rowCount), SelectCodes(storage, v.Codes, presentRows)
	result.Layout, result.Kind, result.failure = v.Layout, v.Kind, v.failure
	switch v.Layout {
	case LayoutInts:
		result.Ints = Gather(storage.NewInts(len(used)), v.Ints, used)
	case LayoutFloats:
		result.Floats = Gather(storage.NewFloats(len(used)), v.Floats, used)
	default:
		result.Layout, result.Boxed = layoutBoxed, storage.NewValues(len(used))
		for index, code := range used {
			result.Boxed[index] = v.GetEntry(code)
		}
	}
	return result
}

// numberRows returns a vector of rowCount rows, without its entries, in which each of presentRows has its own and the others are NULL.
func numberRows(storage *Arena, presentRows []uint32, rowCount int) *Vector {
	if len(presentRows) == rowCount && rowCount > 0 {
		return &Vector{Codes: IdentityCodes[:rowCount], EntryCount: rowCount, CodeLimit: rowCount}
	}
	codes := Fill(storage.NewCodes(rowCount), uint32(len(presentRows)))
	for entry, row := range presentRows {
		codes[row] = uint32(entry)
	}
	return &Vector{Codes: codes, EntryCount: len(presentRows), CodeLimit: len(presentRows) + 1}
}

// RejectTemporal aborts if a numeric aggregate would skip v, an interval or a time whose type the binder could not know.
func RejectTemporal(v value.Value) {
	if v.Kind == value.Interval {
		AbortOnError(NewEvaluationError("an aggregate of numbers got an interval; " + function.IntervalAdvice))
	} else if v.Kind.Class() == value.Time {
		AbortOnError(NewEvaluationError(function.TimeAggregateMessage))
	}
}
