package segment

import (
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/zorvane/zorvane/internal/platform/simd"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment/chunk"
	"github.com/zorvane/zorvane/internal/storage/segment/parquet"
)

const (
	// minSharedValueSize is the size from which a folded string that repeats in a column is decoded once. Copying a shorter one is
	// cheaper than a map lookup, up to maxCopiedSize bytes in one decode.
	minSharedValueSize = 64
	maxCopiedSize      = 4 << 20
	// decodedSlotSize is about the memory that one folded value takes in the leaves and in its column.
	decodedSlotSize = 48
	// maxPartValueCount bounds the values in one result of splitSelection, unless one row has more.
	maxPartValueCount = 1 << 20
	// maxRetainedOverflowSize bounds the buffers that a Decoder keeps after it has read an overflow column.
	maxRetainedOverflowSize = 32 << 20
)

var errInconsistentOverflow = errors.New("the leaves are inconsistent")

// overflowDecoder holds the buffers of Decoder.decodeOverflow.
type overflowDecoder struct {
	leaves [overflowLeafCount]Vector
	// rowStarts holds the first slot of each row, and then the slot count.
	rowStarts []uint32
	// slots and rows are parallel: the selected slots and their output rows.
	// After selectEntries they describe entries, as does the name leaf's Codes.
	slots, rows []uint32
	// columnIndexes maps a name code to 1 + its index in the output, or to 0.
	columnIndexes []uint32
	// sharedCodes maps a (name code, value code) pair to its output code.
	sharedCodes map[[2]uint32]uint32
	copiedSize  int
}

// reserveMemory calls ReserveMemory, if it is set.
func (d *Decoder) reserveMemory(byteCount int) (release func()) {
	if d.ReserveMemory == nil {
		return func() {}
	}
	return d.ReserveMemory(byteCount)
}

// readLeaves verifies data, the bytes of an overflow chunk, and calls read while the memory for the blocks of its leaves is reserved.
func (d *Decoder) readLeaves(source *Chunk, data []byte, read func(leaves [overflowLeafCount][]byte) error) error {
	if err := d.verifyChunk(source, data); err != nil {
		return fmt.Errorf("overflow column: %w", err)
	}
	leaves := source.overflow.splitLeaves(data)
	size, err := d.chunks.EstimateSearchMemory(leaves[nameLeaf])
	if size += chunk.GetUncompressedSize(leaves[valueLeaf]); err == nil {
		defer d.reserveMemory(size)()
		err = read(leaves)
	}
	if size > maxRetainedOverflowSize {
		d.chunks, d.overflow = chunk.Decoder{BeforeDecompress: d.chunks.BeforeDecompress}, overflowDecoder{}
	}
	if err != nil {
		return newCorruptionError("overflow column at offset %d: %w", source.Range.Offset, err)
	}
	return nil
}

// decodeRowStarts sets d.overflow.rowStarts from the name leaf.
func (d *Decoder) decodeRowStarts(source *Chunk, leaf []byte) error {
	starts, err := d.chunks.DecodeRecordStarts(d.overflow.rowStarts[:0], leaf, source.overflow.slotCount)
	if err == nil && (len(starts) != source.RowCount || starts[0] != 0) {
		err = errInconsistentOverflow
	}
	d.overflow.rowStarts = append(starts, uint32(source.overflow.slotCount)) //nolint:gocritic // starts has the same buffer.
	return err
}

// splitSelection cuts selection, which is nil for all rows, into consecutive parts of up to maxPartValueCount values. A row
// counts its folded values in data, the bytes of source.Range, plus columnCount. source may be empty.
func (d *Decoder) splitSelection(source *Chunk, data []byte, selection []uint32, columnCount int) (parts [][]uint32, err error) {
	if source.overflow.slotCount+columnCount*source.RowCount <= maxPartValueCount {
		return [][]uint32{selection}, nil
	}
	if selection == nil {
		selection = parquet.AppendSequence(nil, 0, source.RowCount)
	}
	rowStarts := make([]uint32, source.RowCount+1)
	if source.overflow.slotCount > 0 {
		err = d.readLeaves(source, data, func(leaves [overflowLeafCount][]byte) error {
			err := d.decodeRowStarts(source, leaves[nameLeaf])
			copy(rowStarts, d.overflow.rowStarts)
			return err
		})
	}
	if err != nil {
		return nil, err
	}
	start, valueCount := 0, 0
	for index, row := range selection {
		rowValueCount := columnCount + int(rowStarts[row+1]-rowStarts[row])
		if valueCount += rowValueCount; valueCount > maxPartValueCount && index > start {
			parts, start, valueCount = append(parts, selection[start:index]), index, rowValueCount
		}
	}
	return append(parts, selection[start:]), nil
}

// decodeOverflow appends the folded columns named *name, or all if name is nil. It lists only the slots that it decodes.
func (d *Decoder) decodeOverflow(destination []batch.Column, source *Chunk, data []byte, selection []uint32, name *string) ([]batch.Column, error) {
	state := &d.overflow
	err := d.readLeaves(source, data, func(leaves [overflowLeafCount][]byte) error {
		decodeLeaf := func(leaf int) error {
			request := chunk.Request{Kind: batch.KindString, RowCount: source.overflow.slotCount, Selection: state.slots}
			return d.chunks.Decode(&state.leaves[leaf], leaves[leaf], request)
		}
		err := d.decodeRowStarts(source, leaves[nameLeaf])
		if err != nil {
			return err
		}
		// The list of slots is never nil, which would select all.
		if state.slots, state.rows = parquet.Resize(state.slots, 1)[:0], state.rows[:0]; name == nil {
			defer d.reserveMemory(decodedSlotSize * state.countSlots(selection))()
			state.selectSlots(selection)
		} else if state.slots, err = d.chunks.FindRows(state.slots, leaves[nameLeaf], source.overflow.slotCount, new(newNameSearch(*name))); err == nil {
			state.keepSelectedSlots(selection)
		}
		if err == nil {
			err = decodeLeaf(nameLeaf)
		}
		if err == nil {
			state.selectEntries()
			err = errors.Join(decodeLeaf(kindLeaf), decodeLeaf(valueLeaf))
		}
		if err == nil {
			destination, err = state.appendColumns(destination)
		}
		return err
	})
	return destination, err
}

// searchOverflowLeaf reports whether search matches a string in the dictionary of one leaf.
func (d *Decoder) searchOverflowLeaf(source *Chunk, data []byte, leaf int, search Search) (isFound bool, err error) {
	err = d.readLeaves(source, data, func(leaves [overflowLeafCount][]byte) (err error) {
		isFound, err = d.chunks.HasMatchingEntry(leaves[leaf], &search)
		return err
	})
	return isFound, err
}

func (o *overflowDecoder) countSlots(selection []uint32) (count int) {
	if selection == nil {
		return int(o.rowStarts[len(o.rowStarts)-1])
	}
	for _, row := range selection {
		count += int(o.rowStarts[row+1] - o.rowStarts[row])
	}
	return count
}

// selectSlots lists the slots of the selected rows.
func (o *overflowDecoder) selectSlots(selection []uint32) {
	for outputRow := range uint32(countSelectedRows(selection, len(o.rowStarts)-1)) {
		row := outputRow
		if selection != nil {
			row = selection[outputRow]
		}
		start := len(o.slots)
		o.slots = parquet.AppendSequence(o.slots, o.rowStarts[row], int(o.rowStarts[row+1]-o.rowStarts[row]))
		o.rows = parquet.Resize(o.rows, len(o.slots))
		simd.Fill(o.rows[start:], outputRow)
	}
}

// keepSelectedSlots drops those of o.slots that are not in a selected row, and lists the output rows of the others.
func (o *overflowDecoder) keepSelectedSlots(selection []uint32) {
	row := 0
	for _, slot := range o.slots {
		for o.rowStarts[row+1] <= slot {
			row++
		}
		outputRow, isSelected := row, true
		if selection != nil {
			outputRow, isSelected = slices.BinarySearch(selection, uint32(row))
		}
		if isSelected {
			o.slots[len(o.rows)] = slot
			o.rows = append(o.rows, uint32(outputRow))
		}
	}
	o.slots = o.slots[:len(o.rows)]
}

// selectEntries drops the empty slots.
func (o *overflowDecoder) selectEntries() {
	names := &o.leaves[nameLeaf]
	for index, position := range names.Rows {
		o.slots[index], o.rows[index] = o.slots[position], o.rows[position]
	}
	o.slots, o.rows = o.slots[:names.ValueCount], o.rows[:names.ValueCount]
}

func (o *overflowDecoder) appendColumns(columns []batch.Column) ([]batch.Column, error) {
	names, kinds, values := &o.leaves[nameLeaf], &o.leaves[kindLeaf], &o.leaves[valueLeaf]
	if kinds.ValueCount != len(o.rows) || values.ValueCount != len(o.rows) {
		return columns, errInconsistentOverflow
	}
	o.columnIndexes = parquet.Resize(o.columnIndexes, names.Dictionary.Len())
	clear(o.columnIndexes)
	o.sharedCodes, o.copiedSize = nil, 0
	for entry, nameCode := range names.Codes {
		if o.columnIndexes[nameCode] == 0 {
			kind, err := parseKind(kinds.Dictionary.Value(kinds.Codes[entry]))
			if err != nil {
				return columns, err
			}
			columns = appendEmptyColumn(columns, Column{string(names.Dictionary.Value(nameCode)), kind})
			o.columnIndexes[nameCode] = uint32(len(columns))
		}
		column := &columns[o.columnIndexes[nameCode]-1]
		if len(column.Rows) > 0 && column.Rows[len(column.Rows)-1] == o.rows[entry] {
			return columns, errInconsistentOverflow
		}
		column.Rows = append(column.Rows, o.rows[entry])
		if err := o.appendValue(column, nameCode, values.Codes[entry]); err != nil {
			return columns, err
		}
	}
	return columns, nil
}

func parseKind(text []byte) (batch.Kind, error) {
	for kind := range batch.Kind(batch.KindCount) {
		if string(text) == kind.String() {
			return kind, nil
		}
	}
	return 0, fmt.Errorf("unknown kind %.20q", text)
}

func (o *overflowDecoder) appendValue(column *batch.Column, nameCode, valueCode uint32) error {
	switch text := o.leaves[valueLeaf].Dictionary.Value(valueCode); {
	case column.Kind == batch.KindBool:
		value, err := strconv.ParseBool(string(text))
		column.Ints = append(column.Ints, int64(convertToBit(value)))
		return err
	case column.Kind == batch.KindInt:
		value, err := strconv.ParseInt(string(text), 10, 64)
		column.Ints = append(column.Ints, value)
		return err
	case column.Kind == batch.KindFloat:
		value, err := strconv.ParseFloat(string(text), 64)
		column.Floats = append(column.Floats, value)
		return err
	case len(text) < minSharedValueSize && o.copiedSize < maxCopiedSize:
		o.copiedSize += len(text)
		column.Codes = append(column.Codes, appendEntry(&column.Dictionary, text))
	default:
		if o.sharedCodes == nil {
			o.sharedCodes = map[[2]uint32]uint32{}
		}
		code, exists := o.sharedCodes[[2]uint32{nameCode, valueCode}]
		if !exists {
			code = appendEntry(&column.Dictionary, text)
			o.sharedCodes[[2]uint32{nameCode, valueCode}] = code
		}
		column.Codes = append(column.Codes, code)
	}
	return nil
}
