// Package freshness determines up to which moment a snapshot has all of a tenant's acknowledged events.
//
// The commit of an acknowledged record does not prove that its events are visible. The record can lose its claim to a copy that
// was appended later, to another partition, and that copy can lose single events to a third record. But a record wins a claim
// only after a writer has read it. So a tenant's events up to one watermark are visible once, in this order:
//  1. its records that were in the queue at that watermark are committed;
//  2. its records that had been read by then are committed;
//  3. its records that had been read by then are committed, again.
package freshness

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/queue"
)

// backlogConcurrency bounds the calls to the queue that one watermark has in flight.
const backlogConcurrency = 256

// Sources are the linearizable reads from which watermarks are taken.
type Sources struct {
	Metastore interface {
		ListPositions(ctx context.Context) (map[uint32]clusterview.Position, int64, error)
	}
	Views interface {
		clusterview.ViewSource
		WaitForRevision(ctx context.Context, revision int64) (*clusterview.View, error)
	}
	Queue interface {
		GetBacklog(ctx context.Context, partition uint32, committed queue.Position) (queue.Backlog, error)
	}
}

// prefix is the records of a partition before an offset.
type prefix struct {
	tenantHash uint64
	partition  uint32
	// appendedEnd follows the last record, and readEnd the last one that a writer may have read.
	appendedEnd, readEnd uint64
}

// watermark is one immutable observation of the cluster.
//
// Invariant: its fields were read in the order in which they are declared.
type watermark struct {
	startTime time.Time
	// deletedBelow is such that a partition with a lower ID and no position was committed up to its seal, and deleted.
	deletedBelow uint32
	positions    map[uint32]clusterview.Position
	// revision is the one at which positions were read.
	revision int64
	// sharedPrefixes, which apply to every tenant, and tenantPrefixes, which are sorted by tenantHash, cover the records that
	// positions does not.
	sharedPrefixes, tenantPrefixes []prefix
	// snapshot has every commit in positions. Only a [Tracker] sets it.
	snapshot int64
}

func (s Sources) takeWatermark(ctx context.Context) (*watermark, error) {
	c := &watermark{startTime: time.Now(), deletedBelow: s.Views.GetView().NextPartitionID}
	positions, revision, err := s.Metastore.ListPositions(ctx)
	if err != nil {
		return nil, fmt.Errorf("read the committed positions: %w", err)
	}
	c.positions, c.revision = positions, revision
	view, err := s.Views.WaitForRevision(ctx, revision)
	if err != nil {
		return nil, fmt.Errorf("list the partitions: %w", err)
	}
	return c, s.readPrefixes(ctx, c, view)
}

// readPrefixes sets the prefixes of c. REQUIRES: view has every change up to c.revision.
func (s Sources) readPrefixes(ctx context.Context, c *watermark, view *clusterview.View) error {
	// A partition that was deleted during the watermark has commits that c.positions lacks, so only a later watermark covers it.
	deletedEnd := queue.Position{Offset: math.MaxUint64}
	deleted := queue.Backlog{Status: queue.Status{Trimmed: deletedEnd, End: deletedEnd}}
	for id := range c.positions {
		if view.IsPartitionDeleted(id) {
			c.addBacklog(id, deleted)
		}
	}
	for id := c.deletedBelow; id < view.NextPartitionID; id++ {
		if view.IsPartitionDeleted(id) {
			c.addBacklog(id, deleted)
		}
	}
	var mutex sync.Mutex // guards the prefixes of c
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(backlogConcurrency)
	for _, partition := range view.Partitions {
		if partition.Kind == clusterview.PartitionClaims || partition.State == clusterview.PartitionCreating {
			continue
		}
		group.Go(func() error {
			backlog, err := s.Queue.GetBacklog(ctx, partition.ID, queue.Position(c.positions[partition.ID]))
			if errors.Is(err, queue.ErrDeleted) {
				backlog = deleted
			} else if err != nil {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			c.addBacklog(partition.ID, backlog)
			return nil
		})
	}
	err := group.Wait()
	slices.SortFunc(c.tenantPrefixes, func(a, b prefix) int { return cmp.Compare(a.tenantHash, b.tenantHash) })
	return err
}

func (c *watermark) addBacklog(partition uint32, backlog queue.Backlog) {
	appendPrefix := func(prefixes []prefix, tenantHash, end uint64) []prefix {
		if end <= c.positions[partition].Offset {
			return prefixes
		}
		return append(prefixes, prefix{tenantHash: tenantHash, partition: partition, appendedEnd: end, readEnd: min(end, backlog.End.Offset-backlog.UnreadCount)})
	}
	c.sharedPrefixes = appendPrefix(c.sharedPrefixes, 0, max(backlog.Trimmed.Offset, backlog.End.Offset-backlog.AttributedCount))
	for _, end := range backlog.TenantEnds {
		c.tenantPrefixes = appendPrefix(c.tenantPrefixes, end.TenantHash, end.Offset)
	}
}

// isCommitted reports whether the records of partition before end were committed when c read the positions.
func (c *watermark) isCommitted(partition uint32, end uint64) bool {
	position, exists := c.positions[partition]
	return position.Offset >= end || !exists && partition < c.deletedBelow
}

// prefixSelector returns the tenantPrefixes of a watermark that matter to a caller.
type prefixSelector func(*watermark) []prefix

func selectAllTenants(c *watermark) []prefix { return c.tenantPrefixes }

func newTenantSelector(tenantID string) prefixSelector {
	tenantHash := queue.HashTenant(tenantID)
	return func(c *watermark) []prefix {
		start, _ := slices.BinarySearchFunc(c.tenantPrefixes, tenantHash, func(p prefix, hash uint64) int { return cmp.Compare(p.tenantHash, hash) })
		end := start
		for end < len(c.tenantPrefixes) && c.tenantPrefixes[end].tenantHash == tenantHash {
			end++
		}
		return c.tenantPrefixes[start:end]
	}
}
