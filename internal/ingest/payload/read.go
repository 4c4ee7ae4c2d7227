package payload

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/storage/objstore"
)

const (
	// readConcurrency bounds the ranged reads of one partition, so that a backlog takes no more than its share of the store.
	readConcurrency = 64
	// readStartTimeout is how long one call of readRanges starts requests. It is far below the time without a commit after which
	// the controller moves a partition to another writer.
	readStartTimeout = time.Second
)

// pendingRead is a pointer and, once it is verified, its record.
type pendingRead struct {
	*Pointer
	// index is that of the pointer in the records of its queue.ReadResult.
	index        int
	record       []byte
	isUnreadable bool
}

func (r *pendingRead) isResolved() bool { return r.record != nil || r.isUnreadable }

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

// rangeRead is records that are adjacent in one object.
type rangeRead struct {
	reads    []*pendingRead
	size     uint32
	minIndex int
}

// planRanges groups reads into ranges, in the queue's order.
func planRanges(reads []*pendingRead) (ranges []rangeRead) {
	reads = slices.SortedFunc(slices.Values(reads), func(a, b *pendingRead) int {
		return cmp.Or(bytes.Compare(a.Object.ID[:], b.Object.ID[:]), cmp.Compare(a.Offset, b.Offset))
	})
	for len(reads) > 0 {
		count, size, minIndex := 1, reads[0].Size, reads[0].index
		for ; count < len(reads) && reads[count].Object == reads[0].Object && reads[count].Offset == reads[0].Offset+size; count++ {
			size, minIndex = size+reads[count].Size, min(minIndex, reads[count].index)
		}
		ranges, reads = append(ranges, rangeRead{reads[:count], size, minIndex}), reads[count:]
	}
	slices.SortFunc(ranges, func(a, b rangeRead) int { return cmp.Compare(a.minIndex, b.minIndex) })
	return ranges
}

// readRanges resolves reads from the store, as many as it can start within readStartTimeout. After a nil result, those include the first.
func readRanges(ctx context.Context, store *objstore.Store, reads []*pendingRead) error {
	ranges, startTime := planRanges(reads), time.Now()
	var group errgroup.Group
	group.SetLimit(readConcurrency)
	for _, planned := range ranges {
		group.Go(func() error { return readAdjacent(ctx, store, planned.reads, planned.size) })
		if time.Since(startTime) >= readStartTimeout {
			break
		}
	}
	return group.Wait()
}

func readAdjacent(ctx context.Context, store *objstore.Store, reads []*pendingRead, size uint32) (err error) {
	data := make([]byte, size)
	_ = store.ReadInto(ctx, reads[0].getStoredObject(), int64(reads[0].Offset), data) // After an error, ReadRecord finds its cause.
	for _, r := range reads {
		if !r.acceptRecord(data[:r.Size:r.Size]) {
			r.record, err = r.ReadRecord(ctx, store)
			if r.isUnreadable = errors.Is(err, ErrUnreadable); err != nil && !r.isUnreadable {
				return err
			}
		}
		data = data[r.Size:]
	}
	return nil
}
