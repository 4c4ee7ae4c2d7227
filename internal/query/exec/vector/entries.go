package vector

import (
	"hash/maphash"
	"math"

	"github.com/zorvane/zorvane/internal/query/value"
)

// recentEntryCount is the size of the direct-mapped cache with which a function's equal results are joined.
const recentEntryCount = 1024

// isWorthJoining reports whether v has so many entries that fewer would pay for new codes, which other vectors do not share.
func isWorthJoining(v *Vector) bool {
	return v.EntryCount >= recentEntryCount/4 && v.EntryCount > len(v.Codes)/8
}

// isMostlyNew reports whether the search for equal results should end, when keptCount of the first seenCount were new.
func isMostlyNew(keptCount, seenCount int) bool { return keptCount > recentEntryCount+seenCount/2 }

// computeEntries sets entry i of result to compute(i), which it calls once for each, in order. Results that repeat, as
// buckets and prefixes do, mostly share an entry, so that later functions and lookups run once for all of them.
func (w *Workspace) computeEntries(result *Vector, compute func(entry int) value.Value) *Vector {
	if result.EntryCount == 0 {
		return w.ConvertToTruths(result)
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
	bits := w.StepArena.NewInts(result.EntryCount)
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
			condition.Truths[index] = uint8(bit)
		}
		return condition
	case value.Float:
		result.Layout, result.Kind, result.Floats = LayoutFloats, value.Float, w.StepArena.NewFloats(len(bits))
		for index, number := range bits {
			result.Floats[index] = math.Float64frombits(uint64(number))
		}
	default:
		result.Layout, result.Kind, result.Ints = LayoutInts, first.Kind, bits
	}
	return w.joinEqualNumbers(result)
}

// computeBoxedEntries is computeEntries for results of any kinds.
func (w *Workspace) computeBoxedEntries(result *Vector, compute func(entry int) value.Value) *Vector {
	entries, kinds := w.StepArena.NewValues(result.EntryCount)[:0], uint(0)
	var recentCodes, newCodes []uint32
	if isWorthJoining(result) {
		recentCodes, newCodes = Fill(w.StepArena.NewCodes(recentEntryCount), 0), w.StepArena.NewCodes(result.CodeLimit)
	}
	for index := range result.EntryCount {
		outcome := compute(index)
		if w.Meter.Charge(len(outcome.Text)); recentCodes != nil {
			code := &recentCodes[(HashText(outcome.Text)+uint32(outcome.Bits*0x2545f4914f6cdd1d>>54))%recentEntryCount]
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
		if entries, kinds = append(entries, outcome), kinds|GetKindBits(outcome); outcome.Text != "" {
			if w.StepArena.Charge(len(outcome.Text)); outcome.Kind == value.Error {
				result.failure = outcome
			}
		}
	}
	if result.Boxed = entries; len(entries) < result.EntryCount {
		w.replaceCodes(result, newCodes, len(entries))
	}
	return w.UnboxEntries(result, kinds)
}

// replaceCodes gives v EntryCount entries. NewCodes has v.CodeLimit elements, of which those for the previous entries are set.
func (w *Workspace) replaceCodes(v *Vector, newCodes []uint32, entryCount int) {
	Fill(newCodes[v.EntryCount:], uint32(entryCount))
	if IsSameSlice(v.Codes, IdentityCodes) {
		v.Codes = newCodes[:len(v.Codes)]
	} else {
		v.Codes = Gather(w.StepArena.NewCodes(len(v.Codes)), newCodes, v.Codes)
	}
	v.EntryCount, v.CodeLimit = entryCount, entryCount+min(v.CodeLimit-v.EntryCount, 1)
	w.Meter.Charge(len(v.Codes) + 3*len(newCodes))
}

// joinEqualNumbers joins most equal entries of a new vector of numbers or times, and returns it. It leaves other layouts alone.
func (w *Workspace) joinEqualNumbers(v *Vector) *Vector {
	if v.Layout < LayoutInts || !isWorthJoining(v) {
		return v
	}
	newCodes, oldCodes := w.StepArena.NewCodes(v.CodeLimit), w.StepArena.NewCodes(v.EntryCount)[:0]
	var recent [recentEntryCount]struct {
		bits int64
		// nextCode is zero if the slot is empty, and otherwise the new code plus one.
		nextCode uint32
	}
	for index := range v.EntryCount {
		var bits int64
		if v.Layout == LayoutInts {
			bits = v.Ints[index]
		} else {
			bits = int64(math.Float64bits(v.Floats[index]))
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
	if v.Layout == LayoutInts {
		v.Ints = Gather(v.Ints, v.Ints, oldCodes)
	} else {
		v.Floats = Gather(v.Floats, v.Floats, oldCodes)
	}
	w.replaceCodes(v, newCodes, len(oldCodes))
	return v
}

// GetKindBits returns the contribution of v to the kinds of UnboxEntries. Any text prevents a layout of numbers.
func GetKindBits(v value.Value) uint {
	return 1<<v.Kind | uint(ToByte(v.Text != ""))<<value.String
}

// UnboxEntries gives v a typed layout if the set of its entries' kinds allows one.
func (w *Workspace) UnboxEntries(v *Vector, kinds uint) *Vector {
	if v.EntryCount == 0 {
		kinds = 0
	}
	switch kinds &^ (1 << value.Null) {
	case 0, 1 << value.Bool:
		return w.ConvertToTruths(v)
	case 1 << value.Int, 1 << value.Time:
		w.dropNullEntries(v, kinds)
		v.Layout, v.Kind, v.Ints = LayoutInts, v.Boxed[0].Kind, w.StepArena.NewInts(v.EntryCount)
		for index := range v.Ints {
			v.Ints[index] = v.Boxed[index].Bits
		}
	case 1 << value.Float:
		w.dropNullEntries(v, kinds)
		v.Layout, v.Kind, v.Floats = LayoutFloats, value.Float, w.StepArena.NewFloats(v.EntryCount)
		for index := range v.Floats {
			v.Floats[index] = v.Boxed[index].Float()
		}
	}
	return v
}

// dropNullEntries gives the NULL rows of a boxed vector a code after its entries, as a typed layout requires.
func (w *Workspace) dropNullEntries(v *Vector, kinds uint) {
	if kinds&(1<<value.Null) == 0 {
		return
	}
	newCodes, count := Fill(w.StepArena.NewCodes(v.CodeLimit), uint32(v.CodeLimit)), 0
	for code, entry := range v.Boxed {
		if entry.Kind != value.Null {
			v.Boxed[count], newCodes[code] = entry, uint32(count)
			count++
		}
	}
	for code, newCode := range newCodes {
		newCodes[code] = min(newCode, uint32(count))
	}
	v.Codes, v.EntryCount, v.CodeLimit = Gather(w.StepArena.NewCodes(len(v.Codes)), newCodes, v.Codes), count, count+1
	w.Meter.Charge(len(v.Codes) + 3*len(newCodes))
}

var textSeed = maphash.MakeSeed()

// HashText returns a hash that is seeded per process, so that stored values cannot be chosen to collide.
func HashText(text string) uint32 { return uint32(maphash.String(textSeed, text)) }
