package s3server

import (
	"context"
	"io"
	"os"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/backend/posix"

	"github.com/zorvane/zorvane/internal/platform/failpoint"
	"github.com/zorvane/zorvane/internal/platform/fairqueue"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

const (
	// Ranges come from the disk in pieces of prefetchSize, prefetchSlots at once.
	prefetchSlots, prefetchSize = 8, 256 << 10
	// directReadSlots is the number of concurrent reads that bypass the page cache. Each is up to writeBufferSize.
	directReadSlots = 2
	// writeSlots is the number of concurrent writes of uploads. Each is writeBufferSize.
	writeSlots = 2
	// A range of over maxPrefetchedSize is left to the kernel's readahead.
	maxPrefetchedSize = 16 << 20
)

// splitStorage serves GetObject from a second instance over the same directory, which has its own buffer size.
//
// Only that instance uses the page cache. Most bytes are read just once, by a compactor, and allocating pages for them was two
// thirds of this role's CPU (journal/ingest-speed.md).
//
// A disk serves requests in order of arrival, so both kinds of read, and uploads, each keep at most 2 MiB in flight. The rest waits
// here, where objects take turns: a few large ones delay neither a panel's read of another, nor a sync on the same disk.
//
// Invariant: no slot is held while a client's connection is read or written.
type splitStorage struct {
	backend.Backend
	reader                          *posix.Posix
	prefetches, directReads, writes *fairqueue.Scheduler
}

func newSplitStorage(storage backend.Backend, reader *posix.Posix) splitStorage {
	newScheduler := func(slotCount int) *fairqueue.Scheduler {
		if failpoint.IsSet("disable/disk-scheduling") {
			slotCount = maxConnections
		}
		return fairqueue.NewScheduler(slotCount)
	}
	return splitStorage{
		Backend: storage, reader: reader,
		prefetches: newScheduler(prefetchSlots), directReads: newScheduler(directReadSlots), writes: newScheduler(writeSlots),
	}
}

func (s splitStorage) GetObject(ctx context.Context, input *s3.GetObjectInput) (*s3.GetObjectOutput, error) {
	// The key refers to a buffer that the next request reuses.
	key := strings.Clone(aws.ToString(input.Key))
	if request, isHTTP := ctx.(*fasthttp.RequestCtx); isHTTP && string(request.QueryArgs().Peek("response-cache-control")) == objstore.ReadOnceCacheControl {
		output, err := s.Backend.GetObject(ctx, input)
		if err == nil && output.Body != nil {
			output.Body = &scheduledBody{ReadCloser: output.Body, job: s.directReads.NewJob(key, 1)}
		}
		return output, err
	}
	output, err := s.reader.GetObjectWithPreReadFunc(ctx, input, func(file *os.File) error {
		info, err := file.Stat()
		if err != nil {
			return err
		}
		start, length, isRange, _ := backend.ParseObjectRange(info.Size(), aws.ToString(input.Range))
		if !isRange || length > maxPrefetchedSize || isCached(file, start, start+length) {
			return nil
		}
		disableReadahead(file)
		job := s.prefetches.NewJob(key, 1)
		for offset := start; offset < start+length; offset += prefetchSize {
			if end := min(offset+prefetchSize, start+length); !isCached(file, offset, end) {
				slot := acquireSlot(job)
				prefetchRange(file, offset, end)
				slot.ReleaseCost(1)
			}
		}
		return nil
	})
	if err == nil && output.Body != nil {
		output.Body = batchedBody{output.Body}
	}
	return output, err
}

// acquireSlot has no context, since a body outlives that of its request, and a slot is held only for one read or write of the disk.
func acquireSlot(job *fairqueue.Job) fairqueue.Slot {
	slot, _ := job.Acquire(context.Background())
	return slot
}

// scheduledBody holds a slot of job while its source reads.
type scheduledBody struct {
	io.ReadCloser
	job *fairqueue.Job
}

func (b *scheduledBody) Read(buffer []byte) (int, error) {
	defer acquireSlot(b.job).ReleaseCost(1)
	return b.ReadCloser.Read(buffer)
}

// WriteTo lets the source write from its own buffer.
func (b *scheduledBody) WriteTo(output io.Writer) (int64, error) {
	writer := &yieldingWriter{output: output, job: b.job, slot: acquireSlot(b.job)}
	defer func() { writer.slot.ReleaseCost(1) }()
	return io.Copy(writer, b.ReadCloser)
}

// yieldingWriter holds slot except during Write.
type yieldingWriter struct {
	output io.Writer
	job    *fairqueue.Job
	slot   fairqueue.Slot
}

func (w *yieldingWriter) Write(data []byte) (int, error) {
	w.slot.ReleaseCost(1)
	defer func() { w.slot = acquireSlot(w.job) }()
	return w.output.Write(data)
}
