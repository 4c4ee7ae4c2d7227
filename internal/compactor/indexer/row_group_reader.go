package indexer

import (
	"context"
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/segment"
)

// Up to maxReadAheadCount row groups, or maxReadAheadBytes, are read while an earlier one is decoded. One stream from the object
// store is slower than the decoding.
const maxReadAheadCount, maxReadAheadBytes = 8, 32 << 20

// rowGroupReader reads the row groups of a file in order.
type rowGroupReader struct {
	objects *objstore.Store
	file    *catalogclient.File
	// location, if set, selects one copy.
	location string
	footer   *segment.Footer

	// pending holds the reads of the next row groups, which have pendingBytes.
	pending      []*pendingRead
	pendingBytes int64
	// previous is the result of the last readRowGroup, whose memory the next one reuses.
	previous []byte
}

type pendingRead struct {
	data []byte
	done chan error
}

func (r *rowGroupReader) readInto(ctx context.Context, offset int64, buffer []byte) error {
	if r.location != "" {
		return r.objects.ReadCopyInto(ctx, r.location, r.file.Object, r.file.Offset+offset, buffer)
	}
	return r.objects.ReadInto(ctx, objstore.Object{Name: r.file.Object, Locations: r.file.Locations}, r.file.Offset+offset, buffer)
}

func (r *rowGroupReader) readFooter(ctx context.Context) (err error) {
	tail := make([]byte, r.file.FooterSize)
	if err = r.readInto(ctx, r.file.Size-r.file.FooterSize, tail); err == nil {
		r.footer, err = segment.ParseFooter(tail, r.file.Size)
	}
	return err
}

// readRowGroup returns the bytes of a row group, which are valid until the next call. index is 0 at first, and rises by 1.
func (r *rowGroupReader) readRowGroup(ctx context.Context, index int) ([]byte, error) {
	for next := index + len(r.pending); next < len(r.footer.RowGroups) && len(r.pending) < maxReadAheadCount && r.pendingBytes < maxReadAheadBytes; next++ {
		location := r.footer.RowGroups[next].Range
		read := &pendingRead{data: slices.Grow(r.previous[:0], int(location.Size))[:location.Size], done: make(chan error, 1)}
		go func() { read.done <- r.readInto(ctx, location.Offset, read.data) }()
		r.pending, r.pendingBytes, r.previous = append(r.pending, read), r.pendingBytes+location.Size, nil
	}
	read := r.pending[0]
	r.pending, r.pendingBytes, r.previous = r.pending[1:], r.pendingBytes-int64(len(read.data)), read.data
	return read.data, <-read.done
}
