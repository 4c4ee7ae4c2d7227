package segment

import (
	"errors"
	"fmt"
	"strconv"

	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment/chunk"
	"github.com/zorvane/zorvane/internal/storage/segment/parquet"
)

// minSharedValueSize is the size from which a folded string that repeats in a
// column is decoded once. Copying a shorter one is cheaper than a map lookup.
const minSharedValueSize = 64

var errInconsistentOverflow = errors.New("the leaves are inconsistent")

// overflowDecoder holds the buffers of Decoder.decodeOverflow.
type overflowDecoder struct {
	leaves      [overflowLeafCount]Vector
	repetitions []uint32
	// slots and rows are parallel: the selected slots and their output rows.
	// After selectEntries they describe entries, as does the name leaf's Codes.
	slots, rows []uint32
	// columnIndexes maps a name code to 1 + its index in the output, or to 0.
	columnIndexes []uint32
	// sharedCodes maps a (name code, value code) pair to its output code.
	sharedCodes map[[2]uint32]uint32
}

// decodeOverflow appends the folded columns named *name, or all if name is nil.
func (d *Decoder) decodeOverflow(destination []batch.Column, source *Chunk, data []byte, selection []uint32, name *string) ([]batch.Column, error) {
	if err := d.verifyChunk(source, data); err != nil {
		return destination, fmt.Errorf("overflow column: %w", err)
	}
	state, leaves := &d.overflow, source.overflow.splitLeaves(data)
	decodeLeaf := func(leaf int) error {
		request := chunk.Request{Kind: batch.KindString, RowCount: source.overflow.slotCount, Selection: state.slots}
		return d.chunks.Decode(&state.leaves[leaf], leaves[leaf], request)
	}
	var err error
	if state.repetitions, err = d.chunks.DecodeRepetitions(state.repetitions[:0], leaves[nameLeaf]); err == nil {
		err = state.selectSlots(source, selection)
	}
	if err == nil {
		err = decodeLeaf(nameLeaf)
	}
	if err == nil {
		state.selectEntries(name)
		err = errors.Join(decodeLeaf(kindLeaf), decodeLeaf(valueLeaf))
	}
	if err == nil {
		destination, err = state.appendColumns(destination)
	}
	if err != nil {
		return destination, newCorruptionError("overflow column at offset %d: %w", source.Range.Offset, err)
	}
	return destination, nil
}

// searchOverflowLeaf reports whether search matches a string of one leaf.
func (d *Decoder) searchOverflowLeaf(source *Chunk, data []byte, leaf int, search Search) (isFound bool, err error) {
	if err := d.verifyChunk(source, data); err != nil {
		return false, err
	}
	search.TokenSets = nil // A leaf has no block filters.
	d.overflow.slots, err = d.chunks.FindRows(d.overflow.slots[:0], source.overflow.splitLeaves(data)[leaf], source.overflow.slotCount, &search)
	return len(d.overflow.slots) > 0, source.wrapCorruption(err)
}

// selectSlots lists the slots of the selected rows. The list is never nil, which would select all.
func (o *overflowDecoder) selectSlots(source *Chunk, selection []uint32) error {
	repetitions := o.repetitions
	if source.overflow.slotCount != source.RowCount+len(repetitions) {
		return errInconsistentOverflow
	}
	o.slots, o.rows = parquet.Resize(o.slots, 1)[:0], o.rows[:0]
	slot, outputRow := uint32(0), uint32(0)
	for row := range uint32(source.RowCount) {
		firstSlot := slot
		for slot++; len(repetitions) > 0 && repetitions[0] == slot; slot++ {
			repetitions = repetitions[1:]
		}
		if selection == nil || int(outputRow) < len(selection) && selection[outputRow] == row {
			for selected := firstSlot; selected < slot; selected++ {
				o.slots, o.rows = append(o.slots, selected), append(o.rows, outputRow)
			}
			outputRow++
		}
	}
	return nil
}

// selectEntries drops the empty slots, and the entries of other names unless name is nil.
func (o *overflowDecoder) selectEntries(name *string) {
	names, count := &o.leaves[nameLeaf], 0
	for index, code := range names.Codes {
		if name != nil && string(names.Dictionary.Value(code)) != *name {
			continue
		}
		position := index
		if len(names.Rows) > 0 {
			position = int(names.Rows[index])
		}
		o.slots[count], o.rows[count], names.Codes[count] = o.slots[position], o.rows[position], code
		count++
	}
	o.slots, o.rows, names.Codes = o.slots[:count], o.rows[:count], names.Codes[:count]
}

func (o *overflowDecoder) appendColumns(columns []batch.Column) ([]batch.Column, error) {
	names, kinds, values := &o.leaves[nameLeaf], &o.leaves[kindLeaf], &o.leaves[valueLeaf]
	if kinds.ValueCount != len(o.rows) || values.ValueCount != len(o.rows) {
		return columns, errInconsistentOverflow
	}
	o.columnIndexes = parquet.Resize(o.columnIndexes, names.Dictionary.Len())
	clear(o.columnIndexes)
	o.sharedCodes = nil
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
	case len(text) < minSharedValueSize:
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
