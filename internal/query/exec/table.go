package exec

import (
	"hash/maphash"
	"math"
	"math/bits"
	"math/rand/v2"

	"github.com/zorvane/zorvane/internal/query/value"
)

// internBatchSize is the number of keys whose slots are prefetched together.
const internBatchSize = 256

// Hashes are seeded per process, so that stored values cannot be chosen to collide. Results never depend on the seeds.
var (
	textSeed   = maphash.MakeSeed()
	numberSeed = rand.Uint64()
	notANumber = value.NewFloat(math.NaN())
)

// tableEntry is an interned value. For a string or an array, bits is an index into texts, and months holds the hash.
type tableEntry struct {
	bits   int64
	months int32
	kind   value.Kind
}

// valueTable assigns dense IDs to values in order of first use. Equal values
// share an ID, and 1 represents 1.0 if both were seen, in whichever order.
type valueTable struct {
	*runtime
	index   hashIndex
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

func hashNumber(number int64) uint32 {
	high, low := bits.Mul64(uint64(number)^numberSeed, 0x9e3779b97f4a7c15)
	return uint32((high ^ low) * 0x9e3779b97f4a7c15 >> 32)
}

func hashText(text string) uint32 { return uint32(maphash.String(textSeed, text)) }

func hashScalar(normal value.Value) uint32 { return hashNumber(normal.Bits + int64(normal.Months)) }

func (t *valueTable) hashEntry(id uint32) uint32 {
	switch entry := &t.entries[id]; entry.kind {
	case value.String, value.Array:
		return uint32(entry.months)
	case value.Int:
		return hashNumber(entry.bits)
	default:
		return hashScalar(t.getValue(id).Normalize())
	}
}

// reserveEntries makes room for count insertions.
func (t *valueTable) reserveEntries(count int) {
	needed := len(t.entries) + count
	t.entries = extendSlice(t.runtime, t.entries, needed)[:len(t.entries)]
	if needed <= t.index.getCapacity() {
		return
	}
	t.index.reset(t.runtime, needed)
	var hashes [internBatchSize]uint32
	for first := 0; first < len(t.entries); first += internBatchSize {
		batch := hashes[:min(len(t.entries)-first, internBatchSize)]
		for offset := range batch {
			batch[offset] = t.hashEntry(uint32(first + offset))
		}
		t.index.prefetch(batch)
		for offset, hash := range batch {
			t.index.insert(hash, uint32(first+offset))
		}
		t.meter.Charge(10 * len(batch))
	}
}

// reserveTotal grows the table at once to a size that it is certain to reach.
func (t *valueTable) reserveTotal(count int) { t.reserveEntries(max(0, count-len(t.entries))) }

// addEntry requires a reservation.
func (t *valueTable) addEntry(hash uint32, entry tableEntry) uint32 {
	id := uint32(len(t.entries))
	t.entries = append(t.entries, entry)
	t.index.insert(hash, id)
	return id
}

// internValues sets ids[i] to the ID of getValue(i), which it calls once for each index, in order. It copies the text of a new value.
func (t *valueTable) internValues(temporary *arena, ids []uint32, getValue func(index int) value.Value) {
	values := temporary.newValues(min(len(ids), internBatchSize))
	for first := 0; first < len(ids); first += internBatchSize {
		// Each element holds the hash until it receives the ID.
		batch := ids[first:min(len(ids), first+internBatchSize)]
		for index := range batch {
			v := getValue(first + index)
			if values[index] = v; v.Kind == value.String || v.Kind == value.Array {
				batch[index] = hashText(v.Text)
			} else {
				batch[index] = hashScalar(v.Normalize())
			}
			t.meter.Charge(50 + len(v.Text)/4)
		}
		t.reserveEntries(len(batch))
		t.index.prefetch(batch)
		for index, hash := range batch {
			if v := &values[index]; v.Kind == value.String || v.Kind == value.Array {
				batch[index] = t.internText(v.Kind, v.Text, hash)
			} else {
				batch[index] = t.internScalar(*v, hash)
			}
		}
	}
}

func (t *valueTable) findScalar(normal value.Value, hash uint32) (id uint32, isFound bool) {
	for id := range t.index.listCandidates(hash) {
		if other := t.getValue(id).Normalize(); other.Kind == normal.Kind && other.Bits == normal.Bits && other.Months == normal.Months {
			return id, true
		}
	}
	return math.MaxUint32, false
}

func (t *valueTable) internScalar(v value.Value, hash uint32) uint32 {
	normal, entry := v.Normalize(), tableEntry{bits: v.Bits, months: v.Months, kind: v.Kind}
	if v.Kind == value.Float && normal.Bits == 0 {
		entry.bits = 0
	}
	id, isFound := t.findScalar(normal, hash)
	if !isFound {
		t.hasOtherKinds = t.hasOtherKinds || v.Kind != normal.Kind
		return t.addEntry(hash, entry)
	}
	if t.hasOtherKinds && v.Kind == normal.Kind {
		t.entries[id] = entry
	}
	return id
}

// internTexts is internValues for strings or arrays.
func (t *valueTable) internTexts(ids []uint32, kind value.Kind, getText func(index int) string) {
	var texts [internBatchSize]string
	for first := 0; first < len(ids); first += internBatchSize {
		batch := ids[first:min(len(ids), first+internBatchSize)]
		for index := range batch {
			texts[index] = getText(first + index)
			batch[index] = hashText(texts[index])
			t.meter.Charge(50 + len(texts[index])/4)
		}
		t.reserveEntries(len(batch))
		t.index.prefetch(batch)
		for index, hash := range batch {
			batch[index] = t.internText(kind, texts[index], hash)
		}
	}
}

func (t *valueTable) internText(kind value.Kind, text string, hash uint32) uint32 {
	for id := range t.index.listCandidates(hash) {
		if entry := &t.entries[id]; uint32(entry.months) == hash && entry.kind == kind && t.texts[entry.bits] == text {
			return id
		}
	}
	t.texts = appendCharged(t.runtime, t.texts, t.copyText(text))
	return t.addEntry(hash, tableEntry{bits: int64(len(t.texts) - 1), months: int32(hash), kind: kind})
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
	for ; len(keys) > 0; ids, keys = ids[min(len(keys), internBatchSize):], keys[min(len(keys), internBatchSize):] {
		batch := ids[:min(len(keys), internBatchSize)]
		for index := range batch {
			batch[index] = hashNumber(keys[index])
		}
		t.reserveEntries(len(batch))
		t.index.prefetch(batch)
		t.meter.Charge(20 * len(batch))
	nextKey:
		for index, hash := range batch {
			if t.hasOtherKinds {
				batch[index] = t.internScalar(value.Value{Kind: kind, Bits: keys[index]}, hash)
				continue
			}
			for id := range t.index.listCandidates(hash) {
				if entry := &t.entries[id]; entry.bits == keys[index] && entry.kind == kind {
					batch[index] = id
					continue nextKey
				}
			}
			batch[index] = t.addEntry(hash, tableEntry{bits: keys[index], kind: kind})
		}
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
	t.reserveEntries(1)
	id, _ := t.findScalar(value.Value{}, hashScalar(value.Value{}))
	return id
}
