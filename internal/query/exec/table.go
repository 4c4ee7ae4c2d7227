package exec

import (
	"hash/maphash"
	"math"
	"math/bits"
	"math/rand/v2"

	"github.com/zorvane/zorvane/internal/query/value"
)

const (
	// internBatchSize is the number of keys whose slots are prefetched together.
	internBatchSize = 256
	// maxCachedSlots is the size up to which a table is assumed to be in the processor's cache.
	maxCachedSlots = 1 << 15
)

// Hashes are seeded per process, so that stored values cannot be chosen to collide. Results never depend on the seeds.
var (
	textSeed   = maphash.MakeSeed()
	numberSeed = rand.Uint64()
	notANumber = value.NewFloat(math.NaN())
)

// tableSlot is a slot of an open-addressing hash table. It is empty if number is 0, and otherwise holds ID number-1.
type tableSlot struct {
	key         uint64
	tag, number uint32
}

// tableEntry is an interned value. For a string or an array, bits is an index into texts.
type tableEntry struct {
	bits   int64
	months int32
	kind   value.Kind
}

// valueTable assigns dense IDs to values in order of first use. Equal values
// share an ID, and 1 represents 1.0 if both were seen, in whichever order.
type valueTable struct {
	*runtime
	slots   []tableSlot
	entries []tableEntry
	texts   []string
	// textBlock is the unused rest of the block that new texts are copied into.
	textBlock []byte
	// hasOtherKinds is set once an entry is a whole Float or a Date, which an equal Int or Time must replace.
	hasOtherKinds bool
	// prefetchSum keeps the compiler from removing the loads of prefetchSlots.
	prefetchSum uint32
}

func (t *valueTable) getCount() int { return len(t.entries) }

func (t *valueTable) getValue(id uint32) value.Value {
	entry := t.entries[id]
	switch entry.kind {
	case value.String, value.Array:
		return value.Value{Kind: entry.kind, Text: t.texts[entry.bits]}
	default:
		return value.Value{Kind: entry.kind, Months: entry.months, Bits: entry.bits}
	}
}

func mixHash(key uint64) uint64 {
	high, low := bits.Mul64(key^numberSeed, 0x9e3779b97f4a7c15)
	return high ^ low
}

// findSlot returns the slot with key and tag, or the empty slot where they belong.
func (t *valueTable) findSlot(key uint64, tag uint32) *tableSlot {
	mask := uint64(len(t.slots) - 1)
	for index := mixHash(key); ; index++ {
		if slot := &t.slots[index&mask]; slot.number == 0 || slot.key == key && slot.tag == tag {
			return slot
		}
	}
}

// reserveSlots makes room for count insertions. A small table stays half empty, which avoids mispredicted
// branches; a large one fills to three quarters, because there memory traffic costs more.
func (t *valueTable) reserveSlots(count int) {
	needed := len(t.entries) + count
	if needed = min(2*needed, max(needed*4/3+1, maxCachedSlots)); needed > len(t.slots) {
		t.growSlots(needed)
	}
}

// reserveTotal grows the table at once to a size that it is certain to reach.
func (t *valueTable) reserveTotal(count int) {
	if count > len(t.entries) {
		t.reserveSlots(count - len(t.entries))
		t.entries = extendSlice(t.runtime, t.entries, count)[:len(t.entries)]
	}
}

// prefetchSlots loads the first slot of each key. The loads are independent of each other, so their cache misses overlap.
func (t *valueTable) prefetchSlots(keys []int64) {
	if len(t.slots) > maxCachedSlots {
		mask, sum := uint64(len(t.slots)-1), uint32(0)
		for _, key := range keys {
			sum += t.slots[mixHash(uint64(key))&mask].number
		}
		t.prefetchSum = sum
	}
}

func (t *valueTable) growSlots(minCount int) {
	previous := t.slots
	t.slots = extendSlice[tableSlot](t.runtime, nil, 1<<bits.Len(uint(max(minCount, 32)-1)))
	for _, slot := range previous {
		if slot.number != 0 {
			*t.findSlot(slot.key, slot.tag) = slot
			t.meter.Charge(30)
		}
	}
	t.memory.charge(-len(previous) * getSize[tableSlot]())
}

func (t *valueTable) insert(slot *tableSlot, key uint64, tag uint32, entry tableEntry) {
	t.entries = appendCharged(t.runtime, t.entries, entry)
	*slot = tableSlot{key, tag, uint32(len(t.entries))}
	t.meter.Charge(50)
}

// internValues sets ids[i] to the ID of getValue(i), which it calls once for each index, in order. It copies the text of a new value.
func (t *valueTable) internValues(temporary *arena, ids []uint32, getValue func(index int) value.Value) {
	values, keys := temporary.newValues(min(len(ids), internBatchSize)), temporary.newInts(min(len(ids), internBatchSize))
	for first := 0; first < len(ids); first += internBatchSize {
		count := min(len(ids)-first, internBatchSize)
		for index := range count {
			v := getValue(first + index)
			if values[index], keys[index] = v, v.Bits; v.Kind == value.String || v.Kind == value.Array {
				keys[index] = int64(maphash.String(textSeed, v.Text))
			} else if v.Kind == value.Float {
				keys[index] = v.Normalize().Bits
			}
			t.meter.Charge(30 + len(v.Text)/4)
		}
		t.reserveSlots(count)
		t.prefetchSlots(keys[:count])
		for index := range count {
			if v := &values[index]; v.Kind == value.String || v.Kind == value.Array {
				ids[first+index] = t.internText(v.Kind, v.Text, uint64(keys[index]))
			} else {
				ids[first+index] = t.internScalar(v)
			}
		}
	}
}

func (t *valueTable) internScalar(v *value.Value) uint32 {
	normal := v.Normalize()
	key, tag := uint64(normal.Bits), uint32(normal.Kind)|uint32(normal.Months)<<8
	entry := tableEntry{bits: v.Bits, months: v.Months, kind: v.Kind}
	if v.Kind == value.Float && normal.Bits == 0 {
		entry.bits = 0
	}
	slot := t.findSlot(key, tag)
	if slot.number == 0 {
		t.insert(slot, key, tag, entry)
		t.hasOtherKinds = t.hasOtherKinds || v.Kind != normal.Kind
	} else if t.hasOtherKinds && v.Kind == normal.Kind {
		t.entries[slot.number-1] = entry
	}
	return slot.number - 1
}

// internTexts is internValues for strings or arrays.
func (t *valueTable) internTexts(ids []uint32, kind value.Kind, getText func(index int) string) {
	var texts [internBatchSize]string
	var keys [internBatchSize]int64
	for first := 0; first < len(ids); first += internBatchSize {
		count := min(len(ids)-first, internBatchSize)
		for index := range count {
			texts[index] = getText(first + index)
			keys[index] = int64(maphash.String(textSeed, texts[index]))
			t.meter.Charge(30 + len(texts[index])/4)
		}
		t.reserveSlots(count)
		t.prefetchSlots(keys[:count])
		for index := range count {
			ids[first+index] = t.internText(kind, texts[index], uint64(keys[index]))
		}
	}
}

// internText resolves a collision of hashes by trying further tags.
func (t *valueTable) internText(kind value.Kind, text string, key uint64) uint32 {
	for tag := uint32(kind); ; tag += 1 << 8 {
		slot := t.findSlot(key, tag)
		if slot.number == 0 {
			t.insert(slot, key, tag, tableEntry{bits: int64(len(t.texts)), kind: kind})
			t.texts = appendCharged(t.runtime, t.texts, t.copyText(text))
		} else if t.texts[t.entries[slot.number-1].bits] != text {
			continue
		}
		return slot.number - 1
	}
}

func (t *valueTable) copyText(text string) string {
	if len(text) > len(t.textBlock) {
		size := max(len(text), min(256+16*len(t.texts), 64<<10))
		t.memory.charge(size)
		t.textBlock = make([]byte, size)
	}
	copied := t.textBlock[:copy(t.textBlock, text)]
	t.textBlock = t.textBlock[len(text):]
	return value.ViewString(copied)
}

// internInts sets ids[i] to the ID of keys[i], whose kind is Bool, Int or Time.
func (t *valueTable) internInts(ids []uint32, keys []int64, kind value.Kind) {
	for len(keys) > 0 {
		count := min(len(keys), internBatchSize)
		t.reserveSlots(count)
		t.prefetchSlots(keys[:count])
		for index, key := range keys[:count] {
			if index > 0 && key == keys[index-1] {
				ids[index] = ids[index-1]
				continue
			}
			slot := t.findSlot(uint64(key), uint32(kind))
			if slot.number == 0 {
				t.insert(slot, uint64(key), uint32(kind), tableEntry{bits: key, kind: kind})
			} else if t.hasOtherKinds {
				t.entries[slot.number-1] = tableEntry{bits: key, kind: kind}
			}
			ids[index] = slot.number - 1
		}
		t.meter.Charge(20 * count)
		ids, keys = ids[count:], keys[count:]
	}
}

// internVector returns the ID of each row's value. It hashes each used entry once.
func (t *valueTable) internVector(temporary *arena, v *vector) []uint32 {
	ids := temporary.newCodes(len(v.codes))
	if v.layout == layoutInts && isSameSlice(v.codes, identityCodes) {
		t.internInts(ids, v.ints[:len(ids)], v.kind)
		return ids
	}
	entryIDs := temporary.newCodes(v.codeLimit)
	clear(entryIDs)
	for _, code := range v.codes {
		entryIDs[code] = 1
	}
	used, usedCount := temporary.newCodes(v.codeLimit+1), 0
	for code, isUsed := range entryIDs {
		used[usedCount] = uint32(code)
		usedCount += int(isUsed)
	}
	used = used[:usedCount]
	typed := used
	for len(typed) > 0 && int(typed[len(typed)-1]) >= v.entryCount {
		typed = typed[:len(typed)-1]
	}
	switch v.layout {
	case layoutInts:
		t.internInts(ids, gather(temporary.newInts(len(typed)), v.ints, typed), v.kind)
	case layoutStrings:
		t.internTexts(ids[:len(typed)], v.kind, func(index int) string { return v.getString(typed[index]) })
	default:
		typed = nil
	}
	typedCount := len(typed)
	t.internValues(temporary, ids[typedCount:usedCount], func(index int) value.Value { return v.getEntry(used[typedCount+index]) })
	for index, code := range used {
		entryIDs[code] = ids[index]
	}
	return gather(ids, entryIDs, v.codes)
}

func packPair(first, second uint32) int64 { return int64(first)<<32 | int64(second) }

// internPairs returns the ID of each pair of IDs, in a table that holds only pairs. firsts are below firstLimit, and seconds below secondLimit.
func (t *valueTable) internPairs(temporary *arena, firsts, seconds []uint32, firstLimit, secondLimit int) []uint32 {
	if combinationCount := firstLimit * secondLimit; combinationCount < len(firsts)/4 {
		// With few possible pairs, numbering them gives a dictionary, and each is hashed once.
		pairs := &vector{layout: layoutInts, kind: value.Int, entryCount: combinationCount, codeLimit: combinationCount}
		pairs.codes, pairs.ints = temporary.newCodes(len(firsts)), temporary.newInts(combinationCount)[:0]
		for first := range uint32(firstLimit) {
			for second := range uint32(secondLimit) {
				pairs.ints = append(pairs.ints, packPair(first, second))
			}
		}
		for index, first := range firsts {
			pairs.codes[index] = first*uint32(secondLimit) + seconds[index]
		}
		return t.internVector(temporary, pairs)
	}
	ids, keys := temporary.newCodes(len(firsts)), temporary.newInts(len(firsts))
	for index, first := range firsts {
		keys[index] = packPair(first, seconds[index])
	}
	t.internInts(ids, keys, value.Int)
	return ids
}

func (t *valueTable) getPair(id uint32) (first, second uint32) {
	return uint32(t.entries[id].bits >> 32), uint32(t.entries[id].bits)
}

// findNullID returns the ID of NULL, or a number that is no ID.
func (t *valueTable) findNullID() uint32 {
	if len(t.slots) == 0 {
		return math.MaxUint32
	}
	return t.findSlot(0, uint32(value.Null)).number - 1
}
