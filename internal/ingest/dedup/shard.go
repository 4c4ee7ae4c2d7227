package dedup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/failpoint"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/queue"
)

const (
	// trimPollInterval bounds how late an idle replica detects an expiry.
	trimPollInterval      = 5 * time.Second
	successorPollInterval = 20 * time.Millisecond
)

// shard is one replica of a claim shard. The shard's log is the concatenation
// of its partitions after its fence, in order of ID.
//
// Invariants:
//  1. The index covers a prefix of the log, so a claim found in it is the oldest.
//  2. Claims are appended only to the partition that is being read, so none enters a partition before its predecessor is sealed.
//  3. A replica that detects an expiry late only suppresses duplicates for longer.
//  4. A table of an earlier load enters the index only if it continues the prefix, and the queue confirms its end position.
//  5. An answer comes from one load, and names its fence. A load starts only after the partitions up to its fence are deleted, and so copied.
type shard struct {
	number int
	queue  queue.Client
	views  clusterview.ViewSource
	logger *slog.Logger
	index  index
	// onClaimsLost is called when the log no longer has claims that were applied, as after a rollback of the queue's disks.
	onClaimsLost func()
	// savedTables holds the tables of an earlier load that are not in the index. Only run uses it.
	savedTables []*table
	// hasLoaded is set when the index first reaches the end of the log.
	hasLoaded atomic.Bool

	mutex    sync.Mutex
	applied  dedupclient.Location // the log position after the last applied record
	isLoaded bool                 // whether applied had reached the end of the log at the last read
	advanced chan struct{}        // closed and replaced when applied or isLoaded is set
	// load is the one that the index belongs to. It is nil between two loads.
	load *load
	// readPartition is the last partition that run began to read, and stopReading interrupts that.
	readPartition uint32
	stopReading   context.CancelCauseFunc
}

// load is one pass over the log, from an empty index.
type load struct {
	fence uint32
	// cancel makes run start the next load.
	cancel context.CancelCauseFunc
}

func newShard(number int, client queue.Client, views clusterview.ViewSource, spillDirectory string, logger *slog.Logger) *shard {
	return &shard{
		number: number, queue: client, views: views, logger: logger.With("shard", number),
		index: index{spillDirectory: spillDirectory}, advanced: make(chan struct{}), onClaimsLost: func() {},
	}
}

// claim returns the winner of each claim, and a prefix of the log that has them.
func (s *shard) claim(ctx context.Context, claims []dedupclient.Claim) ([]dedupclient.Claim, metastore.ClaimLogPrefix, error) {
	return s.answerFromOneLoad(ctx, func() ([]dedupclient.Claim, error) { return s.decideWinners(ctx, claims) })
}

// lookUpClaims is claim without appends. It returns a claim that has no winner unchanged.
func (s *shard) lookUpClaims(ctx context.Context, claims []dedupclient.Claim) ([]dedupclient.Claim, metastore.ClaimLogPrefix, error) {
	return s.answerFromOneLoad(ctx, func() ([]dedupclient.Claim, error) {
		if err := s.waitForLogEnd(ctx); err != nil {
			return nil, err
		}
		winners := slices.Clone(claims)
		_, err := s.index.findWinners(claims, winners, listIndexes(len(claims)), dedupclient.Location{})
		if err != nil {
			s.requestReload(err)
		}
		return winners, err
	})
}

// waitForLogEnd returns nil once the index has every claim that was logged before the call.
func (s *shard) waitForLogEnd(ctx context.Context) error {
	for {
		start, err := s.waitUntil(ctx, func() bool { return s.isLoaded })
		if err != nil {
			return err
		}
		status, err := s.queue.Status(ctx, start.Partition)
		if err != nil {
			return err
		}
		applied, err := s.waitUntil(ctx, func() bool {
			return s.applied.Partition != start.Partition || !status.Sealed && s.applied.Offset >= status.End.Offset
		})
		if err != nil || applied.Partition == start.Partition {
			return err
		}
	}
}

func (s *shard) answerFromOneLoad(ctx context.Context, findWinners func() ([]dedupclient.Claim, error)) (winners []dedupclient.Claim, prefix metastore.ClaimLogPrefix, err error) {
	var current *load
	if _, err := s.waitUntil(ctx, func() bool { current = s.load; return s.isLoaded }); err != nil {
		return nil, prefix, err
	}
	if winners, err = findWinners(); err != nil {
		return nil, prefix, err
	}
	prefix = metastore.ClaimLogPrefix{Shard: s.number, Fence: current.fence, Ends: s.index.getEnds()}
	if s.getLoad() != current {
		return nil, prefix, fmt.Errorf("claim shard %d was reloaded during the call", s.number)
	}
	return winners, prefix, nil
}

// decideWinners logs only the claims that have no winner yet.
func (s *shard) decideWinners(ctx context.Context, claims []dedupclient.Claim) ([]dedupclient.Claim, error) {
	winners, pending := make([]dedupclient.Claim, len(claims)), listIndexes(len(claims))
	for searched := (dedupclient.Location{}); ; {
		applied, err := s.waitUntil(ctx, func() bool { return s.isLoaded })
		if err != nil {
			return nil, err
		}
		if pending, err = s.index.findWinners(claims, winners, pending, searched); err != nil {
			s.requestReload(err)
			return nil, err
		}
		if len(pending) == 0 {
			return winners, failpoint.Hit("deduplicator/before-reply")
		}
		if err := failpoint.Hit("deduplicator/before-append"); err != nil {
			return nil, err
		}
		searched = applied
		unknown := make([]dedupclient.Claim, len(pending))
		for position, i := range pending {
			unknown[position] = claims[i]
		}
		result, err := s.queue.Append(ctx, applied.Partition, "", dedupclient.EncodeClaims(unknown))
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
func (s *shard) waitUntil(ctx context.Context, condition func() bool) (dedupclient.Location, error) {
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
			return dedupclient.Location{}, fmt.Errorf("claim shard %d has applied its log only up to %+v: %w", s.number, applied, ctx.Err())
		}
	}
}

func (s *shard) publish(applied dedupclient.Location, isLoaded bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.applied, s.isLoaded = applied, isLoaded
	s.hasLoaded.CompareAndSwap(false, isLoaded)
	close(s.advanced)
	s.advanced = make(chan struct{})
}

func (s *shard) getLoad() *load {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.load
}

func (s *shard) setLoad(next *load) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.load = next
}

func (s *shard) requestReload(cause error) {
	if current := s.getLoad(); current != nil {
		current.cancel(cause)
	}
}

// checkFence ends the current load if the view has another fence, and the read of a partition that is deleted in the view: its
// members may be gone, or have no tombstone. It must be called after each change of the view.
func (s *shard) checkFence() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	view := s.views.GetView()
	if fence := view.ClaimFences[s.number]; s.load != nil && s.load.fence != fence {
		s.load.cancel(fmt.Errorf("partition %d was abandoned", fence))
	} else if s.stopReading != nil && view.IsPartitionDeleted(s.readPartition) {
		s.stopReading(queue.ErrDeleted)
	}
}

// run applies the log until ctx ends.
func (s *shard) run(ctx context.Context) {
	for backoff := (retry.Backoff{}); backoff.Wait(ctx); {
		loadContext, cancel := context.WithCancelCause(ctx)
		err := s.applyLog(loadContext, &load{fence: s.views.GetView().ClaimFences[s.number], cancel: cancel})
		cancel(err)
		if errors.Is(err, queue.ErrDiverged) {
			s.onClaimsLost()
		}
		if ctx.Err() == nil {
			s.logger.Error("the claim log cannot be applied; reloading it", "error", context.Cause(loadContext))
		}
	}
}

// applyLog builds the index from the start of the log, and follows the log until an error. It leaves the index empty.
func (s *shard) applyLog(ctx context.Context, current *load) (err error) {
	s.setLoad(current)
	s.checkFence()
	if s.savedTables, err = openTables(s.index.spillDirectory); err != nil {
		s.logger.Warn("damaged table files were removed", "error", err)
	}
	defer func() {
		s.setLoad(nil)
		s.index.clear()
		for _, unused := range s.savedTables {
			unused.file.close()
		}
	}()
	var previous uint32
	for retry.Sleep(ctx, successorPollInterval) {
		partition, isFound := s.findSuccessor(previous)
		if !isFound || partition <= current.fence {
			continue
		}
		err := s.applyPartition(ctx, partition)
		s.publish(dedupclient.Location{}, false)
		if err != nil {
			return fmt.Errorf("partition %d: %w", partition, err)
		}
		previous = partition
	}
	return ctx.Err()
}

// findSuccessor returns the shard's first partition after previous. IDs only grow, so all views agree on it.
// One that is being created counts as not found, because the controller may delete it without a copy.
func (s *shard) findSuccessor(previous uint32) (uint32, bool) {
	for _, partition := range s.views.GetView().Partitions {
		if partition.Kind == clusterview.PartitionClaims && partition.ClaimShard == s.number && partition.ID > previous {
			return partition.ID, partition.State != clusterview.PartitionCreating
		}
	}
	return 0, false
}

// applyPartition returns nil once the partition has been applied up to its seal, or is deleted.
func (s *shard) applyPartition(ctx context.Context, partition uint32) error {
	ctx, stopReading := context.WithCancelCause(ctx)
	defer stopReading(nil)
	s.mutex.Lock()
	s.readPartition, s.stopReading = partition, stopReading
	s.mutex.Unlock()
	s.checkFence()
	request := queue.ReadRequest{Partition: partition, MaxWait: time.Millisecond}
	var claims []dedupclient.Claim
	for {
		request.From = s.addSavedTables(ctx, partition, request.From)
		result, err := s.queue.Read(ctx, request)
		switch {
		case errors.Is(err, queue.ErrDeleted), errors.Is(context.Cause(ctx), queue.ErrDeleted):
			return nil
		case errors.Is(err, queue.ErrTrimmed):
			request.From = result.Status.Trimmed
			continue
		case err != nil:
			return err
		}
		for _, record := range result.Records {
			if claims, err = dedupclient.DecodeClaims(claims[:0], record.Payload); err != nil {
				return fmt.Errorf("offset %d: %w", record.Offset, err)
			}
			s.reportSpillError(s.index.insert(partition, claims, record.Next))
		}
		s.index.expire(dedupclient.Location{Partition: partition, Offset: result.Status.Trimmed.Offset}, s.views.GetView().IsPartitionDeleted)
		if result.IsSealReached() {
			return nil
		}
		isLoaded := result.Next.Offset >= result.Status.End.Offset
		s.publish(dedupclient.Location{Partition: partition, Offset: result.Next.Offset}, isLoaded)
		request.From, request.MaxWait = result.Next, time.Millisecond
		if isLoaded {
			request.MaxWait = trimPollInterval
			for _, unused := range s.savedTables {
				unused.file.remove()
			}
			s.savedTables = nil
		}
	}
}

// addSavedTables extends the index, which ends at position, and returns its new end.
func (s *shard) addSavedTables(ctx context.Context, partition uint32, position queue.Position) queue.Position {
	for {
		savedIndex := slices.IndexFunc(s.savedTables, func(t *table) bool {
			return t.LogPartition == partition && t.FirstOffset <= position.Offset && position.Offset < t.End.Offset
		})
		if savedIndex < 0 {
			return position
		}
		saved := s.savedTables[savedIndex]
		// The check fails if the log has another history, or has been trimmed past the table.
		err := queue.CheckPosition(ctx, s.queue, partition, saved.End)
		if ctx.Err() != nil {
			return position
		}
		s.savedTables = slices.Delete(s.savedTables, savedIndex, savedIndex+1)
		if err != nil {
			saved.file.remove()
			continue
		}
		s.reportSpillError(s.index.addTable(saved))
		position = saved.End
	}
}

func (s *shard) reportSpillError(err error) {
	if err != nil {
		s.logger.Warn("claims stay in memory because they cannot be written to disk", "error", err)
	}
}
