package server

import (
	"slices"

	"github.com/zorvane/zorvane/internal/queue/wire"
)

const (
	// maxDeferredBytes bounds the appends that admission has not seen yet.
	maxDeferredBytes = 256 << 10
	// deferredOverheadBytes is counted for each append, so that empty ones are bounded too.
	deferredOverheadBytes = 128
)

// deferredAppends holds appends until the round that would send them anyway. A partition then makes one Raft step per round and
// connection, not one per socket read.
//
// Invariant: this node led the partition when an append arrived, and the first unlock after the linger flushes it. An election
// needs several unlocks, so after a pause an old append is proposed in the term of its arrival or not at all.
type deferredAppends struct {
	// batches has one element per connection. Its spare capacity keeps their buffers.
	batches   []deferredBatch
	payloads  []byte
	sizeBytes int
}

type deferredBatch struct {
	connectionID uint64
	requests     []wire.Request
}

// canDeferLocked is false if a request may be answered without a round, or if the requests do not fit.
func (e *engine) canDeferLocked(requests []wire.Request) bool {
	sizeBytes := e.deferred.sizeBytes
	for i := range requests {
		request := &requests[i]
		sizeBytes += len(request.Payload) + deferredOverheadBytes
		if !request.IsWholeRecord() || sizeBytes > maxDeferredBytes || !e.replicas.IsLeading(request.Partition) {
			return false
		}
	}
	return !e.isShuttingDown
}

// addRequests copies requests and their payloads.
func (d *deferredAppends) addRequests(connectionID uint64, requests []wire.Request) {
	index := slices.IndexFunc(d.batches, func(batch deferredBatch) bool { return batch.connectionID == connectionID })
	if index < 0 {
		index = len(d.batches)
		d.batches = slices.Grow(d.batches, 1)[:index+1]
	}
	batch := &d.batches[index]
	batch.connectionID = connectionID
	for _, request := range requests {
		start := len(d.payloads)
		d.payloads = append(d.payloads, request.Payload...)
		request.Payload = d.payloads[start:]
		batch.requests = append(batch.requests, request)
		d.sizeBytes += len(request.Payload) + deferredOverheadBytes
	}
}

// flush passes each connection's requests to handle, which must not retain them.
func (d *deferredAppends) flush(handle func(connectionID uint64, requests []wire.Request)) {
	for i := range d.batches {
		batch := &d.batches[i]
		handle(batch.connectionID, batch.requests)
		clear(batch.requests)
		batch.requests = batch.requests[:0]
	}
	d.batches, d.payloads, d.sizeBytes = d.batches[:0], d.payloads[:0], 0
}
