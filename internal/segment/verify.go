package segment

import (
	"context"
	"slices"
	"sort"

	"github.com/zorvane/zorvane/internal/batch"
	"github.com/zorvane/zorvane/internal/crc32c"
	"github.com/zorvane/zorvane/internal/segment/parquet"
)

// Verify checks the index, chunks and filters of file, a whole segment, and
// returns its description. The caller compares that with the stored one, since
// only [Info.Checksum] covers the metadata that other Parquet readers use.
func Verify(file []byte) (Info, error) {
	footer, err := DecodeFile(file, func(*batch.Batch) {})
	if err == nil {
		_, err = footer.readFilters(context.Background(), Bytes(file))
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
		visit(&rows)
	}
	return footer, nil
}

func (f *Footer) buildInfo(size int64, checksum uint32) Info {
	info := Info{
		Size: size, RowCount: f.RowCount, MinTime: f.RowGroups[0].MinTime, MaxTime: f.RowGroups[0].MaxTime,
		FooterSize: int64(f.indexSize + indexSuffixSize + parquet.FileEndSize), Checksum: checksum,
	}
	for index := range f.RowGroups {
		info.MinTime, info.MaxTime = min(info.MinTime, f.RowGroups[index].MinTime), max(info.MaxTime, f.RowGroups[index].MaxTime)
	}
	return info
}

// VerifyRange checks the checksums in data, the bytes of location, which is the range of a row group, a chunk or a filter stripe.
func (f *Footer) VerifyRange(location Range, data []byte) error {
	if index := slices.IndexFunc(f.stripes, func(stripe filterStripe) bool { return stripe.location == location }); index >= 0 {
		return verifyRange(data, location, f.stripes[index].checksum)
	}
	rowGroup := sort.Search(len(f.RowGroups)-1, func(index int) bool { return f.RowGroups[index].Range.End() > location.Offset })
	chunks := f.AppendAllChunks([]Chunk{f.RowGroups[rowGroup].getTimeChunk()}, rowGroup)
	if overflow, exists := f.GetOverflowChunk(rowGroup); exists {
		chunks = append(chunks, overflow)
	}
	verifiedSize := int64(0)
	for index := range chunks {
		if start, size := chunks[index].Range.Offset-location.Offset, chunks[index].Range.Size; start >= 0 && start+size <= int64(len(data)) {
			if err := chunks[index].verifyBytes(data[start:][:size]); err != nil {
				return err
			}
			verifiedSize += size
		}
	}
	if verifiedSize != location.Size || int64(len(data)) != location.Size {
		return newCorruptionError("range at offset %d has %d bytes in whole chunks, expected %d", location.Offset, verifiedSize, location.Size)
	}
	return nil
}
