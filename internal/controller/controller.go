// Package controller is the work of the elected catalog: it plans and commits compaction, applies retention and tenant
// deletion, collects garbage and repairs lost copies. Every metadata write is fenced by the election. All state is in
// the metastore or can be recomputed from it, so a term can end at any step.
package controller

import (
	"context"
	"iter"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/compactor/compactorclient"
	"github.com/zorvane/zorvane/internal/controller/planner"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/clock"
	"github.com/zorvane/zorvane/internal/platform/fairqueue"
	"github.com/zorvane/zorvane/internal/platform/node"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/storage/objstore"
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
	// minWriterWindow keeps the planning interval positive.
	minWriterWindow = 100 * time.Millisecond
)

// Config holds the controller's flags.
type Config struct {
	planner.Schedule
	GracePeriod          time.Duration `name:"garbage-grace-period" default:"2m" help:"How long a replaced object is kept beyond the query timeouts of its tenants. Another tenant's timeout keeps no deleted or expired data."`
	RetentionGracePeriod time.Duration `name:"retention-grace-period" default:"72h" help:"How long after a tenant's retention was lowered the events that this expires are kept, so that raising it brings them back."`
	SweepInterval        time.Duration `name:"sweep-interval" default:"5s" help:"Least interval of retention and garbage collection. The object store is listed at 4 times this interval."`
	RepairDelay          time.Duration `name:"repair-delay" default:"1m" help:"How long an object store endpoint may be unreachable before its objects are copied to others."`
	ScrubInterval        time.Duration `name:"scrub-interval" default:"168h" help:"Time in which every copy of the compacted objects is read. A corrupt one is replaced or reported. 0 disables it."`
}

// Store is the metastore as one term sees it: reads, and writes that are fenced by the term.
type Store interface {
	metastore.OrphanSource
	SwapEntries(ctx context.Context, swap *metastore.Swap) (int64, error)
	DeleteGarbage(ctx context.Context, records []metastore.GarbageRecord) error
	AdvancePayloadEpoch(ctx context.Context, from metastore.PayloadEpochs) error
	ListBackups(ctx context.Context) ([]metastore.Backup, error)
	ListPositions(ctx context.Context) (map[uint32]metastore.Position, int64, error)
	GetRecord(ctx context.Context, name string) (metastore.Record, error)
	SwapRecord(ctx context.Context, record metastore.Record) (metastore.Record, error)
}

// Entries is the catalog's index. catalog.Replica implements it.
type Entries interface {
	metastore.EntryIndex
	WaitForSnapshot(ctx context.Context, snapshot int64) error
	GetVersion() catalogclient.Version
	GetCounts() catalogclient.Counts
	GetOldestPinnedSnapshot() int64
	Entries(first, last metastore.Tier) iter.Seq[metastore.Entry]
}

// Views provides the cluster's configuration. [metastore.Watcher] implements it.
type Views interface {
	GetView() *metastore.View
	Refresh(ctx context.Context) (*metastore.View, error)
	WaitForRevision(ctx context.Context, revision int64) (*metastore.View, error)
}

// Compactors runs jobs. [compactorclient.Client] implements it.
type Compactors interface {
	RunJob(ctx context.Context, url string, job *compactorclient.Job) (*compactorclient.Result, error)
	ReplayRecord(ctx context.Context, url string, replay *compactorclient.Replay) (*compactorclient.ReplayResult, error)
}

// Dependencies are the components that a [Controller] drives.
type Dependencies struct {
	Metastore  *metastore.Client
	Views      Views
	Entries    Entries
	Objects    *objstore.Store
	Queue      queue.Client
	Compactors Compactors
	// SyncChangeLog returns once a restore would bring back every change so far. Objects are deleted only after it.
	SyncChangeLog func(context.Context) error
	// ListUploadProblems names the nodes that cannot upload to Objects as it requires.
	ListUploadProblems func() []api.Problem
}

// Task is further work of a term. It returns when ctx ends. An earlier error is a problem for the rest of the term.
type Task func(ctx context.Context, leadership *metastore.Leadership) error

// Controller campaigns for the election and works while it holds it.
type Controller struct {
	Config
	Dependencies
	Logger    *slog.Logger
	name      string
	rpc       *rpc.Client
	metrics   *metrics
	stopwatch stopwatch
	// current is nil unless this node is the controller.
	current atomic.Pointer[term]
}

// New returns a controller, and registers its procedure and metrics on n.
func New(n *node.Node, config Config, dependencies Dependencies) *Controller {
	config.WriterWindow = max(config.WriterWindow, minWriterWindow)
	c := &Controller{Config: config, Dependencies: dependencies, Logger: n.Logger, name: n.Name, rpc: n.RPC, metrics: newMetrics(n.Metrics)}
	c.stopwatch.readUptime = clock.GetUptime
	catalogclient.CreditDowntime.Handle(n.Mux, c.serveDowntimeCredit)
	catalogclient.ForceCompaction.Handle(n.Mux, func(ctx context.Context, _ *struct{}) (*struct{}, error) {
		t := c.current.Load()
		if t == nil {
			return nil, metastore.ErrNotController
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(t.lifetime, cancel)()
		return &struct{}{}, t.forceCompaction(ctx)
	})
	catalogclient.ResolveWithheld.Handle(n.Mux, c.serveWithheldDecision)
	catalogclient.GetHealth.Handle(n.Mux, func(ctx context.Context, _ *struct{}) (*catalogclient.Health, error) {
		if t := c.current.Load(); t != nil {
			return t.getHealth(ctx), nil
		}
		return nil, metastore.ErrNotController
	})
	registerProblemGauge(n.Metrics, func() []api.Problem {
		if t := c.current.Load(); t != nil {
			return t.findings.listProblems()
		}
		return nil
	})
	return c
}

// Run campaigns until ctx ends. In each term it also runs tasks, which do not wait for the index to load.
func (c *Controller) Run(ctx context.Context, tasks ...Task) {
	var follower sync.WaitGroup
	defer follower.Wait()
	follower.Go(func() { c.followClusterTime(ctx) })
	c.Metastore.RunAsController(ctx, c.name, func(ctx context.Context, leadership *metastore.Leadership) error {
		var group sync.WaitGroup
		t := c.newTerm(ctx, termStore{c.Metastore, leadership})
		for _, task := range tasks {
			group.Go(func() {
				if err := task(ctx, leadership); err != nil {
					t.reportResult(ctx, "task", err)
					t.findings.setProblems("task", []api.Problem{api.NewProblem(codeTaskFailing, api.SeverityError, "a task of the controller has stopped: %v", err)})
				}
			})
		}
		t.run()
		group.Wait()
		return ctx.Err()
	})
}

type termStore struct {
	*metastore.Client
	*metastore.Leadership
}

// term is the state of one period as the controller.
type term struct {
	*Controller
	Store    Store
	lifetime context.Context

	swapper    *swapper
	clock      *clusterClock
	collector  *collector
	dispatcher *dispatcher
	findings   findings
	backlog    backlogMonitor
	// quarantineMutex keeps quarantined records in their packs while an operator's decision is applied to them.
	quarantineMutex sync.Mutex
	// replayMutexes maps a tenant.Ref to the *sync.Mutex that an exclusive replay holds from its lookup until its swap.
	replayMutexes sync.Map
	// replaySlots bounds the records that are being replayed, and shares that bound among tenants.
	replaySlots    *fairqueue.Scheduler
	deferredPasses replayPasses
	// payloads is the collection that waits for trims, or nil.
	payloads *payloadCollection

	inventoryRun  singleflight.Group
	lastInventory atomic.Pointer[inventorySummary]
	// repairedZones has the zone of each location that was reachable when repairUnrecorded last succeeded. It is nil
	// from a sign of a lost disk or copy, or a change of those locations or zones, until it succeeds again.
	repairedZones map[string]string
	// unreachableSince maps each location whose last listing failed to the first of those failures.
	unreachableSince map[string]time.Time
}

func (c *Controller) newTerm(lifetime context.Context, store Store) *term {
	start := time.Now()
	readUptime := func() time.Duration { return time.Since(start) }
	t := &term{
		Controller: c, Store: store, lifetime: lifetime,
		swapper: newSwapper(store, c.Entries),
		clock:   &clusterClock{store: store, entries: c.Entries, views: c.Views, stopwatch: &c.stopwatch, readWallTime: clock.Now},
		collector: &collector{
			store: store, entries: c.Entries, views: c.Views, gracePeriod: c.GracePeriod,
			readUptime: readUptime,
		},
		unreachableSince: map[string]time.Time{},
		replaySlots:      fairqueue.NewScheduler(replayConcurrency * replayConcurrency),
	}
	t.swapper.views, t.collector.getTime = c.Views, t.clock.getTime
	t.dispatcher = newDispatcher(t)
	t.lastInventory.Store(&inventorySummary{})
	t.findings.setProblems(copiesCheck, []api.Problem{api.NewProblem("objects_unchecked", api.SeverityError, "a new controller has not listed the object store yet")})
	return t
}

func (t *term) run() {
	ctx := t.lifetime
	for t.Entries.Sync(ctx) != nil {
		if !retry.Sleep(ctx, retryDelay) {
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
	repeat("clock", min(clockInterval, t.SweepInterval), 0, t.clock.advance)
	repeat("retention", t.SweepInterval, idleRatio, t.applyRetention)
	repeat("late expiry", 4*t.SweepInterval, idleRatio, t.reportLateExpiry)
	repeat("garbage", t.SweepInterval, 1, t.collectGarbage) // Its duration is mostly deletions, which must keep up.
	repeat("inventory schedule", 4*t.SweepInterval, idleRatio, func(context.Context) error { return (<-t.startInventory()).Err })
	repeat("probe", t.SweepInterval, 0, func(ctx context.Context) error {
		t.probeLocations(ctx, false)
		return nil
	})
	repeat("backlog", t.SweepInterval, 0, t.sampleBacklog)
	repeat("floors", t.SweepInterval, 0, t.openPartitions)
	repeat("payloads", payloadSweepCount*t.SweepInterval, 0, t.collectPayloads)
	repeat("replay", 12*t.SweepInterval, idleRatio, t.replayQuarantined)
	repeat("quarantine", t.SweepInterval, 1, t.sweepQuarantine)
	repeat("deferred claims", t.SweepInterval, 0, t.replayDeferredClaims)
	if t.ScrubInterval > 0 {
		group.Go(func() { t.repeatScrub(ctx) })
	}
	t.dispatcher.run(ctx)
	group.Wait()
	t.deferredPasses.group.Wait()
}

// repeatSweep runs sweep until ctx ends. It pauses for ratio times the shorter of the last two durations, so one run with
// much to do does not delay the next, but for at least interval and at most computeMaxSweepPause.
func (t *term) repeatSweep(ctx context.Context, name string, interval time.Duration, ratio int, sweep func(context.Context) error) {
	for pause, previous := time.Duration(0), time.Duration(0); retry.Sleep(ctx, pause); {
		start := time.Now()
		err := sweep(ctx)
		t.reportResult(ctx, name, err)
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
