package controller

import (
	"context"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/controller/clustertime"
	"github.com/zorvane/zorvane/internal/controller/compaction"
	"github.com/zorvane/zorvane/internal/controller/documentkeys"
	"github.com/zorvane/zorvane/internal/controller/erasure"
	"github.com/zorvane/zorvane/internal/controller/health"
	"github.com/zorvane/zorvane/internal/controller/indexing"
	"github.com/zorvane/zorvane/internal/controller/maintenance"
	"github.com/zorvane/zorvane/internal/controller/metering"
	"github.com/zorvane/zorvane/internal/controller/quarantine"
	"github.com/zorvane/zorvane/internal/controller/retention"
	"github.com/zorvane/zorvane/internal/controller/sealing"
	"github.com/zorvane/zorvane/internal/controller/swap"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/manifest"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/metastore/recovery"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/platform/tuning"
	"github.com/zorvane/zorvane/internal/query/querycost"
)

const (
	// idleRatio is the least ratio of a sweep's pause to its duration. It stretches the intervals as the cluster grows,
	// so that no sweep takes more than a fixed share of the time.
	idleRatio = 20
	// These bound that stretching by the work of a sweep. A sweep of a small cluster is slow only because it waits, for the
	// CPU or for another node, and a longer pause would multiply that delay.
	maxPausePerEntry = time.Millisecond
	maxPausePerFile  = 10 * time.Microsecond
	maxSweepPause    = 30 * time.Minute
	// syncRetryDelay is the pause after a new term has failed to sync the index.
	syncRetryDelay = 250 * time.Millisecond
)

// termStore is the metastore as one term sees it: reads, and writes that are fenced by the term.
type termStore struct {
	*metastore.Client
	*metastore.Leadership
	recovery.Store
}

// term is one period as the controller. It builds the tasks and runs them.
type term struct {
	*Controller
	lifetime context.Context
	health   *health.Registry
	backlog  backlogMonitor

	clock      *clustertime.Clock
	dispatcher *compaction.Dispatcher
	retention  *retention.Enforcer
	quarantine *quarantine.Manager
	garbage    *maintenance.GarbageCollector
	payloads   *maintenance.PayloadCollector
	reconciler *maintenance.Reconciler
	scrubber   *maintenance.Scrubber
	sealer     *sealing.Sealer
	indexes    *indexing.Manager
	usage      *metering.Recorder
	erasure    *erasure.Manager
	keys       *documentkeys.Manager
}

func (c *Controller) newTerm(lifetime context.Context, leadership *metastore.Leadership) *term {
	store := termStore{c.Metastore, leadership, c.Metastore.Recovery}
	swapper := swap.NewSwapper(store, c.Entries, c.Views)
	t := &term{
		Controller: c, lifetime: lifetime, health: health.NewRegistry(c.Logger, c.metrics.errors),
		clock: clustertime.NewClock(store, c.Entries, c.Views, c.stopwatch, c.Metastore.GetWallTime),
	}
	t.dispatcher = compaction.NewDispatcher(c.Schedule, compaction.Dependencies{
		Entries: c.Entries, Views: c.Views, Compactors: c.Compactors, Swapper: swapper, GetTime: t.clock.GetTime,
		Health: t.health, Metrics: c.metrics.compaction, Logger: c.Logger,
	})
	leases := c.Metastore.NewUploadLeases(lifetime)
	getClusterVersion := func() int { return c.Views.GetView().ClusterVersion }
	rewriter := &sealing.Rewriter{Objects: c.Objects, Swapper: swapper, GetClusterVersion: getClusterVersion, AcquireName: func(ctx context.Context) (string, func(), error) {
		lease, err := leases.Acquire(ctx)
		if err != nil {
			return "", nil, err
		}
		return lease.NewObjectName(), lease.Release, nil
	}}
	t.usage = metering.NewRecorder(metering.Dependencies{
		Entries: c.Entries, Views: c.Views, Objects: c.Objects, Swapper: swapper, AcquireName: rewriter.AcquireName, GetTime: t.clock.GetTime, Logger: c.Logger,
		ReadWallTime: c.Metastore.GetWallTime,
		CollectCosts: func(ctx context.Context, url string, stored *packmeta.UsageCursor) (*querycost.Costs, error) {
			return querycost.CollectProcedure.Call(ctx, c.rpc, url, stored)
		},
	})
	t.sealer = &sealing.Sealer{Delay: c.SealDelay, Limits: sealing.DefaultLimits(), Entries: c.Entries, Views: c.Views, Rewriter: rewriter, GetTime: t.clock.GetTime}
	t.retention = &retention.Enforcer{
		GracePeriod: c.RetentionGracePeriod, Entries: c.Entries, Views: c.Views, Swapper: swapper, Rewriter: rewriter, GetTime: t.clock.GetTime,
		RequestRepack: t.dispatcher.RequestRepack, RecoverTenant: c.Metastore.RecoverTenant, Health: t.health, Logger: c.Logger,
	}
	t.quarantine = quarantine.NewManager(lifetime, quarantine.Dependencies{
		Metastore: c.Metastore, Entries: c.Entries, Views: c.Views, Objects: c.Objects, Compactors: c.Compactors, RPC: c.rpc,
		Swapper: swapper, Health: t.health, WinnerFinder: c.WinnerFinder, SyncChangeLog: c.SyncChangeLog,
	})
	storageJobs := maintenance.NewJobDispatcher(maintenance.JobDispatcherConfig{
		Objects: c.Objects, Views: c.Views, Compactors: c.Compactors, RepairBytesPerSecond: c.RepairMiBPerSecond << 20,
		JobCounts: c.metrics.storageJobs, Logger: c.Logger,
	})
	sealedObjects := manifest.NewObjectLoader(c.Entries, c.Objects)
	go tuning.ExcludeFromHeapGrowth(lifetime, sealedObjects.GetMemorySize)
	storage := maintenance.Dependencies{
		Store: store, Entries: c.Entries, Views: c.Views,
		References: sealing.References{Loader: sealedObjects, Rewriter: rewriter},
		Objects:    c.Objects.WithJobRunner(storageJobs.RunJob), SyncChangeLog: c.SyncChangeLog, SyncAvailableLog: c.SyncAvailableLog,
		Health: t.health, Metrics: c.metrics.maintenance, Logger: c.Logger,
	}
	t.garbage = maintenance.NewGarbageCollector(storage, c.GracePeriod, t.clock.GetTime)
	t.payloads = &maintenance.PayloadCollector{
		Dependencies: storage, Queue: c.Queue, SweepInterval: c.SweepInterval, ListQuarantinedPayloads: t.quarantine.ListPayloads,
	}
	t.reconciler = maintenance.NewReconciler(lifetime, storage, c.RepairDelay, func(listingDuration time.Duration) time.Duration {
		return min(idleRatio*listingDuration, computeMaxSweepPause(c.Entries.GetCounts()))
	})
	t.scrubber = &maintenance.Scrubber{Dependencies: storage, Interval: c.ScrubInterval, RetryInterval: c.SweepInterval}
	t.indexes = indexing.NewManager(indexing.Config{
		AddsFiles: c.TokenIndex, Interval: 4 * c.SweepInterval, GracePeriod: c.GracePeriod, RewriteAge: c.HourTierWindow / 2,
	}, indexing.Dependencies{
		Catalog: &indexing.EntryCatalog{Entries: c.Entries}, Views: c.Views, Objects: storage.Objects, Compactors: c.Compactors,
		GetStorageID: func(ctx context.Context) (string, error) { return metastore.EnsureStorageID(ctx, store) },
		Metrics:      c.metrics.indexing, Logger: c.Logger,
	})
	t.keys = &documentkeys.Manager{Entries: c.Entries, Views: c.Views, Objects: c.Objects, Swapper: swapper, AcquireName: rewriter.AcquireName}
	t.erasure = erasure.NewManager(erasure.Dependencies{
		Store: store, Entries: c.Entries, Views: c.Views, Objects: c.Objects, Compactors: c.Compactors, RPC: c.rpc, Swapper: swapper, Rewriter: rewriter, Keys: t.keys,
		Repack: t.dispatcher.Repack, FindOldestOrphanLease: t.reconciler.FindOldestOrphanLease,
	})
	return t
}

func (t *term) run() {
	ctx := t.lifetime
	for t.Entries.Sync(ctx) != nil {
		if !retry.Sleep(ctx, syncRetryDelay) {
			return
		}
	}
	t.current.Store(t)
	defer t.current.Store(nil)
	t.metrics.elected.Set(1)
	defer t.metrics.resetGauges()
	var group sync.WaitGroup
	repeat := func(name string, interval time.Duration, ratio int, sweep func(context.Context) error) {
		group.Go(func() { t.repeatSweep(ctx, name, interval, ratio, sweep) })
	}
	repeat("clock", min(clustertime.Interval, t.SweepInterval), 0, t.clock.Advance)
	repeat("usage", 2*t.SweepInterval, 0, t.usage.UpdateUsage) // It must be at most a minute late, at any size.
	repeat("usage compaction", 12*t.SweepInterval, 0, t.usage.CompactUsage)
	repeat("retention", t.SweepInterval, idleRatio, t.retention.ApplyRetention)
	repeat("late expiry", 4*t.SweepInterval, idleRatio, t.retention.ReportLateExpiry)
	repeat("garbage", t.SweepInterval, 0, t.garbage.CollectGarbage) // Its duration is mostly deletions, which must keep up.
	repeat("inventory schedule", 4*t.SweepInterval, idleRatio, t.reconciler.RunInventory)
	repeat("probe", t.SweepInterval, 0, func(ctx context.Context) error {
		t.reconciler.ProbeLocations(ctx, false)
		return nil
	})
	repeat("checkpoints", 4*t.SweepInterval, idleRatio, t.payloads.CollectCheckpoints)
	repeat("backlog", t.SweepInterval, 0, t.sampleBacklog)
	repeat("floors", t.SweepInterval, 0, t.payloads.OpenPartitions)
	repeat("payloads", maintenance.PayloadSweepCount*t.SweepInterval, 0, t.payloads.CollectPayloads)
	repeat("replay", 12*t.SweepInterval, idleRatio, t.quarantine.ReplayRecords)
	repeat("quarantine", t.SweepInterval, 1, t.quarantine.SweepPacks)
	repeat("deferred claims", t.SweepInterval, 0, t.quarantine.ReplayDeferredClaims)
	repeat("document keys", t.SweepInterval, idleRatio, t.keys.DeleteUnusedKeys)
	repeat("erasure", t.SweepInterval, 1, t.erasure.AdvanceDeletions)
	if t.SealDelay > 0 {
		repeat("sealing", 4*t.SweepInterval, 1, t.sealer.SealEntries) // A migration takes at most half of the time.
	}
	if t.ScrubInterval > 0 {
		group.Go(func() { t.scrubber.Run(ctx) })
	}
	group.Go(func() { t.indexes.Run(ctx) })
	group.Go(func() { t.keys.Run(ctx) })
	t.dispatcher.Run(ctx)
	group.Wait()
	t.quarantine.WaitForPasses()
	t.erasure.WaitForPasses()
}

// repeatSweep runs sweep until ctx ends. It pauses for ratio times the shorter of the last two durations, so one run with
// much to do does not delay the next, but for at least interval and at most computeMaxSweepPause.
func (t *term) repeatSweep(ctx context.Context, name string, interval time.Duration, ratio int, sweep func(context.Context) error) {
	for pause, previous := time.Duration(0), time.Duration(0); retry.Sleep(ctx, pause); {
		start := time.Now()
		err := sweep(ctx)
		t.health.ReportResult(ctx, name, err)
		elapsed := time.Since(start)
		if err != nil {
			elapsed = 0 // It is mostly timeouts.
		}
		pause, previous = max(interval, min(min(elapsed, previous)*time.Duration(ratio), computeMaxSweepPause(t.Entries.GetCounts()))), elapsed
	}
}

func computeMaxSweepPause(counts catalogclient.Counts) time.Duration {
	pause := time.Duration(counts.Files) * maxPausePerFile
	for _, entryCount := range counts.Entries {
		pause += time.Duration(entryCount) * maxPausePerEntry
	}
	return min(pause, maxSweepPause)
}
