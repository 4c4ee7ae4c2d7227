package ingestapi

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/zorvane/zorvane/internal/ingest/hedge"
	"github.com/zorvane/zorvane/internal/ingest/payload"
	"github.com/zorvane/zorvane/internal/ingest/placement"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/clock"
	"github.com/zorvane/zorvane/internal/platform/failpoint"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	// A tenant enters the bulk path once it has exceeded the bulk rate by what that rate sends in bulkEntryTime. It leaves at
	// most bulkExitTime after it has stopped sending.
	bulkEntryTime = 30 * time.Second
	bulkExitTime  = time.Minute
	// minBulkRecordBytes is several times the size of a pointer with its framing. A smaller record saves too little.
	minBulkRecordBytes = 1 << 10
)

// BulkConfig holds the flags of the bulk path.
type BulkConfig struct {
	// BulkPath is not "on" by default, because within one zone, or with a store whose own nodes are in zones, the path saves no
	// traffic between zones and adds latency. Turn it on there if the queue's disks are the bottleneck (journal/bulk-path.md).
	BulkPath    string `name:"bulk-path" enum:"auto,on,off" default:"auto" help:"Whether tenants above --bulk-rate-kib send through the object store. auto: if the queue spans zones and the store is in none. off also overrides the limit ingest_path."`
	BulkRateKiB uint   `name:"bulk-rate-kib" default:"16" help:"Decoded KiB/s through this gateway above which a tenant takes the bulk path."`
}

// bulkPath is a gateway's state of the path through the object store (package payload).
type bulkPath struct {
	// uploader is nil if the path is off.
	uploader *payload.Uploader
	// isStoreRegional is set once every endpoint has answered without a zone.
	isStoreRegional, isQueueZoned atomic.Bool

	pointerCount, lateCount, bypassedCount, refusedCount prometheus.Counter
}

func (a *API) initializeBulkPath() {
	if a.Objects != nil {
		a.bulk.uploader = payload.NewUploader(a.Objects)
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
	if err := a.Objects.CheckEndpoints(ctx, false); err != nil {
		a.node.Logger.Error("the bulk path cannot use the object store", "error", err)
		return
	}
	a.bulk.isStoreRegional.Store(!slices.ContainsFunc(a.Objects.Locations(), func(location string) bool { return a.Objects.GetZone(location) != "" }))
}

func (b *bulkPath) applyView(view *metastore.View) {
	nodes := view.ListNodes(queue.Role)
	b.isQueueZoned.Store(slices.ContainsFunc(nodes, func(n metastore.Node) bool { return n.Zone != nodes[0].Zone }))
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

// isBulk chooses the path of a request. No other tenant's load affects it.
func (a *API) isBulk(request *ingestRequest, recordBytes int) bool {
	path := request.owner.Limits.IngestPath
	if a.bulk.uploader == nil || path != tenant.IngestPathAuto {
		return a.bulk.uploader != nil && path == tenant.IngestPathBulk
	}
	isEnabled := a.config.BulkPath == "on" || a.bulk.isStoreRegional.Load() && a.bulk.isQueueZoned.Load()
	if !isEnabled || recordBytes < minBulkRecordBytes {
		return false
	}
	request.state.mutex.Lock()
	defer request.state.mutex.Unlock()
	return request.state.bulkRate.addRequest(request.admittedAt, request.decodedBytes, float64(a.config.BulkRateKiB)*(1<<10))
}

// uploadRecord returns the pointer that takes the place of record in the queue, or nil.
func (a *API) uploadRecord(ctx context.Context, request *ingestRequest, route placement.Route, record []byte) *payload.Pointer {
	if len(route.GetPartitions()) == 0 || !a.isBulk(request, len(record)) {
		return nil
	}
	if !a.bulk.uploader.ShouldUpload() {
		a.bulk.bypassedCount.Inc()
		return nil
	}
	// The wait for an upload takes no capacity but memory, and is no queueing delay.
	a.releasePermit(request)
	startedAt := clock.GetUptime()
	pointer, err := a.bulk.uploader.Upload(ctx, payload.Record{
		Data: record, Tenant: request.owner.Ref(), Epoch: a.Views.GetView().PayloadEpochs.GetCurrent(), Partition: route.GetPartitions()[0],
		ReadyAt: clock.ConvertUptime(request.admittedAt - request.admissionWait + request.decodeTime),
	})
	request.uploadWait = clock.GetUptime() - startedAt
	if err != nil || failpoint.Hit("gateway/after-upload") != nil {
		a.bulk.lateCount.Inc()
		return nil
	}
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
