package exec

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/zorvane/zorvane/internal/query/value"
)

// getPrefix returns the first 8 bytes of a sort key as a number with the same order.
func getPrefix(key []byte) int64 { return int64(binary.BigEndian.Uint64(key) ^ 1<<63) }

// getSortPrefix is getPrefix of the sort key of v.
func getSortPrefix(v value.Value, order value.SortOrder) int64 {
	return int64(v.GetSortPrefix(order) ^ 1<<63)
}

// selectCandidates narrows f to the rows that can be in the result, and returns the sort key of each, without the hash.
// Each step costs more per row than the one before, and leaves fewer rows.
func (c *rowCollector) selectCandidates(f *frame) [][]byte {
	keepCount := c.retainedCount
	if len(c.plan.Order) > 0 {
		keepCount = c.selectByPrefix(f)
	}
	if c.threshold != nil && len(f.selection) > 0 {
		c.resolveThresholdTies(f)
	}
	if len(f.selection) == 0 {
		return nil
	}
	return c.selectByKey(f, keepCount)
}

// computePrefixes returns the sort prefix of each code of column.
func computePrefixes(r *runtime, temporary *arena, column *vector, order value.SortOrder) []int64 {
	prefixes := temporary.newInts(column.codeLimit)
	typedCount := column.entryCount
	// flip applies the direction and getSortPrefix's change of sign.
	flip := uint64(1<<63) ^ -uint64(toByte(order.Descending))
	switch {
	case column.layout == layoutInts && column.kind == value.Int:
		for code, number := range column.ints {
			prefixes[code] = int64(value.GetNumberPrefix(float64(number)) ^ flip)
		}
	case column.layout == layoutInts && column.kind == value.Time:
		for code, time := range column.ints {
			prefixes[code] = int64(value.GetTimePrefix(time) ^ flip)
		}
	case column.layout == layoutFloats:
		for code, number := range column.floats {
			prefixes[code] = int64(value.GetNumberPrefix(number) ^ flip)
		}
	case column.layout == layoutStrings:
		for code := range typedCount {
			prefixes[code] = int64(value.GetTextPrefix(column.kind, column.text[column.offsets[code]:column.offsets[code+1]]) ^ flip)
		}
	default:
		typedCount = 0
	}
	r.meter.Charge(3 * typedCount)
	for code := typedCount; code < len(prefixes); code++ {
		prefixes[code] = getSortPrefix(column.getEntry(uint32(code)), order)
		r.meter.Charge(10)
	}
	return prefixes
}

// selectByPrefix drops most rows by the first 8 bytes of their first sort key. It
// returns how many leading rows can be needed, counting those that the cursor may skip.
func (c *rowCollector) selectByPrefix(f *frame) int64 {
	defer f.stepArena.releaseTo(f.stepArena.getMark())
	column := f.evaluate(c.plan.Order[0].Expression).requireSuccess()
	prefixes := computePrefixes(c.runtime, &f.stepArena, column, c.plan.Order[0].SortOrder)
	keepCount, limit := c.retainedCount, c.plan.SortBound
	if c.plan.Distinct {
		keepCount = maxFrameRows
	} else if c.plan.Cursor != nil {
		cursorPrefix := getPrefix(c.plan.Cursor.SortKey)
		for _, code := range column.codes {
			keepCount += int64(toByte(prefixes[code] <= cursorPrefix))
		}
	}
	if c.threshold != nil {
		limit = min(limit, getPrefix(c.threshold))
	}
	if int64(len(column.codes)) > keepCount {
		// The limit tightens whenever the buffer is full, so with a small keepCount most rows take one comparison.
		candidates := f.stepArena.newWeightedKeys(min(len(column.codes), 4*int(keepCount)+256))[:0]
		for _, code := range column.codes {
			if prefix := prefixes[code]; prefix < limit {
				if candidates = append(candidates, weightedKey{prefix, 1}); len(candidates) == cap(candidates) {
					limit = selectKey(&c.meter, candidates, keepCount-1)
					length, _ := partitionKeys(&c.meter, candidates, limit)
					candidates = candidates[:length]
				}
			}
		}
		if int64(len(candidates)) >= keepCount {
			limit = selectKey(&c.meter, candidates, keepCount-1)
		}
	}
	positions, count := f.stepArena.newCodes(len(column.codes)), 0
	for position, code := range column.codes {
		positions[count] = uint32(position)
		count += int(toByte(prefixes[code] <= limit))
	}
	c.meter.Charge(3 * len(positions))
	f.keepRows(positions[:count])
	return keepCount
}

// resolveThresholdTies drops the rows after the threshold, one sort key at a time. It spares the many rows
// that tie with the threshold in the first key, as those of ORDER BY count(*) do, the encoding of all their keys.
func (c *rowCollector) resolveThresholdTies(f *frame) {
	defer f.stepArena.releaseTo(f.stepArena.getMark())
	isKept, tied := fill(f.stepArena.newBytes(len(f.selection)), 1), f.stepArena.newCodes(len(f.selection))
	copy(tied, identityCodes)
	for index, rest := 0, c.threshold; index < len(c.plan.Order) && len(tied) > 0; index++ {
		key := c.plan.Order[index]
		column, boundPrefix, stillTied := f.evaluate(key.Expression).requireSuccess(), getPrefix(rest), tied[:0]
		prefixes := computePrefixes(c.runtime, &f.stepArena, column, key.SortOrder)
		// tiedValue equals the threshold's value, whose key has tiedSize bytes.
		var tiedValue value.Value
		tiedSize := 0
		for _, position := range tied {
			code := column.codes[position]
			order := int(toByte(prefixes[code] > boundPrefix)) - int(toByte(prefixes[code] < boundPrefix))
			if order == 0 && (tiedSize == 0 || !column.hasEntry(code, &tiedValue)) {
				// No key is a prefix of another, so the threshold's later keys cannot affect the order.
				f.text = column.getEntry(code).AppendSortKey(f.text[:0], key.SortOrder)
				if order = c.compareKeys(f.text, rest[:min(len(rest), len(f.text))]); order == 0 {
					tiedValue, tiedSize = column.getEntry(code), len(f.text)
				}
			}
			if isKept[position] = toByte(order <= 0); order == 0 {
				stillTied = append(stillTied, position)
			}
		}
		c.meter.Charge(5 * len(tied))
		if tied, rest = stillTied, rest[tiedSize:]; len(rest) < rowHashSize {
			abortOnError(ErrMalformedPartial)
		}
	}
	positions, count := f.stepArena.newCodes(len(isKept)), 0
	for position, flag := range isKept {
		positions[count] = uint32(position)
		count += int(flag)
	}
	f.keepRows(positions[:count])
}

// selectByKey keeps the first keepCount rows and their ties, and returns the sort key of each, without the hash.
func (c *rowCollector) selectByKey(f *frame, keepCount int64) [][]byte {
	columns := make([]*vector, len(c.plan.Order))
	for index, key := range c.plan.Order {
		columns[index] = f.evaluate(key.Expression).requireSuccess()
	}
	keys := make([][]byte, len(f.selection))
	f.stepArena.charge(2 * len(keys) * getSize[[]byte]())
	for position := range keys {
		prefetchRows(c.runtime, columns, position)
		f.text = f.text[:0]
		for index, column := range columns {
			size := len(f.text)
			f.text = column.getRow(position).AppendSortKey(f.text, c.plan.Order[index].SortOrder)
			f.stepArena.charge(len(f.text) - size)
		}
		f.stepArena.charge(-len(f.text))
		keys[position] = append(f.stepArena.newBytes(len(f.text))[:0], f.text...)
		c.meter.Charge(30*len(columns) + len(f.text))
	}
	if int64(len(keys)) <= keepCount || c.plan.Distinct {
		return keys
	}
	limit := selectNth(slices.Clone(keys), int(keepCount-1), c.compareKeys)
	positions, kept := f.stepArena.newCodes(len(keys))[:0], keys[:0]
	for position, key := range keys {
		if bytes.Compare(key, limit) <= 0 {
			positions, kept = append(positions, uint32(position)), append(kept, key)
		}
	}
	f.keepRows(positions)
	return kept
}
