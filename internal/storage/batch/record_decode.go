package batch

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"slices"

	"github.com/zorvane/zorvane/internal/platform/simd"
)

// reader decodes untrusted bytes. After the first failure, every read returns
// a zero value, so callers check hasFailed once per column.
type reader struct {
	data      []byte
	offset    int
	hasFailed bool
}

func (r *reader) fail() { r.offset, r.hasFailed = len(r.data), true }

func (r *reader) remaining() int { return len(r.data) - r.offset }

func (r *reader) readUvarint() uint64 {
	value, length := binary.Uvarint(r.data[r.offset:])
	if length <= 0 {
		r.fail()
		return 0
	}
	r.offset += length
	return value
}

// readCount reads a number in the range [0, limit].
func (r *reader) readCount(limit int) int {
	count := r.readUvarint()
	if limit < 0 || count > uint64(limit) {
		r.fail()
		return 0
	}
	return int(count)
}

func (r *reader) readBytes(length int) []byte {
	if length > r.remaining() {
		r.fail()
		return nil
	}
	r.offset += length
	return r.data[r.offset-length : r.offset : r.offset]
}

// decodeShortUvarint decodes the uvarint at the start of word without a branch on its length, which is 9 if it does not fit.
func decodeShortUvarint(word uint64) (value uint64, length int) {
	ends := ^word & 0x8080808080808080
	value = word & (ends ^ (ends - 1)) & 0x7f7f7f7f7f7f7f7f
	value = value&0x007f007f007f007f | value&0x7f007f007f007f00>>1
	value = value&0x00003fff00003fff | value&0x3fff00003fff0000>>2
	return value&0x0fffffff | value>>32<<28, bits.TrailingZeros64(ends)/8 + 1
}

// readVarints reads count zigzag varints into the buffer of values.
func (r *reader) readVarints(values []int64, count int) []int64 {
	if count > r.remaining() {
		r.fail()
		return values[:0]
	}
	values = resize(values, count)
	data, offset := r.data, r.offset
	for i := range values {
		var zigzag uint64
		if length := 0; offset+8 <= len(data) {
			zigzag, length = decodeShortUvarint(binary.LittleEndian.Uint64(data[offset : offset+8]))
			if length <= 8 {
				values[i], offset = int64(zigzag>>1)^-int64(zigzag&1), offset+length
				continue
			}
		}
		r.offset = offset
		zigzag = r.readUvarint()
		values[i], offset = int64(zigzag>>1)^-int64(zigzag&1), r.offset
	}
	r.offset = offset
	return values
}

// readTimes reads count differences into the buffer of times, and returns the times in nanoseconds.
func (r *reader) readTimes(times []int64, count int, timeUnit int64) []int64 {
	times = r.readVarints(times, count)
	previous := int64(0)
	for i, difference := range times {
		previous += difference
		times[i] = previous * timeUnit
	}
	return times
}

// decodeBody decodes r.body into r.Batch. It verifies every length, row and
// code, so a consumer cannot index out of range. The checksum protects the
// invariants that only affect results, such as distinct dictionary entries.
func (r *Record) decodeBody(version byte, packedSection []byte) error {
	const minColumnBytes = 3
	input, packed := &reader{data: r.body}, &reader{data: packedSection}
	events := &r.Batch
	events.RowCount = r.RowCount
	timeUnit := int64(1)
	if version == 1 {
		packed, r.ColumnCount = input, input.readCount(maxColumnCount)
	} else {
		timeUnit = int64(packed.readUvarint())
	}
	r.hexText = slices.Grow(r.hexText[:0], 2*len(packedSection))
	if names := input.readBytes(input.readCount(input.remaining())); r.names != string(names) {
		r.names = string(names)
	}
	events.Times = packed.readTimes(events.Times, r.RowCount, timeUnit)
	if input.hasFailed || packed.hasFailed || r.ColumnCount > input.remaining()/minColumnBytes {
		return fmt.Errorf("%w: invalid names or times", ErrCorruptRecord)
	}

	for i := range events.Columns { // An element that this record does not use must not keep an earlier one's memory alive.
		events.Columns[i].Name, events.Columns[i].Dictionary.Data = "", nil
	}
	events.Columns = slices.Grow(events.Columns[:0], r.ColumnCount)[:r.ColumnCount]
	names, valueBudget := r.names, MaxBytes/valueOverheadBytes+KeyColumnCount*r.RowCount
	for i := range events.Columns {
		column := &events.Columns[i]
		nameLength := input.readCount(len(names))
		previousBytes := column.measureCapacity()
		kind := input.readCount(packedFlag + KindCount - 1)
		column.reset(names[:nameLength], Kind(kind%packedFlag))
		names = names[nameLength:]
		valueCount := input.readCount(min(r.RowCount, valueBudget))
		valueBudget -= valueCount
		input.readRows(column, valueCount, r.RowCount)
		if kind >= packedFlag {
			r.readPackedValues(column, input, packed)
		} else {
			input.readValues(column)
		}
		r.columnBytes += column.measureCapacity() - previousBytes
		if input.hasFailed || packed.hasFailed || valueCount == 0 {
			return fmt.Errorf("%w: invalid column %d", ErrCorruptRecord, i)
		}
	}
	if input.remaining() > 0 || packed.remaining() > 0 {
		return fmt.Errorf("%w: %d bytes after the last column", ErrCorruptRecord, max(input.remaining(), packed.remaining()))
	}
	return nil
}

func (r *reader) readRows(column *Column, valueCount, rowCount int) {
	rows := slices.Grow(column.Rows, valueCount)
	switch {
	case valueCount == rowCount:
		rows = rows[:valueCount]
		simd.FillSequence(rows, 0)
	case hasRowBitmap(valueCount, rowCount):
		bitmap := r.readBytes((rowCount + 7) / 8)
		// The bitmap may have more bits than valueCount, so room is made for one part at a time.
		const partBytes = 64
		for offset := 0; offset < len(bitmap) && len(rows) <= valueCount; offset += partBytes {
			part := bitmap[offset:min(offset+partBytes, len(bitmap))]
			rows = slices.Grow(rows, 8*len(part))
			rows = rows[:len(rows)+simd.ListSetBits(rows[len(rows):], part, uint32(8*offset))]
		}
		if len(rows) != valueCount || len(rows) > 0 && int(rows[len(rows)-1]) >= rowCount {
			r.fail()
		}
	default:
		nextRow := 0
		for range valueCount {
			row := nextRow + r.readCount(rowCount-1-nextRow)
			rows, nextRow = append(rows, uint32(row)), row+1
		}
	}
	column.Rows = rows
}

func (r *reader) readValues(column *Column) {
	switch column.Kind {
	case KindString, KindArray:
		column.Dictionary.Data = r.readBytes(r.readOffsets(column))
		r.readCodes(column)
	case KindFloat:
		data := r.readBytes(8 * len(column.Rows))
		column.Floats = resize(column.Floats, len(data)/8)
		for i := range column.Floats {
			column.Floats[i] = math.Float64frombits(binary.LittleEndian.Uint64(data[8*i:]))
		}
	case KindInt:
		column.Ints = r.readVarints(column.Ints, len(column.Rows))
	case KindBool:
		column.Ints = r.readVarints(column.Ints, len(column.Rows))
		if slices.ContainsFunc(column.Ints, func(value int64) bool { return uint64(value) > 1 }) {
			r.fail()
		}
	default:
		r.fail()
	}
}

func (r *Record) readPackedValues(column *Column, input, packed *reader) {
	switch {
	case column.Kind == KindFloat:
		scaled := packed.readVarints(column.Ints, len(column.Rows))
		column.Ints, column.Floats = scaled[:0], resize(column.Floats, len(scaled))
		for i, value := range scaled {
			column.Floats[i] = decodeDecimal(value)
		}
	case column.Kind.HasDictionary():
		start, dataBytes := len(r.hexText), input.readOffsets(column)
		source := packed.readBytes(dataBytes / 2)
		r.hexText, _ = extend(r.hexText, 2*len(source))
		simd.EncodeHex(r.hexText[start:], source)
		if column.Dictionary.Data = slices.Clip(r.hexText[start:]); len(column.Dictionary.Data) != dataBytes {
			input.fail()
		}
		input.readCodes(column)
	default:
		input.fail()
	}
}

// readOffsets reads the lengths of the dictionary's entries, and returns their sum.
func (r *reader) readOffsets(column *Column) (dataBytes int) {
	entryCount := r.readCount(min(len(column.Rows), r.remaining()))
	offsets := resize(column.Dictionary.Offsets, entryCount+1)
	offsets[0] = 0
	for i := range entryCount {
		if r.offset < len(r.data) && r.data[r.offset] < 0x80 {
			dataBytes, r.offset = dataBytes+int(r.data[r.offset]), r.offset+1
		} else {
			dataBytes += r.readCount(maxBodyBytes - dataBytes)
		}
		offsets[i+1] = uint32(dataBytes)
	}
	column.Dictionary.Offsets = offsets
	return dataBytes
}

func (r *reader) readCodes(column *Column) {
	entryCount, valueCount := column.Dictionary.Len(), len(column.Rows)
	width := getCodeWidth(entryCount, valueCount)
	planes := r.readBytes(width * valueCount)
	if r.hasFailed || entryCount == 0 {
		r.fail()
		return
	}
	codes := resize(column.Codes, valueCount)
	column.Codes = codes
	if entryCount == valueCount {
		simd.FillSequence(codes, 0)
		return
	}
	if width == 0 {
		clear(codes)
		return
	}
	simd.WidenBytes(codes, planes[:valueCount])
	for planeIndex := 1; planeIndex < width; planeIndex++ {
		plane, shift := planes[planeIndex*valueCount:][:len(codes)], uint(8*planeIndex)&31
		for i, value := range plane {
			codes[i] |= uint32(value) << shift
		}
	}
	if simd.FindMaximum(codes) >= uint32(entryCount) {
		r.fail()
	}
}
