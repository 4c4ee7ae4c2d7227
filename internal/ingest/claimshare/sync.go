package claimshare

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/queue"
)

const (
	// chargeInterval bounds the time for which other gateways lack this one's charges, and the charges that a crash loses.
	chargeInterval  = 500 * time.Millisecond
	measureInterval = time.Second
	callTimeout     = time.Second
)

// Syncer keeps a gateway's Ledger current.
type Syncer struct {
	Ledger *Ledger
	Views  metastore.ViewSource
	Queue  queue.Client
	RPC    *rpc.Client
	// GatewayRole is the role of the nodes that admit requests.
	GatewayRole string
}

// Run returns after ctx ends, once it has tried to log the last charges.
func (s *Syncer) Run(ctx context.Context) {
	var group sync.WaitGroup
	group.Go(func() {
		s.measureCluster(ctx)
		retry.RepeatUntilDone(ctx, measureInterval, func() { s.measureCluster(ctx) })
	})
	s.sendCharges(ctx)
	retry.RepeatUntilDone(ctx, chargeInterval, func() { s.sendCharges(ctx) })
	if len(s.Ledger.prepareBatch()) > 0 {
		s.sendCharges(context.WithoutCancel(ctx))
	}
	group.Wait()
}

// sendCharges logs the next batch, which may be empty, at the first deduplicator that answers.
func (s *Syncer) sendCharges(ctx context.Context) {
	request := &dedupclient.ChargeRequest{Charges: dedupclient.EncodeClaims(s.Ledger.prepareBatch())}
	for _, replica := range dedupclient.SelectReplicas(s.Views.GetView(), dedupclient.ChargeShard) {
		callContext, cancel := context.WithTimeout(ctx, callTimeout)
		response, err := dedupclient.ChargeProcedure.Call(callContext, s.RPC, replica.URL, request)
		cancel()
		if err == nil {
			s.Ledger.applyTotals(response.Totals)
			return
		}
	}
	s.Ledger.applyFailure()
}

func (s *Syncer) measureCluster(ctx context.Context) {
	view := s.Views.GetView()
	partitions := slices.DeleteFunc(slices.Clone(view.Partitions), func(partition metastore.Partition) bool {
		return partition.Kind != metastore.PartitionClaims || partition.State != metastore.PartitionActive
	})
	next := measurement{tenantCount: view.GetTenantCount()}
	for _, gateway := range view.ListNodes(s.GatewayRole) {
		if gateway.IsLive {
			next.gatewayCount++
		}
	}
	for _, backlog := range s.fetchBacklogs(ctx, partitions) {
		if capacity := computeCapacity(partitions, backlog.BudgetBytes); capacity > 0 && (next.capacity == 0 || capacity < next.capacity) {
			next.capacity = capacity
		}
		next.usedPercent = max(next.usedPercent, backlog.UsedPercent)
	}
	s.Ledger.applyMeasurement(next)
}

// fetchBacklogs returns one element for each of partitions, which is zero if the partition does not answer.
func (s *Syncer) fetchBacklogs(ctx context.Context, partitions []metastore.Partition) []queue.Backlog {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	backlogs := make([]queue.Backlog, len(partitions))
	var group sync.WaitGroup
	for index, partition := range partitions {
		group.Go(func() {
			if backlog, err := s.Queue.GetBacklog(ctx, partition.ID, queue.Position{}); err == nil {
				backlogs[index] = backlog
			}
		})
	}
	group.Wait()
	return backlogs
}

// computeCapacity returns the number of claims that fills budgetBytes on the node with the most of partitions. Claims are
// distributed uniformly over the partitions.
func computeCapacity(partitions []metastore.Partition, budgetBytes int64) int64 {
	var maxReplicaCount int64
	replicaCounts := map[string]int64{}
	for _, partition := range partitions {
		for _, member := range partition.Members {
			replicaCounts[member]++
			maxReplicaCount = max(maxReplicaCount, replicaCounts[member])
		}
	}
	return budgetBytes / dedupclient.ClaimSize * int64(len(partitions)) / maxReplicaCount
}
