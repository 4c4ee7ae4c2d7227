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

func appendBody(dst []byte, events *Batch) []byte {
	nameBytes, minBytes := 0, events.RowCount
	for i := range events.Columns {
		column := &events.Columns[i]
		nameBytes += len(column.Name)
		minBytes += len(column.Dictionary.Data) + len(column.Dictionary.Offsets) + len(column.Ints) + 8*len(column.Floats)
	}
	dst = reserve(dst, (nameBytes+minBytes)*9/8)
	dst = appendCount(appendCount(dst, len(events.Columns)), nameBytes)
	for i := range events.Columns {
		dst = append(dst, events.Columns[i].Name...)
	}
	previousTime := int64(0)
	for _, eventTime := range events.Times {
		dst, previousTime = binary.AppendVarint(dst, eventTime-previousTime), eventTime
	}
	for i := range events.Columns {
		column := &events.Columns[i]
		dst = append(appendCount(dst, len(column.Name)), byte(column.Kind))
		dst = appendRows(dst, column.Rows, events.RowCount)
		switch column.Kind {
		case KindString, KindArray:
			dst = appendStrings(dst, column)
		case KindFloat:
			for _, value := range column.Floats {
				dst = binary.LittleEndian.AppendUint64(dst, math.Float64bits(value))
			}
		default:
			for _, value := range column.Ints {
				dst = binary.AppendVarint(dst, value)
			}
		}
	}
	return dst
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

func appendStrings(dst []byte, column *Column) []byte {
	offsets, entryCount := column.Dictionary.Offsets, column.Dictionary.Len()
	dst = appendCount(dst, entryCount)
	for i := range entryCount {
		dst = appendCount(dst, int(offsets[i+1]-offsets[i]))
	}
	dst = append(dst, column.Dictionary.Data...)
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
