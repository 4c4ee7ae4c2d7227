package segment

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment/chunk"
	"github.com/zorvane/zorvane/internal/storage/segment/parquet"
)

// Vector holds the decoded values of a chunk.
type Vector = chunk.Vector

// Search is a predicate for [Decoder.FindRows].
type Search = chunk.Search

// BlockCache keeps decompressed blocks of one file.
type BlockCache = chunk.BlockCache

// Decoder decodes chunks. The zero value is ready for use. It keeps its buffers
// between calls and is not safe for concurrent use.
//
// Each method takes a selection: strictly ascending row numbers within the row
// group, or nil for all rows. Blocks that hold no selected row are not decompressed.
type Decoder struct {
	// KeepNumberCodes makes DecodeChunk leave dictionary-encoded numbers as codes; see Vector.HasCodes.
	KeepNumberCodes bool
	// IsInputVerified skips the checksums, for bytes that have passed [Footer.VerifyRange] or the checksum of the whole file.
	IsInputVerified bool
	// ReserveMemory, if set, is called before the buffers for an overflow column are allocated. It may panic to abandon the decode.
	ReserveMemory func(byteCount int) (release func())

	chunks   chunk.Decoder
	overflow overflowDecoder
	// foldedColumns receives the folded columns of one name.
	foldedColumns []batch.Column
}

// SetBlockHook sets chunk.Decoder.BeforeDecompress, with which a caller can yield the processor within a large chunk.
func (d *Decoder) SetBlockHook(hook func(byteCount int)) { d.chunks.BeforeDecompress = hook }

// DecodeChunk decodes data, the bytes of source.Range, into vector.
func (d *Decoder) DecodeChunk(vector *Vector, source *Chunk, data []byte, selection []uint32) error {
	if err := validateSelection(selection, source.RowCount); err != nil {
		return err
	}
	if source.IsFolded {
		return d.decodeFoldedChunk(vector, source, data, selection)
	}
	return d.decodeColumnChunk(vector, source, data, selection, d.KeepNumberCodes)
}

// FindRows appends to rows, in ascending order, those in which a chunk of strings has a value that search matches.
// data holds the bytes of source.Range. REQUIRES: source is not folded.
func (d *Decoder) FindRows(rows []uint32, source *Chunk, data []byte, search *Search) ([]uint32, error) {
	if err := cmp.Or(validateSelection(search.Selection, source.RowCount), d.verifyChunk(source, data)); err != nil {
		return rows, err
	}
	d.chunks.SetCache(source.Blocks, source.Range.Offset)
	defer d.chunks.SetCache(nil, 0)
	rows, err := d.chunks.FindRows(rows, data, source.RowCount, search)
	return rows, source.wrapCorruption(err)
}

// MayMatchFolded reports whether search matches the text of any value in data, the bytes of an overflow chunk. It reads no names.
func (d *Decoder) MayMatchFolded(source *Chunk, data []byte, search Search) (bool, error) {
	return d.searchOverflowLeaf(source, data, valueLeaf, search)
}

// HasFoldedPrefix reports whether a name in data, the bytes of an overflow chunk, starts with prefix. It reads no values.
func (d *Decoder) HasFoldedPrefix(source *Chunk, data []byte, prefix string) (bool, error) {
	return d.searchOverflowLeaf(source, data, nameLeaf, Search{Match: func(name []byte) bool { return bytes.HasPrefix(name, []byte(prefix)) }})
}

// CountValues returns how many rows of selection, which is not nil, have a value. REQUIRES: source is not folded.
func (d *Decoder) CountValues(source *Chunk, data []byte, selection []uint32) (int, error) {
	if err := cmp.Or(validateSelection(selection, source.RowCount), d.verifyChunk(source, data)); err != nil {
		return 0, err
	}
	count, err := d.chunks.CountValues(data, source.RowCount, selection)
	return count, source.wrapCorruption(err)
}

// AppendPresentRows appends to rows, in ascending order, those that have a value. REQUIRES: source is not folded.
func (d *Decoder) AppendPresentRows(rows []uint32, source *Chunk, data []byte) ([]uint32, error) {
	if err := d.verifyChunk(source, data); err != nil {
		return rows, err
	}
	rows, err := d.chunks.AppendPresentRows(rows, data, source.RowCount)
	return rows, source.wrapCorruption(err)
}

// AppendLengths appends the number of characters of each row of selection, which is not nil.
// REQUIRES: source is not folded, and has a string in every row.
func (d *Decoder) AppendLengths(lengths []int64, source *Chunk, data []byte, selection []uint32) ([]int64, error) {
	if err := cmp.Or(validateSelection(selection, source.RowCount), d.verifyChunk(source, data)); err != nil {
		return lengths, err
	}
	d.chunks.SetCache(source.Blocks, source.Range.Offset)
	defer d.chunks.SetCache(nil, 0)
	lengths, err := d.chunks.AppendLengths(lengths, data, source.RowCount, selection)
	return lengths, source.wrapCorruption(err)
}

func (d *Decoder) verifyChunk(source *Chunk, data []byte) error {
	if d.IsInputVerified && int64(len(data)) == source.Range.Size {
		return nil
	}
	return source.verifyBytes(data)
}

func (c *Chunk) verifyBytes(data []byte) error {
	if err := verifyRange(data, c.Range, c.checksum); err != nil {
		return fmt.Errorf("column %q: %w", c.Name, err)
	}
	return nil
}

// wrapCorruption returns nil if err is nil.
func (c *Chunk) wrapCorruption(err error) error {
	if err == nil {
		return nil
	}
	return newCorruptionError("column %q at offset %d: %w", c.Name, c.Range.Offset, err)
}

func validateSelection(selection []uint32, rowCount int) error {
	previous := -1
	for index, row := range selection {
		if int(row) <= previous || int(row) >= rowCount {
			return fmt.Errorf("selection[%d] is %d, expected a row after %d and below %d", index, row, previous, rowCount)
		}
		previous = int(row)
	}
	return nil
}

func countSelectedRows(selection []uint32, rowCount int) int {
	if selection != nil {
		return len(selection)
	}
	return rowCount
}

func (d *Decoder) decodeColumnChunk(vector *Vector, source *Chunk, data []byte, selection []uint32, keepNumberCodes bool) error {
	if err := d.verifyChunk(source, data); err != nil {
		return err
	}
	d.chunks.SetCache(source.Blocks, source.Range.Offset)
	defer d.chunks.SetCache(nil, 0)
	request := chunk.Request{Kind: source.Kind, RowCount: source.RowCount, Selection: selection, KeepNumberCodes: keepNumberCodes}
	if err := d.chunks.Decode(vector, data, request); err != nil {
		return source.wrapCorruption(err)
	}
	if source.ValueCount == source.RowCount && vector.ValueCount != vector.RowCount {
		return newCorruptionError("column %q has %d values in %d rows, expected one per row", source.Name, vector.ValueCount, vector.RowCount)
	}
	return nil
}

func (d *Decoder) decodeFoldedChunk(vector *Vector, source *Chunk, data []byte, selection []uint32) (err error) {
	vector.Reset(source.Kind, countSelectedRows(selection, source.RowCount))
	if hasName, err := d.hasFoldedName(source, data); err != nil || !hasName {
		return err
	}
	if d.foldedColumns, err = d.decodeOverflow(d.foldedColumns[:0], source, data, selection, &source.Name); err != nil {
		return err
	}
	for index := range d.foldedColumns {
		if column := &d.foldedColumns[index]; column.Kind == source.Kind {
			swapBuffers(vector, column)
			if vector.ValueCount = len(vector.Rows); vector.ValueCount == vector.RowCount {
				vector.Rows = vector.Rows[:0]
			}
			break
		}
	}
	return nil
}

func swapBuffers(vector *Vector, column *batch.Column) {
	vector.Rows, column.Rows = column.Rows, vector.Rows
	vector.Codes, column.Codes = column.Codes, vector.Codes
	vector.Ints, column.Ints = column.Ints, vector.Ints
	vector.Floats, column.Floats = column.Floats, vector.Floats
	vector.Dictionary, column.Dictionary = column.Dictionary, vector.Dictionary
}

// DecodeOverflow decodes all folded columns in data, the bytes of source.Range. It calls visit for consecutive ranges of the selected
// rows, so a column may occur in several calls. Rows are indexes into selection, if there is one. Dictionary entries may repeat.
func (d *Decoder) DecodeOverflow(source *Chunk, data []byte, selection []uint32, visit func([]batch.Column)) error {
	if err := validateSelection(selection, source.RowCount); err != nil {
		return err
	}
	parts, err := d.splitSelection(source, data, selection, 0)
	firstRow := uint32(0)
	for _, part := range parts {
		columns, err := d.decodeOverflow(nil, source, data, part, nil)
		if err != nil {
			return err
		}
		for _, column := range columns {
			for index := range column.Rows {
				column.Rows[index] += firstRow
			}
		}
		visit(columns)
		firstRow += uint32(len(part))
	}
	return err
}

// DecodeRows decodes all fields of the selected rows into rows, reusing its
// slices. data holds the bytes of the row group's Range. Dictionary entries may
// repeat, and may be unused.
func (d *Decoder) DecodeRows(rows *batch.Batch, footer *Footer, rowGroup int, data []byte, selection []uint32) (err error) {
	group := &footer.RowGroups[rowGroup]
	if err := validateSelection(selection, group.RowCount); err != nil {
		return err
	}
	if rows.Times, err = d.decodeTimes(rows.Times, group, data, selection); err != nil {
		return err
	}
	rows.RowCount, rows.Columns = len(rows.Times), rows.Columns[:0]
	var vector Vector
	for record, offset := range footer.iterateRecords(group) {
		source := footer.newChunk(group, &record, offset)
		rows.Columns = appendEmptyColumn(rows.Columns, source.Column)
		column := &rows.Columns[len(rows.Columns)-1]
		if selection == nil && source.Kind.HasDictionary() {
			reserveText(rows.Columns, len(rows.Columns)-1, min(record.size, maxRowGroupSize)) // The text is usually at least as large as its chunk.
		}
		swapBuffers(&vector, column)
		err = d.decodeColumnChunk(&vector, &source, group.sliceChunk(data, source.Range), selection, false)
		if swapBuffers(&vector, column); err != nil {
			return err
		}
		switch vector.ValueCount {
		case 0:
			rows.Columns = rows.Columns[:len(rows.Columns)-1]
		case vector.RowCount:
			column.Rows = parquet.AppendSequence(column.Rows, 0, vector.RowCount)
		}
	}
	if source, exists := footer.GetOverflowChunk(rowGroup); exists {
		rows.Columns, err = d.decodeOverflow(rows.Columns, &source, group.sliceChunk(data, source.Range), selection, nil)
	}
	return err
}

// decodeTimes decodes _time into buffer from data, the bytes of group.Range.
func (d *Decoder) decodeTimes(buffer []int64, group *RowGroup, data []byte, selection []uint32) ([]int64, error) {
	if int64(len(data)) != group.Range.Size {
		return buffer, newCorruptionError("row group at offset %d has %d bytes, expected %d", group.Range.Offset, len(data), group.Range.Size)
	}
	source, vector := group.getTimeChunk(), Vector{Ints: buffer}
	err := d.decodeColumnChunk(&vector, &source, group.sliceChunk(data, source.Range), selection, false)
	return vector.Ints, err
}

// appendEmptyColumn appends a column without values. It reuses the slices of
// the element in the spare capacity of columns, if there is one.
func appendEmptyColumn(columns []batch.Column, identity Column) []batch.Column {
	columns = parquet.Resize(columns, len(columns)+1)
	resetColumn(&columns[len(columns)-1], identity)
	return columns
}

func resetColumn(column *batch.Column, identity Column) {
	column.Name, column.Kind = identity.Name, identity.Kind
	column.Rows, column.Codes, column.Ints, column.Floats = column.Rows[:0], column.Codes[:0], column.Ints[:0], column.Floats[:0]
	column.Dictionary.Data, column.Dictionary.Offsets = column.Dictionary.Data[:0], column.Dictionary.Offsets[:0]
}

// appendEntry appends value to dictionary and returns its code.
func appendEntry[T string | []byte](dictionary *batch.Dictionary, value T) uint32 {
	if len(dictionary.Offsets) == 0 {
		dictionary.Offsets = append(dictionary.Offsets, 0)
	}
	dictionary.Data = append(dictionary.Data, value...)
	dictionary.Offsets = append(dictionary.Offsets, uint32(len(dictionary.Data)))
	return uint32(len(dictionary.Offsets) - 2)
}
