package exec

import (
	"math"

	"github.com/zorvane/zorvane/internal/query/value"
)

// recentEntryCount is the size of the direct-mapped cache with which a function's equal results are joined.
const recentEntryCount = 1024

// isWorthJoining reports whether v has so many entries that fewer would pay for new codes, which other vectors do not share.
func isWorthJoining(v *vector) bool {
	return v.entryCount >= recentEntryCount/4 && v.entryCount > len(v.codes)/8
}

// isMostlyNew reports whether the search for equal results should end, when keptCount of the first seenCount were new.
func isMostlyNew(keptCount, seenCount int) bool { return keptCount > recentEntryCount+seenCount/2 }

// computeEntries sets entry i of result to compute(i), which it calls once for each, in order. Results that repeat, as
// buckets and prefixes do, mostly share an entry, so that later functions and lookups run once for all of them.
func (w *workspace) computeEntries(result *vector, compute func(entry int) value.Value) *vector {
	if result.entryCount == 0 {
		return w.convertToTruths(result)
	}
	first := compute(0)
	if first.Kind == value.Null || first.Kind == value.Date || first.Kind >= value.Interval || first.Kind == value.String || first.Text != "" {
		return w.computeBoxedEntries(result, func(entry int) value.Value {
			if entry == 0 {
				return first
			}
			return compute(entry)
		})
	}
	bits := w.stepArena.newInts(result.entryCount)
	bits[0] = first.Bits
	for index := 1; index < len(bits); index++ {
		outcome := compute(index)
		if bits[index] = outcome.Bits; outcome.Kind == first.Kind && outcome.Text == "" {
			continue
		}
		return w.computeBoxedEntries(result, func(entry int) value.Value {
			if entry > index {
				return compute(entry)
			} else if entry == index {
				return outcome
			}
			return value.Value{Kind: first.Kind, Bits: bits[entry]}
		})
	}
	switch first.Kind {
	case value.Bool:
		condition := w.newTruthsFor(result)
		for index, bit := range bits {
			condition.truths[index] = uint8(bit)
		}
		return condition
	case value.Float:
		result.layout, result.kind, result.floats = layoutFloats, value.Float, w.stepArena.newFloats(len(bits))
		for index, number := range bits {
			result.floats[index] = math.Float64frombits(uint64(number))
		}
	default:
		result.layout, result.kind, result.ints = layoutInts, first.Kind, bits
	}
	return w.joinEqualNumbers(result)
}

// computeBoxedEntries is computeEntries for results of any kinds.
func (w *workspace) computeBoxedEntries(result *vector, compute func(entry int) value.Value) *vector {
	entries, kinds := w.stepArena.newValues(result.entryCount)[:0], uint(0)
	var recentCodes, newCodes []uint32
	if isWorthJoining(result) {
		recentCodes, newCodes = fill(w.stepArena.newCodes(recentEntryCount), 0), w.stepArena.newCodes(result.codeLimit)
	}
	for index := range result.entryCount {
		outcome := compute(index)
		if w.meter.Charge(len(outcome.Text)); recentCodes != nil {
			code := &recentCodes[(hashText(outcome.Text)+uint32(outcome.Bits*0x2545f4914f6cdd1d>>54))%recentEntryCount]
			if int(*code) < len(entries) && entries[*code] == outcome {
				newCodes[index] = *code
				continue
			}
			if *code = uint32(len(entries)); isMostlyNew(len(entries), index) {
				recentCodes = nil
			}
		}
		if newCodes != nil {
			newCodes[index] = uint32(len(entries))
		}
		if entries, kinds = append(entries, outcome), kinds|getKindBits(outcome); outcome.Text != "" {
			if w.stepArena.charge(len(outcome.Text)); outcome.Kind == value.Error {
				result.failure = outcome
			}
		}
	}
	if result.boxed = entries; len(entries) < result.entryCount {
		w.replaceCodes(result, newCodes, len(entries))
	}
	return w.unboxEntries(result, kinds)
}

// replaceCodes gives v entryCount entries. newCodes has v.codeLimit elements, of which those for the previous entries are set.
func (w *workspace) replaceCodes(v *vector, newCodes []uint32, entryCount int) {
	fill(newCodes[v.entryCount:], uint32(entryCount))
	if isSameSlice(v.codes, identityCodes) {
		v.codes = newCodes[:len(v.codes)]
	} else {
		v.codes = gather(w.stepArena.newCodes(len(v.codes)), newCodes, v.codes)
	}
	v.entryCount, v.codeLimit = entryCount, entryCount+min(v.codeLimit-v.entryCount, 1)
	w.meter.Charge(len(v.codes) + 3*len(newCodes))
}

// joinEqualNumbers joins most equal entries of a new vector of numbers or times, and returns it. It leaves other layouts alone.
func (w *workspace) joinEqualNumbers(v *vector) *vector {
	if v.layout < layoutInts || !isWorthJoining(v) {
		return v
	}
	newCodes, oldCodes := w.stepArena.newCodes(v.codeLimit), w.stepArena.newCodes(v.entryCount)[:0]
	var recent [recentEntryCount]struct {
		bits int64
		// nextCode is zero if the slot is empty, and otherwise the new code plus one.
		nextCode uint32
	}
	for index := range v.entryCount {
		var bits int64
		if v.layout == layoutInts {
			bits = v.ints[index]
		} else {
			bits = int64(math.Float64bits(v.floats[index]))
		}
		slot := &recent[uint64(bits^bits>>32)*0x9e3779b97f4a7c15>>32%recentEntryCount]
		if slot.bits != bits || slot.nextCode == 0 {
			if oldCodes = append(oldCodes, uint32(index)); isMostlyNew(len(oldCodes), index) {
				return v
			}
			slot.bits, slot.nextCode = bits, uint32(len(oldCodes))
		}
		newCodes[index] = slot.nextCode - 1
	}
	if v.layout == layoutInts {
		v.ints = gather(v.ints, v.ints, oldCodes)
	} else {
		v.floats = gather(v.floats, v.floats, oldCodes)
	}
	w.replaceCodes(v, newCodes, len(oldCodes))
	return v
}

// getKindBits returns the contribution of v to the kinds of unboxEntries. Any text prevents a layout of numbers.
func getKindBits(v value.Value) uint {
	return 1<<v.Kind | uint(toByte(v.Text != ""))<<value.String
}

// unboxEntries gives v a typed layout if the set of its entries' kinds allows one.
func (w *workspace) unboxEntries(v *vector, kinds uint) *vector {
	if v.entryCount == 0 {
		kinds = 0
	}
	switch kinds &^ (1 << value.Null) {
	case 0, 1 << value.Bool:
		return w.convertToTruths(v)
	case 1 << value.Int, 1 << value.Time:
		w.dropNullEntries(v, kinds)
		v.layout, v.kind, v.ints = layoutInts, v.boxed[0].Kind, w.stepArena.newInts(v.entryCount)
		for index := range v.ints {
			v.ints[index] = v.boxed[index].Bits
		}
	case 1 << value.Float:
		w.dropNullEntries(v, kinds)
		v.layout, v.kind, v.floats = layoutFloats, value.Float, w.stepArena.newFloats(v.entryCount)
		for index := range v.floats {
			v.floats[index] = v.boxed[index].Float()
		}
	}
	return v
}

// dropNullEntries gives the NULL rows of a boxed vector a code after its entries, as a typed layout requires.
func (w *workspace) dropNullEntries(v *vector, kinds uint) {
	if kinds&(1<<value.Null) == 0 {
		return
	}
	newCodes, count := fill(w.stepArena.newCodes(v.codeLimit), uint32(v.codeLimit)), 0
	for code, entry := range v.boxed {
		if entry.Kind != value.Null {
			v.boxed[count], newCodes[code] = entry, uint32(count)
			count++
		}
	}
	for code, newCode := range newCodes {
		newCodes[code] = min(newCode, uint32(count))
	}
	v.codes, v.entryCount, v.codeLimit = gather(w.stepArena.newCodes(len(v.codes)), newCodes, v.codes), count, count+1
	w.meter.Charge(len(v.codes) + 3*len(newCodes))
}
