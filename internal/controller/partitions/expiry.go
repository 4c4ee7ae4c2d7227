package partitions

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/failpoint"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/queue"
)

// The record is specified in docs/formats/claim.md.
const (
	expiryRecordName = "claim-expiry"
	expiryVersion    = 1
)

const (
	ticksPerWindow = 60
	// maxAppendDelay is the margin for the time from a request's arrival at a gateway to its append. An older request extends it.
	maxAppendDelay = 2 * time.Minute
	// commitMarginTickCount is the number of ticks in which the replay of a quarantined record is expected to commit after its claims.
	commitMarginTickCount = 5
	// maxRetainedClaimsPercent is the use of a claims WAL from which the uptime advances although the queue is full.
	maxRetainedClaimsPercent = 50
	// dropPointersTimeout bounds the delay of a tick.
	dropPointersTimeout = 10 * time.Second
)

func getTickInterval(window time.Duration) time.Duration {
	return min(max(window/ticksPerWindow, 100*time.Millisecond), time.Minute)
}

// endPositions maps partition IDs to end positions.
type endPositions map[uint32]queue.Position

type tick struct {
	Uptime    time.Duration `json:"uptime"`
	ClaimEnds endPositions  `json:"claim_ends"`
	// Time is the wall clock after ClaimEnds was read. It decides no expiry, only which requests writers look up afterwards.
	Time time.Time `json:"time,omitzero"`
	// CommitRevision follows the commits of the records that have the claims before ClaimEnds. It is 0 until that is known.
	CommitRevision int64 `json:"commit_revision,omitempty"`
}

// expiry lets the claims before ClaimEnds be trimmed once writers have committed up to DataEnds.
type expiry struct {
	ClaimEnds endPositions `json:"claim_ends"`
	DataEnds  endPositions `json:"data_ends"`
	// Time and CommitRevision are those of the tick.
	Time           time.Time `json:"time,omitzero"`
	CommitRevision int64     `json:"commit_revision,omitempty"`
}

// expiryState decides when claims expire, without a clock.
//
// Invariants:
//  1. A tick adds one interval of uptime however long the cluster was down or the controller was paused.
//  2. A tick's positions are read at least one interval after its predecessor was stored.
//  3. Pending.DataEnds was read a whole window of uptime after Pending.ClaimEnds, by a flush. So it
//     covers every copy that arrived within the window of those claims, however late it was committed.
//  4. A partition's positions in Ticks and Pending precede its position in Ends, in one history.
type expiryState struct {
	Version int           `json:"version"`
	Uptime  time.Duration `json:"uptime"`
	Ticks   []tick        `json:"ticks"`
	Pending *expiry       `json:"pending,omitempty"`
	// Ends has the last end that was read from each partition.
	Ends endPositions `json:"ends,omitempty"`
	// StoresAllIDs is set by the first complete tick at cluster version 3, from which on the files have the ID of every request.
	StoresAllIDs bool `json:"stores_all_ids,omitempty"`
	// Unavailable has the partitions for which canSkip held at the last tick, and Skipped those that an expiry may not have waited for.
	Unavailable []uint32 `json:"unavailable,omitempty"`
	Skipped     []uint32 `json:"skipped,omitempty"`
	// oldestRequestAge bounds the age of the requests that gateways held before the ends of this tick were read.
	oldestRequestAge time.Duration
	// tickTime is the Time of this tick.
	tickTime time.Time
}

// addTick advances the uptime by interval, and schedules the expiry of the newest tick that is older than window.
func (s *expiryState) addTick(interval, window time.Duration, claimEnds, dataEnds endPositions) {
	s.Uptime += interval
	// A long window stores only some ticks, so that the size of the record is bounded.
	if len(s.Ticks) == 0 || s.Uptime-s.Ticks[len(s.Ticks)-1].Uptime+interval > window/ticksPerWindow {
		s.Ticks = append(s.Ticks, tick{Uptime: s.Uptime, ClaimEnds: claimEnds, Time: s.tickTime})
	}
	lifetime := window + max(min(window, maxAppendDelay), s.oldestRequestAge)
	oldCount := slices.IndexFunc(s.Ticks, func(t tick) bool { return s.Uptime-t.Uptime < lifetime })
	if oldCount <= 0 {
		return
	}
	s.Ticks = s.Ticks[oldCount-1:]
	if s.Pending == nil {
		s.Pending = &expiry{ClaimEnds: s.Ticks[0].ClaimEnds, DataEnds: dataEnds, Time: s.Ticks[0].Time, CommitRevision: s.Ticks[0].CommitRevision}
	}
}

// recordCommits sets the CommitRevision of the ticks before the last ones, if committed has every record that s.Ends has.
func (s *expiryState) recordCommits(view *clusterview.View, committed map[uint32]clusterview.Position, revision int64) {
	for _, partition := range view.Partitions {
		if partition.Kind != clusterview.PartitionClaims && committed[partition.ID].Offset < s.Ends[partition.ID].Offset {
			return
		}
	}
	for index := range len(s.Ticks) - commitMarginTickCount {
		s.Ticks[index].CommitRevision = cmp.Or(s.Ticks[index].CommitRevision, revision)
	}
}

// isDue reports whether every data partition is committed up to DataEnds. A deleted partition was committed to its end.
func (e *expiry) isDue(committed map[uint32]clusterview.Position) bool {
	for id, end := range e.DataEnds {
		if position, exists := committed[id]; exists && position.Offset < end.Offset {
			return false
		}
	}
	return true
}

// coversRecord reports whether a record was appended before DataEnds was read. Partition IDs only grow.
func (e *expiry) coversRecord(record packmeta.QuarantinedRecord) bool {
	if end, exists := e.DataEnds[record.Partition]; exists {
		return record.QueueOffset < end.Offset
	}
	return slices.ContainsFunc(slices.Collect(maps.Keys(e.DataEnds)), func(id uint32) bool { return id > record.Partition })
}

// listClaimEnds returns every map that has ends of claims partitions, the oldest first.
func (s *expiryState) listClaimEnds() (ends []endPositions) {
	if s.Pending != nil {
		ends = append(ends, s.Pending.ClaimEnds)
	}
	for _, t := range s.Ticks {
		ends = append(ends, t.ClaimEnds)
	}
	return append(ends, s.Ends)
}

// discardPositions removes the positions of a partition that has lost records, because other records reuse their offsets.
func (s *expiryState) discardPositions(partition uint32) {
	for _, t := range s.Ticks {
		delete(t.ClaimEnds, partition)
	}
	s.Pending = nil
}

// ReadLastEnds returns the last end that a controller has read from each partition.
func ReadLastEnds(ctx context.Context, records metastore.RecordStore) (map[uint32]queue.Position, error) {
	state, _, err := readExpiryState(ctx, records)
	return state.Ends, err
}

func (c *controller) loadExpiryState(ctx context.Context) (expiryState, metastore.StateRecord, error) {
	return readExpiryState(ctx, c.Records)
}

func readExpiryState(ctx context.Context, records metastore.RecordStore) (state expiryState, record metastore.StateRecord, err error) {
	if record, err = records.GetRecord(ctx, expiryRecordName); err != nil || record.Revision == 0 {
		return expiryState{Version: expiryVersion}, record, err
	}
	if err := json.Unmarshal(record.Value, &state); err != nil || state.Version != expiryVersion {
		return state, record, errors.Join(fmt.Errorf("record %s has version %d: expected %d", record.Name, state.Version, expiryVersion), err)
	}
	return state, record, nil
}

// storeExpiryState returns ErrConflict if record has changed since it was loaded.
func (c *controller) storeExpiryState(ctx context.Context, state expiryState, record metastore.StateRecord) (err error) {
	if record.Value, err = json.Marshal(state); err != nil {
		return err
	}
	_, err = c.leadership.SwapRecord(ctx, record)
	return err
}

// expireClaims performs one tick. The uptime advances only while a retry could be stored: a gateway is live, every partition
// commits or can be skipped, and the queue has space.
func (c *controller) expireClaims(ctx context.Context) error {
	state, record, err := c.loadExpiryState(ctx)
	if err != nil {
		return err
	}
	view, err := c.Views.Refresh(ctx)
	if err != nil || len(listAvailableNodes(view, gatewayRole)) == 0 {
		return err
	}
	if err := c.trimExpiredClaims(ctx, view, &state); err != nil {
		return err
	}
	// A draining partition without a quorum has no known end.
	if committed, revision, err := c.Partitions.ListPositions(ctx); err == nil && len(state.Unavailable) == 0 {
		state.recordCommits(view, committed, revision)
	}
	state.oldestRequestAge = c.readOldestRequestAge(ctx, view)
	backlogs, flushErr := c.flushPartitions(ctx, view, &state)
	claimEnds, dataEnds := endPositions{}, endPositions{}
	var claimsPercent, dataPercent int64
	for id, backlog := range backlogs {
		if partition, _ := view.GetPartition(id); partition.Kind == clusterview.PartitionClaims {
			claimEnds[id], claimsPercent = backlog.End, max(claimsPercent, backlog.UsedPercent)
		} else {
			dataEnds[id], dataPercent = backlog.End, max(dataPercent, backlog.UsedPercent)
		}
	}
	for _, id := range state.Unavailable {
		dataEnds[id] = unknownEnd
	}
	state.StoresAllIDs = state.StoresAllIDs || flushErr == nil && view.GetClusterVersion() >= release.ClusterVersion3
	c.claimsPercent, state.tickTime = claimsPercent, c.Partitions.GetWallTime().UTC().Truncate(time.Millisecond)
	if flushErr == nil && (dataPercent < 100 || claimsPercent >= maxRetainedClaimsPercent) {
		state.addTick(getTickInterval(c.DeduplicationWindow), c.DeduplicationWindow, claimEnds, dataEnds)
	}
	if err := failpoint.Hit("controller/before-tick"); err != nil {
		return err
	}
	return errors.Join(flushErr, c.storeExpiryState(ctx, state, record))
}

// flushPartitions flushes each partition that is past its creation, and updates state.Ends. It records the loss of a partition that
// lacks its previous end.
func (c *controller) flushPartitions(ctx context.Context, view *clusterview.View, state *expiryState) (map[uint32]queue.Backlog, error) {
	var mutex sync.Mutex
	backlogs, previousEnds, wereUnavailable := map[uint32]queue.Backlog{}, state.Ends, state.Unavailable
	state.Ends, state.Unavailable = endPositions{}, nil
	err := forEachPartition(ctx, view.Partitions, func(ctx context.Context, partition clusterview.Partition) error {
		if partition.State == clusterview.PartitionCreating {
			return nil
		}
		if slices.Contains(wereUnavailable, partition.ID) {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, unavailableFlushTimeout)
			defer cancel()
		}
		backlog, err := c.Queue.FlushPartition(ctx, partition.ID, previousEnds[partition.ID])
		hasDiverged := errors.Is(err, queue.ErrDiverged)
		if hasDiverged {
			if backlog, err = c.Queue.FlushPartition(ctx, partition.ID, queue.Position{}); err == nil {
				err = c.Partitions.RecordLoss(ctx, clusterview.Loss{Partition: partition.ID, IsClaims: partition.Kind == clusterview.PartitionClaims, Time: c.Partitions.GetWallTime()})
			}
		}
		mutex.Lock()
		defer mutex.Unlock()
		if err != nil {
			if state.Ends[partition.ID] = previousEnds[partition.ID]; hasDiverged || !state.canSkip(partition, err) {
				return err
			}
			state.Unavailable = append(state.Unavailable, partition.ID)
			return nil
		}
		if hasDiverged {
			state.discardPositions(partition.ID)
		}
		backlogs[partition.ID], state.Ends[partition.ID] = backlog, backlog.End
		return nil
	})
	return backlogs, err
}

func (c *controller) trimExpiredClaims(ctx context.Context, view *clusterview.View, state *expiryState) error {
	if state.Pending == nil {
		return nil
	}
	committed, _, err := c.Partitions.ListPositions(ctx)
	if err == nil {
		err = c.skipUnavailablePartitions(ctx, state, committed)
	}
	if err != nil || !state.Pending.isDue(committed) {
		return err
	}
	// A record with a deferred claim is committed, but would be stored twice without the claim of its winner.
	if c.claimsPercent < maxRetainedClaimsPercent {
		deferred, err := c.ListDeferredClaims(ctx)
		if err != nil || slices.ContainsFunc(deferred, state.Pending.coversRecord) {
			return err
		}
		state.forgetDrainedPartitions(view, deferred)
		dropContext, cancel := context.WithTimeout(ctx, dropPointersTimeout)
		defer cancel()
		if err := c.DropDuplicatePointers(dropContext); err != nil {
			c.logFailure(ctx, "drop duplicate pointers", err)
			return nil // The uptime advances, and the next tick repeats the call.
		}
	}
	if !state.Pending.Time.IsZero() { // A tick of the previous release has none, and the files of its claims have no request IDs.
		if err := c.leadership.PutClaimHorizon(ctx, state.Pending.Time, state.Pending.CommitRevision, c.DeduplicationWindow, state.Skipped...); err != nil {
			return err
		}
	}
	claimEnds := state.Pending.ClaimEnds
	state.Pending = nil
	return forEachPartition(ctx, view.Partitions, func(ctx context.Context, partition clusterview.Partition) error {
		end := claimEnds[partition.ID]
		if end.Offset == 0 {
			return nil
		}
		err := c.Queue.Trim(ctx, partition.ID, end)
		if errors.Is(err, queue.ErrDiverged) {
			// The position will never exist again. A later tick has one that does.
			c.Logger.Error("a claims partition has lost records, so retries can be stored twice", "partition", partition.ID, "error", err)
			return nil
		}
		return err
	})
}
