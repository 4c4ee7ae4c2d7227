// Package controller is the work of the elected catalog: it campaigns, and in each term runs the tasks of the packages
// compaction, retention, quarantine and maintenance. Every metadata write is fenced by the election. All state is in
// the metastore or can be recomputed from it, so a term can end at any step.
package controller

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/controller/clustertime"
	"github.com/zorvane/zorvane/internal/controller/compaction"
	"github.com/zorvane/zorvane/internal/controller/documentkeys"
	"github.com/zorvane/zorvane/internal/controller/erasure"
	"github.com/zorvane/zorvane/internal/controller/health"
	"github.com/zorvane/zorvane/internal/controller/indexing"
	"github.com/zorvane/zorvane/internal/controller/maintenance"
	"github.com/zorvane/zorvane/internal/controller/metering"
	"github.com/zorvane/zorvane/internal/controller/planner"
	"github.com/zorvane/zorvane/internal/controller/quarantine"
	"github.com/zorvane/zorvane/internal/controller/swap"
	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/node"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// minWriterWindow keeps the planning interval positive.
const minWriterWindow = 100 * time.Millisecond

// Config holds the controller's flags.
type Config struct {
	planner.Schedule
	GracePeriod          time.Duration `name:"garbage-grace-period" default:"2m" help:"How long a replaced object is kept beyond the query timeouts of its tenants. Another tenant's timeout keeps no deleted or expired data."`
	RetentionGracePeriod time.Duration `name:"retention-grace-period" default:"72h" help:"How long after a tenant's retention was lowered the events that this expires are kept, so that raising it brings them back."`
	SweepInterval        time.Duration `name:"sweep-interval" default:"5s" help:"Least interval of retention and garbage collection. The object store is listed at 4 times this interval."`
	TokenIndex           bool          `name:"token-index" default:"true" negatable:"" help:"Index the tokens of large tables, so that a search for an ID need not open each file. With --no-token-index, existing indexes stay until their events expire."`
	RepairDelay          time.Duration `name:"repair-delay" default:"1m" help:"How long an object store endpoint may be unreachable before its objects are copied to others."`
	RepairMiBPerSecond   int64         `name:"repair-mib-per-second" default:"200" help:"Limit of the bytes that repairs read from and write to one object store endpoint."`
	SealDelay            time.Duration `name:"seal-delay" default:"24h" help:"Age from which the entry of a final file moves from the metastore to a manifest in the bucket. 0 seals no further entries."`
	// ScrubInterval is the duration of one pass of the scrub. Zero disables it.
	ScrubInterval time.Duration `kong:"-"`
}

// Entries is the catalog's index. catalog.Replica implements it.
type Entries interface {
	swap.Entries
	maintenance.Entries
	metering.Entries
	indexing.Entries
	erasure.Entries
	documentkeys.Entries
	GetCounts() catalogclient.Counts
}

// Views provides the cluster's configuration. [metastore.Watcher] implements it.
type Views interface {
	maintenance.Views
	WaitForRevision(ctx context.Context, revision int64) (*clusterview.View, error)
}

// Compactors runs merges, replays and storage jobs. [compactorclient.Client] implements it.
type Compactors interface {
	compaction.Compactors
	quarantine.Compactors
	maintenance.Compactors
	indexing.Compactors
	erasure.Compactors
}

// Dependencies are the components that a [Controller] drives.
type Dependencies struct {
	Metastore  *metastore.Client
	Views      Views
	Entries    Entries
	Objects    *objstore.Store
	Queue      queue.Client
	Compactors Compactors
	// WinnerFinder looks up claims, and logs none.
	WinnerFinder dedupclient.Claimer
	// SyncChangeLog returns once a restore would bring back every change so far. Objects are deleted only after it.
	SyncChangeLog func(context.Context) error
	// SyncAvailableLog is SyncChangeLog, but only for the changes up to loggedRevision if the log cannot be extended.
	SyncAvailableLog func(context.Context) (loggedRevision int64, err error)
	// ListUploadProblems names the nodes that cannot upload to Objects as it requires.
	ListUploadProblems func() []api.Problem
}

// Task is further work of a term. It returns when ctx ends. An earlier error is a problem for the rest of the term.
type Task func(ctx context.Context, leadership *metastore.Leadership) error

// Controller campaigns for the election and works while it holds it.
type Controller struct {
	Config
	Dependencies
	Logger *slog.Logger
	name   string
	rpc    *rpc.Client
	// wrappingKeys has a key for each cluster secret of the node.
	wrappingKeys [][]byte
	metrics      *metrics
	stopwatch    *clustertime.Stopwatch
	// current is nil unless this node is the controller.
	current atomic.Pointer[term]
}

// New returns a controller, and registers its procedure and metrics on n.
func New(n *node.Node, config Config, dependencies Dependencies) *Controller {
	config.WriterWindow = max(config.WriterWindow, minWriterWindow)
	c := &Controller{
		Config: config, Dependencies: dependencies, Logger: n.Logger,
		name: n.Name, rpc: n.RPC, metrics: newMetrics(n.Metrics), stopwatch: clustertime.NewStopwatch(),
		wrappingKeys: n.Credentials.DeriveKeys(clusterview.RedactionKeyPurpose),
	}
	catalogclient.CreditDowntime.Handle(n.Mux, c.serveDowntimeCredit)
	catalogclient.ForceCompaction.Handle(n.Mux, c.serveForcedCompaction)
	catalogclient.LostIndexProcedure.Handle(n.Mux, c.serveLostIndex)
	catalogclient.ResolveWithheld.Handle(n.Mux, c.serveWithheldDecision)
	catalogclient.UpdateUsageProcedure.Handle(n.Mux, c.serveUsageUpdate)
	catalogclient.CreateDocumentKeyProcedure.Handle(n.Mux, c.serveKeyCreation)
	catalogclient.CreateDeletionProcedure.Handle(n.Mux, c.serveDeletion)
	catalogclient.GetHealth.Handle(n.Mux, func(ctx context.Context, _ *struct{}) (*catalogclient.Health, error) {
		if t := c.current.Load(); t != nil {
			return t.getHealth(ctx), nil
		}
		return nil, metaapi.ErrNotController
	})
	registerProblemGauge(n.Metrics, func() []api.Problem {
		if t := c.current.Load(); t != nil {
			return t.health.ListProblems()
		}
		return nil
	})
	return c
}

// Run campaigns until ctx ends. In each term it also runs tasks, which do not wait for the index to load.
func (c *Controller) Run(ctx context.Context, tasks ...Task) {
	var follower sync.WaitGroup
	defer follower.Wait()
	follower.Go(func() { c.Metastore.FollowMemberClocks(ctx) })
	follower.Go(func() {
		c.stopwatch.FollowSavedTime(ctx, c.Metastore, func() bool { return c.current.Load() != nil })
	})
	c.Metastore.RunAsController(ctx, c.name, func(ctx context.Context, leadership *metastore.Leadership) error {
		var group sync.WaitGroup
		t := c.newTerm(ctx, leadership)
		for _, task := range tasks {
			group.Go(func() {
				if err := task(ctx, leadership); err != nil {
					t.health.ReportResult(ctx, "task", err)
					t.health.SetProblems("task", []api.Problem{api.NewProblem(health.CodeTaskFailing, api.SeverityError, "a task of the controller has stopped: %v", err)})
				}
			})
		}
		group.Go(func() { c.wrapRedactionKey(ctx, leadership) })
		t.run()
		group.Wait()
		return ctx.Err()
	})
}

// wrapRedactionKey retries until it succeeds or ctx ends. Each step of a rotation of secrets restarts the controller, and so calls it.
func (c *Controller) wrapRedactionKey(ctx context.Context, leadership *metastore.Leadership) {
	for backoff := (retry.Backoff{}); ; {
		err := leadership.WrapRedactionKey(ctx, c.setUnhashedTimes, c.wrappingKeys...)
		if err == nil || !backoff.Wait(ctx) {
			return
		}
		c.Logger.Warn("retrying", "step", "wrap the redaction key", "error", err)
	}
}
