package lookup

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/segment"
	"github.com/zorvane/zorvane/internal/tenant"
)

// readAheadBytes precede the footer in the first read of a file. They have the request IDs of a small file, which then takes one read.
const readAheadBytes = 64 << 10

var errNoIntactCopy = errors.New("every copy of the range is missing or corrupt")

// cacheKey identifies the decoded range that starts at offset of a file.
type cacheKey struct {
	file   catalogclient.FileID
	offset int64
}

// fileReader decodes the ranges of one file. After readFooter, it is safe for concurrent use.
type fileReader struct {
	*Finder
	catalogclient.File
	owner tenant.Ref
	// tail is the end of the file, if readFooter has read it.
	tail []byte
}

func (r *fileReader) readFooter(ctx context.Context) (*segment.Footer, error) {
	size := min(r.Size, r.FooterSize+readAheadBytes)
	return readCached(ctx, r, r.Size, segment.Range{Offset: r.Size - size, Size: size}, func(data []byte) (*segment.Footer, int, error) {
		footer, err := segment.ParseFooter(data, r.Size)
		if err != nil {
			return nil, 0, err
		}
		r.tail = data
		return footer, footer.MemorySize(), nil
	})
}

// findRequestIDs returns those of indexes whose elements of queries are in block. It reuses the slice.
//
// Invariant: only a read of the block proves a match. The file may have been lost since it was cached, and a retry must then be stored.
func (r *fileReader) findRequestIDs(ctx context.Context, block *segment.RequestBlock, queries []segment.RequestQuery, indexes []int) ([]int, error) {
	isCached := true
	decode := func(data []byte) (segment.RequestIDList, int, error) {
		ids, err := block.Decode(data)
		isCached = false
		return ids, ids.MemorySize(), err
	}
	ids, err := readCached(ctx, r, block.Range.Offset, block.Range, decode)
	if indexes = slices.DeleteFunc(indexes, func(index int) bool { return !ids.Contains(&queries[index]) }); len(indexes) > 0 && isCached {
		err = r.decodeRange(ctx, block.Range, func(data []byte) error {
			_, _, err := decode(data)
			return err
		})
	}
	if err != nil {
		return nil, err
	}
	return indexes, nil
}

func (r *fileReader) readTimes(ctx context.Context, footer *segment.Footer, rowGroup int) ([]int64, error) {
	chunk := &footer.AppendChunks(nil, rowGroup, batch.TimeName)[0]
	return readCached(ctx, r, chunk.Range.Offset, chunk.Range, func(data []byte) ([]int64, int, error) {
		var vector segment.Vector
		err := new(segment.Decoder).DecodeChunk(&vector, chunk, data, nil)
		return vector.Ints, 8 * cap(vector.Ints), err
	})
}

// readRows returns all columns of the selected rows.
func (r *fileReader) readRows(ctx context.Context, footer *segment.Footer, rowGroup int, selection []uint32) (*batch.Batch, error) {
	rows := new(batch.Batch)
	err := r.decodeRange(ctx, footer.RowGroups[rowGroup].Range, func(data []byte) error {
		return new(segment.Decoder).DecodeRows(rows, footer, rowGroup, data, selection)
	})
	return rows, err
}

// readCached returns the value of location, which is cached under keyOffset. decode also returns the value's size in memory.
func readCached[Value any](ctx context.Context, r *fileReader, keyOffset int64, location segment.Range, decode func([]byte) (Value, int, error)) (value Value, err error) {
	key := cacheKey{r.ID(), keyOffset}
	if cached, isCached := r.cache.Get(r.owner, key); isCached {
		return cached.(Value), nil
	}
	err = r.decodeRange(ctx, location, func(data []byte) error {
		decoded, size, err := decode(data)
		if err == nil {
			value = decoded
			r.cache.Put(r.owner, 1, key, value, int64(size))
		}
		return err
	})
	return value, err
}

// decodeRange calls decode with the bytes of location from one copy after another, until it succeeds.
func (r *fileReader) decodeRange(ctx context.Context, location segment.Range, decode func([]byte) error) error {
	if start := location.Offset - (r.Size - int64(len(r.tail))); start >= 0 && decode(r.tail[start:][:location.Size]) == nil {
		return nil
	}
	data, offset := make([]byte, location.Size), r.Offset+location.Offset
	if r.objects.ReadInto(ctx, objstore.Object{Name: r.Object, Locations: r.Locations}, offset, data) == nil && decode(data) == nil {
		return nil
	}
	var transientErr error
	for _, endpoint := range r.objects.Locations() {
		err := r.objects.ReadCopyInto(ctx, endpoint, r.Object, offset, data)
		if err == nil && decode(data) == nil {
			return nil
		}
		isRecorded := len(r.Locations) == 0 || slices.Contains(r.Locations, endpoint)
		if isRecorded && err != nil && !errors.Is(err, objstore.ErrNotFound) && !errors.Is(err, objstore.ErrInvalidRange) {
			transientErr = err
		}
	}
	return cmp.Or(ctx.Err(), transientErr, errNoIntactCopy)
}
