package ingestapi

import (
	"context"
	"time"

	"github.com/zorvane/zorvane/internal/gateway/body"
	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

const (
	// batchMemoryFactor is the memory for each byte of a batch, whose slices grow by doubling.
	batchMemoryFactor = 2
	// decodeMemoryWeight lets all large decodes together take three quarters of what bodies and records leave of the budget.
	// They are outside the tenant's share, which its waiting bodies can fill.
	decodeMemoryWeight       = 3
	decodeMemoryPollInterval = 5 * time.Millisecond
)

// getMaxBatchBytes returns the size of the largest batch, which takes at most half of the budget.
func (a *API) getMaxBatchBytes() int {
	return int(min(a.config.RequestMemoryMiB<<20/(2*batchMemoryFactor), batch.MaxBytes))
}

// reserveDecodeMemory waits for the memory to decode a large body to at most maxBatchBytes. The caller must release the result.
func (a *API) reserveDecodeMemory(ctx context.Context, format *bodyFormat, maxBatchBytes int) (*body.Reservation, error) {
	byteCount := batchMemoryFactor * min(maxBatchBytes, a.getMaxBatchBytes())
	if format.encoding != body.Identity || format.innerEncoding != body.Identity {
		byteCount += protocol.MaxBodyBytes
	}
	if err := a.decodeMemoryQueue.Acquire(ctx, 1); err != nil {
		return nil, context.Cause(ctx)
	}
	defer a.decodeMemoryQueue.Release(1)
	reservation := a.Memory.NewReservation(&a.decodeMemoryBytes)
	for reservation.GrowWithWeight(byteCount, decodeMemoryWeight) != nil {
		// With no decode to wait for, only a refusal frees memory.
		if a.decodeMemoryBytes.Load() == 0 {
			return &reservation, reservation.GrowWithWeight(byteCount, decodeMemoryWeight)
		}
		if !retry.Sleep(ctx, decodeMemoryPollInterval) {
			return nil, context.Cause(ctx)
		}
	}
	return &reservation, nil
}
