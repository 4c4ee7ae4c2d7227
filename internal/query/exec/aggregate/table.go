package aggregate

import (
	"math"
	"math/bits"
	"math/rand/v2"

	"github.com/zorvane/zorvane/internal/query/exec/vector"
	"github.com/zorvane/zorvane/internal/query/value"
)

// internBatchSize is the number of keys whose slots are prefetched together.
const internBatchSize = 256

// Hashes are seeded per process, so that stored values cannot be chosen to collide. Results never depend on the seeds.
var (
	numberSeed = rand.Uint64()
)

// tableEntry is an interned value. For a string or an array, bits is the pair of its bounds in text, and months holds the hash.
type tableEntry struct {
	bits   int64
	months int32
	kind   value.Kind
}

// valueTable assigns dense IDs to values in order of first use. Equal values
// share an ID, and 1 represents 1.0 if both were seen, in whichever order.
type valueTable struct {
	*vector.Runtime
	index   hashIndex
	entries []tableEntry
	// text holds the strings and arrays in the order of their IDs.
	text []byte
	// kinds has bit k set if an entry has or had kind k.
	kinds uint
	// hasOtherKinds is set once a whole Float or a Date was interned, which an equal Int or Time must replace.
	hasOtherKinds bool
}

// reset removes all values. It keeps the memory, and sizes the index for as many values again.
func (t *valueTable) reset() {
	if len(t.entries) > 0 {
		t.index.reset(t.Runtime, len(t.entries)+len(t.entries)/8+internBatchSize)
		t.entries, t.text, t.kinds, t.hasOtherKinds = t.entries[:0], t.text[:0], 0, false
	}
}

func (t *valueTable) getText(entry *tableEntry) string {
	return value.ViewString(t.text[uint32(entry.bits>>32):uint32(entry.bits)])
}

func (t *valueTable) getCount() int { return len(t.entries) }

func (t *valueTable) getValue(id uint32) value.Value {
	switch entry := &t.entries[id]; entry.kind {
	case value.String, value.Array:
		return value.Value{Kind: entry.kind, Text: t.getText(entry)}
	default:
		return value.Value{Kind: entry.kind, Months: entry.months, Bits: entry.bits}
	}
}

func hashNumber(number int64) uint32 {
	high, low := bits.Mul64(uint64(number)^numberSeed, 0x9e3779b97f4a7c15)
	return uint32((high ^ low) * 0x9e3779b97f4a7c15 >> 32)
}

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
	t.entries = vector.ExtendSlice(t.Runtime, t.entries, needed)[:len(t.entries)]
	if needed <= t.index.getCapacity() {
		return
	}
	// The index grows threefold, since all IDs are inserted again.
	t.index.reset(t.Runtime, max(needed, 3*t.index.getCapacity()))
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
		t.Meter.Charge(10 * len(batch))
	}
}

// addEntry requires a reservation.
func (t *valueTable) addEntry(hash uint32, entry tableEntry) uint32 {
	id := uint32(len(t.entries))
	t.entries, t.kinds = append(t.entries, entry), t.kinds|1<<(entry.kind&15)
	t.index.insert(hash, id)
	return id
}

// internValues sets ids[i] to the ID of getValue(i), which it calls once for each index, in order. It copies the text of a new value.
func (t *valueTable) internValues(temporary *vector.Arena, ids []uint32, getValue func(index int) value.Value) {
	values := temporary.NewValues(min(len(ids), internBatchSize))
	for first := 0; first < len(ids); first += internBatchSize {
		// Each element holds the hash until it receives the ID.
		batch := ids[first:min(len(ids), first+internBatchSize)]
		for index := range batch {
			v := getValue(first + index)
			if values[index] = v; v.Kind == value.String || v.Kind == value.Array {
				batch[index] = vector.HashText(v.Text)
			} else {
				batch[index] = hashScalar(v.Normalize())
			}
			t.Meter.Charge(50 + len(v.Text)/4)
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
	if t.hasOtherKinds = t.hasOtherKinds || v.Kind != normal.Kind; !isFound {
		return t.addEntry(hash, entry)
	}
	if t.hasOtherKinds && v.Kind == normal.Kind {
		t.entries[id], t.kinds = entry, t.kinds|1<<entry.kind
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
			batch[index] = vector.HashText(texts[index])
			t.Meter.Charge(50 + len(texts[index])/4)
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
		if entry := &t.entries[id]; uint32(entry.months) == hash && entry.kind == kind && t.getText(entry) == text {
			return id
		}
	}
	start, end := len(t.text), len(t.text)+len(text)
	if end > math.MaxUint32 {
		vector.AbortOnError(vector.NewTextLimitError("the values of one key"))
	} else if end > cap(t.text) {
		t.text = vector.ExtendSlice(t.Runtime, t.text, end)[:start]
	}
	t.text = append(t.text, text...)
	return t.addEntry(hash, tableEntry{bits: packPair(uint32(start), uint32(end)), months: int32(hash), kind: kind})
}

// internInts sets ids[i] to the ID of keys[i], whose kind is Bool, Int or Time. It searches and inserts in one pass over the buckets.
func (t *valueTable) internInts(ids []uint32, keys []int64, kind value.Kind) {
	for ; len(keys) > 0; ids, keys = ids[min(len(keys), internBatchSize):], keys[min(len(keys), internBatchSize):] {
		batch := ids[:min(len(keys), internBatchSize)]
		for index := range batch {
			batch[index] = hashNumber(keys[index])
		}
		t.reserveEntries(len(batch))
		t.index.prefetch(batch)
		t.Meter.Charge(20 * len(batch))
		if t.hasOtherKinds {
			for index, hash := range batch {
				batch[index] = t.internScalar(value.Value{Kind: kind, Bits: keys[index]}, hash)
			}
			continue
		}
		entries := t.entries
	nextKey:
		for index, hash := range batch {
			key := keys[index]
			for position := t.index.findBucket(hash); ; position = t.index.findNextBucket(position) {
				b := &t.index.buckets[position]
				for matches := b.matchTag(hash); matches != 0; matches &= matches - 1 {
					if id := b.getID(matches); entries[id].bits == key && entries[id].kind == kind {
						batch[index] = id
						continue nextKey
					}
				}
				if !b.isFull() {
					batch[index], entries = uint32(len(entries)), append(entries, tableEntry{bits: key, kind: kind})
					b.add(hash, batch[index])
					continue nextKey
				}
			}
		}
		t.entries, t.kinds = entries, t.kinds|1<<kind
	}
}

// internVector returns the ID of each row's value. It hashes each used entry once.
func (t *valueTable) internVector(temporary *vector.Arena, v *vector.Vector) []uint32 {
	ids := temporary.NewCodes(len(v.Codes))
	hasRowEntries := vector.IsSameSlice(v.Codes, vector.IdentityCodes) && len(ids) <= v.EntryCount
	if hasRowEntries && v.Layout == vector.LayoutInts {
		t.internInts(ids, v.Ints[:len(ids)], v.Kind)
		return ids
	}
	used := v.Codes
	if !hasRowEntries {
		used, _ = vector.CountCodes(temporary, v.Codes, v.CodeLimit)
	}
	typed := used
	for len(typed) > 0 && int(typed[len(typed)-1]) >= v.EntryCount {
		typed = typed[:len(typed)-1]
	}
	switch v.Layout {
	case vector.LayoutInts:
		t.internInts(ids, vector.Gather(temporary.NewInts(len(typed)), v.Ints, typed), v.Kind)
	case vector.LayoutStrings:
		t.internTexts(ids[:len(typed)], v.Kind, func(index int) string { return v.GetString(typed[index]) })
	default:
		typed = nil
	}
	typedCount := len(typed)
	t.internValues(temporary, ids[typedCount:len(used)], func(index int) value.Value { return v.GetEntry(used[typedCount+index]) })
	if hasRowEntries {
		return ids
	}
	entryIDs := temporary.NewCodes(v.CodeLimit)
	for index, code := range used {
		entryIDs[code] = ids[index]
	}
	return vector.Gather(ids, entryIDs, v.Codes)
}

func packPair(first, second uint32) int64 { return int64(first)<<32 | int64(second) }

// internPairs returns the ID of each pair of IDs, in a table that holds only pairs. firsts are below firstLimit, and seconds below secondLimit.
func (t *valueTable) internPairs(temporary *vector.Arena, firsts, seconds []uint32, firstLimit, secondLimit int) []uint32 {
	if combinationCount := firstLimit * secondLimit; combinationCount < len(firsts)/4 {
		// With few possible pairs, numbering them gives a dictionary, and each is hashed once.
		pairs := vector.NewIntVector(value.Int, temporary.NewInts(combinationCount), temporary.NewCodes(len(firsts)))
		for first := range firstLimit {
			for second := range secondLimit {
				pairs.Ints[first*secondLimit+second] = packPair(uint32(first), uint32(second))
			}
		}
		for index, first := range firsts {
			pairs.Codes[index] = first*uint32(secondLimit) + seconds[index]
		}
		return t.internVector(temporary, pairs)
	}
	ids, keys := temporary.NewCodes(len(firsts)), temporary.NewInts(len(firsts))
	for index, first := range firsts {
		keys[index] = packPair(first, seconds[index])
	}
	t.internInts(ids, keys, value.Int)
	return ids
}

// splitPairs inverts internPairs.
func (t *valueTable) splitPairs(temporary *vector.Arena, ids []uint32) (firsts, seconds []uint32) {
	firsts, seconds = temporary.NewCodes(len(ids)), temporary.NewCodes(len(ids))
	for index, id := range ids {
		firsts[index], seconds[index] = uint32(t.entries[id].bits>>32), uint32(t.entries[id].bits)
	}
	t.Meter.Charge(2 * len(ids))
	return firsts, seconds
}

// viewEntries returns a vector without rows whose entries are the table's, and which is valid until the table changes.
// It has a typed layout if all values but NULL allow one.
func (t *valueTable) viewEntries(temporary *vector.Arena) *vector.Vector {
	count, kinds := len(t.entries), t.kinds&^(1<<value.Null)
	v := &vector.Vector{Kind: value.Kind(bits.TrailingZeros(kinds)), EntryCount: count, CodeLimit: count + 1}
	switch kinds {
	case 1 << value.Bool, 1 << value.Int, 1 << value.Time:
		v.Layout, v.Ints = vector.LayoutInts, temporary.NewInts(count)
		for id := range v.Ints {
			v.Ints[id] = t.entries[id].bits
		}
	case 1 << value.Float:
		v.Layout, v.Floats = vector.LayoutFloats, temporary.NewFloats(count)
		for id := range v.Floats {
			v.Floats[id] = math.Float64frombits(uint64(t.entries[id].bits))
		}
	case 1 << value.String, 1 << value.Array:
		v.Layout, v.Text, v.Offsets = vector.LayoutStrings, t.text, temporary.NewCodes(count+1)
		v.Offsets[0] = 0
		for id, entry := range t.entries {
			v.Offsets[id+1] = max(v.Offsets[id], uint32(entry.bits))
		}
	default:
		v.Kind, v.Boxed = value.Null, temporary.NewValues(count)
		for id := range v.Boxed {
			v.Boxed[id] = t.getValue(uint32(id))
			t.Meter.Charge(5)
		}
	}
	t.Meter.Charge(2 * count)
	return v
}

// selectEntries returns the result of viewEntries with a row for each of ids.
func (t *valueTable) selectEntries(temporary *vector.Arena, entries *vector.Vector, ids []uint32) *vector.Vector {
	if t.kinds&(1<<value.Null) == 0 {
		return entries.WithCodes(ids)
	}
	nullID, _ := t.findScalar(value.Value{}, hashScalar(value.Value{}))
	codes := temporary.NewCodes(len(ids))
	for index, id := range ids {
		if codes[index] = id; id == nullID {
			codes[index] = uint32(entries.EntryCount)
		}
	}
	return entries.WithCodes(codes)
}
