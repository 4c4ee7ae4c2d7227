package indexer

import (
	"context"
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/segment"
)

const (
	// Up to maxReadAheadCount row groups, or maxReadAheadBytes, are read while an earlier one is decoded. One stream from the object
	// store is slower than the decoding.
	maxReadAheadCount, maxReadAheadBytes = 8, 32 << 20
	// A file of up to maxSmallFileSize is read whole, up to maxReadAheadFiles before its turn.
	maxSmallFileSize, maxReadAheadFiles = 1 << 20, 32
)

// fileReader reads the footer of a file, and then its row groups in order.
type fileReader struct {
	objects *objstore.Store
	file    *catalogclient.File
	// location, if set, selects one copy.
	location string
	// tail is the read of the footer, or of the whole of a small file.
	tail   *pendingRead
	footer *segment.Footer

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

func (r *fileReader) isSmall() bool { return r.file.Size <= maxSmallFileSize }

// startRead fills buffer from offset of the file in the background.
func (r *fileReader) startRead(ctx context.Context, offset int64, buffer []byte) *pendingRead {
	read := &pendingRead{data: buffer, done: make(chan error, 1)}
	go func() {
		store, err := r.objects.WaitForReadShare(ctx, objstore.MaintenanceFlow)
		if err == nil && r.location != "" {
			err = store.ReadCopyInto(ctx, r.location, r.file.Object, r.file.Offset+offset, buffer)
		} else if err == nil {
			err = store.ReadInto(ctx, objstore.Object{Name: r.file.Object, Locations: r.file.Locations}, r.file.Offset+offset, buffer)
		}
		read.done <- err
	}()
	return read
}

// startTailRead does nothing if the read has started.
func (r *fileReader) startTailRead(ctx context.Context) {
	size := r.file.FooterSize
	if r.isSmall() {
		size = r.file.Size
	}
	if r.tail == nil {
		r.tail = r.startRead(ctx, r.file.Size-size, make([]byte, size))
	}
}

func (r *fileReader) readFooter(ctx context.Context) (err error) {
	r.startTailRead(ctx)
	if err = <-r.tail.done; err == nil {
		r.footer, err = segment.ParseFooter(r.tail.data, r.file.Size)
	}
	return err
}

// readRowGroup returns the bytes of a row group, which are valid until the next call. index is 0 at first, and rises by 1.
func (r *fileReader) readRowGroup(ctx context.Context, index int) ([]byte, error) {
	if r.isSmall() {
		return r.footer.RowGroups[index].Range.Slice(r.tail.data), nil
	}
	for next := index + len(r.pending); next < len(r.footer.RowGroups) && len(r.pending) < maxReadAheadCount && r.pendingBytes < maxReadAheadBytes; next++ {
		location := r.footer.RowGroups[next].Range
		read := r.startRead(ctx, location.Offset, slices.Grow(r.previous[:0], int(location.Size))[:location.Size])
		r.pending, r.pendingBytes, r.previous = append(r.pending, read), r.pendingBytes+location.Size, nil
	}
	read := r.pending[0]
	r.pending, r.pendingBytes, r.previous = r.pending[1:], r.pendingBytes-int64(len(read.data)), read.data
	return read.data, <-read.done
}
