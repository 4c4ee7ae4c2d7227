package segment

import (
	"cmp"
	"fmt"
	"io"

	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment/bloom"
	"github.com/zorvane/zorvane/internal/storage/segment/chunk"
	"github.com/zorvane/zorvane/internal/storage/segment/parquet"
)

// flushSize is the buffered size from which a streamed file is written out.
const flushSize = 1 << 20

// writtenChunk is the Parquet metadata of a chunk that has been written.
type writtenChunk struct {
	// leaf is 0 for _time, the index in the Parquet schema for a column, and for an
	// overflow leaf its negative index from the end of the schema.
	leaf     int
	rowGroup int
	metadata parquet.ColumnChunk
}

// fileWriter lays out one file: the magic number, the row groups, the filter
// stripes, the request IDs, all-null chunks for the columns that a row group lacks, and the
// metadata. The schema comes last, so it can grow while row groups stream out.
//
// Invariant: endFile succeeds only if the reader's parsers have accepted the index and the trailer of every chunk.
type fileWriter struct {
	// buffer[bufferStart:] holds the bytes after the first flushedSize.
	buffer      []byte
	bufferStart int
	flushedSize int64
	// output receives the flushed bytes. If it is nil, the file stays in buffer.
	output   io.Writer
	checksum uint32
	// hasOneRowGroup is set before a row group that is known to be the only one. Its chunks may then have any codec.
	hasOneRowGroup bool

	schema schemaBuilder
	footer Footer
	// filters is parallel to footer.RowGroups.
	filters []bloom.Filter
	chunks  []writtenChunk
	// records[recordsStart:] holds the chunk records of the current row group.
	records      []byte
	recordsStart int

	validator chunk.Decoder
	// chunkError is the first error of validator in this file.
	chunkError error

	nullEncoder   chunk.Encoder
	leafMetadata  []parquet.ColumnChunk
	groupMetadata []parquet.RowGroup
	index         []byte
}

// beginFile starts a file at the end of buffer.
func (w *fileWriter) beginFile(buffer []byte, output io.Writer) {
	w.buffer, w.bufferStart, w.flushedSize, w.output, w.checksum = buffer, len(buffer), 0, output, 0
	w.buffer = append(w.buffer, parquet.Magic...)
	w.schema.reset()
	w.hasOneRowGroup, w.chunkError = false, nil
	w.footer = Footer{RowGroups: w.footer.RowGroups[:0], stripes: w.footer.stripes[:0], requestBlocks: w.footer.requestBlocks[:0]}
	clear(w.filters)
	w.filters, w.chunks, w.records, w.recordsStart = w.filters[:0], w.chunks[:0], w.records[:0], 0
}

func (w *fileWriter) getOffset() int64 { return w.flushedSize + int64(len(w.buffer)-w.bufferStart) }

func (w *fileWriter) flushIfFull() error {
	if w.output == nil || len(w.buffer) < flushSize {
		return nil
	}
	return w.flushBuffer()
}

func (w *fileWriter) flushBuffer() error {
	data := w.buffer[w.bufferStart:]
	w.checksum, w.flushedSize = crc32c.Update(w.checksum, data), w.flushedSize+int64(len(data))
	if w.output == nil {
		w.bufferStart = len(w.buffer)
		return nil
	}
	w.buffer = w.buffer[:w.bufferStart]
	if _, err := w.output.Write(data); err != nil {
		return fmt.Errorf("write segment: %w", err)
	}
	return nil
}

// addChunk registers the chunk of a leaf, which is the last size bytes of the buffer.
func (w *fileWriter) addChunk(leaf, size int, layout parquet.ChunkLayout) *parquet.ColumnChunk {
	w.chunkError = cmp.Or(w.chunkError, w.validator.ValidateLayout(w.buffer[len(w.buffer)-size:]))
	metadata := parquet.ColumnChunk{ChunkLayout: layout, Offset: w.getOffset() - int64(size)}
	w.chunks = append(w.chunks, writtenChunk{leaf: leaf, rowGroup: len(w.footer.RowGroups), metadata: metadata})
	w.schema.hasOverflow = w.schema.hasOverflow || leaf < 0
	return &w.chunks[len(w.chunks)-1].metadata
}

// addTimeChunk is addChunk for the first chunk of a row group.
func (w *fileWriter) addTimeChunk(group *RowGroup, layout parquet.ChunkLayout) {
	metadata := w.addChunk(0, group.timeSize, layout)
	metadata.HasStatistics, metadata.Min, metadata.Max = true, group.MinTime, group.MaxTime
}

// addColumnChunk is addChunk for a column.
func (w *fileWriter) addColumnChunk(record *chunkRecord, layout parquet.ChunkLayout) {
	w.records = appendChunkRecord(w.records, record)
	w.schema.valueCounts[record.columnIndex] += record.valueCount
	if batch.IsHiddenColumn(w.schema.columns[record.columnIndex].Name) {
		return
	}
	metadata := w.addChunk(w.schema.leafIndexes[record.columnIndex], record.size, layout)
	if layout.Codec == parquet.CodecZstd && w.schema.columns[record.columnIndex].Kind == batch.KindInt {
		metadata.HasStatistics, metadata.Min, metadata.Max = true, record.minimum, record.maximum
		metadata.NullCount = int64(layout.LevelCount - record.valueCount)
	}
}

// endRowGroup completes the row group whose chunks have been added.
func (w *fileWriter) endRowGroup(group RowGroup, filter bloom.Filter) error {
	group.records, group.filterSize, w.recordsStart = w.records[w.recordsStart:], len(filter), len(w.records)
	w.footer.RowGroups, w.filters = append(w.footer.RowGroups, group), append(w.filters, filter)
	w.footer.RowCount += int64(group.RowCount)
	return w.flushIfFull()
}

// copyRowGroup adds the chunks of an encoded row group, whose columns the schema
// has admitted. data holds the bytes of its Range.
func (w *fileWriter) copyRowGroup(footer *Footer, rowGroup int, data []byte) error {
	group := &footer.RowGroups[rowGroup]
	copyChunk := func(source []byte) (parquet.ChunkLayout, error) {
		w.buffer = append(w.buffer, source...)
		layout, err := chunk.ParseLayout(source)
		if err != nil {
			return layout, newCorruptionError("row group at offset %d: %w", group.Range.Offset, err)
		}
		return layout, nil
	}
	if err := footer.VerifyRange(group.Range, data); err != nil {
		return err
	}
	layout, err := copyChunk(data[:group.timeSize])
	if err != nil {
		return err
	}
	w.addTimeChunk(group, layout)
	for record, offset := range footer.iterateRecords(group) {
		if layout, err = copyChunk(group.sliceChunk(data, Range{offset, int64(record.size)})); err != nil {
			return err
		}
		record.columnIndex = w.schema.indexes[footer.Columns[record.columnIndex]]
		w.addColumnChunk(&record, layout)
	}
	if overflow, exists := footer.GetOverflowChunk(rowGroup); exists {
		for leaf, source := range group.overflow.splitLeaves(group.sliceChunk(data, overflow.Range)) {
			if layout, err = copyChunk(source); err != nil {
				return err
			}
			w.addChunk(leaf-overflowLeafCount, len(source), layout)
		}
	}
	return nil
}

// endFile completes the file, which takes those of requestIDs that its rows overlap, or all if it has no rows. requestIDs may be nil.
func (w *fileWriter) endFile(requestIDs *RequestIDSet) (Info, error) {
	if err := w.writeFilters(); err != nil {
		return Info{}, err
	}
	if err := w.writeRequestIDs(requestIDs.takeEntries(w.footer.getTimeRange())); err != nil {
		return Info{}, err
	}
	schema := w.schema.buildSchema()
	if err := w.completeRowGroups(&schema); err != nil {
		return Info{}, err
	}
	w.footer.Columns = w.schema.columns
	w.index = w.footer.appendIndexBody(w.index[:0])
	w.footer.indexSize = len(w.index)
	if _, err := parseIndexBody(w.index, w.getOffset(), w.footer.getVersion()); err != nil || w.chunkError != nil {
		return Info{}, fmt.Errorf("the encoded segment is unreadable: %w", cmp.Or(w.chunkError, err))
	}
	metadataStart := len(w.buffer)
	w.buffer = parquet.AppendFileMetadata(w.buffer, &schema, w.groupMetadata, len(w.index)+indexSuffixSize)
	w.buffer = appendIndexSuffix(append(w.buffer, w.index...), len(w.index), metadataStart, w.footer.getVersion())
	if err := w.flushBuffer(); err != nil {
		return Info{}, err
	}
	return w.footer.buildInfo(w.flushedSize, w.checksum), nil
}

// completeRowGroups fills w.groupMetadata. Parquet requires a chunk for every
// leaf in every row group, so it writes the missing ones as all nulls.
func (w *fileWriter) completeRowGroups(schema *parquet.Schema) error {
	leafCount := len(schema.Leaves) + len(schema.GroupLeaves)
	w.leafMetadata = parquet.Resize(w.leafMetadata, leafCount*len(w.footer.RowGroups))
	clear(w.leafMetadata)
	for index := range w.chunks {
		written := &w.chunks[index]
		w.leafMetadata[written.rowGroup*leafCount+(written.leaf+leafCount)%leafCount] = written.metadata
	}
	w.groupMetadata = w.groupMetadata[:0]
	var emptyColumn batch.Column
	for index := range w.footer.RowGroups {
		group := parquet.RowGroup{RowCount: w.footer.RowGroups[index].RowCount, Chunks: w.leafMetadata[index*leafCount:][:leafCount]}
		for leaf := range group.Chunks {
			if metadata := &group.Chunks[leaf]; metadata.Size == 0 {
				start, options := len(w.buffer), chunk.Options{IsRepeated: leaf >= len(schema.Leaves), RequiresZstd: true}
				metadata.Offset = w.getOffset()
				w.buffer, metadata.ChunkLayout = w.nullEncoder.AppendChunk(w.buffer, &emptyColumn, group.RowCount, options)
				// The index does not list the chunk, so its trailer has no reader.
				w.buffer = w.buffer[:start+metadata.Size]
			}
		}
		w.groupMetadata = append(w.groupMetadata, group)
		if err := w.flushIfFull(); err != nil {
			return err
		}
	}
	return nil
}
