package segment

import (
	"encoding/binary"
	"strconv"

	"github.com/zeebo/xxh3"

	"github.com/zorvane/zorvane/internal/platform/varint"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment/bloom"
	"github.com/zorvane/zorvane/internal/storage/segment/chunk"
	"github.com/zorvane/zorvane/internal/storage/segment/parquet"
)

// The overflow column is a repeated group with one (name, kind, value) entry
// per folded value. Its leaves are string chunks over slots: a row takes one
// slot per entry, or one empty slot. Each folded Column has a dictionary entry
// of its own in the name leaf, so a long name is stored once.

const overflowName = "_overflow"

// The leaves of the overflow column.
const (
	nameLeaf = iota
	kindLeaf
	valueLeaf
	overflowLeafCount
)

var overflowLeaves = []parquet.Leaf{
	nameLeaf:  {Name: "name", Type: parquet.TypeByteArray},
	kindLeaf:  {Name: "kind", Type: parquet.TypeByteArray},
	valueLeaf: {Name: "value", Type: parquet.TypeByteArray},
}

// maxNameFilterBlockCount bounds the index bytes for the folded names of a row
// group. Past about 6,000 names the filter saturates, which only costs reads.
const maxNameFilterBlockCount = 128

// overflowIndex is the index entry of a row group's overflow column. It is zero if nothing is folded.
type overflowIndex struct {
	slotCount int
	leafSizes [overflowLeafCount]int
	// checksum covers the three leaves together.
	checksum uint32
	// nameFilter holds hashColumn of each folded column.
	nameFilter bloom.Filter
	// absentNames is set if the index was parsed. It is the only part of a footer that changes.
	absentNames *absentNames
}

func hashColumn(column Column) uint64 { return xxh3.HashStringSeed(column.Name, uint64(column.Kind)) }

func (o *overflowIndex) getSize() int64 {
	return int64(o.leafSizes[nameLeaf] + o.leafSizes[kindLeaf] + o.leafSizes[valueLeaf])
}

// splitLeaves cuts data, of getSize bytes, into the chunks of the leaves.
func (o *overflowIndex) splitLeaves(data []byte) (leaves [overflowLeafCount][]byte) {
	for leaf, size := range o.leafSizes {
		leaves[leaf], data = data[:size], data[size:]
	}
	return leaves
}

func (o *overflowIndex) appendTo(destination []byte) []byte {
	if destination = varint.AppendCount(destination, o.slotCount); o.slotCount == 0 {
		return destination
	}
	for _, size := range o.leafSizes {
		destination = varint.AppendCount(destination, size)
	}
	return varint.AppendBytes(binary.LittleEndian.AppendUint32(destination, o.checksum), []byte(o.nameFilter))
}

func (o *overflowIndex) readFrom(cursor *varint.Cursor) {
	if o.slotCount = cursor.ReadCount(chunk.MaxLevelCount); o.slotCount == 0 {
		return
	}
	for leaf := range o.leafSizes {
		o.leafSizes[leaf] = cursor.ReadCount(chunk.MaxSize)
	}
	o.checksum, o.nameFilter = cursor.ReadUint32(), cursor.ReadBytes()
	cursor.Require(len(o.nameFilter)%bloom.BlockSize == 0)
	o.absentNames = new(absentNames)
}

// overflowEncoder turns folded columns into the leaves of the overflow column.
type overflowEncoder struct {
	leaves      [overflowLeafCount]batch.Column
	repetitions []uint32
	// nextEntries holds, for each row, the index of its next unwritten entry.
	nextEntries []uint32
	values      interner
	valueCodes  []uint32
	text        []byte
}

// buildLeaves fills e.leaves and e.repetitions and returns the slot count. The
// row r of a column is written as row newRows[r], unless newRows is nil.
func (e *overflowEncoder) buildLeaves(columns []*batch.Column, rowCount int, newRows []uint32) int {
	getRow := func(row uint32) uint32 {
		if newRows != nil {
			return newRows[row]
		}
		return row
	}
	e.nextEntries = parquet.Resize(e.nextEntries, rowCount)
	clear(e.nextEntries)
	for _, column := range columns {
		for _, row := range column.Rows {
			e.nextEntries[getRow(row)]++
		}
	}
	slotCount := e.assignSlots()
	for kind := range batch.Kind(batch.KindCount) {
		appendEntry(&e.leaves[kindLeaf].Dictionary, kind.String())
	}
	e.values.reset()
	for _, column := range columns {
		nameCode := appendEntry(&e.leaves[nameLeaf].Dictionary, column.Name)
		e.valueCodes = e.valueCodes[:0]
		for code := range uint32(column.Dictionary.Len()) {
			e.valueCodes = append(e.valueCodes, e.values.internValue(&e.leaves[valueLeaf].Dictionary, column.Dictionary.Value(code)))
		}
		for index, row := range column.Rows {
			entry := e.nextEntries[getRow(row)]
			e.nextEntries[getRow(row)]++
			e.leaves[nameLeaf].Codes[entry], e.leaves[kindLeaf].Codes[entry] = nameCode, uint32(column.Kind)
			e.leaves[valueLeaf].Codes[entry] = e.encodeValue(column, index)
		}
	}
	return slotCount
}

// assignSlots turns the entry counts in e.nextEntries into entry indexes, and sizes the leaves.
func (e *overflowEncoder) assignSlots() (slotCount int) {
	for leaf := range e.leaves {
		resetColumn(&e.leaves[leaf], Column{Kind: batch.KindString})
	}
	slots := e.leaves[nameLeaf].Rows
	e.repetitions = e.repetitions[:0]
	for row, count := range e.nextEntries {
		e.nextEntries[row] = uint32(len(slots))
		if count > 0 {
			slots = parquet.AppendSequence(slots, uint32(slotCount), int(count))
			e.repetitions = parquet.AppendSequence(e.repetitions, uint32(slotCount)+1, int(count)-1)
		}
		slotCount += max(int(count), 1)
	}
	for leaf := range e.leaves {
		e.leaves[leaf].Rows, e.leaves[leaf].Codes = slots, parquet.Resize(e.leaves[leaf].Codes, len(slots))
	}
	return slotCount
}

func (e *overflowEncoder) encodeValue(column *batch.Column, index int) uint32 {
	switch column.Kind {
	case batch.KindBool:
		e.text = strconv.AppendBool(e.text[:0], column.Ints[index] != 0)
	case batch.KindInt:
		e.text = strconv.AppendInt(e.text[:0], column.Ints[index], 10)
	case batch.KindFloat:
		e.text = strconv.AppendFloat(e.text[:0], column.Floats[index], 'g', -1, 64)
	default:
		return e.valueCodes[column.Codes[index]]
	}
	return e.values.internValue(&e.leaves[valueLeaf].Dictionary, e.text)
}
