package segment

import (
	"encoding/binary"
	"math"
	"slices"
	"unsafe"

	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/platform/varint"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment/bloom"
	"github.com/zorvane/zorvane/internal/storage/segment/chunk"
	"github.com/zorvane/zorvane/internal/storage/segment/parquet"
)

const (
	indexMagic    = "ZSG"
	formatVersion = 2
	// requestIDsVersion is the version of a file that has request IDs.
	requestIDsVersion = 3
	// indexSuffixSize covers what follows the index body: its checksum, its
	// size, indexMagic and formatVersion.
	indexSuffixSize = 4 + 4 + len(indexMagic) + 1
)

// Footer is the parsed index of a segment. It is immutable and safe to share.
type Footer struct {
	RowCount  int64
	RowGroups []RowGroup
	// Columns lists the fields that have a Parquet column, and the order columns. _time and folded fields are not listed.
	Columns []Column
	// IsVersion1 marks a file whose token filters were built with the rules of format version 1.
	IsVersion1 bool

	stripes       []filterStripe
	requestBlocks []RequestBlock
	indexSize     int
}

// Column is a (name, kind) pair.
type Column struct {
	Name string
	Kind batch.Kind
}

// RowGroup describes a horizontal partition of a segment.
//
// Invariants:
//  1. Its chunks are contiguous: _time, the columns in the order of records, the overflow leaves.
//  2. The values of one Column are either all in a chunk of their own or all folded.
type RowGroup struct {
	RowCount int
	// MinTime and MaxTime are the inclusive bounds of _time.
	MinTime, MaxTime int64
	// Range covers all chunks of the row group.
	Range Range
	// HasFilter reports whether the row group has a token filter.
	HasFilter bool

	// typicalTimes holds about three quarters or more of the rows.
	typicalTimes timeRange
	// isFull marks a compact row group that a merge does not need to enlarge.
	isFull bool
	// isClustered marks a row group whose rows a merge has chosen by source or by time.
	isClustered  bool
	filterSize   int
	timeSize     int
	timeChecksum uint32
	// records holds one serialized chunkRecord per column with values.
	records  []byte
	overflow overflowIndex
}

// Chunk locates the values of one column in one row group.
type Chunk struct {
	Column
	// Range is what [Decoder.DecodeChunk] needs. The folded chunks of a row group share one range.
	Range Range
	// RowCount is the number of rows of the row group.
	RowCount int
	// IsFolded marks a column that may have values in the overflow column. Its
	// value count and bounds are unknown, and it may decode to no values.
	IsFolded bool
	// ValueCount is the number of rows that have a value, unless IsFolded.
	ValueCount int
	// HasBounds reports whether the inclusive bounds for Kind are set: MinInt
	// and MaxInt for integers and booleans, MinFloat and MaxFloat for floats.
	HasBounds          bool
	MinInt, MaxInt     int64
	MinFloat, MaxFloat float64
	// Filter, if set, holds the tokens of all strings of the chunk.
	Filter bloom.Filter
	// Blocks, if the caller sets it, is the cache of the chunk's file.
	Blocks BlockCache

	checksum uint32
	overflow *overflowIndex
}

// chunkRecord is the index entry of a column's chunk.
type chunkRecord struct {
	columnIndex, size, valueCount int
	checksum                      uint32
	hasBounds                     bool
	// minimum and maximum are integers, or the bits of floats.
	minimum, maximum int64
	// filter takes the place of the bounds in a chunk of strings.
	filter bloom.Filter
}

func appendChunkRecord(destination []byte, record *chunkRecord) []byte {
	destination = varint.AppendCount(destination, record.columnIndex<<1|convertToBit(record.hasBounds || record.filter != nil))
	destination = varint.AppendCount(varint.AppendCount(destination, record.size), record.valueCount)
	destination = binary.LittleEndian.AppendUint32(destination, record.checksum)
	if record.filter != nil {
		destination = varint.AppendBytes(destination, []byte(record.filter))
	} else if record.hasBounds {
		destination = binary.AppendVarint(binary.AppendVarint(destination, record.minimum), record.maximum)
	}
	return destination
}

func (f *Footer) readChunkRecord(cursor *varint.Cursor, group *RowGroup) (record chunkRecord) {
	tag := cursor.ReadCount(len(f.Columns)<<1 - 1)
	record.columnIndex, record.hasBounds = tag>>1, tag&1 != 0
	record.size, record.valueCount, record.checksum = cursor.ReadCount(chunk.MaxTextSize), cursor.ReadCount(group.RowCount), cursor.ReadUint32()
	if record.hasBounds && !cursor.Failed && f.Columns[record.columnIndex].Kind == batch.KindString {
		record.hasBounds, record.filter = false, cursor.ReadBytes()
		cursor.Require(len(record.filter) > 0 && len(record.filter)%bloom.BlockSize == 0)
	} else if record.hasBounds {
		record.minimum, record.maximum = cursor.ReadInt64(), cursor.ReadInt64()
	}
	return record
}

// iterateRecords yields each record of a row group with the offset of its chunk.
func (f *Footer) iterateRecords(group *RowGroup) func(yield func(chunkRecord, int64) bool) {
	return func(yield func(chunkRecord, int64) bool) {
		cursor, offset := varint.Cursor{Rest: group.records}, group.Range.Offset+int64(group.timeSize)
		for len(cursor.Rest) > 0 {
			record := f.readChunkRecord(&cursor, group)
			if !yield(record, offset) {
				return
			}
			offset += int64(record.size)
		}
	}
}

func convertToBit(value bool) int {
	if value {
		return 1
	}
	return 0
}

// appendIndexBody serializes everything that parseIndexBody reads.
func (f *Footer) appendIndexBody(destination []byte) []byte {
	destination = varint.AppendCount(destination, len(f.Columns))
	for _, column := range f.Columns {
		destination = varint.AppendBytes(append(destination, byte(column.Kind)), column.Name)
	}
	destination = varint.AppendCount(destination, len(f.RowGroups))
	for index := range f.RowGroups {
		group := &f.RowGroups[index]
		destination = binary.AppendVarint(varint.AppendCount(destination, group.RowCount), group.MinTime)
		for _, bound := range [...]int64{group.MaxTime, group.typicalTimes.first, group.typicalTimes.last} {
			destination = binary.AppendVarint(destination, bound-group.MinTime)
		}
		destination = append(destination, byte(convertToBit(group.isFull)|convertToBit(group.isClustered)<<1))
		destination = varint.AppendCount(destination, group.filterSize/bloom.BlockSize)
		destination = binary.LittleEndian.AppendUint32(varint.AppendCount(destination, group.timeSize), group.timeChecksum)
		destination = group.overflow.appendTo(varint.AppendBytes(destination, group.records))
	}
	destination = varint.AppendCount(destination, len(f.stripes))
	for _, stripe := range f.stripes {
		destination = binary.LittleEndian.AppendUint32(varint.AppendCount(destination, int(stripe.location.Size)), stripe.checksum)
	}
	if f.getVersion() == requestIDsVersion {
		destination = f.appendRequestBlocks(destination)
	}
	return destination
}

// getVersion returns the oldest version in which the file can be written.
func (f *Footer) getVersion() byte {
	if len(f.requestBlocks) > 0 {
		return requestIDsVersion
	}
	return formatVersion
}

// appendIndexSuffix completes an index whose body of bodySize bytes ends destination,
// and ends the file, whose FileMetaData starts at destination[metadataStart].
func appendIndexSuffix(destination []byte, bodySize, metadataStart int, version byte) []byte {
	bodyEnd := len(destination)
	destination = binary.LittleEndian.AppendUint32(append(destination, 0, 0, 0, 0), uint32(bodySize))
	destination = parquet.AppendFileEnd(append(append(destination, indexMagic...), version), metadataStart)
	binary.LittleEndian.PutUint32(destination[bodyEnd:], computeIndexChecksum(destination[bodyEnd-bodySize:bodyEnd], destination[bodyEnd:]))
	return destination
}

// computeIndexChecksum covers the body and all later bytes of the file except the checksum itself.
func computeIndexChecksum(body, suffix []byte) uint32 {
	return crc32c.Update(crc32c.Checksum(body), suffix[4:])
}

// ParseFooter parses the index in tail, which is the last [Info.FooterSize] or
// more bytes of a segment of fileSize bytes. It does not retain tail.
func ParseFooter(tail []byte, fileSize int64) (*Footer, error) {
	bodyEnd := len(tail) - indexSuffixSize - parquet.FileEndSize
	if bodyEnd < 0 || string(tail[bodyEnd+8:][:len(indexMagic)]) != indexMagic {
		return nil, newCorruptionError("the last %d bytes do not end with a segment index", len(tail))
	}
	suffix := tail[bodyEnd:]
	bodySize := int(binary.LittleEndian.Uint32(suffix[4:]))
	if bodySize > bodyEnd {
		return nil, newCorruptionError("the index needs %d bytes, but the tail has %d", bodySize+len(suffix), len(tail))
	}
	body := tail[bodyEnd-bodySize : bodyEnd]
	if actual, expected := computeIndexChecksum(body, suffix), binary.LittleEndian.Uint32(suffix); actual != expected {
		return nil, newCorruptionError("the index has checksum %08x, expected %08x", actual, expected)
	}
	version := suffix[indexSuffixSize-1]
	if version < 1 || version > requestIDsVersion {
		return nil, newCorruptionError("format version %d is not a supported version, 1 to %d", version, requestIDsVersion)
	}
	return parseIndexBody(slices.Clone(body), fileSize, version)
}

// parseIndexBody retains body. It validates the chunk records but keeps them serialized.
func parseIndexBody(body []byte, fileSize int64, version byte) (*Footer, error) {
	footer, cursor := &Footer{indexSize: len(body), IsVersion1: version == 1}, varint.Cursor{Rest: body}
	footer.Columns = make([]Column, cursor.ReadCount(maxColumnCount+hiddenColumnCount))
	for index := range footer.Columns {
		kind, name := batch.Kind(cursor.ReadCount(batch.KindCount-1)), cursor.ReadBytes()
		footer.Columns[index] = Column{Kind: kind, Name: unsafe.String(unsafe.SliceData(name), len(name))} //nolint:gosec // body is private and never modified.
	}
	footer.RowGroups = make([]RowGroup, cursor.ReadCount(len(body)/8))
	offset := int64(len(parquet.Magic))
	for index := range footer.RowGroups {
		group := &footer.RowGroups[index]
		footer.readRowGroup(&cursor, group, offset)
		offset, footer.RowCount = group.Range.End(), footer.RowCount+int64(group.RowCount)
	}
	footer.stripes = make([]filterStripe, cursor.ReadCount(bloom.MaxStripeCount))
	for index := range footer.stripes {
		footer.stripes[index] = filterStripe{location: Range{offset, int64(cursor.ReadCount(chunk.MaxSize))}, checksum: cursor.ReadUint32()}
		offset = footer.stripes[index].location.End()
	}
	if version >= requestIDsVersion {
		offset = footer.readRequestBlocks(&cursor, offset)
	}
	if cursor.Failed || len(cursor.Rest) > 0 || len(footer.RowGroups)+len(footer.requestBlocks) == 0 {
		return nil, newCorruptionError("malformed index of %d bytes", len(body))
	}
	if offset > fileSize {
		return nil, newCorruptionError("the index describes %d bytes of data, but the file size is %d", offset, fileSize)
	}
	return footer, nil
}

func (f *Footer) readRowGroup(cursor *varint.Cursor, group *RowGroup, offset int64) {
	group.RowCount, group.MinTime = cursor.ReadCount(MaxRowGroupRows), cursor.ReadInt64()
	group.MaxTime = group.MinTime + cursor.ReadInt64()
	group.typicalTimes = timeRange{group.MinTime + cursor.ReadInt64(), group.MinTime + cursor.ReadInt64()}
	flags := cursor.ReadCount(3)
	group.isFull, group.isClustered = flags&1 != 0, flags&2 != 0
	group.filterSize = cursor.ReadCount(maxFilterBlockCount) * bloom.BlockSize
	group.HasFilter = group.filterSize > 0
	group.timeSize, group.timeChecksum = cursor.ReadCount(chunk.MaxSize), cursor.ReadUint32()
	group.records = cursor.ReadBytes()
	group.overflow.readFrom(cursor)
	group.Range = Range{offset, int64(group.timeSize) + group.overflow.getSize()}
	records := varint.Cursor{Rest: group.records}
	for len(records.Rest) > 0 {
		group.Range.Size += int64(f.readChunkRecord(&records, group).size)
	}
	cursor.Require(!records.Failed && group.RowCount > 0)
}

// MemorySize returns the approximate heap size of the footer in bytes.
func (f *Footer) MemorySize() int {
	return int(unsafe.Sizeof(*f)) + f.indexSize + len(f.RowGroups)*int(unsafe.Sizeof(RowGroup{})) +
		len(f.Columns)*int(unsafe.Sizeof(Column{})) + len(f.stripes)*int(unsafe.Sizeof(filterStripe{})) +
		len(f.requestBlocks)*int(unsafe.Sizeof(RequestBlock{}))
}

// AppendChunks appends the chunks of the field name in a row group, at most one
// per kind. It appends none if no row has the field. The name [batch.TimeName]
// gives one [batch.KindInt] chunk of Unix nanoseconds.
func (f *Footer) AppendChunks(destination []Chunk, rowGroup int, name string) []Chunk {
	group := &f.RowGroups[rowGroup]
	if name == batch.TimeName {
		return append(destination, group.getTimeChunk())
	}
	var hasChunk [batch.KindCount]bool
	remainingCount, valueCount := 0, 0
	for index := range f.Columns {
		remainingCount += convertToBit(f.Columns[index].Name == name)
	}
	for record, offset := range f.iterateRecords(group) {
		if remainingCount == 0 {
			break
		}
		if column := &f.Columns[record.columnIndex]; column.Name == name {
			destination, hasChunk[column.Kind] = append(destination, f.newChunk(group, &record, offset)), true
			remainingCount, valueCount = remainingCount-1, valueCount+destination[len(destination)-1].ValueCount
		}
	}
	// A row has at most one value of a name.
	if folded, exists := f.GetOverflowChunk(rowGroup); exists && valueCount < group.RowCount && !batch.IsHiddenColumn(name) && !group.overflow.absentNames.containsName(name) {
		for kind := range batch.Kind(batch.KindCount) {
			if folded.Column = (Column{name, kind}); !hasChunk[kind] && group.overflow.nameFilter.MayContain(hashColumn(folded.Column)) {
				destination = append(destination, folded)
			}
		}
	}
	return destination
}

// AppendAllChunks appends the chunks of a row group other than _time, the order columns and the overflow column.
func (f *Footer) AppendAllChunks(destination []Chunk, rowGroup int) []Chunk {
	group := &f.RowGroups[rowGroup]
	for record, offset := range f.iterateRecords(group) {
		if !batch.IsHiddenColumn(f.Columns[record.columnIndex].Name) {
			destination = append(destination, f.newChunk(group, &record, offset))
		}
	}
	return destination
}

// GetOverflowChunk returns the chunk of all folded fields of a row group, for
// [Decoder.DecodeOverflow], or false if it has none.
func (f *Footer) GetOverflowChunk(rowGroup int) (Chunk, bool) {
	group := &f.RowGroups[rowGroup]
	size := group.overflow.getSize()
	return Chunk{
		Range: Range{group.Range.End() - size, size}, RowCount: group.RowCount, IsFolded: true,
		checksum: group.overflow.checksum, overflow: &group.overflow,
	}, size > 0
}

func (g *RowGroup) getTimeChunk() Chunk {
	return Chunk{
		Column: Column{batch.TimeName, batch.KindInt}, Range: Range{g.Range.Offset, int64(g.timeSize)},
		RowCount: g.RowCount, ValueCount: g.RowCount, HasBounds: true, MinInt: g.MinTime, MaxInt: g.MaxTime, checksum: g.timeChecksum,
	}
}

// sliceChunk returns the bytes of location within data, the bytes of g.Range.
func (g *RowGroup) sliceChunk(data []byte, location Range) []byte {
	return data[location.Offset-g.Range.Offset:][:location.Size]
}

func (f *Footer) newChunk(group *RowGroup, record *chunkRecord, offset int64) Chunk {
	result := Chunk{
		Column: f.Columns[record.columnIndex], Range: Range{offset, int64(record.size)},
		RowCount: group.RowCount, ValueCount: record.valueCount, HasBounds: record.hasBounds, Filter: record.filter, checksum: record.checksum,
	}
	if result.Kind == batch.KindFloat {
		result.MinFloat, result.MaxFloat = math.Float64frombits(uint64(record.minimum)), math.Float64frombits(uint64(record.maximum))
	} else {
		result.MinInt, result.MaxInt = record.minimum, record.maximum
	}
	return result
}
