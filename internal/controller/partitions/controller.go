// Package partitions is the part of the controller that manages queue
// partitions: it creates, replaces and drains them, assigns them to writers, and moves and expires claims.
package partitions

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/metadata/reconcile"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/queue"
)

const (
	surveyInterval = 5 * time.Second
	// transitionInterval is the delay from a change of the view to the step that handles it.
	transitionInterval = 100 * time.Millisecond
	// drainInterval is the time between the steps of a draining partition.
	drainInterval = 250 * time.Millisecond
	// settleDelay is how long the set of nodes must be unchanged before the first
	// partitions are placed, so that they spread over all nodes of a new cluster.
	settleDelay        = 500 * time.Millisecond
	queueTimeout       = 3 * time.Second
	maxConcurrentCalls = 64
	maxBatchSize       = 256
)

// Config holds the flags of partition management.
type Config struct {
	ClaimShards         int           `default:"8" help:"Number of deduplication shards. Read once, when the cluster is new."`
	DeduplicationWindow time.Duration `default:"1h" help:"Cluster uptime for which claims recognize a repeated request or event. A later retry must show its age."`
}

// Dependencies are the clients that the controller uses.
type Dependencies struct {
	Partitions metastore.PartitionStore
	Records    metastore.RecordStore
	Views      *metastore.Watcher
	Queue      queue.Client
	RPC        *rpc.Client
	Logger     *slog.Logger
	// SyncChangeLog returns once a restore would bring back every change so far. A partition is activated only after it.
	SyncChangeLog func(context.Context) error
	// ListDeferredClaims returns the records with [packmeta.ReasonClaimDeferred] that commits before the call have left.
	ListDeferredClaims func(context.Context) ([]packmeta.QuarantinedRecord, error)
	// DropDuplicatePointers removes the quarantined pointers of commits before the call whose request has another winner.
	DropDuplicatePointers func(context.Context) error
}

type controller struct {
	Config
	Dependencies
	leadership *metastore.Leadership
	loads      loadTracker
	stalls     stallDetector
	moveMutex  sync.Mutex
	// queueNodes is used only by placePartitions.
	queueNodes nodeTracker
	// joinStartTimes has the time since which each new partition has waited for a live member. It is used only by advanceStates.
	joinStartTimes map[uint32]time.Time
	// claimsPercent is the highest use of a claims WAL at the last tick. It is used only by expireClaims.
	claimsPercent int64
}

// Run manages partitions until ctx, the context of leadership's term, ends.
// Its loops are separate so that an unresponsive partition never delays a writer's replacement.
func Run(ctx context.Context, leadership *metastore.Leadership, config Config, dependencies Dependencies) {
	c := &controller{Config: config, Dependencies: dependencies, leadership: leadership}
	var group sync.WaitGroup
	group.Go(func() { c.repeatOnChange(ctx, "assign partitions", c.assignOwners) })
	group.Go(func() { c.repeatOnChange(ctx, "place partitions", c.placePartitions) })
	group.Go(func() { c.repeatOnChange(ctx, "change partition states", c.advanceStates) })
	group.Go(func() { c.repeatOnChange(ctx, "check confirmed claims", c.alignConfirmedPositions) })
	group.Go(func() { c.repeat(ctx, "survey partitions", surveyInterval, c.surveyPartitions) })
	group.Go(func() {
		for backoff := (retry.Backoff{}); leadership.InitializeClaimHorizon(ctx, c.Partitions.GetWallTime(), c.DeduplicationWindow) != nil && backoff.Wait(ctx); {
			c.Logger.Warn("retrying", "step", "initialize the claim horizon")
		}
		c.repeat(ctx, "expire claims", getTickInterval(c.DeduplicationWindow), c.expireClaims)
	})
	group.Go(func() {
		c.repeat(ctx, "probe claims partitions", probeInterval, func(ctx context.Context) error { return c.stalls.probePartitions(ctx, c.Queue, c.Views.GetView()) })
	})
	group.Go(func() { c.moveClaims(ctx) })
	group.Wait()
}

// repeatOnChange calls step after each change of the view, and after the delay that step returns.
func (c *controller) repeatOnChange(ctx context.Context, name string, step func(context.Context, *clusterview.View) (time.Duration, error)) {
	var backoff retry.Backoff
	for ctx.Err() == nil {
		view, err := c.Views.Refresh(ctx)
		var delay time.Duration
		if err == nil {
			delay, err = step(ctx, view)
		}
		if err != nil {
			c.logFailure(ctx, name, err)
			backoff.Wait(ctx)
			continue
		}
		backoff = retry.Backoff{}
		select {
		case <-view.Changed():
			retry.Sleep(ctx, transitionInterval) // Coalesces a burst of changes, such as the creation of many tenants.
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
}

// repeat waits for interval before each call of step.
func (c *controller) repeat(ctx context.Context, name string, interval time.Duration, step func(context.Context) error) {
	for retry.Sleep(ctx, interval) {
		if err := step(ctx); err != nil {
			c.logFailure(ctx, name, err)
		}
	}
}

func (c *controller) logFailure(ctx context.Context, name string, err error) {
	if ctx.Err() == nil && !errors.Is(err, metaapi.ErrConflict) {
		c.Logger.Warn("controller step failed", "step", name, "error", fmt.Sprintf("%.500v", err))
	}
}

// forEachPartition calls visit concurrently, each call with a timeout, and joins the errors.
func forEachPartition(ctx context.Context, partitions []clusterview.Partition, visit func(context.Context, clusterview.Partition) error) error {
	failures := make([]error, len(partitions))
	var group errgroup.Group
	group.SetLimit(maxConcurrentCalls)
	for index, partition := range partitions {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, queueTimeout)
			defer cancel()
			if err := visit(ctx, partition); err != nil {
				failures[index] = fmt.Errorf("partition %d: %w", partition.ID, err)
			}
			return nil
		})
	}
	return errors.Join(group.Wait(), errors.Join(failures...))
}

// readStatuses returns the status of each partition that is past its creation and answers.
func (c *controller) readStatuses(ctx context.Context, view *clusterview.View) (map[uint32]queue.Status, error) {
	var mutex sync.Mutex
	statuses := map[uint32]queue.Status{}
	err := forEachPartition(ctx, view.Partitions, func(ctx context.Context, partition clusterview.Partition) error {
		if partition.State == clusterview.PartitionCreating {
			return nil
		}
		status, err := c.Queue.Status(ctx, partition.ID)
		if err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			statuses[partition.ID] = status
		}
		return err
	})
	return statuses, err
}

// surveyPartitions measures loads and progress, and repeats the trims that writers missed.
func (c *controller) surveyPartitions(ctx context.Context) error {
	// Positions are read first, so that a trim in progress is rarely repeated.
	positions, _, err := c.Partitions.ListPositions(ctx)
	if err != nil {
		return err
	}
	ranges, err := c.Partitions.ListClaimedRanges(ctx, slices.Collect(maps.Keys(positions))...)
	if err != nil {
		return err
	}
	view := c.Views.GetView()
	statuses, err := c.readStatuses(ctx, view)
	c.loads.update(view, statuses, positions, time.Now())
	c.loads.clearSuspects(c.listRecoveredWriters(ctx, view, c.loads.getLoads()))
	return errors.Join(err, forEachPartition(ctx, view.Partitions, func(ctx context.Context, partition clusterview.Partition) error {
		status, isFound := statuses[partition.ID]
		if !isFound || partition.Kind == clusterview.PartitionClaims {
			return nil
		}
		if err := c.alignWithCommit(ctx, partition, status, positions[partition.ID]); err != nil {
			return err
		}
		// A partition that has grown past its claimed position is checked by its writer.
		index := slices.IndexFunc(ranges, func(r metastore.ClaimedRange) bool { return r.Partition == partition.ID })
		if index < 0 || ranges[index].Claimed.Offset <= max(status.End.Offset, ranges[index].Committed.Offset) {
			return nil
		}
		return reconcile.CheckClaimedRange(ctx, c.Partitions, c.Queue, ranges[index])
	}))
}

func (c *controller) updatePartitions(ctx context.Context, changed []clusterview.Partition) error {
	for partitions := range slices.Chunk(changed, maxBatchSize) {
		if _, err := c.leadership.UpdatePartitions(ctx, partitions...); err != nil {
			return err
		}
	}
	return nil
}
