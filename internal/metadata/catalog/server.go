// Package catalog answers which files hold a tenant's table at a snapshot. A catalog node keeps every entry of the
// metastore in memory, fed by one watch. It reads the manifests of sealed history when a listing needs them.
package catalog

import (
	"context"
	"errors"
	"io"
	"runtime"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/fairqueue"
	"github.com/zorvane/zorvane/internal/platform/node"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	// staleTimeout replaces StrictTimeout for a request that allows a stale snapshot. It counts from the start of the read
	// in flight, so only the first requests of an outage wait.
	staleTimeout = 100 * time.Millisecond
	// sectionLoadTimeout ends a listing before its client takes the catalog for frozen. The client repeats it, and finds cached what was read.
	sectionLoadTimeout = 2 * time.Second
)

type server struct {
	replica     *Replica
	freshness   Freshness
	ingestWaits waitCounter
	getView     func() *clusterview.View
	// scheduler shares the CPU for encoding listings among tenants.
	scheduler      *fairqueue.Scheduler
	usageScheduler *fairqueue.Scheduler
	listings       *prometheus.CounterVec
}

// Serve registers the catalog's handler and metrics on n. The caller runs replica and freshness.
func Serve(n *node.Node, replica *Replica, freshness Freshness, getView func() *clusterview.View) {
	metrics := promauto.With(n.Metrics)
	s := &server{
		replica: replica, freshness: freshness, ingestWaits: waitCounter{counts: map[tenant.Ref]int{}}, getView: getView,
		scheduler: fairqueue.NewScheduler(max(2, runtime.GOMAXPROCS(0)-1)), usageScheduler: fairqueue.NewScheduler(usageSlotCount),
		listings: metrics.NewCounterVec(prometheus.CounterOpts{
			Name: "zorvane_catalog_listings_total", Help: "File listings by result: linearizable, stale or failed.",
		}, []string{"result"}),
	}
	addGauge := func(name, help string, labels prometheus.Labels, read func() int64) {
		metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "zorvane_catalog_" + name, Help: help, ConstLabels: labels}, func() float64 { return float64(read()) })
	}
	addGauge("snapshot", "Newest applied snapshot.", nil, func() int64 { return replica.GetVersion().Snapshot })
	addGauge("files", "Live Parquet files.", nil, func() int64 { return int64(replica.GetCounts().Files) })
	addGauge("quarantined_records", "Acknowledged requests that a writer could not process.", nil, func() int64 { return int64(replica.GetCounts().Quarantined) })
	addGauge("missing_document_keys", "Tenants whose documents this catalog could not serve during an outage of the bucket, because it has not loaded their keys.", nil,
		func() int64 { return int64(replica.countMissingKeys(getView())) })
	for tier := range packmeta.Tier(packmeta.TierCount) {
		addGauge("entries", "Live pack entries.", prometheus.Labels{"tier": tier.String()}, func() int64 { return int64(replica.GetCounts().Entries[tier]) })
	}
	replica.Manifests.registerMetrics(metrics)
	rpc.HandleRaw(n.Mux, catalogclient.ListPath, s.listFiles)
	catalogclient.IngestWaitProcedure.Handle(n.Mux, s.serveIngestWait)
	catalogclient.CommitWaitProcedure.Handle(n.Mux, s.serveCommitWait)
	catalogclient.LookupFilesProcedure.Handle(n.Mux, s.serveLookupFiles)
	catalogclient.QuarantinedProcedure.Handle(n.Mux, s.serveQuarantined)
	catalogclient.CoveredRecordsProcedure.Handle(n.Mux, s.serveCoveredRecords)
	catalogclient.UsageProcedure.Handle(n.Mux, s.serveUsage)
	catalogclient.ReadDocumentKeyProcedure.Handle(n.Mux, s.serveDocumentKey)
	catalogclient.PinProcedure.Handle(n.Mux, func(_ context.Context, pin *catalogclient.Pin) (*struct{}, error) {
		replica.PinCommits(*pin)
		return &struct{}{}, nil
	})
	catalogclient.HistoriesProcedure.Handle(n.Mux, replica.serveHistories)
	replica.fetchHistories.Store(new(func(ctx context.Context, minSnapshot int64) *catalogclient.TableHistories {
		return fetchHistories(ctx, n.RPC, getView(), n.Name, minSnapshot)
	}))
}

func (s *server) listFiles(ctx context.Context, body []byte, beginResponse func(int64) io.Writer) error {
	var requests []catalogclient.ListRequest
	if err := cbor.Unmarshal(body, &requests); err != nil {
		return err
	}
	isStale, err := s.establishSnapshot(ctx, !slices.ContainsFunc(requests, func(request catalogclient.ListRequest) bool { return !request.AllowStale }))
	encoder := catalogclient.NewListEncoder(beginResponse(-1))
	defer encoder.Release()
	for index := 0; err == nil && index < len(requests); index++ {
		err = s.writeListing(ctx, encoder, &requests[index], isStale)
	}
	if failure, isFromCatalog := errors.AsType[*apierror.Error](err); isFromCatalog {
		s.listings.WithLabelValues("failed").Inc()
		return encoder.WriteHeader(catalogclient.ListHeader{Error: failure})
	}
	return err
}

func newIncompleteSnapshotError(snapshot int64) error {
	return apierror.New(apierror.Unavailable, catalogclient.CodeSnapshotUnavailable,
		"the metadata store was restored, and snapshot %d can lack events until finish-restore has run and the writers have committed the queue", snapshot)
}

// writeListing returns an *apierror.Error only if it has written nothing. After any other error the client sees a short stream.
func (s *server) writeListing(ctx context.Context, encoder *catalogclient.ListEncoder, request *catalogclient.ListRequest, isStale bool) error {
	var selected selection
	job := s.newLoadJob(request.Tenant)
	loadContext, cancel := context.WithTimeout(ctx, sectionLoadTimeout)
	defer cancel()
	if request.AfterSnapshot > 0 && request.AllowIncomplete {
		s.replica.waitForReplay(loadContext, request.AfterSnapshot)
	}
	sealed, err := s.replica.loadSections(loadContext, job, func() []sectionRef {
		selected = s.replica.selectFiles(request)
		return selectSections(selected.sections, request.Start, request.End)
	})
	if err != nil && loadContext.Err() != nil && ctx.Err() == nil {
		return apierror.New(apierror.Unavailable, catalogclient.CodeManifestsLoading,
			"the manifests of the time range are still being read: the bucket is slow, or they do not fit in --manifest-cache-mib")
	}
	if err != nil {
		return err
	}
	if selected.header.Snapshot < request.MinSnapshot {
		return apierror.New(apierror.Unavailable, catalogclient.CodeSnapshotTooOld,
			"the newest known snapshot is %d, but min_snapshot is %d", selected.header.Snapshot, request.MinSnapshot)
	}
	if owner, exists := s.getView().GetTenant(request.Tenant.ID); exists && isStale && selected.header.Snapshot < owner.DeletionSnapshot {
		return apierror.New(apierror.Unavailable, catalogclient.CodeSnapshotTooOld,
			"the newest known snapshot is %d, but it has events that a deletion at snapshot %d hides", selected.header.Snapshot, owner.DeletionSnapshot)
	}
	if selected.header.IsIncomplete && selected.isReplayPending && (!request.AllowIncomplete || request.AfterSnapshot < selected.header.History.Epoch) {
		return apierror.New(apierror.Unavailable, catalogclient.CodeSnapshotUnavailable, "the commits after snapshot %d are not loaded yet", request.AfterSnapshot)
	}
	if err := selected.checkCompleteness(); err != nil {
		return err
	}
	if selected.header.IsStale = isStale; isStale {
		s.listings.WithLabelValues("stale").Inc()
	} else {
		s.listings.WithLabelValues("linearizable").Inc()
	}
	selected.header.Lag = s.getLag(request, selected)
	if sealed, err = trimSealedChunks(ctx, encoder, sealed, request.Start, request.End, job.cpu); err != nil {
		return err
	}
	return writeSelection(ctx, encoder, sealed, selected, job.cpu)
}

func (s *server) newLoadJob(owner tenant.Ref) loadJob {
	weight := 1.0
	if current, exists := s.getView().GetTenant(owner.ID); exists {
		weight = current.Limits.Weight
	}
	return loadJob{flow: objstore.Flow{Name: owner.ID, Weight: weight}, cpu: s.scheduler.NewJob(owner.ID, weight)}
}

// writeSelection holds a slot while it encodes a frame, but not while it writes one.
func writeSelection(ctx context.Context, encoder *catalogclient.ListEncoder, sealed []sealedChunk, selected selection, job *fairqueue.Job) error {
	slot, err := job.Acquire(ctx)
	if err != nil {
		return err
	}
	header := catalogclient.ListHeader{Listing: selected.header}
	for chunk := range selected.chunks {
		header.FileCount += len(chunk.files)
	}
	for _, chunk := range sealed {
		header.FileCount += chunk.fileCount
	}
	slot.Release()
	if err := encoder.WriteHeader(header); err != nil {
		return err
	}
	for _, chunk := range sealed {
		if _, err := encoder.Output.Write(chunk.frame); err != nil {
			return err
		}
	}
	for chunk := range selected.chunks {
		if err := writeChunk(ctx, encoder, chunk, job); err != nil {
			return err
		}
	}
	return nil
}

func writeChunk(ctx context.Context, encoder *catalogclient.ListEncoder, chunk fileChunk, job *fairqueue.Job) error {
	if chunk.frame != nil && chunk.frame.Load() != nil {
		_, err := encoder.Output.Write(*chunk.frame.Load())
		return err
	}
	// Only the list of recent commits is longer than one frame, and it is not closed.
	for refs := range slices.Chunk(chunk.files, chunkCapacity) {
		slot, err := job.Acquire(ctx)
		if err != nil {
			return err
		}
		var frame []byte
		if chunk.frame != nil {
			frame = cacheFrame(encoder, chunk)
		} else {
			frame = encodeRefs(encoder, refs)
		}
		slot.Release()
		if _, err := encoder.Output.Write(frame); err != nil {
			return err
		}
	}
	return nil
}

// establishSnapshot brings the index up to date, or reports that it may be stale.
func (s *server) establishSnapshot(ctx context.Context, allowStale bool) (isStale bool, err error) {
	timeout := catalogclient.StrictTimeout
	if allowStale = allowStale && s.replica.HasSnapshot(); allowStale {
		timeout = staleTimeout - s.replica.getReadAge()
		if timeout <= 0 || s.replica.IsDisconnected() || !s.replica.IsLoaded() {
			return true, nil
		}
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err = s.replica.Sync(ctx); err != nil && !allowStale {
		return false, apierror.New(apierror.Unavailable, catalogclient.CodeSnapshotUnavailable, "cannot establish the current snapshot: %v", err)
	}
	return err != nil, nil
}
