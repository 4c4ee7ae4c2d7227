package partitions

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/queue"
)

// listClaimLogs returns the partitions of each claim shard, in log order.
func listClaimLogs(view *metastore.View) map[int][]metastore.Partition {
	logs := map[int][]metastore.Partition{}
	for _, partition := range view.Partitions {
		if partition.Kind == metastore.PartitionClaims {
			logs[partition.ClaimShard] = append(logs[partition.ClaimShard], partition)
		}
	}
	return logs
}

// listSupersededClaimPartitions returns the active claims partitions that may be sealed, because deduplicators can enter the next one.
func listSupersededClaimPartitions(view *metastore.View) (superseded []metastore.Partition) {
	logs := listClaimLogs(view)
	for shard := range len(logs) {
		for log := logs[shard]; len(log) > 1 && log[1].State != metastore.PartitionCreating; log = log[1:] {
			if log[0].State == metastore.PartitionActive {
				superseded = append(superseded, log[0])
			}
		}
	}
	return superseded
}

// isLastOfClaimLog reports whether partition is the newest of a claim shard. Deleting it could change the number of shards.
func isLastOfClaimLog(view *metastore.View, partition metastore.Partition) bool {
	log := listClaimLogs(view)[partition.ClaimShard]
	return partition.Kind == metastore.PartitionClaims && log[len(log)-1].ID == partition.ID
}

// moveClaims runs until ctx ends. Each shard has its own loop, so that one without a quorum does not delay the others.
func (c *controller) moveClaims(ctx context.Context) {
	view, err := c.Views.WaitUntil(ctx, func(view *metastore.View) bool { return len(listClaimLogs(view)) > 0 })
	if err != nil {
		return
	}
	var group sync.WaitGroup
	for shard := range listClaimLogs(view) {
		mover := &dedupclient.LogMover{Queue: c.Queue, Store: c.leadership, Expiry: c, ReadPrefix: c.readPrefix, IsStalled: c.stalls.isStalled, SyncChangeLog: c.SyncChangeLog}
		group.Go(func() {
			c.repeat(ctx, fmt.Sprint("move claim shard ", shard), drainInterval, func(ctx context.Context) error {
				return mover.MoveClaims(ctx, listClaimLogs(c.Views.GetView())[shard])
			})
		})
	}
	group.Wait()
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
func (c *controller) MoveTickEnds(ctx context.Context, source, target uint32, targetEnds map[queue.Position]queue.Position) error {
	for len(targetEnds) > 0 {
		state, record, err := c.loadExpiryState(ctx)
		if err != nil {
			return err
		}
		for _, claimEnds := range state.listClaimEnds() {
			if end := targetEnds[claimEnds[source]]; end.Offset > claimEnds[target].Offset {
				claimEnds[target] = end
			}
		}
		if err := c.storeExpiryState(ctx, state, record); !errors.Is(err, metastore.ErrConflict) {
			return err
		}
	}
	return nil
}

// readPrefix does not wait for a node that is down.
func (c *controller) readPrefix(ctx context.Context, nodeName string, request *queue.PrefixRequest) (*queue.PrefixRecords, error) {
	member, _ := c.Views.GetView().GetNode(nodeName)
	if !member.IsLive {
		return nil, errors.New("the node is down")
	}
	return queue.ReadPrefix.Call(ctx, c.RPC, member.URL, request)
}
