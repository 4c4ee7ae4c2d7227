package exec

import (
	"math"

	"github.com/zorvane/zorvane/internal/apierror"
	"github.com/zorvane/zorvane/internal/query/value"
	"github.com/zorvane/zorvane/internal/segment"
)

// maxFrameRows is the largest number of rows in a vector.
const maxFrameRows = segment.MaxRowGroupRows

// Read-only code slices that all vectors share.
var (
	zeroCodes     = make([]uint32, maxFrameRows+1)
	identityCodes = func() []uint32 {
		codes := make([]uint32, maxFrameRows+1)
		for index := range codes {
			codes[index] = uint32(index)
		}
		return codes
	}()
)

// The states of a condition. The low bit is set for truthTrue and, once errors are excluded, for no other.
const (
	truthFalse uint8 = iota
	truthTrue
	truthNull
	truthError
)

// layout says which slice of a vector holds its entries.
type layout uint8

const (
	layoutBoxed layout = iota
	layoutTruths
	layoutInts
	layoutFloats
	layoutStrings
)

// vector is a dictionary-encoded column of a frame: row i has entry codes[i].
// Functions run on the entries and share the codes, so their cost follows the
// number of distinct values.
//
// Invariants:
//  1. Every code is below codeLimit. A code of entryCount or more means NULL.
//  2. codeLimit <= len(codes)+1 unless it is below 5, so entries cost no more than rows. This is required
//     of the result of an expression; dropUnusedEntries restores it.
//  3. Entries may repeat, and may be unused.
//  4. A vector is immutable once it is returned.
type vector struct {
	codes                 []uint32
	entryCount, codeLimit int
	layout                layout
	// kind is the kind of every entry of layoutInts, layoutFloats and layoutStrings.
	kind       value.Kind
	isConstant bool
	// failure is set if some entry is an Error. It is the value of a truthError entry.
	failure value.Value

	boxed   []value.Value
	truths  []uint8
	ints    []int64
	floats  []float64
	text    []byte
	offsets []uint32
}

func newBoxedVector(entries []value.Value, codes []uint32) *vector {
	return &vector{boxed: entries, codes: codes, entryCount: len(entries), codeLimit: len(entries)}
}

func newIntVector(kind value.Kind, entries []int64, codes []uint32) *vector {
	return &vector{layout: layoutInts, kind: kind, ints: entries, codes: codes, entryCount: len(entries), codeLimit: len(entries)}
}

func newTruthVector(truths []uint8, codes []uint32) *vector {
	return &vector{layout: layoutTruths, truths: truths, codes: codes, entryCount: len(truths), codeLimit: len(truths)}
}

func newConstantVector(constant value.Value, rowCount int) *vector {
	result := newBoxedVector([]value.Value{constant}, zeroCodes[:rowCount])
	result.isConstant = true
	return result
}

// withCodes returns a copy of v for other rows.
func (v *vector) withCodes(codes []uint32) *vector {
	result := *v
	result.codes = codes
	return &result
}

// newSequence returns the count numbers from first on. It may not be modified.
func newSequence(storage *arena, first, count int) []uint32 {
	if first+count <= len(identityCodes) {
		return identityCodes[first : first+count]
	}
	sequence := storage.newCodes(count)
	for index := range sequence {
		sequence[index] = uint32(first + index)
	}
	return sequence
}

// selectCodes returns the codes at the strictly ascending positions.
func selectCodes(storage *arena, codes, positions []uint32) []uint32 {
	if len(positions) == len(codes) {
		return codes
	} else if isSameSlice(codes, identityCodes) {
		return positions
	}
	return gather(storage.newCodes(len(positions)), codes, positions)
}

// selectRows returns the rows of v at the strictly ascending positions. The result may have more entries than rows.
func (v *vector) selectRows(storage *arena, positions []uint32) *vector {
	if len(positions) == len(v.codes) {
		return v
	}
	return v.withCodes(selectCodes(storage, v.codes, positions))
}

func selectRows(storage *arena, vectors []*vector, positions []uint32) []*vector {
	selected := make([]*vector, len(vectors))
	for index, v := range vectors {
		selected[index] = v.selectRows(storage, positions)
	}
	return selected
}

func isSameSlice(a, b []uint32) bool { return len(a) == 0 || &a[0] == &b[0] }

func (v *vector) getString(code uint32) string {
	return value.ViewString(v.text[v.offsets[code]:v.offsets[code+1]])
}

// getEntry returns the value of a code. Its text is valid only as long as the vector.
func (v *vector) getEntry(code uint32) value.Value {
	if int(code) >= v.entryCount {
		return value.Value{}
	}
	switch v.layout {
	case layoutInts:
		return value.Value{Kind: v.kind, Bits: v.ints[code]}
	case layoutFloats:
		return value.NewFloat(v.floats[code])
	case layoutStrings:
		return value.Value{Kind: v.kind, Text: v.getString(code)}
	case layoutTruths:
		switch truth := v.truths[code]; truth {
		case truthNull:
			return value.Value{}
		case truthError:
			return v.failure
		default:
			return value.NewBool(truth == truthTrue)
		}
	}
	return v.boxed[code]
}

// boxEntries stores the entries of v at the start of values.
func (v *vector) boxEntries(values []value.Value) {
	switch values = values[:v.entryCount]; v.layout {
	case layoutInts:
		for code := range values {
			values[code] = value.Value{Kind: v.kind, Bits: v.ints[code]}
		}
	case layoutFloats:
		for code := range values {
			values[code] = value.Value{Kind: value.Float, Bits: int64(math.Float64bits(v.floats[code]))}
		}
	default:
		for code := range values {
			values[code] = v.getEntry(uint32(code))
		}
	}
}

// hasEntry reports whether the entry of code has the same representation as entry.
func (v *vector) hasEntry(code uint32, entry *value.Value) bool {
	if v.layout == layoutInts && int(code) < v.entryCount {
		return v.ints[code] == entry.Bits && v.kind == entry.Kind
	}
	return v.getEntry(code) == *entry
}

func (v *vector) getRow(row int) value.Value { return v.getEntry(v.codes[row]) }

// prefetchEntries loads the entries of codes, if they may not be in the cache. The loads are independent of each other, so their
// cache misses overlap, which those of a loop with calls or unpredictable branches do not.
func (v *vector) prefetchEntries(r *runtime, codes []uint32) {
	const maxCachedEntries = 1024
	if v.entryCount <= maxCachedEntries {
		return
	}
	sum, last := uint64(0), uint32(v.entryCount-1)
	switch {
	case v.layout == layoutInts:
		for _, code := range codes {
			sum += uint64(v.ints[min(code, last)])
		}
	case v.layout == layoutFloats:
		for _, code := range codes {
			sum += math.Float64bits(v.floats[min(code, last)])
		}
	case v.layout == layoutStrings && len(v.text) > 0:
		for _, code := range codes {
			start, end := v.offsets[min(code, last)], v.offsets[min(code, last)+1]
			sum += uint64(v.text[min(int(start), len(v.text)-1)]) + uint64(v.text[max(end, 1)-1])
		}
	}
	r.prefetchSum += sum
	r.meter.Charge(5 * len(codes))
}

// prefetchRows is prefetchEntries for a loop over the rows of vectors, which calls it for each row. Elements may be nil.
func prefetchRows(r *runtime, vectors []*vector, row int) {
	const blockSize = 256
	if row%blockSize != 0 {
		return
	}
	for _, v := range vectors {
		if v != nil {
			v.prefetchEntries(r, v.codes[row:min(row+blockSize, len(v.codes))])
		}
	}
}

// findFailure returns the first Error that a row has, or NULL.
func (v *vector) findFailure() value.Value {
	if v.failure.Kind == value.Error {
		for _, code := range v.codes {
			if entry := v.getEntry(code); entry.Kind == value.Error {
				return entry
			}
		}
	}
	return value.Value{}
}

// requireSuccess aborts if a row has an Error, and otherwise returns v.
func (v *vector) requireSuccess() *vector {
	if failure := v.findFailure(); failure.Kind == value.Error {
		abortOnError(apierror.New(apierror.Invalid, "query_evaluation_failed", "%s", failure.Text))
	}
	return v
}

// keepPresentRows returns those of rows that have an entry.
func (v *vector) keepPresentRows(storage *arena, rows []uint32) []uint32 {
	if v.entryCount == v.codeLimit {
		return rows
	}
	kept, codes, count := storage.newCodes(len(rows)), v.codes, 0
	for _, row := range rows {
		kept[count] = row
		count += int(toByte(int(codes[row]) < v.entryCount))
	}
	return kept[:count]
}

// gatherNumbers returns the rows that have a number, and those numbers as floats.
func (v *vector) gatherNumbers(storage *arena) (numbers []float64, rows []uint32) {
	if v.layout == layoutFloats {
		rows = v.keepPresentRows(storage, identityCodes[:len(v.codes)])
		return gather(storage.newFloats(len(rows)), v.floats, selectCodes(storage, v.codes, rows)), rows
	}
	numbers, rows = storage.newFloats(len(v.codes))[:0], storage.newCodes(len(v.codes))[:0]
	for row, code := range v.codes {
		if entry := v.getEntry(code); entry.Kind.Class() == value.Int {
			numbers, rows = append(numbers, entry.Float()), append(rows, uint32(row))
		}
	}
	return numbers, rows
}

// gather sets dst[i] to src[indexes[i]] and returns dst.
func gather[T any](dst, src []T, indexes []uint32) []T {
	dst = dst[:len(indexes)]
	for i, index := range indexes {
		dst[i] = src[index]
	}
	return dst
}

func fill[T any](dst []T, item T) []T {
	if len(dst) > 0 {
		dst[0] = item
		for filled := 1; filled < len(dst); filled *= 2 {
			copy(dst[filled:], dst[:filled])
		}
	}
	return dst
}

// dropUnusedEntries establishes invariant 2 for a column: if v has more entries than rows, each row gets its own entry.
func (v *vector) dropUnusedEntries(storage *arena) *vector {
	rowCount := len(v.codes)
	if v.entryCount <= rowCount {
		return v
	}
	used, codes := storage.newCodes(rowCount)[:0], storage.newCodes(rowCount)
	for row, code := range v.codes {
		if codes[row] = maxFrameRows; int(code) < v.entryCount {
			codes[row], used = uint32(len(used)), append(used, code)
		}
	}
	for row, code := range codes {
		codes[row] = min(code, uint32(len(used)))
	}
	result := &vector{codes: codes, entryCount: len(used), codeLimit: len(used) + 1, layout: v.layout, kind: v.kind, failure: v.failure}
	switch v.layout {
	case layoutInts:
		result.ints = gather(storage.newInts(len(used)), v.ints, used)
	case layoutFloats:
		result.floats = gather(storage.newFloats(len(used)), v.floats, used)
	default:
		result.layout, result.boxed = layoutBoxed, storage.newValues(len(used))
		for index, code := range used {
			result.boxed[index] = v.getEntry(code)
		}
	}
	return result
}
