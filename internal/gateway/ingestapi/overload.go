package ingestapi

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/clock"
	"github.com/zorvane/zorvane/internal/platform/failpoint"
	"github.com/zorvane/zorvane/internal/platform/overload"
)

// The cost of an ingest request is in decoded bytes. A request of the reference workload has about 110 KiB.
const (
	// requestCostBytes take as long to decode as the HTTP exchange and the append of any request.
	requestCostBytes = 8 << 10
	// A body that takes longer than decodeTimePerByte is charged for its CPU time.
	decodeTimePerByte = 4 * time.Nanosecond
	// csvCostFactor is the time to decode a byte of CSV with short cells, over decodeTimePerByte.
	csvCostFactor = 8
	// The limit is at least what the decode slots process in 50 ms, twice the latency of an append, and up to maxMinLimitBytes.
	minLimitBytesPerSlot, maxMinLimitBytes = 8 << 20, 32 << 20
	targetQueueingDelay                    = 20 * time.Millisecond
	// minQueueFactor times the minimum limit may always wait: about 200 ms of work. The queue is short because each waiting HTTP/1
	// request makes a client open another connection, which costs about as much as serving it.
	minQueueFactor = 4
	// CreditBytes is [overload.Config.Credit].
	CreditBytes  = 16 << 20
	usageHistory = time.Minute
	// MaxAdmissionWait bounds a request's wait for the overload limit, and again for a large decode slot.
	MaxAdmissionWait = 2 * time.Second
)

var errIngestStalled = apierror.New(apierror.Unavailable, "queue_unavailable",
	"the gateway finished no request in %v, and did not store this attempt; send it again", MaxAdmissionWait)

func newIngestLimiter(decodeSlotCount int, memoryBytes int64) *overload.Limiter {
	config := overload.Config{
		MinLimit: float64(min(decodeSlotCount*minLimitBytesPerSlot, maxMinLimitBytes)), MaxLimit: float64(memoryBytes),
		SlotCount: decodeSlotCount, Credit: CreditBytes, History: usageHistory, TargetDelay: targetQueueingDelay, MaxWait: MaxAdmissionWait,
	}
	config.MinQueueCost = minQueueFactor * config.MinLimit
	if failpoint.IsSet("disable/overload-control") {
		config.MinLimit, config.MaxLimit, config.SlotCount = math.MaxInt64, math.MaxInt64, 0
	}
	return overload.NewLimiter(config)
}

// estimateCost returns the bytes of JSON that take as long to decode as the body wire.
func (f *bodyFormat) estimateCost(wire []byte) int {
	size := min(f.encoding.EstimateSize(wire), protocol.MaxBodyBytes)
	if f.isCSV {
		return size * csvCostFactor
	}
	return size
}

// admitBody waits until the request may be decoded and appended. After a nil result the caller must call finishAdmitted.
func (a *API) admitBody(ctx context.Context, request *ingestRequest, wire []byte) error {
	estimatedBytes := request.format.estimateCost(wire)
	request.permit = overload.Request{Tenant: request.owner.ID, Weight: request.owner.Limits.Weight, Cost: float64(requestCostBytes + estimatedBytes)}
	queuedAt := clock.GetUptime()
	err := a.Overload.Acquire(ctx, &request.permit)
	request.admittedAt = clock.GetUptime()
	request.admissionWait = request.admittedAt - queuedAt
	return request.classifyOverload(err)
}

func (a *API) finishAdmitted(request *ingestRequest, isStored bool) {
	// The latency of a large request follows its size, not the load.
	if isStored && request.eventCount > 0 && request.decodedBytes <= maxSmallBodyBytes {
		a.Overload.ObserveLatency(clock.GetUptime() - request.admittedAt - request.decodeTime - request.uploadWait)
	}
	a.releasePermit(request)
}

func (a *API) releasePermit(request *ingestRequest) {
	if request.isPermitReleased {
		return
	}
	request.isPermitReleased = true
	a.Overload.Release(&request.permit, float64(requestCostBytes+max(request.decodedBytes, int(request.decodeTime/decodeTimePerByte))))
}

// classifyOverload converts an error of the overload limiter, or nil.
func (t *tenantSettings) classifyOverload(err error) error {
	if refusal, isRefusal := errors.AsType[*overload.RefusalError](err); isRefusal {
		failure := *t.fairShareError
		failure.RetryAfter = refusal.RetryAfter
		return &failure
	}
	if errors.Is(err, overload.ErrStalled) {
		return errIngestStalled
	}
	return err
}
