package ingestapi

import (
	"context"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/queue"
)

// pendingClaimTolerancePercent is the part of the budget that pending claims may take before they count toward a limit. It covers
// the normal lag of the writers, so that a healthy cluster is limited by its stored claims alone.
const pendingClaimTolerancePercent = 10

// claimSpace estimates the size that the claims WALs will have once writers have claimed the event keys of every acknowledged
// request. It needs only the queue and the other gateways. It is safe for concurrent use.
type claimSpace struct {
	// refreshAt is the uptime from which the last measurement is out of date.
	refreshAt atomic.Int64

	mutex sync.Mutex
	local *keyReport
	// reports is indexed by InstanceID, and includes local. The report of a stopped gateway stays until its records are trimmed.
	reports map[uint64]*keyReport
	// storedPercent is that of the fullest leader, and projectedPercent adds the pending claims at the time of that measurement.
	storedPercent    int64
	projectedPercent float64
	// addedKeyCount counts the keys that projectedPercent does not include yet.
	addedKeyCount int64
	percentPerKey float64
}

func newClaimSpace() *claimSpace {
	local := &keyReport{InstanceID: rand.Uint64(), Backlogs: map[uint32]keyBacklog{}}
	return &claimSpace{local: local, reports: map[uint64]*keyReport{local.InstanceID: local}}
}

// addRecord counts the event keys of a record that this gateway has appended.
func (c *claimSpace) addRecord(partition uint32, offset uint64, keyCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.local.addRecord(partition, offset, int64(keyCount))
	c.addedKeyCount += int64(keyCount)
}

// getUsedPercent returns the part of the budget that counts toward the limits on event keys. It is fullClaimPercent only if the
// queue has reported that.
func (c *claimSpace) getUsedPercent() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.storedPercent >= fullClaimPercent {
		return fullClaimPercent
	}
	return max(c.storedPercent, min(int64(c.projectPercentLocked())-pendingClaimTolerancePercent, fullClaimPercent-1))
}

func (c *claimSpace) projectPercentLocked() float64 {
	return c.projectedPercent + float64(c.addedKeyCount)*c.percentPerKey
}

func (c *claimSpace) serveKeyReport(context.Context, *struct{}) (*keyReport, error) {
	return c.cloneLocalReport(), nil
}

func (c *claimSpace) cloneLocalReport() *keyReport {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	report := *c.local
	report.Backlogs = maps.Clone(report.Backlogs)
	return &report
}

// restoreLocalReport continues the report of the previous process. REQUIRES: addRecord has not been called.
func (c *claimSpace) restoreLocalReport(report *keyReport) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.local, c.reports = report, map[uint64]*keyReport{report.InstanceID: report}
	c.addedKeyCount = report.removeTrimmedKeys(nil)
}

// refreshUsage measures the queue. It takes ownership of peerReports.
func (c *claimSpace) refreshUsage(client queue.Client, view *metastore.View, peerReports []*keyReport) {
	trimOffsets := map[uint32]uint64{}
	partitionIDs, peerKeyCount := c.mergeReports(peerReports)
	for _, id := range partitionIDs {
		if id < view.NextPartitionID {
			trimOffsets[id] = math.MaxUint64 // The partition is deleted unless view has it.
		}
	}
	partitions := slices.DeleteFunc(slices.Clone(view.Partitions), func(partition metastore.Partition) bool {
		_, hasKeys := trimOffsets[partition.ID]
		return !hasKeys && (partition.Kind != metastore.PartitionClaims || partition.State != metastore.PartitionActive)
	})
	backlogs := fetchBacklogs(client, partitions)

	c.mutex.Lock()
	defer c.mutex.Unlock()
	var storedPercent int64
	for index, partition := range partitions {
		backlog := backlogs[index]
		if backlog == nil {
			backlog = &queue.Backlog{UsedPercent: c.storedPercent} // A partition that does not answer lowers no count.
		}
		if trimOffsets[partition.ID] = backlog.Trimmed.Offset; partition.Kind == metastore.PartitionClaims {
			storedPercent = max(storedPercent, backlog.UsedPercent)
		}
	}
	var untrimmedKeyCount int64
	for _, report := range c.reports {
		untrimmedKeyCount += report.removeTrimmedKeys(trimOffsets)
	}
	c.addedKeyCount += peerKeyCount // It may include trimmed keys, so it must not be visible before the upper bound applies.
	c.updateProjectionLocked(storedPercent, untrimmedKeyCount, computePercentPerKey(partitions, backlogs))
}

// mergeReports returns the partitions in which any gateway may have untrimmed keys, with repetitions, and the count of new peer keys.
func (c *claimSpace) mergeReports(peerReports []*keyReport) (partitionIDs []uint32, peerKeyCount int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isRunning := map[uint64]bool{c.local.InstanceID: true}
	for _, report := range peerReports {
		isRunning[report.InstanceID] = true
		addedKeyCount := report.TotalKeyCount
		if previous := c.reports[report.InstanceID]; previous != nil {
			addedKeyCount -= previous.TotalKeyCount
		}
		if addedKeyCount > 0 {
			c.reports[report.InstanceID] = report
			peerKeyCount += addedKeyCount
		}
	}
	for id, report := range c.reports {
		if len(report.Backlogs) == 0 && !isRunning[id] {
			delete(c.reports, id)
		}
		partitionIDs = slices.AppendSeq(partitionIDs, maps.Keys(report.Backlogs))
	}
	return partitionIDs, peerKeyCount
}

// updateProjectionLocked adds the new keys to projectedPercent, and subtracts the expired claims. The sum of stored claims and
// untrimmed keys is only its upper bound, because a record is claimed before it is trimmed. percentPerKey is 0 if unknown.
func (c *claimSpace) updateProjectionLocked(storedPercent, untrimmedKeyCount int64, percentPerKey float64) {
	if c.percentPerKey == 0 {
		c.projectedPercent = float64(storedPercent)
	} else if c.storedPercent < fullClaimPercent { // That can also mean full disks, whose recovery removes no claims.
		c.projectedPercent -= float64(max(c.storedPercent-storedPercent, 0))
	}
	if percentPerKey > 0 {
		c.percentPerKey = percentPerKey
	}
	maxPercent := float64(storedPercent) + float64(untrimmedKeyCount)*c.percentPerKey
	c.projectedPercent = min(max(c.projectPercentLocked(), float64(storedPercent)), maxPercent)
	c.storedPercent, c.addedKeyCount = storedPercent, 0
}

// fetchBacklogs returns one element for each of partitions, which is nil if the partition does not answer.
func fetchBacklogs(client queue.Client, partitions []metastore.Partition) []*queue.Backlog {
	ctx, cancel := context.WithTimeout(context.Background(), claimSpaceInterval)
	defer cancel()
	backlogs := make([]*queue.Backlog, len(partitions))
	var group sync.WaitGroup
	for index, partition := range partitions {
		group.Go(func() {
			if backlog, err := client.GetBacklog(ctx, partition.ID, queue.Position{}); err == nil {
				backlogs[index] = &backlog
			}
		})
	}
	group.Wait()
	return backlogs
}

// computePercentPerKey returns the part of the smallest budget that one key takes on the node with the most claims partitions,
// or 0 if none of them has a backlog. Keys are distributed uniformly over those partitions.
func computePercentPerKey(partitions []metastore.Partition, backlogs []*queue.Backlog) float64 {
	var percentPerClaim, partitionCount, maxReplicaCount float64
	replicaCounts := map[string]float64{}
	for index, partition := range partitions {
		if partition.Kind != metastore.PartitionClaims {
			continue
		}
		partitionCount++
		for _, member := range partition.Members {
			replicaCounts[member]++
			maxReplicaCount = max(maxReplicaCount, replicaCounts[member])
		}
		if backlog := backlogs[index]; backlog != nil && backlog.BudgetBytes > 0 {
			percentPerClaim = max(percentPerClaim, 100*dedupclient.ClaimSize/float64(backlog.BudgetBytes))
		}
	}
	return percentPerClaim * maxReplicaCount / max(partitionCount, 1)
}
