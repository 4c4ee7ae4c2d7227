package ingestapi

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/zorvane/zorvane/internal/ingest/hedge"
	"github.com/zorvane/zorvane/internal/ingest/payload"
	"github.com/zorvane/zorvane/internal/ingest/placement"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/platform/clock"
	"github.com/zorvane/zorvane/internal/platform/failpoint"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	// A tenant enters the bulk path once it has exceeded the bulk rate by what that rate sends in bulkEntryTime. It leaves at
	// most bulkExitTime after it has stopped sending.
	bulkEntryTime = 30 * time.Second
	bulkExitTime  = time.Minute
	// maxBreakEvenShare is the most that a tenant adds toward the break-even rate of the others, so that its spike does not change their path.
	maxBreakEvenShare = 0.2
	// minBulkRecordBytes is several times the size of a pointer with its framing. A smaller record saves too little.
	minBulkRecordBytes = 1 << 10
	// maxPayloadEpochUploadTime is several times the length of an epoch at the default --sweep-interval.
	maxPayloadEpochUploadTime = 2 * time.Minute
	// storeCheckInterval follows a test of the store that failed for a reason such as a missing permission.
	storeCheckInterval = time.Minute
)

// BulkConfig holds the flags of the bulk path.
type BulkConfig struct {
	BulkPath         string `name:"bulk-path" enum:"auto,on,off" default:"auto" help:"Whether tenants above --bulk-rate-kib send through the object store, which saves most traffic between zones and takes their ingest p99 to about 230 ms. auto: if the queue spans zones, the store is in none, and the traffic is above --bulk-break-even-kib. off also overrides the limit ingest_path."`
	BulkRateKiB      uint   `name:"bulk-rate-kib" default:"16" help:"Decoded KiB/s through this gateway above which a tenant takes the bulk path."`
	BulkBreakEvenKiB uint   `name:"bulk-break-even-kib" default:"2048" help:"KiB/s of such tenants' encoded records from which this gateway's uploads cost less than they save. The default is about 60,000 events/s. Only --bulk-path auto uses it."`
}

// bulkPath is a gateway's state of the path through the object store (package payload).
type bulkPath struct {
	// uploader is nil if the path is off.
	uploader *payload.Uploader
	// isStoreRegional is set once every endpoint has answered without a zone.
	isStoreRegional, isQueueZoned atomic.Bool
	// isStoreUntested is set until the store has passed its test. Requests for the path then count as bypassed, so that an alert fires.
	isStoreUntested     atomic.Bool
	payloadEpochLimiter payloadEpochLimiter

	mutex sync.Mutex // Guards sharedRate.
	// sharedRate compares the records of all busy tenants with the break-even rate.
	sharedRate rateSwitch

	pointerCount, lateCount, bypassedCount, refusedCount prometheus.Counter
}

func (a *API) initializeBulkPath() {
	if a.Objects != nil {
		a.bulk.uploader = payload.NewUploader(a.Objects)
		a.bulk.isStoreUntested.Store(true)
	}
	requests := promauto.With(a.node.Metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "zorvane_gateway_bulk_requests_total", Help: "Requests for the bulk path. With any outcome but pointer, the record was appended inline.",
	}, []string{"outcome"})
	a.bulk.pointerCount, a.bulk.lateCount = requests.WithLabelValues("pointer"), requests.WithLabelValues("late")
	a.bulk.bypassedCount, a.bulk.refusedCount = requests.WithLabelValues("bypassed"), requests.WithLabelValues("refused")
}

// checkObjectStore does not end the gateway after a failure, since ingest works without the store.
func (a *API) checkObjectStore(ctx context.Context) {
	if a.Objects == nil {
		return
	}
	for err := a.Objects.CheckEndpoints(ctx, false); err != nil; err = a.Objects.CheckEndpoints(ctx, false) {
		a.node.Logger.Error("the bulk path cannot use the object store, so every record is appended inline", "error", err)
		if !retry.Sleep(ctx, storeCheckInterval) {
			return
		}
	}
	defer a.bulk.isStoreUntested.Store(false)
	a.bulk.isStoreRegional.Store(!slices.ContainsFunc(a.Objects.Locations(), func(location string) bool { return a.Objects.GetZone(location) != "" }))
}

func (b *bulkPath) applyView(view *clusterview.View) {
	nodes := view.ListNodes(queue.Role)
	b.isQueueZoned.Store(slices.ContainsFunc(nodes, func(n clusterview.Node) bool { return n.Zone != nodes[0].Zone }))
}

// rateSwitch compares a tenant's rate with a threshold, with hysteresis. Times are uptimes.
type rateSwitch struct {
	// excessBytes is the level of a leaky bucket.
	excessBytes float64
	drainedAt   time.Duration
	isAbove     bool
}

// addRequest reports whether the tenant's earlier requests were above bytesPerSecond.
func (r *rateSwitch) addRequest(now time.Duration, byteCount int, bytesPerSecond float64) bool {
	if now > r.drainedAt {
		r.excessBytes, r.drainedAt = max(r.excessBytes-bytesPerSecond*(now-r.drainedAt).Seconds(), 0), now
	}
	r.isAbove = r.excessBytes >= bytesPerSecond*bulkEntryTime.Seconds() || r.isAbove && r.excessBytes > 0
	r.excessBytes = min(r.excessBytes+float64(byteCount), bytesPerSecond*bulkExitTime.Seconds())
	return r.isAbove
}

// tenantBulkRates compares one tenant's bodies with the bulk rate, and its records with the break-even rate.
type tenantBulkRates struct{ bodies, records rateSwitch }

// payloadEpochLimiter stops uploads once they have used one epoch for maxPayloadEpochUploadTime. An epoch ends with each deletion of payloads,
// so this bounds the space that they take while a backlog or an outage prevents deletions. Times are uptimes.
type payloadEpochLimiter struct {
	mutex                       sync.Mutex
	payloadEpoch                uint64
	firstUploadAt, lastUploadAt time.Duration
}

// canUpload is true again maxPayloadEpochUploadTime after the last upload, because the controller ends no epoch while it finds no payload.
func (l *payloadEpochLimiter) canUpload(payloadEpoch uint64, now time.Duration) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return payloadEpoch != l.payloadEpoch || now-l.firstUploadAt < maxPayloadEpochUploadTime || now-l.lastUploadAt >= maxPayloadEpochUploadTime
}

func (l *payloadEpochLimiter) recordUpload(payloadEpoch uint64, now time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.lastUploadAt = now; payloadEpoch != l.payloadEpoch {
		l.payloadEpoch, l.firstUploadAt = payloadEpoch, now
	}
}

// isBulk chooses the path of a request. The load of several other tenants together can affect it, but not that of one.
func (a *API) isBulk(request *ingestRequest, recordBytes int) bool {
	if request.clusterVersion < release.ClusterVersion3 { // A claim could not show that its winner is a pointer.
		return false
	}
	path := request.owner.Limits.IngestPath
	if a.bulk.uploader == nil || path != tenant.IngestPathAuto {
		return a.bulk.uploader != nil && path == tenant.IngestPathBulk
	}
	isEnabled := a.config.BulkPath == "on" || a.bulk.isQueueZoned.Load() && (a.bulk.isStoreUntested.Load() || a.bulk.isStoreRegional.Load())
	if !isEnabled || recordBytes < minBulkRecordBytes {
		return false
	}
	request.state.mutex.Lock()
	defer request.state.mutex.Unlock()
	rates, now := &request.state.bulkRate, request.admittedAt
	if isBusy := rates.bodies.addRequest(now, request.decodedBytes, float64(a.config.BulkRateKiB)*(1<<10)); !isBusy || a.config.BulkPath == "on" {
		return isBusy
	}
	breakEvenRate := float64(a.config.BulkBreakEvenKiB) * (1 << 10)
	sharedBytes := min(recordBytes, int(maxBreakEvenShare*breakEvenRate*max(now-rates.records.drainedAt, 0).Seconds()))
	paysAlone := rates.records.addRequest(now, recordBytes, breakEvenRate)
	a.bulk.mutex.Lock()
	defer a.bulk.mutex.Unlock()
	return a.bulk.sharedRate.addRequest(now, sharedBytes, breakEvenRate) || paysAlone
}

// uploadRecord returns the pointer that takes the place of record in the queue, or nil.
func (a *API) uploadRecord(ctx context.Context, request *ingestRequest, route placement.Route, record []byte) *payload.Pointer {
	if len(route.GetPartitions()) == 0 || !a.isBulk(request, len(record)) {
		return nil
	}
	if a.bulk.isStoreUntested.Load() && request.owner.Limits.IngestPath == tenant.IngestPathAuto {
		a.bulk.bypassedCount.Inc()
		return nil
	}
	payloadEpoch := a.Views.GetView().PayloadEpochs.GetCurrent()
	if !a.bulk.payloadEpochLimiter.canUpload(payloadEpoch, request.admittedAt) || !a.bulk.uploader.ShouldUpload() {
		a.bulk.bypassedCount.Inc()
		return nil
	}
	// The wait for an upload takes no capacity but memory, and is no queueing delay.
	a.releasePermit(request)
	startedAt := clock.GetUptime()
	pointer, err := a.bulk.uploader.Upload(ctx, payload.UploadRequest{
		Data: record, Tenant: request.owner.Ref(), RequestID: batch.GetRequestID(record), PayloadEpoch: payloadEpoch, Partition: route.GetPartitions()[0],
		ReadyAt: clock.ConvertUptime(request.admittedAt - request.admissionWait + request.decodeTime),
	})
	request.uploadWait = clock.GetUptime() - startedAt
	if err != nil || failpoint.Hit("gateway/after-upload") != nil {
		a.bulk.lateCount.Inc()
		return nil
	}
	a.bulk.payloadEpochLimiter.recordUpload(payloadEpoch, request.admittedAt)
	return pointer
}

// appendPointerOrRecord appends pointer, or record if that is nil or is refused.
func (a *API) appendPointerOrRecord(
	ctx context.Context, startedAt time.Time, route placement.Route, tenantID string, pointer *payload.Pointer, record []byte,
) (hedge.Result, error) {
	if pointer != nil {
		result, err := a.appender.AppendPointer(ctx, startedAt, route, tenantID, pointer.Encode(), pointer.GetReference())
		if !errors.Is(err, queue.ErrPointerRefused) {
			a.bulk.pointerCount.Inc()
			return result, err
		}
		a.bulk.refusedCount.Inc()
	}
	return a.appender.Append(ctx, startedAt, route, tenantID, record)
}
