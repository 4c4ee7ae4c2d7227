// Package writer turns queue records into committed Parquet files.
//
// One pipeline consumes the shared partitions, and each overflow partition has
// its own. A pipeline's cycle reads a bounded amount from every due partition,
// drops the copies that lose their claim or are already stored, encodes one segment per tenant and
// table, uploads the segments as one pack, and commits the pack with the new
// queue positions.
// A writer keeps nothing on disk: after any doubt it starts again from the
// committed positions.
package writer

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
	"github.com/zorvane/zorvane/internal/ingest/payload"
	"github.com/zorvane/zorvane/internal/ingest/writer/lookup"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/metastore/recovery"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/node"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// drainTimeout is how long packs that are already encoded may take to commit after a shutdown signal.
const drainTimeout = 2 * time.Second

// Config holds the writer's flags.
type Config struct {
	FlushInterval time.Duration `default:"2s" help:"Time between packs. Longer gives larger files and later visibility."`
	// CompressPacks saves up to 18 B/event for about 0.4 µs. It is off because that loses when the object store is local or its
	// network is cheap. Turn it on where storing and reading a byte costs over 25 ns (journal/ingest-speed.md).
	CompressPacks   bool   `help:"Compress fresh files with zstd. They become up to 40% smaller, and take 2.5 times the CPU to encode."`
	PayloadCacheMiB uint32 `name:"payload-cache-mib" default:"512" help:"Memory for objects of the bulk path. Together, the writers of a zone should hold those of one flush interval and a second."`
}

// Validate returns an error that names the first invalid flag.
func (c *Config) Validate() error {
	if c.FlushInterval < time.Millisecond {
		return fmt.Errorf("--flush-interval is %v: expected at least 1ms", c.FlushInterval)
	}
	return nil
}

// GetSyncInterval returns how long a trim may wait to share a flush of the change log with the other commits of all writers.
func (c *Config) GetSyncInterval() time.Duration {
	return min(c.FlushInterval, recovery.TrimTimeout/5)
}

// Catalog is the part of catalogclient.Client that a writer uses.
type Catalog interface {
	lookup.Catalog
	ListQuarantined(ctx context.Context, partitions []uint32) ([]packmeta.QuarantinedRecord, error)
	ListCoveredRecords(ctx context.Context) ([]packmeta.QuarantinedRecord, error)
}

// Views is the part of [metastore.Watcher] that a writer uses.
type Views interface {
	clusterview.ViewSource
	WaitForRevision(ctx context.Context, revision int64) (*clusterview.View, error)
}

// Dependencies are the clients of the other roles.
type Dependencies struct {
	Partitions metastore.PartitionStore
	Entries    metastore.EntryStore
	Tenants    metastore.TenantStore
	Views      Views
	Queue      queue.Client
	Claimer    dedupclient.Claimer
	Objects    *objstore.Store
	Catalog    Catalog
	// SyncChangeLog returns nil once a restore of the metastore would bring back every change so far.
	SyncChangeLog func(context.Context) error
}

type writer struct {
	Config
	Dependencies
	name       string
	logger     *slog.Logger
	metrics    *metrics
	leases     *metastore.UploadLeases
	duplicates *duplicateCounter
	outages    *dedupclient.OutageTracker
	// sharedEncoder belongs to the pipeline of the shared partitions.
	sharedEncoder    *packEncoder
	overflowEncoders *encoderPool
	finder           *lookup.Finder
	// sharedLookups has the streams for which a lookup of the shared partitions is running.
	sharedLookups sync.Map
	// wrappingKeys unwrap the redaction key of a view.
	wrappingKeys [][]byte
	// coveredRequests is nil until a tenant with a deletion has a record.
	coveredRequests atomic.Pointer[coveredRequestSet]
}

// Run consumes the partitions that the controller assigns to n, until ctx ends.
func Run(ctx context.Context, n *node.Node, config Config, dependencies Dependencies) error {
	commitContext, cancelCommits := context.WithCancel(context.WithoutCancel(ctx))
	defer cancelCommits()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(drainTimeout, cancelCommits) })()
	dependencies.Queue = payload.NewResolver(n, dependencies.Queue, dependencies.Objects, dependencies.Views, config.FlushInterval, int64(config.PayloadCacheMiB)<<20)
	w := &writer{
		Config: config, Dependencies: dependencies, name: n.Name, logger: n.Logger, metrics: newMetrics(n.Metrics),
		leases: dependencies.Entries.NewUploadLeases(commitContext), duplicates: newDuplicateCounter(n.Mux, dependencies.Views),
		sharedEncoder: newPackEncoder(config.CompressPacks), overflowEncoders: newEncoderPool(config.CompressPacks),
		finder: lookup.NewFinder(dependencies.Catalog, dependencies.Objects, n.Logger), outages: &dedupclient.OutageTracker{},
		wrappingKeys: n.Credentials.DeriveKeys(clusterview.RedactionKeyPurpose),
	}
	payload.ClaimRecord.Handle(n.Mux, w.claimRecord)
	payload.ClaimBatch.Handle(n.Mux, w.claimBatch)
	w.followAssignments(ctx, commitContext)
	return nil
}

// retryUntilDone repeats attempt until it succeeds or ctx ends.
func (w *writer) retryUntilDone(ctx context.Context, step string, attempt func() error) error {
	var backoff retry.Backoff
	for {
		err := attempt()
		if err == nil {
			return nil
		}
		if !backoff.Wait(ctx) {
			return context.Cause(ctx)
		}
		w.metrics.retries.WithLabelValues(step).Inc()
		w.logger.Warn("retrying", "step", step, "error", err)
	}
}
