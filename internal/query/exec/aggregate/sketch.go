package aggregate

import (
	"math"
	"math/bits"
	"slices"

	"github.com/DataDog/sketches-go/ddsketch/mapping"
	"github.com/axiomhq/hyperloglog"

	"github.com/zorvane/zorvane/internal/query/exec/codec"
	"github.com/zorvane/zorvane/internal/query/exec/vector"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/value"
)

const (
	// quantileAccuracy leaves room within the promised 1% for rounding the result of integers.
	quantileAccuracy = 0.004
	// binOffset makes the bin number of every positive float positive.
	binOffset = 1 << 20
	// infinityBin is above the bin of every finite number, and nanBin is the last, as in the order of values.
	infinityBin = 2 * binOffset
	nanBin      = infinityBin + 1
	// A window of windowSize bins spans a factor of 60 on either side of the median. A group gets one at minWindowItems items.
	windowSize     = 1024
	minWindowItems = 64
)

var binMapping = func() *mapping.CubicallyInterpolatedMapping {
	result, err := mapping.NewCubicallyInterpolatedMapping(quantileAccuracy)
	if err != nil {
		panic(err)
	}
	return result
}()

// binWindow counts the bins of one kind around the median of a group: slot i is for firstBin + 2i.
type binWindow struct {
	firstBin int64
	counts   []uint32
}

// histogramAccumulator is a DDSketch per group: a sample of the library's logarithmic bins. The sample replaces the
// library's stores, whose memory cannot be accounted. A large group also gets a window, which counts most rows by direct addressing.
type histogramAccumulator struct {
	quantileAccumulator
	windows []binWindow
	buffer  []sampleItem
}

func (h *histogramAccumulator) extend(groupCount int) {
	h.quantileAccumulator.extend(groupCount)
	h.windows = vector.ExtendSlice(h.Runtime, h.windows, groupCount)
}

func (h *histogramAccumulator) truncate(groupCount int) {
	for index := groupCount; index < len(h.windows); index++ {
		h.Memory.Charge(-4 * len(h.windows[index].counts))
	}
	h.windows = vector.TruncateSlice(h.windows, groupCount)
	h.quantileAccumulator.truncate(groupCount)
}

// countInWindow reports false if the window has no slot for bin, or if the slot would overflow.
func (w *binWindow) countInWindow(bin, count int64) bool {
	// The rotation moves the bins of the other kind far outside.
	slot := bits.RotateLeft64(uint64(bin-w.firstBin), -1)
	if slot >= uint64(len(w.counts)) || int64(w.counts[slot])+count > math.MaxUint32 {
		return false
	}
	w.counts[slot] += uint32(count)
	return true
}

// addToSample adds a bin that the group's window did not count, and creates the window once the group is large.
func (h *histogramAccumulator) addToSample(temporary *vector.Arena, group uint32, bin, count int64) {
	h.addItem(temporary, group, newSampleItem(value.Int, bin, count))
	if window, items := &h.windows[group], h.samples[group].items; window.counts == nil && len(items) >= minWindowItems {
		var bins [minWindowItems / 2]vector.WeightedKey
		for index := range bins {
			bins[index] = vector.WeightedKey{Key: items[2*index].bits, Count: 1}
		}
		*window = binWindow{firstBin: vector.SelectKey(&h.Meter, bins[:], int64(len(bins)/2)) - windowSize, counts: vector.ExtendSlice(h.Runtime, window.counts, windowSize)}
		h.samples[group].items = slices.DeleteFunc(items, func(item sampleItem) bool { return window.countInWindow(item.bits, item.getCount()) })
		h.Meter.Charge(windowSize)
	}
}

// listBins returns the sample and the window of a group, in a buffer that is valid until the next call.
func (h *histogramAccumulator) listBins(group uint32) []sampleItem {
	window, items := h.windows[group], h.samples[group].items
	if window.counts == nil {
		return items
	}
	usedCount := 0
	for _, count := range window.counts {
		usedCount += int(vector.ToByte(count > 0))
	}
	h.buffer = vector.ExtendSlice(h.Runtime, h.buffer, len(items)+usedCount+1)
	length := copy(h.buffer, items)
	for slot, count := range window.counts {
		h.buffer[length] = newSampleItem(value.Int, window.firstBin+2*int64(slot), int64(count))
		length += int(vector.ToByte(count > 0))
	}
	h.Meter.Charge(2*windowSize + len(items))
	return h.buffer[:length]
}

// findBin returns a number that increases with number, and whose low bit is IsFloat.
func findBin(number float64, isFloat bool) int64 {
	var bin int64
	switch magnitude := min(math.Abs(number), binMapping.MaxIndexableValue()); {
	case math.IsNaN(number):
		bin = nanBin
	case math.IsInf(number, 0):
		bin = infinityBin
	case magnitude > binMapping.MinIndexableValue():
		bin = int64(binMapping.Index(magnitude)) + binOffset
	}
	if number < 0 {
		bin = -bin
	}
	return bin<<1 | int64(vector.ToByte(isFloat))
}

func (h *histogramAccumulator) addRows(temporary *vector.Arena, groups []uint32, arguments []*vector.Vector) {
	const noBin = math.MinInt64
	argument := arguments[0]
	bins := vector.Fill(temporary.NewInts(argument.CodeLimit), noBin)
	for code := range uint32(argument.EntryCount) {
		if entry := argument.GetEntry(code); entry.Kind.Class() == value.Int {
			bins[code] = findBin(entry.Float(), entry.Kind == value.Float)
		} else {
			vector.RejectTemporal(entry)
		}
		h.Meter.Charge(15)
	}
	for row, code := range argument.Codes {
		if group, bin := groups[row], bins[code]; bin != noBin && !h.windows[group].countInWindow(bin, 1) {
			h.addToSample(temporary, group, bin, 1)
		}
	}
}

func (h *histogramAccumulator) encode(out *codec.Encoder, groups []uint32) {
	h.encodeItems(out, groups, h.listBins)
}

func (h *histogramAccumulator) merge(in *codec.Decoder, groups []uint32) {
	h.readItems(in, groups, func(group uint32, _ int, items []sampleItem) {
		for _, item := range items {
			if !h.windows[group].countInWindow(item.bits, item.getCount()) {
				h.addToSample(in.Temporary, group, item.bits, item.getCount())
			}
		}
	})
}

func (h *histogramAccumulator) getResult(_ *vector.Arena, aggregate plan.Aggregate, group uint32) value.Value {
	result := h.computeQuantile(aggregate, h.listBins(group))
	if result.Kind == value.Null {
		return result
	}
	var number float64
	switch bin := result.Bits >> 1; bin {
	case 0:
	case nanBin:
		number = math.NaN()
	case infinityBin, -infinityBin:
		number = math.Inf(int(bin))
	default:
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

// cardinality is either a set of hashes or a dense sketch. Which one depends only on the
// set of values, unlike in the library's sparse mode, so the estimate does not depend on the order of files.
type cardinality struct {
	// hashes is a table with linear probing, whose length is a power of two. It has hashCount slots that are not zero.
	hashes    []uint64
	hashCount int
	sketch    *hyperloglog.Sketch
}

// findSlot returns the element of hashes that has hash, or else the empty one for it. REQUIRES: hashes has an empty element.
func findSlot(hashes []uint64, hash uint64) *uint64 {
	index := int(hashNumber(int64(hash))) & (len(hashes) - 1)
	for hashes[index] != hash && hashes[index] != 0 {
		index = (index + 1) & (len(hashes) - 1)
	}
	return &hashes[index]
}

type hyperLogLogAccumulator struct {
	*vector.Runtime
	states []cardinality
}

func (a *hyperLogLogAccumulator) extend(groupCount int) {
	a.states = vector.ExtendSlice(a.Runtime, a.states, groupCount)
}

func (a *hyperLogLogAccumulator) truncate(groupCount int) {
	for _, state := range a.states[groupCount:] {
		a.Memory.Charge(-8*cap(state.hashes) - sketchSize*int(vector.ToByte(state.sketch != nil)))
	}
	a.states = vector.TruncateSlice(a.states, groupCount)
}

// insertHash REQUIRES: hash is not zero.
func (a *hyperLogLogAccumulator) insertHash(state *cardinality, hash uint64) {
	if state.sketch != nil {
		state.sketch.InsertHash(hash)
		return
	}
	if state.hashCount >= len(state.hashes)/4*3 {
		a.growSet(state)
	}
	if slot := findSlot(state.hashes, hash); *slot == 0 {
		if *slot, state.hashCount = hash, state.hashCount+1; state.hashCount > maxExactHashCount {
			a.convertToSketch(state)
		}
	}
}

func (a *hyperLogLogAccumulator) growSet(state *cardinality) {
	const minSlotCount = 8
	previous := state.hashes
	state.hashes = vector.ExtendSlice(a.Runtime, []uint64(nil), max(2*len(previous), minSlotCount))
	a.Memory.Charge(-8 * cap(previous))
	a.Meter.Charge(10 * len(previous))
	for _, hash := range previous {
		if hash != 0 {
			*findSlot(state.hashes, hash) = hash
		}
	}
}

func (a *hyperLogLogAccumulator) convertToSketch(state *cardinality) {
	a.Memory.Charge(sketchSize - 8*cap(state.hashes))
	state.sketch = hyperloglog.NewNoSparse()
	for _, hash := range state.hashes {
		if hash != 0 {
			state.sketch.InsertHash(hash)
		}
	}
	state.hashes, state.hashCount = nil, 0
}

func (a *hyperLogLogAccumulator) addRows(temporary *vector.Arena, groups []uint32, arguments []*vector.Vector) {
	argument := arguments[0]
	// The lowest bit of a hash has no effect on a sketch.
	hashes := hashEntries(a.Runtime, temporary, argument)
	for row, code := range argument.Codes {
		if hash := hashes[code]; hash != 0 {
			a.insertHash(&a.states[groups[row]], uint64(hash))
			a.Meter.Charge(20)
		}
	}
}

func (a *hyperLogLogAccumulator) encode(out *codec.Encoder, groups []uint32) {
	for _, group := range groups {
		state := &a.states[group]
		var registers []byte
		if state.sketch != nil {
			var err error
			registers, err = state.sketch.MarshalBinary()
			vector.AbortOnError(err)
		}
		out.WriteBytes(registers)
		out.WriteCount(state.hashCount)
		for _, hash := range state.hashes {
			if hash != 0 {
				out.WriteWord(hash)
			}
		}
	}
}

// emptySketch is the encoding of a dense sketch. The library does not validate its input, so merge checks the header and size against it.
var emptySketch, _ = hyperloglog.NewNoSparse().MarshalBinary()

func (a *hyperLogLogAccumulator) merge(in *codec.Decoder, groups []uint32) {
	const headerSize = 8
	for _, group := range groups {
		state := &a.states[group]
		if registers := in.ReadBytes(); len(registers) > 0 {
			in.Require(len(registers) == len(emptySketch) && slices.Equal(registers[:headerSize], emptySketch[:headerSize]))
			if state.sketch == nil {
				a.convertToSketch(state)
			}
			var other hyperloglog.Sketch
			in.Require(other.UnmarshalBinary(registers) == nil && state.sketch.Merge(&other) == nil)
			a.Meter.Charge(2 * sketchSize)
		}
		for range in.ReadCount() {
			hash := in.ReadWord()
			in.Require(hash != 0)
			a.insertHash(state, hash)
			a.Meter.Charge(20)
		}
	}
}

func (a *hyperLogLogAccumulator) getResult(_ *vector.Arena, _ plan.Aggregate, group uint32) value.Value {
	if sketch := a.states[group].sketch; sketch != nil {
		a.Meter.Charge(10 * sketchSize)
		return value.NewInt(int64(sketch.Estimate()))
	}
	return value.NewInt(int64(a.states[group].hashCount))
}
