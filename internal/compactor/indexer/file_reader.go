package indexer

import (
	"context"
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/segment"
)

// maxSmallFileSize is the size up to which a file is read whole.
const maxSmallFileSize = 1 << 20

// fileReader reads the footer of a file, and then its row groups in order.
type fileReader struct {
	objects *objstore.Store
	file    *catalogclient.File
	// location, if set, selects one copy.
	location string
	// tail is the read of the footer, or of the whole of a small file.
	tail   *pendingRead
	footer *segment.Footer

	// The reads of the first startedCount row groups have started. pending holds those that were not taken, which have pendingBytes.
	startedCount int
	pending      []*pendingRead
	pendingBytes int64
	// previous is the result of the last takeRowGroup, whose memory the next read reuses.
	previous []byte
}

type pendingRead struct {
	data []byte
	// err is valid once done is closed.
	err  error
	done chan struct{}
}

func (p *pendingRead) waitForEnd() error {
	<-p.done
	return p.err
}

func (r *fileReader) isSmall() bool { return r.file.Size <= maxSmallFileSize }

// startRead fills buffer from offset of the file in the background.
func (r *fileReader) startRead(ctx context.Context, offset int64, buffer []byte) *pendingRead {
	read := &pendingRead{data: buffer, done: make(chan struct{})}
	go func() {
		store, err := r.objects.WaitForReadShare(ctx, objstore.MaintenanceFlow)
		if err == nil && r.location != "" {
			err = store.ReadCopyInto(ctx, r.location, r.file.Object, r.file.Offset+offset, buffer)
		} else if err == nil {
			err = store.ReadInto(ctx, objstore.Object{Name: r.file.Object, Locations: r.file.Locations}, r.file.Offset+offset, buffer)
		}
		read.err = err
		close(read.done)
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

func (r *fileReader) hasTail() bool {
	select {
	case <-r.tail.done:
		return true
	default:
		return false
	}
}

// readFooter does nothing once it has succeeded.
func (r *fileReader) readFooter(ctx context.Context) (err error) {
	r.startTailRead(ctx)
	if err = r.tail.waitForEnd(); err == nil && r.footer == nil {
		r.footer, err = segment.ParseFooter(r.tail.data, r.file.Size)
	}
	return err
}

func (r *fileReader) hasUnreadRowGroup() bool {
	return !r.isSmall() && r.startedCount < len(r.footer.RowGroups)
}

// startRowGroupRead returns the size of the read. REQUIRES: r.hasUnreadRowGroup().
func (r *fileReader) startRowGroupRead(ctx context.Context) int64 {
	location := r.footer.RowGroups[r.startedCount].Range
	read := r.startRead(ctx, location.Offset, slices.Grow(r.previous[:0], int(location.Size))[:location.Size])
	r.pending, r.pendingBytes, r.previous = append(r.pending, read), r.pendingBytes+location.Size, nil
	r.startedCount++
	return location.Size
}

// takeRowGroup returns the bytes of a row group, which are valid until the next read starts. index is 0 at first, and rises by 1.
// REQUIRES: its read has started.
func (r *fileReader) takeRowGroup(index int) ([]byte, error) {
	if r.isSmall() {
		return r.footer.RowGroups[index].Range.Slice(r.tail.data), nil
	}
	read := r.pending[0]
	r.pending, r.pendingBytes, r.previous = r.pending[1:], r.pendingBytes-int64(len(read.data)), read.data
	return read.data, read.waitForEnd()
}
