package worker

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/platform/failpoint"
	"github.com/zorvane/zorvane/internal/platform/overload"
)

const (
	minReadWindowPerCPUSlot, maxReadWindowFactor = 3 << 20, 64
	// The window has room for a queueing delay of readDelayFraction of the lowest latency, and at least minReadDelay.
	readDelayFraction, minReadDelay = 1. / 8, 4 * time.Millisecond
	// A probe round multiplies the window by probeFactor, which shows whether the link can carry more. Each period starts with one, and
	// probeRoundCount follow a growth by minGrowthFactor. Every round is one while no refresh has read for refreshTimeout.
	probeFactor, probeRoundCount, minGrowthFactor = 1.5, 3, 1.1
	refreshTimeout                                = 15 * time.Second
	readPermitTimeout                             = time.Second
	// readOverheadBytes is what a request occupies of the window besides its bytes.
	readOverheadBytes = 128 << 10
	// StreamBytesPerSecond is the typical throughput of one read from an object store.
	StreamBytesPerSecond = 85e6

	// A round has at least minRoundReadCount reads, since the latency of one varies fourfold. It also lasts twice their mean latency.
	minRoundDuration, minRoundReadCount = 200 * time.Millisecond, 64
	// The best round of a period counts until the next period ends. Only rounds that fill the window advance a period, so the next scan
	// starts with the last one's size. The last drainRoundCount of them have half the size.
	roundsPerPeriod, drainRoundCount = 25, 2
)

// readWindow bounds the bytes that the elastic queries of all tenants read at once, so that the packets of a refresh do not queue
// behind them. Its size is the bandwidth-delay product of the best recent rounds: their highest throughput, times their lowest mean
// latency with a margin. A slow round, whatever its cause, therefore does not shrink it (journal/read-window.md).
//
// Invariant: the end of each period drains the queue that the window allows, so the lowest latency does not drift upward.
type readWindow struct {
	limiter *overload.Limiter
	minSize float64

	mutex                           sync.Mutex // guards the fields below
	round                           readRound
	roundIndex, remainingProbeCount int
	lastRefreshTime                 time.Time
	currentPeriod, previousPeriod   readPeriod
}

// readRound sums the reads that have ended since start. Times are in seconds.
type readRound struct {
	start     time.Time
	readCount int
	// isFull is set if a read has waited for the window.
	isFull bool
	// costTimesTransfer sums the product of each read's cost and the time of its bytes at StreamBytesPerSecond. latency omits that time.
	cost, costTimesTransfer, latency float64
}

func (r *readRound) getMeanLatency() float64 { return r.latency / float64(r.readCount) }

// readPeriod holds the lowest mean latency of its rounds, and the highest size that one of them asked for.
type readPeriod struct{ minLatency, maxSize float64 }

func newReadWindow(cpuSlotCount int) *readWindow {
	minSize, empty := float64(minReadWindowPerCPUSlot*max(cpuSlotCount, 2)), readPeriod{minLatency: math.Inf(1)}
	limiter := overload.NewLimiter(overload.Config{
		MinLimit: minSize, MaxLimit: maxReadWindowFactor * minSize, Credit: 8 * minSize, TargetDelay: minReadDelay,
		MaxWait: 365 * 24 * time.Hour, // A refusal would discard the query's work so far, so only query_timeout ends the wait.
	})
	return &readWindow{limiter: limiter, minSize: minSize, round: readRound{start: time.Now()}, currentPeriod: empty, previousPeriod: empty}
}

// observeRead records that a read of byteCount bytes has ended after elapsed.
func (w *readWindow) observeRead(byteCount int64, elapsed time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	round, cost, transfer := &w.round, w.limiter.GetHeldCost(float64(byteCount+readOverheadBytes)), min(float64(byteCount)/StreamBytesPerSecond, elapsed.Seconds())
	round.readCount, round.isFull = round.readCount+1, round.isFull || w.limiter.GetState().WaitingCount > 0
	round.cost, round.costTimesTransfer, round.latency = round.cost+cost, round.costTimesTransfer+cost*transfer, round.latency+elapsed.Seconds()-transfer
	if round.readCount >= minRoundReadCount && time.Since(round.start).Seconds() >= max(minRoundDuration.Seconds(), 2*round.getMeanLatency()) {
		w.limiter.SetLimit(w.endRoundLocked())
	}
}

// endRoundLocked returns the size of the window in the next round.
func (w *readWindow) endRoundLocked() float64 {
	round, period := w.round, &w.currentPeriod
	period.minLatency = min(period.minLatency, round.getMeanLatency())
	latency := min(period.minLatency, w.previousPeriod.minLatency)
	latency += max(latency*readDelayFraction, minReadDelay.Seconds())
	previousSize := max(period.maxSize, w.previousPeriod.maxSize)
	period.maxSize = max(period.maxSize, (round.cost*latency+round.costTimesTransfer)/time.Since(round.start).Seconds())
	size := max(period.maxSize, w.previousPeriod.maxSize)
	if size > minGrowthFactor*previousSize {
		w.remainingProbeCount = probeRoundCount
	}
	if w.round = (readRound{start: time.Now()}); round.isFull {
		switch w.roundIndex = (w.roundIndex + 1) % roundsPerPeriod; {
		case w.roundIndex >= roundsPerPeriod-drainRoundCount:
			return size / 2
		case w.roundIndex == 0:
			w.previousPeriod, w.currentPeriod = w.currentPeriod, readPeriod{minLatency: math.Inf(1)}
			w.remainingProbeCount++
		}
	}
	if w.remainingProbeCount == 0 && time.Since(w.lastRefreshTime) < refreshTimeout {
		return size
	}
	w.remainingProbeCount = max(w.remainingProbeCount-1, 0)
	return size * probeFactor
}

func (w *readWindow) observeRefresh() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.lastRefreshTime = time.Now()
}

// admitRead waits until a read of byteCount bytes fits the window. It fails only if ctx ends.
func (q *Query) admitRead(ctx context.Context, byteCount int64) (release func(), err error) {
	if q.isInteractive() || failpoint.IsSet("disable/read-window") {
		q.worker.readWindow.observeRefresh()
		return func() {}, nil
	}
	defer func(start time.Time) { q.worker.ObserveElasticWait(time.Since(start)) }(time.Now())
	window, flow := q.worker.readWindow, q.getJobs().storeFlow
	request := &overload.Request{Tenant: flow.Name, Weight: flow.Weight, Cost: float64(byteCount + readOverheadBytes), Rank: q.rank.value.Load()}
	return q.acquirePermit(ctx, window.limiter, request, readPermitTimeout, func(elapsed time.Duration) float64 {
		if ctx.Err() == nil {
			window.observeRead(byteCount, elapsed)
		}
		return request.Cost
	})
}
