package segment

import (
	"context"
	"math"
	"slices"
	"sort"

	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment/parquet"
)

// Verify checks the index, chunks, filters and request IDs of file, a whole segment, and
// returns its description. The caller compares that with the stored one, since
// only [Info.Checksum] covers the metadata that other Parquet readers use.
func Verify(file []byte) (Info, error) {
	footer, err := DecodeFile(file, func(*batch.Batch) {})
	if err == nil {
		_, err = footer.readFilters(context.Background(), Bytes(file))
	}
	if err == nil {
		err = new(RequestIDSet).addBlocks(context.Background(), footer, Bytes(file))
	}
	if err != nil {
		return Info{}, err
	}
	return footer.buildInfo(int64(len(file)), crc32c.Checksum(file)), nil
}

// DecodeFile calls visit with the rows of each row group of file, a whole segment. They are valid during the call.
func DecodeFile(file []byte, visit func(*batch.Batch)) (*Footer, error) {
	footer, err := ParseFooter(file, int64(len(file)))
	if err != nil {
		return nil, err
	}
	var decoder Decoder
	var rows batch.Batch
	for index := range footer.RowGroups {
		if err := decoder.DecodeRows(&rows, footer, index, footer.RowGroups[index].Range.Slice(file), nil); err != nil {
			return nil, err
		}
		fields := rows
		fields.Columns = slices.DeleteFunc(slices.Clone(rows.Columns), func(column batch.Column) bool { return batch.IsHiddenColumn(column.Name) })
		visit(&fields)
	}
	return footer, nil
}

func (f *Footer) buildInfo(size int64, checksum uint32) Info {
	times := f.getTimeRange()
	return Info{
		Size: size, RowCount: f.RowCount, MinTime: times.first, MaxTime: times.last,
		FooterSize: int64(f.indexSize + indexSuffixSize + parquet.FileEndSize), Checksum: checksum,
	}
}

// getTimeRange returns the bounds of the rows, or else those of the request IDs' buckets. Without either, it returns all times.
func (f *Footer) getTimeRange() timeRange {
	if len(f.RowGroups) == 0 && len(f.requestBlocks) == 0 {
		return timeRange{math.MinInt64, math.MaxInt64}
	}
	if len(f.RowGroups) == 0 {
		return timeRange{getBucketTimes(f.requestBlocks[0].firstKey).first, getBucketTimes(f.requestBlocks[len(f.requestBlocks)-1].lastKey).last}
	}
	times := timeRange{f.RowGroups[0].MinTime, f.RowGroups[0].MaxTime}
	for index := range f.RowGroups {
		times = timeRange{min(times.first, f.RowGroups[index].MinTime), max(times.last, f.RowGroups[index].MaxTime)}
	}
	return times
}

// FindRowGroup returns the index of the row group whose range holds offset, or the nearest one.
func (f *Footer) FindRowGroup(offset int64) int {
	return sort.Search(len(f.RowGroups)-1, func(index int) bool { return f.RowGroups[index].Range.End() > offset })
}

// VerifyRange checks the checksums in data, the bytes of location, which is the range of a row group, a chunk or a filter stripe.
func (f *Footer) VerifyRange(location Range, data []byte) error {
	index := sort.Search(len(f.stripes), func(index int) bool { return f.stripes[index].location.End() >= location.End() })
	if index < len(f.stripes) && f.stripes[index].location == location {
		return verifyRange(data, location, f.stripes[index].checksum)
	}
	rowGroup := f.FindRowGroup(location.Offset)
	group, verifiedSize := &f.RowGroups[rowGroup], int64(0)
	verifyChunk := func(chunk Chunk) error {
		start, size := chunk.Range.Offset-location.Offset, chunk.Range.Size
		if start < 0 || start+size > int64(len(data)) {
			return nil
		}
		verifiedSize += size
		return chunk.verifyBytes(data[start:][:size])
	}
	if err := verifyChunk(group.getTimeChunk()); err != nil {
		return err
	}
	for record, offset := range f.iterateRecords(group) {
		if offset >= location.End() {
			break
		} else if offset < location.Offset {
			continue
		}
		if err := verifyChunk(f.newChunk(group, &record, offset)); err != nil {
			return err
		}
	}
	if overflow, exists := f.GetOverflowChunk(rowGroup); exists {
		if err := verifyChunk(overflow); err != nil {
			return err
		}
	}
	if verifiedSize != location.Size || int64(len(data)) != location.Size {
		return newCorruptionError("range at offset %d has %d bytes in whole chunks, expected %d", location.Offset, verifiedSize, location.Size)
	}
	return nil
}
