package exec

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/DataDog/sketches-go/ddsketch/mapping"
	"github.com/axiomhq/hyperloglog"
	"github.com/zeebo/xxh3"

	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/value"
)

const (
	// quantileAccuracy leaves room within the promised 1% for rounding the result of integers.
	quantileAccuracy = 0.004
	// binOffset makes the bin number of every positive float positive.
	binOffset = 1 << 20
)

var binMapping = func() *mapping.CubicallyInterpolatedMapping {
	result, err := mapping.NewCubicallyInterpolatedMapping(quantileAccuracy)
	if err != nil {
		panic(err)
	}
	return result
}()

// histogramAccumulator is a DDSketch per group: a multiset of the library's
// logarithmic bins. The shared multiset replaces the library's per-sketch stores,
// whose memory cannot be accounted, and a bin is computed once per dictionary entry.
type histogramAccumulator struct{ *multisetAccumulator }

// findBin returns a number that increases with number, and whose low bit is isFloat.
func findBin(number float64, isFloat bool) int64 {
	var bin int64
	if magnitude := min(math.Abs(number), binMapping.MaxIndexableValue()); magnitude > binMapping.MinIndexableValue() {
		bin = int64(binMapping.Index(magnitude)) + binOffset
	}
	if number < 0 {
		bin = -bin
	}
	return bin<<1 | int64(toByte(isFloat))
}

func (h histogramAccumulator) addRows(temporary *arena, groups []uint32, arguments []*vector) {
	argument := arguments[0]
	bins := &vector{layout: layoutInts, kind: value.Int, codes: argument.codes, entryCount: argument.entryCount, codeLimit: argument.codeLimit}
	bins.ints = temporary.newInts(argument.entryCount)
	var translation []uint32
	for code := range uint32(argument.entryCount) {
		h.meter.Charge(15)
		if entry := argument.getEntry(code); entry.Kind.Class() == value.Int && math.Abs(entry.Float()) <= math.MaxFloat64 {
			bins.ints[code] = findBin(entry.Float(), entry.Kind == value.Float)
			continue
		}
		if translation == nil {
			translation = temporary.newCodes(argument.codeLimit)
			copy(translation, identityCodes)
		}
		translation[code] = uint32(argument.entryCount)
	}
	if translation != nil {
		bins.codes, bins.codeLimit = gather(temporary.newCodes(len(groups)), translation, argument.codes), max(bins.codeLimit, bins.entryCount+1)
	}
	h.multisetAccumulator.addRows(temporary, groups, []*vector{bins})
}

func (h histogramAccumulator) getResult(aggregate plan.Aggregate, group uint32) value.Value {
	result := h.multisetAccumulator.getResult(aggregate, group)
	if result.Kind == value.Null {
		return result
	}
	var number float64
	if bin := result.Bits >> 1; bin != 0 {
		number = math.Copysign(binMapping.Value(int(max(bin, -bin)-binOffset)), float64(bin))
	}
	if result.Bits&1 == 0 {
		return value.NewFloat(math.Round(number)).Normalize()
	}
	return value.NewFloat(number)
}

const (
	// maxExactHashCount is the cardinality up to which a group keeps its hashes, and so counts exactly.
	maxExactHashCount = 512
	// sketchSize is the number of registers, one byte each. Their standard error is 0.8%.
	sketchSize = 1 << 14
)

// cardinality is either a sorted set of hashes or a dense sketch. Which one depends only on the
// set of values, unlike in the library's sparse mode, so the estimate does not depend on the order of files.
type cardinality struct {
	hashes []uint64
	sketch *hyperloglog.Sketch
}

type hyperLogLogAccumulator struct {
	*runtime
	states []cardinality
}

func (a *hyperLogLogAccumulator) extend(groupCount int) {
	a.states = extendSlice(a.runtime, a.states, groupCount)
}

// hashValue is the same in every process, and for equal values.
func hashValue(v value.Value) uint64 {
	if v = v.Normalize(); v.Kind == value.String || v.Kind == value.Array {
		return xxh3.HashStringSeed(v.Text, uint64(v.Kind))
	}
	var data [9]byte
	binary.LittleEndian.PutUint64(data[:], uint64(v.Bits)+uint64(v.Months))
	data[8] = byte(v.Kind)
	return xxh3.Hash(data[:])
}

func (a *hyperLogLogAccumulator) insertHash(state *cardinality, hash uint64) {
	if state.sketch != nil {
		state.sketch.InsertHash(hash)
	} else if index, found := slices.BinarySearch(state.hashes, hash); !found {
		a.meter.Charge(100)
		state.hashes = appendCharged(a.runtime, state.hashes, 0)
		copy(state.hashes[index+1:], state.hashes[index:])
		if state.hashes[index] = hash; len(state.hashes) > maxExactHashCount {
			a.convertToSketch(state)
		}
	}
}

func (a *hyperLogLogAccumulator) convertToSketch(state *cardinality) {
	a.memory.charge(sketchSize - 8*cap(state.hashes))
	state.sketch = hyperloglog.NewNoSparse()
	for _, hash := range state.hashes {
		state.sketch.InsertHash(hash)
	}
	state.hashes = nil
}

func (a *hyperLogLogAccumulator) addRows(temporary *arena, groups []uint32, arguments []*vector) {
	argument := arguments[0]
	hashes := temporary.newInts(argument.codeLimit)
	for code := range hashes {
		// Zero marks NULL. The lowest bit has no effect on a sketch.
		entry := argument.getEntry(uint32(code))
		if hashes[code] = 0; entry.Kind != value.Null {
			hashes[code] = int64(hashValue(entry) | 1)
		}
		a.meter.Charge(20 + len(entry.Text)/8)
	}
	for row, code := range argument.codes {
		if hash := hashes[code]; hash != 0 {
			a.insertHash(&a.states[groups[row]], uint64(hash))
			a.meter.Charge(20)
		}
	}
}

func (a *hyperLogLogAccumulator) encode(out *encoder) {
	for _, state := range a.states {
		var registers []byte
		if state.sketch != nil {
			var err error
			registers, err = state.sketch.MarshalBinary()
			abortOnError(err)
		}
		out.writeBytes(registers)
		out.writeCount(len(state.hashes))
		for _, hash := range state.hashes {
			out.writeWord(hash)
		}
	}
}

// emptySketch is the encoding of a dense sketch. The library trusts its input, so merge checks the header and size against it.
var emptySketch, _ = hyperloglog.NewNoSparse().MarshalBinary()

func (a *hyperLogLogAccumulator) merge(in *decoder, groups []uint32) {
	const headerSize = 8
	for _, group := range groups {
		state := &a.states[group]
		if registers := in.readBytes(); len(registers) > 0 {
			in.require(len(registers) == len(emptySketch) && slices.Equal(registers[:headerSize], emptySketch[:headerSize]))
			if state.sketch == nil {
				a.convertToSketch(state)
			}
			var other hyperloglog.Sketch
			in.require(other.UnmarshalBinary(registers) == nil && state.sketch.Merge(&other) == nil)
			a.meter.Charge(2 * sketchSize)
		}
		for range in.readCount() {
			a.insertHash(state, in.readWord())
			a.meter.Charge(20)
		}
	}
}

func (a *hyperLogLogAccumulator) getResult(_ plan.Aggregate, group uint32) value.Value {
	if sketch := a.states[group].sketch; sketch != nil {
		a.meter.Charge(10 * sketchSize)
		return value.NewInt(int64(sketch.Estimate()))
	}
	return value.NewInt(int64(len(a.states[group].hashes)))
}
