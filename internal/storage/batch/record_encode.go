package batch

import (
	"encoding/binary"
	"math"
	"slices"
)

// hasRowBitmap reports whether a sparse column stores its rows as a bitmap
// instead of as deltas.
func hasRowBitmap(valueCount, rowCount int) bool { return 8*valueCount >= rowCount }

// getCodeWidth returns the bytes per code, or 0 if the codes are implied:
// entries are in order of first use, so the codes are all 0 or count upward.
func getCodeWidth(entryCount, valueCount int) int {
	switch {
	case entryCount == 1 || entryCount == valueCount:
		return 0
	case entryCount <= 1<<8:
		return 1
	case entryCount <= 1<<16:
		return 2
	default:
		return 4
	}
}

func appendCount(dst []byte, count int) []byte { return binary.AppendUvarint(dst, uint64(count)) }

// extend lengthens dst by length bytes of unspecified content, and returns them as tail.
func extend(dst []byte, length int) (extended, tail []byte) {
	extended = slices.Grow(dst, length)[:len(dst)+length]
	return extended, extended[len(dst):]
}

// recordBody is an encoded batch. S2 finds few matches in packed, so only main is compressed.
type recordBody struct {
	main, packed []byte
}

// encode replaces the contents of b.
func (b *recordBody) encode(events *Batch) {
	nameBytes, minBytes := 0, 0
	for i := range events.Columns {
		column := &events.Columns[i]
		nameBytes += len(column.Name)
		minBytes += len(column.Dictionary.Data) + len(column.Dictionary.Offsets) + len(column.Ints) + 8*len(column.Floats)
	}
	b.main = appendCount(reserve(b.main[:0], (nameBytes+minBytes)*9/8), nameBytes)
	for i := range events.Columns {
		b.main = append(b.main, events.Columns[i].Name...)
	}
	b.packed = appendTimes(b.packed[:0], events.Times)
	for i := range events.Columns {
		b.appendColumn(&events.Columns[i], events.RowCount)
	}
}

func (b *recordBody) appendColumn(column *Column, rowCount int) {
	kind, isPacked := byte(column.Kind), false
	if column.Kind == KindFloat {
		b.packed, isPacked = appendDecimals(b.packed, column.Floats)
	} else {
		b.packed, isPacked = appendPackedHex(b.packed, column.Dictionary.Data)
	}
	if isPacked {
		kind += packedFlag
	}
	dst := appendRows(append(appendCount(b.main, len(column.Name)), kind), column.Rows, rowCount)
	switch {
	case column.Kind.HasDictionary():
		dst = appendStrings(dst, column, isPacked)
	case column.Kind != KindFloat:
		for _, value := range column.Ints {
			dst = binary.AppendVarint(dst, value)
		}
	case !isPacked:
		for _, value := range column.Floats {
			dst = binary.LittleEndian.AppendUint64(dst, math.Float64bits(value))
		}
	}
	b.main = dst
}

func appendRows(dst []byte, rows []uint32, rowCount int) []byte {
	dst = appendCount(dst, len(rows))
	switch {
	case len(rows) == rowCount:
	case hasRowBitmap(len(rows), rowCount):
		var bitmap []byte
		dst, bitmap = extend(dst, (rowCount+7)/8)
		clear(bitmap)
		for _, row := range rows {
			bitmap[row/8] |= 1 << (row % 8)
		}
	default:
		nextRow := uint32(0)
		for _, row := range rows {
			dst, nextRow = appendCount(dst, int(row-nextRow)), row+1
		}
	}
	return dst
}

func appendStrings(dst []byte, column *Column, isPacked bool) []byte {
	offsets, entryCount := column.Dictionary.Offsets, column.Dictionary.Len()
	dst = appendCount(dst, entryCount)
	for i := range entryCount {
		dst = appendCount(dst, int(offsets[i+1]-offsets[i]))
	}
	if !isPacked {
		dst = append(dst, column.Dictionary.Data...)
	}
	width := getCodeWidth(entryCount, len(column.Codes))
	dst, planes := extend(dst, width*len(column.Codes))
	for planeIndex := range width {
		plane, shift := planes[planeIndex*len(column.Codes):][:len(column.Codes)], uint(8*planeIndex)&31
		for i, code := range column.Codes {
			plane[i] = byte(code >> shift)
		}
	}
	return dst
}
