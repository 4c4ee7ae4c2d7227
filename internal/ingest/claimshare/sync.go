package claimshare

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/queue"
)

const (
	// chargeInterval bounds the time for which other gateways lack this one's charges, and the charges that a crash loses.
	chargeInterval = 500 * time.Millisecond
	// measureInterval can be long, because only claims without charges depend on the measured size.
	measureInterval = 10 * time.Second
	callTimeout     = time.Second
)

// Syncer keeps a gateway's Ledger current.
type Syncer struct {
	Ledger *Ledger
	Views  clusterview.ViewSource
	Queue  queue.Client
	RPC    *rpc.Client
	// GatewayRole is the role of the nodes that admit requests.
	GatewayRole string
}

// Run returns after ctx ends, once it has tried to log the last charges.
func (s *Syncer) Run(ctx context.Context) {
	var group sync.WaitGroup
	group.Go(func() {
		for isRunning := true; isRunning; {
			interval := measureInterval
			if !s.measureClaimsWALs(ctx) {
				interval = chargeInterval
			}
			isRunning = retry.Sleep(ctx, interval)
		}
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
	view := s.Views.GetView()
	s.Ledger.setCounts(view.GetTenantCount(), len(slices.DeleteFunc(view.ListNodes(s.GatewayRole), func(n clusterview.Node) bool { return !n.IsLive })))
	request := &dedupclient.ChargeRequest{Charges: dedupclient.EncodeClaims(s.Ledger.prepareBatch())}
	for _, replica := range dedupclient.SelectReplicas(view, dedupclient.ChargeShard) {
		callContext, cancel := context.WithTimeout(ctx, callTimeout)
		response, err := dedupclient.ChargeProcedure.Call(callContext, s.RPC, replica.URL, request)
		cancel()
		if err == nil {
			s.Ledger.applyTotals(response.Totals)
			return
		}
	}
	// A deduplicator of the previous release never answers, so the unlogged charges would grow for as long as the upgrade takes.
	if view.ClusterVersion < release.ClusterVersion3 && s.Ledger.isHalfFree() {
		s.Ledger.applyTotals(nil)
	} else {
		s.Ledger.applyFailure()
	}
}

// measureClaimsWALs reports whether any claims partition has answered.
func (s *Syncer) measureClaimsWALs(ctx context.Context) bool {
	partitions := slices.DeleteFunc(slices.Clone(s.Views.GetView().Partitions), func(partition clusterview.Partition) bool {
		return partition.Kind != clusterview.PartitionClaims || partition.State != clusterview.PartitionActive
	})
	var minBudgetBytes, maxUsedPercent int64
	for _, backlog := range s.fetchBacklogs(ctx, partitions) {
		if backlog.BudgetBytes > 0 {
			minBudgetBytes, maxUsedPercent = min(cmp.Or(minBudgetBytes, backlog.BudgetBytes), backlog.BudgetBytes), max(maxUsedPercent, backlog.UsedPercent)
		}
	}
	if minBudgetBytes > 0 {
		s.Ledger.applyMeasurement(computeCapacity(partitions, minBudgetBytes), maxUsedPercent)
	}
	return minBudgetBytes > 0
}

// fetchBacklogs returns one element for each of partitions, which is zero if the partition does not answer.
func (s *Syncer) fetchBacklogs(ctx context.Context, partitions []clusterview.Partition) []queue.Backlog {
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
func computeCapacity(partitions []clusterview.Partition, budgetBytes int64) int64 {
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
