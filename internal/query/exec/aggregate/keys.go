package aggregate

import (
	"math"
	"math/bits"
	"slices"

	"github.com/zorvane/zorvane/internal/query/exec/vector"
	"github.com/zorvane/zorvane/internal/query/value"
)

// keyTable assigns a dense group number to each combination of key values.
//
// values[i] numbers the values of key i. pairs[i] numbers the combinations of
// keys 0 to i+1, as pairs of a combination of keys 0 to i and a value of key i+1.
// With no keys there is always exactly one group.
type keyTable struct {
	values, pairs []valueTable
	// groupKinds has an element for each key if there are several.
	groupKinds []groupKinds
}

func newKeyTable(r *vector.Runtime, keyCount int) keyTable {
	tables := vector.Fill(make([]valueTable, max(2*keyCount-1, 0)), valueTable{Runtime: r})
	k := keyTable{values: tables[:keyCount], pairs: tables[keyCount:]}
	if keyCount > 1 {
		k.groupKinds = make([]groupKinds, keyCount)
	}
	return k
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
func (k *keyTable) internRows(temporary *vector.Arena, keys []*vector.Vector) []uint32 {
	if len(keys) == 0 {
		return vector.ZeroCodes[:1]
	}
	oldGroupCount := k.getGroupCount()
	groups := k.values[0].internVector(temporary, keys[0])
	for index := 1; index < len(keys); index++ {
		mark := temporary.GetMark()
		ids := k.values[index].internVector(temporary, keys[index])
		copy(groups, k.pairs[index-1].internPairs(temporary, groups, ids, k.countCombinations(index), k.values[index].getCount()))
		temporary.ReleaseTo(mark)
	}
	for index := range k.groupKinds {
		if table := &k.values[index]; table.hasOtherKinds {
			k.groupKinds[index].addRows(table.Runtime, keys[index], groups, oldGroupCount, k.getGroupCount())
		}
	}
	return groups
}

// listKeys returns a vector for each key, with a row for each of groups. Each has all values of its key as entries.
func (k *keyTable) listKeys(temporary *vector.Arena, entries []*vector.Vector, groups []uint32) []*vector.Vector {
	keys, combinations := make([]*vector.Vector, len(k.values)), groups
	for index := len(keys) - 1; index >= 0; index-- {
		table, ids := &k.values[index], combinations
		if index > 0 {
			combinations, ids = k.pairs[index-1].splitPairs(temporary, combinations)
		}
		keys[index] = table.selectEntries(temporary, entries[index], ids)
		if k.groupKinds != nil && table.hasOtherKinds && table.kinds&(1<<value.Int|1<<value.Time) != 0 {
			keys[index] = k.groupKinds[index].restoreKinds(table.Runtime, temporary, keys[index], groups)
		}
	}
	return keys
}

// visitGroups calls visit for all groups, in batches of at most MaxFrameRows. keys has a row for each of groups, and
// may have more entries than rows. What visit allocates in temporary is released.
func (k *keyTable) visitGroups(temporary *vector.Arena, visit func(keys []*vector.Vector, groups []uint32)) {
	defer temporary.ReleaseTo(temporary.GetMark())
	entries := make([]*vector.Vector, len(k.values))
	for index := range entries {
		entries[index] = k.values[index].viewEntries(temporary)
	}
	for first, count := 0, k.getGroupCount(); first < count; first += vector.MaxFrameRows {
		mark := temporary.GetMark()
		groups := vector.NewSequence(temporary, first, min(vector.MaxFrameRows, count-first))
		visit(k.listKeys(temporary, entries, groups), groups)
		temporary.ReleaseTo(mark)
	}
}

// reset removes all groups, and keeps the memory.
func (k *keyTable) reset() {
	for _, tables := range [][]valueTable{k.values, k.pairs} {
		for index := range tables {
			tables[index].reset()
		}
	}
	for index, kinds := range k.groupKinds {
		k.groupKinds[index] = vector.TruncateSlice(kinds, 0)
	}
}

// groupedRows holds rows after those with the same codes in every key were joined into one combination.
// Codes are local to a vector, and its entries may repeat, so several combinations can belong to one group.
type groupedRows struct {
	// keys, rowCounts and groups have an element for each combination. rowCounts is nil if each row is a combination.
	keys      []*vector.Vector
	rowCounts []uint32
	groups    []uint32
	// rowGroups has the group of each row, once resolveGroups was called.
	rowGroups []uint32

	// Row i has the combined code codes[i], which is below CodeLimit. Combination i has usedCodes[i].
	codes, usedCodes []uint32
	codeLimit        int
}

// combineRows sets all but the groups.
func combineRows(w *vector.Workspace, keys []*vector.Vector, rowCount int) *groupedRows {
	temporary := &w.StepArena
	rows := &groupedRows{keys: keys, codeLimit: 1}
	for _, key := range keys {
		if key.CodeLimit > 1 && vector.IsSameSlice(key.Codes, vector.IdentityCodes) || rows.codeLimit > math.MaxInt64/key.CodeLimit {
			return rows
		}
		rows.codeLimit *= key.CodeLimit
	}
	if rows.codeLimit > 2*rowCount+16 {
		return combineSparseRows(w, keys)
	}
	rows.codes = w.CombineCodes(keys, rowCount)
	rows.usedCodes, rows.rowCounts = vector.CountCodes(temporary, rows.codes, rows.codeLimit)
	w.Meter.Charge(rowCount + 2*rows.codeLimit)
	rows.keys = slices.Clone(keys)
	stride := 1
	for index, key := range keys {
		codes := rows.usedCodes
		if key.CodeLimit < rows.codeLimit {
			codes = vector.SplitCodes(temporary.NewCodes(len(codes)), codes, stride, key.CodeLimit)
		}
		rows.keys[index], stride = key.WithCodes(codes), stride*key.CodeLimit
	}
	return rows
}

// combineSparseRows is combineRows for many more possible combinations than rows. It finds equal ones in a direct-mapped cache,
// which joins the frequent ones at a fraction of the cost of a hash table.
func combineSparseRows(w *vector.Workspace, keys []*vector.Vector) *groupedRows {
	temporary := &w.StepArena
	combined := temporary.NewInts(len(keys[0].Codes))
	clear(combined)
	for _, key := range keys {
		for row, code := range key.Codes {
			combined[row] = combined[row]*int64(key.CodeLimit) + int64(code)
		}
		w.Meter.Charge(len(combined))
	}
	rows := &groupedRows{codes: temporary.NewCodes(len(combined)), keys: slices.Clone(keys)}
	const maxSlotBits = 15
	slotBits := min(bits.Len(uint(len(combined))), maxSlotBits)
	// A slot holds a combined code, which is never negative, and its number.
	slots, firstRows, count := vector.Fill(temporary.NewWeightedKeys(1<<slotBits), vector.WeightedKey{Key: -1}), temporary.NewCodes(len(combined)), int64(0)
	for row, code := range combined {
		slot := &slots[uint64(code)*0x9e3779b97f4a7c15>>(64-slotBits)]
		isNew := int64(vector.ToByte(slot.Key != code))
		number := slot.Count ^ (slot.Count^count)&-isNew
		*slot, rows.codes[row], firstRows[count] = vector.WeightedKey{Key: code, Count: number}, uint32(number), uint32(row)
		count += isNew
	}
	w.Meter.Charge(4 * len(combined))
	rows.codeLimit, firstRows = int(count), firstRows[:count]
	rows.usedCodes, rows.rowCounts = vector.CountCodes(temporary, rows.codes, rows.codeLimit)
	for index, key := range keys {
		rows.keys[index] = key.WithCodes(vector.Gather(temporary.NewCodes(len(firstRows)), key.Codes, firstRows))
		w.Meter.Charge(2 * len(combined))
	}
	return rows
}

// resolveGroups sets rowGroups. REQUIRES: groups is set.
func (r *groupedRows) resolveGroups(temporary *vector.Arena) {
	switch {
	case r.rowCounts == nil:
		r.rowGroups = r.groups
	case len(r.keys) == 0:
		r.rowGroups = vector.ZeroCodes[:len(r.codes)]
	default:
		codeGroups := temporary.NewCodes(r.codeLimit)
		for index, code := range r.usedCodes {
			codeGroups[code] = r.groups[index]
		}
		r.rowGroups = vector.TranslateCodes(temporary.NewCodes(len(r.codes)), codeGroups, r.codes)
	}
}
