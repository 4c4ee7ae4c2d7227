package exec

import (
	"math"
	"math/bits"
	"slices"
)

// keyTable assigns a dense group number to each combination of key values.
//
// values[i] numbers the values of key i. pairs[i] numbers the combinations of
// keys 0 to i+1, as pairs of a combination of keys 0 to i and a value of key i+1.
// With no keys there is always exactly one group.
type keyTable struct {
	values, pairs []valueTable
}

func newKeyTable(r *runtime, keyCount int) keyTable {
	tables := fill(make([]valueTable, max(2*keyCount-1, 0)), valueTable{runtime: r})
	return keyTable{values: tables[:keyCount], pairs: tables[keyCount:]}
}

func (k *keyTable) getGroupCount() int { return k.countCombinations(len(k.values)) }

// countCombinations returns the number of combinations of the first keyCount keys.
func (k *keyTable) countCombinations(keyCount int) int {
	switch keyCount {
	case 0:
		return 1
	case 1:
		return k.values[0].getCount()
	}
	return k.pairs[keyCount-2].getCount()
}

// internRows returns the group of each row of keys. Without keys there is one row.
func (k *keyTable) internRows(temporary *arena, keys []*vector) []uint32 {
	if len(keys) == 0 {
		return zeroCodes[:1]
	}
	groups := k.values[0].internVector(temporary, keys[0])
	for index := 1; index < len(keys); index++ {
		mark := temporary.getMark()
		ids := k.values[index].internVector(temporary, keys[index])
		copy(groups, k.pairs[index-1].internPairs(temporary, groups, ids, k.countCombinations(index), k.values[index].getCount()))
		temporary.releaseTo(mark)
	}
	return groups
}

// listKeys returns a vector for each key, with a row for each of groups. Each has all values of its key as entries.
func (k *keyTable) listKeys(temporary *arena, entries []*vector, groups []uint32) []*vector {
	keys := make([]*vector, len(k.values))
	for index := len(keys) - 1; index >= 0; index-- {
		ids := groups
		if index > 0 {
			groups, ids = k.pairs[index-1].splitPairs(temporary, groups)
		}
		keys[index] = k.values[index].selectEntries(temporary, entries[index], ids)
	}
	return keys
}

// visitGroups calls visit for all groups, in batches of at most maxFrameRows. keys has a row for each of groups, and
// may have more entries than rows. What visit allocates in temporary is released.
func (k *keyTable) visitGroups(temporary *arena, visit func(keys []*vector, groups []uint32)) {
	defer temporary.releaseTo(temporary.getMark())
	entries := make([]*vector, len(k.values))
	for index := range entries {
		entries[index] = k.values[index].viewEntries(temporary)
	}
	for first, count := 0, k.getGroupCount(); first < count; first += maxFrameRows {
		mark := temporary.getMark()
		groups := newSequence(temporary, first, min(maxFrameRows, count-first))
		visit(k.listKeys(temporary, entries, groups), groups)
		temporary.releaseTo(mark)
	}
}

// reset removes all groups, and keeps the memory.
func (k *keyTable) reset() {
	for _, tables := range [][]valueTable{k.values, k.pairs} {
		for index := range tables {
			tables[index].reset()
		}
	}
}

// groupedRows holds rows after those with the same codes in every key were joined into one combination.
// Codes are local to a vector, and its entries may repeat, so several combinations can belong to one group.
type groupedRows struct {
	// keys, rowCounts and groups have an element for each combination. rowCounts is nil if each row is a combination.
	keys      []*vector
	rowCounts []uint32
	groups    []uint32
	// rowGroups has the group of each row, once resolveGroups was called.
	rowGroups []uint32

	// Row i has the combined code codes[i], which is below codeLimit. Combination i has usedCodes[i].
	codes, usedCodes []uint32
	codeLimit        int
}

// combineRows sets all but the groups.
func (w *workspace) combineRows(keys []*vector, rowCount int) *groupedRows {
	temporary := &w.stepArena
	rows := &groupedRows{keys: keys, codeLimit: 1}
	for _, key := range keys {
		if key.codeLimit > 1 && isSameSlice(key.codes, identityCodes) || rows.codeLimit > math.MaxInt64/key.codeLimit {
			return rows
		}
		rows.codeLimit *= key.codeLimit
	}
	if rows.codeLimit > 2*rowCount+16 {
		return w.combineSparseRows(keys)
	}
	rows.codes = w.combineCodes(keys, rowCount)
	rows.usedCodes, rows.rowCounts = countCodes(temporary, rows.codes, rows.codeLimit)
	w.meter.Charge(rowCount + 2*rows.codeLimit)
	rows.keys = slices.Clone(keys)
	stride := 1
	for index, key := range keys {
		codes := rows.usedCodes
		if key.codeLimit < rows.codeLimit {
			codes = splitCodes(temporary.newCodes(len(codes)), codes, stride, key.codeLimit)
		}
		rows.keys[index], stride = key.withCodes(codes), stride*key.codeLimit
	}
	return rows
}

// combineSparseRows is combineRows for many more possible combinations than rows. It finds equal ones in a direct-mapped cache,
// which joins the frequent ones at a fraction of the cost of a hash table.
func (w *workspace) combineSparseRows(keys []*vector) *groupedRows {
	temporary := &w.stepArena
	combined := temporary.newInts(len(keys[0].codes))
	clear(combined)
	for _, key := range keys {
		for row, code := range key.codes {
			combined[row] = combined[row]*int64(key.codeLimit) + int64(code)
		}
		w.meter.Charge(len(combined))
	}
	rows := &groupedRows{codes: temporary.newCodes(len(combined)), keys: slices.Clone(keys)}
	const maxSlotBits = 15
	slotBits := min(bits.Len(uint(len(combined))), maxSlotBits)
	// A slot holds a combined code, which is never negative, and its number.
	slots, firstRows, count := fill(temporary.newWeightedKeys(1<<slotBits), weightedKey{key: -1}), temporary.newCodes(len(combined)), int64(0)
	for row, code := range combined {
		slot := &slots[uint64(code)*0x9e3779b97f4a7c15>>(64-slotBits)]
		isNew := int64(toByte(slot.key != code))
		number := slot.count ^ (slot.count^count)&-isNew
		*slot, rows.codes[row], firstRows[count] = weightedKey{code, number}, uint32(number), uint32(row)
		count += isNew
	}
	w.meter.Charge(4 * len(combined))
	rows.codeLimit, firstRows = int(count), firstRows[:count]
	rows.usedCodes, rows.rowCounts = countCodes(temporary, rows.codes, rows.codeLimit)
	for index, key := range keys {
		rows.keys[index] = key.withCodes(gather(temporary.newCodes(len(firstRows)), key.codes, firstRows))
		w.meter.Charge(2 * len(combined))
	}
	return rows
}

// resolveGroups sets rowGroups. REQUIRES: groups is set.
func (r *groupedRows) resolveGroups(temporary *arena) {
	switch {
	case r.rowCounts == nil:
		r.rowGroups = r.groups
	case len(r.keys) == 0:
		r.rowGroups = zeroCodes[:len(r.codes)]
	default:
		codeGroups := temporary.newCodes(r.codeLimit)
		for index, code := range r.usedCodes {
			codeGroups[code] = r.groups[index]
		}
		r.rowGroups = gather(temporary.newCodes(len(r.codes)), codeGroups, r.codes)
	}
}

// combineCodes returns one code for each row: the codes of vectors as the digits of a mixed-radix number, the lowest first.
func (w *workspace) combineCodes(vectors []*vector, rowCount int) []uint32 {
	combined, stride := zeroCodes[:rowCount], uint32(1)
	var buffer []uint32
	for _, v := range vectors {
		switch {
		case v.codeLimit == 1:
		case stride == 1:
			combined = v.codes
		default:
			if buffer == nil {
				buffer = w.stepArena.newCodes(rowCount)
			}
			sums, addends := buffer[:len(v.codes)], combined[:len(v.codes)]
			for row, code := range v.codes {
				sums[row] = addends[row] + code*stride
			}
			combined = buffer
			w.meter.Charge(rowCount)
		}
		stride *= uint32(v.codeLimit)
	}
	return combined
}

// splitCodes inverts combineCodes for the vector whose digit has the given stride. It returns codes.
func splitCodes(codes, combined []uint32, stride, codeLimit int) []uint32 {
	for index, code := range combined {
		codes[index] = code / uint32(stride) % uint32(codeLimit)
	}
	return codes
}

// countCodes returns the distinct codes, ascending, and the number of occurrences of each.
func countCodes(temporary *arena, codes []uint32, codeLimit int) (usedCodes, counts []uint32) {
	counts = temporary.newCodes(codeLimit)
	clear(counts)
	const maxInterleavedLimit = 1024
	if codeLimit == 1 {
		counts[0], codes = uint32(len(codes)), nil
	} else if codeLimit <= maxInterleavedLimit && len(codes) > 16*codeLimit {
		// Consecutive increments of one counter wait for each other, so each code gets four.
		lanes := temporary.newCodes(4 * codeLimit)
		for clear(lanes); len(codes) >= 4; codes = codes[4:] {
			lanes[4*codes[0]]++
			lanes[4*codes[1]+1]++
			lanes[4*codes[2]+2]++
			lanes[4*codes[3]+3]++
		}
		for index, count := range lanes {
			counts[index/4] += count
		}
	}
	for _, code := range codes {
		counts[code]++
	}
	usedCodes, usedCount := temporary.newCodes(codeLimit), 0
	for code, count := range counts {
		usedCodes[usedCount], counts[usedCount] = uint32(code), count
		usedCount += int(toByte(count != 0))
	}
	return usedCodes[:usedCount], counts[:usedCount]
}
