package segment

import (
	"context"
	"fmt"

	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment/chunk"
)

const (
	// maxMergedMetadataSize bounds the Parquet metadata of a merge's output, which repeats every column's name for every row group.
	maxMergedMetadataSize = 64 << 20
	// chunkMetadataSize is the memory for the metadata of one chunk, without its name.
	chunkMetadataSize = 160
)

// ErrMetadataTooLarge reports a merge whose inputs must go to several files.
var ErrMetadataTooLarge = fmt.Errorf("the Parquet metadata of the output exceeds the limit of %d bytes", maxMergedMetadataSize)

func (w *fileWriter) checkMetadataSize() error {
	size := 0
	for _, column := range w.schema.columns {
		size += chunkMetadataSize + len(column.Name)
	}
	if size*len(w.footer.RowGroups) > maxMergedMetadataSize {
		return ErrMetadataTooLarge
	}
	return nil
}

// measureColumns returns the approximate decoded size of all rows of g, without _time and the overflow column.
func (g *inputRowGroup) measureColumns(ctx context.Context) (size int, err error) {
	data, err := g.readBytes(ctx)
	if err != nil {
		return 0, err
	}
	for record, offset := range g.input.footer.iterateRecords(g.RowGroup) {
		size += valueOverhead*record.valueCount + chunk.GetUncompressedSize(g.sliceChunk(data, Range{offset, int64(record.size)}))
	}
	return size, nil
}

// estimateMergeMemory returns the bytes for one decoded input row group, one output row group and its overflow leaves.
func estimateMergeMemory(ctx context.Context, groups []inputRowGroup) (int, error) {
	size, slotCount := 0, 0
	for index := range groups {
		if slotCount += groups[index].overflow.slotCount; size < maxRowGroupSize {
			groupSize, err := groups[index].measureColumns(ctx)
			if err != nil {
				return 0, err
			}
			size += groupSize + 8*groups[index].RowCount
		}
	}
	return 2*min(size, maxRowGroupSize) + decodedSlotSize*min(slotCount, batch.MaxRowGroupValues), nil
}

// splitSelection cuts selection into parts that each decode in bounded memory. A row group of format version 1 may have any number of values.
func (m *Merger) splitSelection(ctx context.Context, group *inputRowGroup, selection []uint32) ([][]uint32, error) {
	columnCount, valueCount := 0, 0
	for record := range group.input.footer.iterateRecords(group.RowGroup) {
		columnCount, valueCount = columnCount+1, valueCount+record.valueCount
	}
	if valueCount <= batch.MaxRowGroupValues {
		columnCount = 0
	}
	data, err := group.readBytes(ctx)
	if err != nil {
		return nil, err
	}
	overflow, _ := group.input.footer.GetOverflowChunk(group.index)
	parts, err := m.decoder.splitSelection(&overflow, group.sliceChunk(data, overflow.Range), selection, columnCount)
	return parts, group.wrapError(err)
}
