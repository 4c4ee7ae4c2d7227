package worker

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/segment"
)

const (
	// maxSmallFileBytes is the size up to which a file is read whole. At 85 MB/s the transfer takes half
	// as long as the second round trip that reading the footer first would need.
	maxSmallFileBytes = 1 << 20
	// requestCostBytes is the fixed cost of a read in the fair share of reads: the bytes that could be
	// transferred during its latency.
	requestCostBytes = 2 << 20
)

// fileReader reads one file from the object store for one query. It is safe for concurrent use.
type fileReader struct {
	query *Query
	file  *catalogclient.File
	// location, if set, selects one copy.
	location       string
	bypassesCaches bool
	bytesPerWorker int64
	// footer is set before any other range is read.
	footer *segment.Footer
	// decodingGroups start goroutines when columns are needed, cached or not. Until then the footer and filters answer, which is quick.
	decodingGroups []*lazyGroup
	// files is the group of the task's files, which must not wait for this one's reads.
	files           *lazyGroup
	objectReadCount atomic.Int64
	// isReopened is set if an earlier query has cached the footer, until the token filter is read.
	isReopened atomic.Bool
}

func (r *fileReader) isSmall() bool { return r.file.Size <= maxSmallFileBytes }

func (r *fileReader) isFill() bool { return r.query.isFill() }

// activeReads holds one tenant's reads in progress. The panels of a dashboard start together and need
// the same new files, so they share one read of each.
type activeReads struct {
	mutex sync.Mutex // guards reads
	reads map[rangeKey]*activeRead
}

type activeRead struct {
	done chan struct{}
	data []byte // nil if the read failed; valid once done is closed
	// isJoined is set once another reader waits for data. activeReads.mutex guards it.
	isJoined bool
}

// readShared returns the bytes at location, from a read in progress if there is one. If that read
// fails, perhaps because its query was cancelled, it reads by itself. isExclusive reports that no other reader has data.
func (r *fileReader) readShared(ctx context.Context, location segment.Range) (data []byte, isExclusive bool, err error) {
	if r.files.startGoroutines(); r.location != "" {
		data, err = r.read(ctx, location)
		return data, true, err
	}
	active, key := r.query.getScanResources().activeReads, rangeKey{r.file.ID(), location}
	active.mutex.Lock()
	if other := active.reads[key]; other != nil {
		other.isJoined = true
		active.mutex.Unlock()
		select {
		case <-ctx.Done():
			return nil, false, ctx.Err()
		case <-other.done:
		}
		if other.data != nil {
			return other.data, false, nil
		}
		data, err = r.read(ctx, location)
		return data, true, err
	}
	own := &activeRead{done: make(chan struct{})}
	active.reads[key] = own
	active.mutex.Unlock()
	defer func() {
		active.mutex.Lock()
		delete(active.reads, key)
		isExclusive = !own.isJoined
		active.mutex.Unlock()
		close(own.done)
	}()
	own.data, err = r.read(ctx, location)
	return own.data, false, err
}

// read makes one range read within the tenant's share of reads.
func (r *fileReader) read(ctx context.Context, location segment.Range) ([]byte, error) {
	query, file, jobs := r.query, r.file, r.query.getJobs()
	cost := float64(requestCostBytes + location.Size)
	tenantSlot, err := jobs.tenantReads.Acquire(ctx)
	if err != nil {
		return nil, err
	}
	defer tenantSlot.ReleaseCost(cost)
	store, err := query.worker.store.WaitForReadShare(ctx, jobs.storeFlow)
	if err != nil {
		return nil, err
	}
	releaseAdmission, err := query.admitRead(ctx, location.Size)
	if err != nil {
		return nil, err
	}
	defer releaseAdmission()
	workerSlot, err := jobs.reads.Acquire(ctx)
	if err != nil {
		return nil, err
	}
	defer workerSlot.ReleaseCost(cost)
	if err := query.memory.Reserve(location.Size); err != nil {
		return nil, err
	}
	defer query.memory.Release(location.Size)

	r.objectReadCount.Add(1)
	query.worker.metrics.objectBytes.Add(float64(location.Size))
	data := allocateReadBuffer(location.Size)
	if r.location == "" {
		err = store.ReadInto(ctx, objstore.Object{Name: file.Object, Locations: file.Locations}, file.Offset+location.Offset, data)
	} else {
		err = store.ReadCopyInto(ctx, r.location, file.Object, file.Offset+location.Offset, data)
	}
	switch {
	case err == nil:
		return data, nil
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case errors.Is(err, objstore.ErrInvalidRange):
		return nil, err
	case errors.Is(err, objstore.ErrNotFound):
		return nil, apierror.New(apierror.Internal, CodeFileNotFound, "object %s is missing from the object store", file.Object)
	}
	query.worker.logger.Warn("object read failed", "tenant", query.tenant.ID, "error", err)
	return nil, apierror.New(apierror.Unavailable, CodeStoreUnavailable, "the object store did not return object %s", file.Object)
}
