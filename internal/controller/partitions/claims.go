package partitions

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/queue"
)

// minSerialMovePercent is the use of a claims WAL from which shards move to it one at a time.
const minSerialMovePercent = 20

// listClaimLogs returns the partitions of each claim shard, in log order.
func listClaimLogs(view *clusterview.View) map[int][]clusterview.Partition {
	logs := map[int][]clusterview.Partition{}
	for _, partition := range view.Partitions {
		if partition.Kind == clusterview.PartitionClaims {
			logs[partition.ClaimShard] = append(logs[partition.ClaimShard], partition)
		}
	}
	return logs
}

// listSupersededClaimPartitions returns the active claims partitions that may be sealed, because deduplicators can enter the next one.
func listSupersededClaimPartitions(view *clusterview.View) (superseded []clusterview.Partition) {
	logs := listClaimLogs(view)
	for shard := range len(logs) {
		for log := logs[shard]; len(log) > 1 && log[1].State != clusterview.PartitionCreating; log = log[1:] {
			if log[0].State == clusterview.PartitionActive {
				superseded = append(superseded, log[0])
			}
		}
	}
	return superseded
}

// isLastOfClaimLog reports whether partition is the newest of a claim shard. Deleting it could change the number of shards.
func isLastOfClaimLog(view *clusterview.View, partition clusterview.Partition) bool {
	log := listClaimLogs(view)[partition.ClaimShard]
	return partition.Kind == clusterview.PartitionClaims && log[len(log)-1].ID == partition.ID
}

// moveClaims runs until ctx ends. Each shard has its own loop, so that one without a quorum does not delay the others.
func (c *controller) moveClaims(ctx context.Context) {
	view, err := c.Views.WaitUntil(ctx, func(view *clusterview.View) bool { return len(listClaimLogs(view)) > 0 })
	if err != nil {
		return
	}
	var group sync.WaitGroup
	for shard := range listClaimLogs(view) {
		mover := &dedupclient.LogMover{
			Queue: c.Queue, Store: c.leadership, Expiry: c, IsStalled: c.stalls.isStalled, SyncChangeLog: c.SyncChangeLog,
			ReadPrefix: bindProcedure(c, queue.ReadPrefix), ReadLogEnd: bindProcedure(c, queue.ReadLogEnd),
		}
		group.Go(func() {
			c.repeat(ctx, fmt.Sprint("move claim shard ", shard), drainInterval, func(ctx context.Context) error {
				return c.moveShard(ctx, mover, listClaimLogs(c.Views.GetView())[shard])
			})
		})
	}
	group.Wait()
}

// moveShard moves one shard at a time to nodes that are short of space. A shard is stored twice until its move ends, so concurrent
// moves could fill a WAL before any of them frees its source.
func (c *controller) moveShard(ctx context.Context, mover *dedupclient.LogMover, log []clusterview.Partition) error {
	targetIndex := slices.IndexFunc(log, func(p clusterview.Partition) bool { return p.State == clusterview.PartitionActive })
	if targetIndex <= 0 {
		return nil
	}
	callContext, cancel := context.WithTimeout(ctx, queueTimeout)
	defer cancel()
	backlog, err := c.Queue.GetBacklog(callContext, log[targetIndex].ID, queue.Position{})
	if err != nil {
		return err
	}
	if backlog.UsedPercent >= minSerialMovePercent {
		c.moveMutex.Lock()
		defer c.moveMutex.Unlock()
	}
	return mover.MoveClaims(ctx, log)
}

// ListTickEnds implements [dedupclient.ExpirySchedule].
func (c *controller) ListTickEnds(ctx context.Context, partition uint32) (ends []queue.Position, err error) {
	state, _, err := c.loadExpiryState(ctx)
	for _, claimEnds := range state.listClaimEnds() {
		if end := claimEnds[partition]; end.Offset > 0 {
			ends = append(ends, end)
		}
	}
	return ends, err
}

// MoveTickEnds implements [dedupclient.ExpirySchedule].
func (c *controller) MoveTickEnds(ctx context.Context, progress dedupclient.MoveProgress) error {
	source, target, targetEnds := progress.Source, progress.Target, map[queue.Position]queue.Position{}
	for _, end := range progress.CopiedEnds {
		targetEnds[end.Source] = end.Target
	}
	for len(targetEnds) > 0 {
		state, record, err := c.loadExpiryState(ctx)
		if err != nil {
			return err
		}
		// A tick during the copy has read an end of target that precedes those of older ticks. The maximum keeps the ends ascending.
		var maxEnd queue.Position
		for _, claimEnds := range state.listClaimEnds() {
			if end := targetEnds[claimEnds[source]]; end.Offset > maxEnd.Offset {
				maxEnd = end
			}
			if maxEnd.Offset > claimEnds[target].Offset {
				claimEnds[target] = maxEnd
			}
		}
		if err := c.storeExpiryState(ctx, state, record); !errors.Is(err, metaapi.ErrConflict) {
			return err
		}
	}
	return nil
}

// moveRecord is specified in docs/formats/claim.md.
type moveRecord struct {
	Version int `json:"version"`
	dedupclient.MoveProgress
}

const moveRecordVersion = 1

func formatMoveRecordName(shard int) string { return fmt.Sprint("claim-move-", shard) }

// LoadMoveProgress implements [dedupclient.ExpirySchedule].
func (c *controller) LoadMoveProgress(ctx context.Context, shard int) (dedupclient.MoveProgress, error) {
	record, err := c.Records.GetRecord(ctx, formatMoveRecordName(shard))
	if err != nil || record.Revision == 0 {
		return dedupclient.MoveProgress{}, err
	}
	var decoded moveRecord
	if err := json.Unmarshal(record.Value, &decoded); err != nil || decoded.Version != moveRecordVersion {
		return dedupclient.MoveProgress{}, errors.Join(fmt.Errorf("record %s has version %d: expected %d", record.Name, decoded.Version, moveRecordVersion), err)
	}
	return decoded.MoveProgress, nil
}

// StoreMoveProgress implements [dedupclient.ExpirySchedule].
func (c *controller) StoreMoveProgress(ctx context.Context, shard int, progress dedupclient.MoveProgress) error {
	record, err := c.Records.GetRecord(ctx, formatMoveRecordName(shard))
	if err != nil {
		return err
	}
	if record.Value, err = json.Marshal(moveRecord{Version: moveRecordVersion, MoveProgress: progress}); err != nil {
		return err
	}
	_, err = c.leadership.SwapRecord(ctx, record)
	return err
}

// bindProcedure returns a function that calls procedure on the node with a name. It does not wait for a node that is down.
func bindProcedure[Request, Response any](c *controller, procedure rpc.Procedure[Request, Response]) func(context.Context, string, *Request) (*Response, error) {
	return func(ctx context.Context, nodeName string, request *Request) (*Response, error) {
		member, _ := c.Views.GetView().GetNode(nodeName)
		if !member.IsLive {
			return nil, errors.New("the node is down")
		}
		return procedure.Call(ctx, c.RPC, member.URL, request)
	}
}
