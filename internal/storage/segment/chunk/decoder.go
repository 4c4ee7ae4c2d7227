package chunk

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zorvane/zorvane/internal/platform/varint"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment/parquet"
)

const (
	// sparseDivisor is how many times more it costs to extract one value of a block than to decode it with its neighbours.
	sparseDivisor = 16
	// searchDivisor is how many times more it costs to search a selection for a row than to look up the level of a selected row.
	searchDivisor = 6
	// maxReservedTextSize bounds what a malformed trailer can make a decode allocate in advance.
	maxReservedTextSize = 64 << 20
	// minSharedRunSize is the size from which the value of a run that spans pages is decoded into one entry.
	minSharedRunSize = 16 << 10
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
	// and arrays. Entries may repeat. With a selection they may be unused.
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
	// compressed block, cached or not. It may panic to abandon the chunk; the Decoder stays usable.
	BeforeDecompress func(byteCount int)

	cache       BlockCache
	chunkOffset int64

	data   []byte
	layout parquet.ChunkLayout
	blocks []block
	page   page
	vector *Vector
	// numbers is the vector's Ints, or the bits of its Floats.
	numbers []int64
	// entryCount is the number of entries in the dictionary page.
	entryCount int

	decompressed, fragment       []byte
	selectedValues               []uint32
	ranks                        []int32
	entries                      []int64
	prefixLengths, suffixLengths []int64
	sortedCodes                  []uint64

	// These are used only by FindRows and CountValues.
	text                      []byte
	matchesByCode, isCodeUsed []uint8
	keptCodes, matchCodes     []uint32
	selectedCodes             Vector
	codeFinder                parquet.CodeFinder
	presentRows               []uint32
}

// page is the blocks of one data page.
type page struct {
	firstRow                  uint32
	presence, lengths, values *block
}

func (p *page) getEndRow() uint32 { return p.firstRow + uint32(p.presence.count) }

// Decode decodes data, a whole chunk, into vector.
func (d *Decoder) Decode(vector *Vector, data []byte, request Request) error {
	err := d.openRows(data, request.RowCount)
	if err != nil {
		return err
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
	err = d.decodePages(request.Selection)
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

// CountValues returns how many rows of selection have a value in data, a whole chunk of rowCount rows. It reads only the levels.
func (d *Decoder) CountValues(data []byte, rowCount int, selection []uint32) (count int, err error) {
	defer func() { d.data, d.vector = nil, nil }()
	if err := d.openRows(data, rowCount); err != nil {
		return 0, err
	}
	d.vector = &Vector{Rows: d.presentRows}
	err = d.visitPages(func(current *page) (err error) {
		end, _ := slices.BinarySearch(selection, current.getEndRow())
		if d.vector.Rows = d.vector.Rows[:0]; end > 0 && current.values.count > 0 {
			err = d.selectValues(current, selection[:end], 0)
			count += len(d.selectedValues)
		}
		selection = selection[end:]
		return err
	})
	d.presentRows = d.vector.Rows
	return count, err
}

// AppendPresentRows appends the rows that have a value in data, a whole chunk of rowCount rows. It reads only the levels.
func (d *Decoder) AppendPresentRows(rows []uint32, data []byte, rowCount int) ([]uint32, error) {
	defer func() { d.data = nil }()
	if err := d.openRows(data, rowCount); err != nil {
		return rows, err
	}
	err := d.visitPages(func(current *page) (err error) {
		if current.values.count > 0 {
			rows, err = d.appendPageRows(rows, current)
		}
		return err
	})
	return rows, err
}

// DecodeRecordStarts appends the level positions of data, a whole chunk of levelCount levels, that are not in [Options.Repetitions].
func (d *Decoder) DecodeRecordStarts(starts []uint32, data []byte, levelCount int) ([]uint32, error) {
	defer func() { d.data = nil }()
	if err := d.openRows(data, levelCount); err != nil {
		return starts, err
	}
	index := len(d.findDictionaryBlocks())
	if index == len(d.blocks) || d.blocks[index].role != roleRepetitions {
		return starts, errMalformedTrailer
	}
	source, err := d.readBlock(&d.blocks[index])
	if err != nil {
		return starts, err
	}
	return parquet.DecodeZeroLevels(starts, source, levelCount)
}

// ValidateLayout returns an error unless data, a whole new chunk, is within MaxSize and has a trailer that a decode accepts.
func (d *Decoder) ValidateLayout(data []byte) error {
	defer func() { d.data = nil }()
	if err := d.openChunk(data); err != nil {
		return err
	}
	if size := max(len(data), d.layout.UncompressedSize); size > MaxSize {
		return fmt.Errorf("chunk has %d bytes, above the limit of %d", size, MaxSize)
	}
	return d.visitPages(func(*page) error { return nil })
}

func (d *Decoder) openChunk(data []byte) (err error) {
	d.data = data
	d.layout, d.blocks, err = parseTrailer(data, d.blocks[:0])
	return err
}

// openRows is openChunk for a chunk that must have rowCount rows.
func (d *Decoder) openRows(data []byte, rowCount int) error {
	err := d.openChunk(data)
	if err == nil && d.layout.LevelCount != rowCount {
		err = fmt.Errorf("chunk has %d rows, expected %d", d.layout.LevelCount, rowCount)
	}
	return err
}

func (d *Decoder) findDictionaryBlocks() []block {
	count := 0
	for d.entryCount = 0; count < len(d.blocks) && d.blocks[count].role == roleDictionary; count++ {
		d.entryCount += d.blocks[count].count
	}
	return d.blocks[:count]
}

func (d *Decoder) decompressBlock(destination []byte, entry *block) ([]byte, error) {
	source := d.data[entry.offset : entry.offset+entry.size]
	if d.layout.Codec == parquet.CodecSnappy && len(d.blocks) > 1 && d.blocks[1].role == roleDictionary {
		d.fragment = append(varint.AppendCount(d.fragment[:0], entry.uncompressedSize), source...) // See compressWithSnappy.
		source = d.fragment
	}
	return appendDecompressed(destination, source, d.layout.Codec, entry.uncompressedSize)
}

// visitPages calls visit for each data page of the open chunk.
func (d *Decoder) visitPages(visit func(*page) error) error {
	current := &d.page
	*current = page{}
	for index := range d.blocks {
		switch entry := &d.blocks[index]; entry.role {
		case rolePresence:
			current.presence = entry
		case roleLengths:
			current.lengths = entry
		case roleValues:
			current.values = entry
			if current.presence == nil || entry.count > current.presence.count || int(current.getEndRow()) > d.layout.LevelCount {
				return errMalformedTrailer
			}
			if err := visit(current); err != nil {
				return err
			}
			*current = page{firstRow: current.getEndRow()}
		case roleDictionary, roleRepetitions:
		}
	}
	if int(current.firstRow) != d.layout.LevelCount {
		return errMalformedTrailer
	}
	return nil
}

func (d *Decoder) decodePages(selection []uint32) error {
	vector, totalValueCount, totalSize := d.vector, 0, 0
	for index := range d.blocks {
		if d.blocks[index].role == roleValues {
			totalValueCount, totalSize = totalValueCount+d.blocks[index].count, totalSize+d.blocks[index].uncompressedSize
		}
	}
	if d.layout.Encoding == parquet.EncodingDeltaByteArray { // Growing by steps would copy the text, and leave up to twice its size.
		vector.Dictionary.Data = slices.Grow(vector.Dictionary.Data, min(totalSize, maxReservedTextSize)/max(d.layout.LevelCount, 1)*(vector.RowCount+vector.RowCount/8))
	}
	selectionEnd := 0
	err := d.visitPages(func(current *page) error {
		if selection == nil {
			return d.decodeWholePage(current, totalValueCount < vector.RowCount)
		}
		selectionStart := selectionEnd
		selectionEnd, _ = slices.BinarySearch(selection, current.getEndRow())
		return d.decodeSelectedRows(current, selection[:selectionEnd], selectionStart)
	})
	if vector.ValueCount == vector.RowCount {
		vector.Rows = vector.Rows[:0]
	}
	return err
}

// appendPageRows appends the rows of a page that have a value.
func (d *Decoder) appendPageRows(rows []uint32, current *page) ([]uint32, error) {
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
		if d.vector.Rows, err = d.appendPageRows(d.vector.Rows, current); err != nil {
			return err
		}
	}
	d.vector.ValueCount += current.values.count
	return d.appendValues(current, current.values.count)
}

// decodeSelectedRows decodes the rows selection[start:], which are all in the page.
func (d *Decoder) decodeSelectedRows(current *page, selection []uint32, start int) error {
	if start == len(selection) || current.values.count == 0 {
		return nil
	}
	if err := d.selectValues(current, selection, start); err != nil || len(d.selectedValues) == 0 {
		return err
	}
	vector, start := d.vector, d.vector.ValueCount
	if vector.ValueCount += len(d.selectedValues); d.hasCodePages() && len(d.selectedValues) < current.values.count/sparseDivisor {
		source, err := d.readBlock(current.values)
		if err != nil {
			return err
		}
		vector.Codes = parquet.Resize(vector.Codes, vector.ValueCount)
		return parquet.SelectCodes(vector.Codes[start:], d.selectedValues, source, current.values.count, d.entryCount)
	}
	if d.layout.Encoding == parquet.EncodingDeltaByteArray && vector.Kind.HasDictionary() && len(d.selectedValues) < current.values.count {
		return d.appendSelectedStrings(current)
	}
	if err := d.appendValues(current, int(d.selectedValues[len(d.selectedValues)-1])+1); err != nil {
		return err
	}
	if len(vector.Codes) > 0 {
		vector.Codes = keepSelected(vector.Codes, start, d.selectedValues)
	} else {
		d.numbers = keepSelected(d.numbers, start, d.selectedValues)
	}
	return nil
}

func (d *Decoder) hasCodePages() bool {
	return d.layout.Encoding == parquet.EncodingDictionary && d.vector.Kind != batch.KindBool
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
	} else if current.values.count < len(pageSelection)/searchDivisor {
		return d.selectFewValues(current, selection, start)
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

// selectFewValues is selectValues for a page with far fewer values than selected rows. It searches the selection for each value's row.
func (d *Decoder) selectFewValues(current *page, selection []uint32, position int) (err error) {
	// Each element is read before the index of a value replaces it.
	presentRows, err := d.appendPageRows(d.selectedValues[:0], current)
	d.selectedValues = presentRows[:0]
	for index := 0; err == nil && index < len(presentRows) && position < len(selection); index++ {
		row := presentRows[index]
		if row < selection[position] {
			continue
		}
		// Rows ascend strictly, so last is the greatest position that row can have, and is the right one if the selection has no gap.
		last := min(position+int(row-selection[position]), len(selection)-1)
		if selection[last] != row {
			offset, _ := slices.BinarySearch(selection[position:last], row)
			last = position + offset
		}
		if position = last; selection[position] == row {
			d.selectedValues, d.vector.Rows = append(d.selectedValues, uint32(index)), append(d.vector.Rows, uint32(position))
		}
	}
	return err
}

// keepSelected keeps, of values[start:], those at the ascending indexes.
func keepSelected[T any](values []T, start int, indexes []uint32) []T {
	tail := values[start:]
	for position, index := range indexes {
		tail[position] = tail[index]
	}
	return values[:start+len(indexes)]
}

// appendValues appends the first count values of a page to the vector's Codes or to d.numbers.
func (d *Decoder) appendValues(current *page, count int) error {
	vector, storedCount, encoding := d.vector, current.values.count, d.layout.Encoding
	if encoding == parquet.EncodingDeltaByteArray && vector.Kind.HasDictionary() {
		return d.appendStringRuns(current, count)
	}
	source, err := d.readBlock(current.values)
	if err != nil {
		return err
	}
	if d.hasCodePages() {
		vector.Codes = parquet.Resize(vector.Codes, len(vector.Codes)+count)
		return parquet.DecodeCodes(vector.Codes[len(vector.Codes)-count:], source, d.entryCount)
	}
	d.numbers = parquet.Resize(d.numbers, len(d.numbers)+count)
	output := d.numbers[len(d.numbers)-count:]
	switch {
	case encoding == parquet.EncodingDelta && vector.Kind == batch.KindInt:
		_, err = parquet.DecodeDeltas(output, source, storedCount)
	case encoding == parquet.EncodingPlain && vector.Kind == batch.KindFloat && len(source) == 8*storedCount:
		decodePlainNumbers(output, source)
	case encoding == parquet.EncodingPlain && vector.Kind == batch.KindBool && len(source) == (storedCount+7)/8:
		parquet.Unpack(output, source, 1)
	default:
		err = fmt.Errorf("%d bytes in encoding %d do not hold %d values of kind %s", len(source), encoding, storedCount, vector.Kind)
	}
	return err
}

func decodePlainNumbers(values []int64, source []byte) {
	for index := range values {
		values[index] = int64(binary.LittleEndian.Uint64(source[8*index:]))
	}
}

// decodeLengths sets d.prefixLengths and d.suffixLengths to those of the first count values of a DELTA_BYTE_ARRAY page.
func (d *Decoder) decodeLengths(current *page, count int) error {
	if current.lengths == nil {
		return errMalformedTrailer
	}
	d.prefixLengths, d.suffixLengths = parquet.Resize(d.prefixLengths, count), parquet.Resize(d.suffixLengths, count)
	source, err := d.readBlock(current.lengths)
	if err == nil {
		source, err = parquet.DecodeDeltas(d.prefixLengths, source, current.values.count)
	}
	if err == nil {
		_, err = parquet.DecodeDeltas(d.suffixLengths, source, current.values.count)
	}
	if err == nil && d.prefixLengths[0] != 0 {
		err = parquet.ErrMalformed
	}
	return err
}

// appendStringRuns decodes the first count values of a DELTA_BYTE_ARRAY page into one dictionary entry per run.
func (d *Decoder) appendStringRuns(current *page, count int) error {
	vector := d.vector
	end, err := int64(len(vector.Dictionary.Data)), d.decodeLengths(current, count)
	if err == nil {
		vector.Dictionary.Data, err = d.appendBlock(vector.Dictionary.Data, current.values)
	}
	if err != nil {
		return err
	}
	if text, size := vector.Dictionary.Data[end:], d.suffixLengths[0]; uint64(size) <= uint64(len(text)) && vector.continuesRun(text[:size]) {
		vector.Dictionary.Data = append(vector.Dictionary.Data[:end], text[size:]...)
		d.prefixLengths[0], d.suffixLengths[0] = size, 0
	}
	vector.Codes = parquet.Resize(vector.Codes, len(vector.Codes)+count)
	entryCount := vector.Dictionary.Len()
	codes, offsets := vector.Codes[len(vector.Codes)-count:], parquet.Resize(vector.Dictionary.Offsets, entryCount+1+count)
	var lengthUnion int64
	for index, suffix := range d.suffixLengths {
		entryCount += convertToBit(d.prefixLengths[index] == 0)
		end, lengthUnion = end+suffix, lengthUnion|suffix
		offsets[entryCount], codes[index] = uint32(end), uint32(entryCount-1)
	}
	vector.Dictionary.Offsets = offsets[:entryCount+1]
	if excess := int64(len(vector.Dictionary.Data)) - end; uint64(lengthUnion) >= MaxSize || end > MaxSize || excess < 0 || excess > 0 && count == current.values.count {
		return parquet.ErrMalformed
	}
	vector.Dictionary.Data = vector.Dictionary.Data[:end]
	return nil
}

// appendSelectedStrings is appendStringRuns for d.selectedValues. It copies no other text.
func (d *Decoder) appendSelectedStrings(current *page) (err error) {
	if err := d.decodeLengths(current, int(d.selectedValues[len(d.selectedValues)-1])+1); err != nil {
		return err
	}
	text, err := d.readBlock(current.values)
	if err != nil {
		return err
	}
	vector, pending, isAppended := d.vector, d.selectedValues, false
	var value []byte
	for index, suffix := range d.suffixLengths {
		if uint64(suffix) > uint64(len(text)) {
			return parquet.ErrMalformed
		}
		if d.prefixLengths[index] == 0 {
			value, isAppended = text[:suffix], false
		}
		if text = text[suffix:]; index == int(pending[0]) {
			if !isAppended && !vector.continuesRun(value) {
				vector.appendEntry(value)
			}
			vector.Codes, pending, isAppended = append(vector.Codes, uint32(vector.Dictionary.Len()-1)), pending[1:], true
		}
	}
	return nil
}

// continuesRun reports whether value has at least minSharedRunSize bytes and equals the last entry.
func (v *Vector) continuesRun(value []byte) bool {
	return len(value) >= minSharedRunSize && v.Dictionary.Len() > 0 && bytes.Equal(value, v.Dictionary.Value(uint32(v.Dictionary.Len()-1)))
}

func (v *Vector) appendEntry(value []byte) {
	v.Dictionary.Data = append(parquet.Reserve(v.Dictionary.Data, len(value)), value...)
	v.Dictionary.Offsets = append(v.Dictionary.Offsets, uint32(len(v.Dictionary.Data)))
}

// convertToBit compiles without a branch.
func convertToBit(value bool) int {
	if value {
		return 1
	}
	return 0
}
