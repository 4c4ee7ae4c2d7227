package payload

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// readConcurrency bounds the ranged reads of one partition, so that a backlog takes no more than its share of the store.
const readConcurrency = 64

// pendingRead is a pointer and, once it is verified, its record.
type pendingRead struct {
	*Pointer
	record []byte
}

// acceptRecord reports whether candidate is the record.
func (r *pendingRead) acceptRecord(candidate []byte) bool {
	if r.matchesRecord(candidate) {
		r.record = candidate
	}
	return r.record != nil
}

// ReadCopy returns the record from one location, or [ErrUnreadable] if that copy is missing or corrupt.
func (p *Pointer) ReadCopy(ctx context.Context, store *objstore.Store, location string) ([]byte, error) {
	record := make([]byte, p.Size)
	err := store.ReadCopyInto(ctx, location, p.Object.FormatName(), int64(p.Offset), record)
	if errors.Is(err, objstore.ErrNotFound) || errors.Is(err, objstore.ErrInvalidRange) || err == nil && !p.matchesRecord(record) {
		err = errors.Join(p.NewUnreadableError(), err)
	}
	if err != nil {
		return nil, err
	}
	return record, nil
}

// ReadRecord returns the record from the first location that has it intact.
func (p *Pointer) ReadRecord(ctx context.Context, store *objstore.Store) ([]byte, error) {
	var transientErr error
	others := slices.DeleteFunc(store.Locations(), func(location string) bool { return slices.Contains(p.Locations, location) })
	recorded := slices.DeleteFunc(store.Locations(), func(location string) bool { return slices.Contains(others, location) })
	for _, location := range slices.Concat(recorded, others) {
		record, err := p.ReadCopy(ctx, store, location)
		if err == nil {
			return record, nil
		}
		if !errors.Is(err, ErrUnreadable) {
			transientErr = err
		}
	}
	return nil, cmp.Or(transientErr, p.NewUnreadableError())
}

// readRanges reads the missing records from the store, adjacent ones in one request. After a nil result, those that are still
// missing are unreadable.
func readRanges(ctx context.Context, store *objstore.Store, reads []*pendingRead) error {
	reads = slices.DeleteFunc(slices.Clone(reads), func(r *pendingRead) bool { return r.record != nil })
	slices.SortFunc(reads, func(a, b *pendingRead) int {
		return cmp.Or(bytes.Compare(a.Object.ID[:], b.Object.ID[:]), cmp.Compare(a.Offset, b.Offset))
	})
	var group errgroup.Group
	group.SetLimit(readConcurrency)
	for len(reads) > 0 {
		count, size := 1, reads[0].Size
		for ; count < len(reads) && reads[count].Object == reads[0].Object && reads[count].Offset == reads[0].Offset+size; count++ {
			size += reads[count].Size
		}
		adjacent := reads[:count]
		group.Go(func() error { return readAdjacent(ctx, store, adjacent, size) })
		reads = reads[count:]
	}
	return group.Wait()
}

func readAdjacent(ctx context.Context, store *objstore.Store, reads []*pendingRead, size uint32) (err error) {
	data := make([]byte, size)
	_ = store.ReadInto(ctx, reads[0].getStoredObject(), int64(reads[0].Offset), data) // After an error, ReadRecord finds its cause.
	for _, r := range reads {
		if !r.acceptRecord(data[:r.Size:r.Size]) {
			if r.record, err = r.ReadRecord(ctx, store); err != nil && !errors.Is(err, ErrUnreadable) {
				return err
			}
		}
		data = data[r.Size:]
	}
	return nil
}
