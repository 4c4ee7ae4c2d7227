package dedup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/failpoint"
	"github.com/zorvane/zorvane/internal/metastore"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/retry"
)

// trimPollInterval bounds how late an idle replica learns of an expiry.
const trimPollInterval = 5 * time.Second

// shard is one replica of a claim shard. The shard's log is the concatenation
// of its partitions in order of ID.
//
// Invariants:
//  1. The index covers a prefix of the log, so a claim found in it is the oldest.
//  2. Claims are appended only to the partition that is being read, so none enters a partition before its predecessor is sealed.
//  3. A replica that learns late of an expiry only suppresses duplicates for longer.
type shard struct {
	number int
	queue  queue.Client
	views  metastore.ViewSource
	logger *slog.Logger
	index  index

	mutex    sync.Mutex
	applied  Location      // the log position after the last applied record
	isLoaded bool          // whether applied had reached the end of the log at the last read
	advanced chan struct{} // closed and replaced when applied or isLoaded is set
}

func newShard(number int, client queue.Client, views metastore.ViewSource, spillDirectory string, logger *slog.Logger) *shard {
	return &shard{
		number: number, queue: client, views: views, logger: logger.With("shard", number),
		index: index{spillDirectory: spillDirectory}, advanced: make(chan struct{}),
	}
}

// claim returns the winner of each claim. It logs only the claims that have none yet.
func (s *shard) claim(ctx context.Context, claims []Claim) ([]Claim, error) {
	winners := make([]Claim, len(claims))
	for {
		applied, err := s.waitUntil(ctx, func() bool { return s.isLoaded })
		if err != nil {
			return nil, err
		}
		unknown := s.index.findWinners(claims, winners)
		if len(unknown) == 0 {
			return winners, failpoint.Hit("deduplicator/before-reply")
		}
		if err := failpoint.Hit("deduplicator/before-append"); err != nil {
			return nil, err
		}
		result, err := s.queue.Append(ctx, applied.Partition, "", encodeClaims(unknown))
		if err = errors.Join(err, failpoint.Hit("deduplicator/after-append")); err != nil {
			return nil, fmt.Errorf("append %d claims to partition %d: %w", len(unknown), applied.Partition, err)
		}
		if _, err := s.waitUntil(ctx, func() bool {
			return s.applied.Partition != applied.Partition || s.applied.Offset > result.Offset
		}); err != nil {
			return nil, err
		}
	}
}

// waitUntil evaluates condition under the mutex, and returns the applied position at which it held.
func (s *shard) waitUntil(ctx context.Context, condition func() bool) (Location, error) {
	for {
		s.mutex.Lock()
		isMet, applied, advanced := condition(), s.applied, s.advanced
		s.mutex.Unlock()
		if isMet {
			return applied, nil
		}
		select {
		case <-advanced:
		case <-ctx.Done():
			return Location{}, fmt.Errorf("claim shard %d has applied its log only up to %+v: %w", s.number, applied, ctx.Err())
		}
	}
}

func (s *shard) publish(applied Location, isLoaded bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.applied, s.isLoaded = applied, isLoaded
	close(s.advanced)
	s.advanced = make(chan struct{})
}

// run applies the log until ctx ends.
func (s *shard) run(ctx context.Context) {
	defer s.index.clear()
	var previous uint32
	var backoff retry.Backoff
	for backoff.Wait(ctx) {
		partition, isFound := s.findSuccessor(previous)
		if !isFound {
			continue
		}
		err := s.applyPartition(ctx, partition)
		s.publish(Location{}, false)
		if err == nil {
			previous, backoff = partition, retry.Backoff{}
		} else if ctx.Err() == nil {
			s.logger.Error("the claim log cannot be applied; reloading it", "partition", partition, "error", err)
			s.index.clear()
			previous = 0
		}
	}
}

// findSuccessor returns the shard's first partition after previous. IDs only grow, so all views agree on it.
func (s *shard) findSuccessor(previous uint32) (uint32, bool) {
	for _, partition := range s.views.GetView().Partitions {
		if partition.Kind == metastore.PartitionClaims && partition.ClaimShard == s.number && partition.ID > previous {
			return partition.ID, true
		}
	}
	return 0, false
}

// applyPartition returns nil once the partition has been applied up to its seal, or is deleted.
func (s *shard) applyPartition(ctx context.Context, partition uint32) error {
	request := queue.ReadRequest{Partition: partition, MaxWait: time.Millisecond}
	var claims []Claim
	for {
		result, err := s.queue.Read(ctx, request)
		switch {
		case errors.Is(err, queue.ErrDeleted):
			return nil
		case errors.Is(err, queue.ErrTrimmed):
			request.From = result.Status.Trimmed
			continue
		case err != nil:
			return err
		}
		for _, record := range result.Records {
			if claims, err = decodeClaims(claims[:0], record.Payload); err != nil {
				return fmt.Errorf("offset %d: %w", record.Offset, err)
			}
			if err := s.index.insert(Location{Partition: partition, Offset: record.Offset}, claims); err != nil {
				s.logger.Warn("claims stay in memory because they cannot be written to disk", "error", err)
			}
		}
		s.index.expire(Location{Partition: partition, Offset: result.Status.Trimmed.Offset}, s.views.GetView().IsPartitionDeleted)
		if result.IsSealReached() {
			return nil
		}
		s.publish(Location{Partition: partition, Offset: result.Next.Offset}, result.Next.Offset >= result.Status.End.Offset)
		request.From, request.MaxWait = result.Next, trimPollInterval
	}
}
