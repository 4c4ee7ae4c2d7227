package writer

import (
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/platform/failpoint"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment"
)

const (
	// A tenant's records in one cycle are split into several segments at these limits, which bound a worker's memory.
	maxSegmentRows      = 128 << 10
	maxSegmentBodyBytes = 24 << 20
	// bytesPerWorker is the queue bytes that justify one more worker and its buffers. They take about 200 ms to encode. It is below
	// two quanta, so that a writer whose shared partitions are both behind competes for the CPUs with two threads.
	bytesPerWorker = maxQuantum * 5 / 3
	// expectedExpansion is a little above the size of a pack over that of its records.
	expectedExpansion = 1.5
	maxReasonBytes    = 256
)

// processorCount is GOMAXPROCS at the start of the process. The current value follows the load.
var processorCount = runtime.GOMAXPROCS(0)

// packEncoder encodes packs, one at a time, on up to processorCount workers.
type packEncoder struct {
	workers []*segmentEncoder
	// spareBuffers holds those of uploaded packs. A new one would take a page fault for every page.
	spareBuffers chan []byte
}

// segmentEncoder holds the reusable buffers of one worker.
type segmentEncoder struct {
	writer  segment.Writer
	decoded batch.Record
	output  []byte
}

// segmentTask is the records of one segment, and then the result of encoding them.
type segmentTask struct {
	records []record
	worker  *segmentEncoder
	// segments have offsets in worker.output. There are several if a record had to be isolated.
	segments []packmeta.Segment
}

func newPackEncoder(isCompressed bool) *packEncoder {
	e := &packEncoder{spareBuffers: make(chan []byte, 2)}
	for range processorCount {
		e.workers = append(e.workers, &segmentEncoder{writer: segment.Writer{IsCompressed: isCompressed}})
	}
	return e
}

// takeBuffer returns an empty buffer with at least the given capacity. A new one has twice that, so that it also fits the next
// packs. Its untouched pages cost nothing.
func (e *packEncoder) takeBuffer(capacity int) []byte {
	select {
	case buffer := <-e.spareBuffers:
		if cap(buffer) >= capacity {
			return buffer[:0]
		}
	default:
	}
	return make([]byte, 0, 2*capacity)
}

// releaseBuffer takes back the bytes that encodePack returned. It is safe to call during encodePack.
func (e *packEncoder) releaseBuffer(buffer []byte) {
	select {
	case e.spareBuffers <- buffer:
	default:
	}
}

func (r *record) getStream() packmeta.Stream {
	return packmeta.Stream{Tenant: r.Tenant, Table: r.Table}
}

// hasOversizedRecord reports whether a record expands past [batch.MaxTypicalBytes]. No worker keeps buffers for such a record.
func hasOversizedRecord(records []record) bool {
	return slices.ContainsFunc(records, func(r record) bool { return r.ExpandedBytes > batch.MaxTypicalBytes })
}

// encodePack returns the entry and the bytes of a pack that holds every record,
// encoded or quarantined. The entry is nil if there is nothing to store.
func (e *packEncoder) encodePack(records []record) (*packmeta.Pack, []byte) {
	tasks, payloadBytes := planSegments(records)
	workers := e.workers[:min(len(e.workers), 1+payloadBytes/bytesPerWorker)]
	var nextTask atomic.Int64
	var group sync.WaitGroup
	for _, worker := range workers {
		if size := int(expectedExpansion*float64(payloadBytes)) / len(workers); cap(worker.output) < size {
			worker.output = e.takeBuffer(size)
		}
		group.Go(func() {
			for index := nextTask.Add(1) - 1; index < int64(len(tasks)); index = nextTask.Add(1) - 1 {
				tasks[index].worker, tasks[index].segments = worker, worker.encodeOrIsolate(nil, tasks[index].records)
			}
		})
	}
	group.Wait()

	pack, data := e.joinOutputs(workers, tasks)
	firstItem := 0
	for _, task := range tasks {
		for _, r := range task.records {
			if r.err == nil {
				pack.AddIngestedBytes(firstItem, r.GetIngestedBytes())
			} else { // Its replay counts it.
				pack.Quarantined = append(pack.Quarantined, packmeta.QuarantinedRecord{
					Tenant: r.Tenant, Partition: r.location.Partition, QueueOffset: r.location.Offset,
					Offset: int64(len(data)), Size: int64(len(r.payload)), Checksum: crc32c.Checksum(r.payload),
					Reason: fmt.Sprintf("%.*s", maxReasonBytes, r.err.Error()),
				})
				data = append(data, r.payload...)
			}
		}
		firstItem += len(task.segments)
	}
	if pack.ItemCount() == 0 {
		return nil, nil
	}
	pack.Size = int64(len(data))
	return pack, data
}

// joinOutputs takes the outputs of workers, and returns the segments in the order of tasks.
func (e *packEncoder) joinOutputs(workers []*segmentEncoder, tasks []segmentTask) (pack *packmeta.Pack, data []byte) {
	// A single worker has encoded the tasks in order, so its output needs no copy.
	pack, data = &packmeta.Pack{}, workers[0].output
	if len(workers) > 1 {
		size := 0
		for _, worker := range workers {
			size += len(worker.output)
		}
		data = e.takeBuffer(size)
	}
	for _, task := range tasks {
		for _, entry := range task.segments {
			if len(workers) > 1 {
				data = append(data, task.worker.output[entry.Offset:][:entry.Size]...)
				entry.Offset = int64(len(data)) - entry.Size
			}
			pack.Segments = append(pack.Segments, entry)
		}
	}
	for _, worker := range workers {
		worker.output = worker.output[:0]
	}
	if len(workers) == 1 { // The pack owns that buffer, and a low load needs no other.
		for _, worker := range e.workers {
			worker.output = nil
		}
	}
	return pack, data
}

// planSegments groups records by stream, in stream order and then in queue order.
func planSegments(records []record) (tasks []segmentTask, payloadBytes int) {
	recordsByStream := map[packmeta.Stream][]record{}
	var streams []packmeta.Stream
	for _, r := range records {
		stream := r.getStream()
		if recordsByStream[stream] == nil {
			streams = append(streams, stream)
		}
		recordsByStream[stream] = append(recordsByStream[stream], r)
		payloadBytes += len(r.payload)
	}
	slices.SortFunc(streams, packmeta.Stream.Compare)
	for _, stream := range streams {
		for rest := recordsByStream[stream]; len(rest) > 0; {
			count, rowCount, bodyBytes := 0, 0, 0
			for ; count < len(rest) && rowCount < maxSegmentRows && bodyBytes < maxSegmentBodyBytes; count++ {
				rowCount += rest[count].RowCount
				bodyBytes += rest[count].BodyBytes
			}
			tasks, rest = append(tasks, segmentTask{records: rest[:count]}), rest[count:]
		}
	}
	return tasks, payloadBytes
}

// encodeOrIsolate appends segments that hold the records. After a failure it
// bisects them, and sets the error of each record that fails alone.
func (e *segmentEncoder) encodeOrIsolate(segments []packmeta.Segment, records []record) []packmeta.Segment {
	entries, err := e.encodeSegments(records)
	switch {
	case err == nil:
		return append(segments, entries...)
	case len(records) == 1:
		records[0].err = err
		return segments
	}
	middle := len(records) / 2
	return e.encodeOrIsolate(e.encodeOrIsolate(segments, records[:middle]), records[middle:])
}

// encodeSegments returns the segment of the rows, if there are any, and one for the request IDs whose rows were all dropped.
func (e *segmentEncoder) encodeSegments(records []record) (entries []packmeta.Segment, err error) {
	defer func() {
		cause := recover()
		if cause != nil {
			err = fmt.Errorf("panic while encoding: %v", cause)
		}
		if cause != nil || hasOversizedRecord(records) {
			*e = segmentEncoder{writer: segment.Writer{IsCompressed: e.writer.IsCompressed}, output: e.output}
		}
	}()
	if err := failpoint.Hit("writer/encode"); err != nil {
		return nil, err
	}
	var requestIDs segment.RequestIDSet
	output, infos, err := e.writer.AppendRequests(e.output, len(records), func(index int) (*batch.Batch, int64, error) {
		if err := records[index].err; err != nil {
			return nil, 0, err // Its request is not claimed, so it must not be encoded.
		}
		if err := e.decoded.Decode(records[index].payload); err != nil {
			return nil, 0, err
		}
		return requestIDs.AddRecord(&e.decoded), records[index].ReceiptTime, nil
	}, &requestIDs)
	offset := int64(len(e.output))
	for _, info := range infos {
		entries = append(entries, packmeta.Segment{
			Tenant: records[0].Tenant, Table: records[0].Table, Offset: offset, Size: info.Size,
			Checksum: info.Checksum, FooterSize: info.FooterSize, RowCount: info.RowCount, MinTime: info.MinTime, MaxTime: info.MaxTime,
		})
		offset += info.Size
	}
	e.output = output
	return entries, err
}
