package gateway

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"runtime/debug"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/zorvane/zorvane/internal/admission"
	"github.com/zorvane/zorvane/internal/apierror"
	"github.com/zorvane/zorvane/internal/batch"
	"github.com/zorvane/zorvane/internal/clock"
	"github.com/zorvane/zorvane/internal/failpoint"
	"github.com/zorvane/zorvane/internal/fairqueue"
	"github.com/zorvane/zorvane/internal/gateway/body"
	"github.com/zorvane/zorvane/internal/protocol"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	// A request is small if its decoded body and its batch are both within these limits. It takes milliseconds to decode.
	maxSmallBodyBytes  = 2 << 20
	maxSmallBatchBytes = 8 << 20
	// maxSliceBodyBytes take about a millisecond, so a light tenant decodes them without waiting for a slot.
	maxSliceBodyBytes = 256 << 10
	decodeTimePerByte = 4 * time.Nanosecond
	// A request that waited for maxDecodeWait is refused. Clients time out after about 10 s, so without this limit a backlog
	// would grow until every decode is for a client that has left.
	maxDecodeWait = 8 * time.Second
	// placementBytesPerColumn sends a flood of distinct names to overflow partitions. A name takes a few bytes, but costs a writer
	// as much as a kilobyte of typical events, so the flood would delay the other tenants of a shared partition.
	placementBytesPerColumn = 128
	// decodeCredit lets a burst of about 50 typical requests go ahead of a busier tenant.
	decodeCredit = 20 * time.Millisecond
	// From this CPU headroom on, a busy tenant delays nobody, so urgent appends would only cost the queue CPU.
	maxUrgencyHeadroom = 0.5
)

// decodeSlots shares the CPU that decoding takes between tenants by weight.
//
// Invariant: every decode holds a slot of all, and a large one first takes a slot of large, which has as many as all reserves
// for light tenants. A decode cannot be interrupted, so otherwise a small request could wait for the whole of a 32 MiB one.
// That also bounds the memory of the large bodies that are being decoded.
type decodeSlots struct {
	all, large *fairqueue.Scheduler
	// isMachineBusy is set while the CPU headroom is below maxUrgencyHeadroom.
	isMachineBusy atomic.Bool
}

func newDecodeSlots(slotCount int, measureCPU fairqueue.MeasureHeadroom, congestion *congestionMeter) *decodeSlots {
	d := &decodeSlots{large: fairqueue.NewScheduler(fairqueue.CountReservedSlots(slotCount))}
	cpuHeadroom := func(isBaseline bool) float64 {
		headroom := measureCPU(isBaseline)
		d.isMachineBusy.Store(headroom < maxUrgencyHeadroom)
		return headroom
	}
	queueHeadroom := func(isBaseline bool) float64 { return congestion.measureHeadroom(getUptime(), isBaseline) }
	d.all = fairqueue.NewCPUScheduler(slotCount, decodeCredit, cpuHeadroom, queueHeadroom)
	d.all.SetElasticMinimum()
	return d
}

// needsUrgentAppend reports whether the request in slot competes with a busy tenant for a busy machine. Most of an append's
// latency is batching, and giving that up offsets the waits for processors and disks that the busy tenant causes.
func (d *decodeSlots) needsUrgentAppend(slot fairqueue.Slot) bool {
	return slot.IsContended() && d.isMachineBusy.Load() && !failpoint.IsSet("disable/urgent-appends")
}

// buildRecord returns the queue record of a body, and sets request.ingestOutcome.
func (s *Server) buildRecord(ctx context.Context, request *ingestRequest, wire []byte) (*body.Buffer, error) {
	if request.format.isGRPC {
		var err error
		if wire, request.format.encoding, err = unwrapGRPCMessage(wire, request.format.encoding); err != nil {
			return nil, err
		}
	}
	if request.format.encoding.EstimateSize(wire) <= maxSmallBodyBytes {
		record, err := s.decodeInSlot(ctx, request, wire, maxSmallBodyBytes, maxSmallBatchBytes)
		if !errors.Is(err, errBodyTooLarge) { // A batch past its limit has the same code.
			return record, err
		}
	}
	slot, err := request.largeDecodeJob.Acquire(ctx)
	if err != nil {
		return nil, err
	}
	defer slot.Release()
	return s.decodeInSlot(ctx, request, wire, protocol.MaxBodyBytes, batch.MaxBytes)
}

func (s *Server) decodeInSlot(ctx context.Context, request *ingestRequest, wire []byte, maxBytes, maxBatchBytes int) (record *body.Buffer, err error) {
	queuedAt, estimatedBytes := getUptime(), min(request.format.encoding.EstimateSize(wire), maxBytes)
	acquireSlot := request.decodeJob.Acquire
	if maxBytes == maxSmallBodyBytes && estimatedBytes <= maxSliceBodyBytes {
		acquireSlot = request.decodeJob.AcquireSlice
	}
	slot, err := acquireSlot(ctx)
	if err != nil {
		return nil, err
	}
	if maxBytes > maxSmallBodyBytes {
		slot = slot.RaiseEstimate(float64(estimatedBytes) * float64(decodeTimePerByte))
	}
	defer slot.Release()
	request.isUrgent = s.decodeSlots.needsUrgentAppend(slot)
	if wait := getUptime() - queuedAt; wait > maxDecodeWait {
		return nil, apierror.New(apierror.Throttled, "in_flight_limit_exceeded",
			"tenant %q sends more than its fair share of this gateway: the request waited %v for a processor", request.owner.ID, wait.Round(time.Millisecond))
	}
	defer func() {
		if cause := recover(); cause != nil {
			s.node.Logger.Error("decoder panicked", "tenant", request.owner.ID, "panic", cause, "stack", string(debug.Stack()))
			record, err = nil, apierror.New(apierror.Unavailable, "decoder_failed", "the gateway failed to decode the request")
		}
	}()

	decoded := wire
	for _, encoding := range [...]body.Encoding{request.format.encoding, request.format.innerEncoding} {
		if encoding == body.Identity {
			continue
		}
		buffer, err := encoding.Decompress(decoded, maxBytes)
		if errors.Is(err, body.ErrTooLarge) {
			return nil, errBodyTooLarge
		} else if err != nil {
			return nil, apierror.New(apierror.Invalid, "invalid_encoding", "%v", err)
		}
		defer buffer.Release()
		decoded = buffer.Bytes
	}
	if len(decoded) > maxBytes {
		return nil, errBodyTooLarge
	}
	return encodeRecord(request, decoded, protocol.Options{ReceiptTime: clock.Now(), MaxBatchBytes: maxBatchBytes})
}

func encodeRecord(request *ingestRequest, decoded []byte, options protocol.Options) (*body.Buffer, error) {
	result, err := request.format.decode(decoded, options)
	if err != nil {
		return nil, err
	}
	defer result.Release()
	request.ingestOutcome = ingestOutcome{
		eventCount:     result.Batch.RowCount,
		decodedBytes:   len(decoded),
		placementBytes: max(len(decoded), admission.MinimumByteCharge, placementBytesPerColumn*len(result.Batch.Columns)),
		isIdempotent:   request.idempotencyKey != "" || result.SelfIdentifying,
	}
	header := batch.Header{Tenant: request.owner.Ref(), Table: request.format.table}
	if request.isIdempotent {
		header.RequestID = computeRequestID(header.Tenant, header.Table, request.idempotencyKey, decoded)
	} else {
		header.RequestID = generateRequestID()
	}

	// The encoder needs room for the uncompressed batch. Only the much smaller result is held during the append.
	scratch := body.GetBuffer(len(decoded))
	defer scratch.Release()
	scratch.Bytes = batch.AppendRecord(scratch.Bytes, header, result.Batch)
	if len(scratch.Bytes) > queue.MaxPayloadBytes {
		return nil, apierror.New(apierror.TooLarge, "body_too_large",
			"the request encodes to %d bytes, which exceeds the limit of %d bytes", len(scratch.Bytes), queue.MaxPayloadBytes)
	}
	record := body.GetBuffer(len(scratch.Bytes))
	record.Bytes = append(record.Bytes, scratch.Bytes...)
	return record, nil
}

// computeRequestID returns the first 128 bits of a SHA-256 hash. Only the body enters through a faster hash, so a tenant who
// constructs a collision can suppress only requests of its own. Changing this function breaks deduplication between gateways
// of different versions.
func computeRequestID(owner tenant.Ref, table tenant.Table, idempotencyKey string, decoded []byte) batch.RequestID {
	var buffer [192]byte
	bodyHash := xxh3.Hash128(decoded).Bytes()
	input := binary.LittleEndian.AppendUint64(append(buffer[:0], bodyHash[:]...), owner.Incarnation)
	input = append(input, byte(table), byte(len(owner.ID)))
	input = append(append(input, owner.ID...), idempotencyKey...)
	hash := sha256.Sum256(input)
	return batch.RequestID(hash[:])
}

// generateRequestID uses the runtime's ChaCha8 generator, which the operating system seeds.
func generateRequestID() (id batch.RequestID) {
	binary.LittleEndian.PutUint64(id[:8], rand.Uint64())
	binary.LittleEndian.PutUint64(id[8:], rand.Uint64())
	return id
}
