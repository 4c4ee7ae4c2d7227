// Package server runs a queue node: it drives the state machine of package replica with sockets,
// timers and disks.
//
// An append follows this path: clients.go decodes it and proposes it; engine.go starts a round;
// peers.go sends it to the followers while storage.go syncs it; the first follower's acknowledgement
// commits it; clients.go replies, and reads.go wakes the partition's consumers.
package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/platform/node"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/queue/wal"
)

const (
	minBudgetBytes  = 8 << 20
	maxLogFileBytes = 32 << 20
	// minLogFileCount keeps the granularity of a budget fine enough.
	minLogFileCount = 16
	spareCount      = 3
	// maxClaimsCacheBytes is small because claims are read as soon as they are committed, and are trimmed much later.
	maxClaimsCacheBytes = 8 << 20
)

// Config holds the flags of the queue role.
type Config struct {
	MaxDataBytes     int64         `default:"68719476736" help:"Disk budget of the data WAL. Appends are refused above it."`
	MaxClaimsBytes   int64         `default:"34359738368" help:"Disk budget of the claims WAL. Each tenant may use a share of it."`
	MinFreeBytes     int64         `default:"268435456" help:"Disk space that the data WAL leaves free, so that claims can still be written."`
	MaxInflightBytes int64         `default:"67108864" help:"Limit on uncommitted appends, per WAL."`
	CacheBytes       int64         `default:"536870912" help:"Memory for the records that this node leads, until they are trimmed. It is used only as needed. Older records are read from the disk."`
	Linger           time.Duration `default:"20ms" help:"Time between group commits, unless 512 KiB wait. A longer one saves CPU and adds latency."`
	MaxClientSilence time.Duration `default:"30s" help:"A connection that was silent this long is closed without reading its appends. Keep it well below the deduplication window."`
	HandoverTimeout  time.Duration `default:"2s" help:"How long a shutdown waits for other members to take over."`
	ErasureDelay     time.Duration `default:"5m" help:"Time after which committed events are removed from the files of the data WAL. A shorter one allocates files more often."`
	AcceptDataLoss   bool          `help:"Restart halted partitions from the remaining log. Acknowledged records may be missing."`
}

// Validate checks the limits of the flags.
func (c *Config) Validate() error {
	switch {
	case min(c.MaxDataBytes, c.MaxClaimsBytes) < minBudgetBytes:
		return fmt.Errorf("--max-data-bytes=%d and --max-claims-bytes=%d must be at least %d", c.MaxDataBytes, c.MaxClaimsBytes, minBudgetBytes)
	case c.MaxInflightBytes < 1<<20:
		return fmt.Errorf("--max-inflight-bytes=%d must be at least %d", c.MaxInflightBytes, 1<<20)
	case c.CacheBytes < 0:
		return fmt.Errorf("--cache-bytes=%d must not be negative", c.CacheBytes)
	case c.MaxClientSilence <= 0:
		return fmt.Errorf("--max-client-silence=%s must be positive", c.MaxClientSilence)
	case c.ErasureDelay <= 0:
		return fmt.Errorf("--erasure-delay=%s must be positive", c.ErasureDelay)
	default:
		return nil
	}
}

// Run serves the partitions of which n is a member until ctx ends, and then hands over its leaderships.
// getDeletionsRevision returns a number that changes whenever a tenant may have been deleted.
func Run(ctx context.Context, n *node.Node, config Config, topology queue.Topology, recordLoss LossRecorder, getDeletionsRevision func() int64) (err error) {
	if err := config.Validate(); err != nil {
		return err
	}
	var engines []*engine
	classes := []queue.Class{queue.ClassData, queue.ClassClaims}
	for _, class := range classes {
		budgetBytes, minFreeBytes, cacheBytes := config.MaxDataBytes, config.MinFreeBytes, config.CacheBytes
		if class == queue.ClassClaims {
			budgetBytes, minFreeBytes, cacheBytes = config.MaxClaimsBytes, 0, min(cacheBytes, maxClaimsCacheBytes)
		}
		directory, openErr := wal.OpenDirectory(filepath.Join(n.DataDirectory, "wal", class.String()), minFreeBytes)
		if openErr != nil {
			return fmt.Errorf("open the %s WAL: %w", class, openErr)
		}
		defer func() { err = errors.Join(err, directory.Close()) }()
		options := wal.Options{
			LogFileBytes: min(budgetBytes/minLogFileCount, maxLogFileBytes), MaxBytes: budgetBytes, SpareCount: spareCount, CacheBytes: cacheBytes,
		}
		if class == queue.ClassData { // Claims are hashes.
			options.ErasureDelay = config.ErasureDelay
		}
		e, openErr := openEngine(n, config, topology, class, directory, options)
		if openErr != nil {
			return fmt.Errorf("recover the %s WAL: %w", class, openErr)
		}
		defer func() { err = errors.Join(err, e.log.Close()) }()
		e.getDeletionsRevision = getDeletionsRevision
		engines = append(engines, e)
	}
	claims := engines[slices.Index(classes, queue.ClassClaims)]
	engines[slices.Index(classes, queue.ClassData)].claims = claims
	n.SetReadinessCheck(func() error { return checkReady(n, topology, engines) })
	queue.ListReplicas.Handle(n.Mux, func(context.Context, *struct{}) (*[]queue.Replica, error) { return new(listReplicas(engines)), nil })
	queue.ReadPrefix.Handle(n.Mux, func(_ context.Context, request *queue.PrefixRequest) (*queue.PrefixRecords, error) {
		return claims.readPrefix(request)
	})
	queue.ReadLogEnd.Handle(n.Mux, engines[slices.Index(classes, queue.ClassClaims)].readLogEnd)
	processID := rand.Uint64()
	queue.ReadErasureState.Handle(n.Mux, func(context.Context, *struct{}) (*queue.ErasureState, error) {
		return engines[slices.Index(classes, queue.ClassData)].readErasureState(processID), nil
	})
	var running sync.WaitGroup
	for _, e := range engines {
		running.Go(func() { e.run(ctx) })
		running.Go(func() { e.reportLosses(ctx, recordLoss) })
	}
	running.Wait()
	return nil
}

func (e *engine) readErasureState(processID uint64) *queue.ErasureState {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	state := &queue.ErasureState{ProcessID: processID, TrimmedOffsets: e.replicas.ListTrimmedOffsets()}
	state.Uptime, state.ErasedUntil = e.log.GetErasureTimes()
	return state
}

func listReplicas(engines []*engine) (replicas []queue.Replica) {
	for _, e := range engines {
		e.mutex.Lock()
		engineReplicas := e.replicas.ListReplicas()
		e.mutex.Unlock()
		for _, r := range engineReplicas {
			if !r.IsDeleted {
				r.LossTime = e.readLossTime(r.Partition.ID)
			}
			replicas = append(replicas, r)
		}
	}
	return replicas
}

// checkReady returns nil if the node stores appends and votes in every partition of which it is a member, so that another node may stop.
func checkReady(n *node.Node, topology queue.Topology, engines []*engine) error {
	// A node with an empty disk has no topology yet, and so no replica that could be rejoining.
	url, isKnown := topology.GetNodeURL(n.Name)
	if !isKnown {
		return errors.New("the node has not read its partitions from the metastore")
	}
	if url != n.URL {
		return fmt.Errorf("the name %s is registered for the process at %s, and this one is at %s", n.Name, url, n.URL)
	}
	expectedCount, votingCount := 0, 0
	for _, partition := range topology.ListPartitions() {
		if partition.Initialized && slices.Contains(partition.Members[:], n.Name) {
			expectedCount++
		}
	}
	rejoiningCount := 0
	var spaceError error
	for _, e := range engines {
		if err := e.checkHealth(); err != nil {
			if err = fmt.Errorf("%s WAL: %w", e.class, err); !errors.Is(err, api.ErrQueueNodeFull) {
				return err
			}
			spaceError = cmp.Or(spaceError, err)
		}
		e.mutex.Lock()
		statistics := e.replicas.GetStatistics()
		e.mutex.Unlock()
		rejoiningCount += statistics.RejoiningCount
		votingCount += statistics.PartitionCount - statistics.RejoiningCount
	}
	if waitingCount := max(rejoiningCount, expectedCount-votingCount); waitingCount > 0 {
		return fmt.Errorf("the node does not vote yet in %d of its partitions", waitingCount)
	}
	return spaceError
}
