package exec

import (
	"hash/maphash"
	"math"
	"math/bits"
	"math/rand/v2"

	"github.com/zorvane/zorvane/internal/query/value"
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

// reserveSlots keeps the table at most half full after count more insertions.
func (t *valueTable) reserveSlots(count int) {
	if 2*(len(t.entries)+count) > len(t.slots) {
		t.growSlots(2 * (len(t.entries) + count))
	}
}

func (t *valueTable) growSlots(minCount int) {
	previous := t.slots
	t.slots = extendSlice[tableSlot](&t.memory, nil, 1<<bits.Len(uint(max(minCount, 32)-1)))
	for _, slot := range previous {
		if slot.number != 0 {
			*t.findSlot(slot.key, slot.tag) = slot
			t.meter.Charge(30)
		}
	}
	t.memory.charge(-len(previous) * getSize[tableSlot]())
}

func (t *valueTable) insert(slot *tableSlot, key uint64, tag uint32, entry tableEntry) {
	t.entries = appendCharged(&t.memory, t.entries, entry)
	*slot = tableSlot{key, tag, uint32(len(t.entries))}
	t.meter.Charge(50)
}

// intern returns the ID of v. It copies the text of a new value.
func (t *valueTable) intern(v value.Value) uint32 {
	t.reserveSlots(1)
	if v.Kind == value.String || v.Kind == value.Array {
		return t.internText(v)
	}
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

// internText resolves a collision of hashes by trying further tags.
func (t *valueTable) internText(v value.Value) uint32 {
	key := maphash.String(textSeed, v.Text)
	t.meter.Charge(20 + len(v.Text)/4)
	for tag := uint32(v.Kind); ; tag += 1 << 8 {
		slot := t.findSlot(key, tag)
		if slot.number == 0 {
			t.insert(slot, key, tag, tableEntry{bits: int64(len(t.texts)), kind: v.Kind})
			t.texts = appendCharged(&t.memory, t.texts, t.copyText(v.Text))
		} else if t.texts[t.entries[slot.number-1].bits] != v.Text {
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
	const batchSize = 256
	for len(keys) > 0 {
		count := min(len(keys), batchSize)
		t.reserveSlots(count)
		for index, key := range keys[:count] {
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
	if v.layout == layoutInts {
		typed := used
		for len(typed) > 0 && int(typed[len(typed)-1]) >= v.entryCount {
			typed = typed[:len(typed)-1]
		}
		t.internInts(ids, gather(temporary.newInts(len(typed)), v.ints, typed), v.kind)
		for index, code := range typed {
			entryIDs[code] = ids[index]
		}
		used = used[len(typed):]
	}
	for _, code := range used {
		entryIDs[code] = t.intern(v.getEntry(code))
		t.meter.Charge(20)
	}
	return gather(ids, entryIDs, v.codes)
}

func packPair(first, second uint32) int64 { return int64(first)<<32 | int64(second) }

// internPairs returns the ID of each pair of IDs, in a table that holds only pairs.
func (t *valueTable) internPairs(temporary *arena, firsts, seconds []uint32) []uint32 {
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

func (t *valueTable) encodeValues(out *encoder) {
	out.writeCount(len(t.entries))
	for id := range uint32(len(t.entries)) {
		out.writeValue(t.getValue(id))
	}
}

// mergeValues interns the output of encodeValues, and returns the new ID for each encoded ID.
func (t *valueTable) mergeValues(in *decoder) []uint32 {
	ids := in.temporary.newCodes(in.readCount())
	for index := range ids {
		ids[index] = t.intern(in.readValue())
	}
	return ids
}

func (t *valueTable) encodePairs(out *encoder) {
	out.writeCount(len(t.entries))
	for id := range uint32(len(t.entries)) {
		first, second := t.getPair(id)
		out.writeCount(int(first))
		out.writeCount(int(second))
	}
}

// mergePairs is mergeValues for pairs, whose halves it translates by firstIDs and secondIDs.
func (t *valueTable) mergePairs(in *decoder, firstIDs, secondIDs []uint32) []uint32 {
	keys := in.temporary.newInts(in.readCount())
	for index := range keys {
		keys[index] = packPair(firstIDs[in.readIndex(len(firstIDs))], secondIDs[in.readIndex(len(secondIDs))])
	}
	ids := in.temporary.newCodes(len(keys))
	t.internInts(ids, keys, value.Int)
	return ids
}
