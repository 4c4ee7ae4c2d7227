// Package writer turns queue records into committed Parquet files.
//
// One pipeline consumes the shared partitions, and each overflow partition has
// its own. A pipeline's cycle reads a bounded amount from every due partition,
// drops the copies that lose their claim, encodes one segment per tenant and
// table, uploads the segments as one pack, and commits the pack with the new
// queue positions.
// A writer keeps nothing on disk: after any doubt it starts again from the
// committed positions.
package writer

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/zorvane/zorvane/internal/dedup"
	"github.com/zorvane/zorvane/internal/metastore"
	"github.com/zorvane/zorvane/internal/node"
	"github.com/zorvane/zorvane/internal/objstore"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/retry"
)

// Role is the role name of a writer node.
const Role = "writer"

// drainTimeout is how long packs that are already encoded may take to commit after a shutdown signal.
const drainTimeout = 2 * time.Second

// Config holds the writer's flags.
type Config struct {
	FlushInterval time.Duration `default:"3s" help:"Time between packs. Longer gives larger files and later visibility."`
	// CompressPacks saves up to 18 B/event for about 0.4 µs. It is off because that loses when the object store is local or its
	// network is cheap. Turn it on where storing and reading a byte costs over 25 ns (journal/ingest-speed.md).
	CompressPacks bool `help:"Compress fresh files with zstd. They become up to 40% smaller, and take 2.5 times the CPU to encode."`
}

// Validate returns an error that names the first invalid flag.
func (c *Config) Validate() error {
	if c.FlushInterval < time.Millisecond {
		return fmt.Errorf("--flush-interval is %v: expected at least 1ms", c.FlushInterval)
	}
	return nil
}

// Dependencies are the clients of the other roles.
type Dependencies struct {
	Metastore *metastore.Client
	Views     metastore.ViewSource
	Queue     queue.Client
	Claimer   dedup.Claimer
	Objects   *objstore.Store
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
	duplicates *dedup.DuplicateCounter
	// sharedEncoder belongs to the pipeline of the shared partitions.
	sharedEncoder    *packEncoder
	overflowEncoders *encoderPool
}

// Run consumes the partitions that the controller assigns to n, until ctx ends.
func Run(ctx context.Context, n *node.Node, config Config, dependencies Dependencies) error {
	commitContext, cancelCommits := context.WithCancel(context.WithoutCancel(ctx))
	defer cancelCommits()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(drainTimeout, cancelCommits) })()
	w := &writer{
		Config: config, Dependencies: dependencies, name: n.Name, logger: n.Logger, metrics: newMetrics(n.Metrics),
		leases: dependencies.Metastore.NewUploadLeases(commitContext), duplicates: dedup.NewDuplicateCounter(n.Mux, dependencies.Views),
		sharedEncoder: newPackEncoder(config.CompressPacks), overflowEncoders: newEncoderPool(config.CompressPacks),
	}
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
