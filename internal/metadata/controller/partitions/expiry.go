package partitions

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/failpoint"
	"github.com/zorvane/zorvane/internal/queue"
)

// The record is specified in docs/formats/claim.md.
const (
	expiryRecordName = "claim-expiry"
	expiryVersion    = 1
)

const (
	ticksPerWindow = 60
	// maxAppendDelay bounds the time from a request's arrival at a gateway to its append.
	maxAppendDelay = 2 * time.Minute
)

func getTickInterval(window time.Duration) time.Duration {
	return min(max(window/ticksPerWindow, 100*time.Millisecond), time.Minute)
}

// endPositions maps partition IDs to end positions.
type endPositions map[uint32]queue.Position

type tick struct {
	Uptime    time.Duration `json:"uptime"`
	ClaimEnds endPositions  `json:"claim_ends"`
}

// expiry lets the claims before ClaimEnds be trimmed once writers have committed up to DataEnds.
type expiry struct {
	ClaimEnds endPositions `json:"claim_ends"`
	DataEnds  endPositions `json:"data_ends"`
}

// expiryState decides when claims expire, without a clock.
//
// Invariants:
//  1. A tick adds one interval of uptime however long the cluster was down or the controller was paused.
//  2. A tick's positions are read at least one interval after its predecessor was stored.
//  3. Pending.DataEnds was read a whole window of uptime after Pending.ClaimEnds, so it
//     covers every copy that arrived within the window of those claims.
type expiryState struct {
	Version int           `json:"version"`
	Uptime  time.Duration `json:"uptime"`
	Ticks   []tick        `json:"ticks"`
	Pending *expiry       `json:"pending,omitempty"`
}

// addTick advances the uptime by interval, and schedules the expiry of the newest tick that is older than window.
func (s *expiryState) addTick(interval, window time.Duration, claimEnds, dataEnds endPositions) {
	s.Uptime += interval
	s.Ticks = append(s.Ticks, tick{Uptime: s.Uptime, ClaimEnds: claimEnds})
	oldCount := slices.IndexFunc(s.Ticks, func(t tick) bool { return s.Uptime-t.Uptime < window+min(window, maxAppendDelay) })
	if oldCount <= 0 {
		return
	}
	s.Ticks = s.Ticks[oldCount-1:]
	if s.Pending == nil {
		s.Pending = &expiry{ClaimEnds: s.Ticks[0].ClaimEnds, DataEnds: dataEnds}
	}
}

// isDue reports whether every data partition is committed up to DataEnds. A deleted partition was committed to its end.
func (e *expiry) isDue(committed map[uint32]metastore.Position) bool {
	for id, end := range e.DataEnds {
		if position, exists := committed[id]; exists && position.Offset < end.Offset {
			return false
		}
	}
	return true
}

// expireClaims performs one tick. The uptime advances only while a gateway is live and every partition answers.
func (c *controller) expireClaims(ctx context.Context) error {
	record, err := c.Records.GetRecord(ctx, expiryRecordName)
	if err != nil {
		return err
	}
	state := expiryState{Version: expiryVersion}
	if record.Revision != 0 {
		if err := json.Unmarshal(record.Value, &state); err != nil || state.Version != expiryVersion {
			return errors.Join(fmt.Errorf("record %s has version %d: expected %d", record.Name, state.Version, expiryVersion), err)
		}
	}
	view, err := c.Views.Refresh(ctx)
	if err != nil || len(listAvailableNodes(view, gatewayRole)) == 0 {
		return err
	}
	if err := c.trimExpiredClaims(ctx, view, &state); err != nil {
		return err
	}
	statuses, err := c.readStatuses(ctx, view)
	if err != nil {
		return err
	}
	claimEnds, dataEnds := endPositions{}, endPositions{}
	for id, status := range statuses {
		if partition, _ := view.GetPartition(id); partition.Kind == metastore.PartitionClaims {
			claimEnds[id] = status.End
		} else {
			dataEnds[id] = status.End
		}
	}
	state.addTick(getTickInterval(c.DeduplicationWindow), c.DeduplicationWindow, claimEnds, dataEnds)
	if record.Value, err = json.Marshal(state); err != nil {
		return err
	}
	if err := failpoint.Hit("controller/before-tick"); err != nil {
		return err
	}
	_, err = c.leadership.SwapRecord(ctx, record)
	return err
}

func (c *controller) trimExpiredClaims(ctx context.Context, view *metastore.View, state *expiryState) error {
	if state.Pending == nil {
		return nil
	}
	committed, _, err := c.Partitions.ListPositions(ctx)
	if err != nil {
		return err
	}
	if !state.Pending.isDue(committed) {
		return nil
	}
	claimEnds := state.Pending.ClaimEnds
	state.Pending = nil
	return forEachPartition(ctx, view.Partitions, func(ctx context.Context, partition metastore.Partition) error {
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
