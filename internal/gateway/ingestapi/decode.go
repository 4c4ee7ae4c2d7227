package ingestapi

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"runtime/debug"

	"github.com/zeebo/xxh3"

	"github.com/zorvane/zorvane/internal/gateway/body"
	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/ingest/quota"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/clock"
	"github.com/zorvane/zorvane/internal/platform/cputime"
	"github.com/zorvane/zorvane/internal/platform/fairqueue"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	// A request is small if its decoded body and its batch are both within these limits. It takes milliseconds to decode.
	maxSmallBodyBytes  = 2 << 20
	maxSmallBatchBytes = 8 << 20
	// placementBytesPerEventID counts the claim of an event, which costs a writer about as much as a typical event.
	placementBytesPerEventID = 400
)

// buildRecord returns the queue record of a body, and sets request.ingestOutcome.
func (a *API) buildRecord(ctx context.Context, request *ingestRequest, wire []byte) (*body.Buffer, error) {
	if request.format.isGRPC {
		var err error
		if wire, request.format.encoding, err = unwrapGRPCMessage(wire, request.format.encoding); err != nil {
			return nil, err
		}
	}
	if request.format.estimateCost(wire) <= maxSmallBodyBytes {
		record, err := a.decodeSmallBody(request, wire)
		if errors.Is(err, errRulesNeedSlot) {
			record, err = a.decodeLargeBody(ctx, request, wire, request.largeDecodeJob, maxSmallBatchBytes)
		}
		if !errors.Is(err, errBodyTooLarge) { // A batch past its limit has the same code.
			return record, err
		}
	}
	record, err := a.decodeLargeBody(ctx, request, wire, request.largeDecodeJob, batch.MaxTypicalBytes)
	if !errors.Is(err, errBodyTooLarge) || request.decodedBytes == 0 {
		return record, err
	}
	// The batch is past its limit, and the body is not.
	maxBatchBytes := a.config.getMaxBatchBytes()
	if record, err = a.decodeLargeBody(ctx, request, wire, request.oversizedDecodeJob, maxBatchBytes); errors.Is(err, errBodyTooLarge) && maxBatchBytes < batch.MaxBytes {
		return nil, apierror.New(apierror.TooLarge, protocol.CodeTooLarge,
			"the flattened events exceed the limit of %d bytes that --request-memory-mib %d allows; split the request", maxBatchBytes, a.config.RequestMemoryMiB)
	}
	return record, err
}

// decodeLargeBody decodes in a slot of job.
func (a *API) decodeLargeBody(ctx context.Context, request *ingestRequest, wire []byte, job *fairqueue.Job, maxBatchBytes int) (*body.Buffer, error) {
	// Requests that waited here with their permits would fill the overload limit without using the CPU.
	a.Overload.Release(&request.permit, 0)
	waitCtx, cancel := context.WithTimeoutCause(ctx, MaxAdmissionWait, request.fairShareError)
	defer cancel()
	slot, memoryBytes := job.NewHeldSlot(), estimateDecodeMemory(maxBatchBytes)
	defer slot.Release()
	if slot.Yield(waitCtx) != nil {
		return nil, context.Cause(waitCtx)
	}
	if !a.DecodeMemory.TryAcquire(memoryBytes) {
		slot.Release() // The memory may be that of a request that has yielded this slot.
		if a.DecodeMemory.Acquire(waitCtx, memoryBytes) != nil {
			return nil, context.Cause(waitCtx)
		}
		if slot.Yield(waitCtx) != nil {
			a.DecodeMemory.Release(memoryBytes)
			return nil, context.Cause(waitCtx)
		}
	}
	defer a.DecodeMemory.Release(memoryBytes)
	if err := a.admitBody(ctx, request, wire); err != nil {
		return nil, err
	}
	a.Overload.MarkPreemptible(&request.permit)
	defer a.Overload.ReleaseSlot(&request.permit)
	request.yield, request.yieldDecodeSlot = func() { a.Overload.Yield(&request.permit) }, func() error { return slot.Yield(ctx) }
	return a.decodeBody(request, wire, protocol.MaxBodyBytes, maxBatchBytes)
}

func (a *API) decodeSmallBody(request *ingestRequest, wire []byte) (*body.Buffer, error) {
	defer a.Overload.ReleaseSlot(&request.permit)
	return a.decodeBody(request, wire, maxSmallBodyBytes, maxSmallBatchBytes)
}

func (a *API) decodeBody(request *ingestRequest, wire []byte, maxBytes, maxBatchBytes int) (record *body.Buffer, err error) {
	stopwatch := cputime.StartStopwatch()
	defer func() { request.decodeTime += stopwatch.Stop() }()
	defer func() {
		if cause := recover(); cause != nil {
			a.node.Logger.Error("decoder panicked", "tenant", request.owner.ID, "panic", cause, "stack", string(debug.Stack()))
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
	request.decodedBytes = len(decoded)
	return a.encodeRecord(request, decoded, protocol.Options{
		Table: request.format.table, ReceiptTime: clock.Now(), Yield: request.yield,
		MaxBatchBytes: maxBatchBytes, IsLastAttempt: maxBatchBytes > batch.MaxTypicalBytes,
		SkipsTimeReview: request.clusterVersion < release.ClusterVersion4, EventIDField: request.owner.Limits.EventIDField,
	})
}

func (a *API) encodeRecord(request *ingestRequest, decoded []byte, options protocol.Options) (*body.Buffer, error) {
	converted, err := request.format.convertCharset(decoded)
	if err != nil {
		return nil, err
	}
	result, err := request.format.decode(converted, options)
	if err != nil {
		return nil, err
	}
	defer result.Release()
	ruleOutcome, err := request.evaluateRules(result, options)
	if err != nil {
		return nil, err
	}
	eventIDCount := result.Batch.CountEventIDs(request.owner.Limits.EventIDField)
	header, eventKeyCount, level := a.selectEventKeys(request, result, eventIDCount)
	request.ingestOutcome = ingestOutcome{
		bulk:             request.format.bulk,
		eventIDCount:     eventIDCount,
		eventCount:       result.Batch.RowCount,
		untimedCount:     result.UntimedRows.CountRows(),
		guessedTimeCount: result.GuessedTimeRows.CountRows(),
		decodedBytes:     len(decoded),
		placementBytes:   max(len(decoded), quota.MinimumByteCharge, result.Batch.MeasureExpandedSize()/batch.ExpandedBytesPerCost) + placementBytesPerEventID*eventKeyCount,
		deduplication:    level,
	}
	header.Tenant, header.Table, header.ReceiptTime = request.owner.Ref(), request.format.table, options.ReceiptTime.UnixNano()
	times := result.Batch.MeasureRequestTimes(result.UntimedRows, header.ReceiptTime, request.firstAttemptTime)
	if request.isIdempotent() {
		header.RequestID = computeRequestID(header.Tenant, header.Table, request.getIdentityKey(decoded, converted), decoded)
	} else { // Its only copies are this gateway's hedges. The ID is stored, because a partition without a quorum can keep one past the window.
		if header.RequestID = generateRequestID(); eventKeyCount == 0 {
			times.SentTime = header.ReceiptTime // No lookup can find anything of an earlier attempt.
		}
	}
	if header.SetRequestTimes(times); request.firstAttemptTime < header.ReceiptTime {
		header.SetFirstAttemptTime(request.firstAttemptTime)
	}
	if anchor := result.UnreviewedAnchor; result.ReviewsTimes && !options.SkipsTimeReview && request.isIdempotent() {
		header.SetEarlierAnchor(times, anchor.UnixNanos, anchor.HasTime)
	}
	if request.isIdempotent() && request.idempotencyKey == "" {
		header.SetMayBeRegrouped()
	}
	header.SetRequestSize(ruleOutcome.estimateKeptBytes(result, len(decoded)), result.Batch.RowCount-ruleOutcome.dropped.CountRows())
	if a.Authenticator.IsViewUnverified() {
		header.SetUnverifiedKeyID(tenant.HashSecret(request.keySecret).FormatID())
	}
	header, events := request.applyRuleOutcome(ruleOutcome, header, result, a.redactionKey.Load())
	if request.clusterVersion < release.ClusterVersion3 {
		header.Members = nil // A writer of the previous release would quarantine the record.
	}

	// The encoder needs room for the uncompressed batch. Only the much smaller result is held during the append.
	scratch := body.GetBuffer(len(decoded))
	defer scratch.Release()
	scratch.Bytes = batch.AppendRecord(scratch.Bytes, header, events)
	if len(scratch.Bytes) > queue.MaxPayloadBytes {
		return nil, apierror.New(apierror.TooLarge, "body_too_large",
			"the request encodes to %d bytes, which exceeds the limit of %d bytes", len(scratch.Bytes), queue.MaxPayloadBytes)
	}
	record := body.GetBuffer(len(scratch.Bytes))
	record.Bytes = append(record.Bytes, scratch.Bytes...)
	return record, nil
}

// getIdentityKey returns the idempotency key with the other parts of the request that change its events: the time settings,
// the index in the path of a bulk request, and the Content-Type of a keyless request.
func (r *ingestRequest) getIdentityKey(decoded, converted []byte) string {
	key := r.format.parametersKey + r.idempotencyKey
	if r.idempotencyKey == "" {
		key = r.format.getContentTypeKey(decoded, converted) + key
	}
	if bulk := r.format.bulk; bulk != nil && bulk.DefaultIndex != "" {
		return key + "\n" + bulk.DefaultIndex // No header value has a line feed.
	}
	return key
}

// computeRequestID returns the first 128 bits of a SHA-256 hash. Only the body enters through a faster hash, so a tenant who
// constructs a collision can suppress only requests of its own. Changing this function breaks deduplication between gateways
// of different versions.
func computeRequestID(owner tenant.Ref, table tenant.Table, idempotencyKey string, decoded []byte) batch.RequestID {
	var buffer [192]byte
	bodyHash := xxh3.Hash128(decoded).Bytes()
	input := binary.LittleEndian.AppendUint64(append(buffer[:0], bodyHash[:]...), owner.Incarnation)
	input = append(table.AppendIdentity(input), byte(len(owner.ID)))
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
