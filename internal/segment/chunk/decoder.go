package chunk

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zorvane/zorvane/internal/batch"
	"github.com/zorvane/zorvane/internal/segment/parquet"
)

// Vector holds the decoded values of a chunk, without gaps for absent values.
// A decode reuses its slices, which never alias the encoded bytes.
type Vector struct {
	Kind batch.Kind
	// RowCount is the number of rows decoded: those of the row group, or len(selection).
	RowCount int
	// ValueCount is the number of those rows that have a value.
	ValueCount int
	// Rows is empty if ValueCount == RowCount. Otherwise value i belongs to row
	// Rows[i], ascending; with a selection, to row selection[Rows[i]].
	Rows []uint32
	// HasCodes reports whether value i is entry Codes[i] of Dictionary, Ints or
	// Floats. Otherwise it is Ints[i] or Floats[i]. It is always set for strings
	// and arrays. Entries may repeat. With a selection they may be unused, and
	// an unused entry has an arbitrary value.
	HasCodes bool
	Codes    []uint32
	// Ints holds integers, and booleans as 0 or 1.
	Ints       []int64
	Floats     []float64
	Dictionary batch.Dictionary
}

// Reset makes v a vector of rowCount rows without values.
func (v *Vector) Reset(kind batch.Kind, rowCount int) {
	v.Kind, v.RowCount, v.ValueCount, v.HasCodes = kind, rowCount, 0, kind.HasDictionary()
	v.Rows, v.Codes, v.Ints, v.Floats = v.Rows[:0], v.Codes[:0], v.Ints[:0], v.Floats[:0]
	v.Dictionary.Data, v.Dictionary.Offsets = v.Dictionary.Data[:0], append(v.Dictionary.Offsets[:0], 0)
}

// Request says what to decode from a chunk.
type Request struct {
	Kind batch.Kind
	// RowCount is the number of rows that the chunk must have.
	RowCount int
	// Selection holds strictly ascending rows below RowCount, or is nil for all rows.
	Selection []uint32
	// KeepNumberCodes leaves dictionary-encoded numbers as codes.
	KeepNumberCodes bool
}

// Decoder decodes chunks. The zero value is ready for use. It keeps its buffers
// between calls and is not safe for concurrent use. It returns an error for any
// malformed input, but only a checksum can detect a changed value.
type Decoder struct {
	// BeforeDecompress, if set, is called with the uncompressed size of each
	// block. It may panic to abandon the chunk; the Decoder stays usable.
	BeforeDecompress func(byteCount int)

	data   []byte
	layout parquet.ChunkLayout
	blocks []block
	vector *Vector
	// numbers is the vector's Ints, or the bits of its Floats.
	numbers []int64
	// entryCount is the number of entries in the dictionary page.
	entryCount int

	decompressed                 []byte
	selectedValues               []uint32
	ranks                        []int32
	entries                      []int64
	prefixLengths, suffixLengths []int64
}

// page is the blocks of one data page.
type page struct {
	firstRow                  uint32
	presence, lengths, values *block
}

// Decode decodes data, a whole chunk, into vector.
func (d *Decoder) Decode(vector *Vector, data []byte, request Request) error {
	err := d.openChunk(data)
	if err != nil {
		return err
	}
	if d.layout.LevelCount != request.RowCount {
		return fmt.Errorf("chunk has %d rows, expected %d", d.layout.LevelCount, request.RowCount)
	}
	vector.Reset(request.Kind, request.RowCount)
	if request.Selection != nil {
		vector.RowCount = len(request.Selection)
	}
	d.vector, d.numbers = vector, vector.Ints
	if request.Kind == batch.KindFloat {
		d.numbers = ViewFloatBits(vector.Floats)
	}
	dictionaryBlocks := d.findDictionaryBlocks()
	err = d.decodePages(d.blocks[len(dictionaryBlocks):], request.Selection)
	if err == nil && d.layout.Encoding == parquet.EncodingDictionary && vector.ValueCount > 0 {
		err = d.decodeDictionary(dictionaryBlocks, &request)
	}
	if request.Kind == batch.KindFloat {
		vector.Floats = viewAsFloats(d.numbers)
	} else {
		vector.Ints = d.numbers
	}
	d.data, d.vector, d.numbers = nil, nil, nil
	return err
}

// DecodeRepetitions appends the [Options.Repetitions] of data, a whole chunk.
func (d *Decoder) DecodeRepetitions(repetitions []uint32, data []byte) ([]uint32, error) {
	if err := d.openChunk(data); err != nil {
		return repetitions, err
	}
	index := len(d.findDictionaryBlocks())
	if index == len(d.blocks) || d.blocks[index].role != roleRepetitions {
		return repetitions, errMalformedTrailer
	}
	source, err := d.readBlock(&d.blocks[index])
	if d.data = nil; err != nil {
		return repetitions, err
	}
	return parquet.DecodeLevels(repetitions, source, 0, d.layout.LevelCount)
}

func (d *Decoder) openChunk(data []byte) (err error) {
	d.data = data
	d.layout, d.blocks, err = parseTrailer(data, d.blocks[:0])
	return err
}

func (d *Decoder) findDictionaryBlocks() []block {
	count := 0
	for d.entryCount = 0; count < len(d.blocks) && d.blocks[count].role == roleDictionary; count++ {
		d.entryCount += d.blocks[count].count
	}
	return d.blocks[:count]
}

// readBlock returns the uncompressed bytes of a block, valid until the next call.
func (d *Decoder) readBlock(entry *block) (source []byte, err error) {
	if !entry.isCompressed {
		return d.data[entry.offset : entry.offset+entry.size], nil
	}
	d.decompressed, err = d.appendBlock(d.decompressed[:0], entry)
	return d.decompressed, err
}

func (d *Decoder) appendBlock(destination []byte, entry *block) ([]byte, error) {
	source := d.data[entry.offset : entry.offset+entry.size]
	if !entry.isCompressed {
		return append(destination, source...), nil
	}
	if d.BeforeDecompress != nil {
		d.BeforeDecompress(entry.uncompressedSize)
	}
	return appendDecompressed(destination, source, d.layout.Codec, entry.uncompressedSize)
}

func (d *Decoder) decodePages(blocks []block, selection []uint32) error {
	vector, totalValueCount := d.vector, 0
	for index := range blocks {
		if blocks[index].role == roleValues {
			totalValueCount += blocks[index].count
		}
	}
	var current page
	selectionStart := 0
	for index := range blocks {
		switch entry := &blocks[index]; entry.role {
		case rolePresence:
			current.presence = entry
		case roleLengths:
			current.lengths = entry
		case roleValues:
			current.values = entry
			if current.presence == nil || entry.count > current.presence.count || int(current.firstRow)+current.presence.count > d.layout.LevelCount {
				return errMalformedTrailer
			}
			endRow := current.firstRow + uint32(current.presence.count)
			var err error
			if selection == nil {
				err = d.decodeWholePage(&current, totalValueCount < vector.RowCount)
			} else {
				selectionEnd, _ := slices.BinarySearch(selection, endRow)
				err = d.decodeSelectedRows(&current, selection[:selectionEnd], selectionStart)
				selectionStart = selectionEnd
			}
			if err != nil {
				return err
			}
			current = page{firstRow: endRow}
		case roleDictionary, roleRepetitions:
		}
	}
	if int(current.firstRow) != d.layout.LevelCount {
		return errMalformedTrailer
	}
	if vector.ValueCount == vector.RowCount {
		vector.Rows = vector.Rows[:0]
	}
	return nil
}

// appendPresentRows appends the rows of a page that have a value.
func (d *Decoder) appendPresentRows(rows []uint32, current *page) ([]uint32, error) {
	source, err := d.readBlock(current.presence)
	if err != nil {
		return rows, err
	}
	expected := len(rows) + current.values.count
	if rows, err = parquet.DecodeLevels(rows, source, current.firstRow, current.presence.count); err == nil && len(rows) != expected {
		err = parquet.ErrMalformed
	}
	return rows, err
}

func (d *Decoder) decodeWholePage(current *page, needsRows bool) (err error) {
	if current.values.count == 0 {
		return nil
	}
	if needsRows {
		if d.vector.Rows, err = d.appendPresentRows(d.vector.Rows, current); err != nil {
			return err
		}
	}
	d.vector.ValueCount += current.values.count
	return d.appendValues(current)
}

// decodeSelectedRows decodes the rows selection[start:], which are all in the page.
func (d *Decoder) decodeSelectedRows(current *page, selection []uint32, start int) error {
	if start == len(selection) || current.values.count == 0 {
		return nil
	}
	if err := d.selectValues(current, selection, start); err != nil || len(d.selectedValues) == 0 {
		return err
	}
	if err := d.appendValues(current); err != nil {
		return err
	}
	vector := d.vector
	if len(vector.Codes) > 0 {
		vector.Codes = keepSelected(vector.Codes, vector.ValueCount, d.selectedValues)
	} else {
		d.numbers = keepSelected(d.numbers, vector.ValueCount, d.selectedValues)
	}
	vector.ValueCount += len(d.selectedValues)
	return nil
}

// selectValues sets d.selectedValues to the indexes, within the page, of the
// values of selected rows, and appends those rows to the vector.
func (d *Decoder) selectValues(current *page, selection []uint32, start int) error {
	vector, pageSelection := d.vector, selection[start:]
	selected := parquet.Resize(d.selectedValues, len(pageSelection))
	if d.selectedValues = selected; current.values.count == current.presence.count {
		for index, row := range pageSelection {
			selected[index] = row - current.firstRow
		}
		vector.Rows = parquet.AppendSequence(vector.Rows, uint32(start), len(pageSelection))
		return nil
	}
	source, err := d.readBlock(current.presence)
	if err != nil {
		return err
	}
	d.ranks = parquet.Resize(d.ranks, len(pageSelection))
	if err := parquet.RankLevels(d.ranks, pageSelection, source, current.firstRow, current.presence.count); err != nil {
		return err
	}
	rowCount, count := len(vector.Rows), 0
	rows := parquet.Resize(vector.Rows, rowCount+len(pageSelection))
	for index, rank := range d.ranks {
		selected[count], rows[rowCount+count] = uint32(rank), uint32(start+index)
		if count += int(^uint32(rank) >> 31); int(rank) >= current.values.count {
			return parquet.ErrMalformed
		}
	}
	d.selectedValues, vector.Rows = selected[:count], rows[:rowCount+count]
	return nil
}

// keepSelected keeps, of values[start:], those at the ascending indexes.
func keepSelected[T any](values []T, start int, indexes []uint32) []T {
	tail := values[start:]
	for position, index := range indexes {
		tail[position] = tail[index]
	}
	return values[:start+len(indexes)]
}

// appendValues appends all values of a page to the vector's Codes or to d.numbers.
func (d *Decoder) appendValues(current *page) error {
	vector, count, encoding := d.vector, current.values.count, d.layout.Encoding
	if encoding == parquet.EncodingDeltaByteArray && vector.Kind.HasDictionary() {
		return d.appendStringRuns(current)
	}
	source, err := d.readBlock(current.values)
	if err != nil {
		return err
	}
	if encoding == parquet.EncodingDictionary && vector.Kind != batch.KindBool {
		vector.Codes = parquet.Resize(vector.Codes, len(vector.Codes)+count)
		return parquet.DecodeCodes(vector.Codes[len(vector.Codes)-count:], source, d.entryCount)
	}
	d.numbers = parquet.Resize(d.numbers, len(d.numbers)+count)
	output := d.numbers[len(d.numbers)-count:]
	switch {
	case encoding == parquet.EncodingDelta && vector.Kind == batch.KindInt:
		_, err = parquet.DecodeDeltas(output, source)
	case encoding == parquet.EncodingPlain && vector.Kind == batch.KindFloat && len(source) == 8*count:
		decodePlainNumbers(output, source)
	case encoding == parquet.EncodingPlain && vector.Kind == batch.KindBool && len(source) == (count+7)/8:
		parquet.Unpack(output, source, 1)
	default:
		err = fmt.Errorf("%d bytes in encoding %d do not hold %d values of kind %s", len(source), encoding, count, vector.Kind)
	}
	return err
}

func decodePlainNumbers(values []int64, source []byte) {
	for index := range values {
		values[index] = int64(binary.LittleEndian.Uint64(source[8*index:]))
	}
}

// appendStringRuns decodes a DELTA_BYTE_ARRAY page into one dictionary entry per run.
func (d *Decoder) appendStringRuns(current *page) error {
	if current.lengths == nil {
		return errMalformedTrailer
	}
	vector, count := d.vector, current.values.count
	d.prefixLengths, d.suffixLengths = parquet.Resize(d.prefixLengths, count), parquet.Resize(d.suffixLengths, count)
	source, err := d.readBlock(current.lengths)
	if err == nil {
		source, err = parquet.DecodeDeltas(d.prefixLengths, source)
	}
	if err == nil {
		_, err = parquet.DecodeDeltas(d.suffixLengths, source)
	}
	end := int64(len(vector.Dictionary.Data))
	if err == nil {
		vector.Dictionary.Data, err = d.appendBlock(vector.Dictionary.Data, current.values)
	}
	if err != nil {
		return err
	}
	vector.Codes = parquet.Resize(vector.Codes, len(vector.Codes)+count)
	entryCount := vector.Dictionary.Len()
	codes, offsets := vector.Codes[len(vector.Codes)-count:], parquet.Resize(vector.Dictionary.Offsets, entryCount+1+count)
	var lengthUnion int64
	for index, suffix := range d.suffixLengths {
		if d.prefixLengths[index] == 0 {
			entryCount++
		}
		end, lengthUnion = end+suffix, lengthUnion|suffix
		offsets[entryCount], codes[index] = uint32(end), uint32(entryCount-1)
	}
	vector.Dictionary.Offsets = offsets[:entryCount+1]
	if d.prefixLengths[0] != 0 || uint64(lengthUnion) >= MaxSize || end != int64(len(vector.Dictionary.Data)) {
		return parquet.ErrMalformed
	}
	return nil
}

// decodeDictionary decodes the dictionary blocks that the vector's codes use.
func (d *Decoder) decodeDictionary(blocks []block, request *Request) error {
	vector, firstCode := d.vector, 0
	d.entries = d.entries[:0]
	for index := range blocks {
		entry := &blocks[index]
		if entry.count > entry.uncompressedSize/4 {
			return errMalformedTrailer
		}
		isUsed := request.Selection == nil || slices.ContainsFunc(vector.Codes, func(code uint32) bool {
			return code-uint32(firstCode) < uint32(entry.count)
		})
		if err := d.appendEntries(entry, isUsed); err != nil {
			return err
		}
		firstCode += entry.count
	}
	switch {
	case vector.Kind.HasDictionary():
	case request.KeepNumberCodes:
		d.numbers, vector.HasCodes = append(d.numbers, d.entries...), true
	default:
		d.numbers = parquet.Resize(d.numbers, len(vector.Codes))
		numbers, entries := d.numbers[:len(vector.Codes)], d.entries
		for index, code := range vector.Codes {
			numbers[index] = entries[code]
		}
		vector.Codes = vector.Codes[:0]
	}
	return nil
}

// appendEntries appends the entries of a dictionary block, or placeholders unless isUsed.
func (d *Decoder) appendEntries(entry *block, isUsed bool) (err error) {
	var source []byte
	if isUsed {
		if source, err = d.readBlock(entry); err != nil {
			return err
		}
	}
	if !d.vector.Kind.HasDictionary() {
		if entry.uncompressedSize != 8*entry.count {
			return errMalformedTrailer
		}
		d.entries = parquet.Resize(d.entries, len(d.entries)+entry.count)
		if output := d.entries[len(d.entries)-entry.count:]; isUsed {
			decodePlainNumbers(output, source)
		} else {
			clear(output)
		}
		return nil
	}
	dictionary := &d.vector.Dictionary
	dictionary.Offsets = parquet.Resize(dictionary.Offsets, len(dictionary.Offsets)+entry.count)
	offsets, data := dictionary.Offsets[len(dictionary.Offsets)-entry.count:], slices.Grow(dictionary.Data, len(source))
	if !isUsed {
		parquet.Fill(offsets, uint32(len(data)))
		return nil
	}
	for index := range offsets {
		if len(source) < 4 || int(binary.LittleEndian.Uint32(source)) > len(source)-4 {
			return parquet.ErrMalformed
		}
		end := 4 + int(binary.LittleEndian.Uint32(source))
		data, source = append(data, source[4:end]...), source[end:]
		offsets[index] = uint32(len(data))
	}
	dictionary.Data = data
	return nil
}
