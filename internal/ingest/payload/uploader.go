package payload

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/time/rate"

	"github.com/zorvane/zorvane/internal/platform/clock"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	// fallbackDelay is the age at which a record stops waiting for its upload. With the inline append that follows, it sets the p99.
	fallbackDelay = 200 * time.Millisecond
	// A shared object is uploaded batchDelay after its first record, or at maxBatchBytes, which take about 10 ms to transfer.
	batchDelay    = 50 * time.Millisecond
	maxBatchBytes = 768 << 10
	// A record above maxSharedRecordBytes has an object to itself, and more time at transferBytesPerSecond.
	maxSharedRecordBytes   = 256 << 10
	transferBytesPerSecond = 50 << 20
	// putTimeout outlasts fallbackDelay, because only a hedge that wins makes the store's client avoid an endpoint.
	putTimeout = time.Second
	// After maxLateCount late uploads in a row, one record per probeInterval waits for an upload, until one is in time.
	maxLateCount  = 8
	probeInterval = time.Second
)

var batchBuffers = sync.Pool{New: func() any { return new([maxBatchBytes + maxSharedRecordBytes]byte) }}

// UploadRequest is the input of an upload.
type UploadRequest struct {
	Data         []byte
	Tenant       tenant.Ref
	RequestID    [16]byte
	PayloadEpoch uint64
	// Partition is where the pointer will probably be appended. The records of one partition are adjacent in an object.
	Partition uint32
	// ReadyAt is when the record would have been ready if its request had waited for nothing.
	ReadyAt time.Time
}

// Uploader batches records into objects. It is safe for concurrent use.
//
// Invariant: the other records of a batch never decide whether a record is uploaded, and delay it by one batch's transfer at most.
type Uploader struct {
	store     *objstore.Store
	lateCount atomic.Int64
	probes    *rate.Limiter

	mutex sync.Mutex // guards open, and its members and size
	open  *batch
}

// batch is the records of one shared object. The fields after done, and the offsets of members, are valid once it is closed.
type batch struct {
	timer   *time.Timer
	members []*member
	size    int
	// mutex guards the data of members.
	mutex sync.Mutex

	done   chan struct{}
	extent Extent
	err    error
}

type member struct {
	// data is nil once the caller has stopped waiting.
	data              []byte
	partition, offset uint32
}

// NewUploader returns an uploader to store.
func NewUploader(store *objstore.Store) *Uploader {
	return &Uploader{store: store, probes: rate.NewLimiter(rate.Every(probeInterval), 1)}
}

// ShouldUpload is false for nearly all calls while uploads fail or are late.
func (u *Uploader) ShouldUpload() bool { return u.lateCount.Load() < maxLateCount || u.probes.Allow() }

// Upload returns the pointer to a durable copy of record.Data, which it does not retain. After an error, which includes an
// upload that is late, the caller appends the record itself.
func (u *Uploader) Upload(ctx context.Context, record UploadRequest) (_ *Pointer, err error) {
	pointer := &Pointer{Tenant: record.Tenant, RequestID: record.RequestID, Hash: xxh3.Hash(record.Data)}
	deadline := record.ReadyAt.Add(fallbackDelay)
	if len(record.Data) > maxSharedRecordBytes {
		ctx, cancel := context.WithDeadline(ctx, deadline.Add(time.Duration(len(record.Data))*time.Second/transferBytesPerSecond))
		defer cancel()
		if pointer.Extent, err = u.putObject(ctx, record.PayloadEpoch, record.Data); err == nil {
			u.lateCount.Store(0)
		}
	} else {
		pointer.Extent, err = u.uploadShared(ctx, record, deadline)
	}
	if err != nil {
		return nil, err
	}
	pointer.UploadTime = clock.Now().UnixMilli()
	return pointer, nil
}

func (u *Uploader) uploadShared(ctx context.Context, record UploadRequest, deadline time.Time) (Extent, error) {
	m := &member{data: record.Data, partition: record.Partition}
	b := u.addMember(m, record.PayloadEpoch)
	timer := time.NewTimer(time.Until(deadline))
	defer timer.Stop()
	select {
	case <-b.done:
		return Extent{Object: b.extent.Object, Locations: b.extent.Locations, Offset: m.offset, Size: uint32(len(record.Data))}, b.err
	case <-timer.C:
	case <-ctx.Done():
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	m.data = nil
	return Extent{}, cmp.Or(ctx.Err(), context.DeadlineExceeded)
}

func (u *Uploader) addMember(m *member, payloadEpoch uint64) *batch {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	b := u.open
	if b == nil {
		created := &batch{done: make(chan struct{})}
		created.timer = time.AfterFunc(batchDelay, func() { u.uploadBatch(created, payloadEpoch) })
		b, u.open = created, created
	}
	b.members = append(b.members, m)
	if b.size += len(m.data); b.size >= maxBatchBytes {
		if u.open = nil; b.timer.Stop() {
			b.timer.Reset(0)
		}
	}
	return b
}

func (u *Uploader) uploadBatch(b *batch, payloadEpoch uint64) {
	defer close(b.done)
	u.mutex.Lock()
	if u.open == b {
		u.open = nil
	}
	u.mutex.Unlock()
	buffer := batchBuffers.Get().(*[maxBatchBytes + maxSharedRecordBytes]byte)
	defer batchBuffers.Put(buffer)
	data := b.appendRecords(buffer[:0])
	if len(data) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), putTimeout)
	defer cancel()
	lateTimer := time.AfterFunc(fallbackDelay-batchDelay, func() { u.lateCount.Add(1) })
	if b.extent, b.err = u.putObject(ctx, payloadEpoch, data); b.err == nil && lateTimer.Stop() {
		u.lateCount.Store(0)
	}
}

func (b *batch) appendRecords(data []byte) []byte {
	slices.SortStableFunc(b.members, func(first, second *member) int { return cmp.Compare(first.partition, second.partition) })
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, m := range b.members {
		m.offset, data = uint32(len(data)), append(data, m.data...)
	}
	return data
}

// putObject returns the extent of all of data.
func (u *Uploader) putObject(ctx context.Context, payloadEpoch uint64, data []byte) (extent Extent, err error) {
	extent = Extent{Object: NewObject(payloadEpoch, data), Size: uint32(len(data))}
	extent.Locations, err = u.store.Put(ctx, extent.Object.FormatName(), data)
	if len(extent.Locations) == len(u.store.Locations()) {
		extent.Locations = nil
	}
	return extent, err
}
