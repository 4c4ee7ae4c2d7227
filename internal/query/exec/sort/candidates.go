package sort

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/zorvane/zorvane/internal/query/exec/codec"
	"github.com/zorvane/zorvane/internal/query/exec/vector"
	"github.com/zorvane/zorvane/internal/query/value"
)

// getPrefix returns the first 8 bytes of a sort key as a number with the same order.
func getPrefix(key []byte) int64 { return int64(binary.BigEndian.Uint64(key) ^ 1<<63) }

// GetSortPrefix is getPrefix of the sort key of v.
func GetSortPrefix(v value.Value, order value.SortOrder) int64 {
	return int64(v.GetSortPrefix(order) ^ 1<<63)
}

// selectCandidates narrows f to the rows that can be in the result, and returns the sort key of each, without the hash.
// Each step costs more per row than the one before, and leaves fewer rows.
func (c *RowCollector) selectCandidates(f *vector.Frame) [][]byte {
	if len(c.plan.Order) > 0 {
		c.selectByPrefix(f)
	}
	if c.threshold != nil && len(f.Selection) > 0 {
		c.resolveThresholdTies(f)
	}
	if len(f.Selection) == 0 {
		return nil
	}
	return c.selectByKey(f)
}

// ComputePrefixes returns the sort prefix of each code of column.
func ComputePrefixes(r *vector.Runtime, temporary *vector.Arena, column *vector.Vector, order value.SortOrder) []int64 {
	prefixes := temporary.NewInts(column.CodeLimit)
	typedCount := column.EntryCount
	// flip applies the direction and GetSortPrefix's change of sign.
	flip := uint64(1<<63) ^ -uint64(vector.ToByte(order.Descending))
	switch {
	case column.Layout == vector.LayoutInts && column.Kind == value.Int:
		for code, number := range column.Ints {
			prefixes[code] = int64(value.GetNumberPrefix(float64(number)) ^ flip)
		}
	case column.Layout == vector.LayoutInts && column.Kind == value.Time:
		for code, time := range column.Ints {
			prefixes[code] = int64(value.GetTimePrefix(time) ^ flip)
		}
	case column.Layout == vector.LayoutFloats:
		for code, number := range column.Floats {
			prefixes[code] = int64(value.GetNumberPrefix(number) ^ flip)
		}
	case column.Layout == vector.LayoutStrings && column.Kind == value.String:
		for code := range typedCount {
			prefixes[code] = int64(value.GetStringPrefix(column.Text[column.Offsets[code]:column.Offsets[code+1]], order) ^ 1<<63)
		}
	default:
		typedCount = 0
	}
	r.Meter.Charge(3 * typedCount)
	for code := typedCount; code < len(prefixes); code++ {
		prefixes[code] = GetSortPrefix(column.GetEntry(uint32(code)), order)
		r.Meter.Charge(10)
	}
	return prefixes
}

// selectByPrefix drops most rows by the first 8 bytes of their first sort key.
func (c *RowCollector) selectByPrefix(f *vector.Frame) {
	defer f.StepArena.ReleaseTo(f.StepArena.GetMark())
	column := f.Evaluate(c.plan.Order[0].Expression).RequireSuccess()
	prefixes := ComputePrefixes(c.Runtime, &f.StepArena, column, c.plan.Order[0].SortOrder)
	keepCount, limit := c.RetainedCount, c.plan.SortBound
	if c.plan.Distinct {
		keepCount = vector.MaxFrameRows
	} else if c.plan.Cursor != nil {
		cursorPrefix := getPrefix(c.plan.Cursor.SortKey)
		for _, code := range column.Codes {
			keepCount += int64(vector.ToByte(prefixes[code] <= cursorPrefix))
		}
	}
	if c.threshold != nil {
		limit = min(limit, getPrefix(c.threshold))
	}
	if int64(len(column.Codes)) > keepCount {
		// The limit tightens whenever the buffer is full, so with a small keepCount most rows take one comparison.
		candidates := f.StepArena.NewWeightedKeys(min(len(column.Codes), 4*int(keepCount)+256))[:0]
		for _, code := range column.Codes {
			if prefix := prefixes[code]; prefix < limit {
				if candidates = append(candidates, vector.WeightedKey{Key: prefix, Count: 1}); len(candidates) == cap(candidates) {
					limit = vector.SelectKey(&c.Meter, candidates, keepCount-1)
					length, _ := vector.PartitionKeys(&c.Meter, candidates, limit)
					candidates = candidates[:length]
				}
			}
		}
		if int64(len(candidates)) >= keepCount {
			limit = vector.SelectKey(&c.Meter, candidates, keepCount-1)
		}
	}
	positions, count := f.StepArena.NewCodes(len(column.Codes)), 0
	for position, code := range column.Codes {
		positions[count] = uint32(position)
		count += int(vector.ToByte(prefixes[code] <= limit))
	}
	c.Meter.Charge(3 * len(positions))
	f.KeepRows(positions[:count])
}

// resolveThresholdTies drops the rows after the threshold, one sort key at a time. It saves the many rows
// that tie with the threshold in the first key, as those of ORDER BY count(*) do, the encoding of all their keys.
func (c *RowCollector) resolveThresholdTies(f *vector.Frame) {
	defer f.StepArena.ReleaseTo(f.StepArena.GetMark())
	isKept, tied := vector.Fill(f.StepArena.NewBytes(len(f.Selection)), 1), f.StepArena.NewCodes(len(f.Selection))
	copy(tied, vector.IdentityCodes)
	for index, rest := 0, c.threshold; index < len(c.plan.Order) && len(tied) > 0; index++ {
		key := c.plan.Order[index]
		column, boundPrefix, stillTied := f.Evaluate(key.Expression).RequireSuccess(), getPrefix(rest), tied[:0]
		prefixes := ComputePrefixes(c.Runtime, &f.StepArena, column, key.SortOrder)
		// tiedValue equals the threshold's value, whose key has tiedSize bytes.
		var tiedValue value.Value
		tiedSize := 0
		for _, position := range tied {
			code := column.Codes[position]
			order := int(vector.ToByte(prefixes[code] > boundPrefix)) - int(vector.ToByte(prefixes[code] < boundPrefix))
			if order == 0 && (tiedSize == 0 || !column.HasEntry(code, &tiedValue)) {
				// No key is a prefix of another, so the threshold's later keys cannot affect the order.
				f.Text = column.GetEntry(code).AppendSortKey(f.Text[:0], key.SortOrder)
				if order = c.compareKeys(f.Text, rest[:min(len(rest), len(f.Text))]); order == 0 {
					tiedValue, tiedSize = column.GetEntry(code), len(f.Text)
				}
			}
			if isKept[position] = vector.ToByte(order <= 0); order == 0 {
				stillTied = append(stillTied, position)
			}
		}
		c.Meter.Charge(5 * len(tied))
		if tied, rest = stillTied, rest[tiedSize:]; len(rest) < rowHashSize {
			vector.AbortOnError(codec.ErrMalformedPartial)
		}
	}
	positions, count := f.StepArena.NewCodes(len(isKept)), 0
	for position, flag := range isKept {
		positions[count] = uint32(position)
		count += int(flag)
	}
	f.KeepRows(positions[:count])
}

// selectByKey keeps the first RetainedCount rows and their ties, and returns the sort key of each, without the hash.
func (c *RowCollector) selectByKey(f *vector.Frame) [][]byte {
	columns := make([]*vector.Vector, len(c.plan.Order))
	for index, key := range c.plan.Order {
		columns[index] = f.Evaluate(key.Expression).RequireSuccess()
	}
	keys := make([][]byte, len(f.Selection))
	f.StepArena.Charge(2 * len(keys) * vector.GetSize[[]byte]())
	for position := range keys {
		vector.PrefetchRows(c.Runtime, columns, position)
		f.Text = f.Text[:0]
		for index, column := range columns {
			size := len(f.Text)
			f.Text = column.GetRow(position).AppendSortKey(f.Text, c.plan.Order[index].SortOrder)
			f.StepArena.Charge(len(f.Text) - size)
		}
		f.StepArena.Charge(-len(f.Text))
		keys[position] = append(f.StepArena.NewBytes(len(f.Text))[:0], f.Text...)
		c.Meter.Charge(30*len(columns) + len(f.Text))
	}
	if int64(len(keys)) <= c.RetainedCount || c.plan.Distinct {
		return keys
	}
	var first []byte
	later := slices.Clone(keys)
	if cursor := c.plan.Cursor; cursor != nil {
		// Earlier pages had the rows before the cursor's key, and any number of those with it.
		first = cursor.SortKey[:max(len(cursor.SortKey)-rowHashSize, 0)]
		later = slices.DeleteFunc(later, func(key []byte) bool { return c.compareKeys(key, first) <= 0 })
	}
	limit := first
	if len(later) > 0 {
		limit = vector.SelectNth(later, int(min(c.RetainedCount, int64(len(later)))-1), c.compareKeys)
	}
	positions, kept := f.StepArena.NewCodes(len(keys))[:0], keys[:0]
	for position, key := range keys {
		if bytes.Compare(key, limit) <= 0 && bytes.Compare(key, first) >= 0 {
			positions, kept = append(positions, uint32(position)), append(kept, key)
		}
	}
	f.KeepRows(positions)
	return kept
}
