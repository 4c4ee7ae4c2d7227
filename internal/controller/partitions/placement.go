package partitions

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/ingest/writer/writerclient"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/platform/retry"
)

const (
	queueRole   = "queue"
	gatewayRole = "gateway"

	sharedPerWriter      = 2
	minSharedCount       = 6
	minFreeOverflowCount = 6
	// maxOverflowRatio bounds all overflow partitions as a multiple of the free pool.
	maxOverflowRatio = 8
)

func listAvailableNodes(view *clusterview.View, role string) []clusterview.Node {
	return slices.DeleteFunc(view.ListNodes(role), func(n clusterview.Node) bool { return !n.IsAvailable() })
}

func (c *controller) placePartitions(ctx context.Context, view *clusterview.View) (time.Duration, error) {
	if view.RollbackEvidence != "" || view.Restore.Revision != 0 { // Another store has issued, or may issue, the same partition IDs.
		return surveyInterval, nil
	}
	if len(view.Partitions) == 0 {
		if !retry.Sleep(ctx, settleDelay) || c.Views.GetView().NodesRevision != view.NodesRevision {
			return 0, nil
		}
	}
	created, drained := planPlacement(view, c.ClaimShards, c.queueNodes.observeView(view, time.Now()), c.stalls.isStalled)
	// The claim shards come first, so that one transaction creates all of them.
	for partitions := range slices.Chunk(created, max(maxBatchSize, c.ClaimShards)) {
		if _, err := c.leadership.CreatePartitions(ctx, partitions...); err != nil {
			return 0, err
		}
	}
	if len(created)+len(drained) > 0 {
		c.Logger.Info("changing the partitions", "created_count", len(created), "drained_count", len(drained))
	}
	return time.Second, c.updatePartitions(ctx, drained)
}

// planPlacement returns the partitions to create, and those that must start to drain. A replacement is active before the
// partition that it replaces is sealed. Without isSettled, no partition is replaced to improve the spread over zones or nodes.
func planPlacement(view *clusterview.View, initialClaimShards int, isSettled bool, isStalled func(partition uint32) bool) (created, drained []clusterview.Partition) {
	selector := newMemberSelector(view)
	if !selector.canPlace() {
		return nil, nil
	}
	// pendingCounts has the partitions of each kind that will remain, but are not active yet.
	pendingCounts := map[clusterview.PartitionKind]int{}
	createPartition := func(kind clusterview.PartitionKind, claimShard int) {
		pendingCounts[kind]++
		created = append(created, clusterview.Partition{
			Kind: kind, ClaimShard: claimShard, State: clusterview.PartitionCreating, Members: selector.selectMembers(), ExcludedMember: selector.excludedName,
		})
	}

	var shared, free, obsolete []clusterview.Partition
	overflowCount, isDraining := 0, false
	// isShardPlaced records for each claim shard whether its newest partition remains.
	isShardPlaced := map[int]bool{}
	for _, partition := range view.Partitions {
		isClaims := partition.Kind == clusterview.PartitionClaims
		isObsolete := selector.isObsolete(partition, isSettled, isStalled(partition.ID))
		if isClaims {
			isShardPlaced[partition.ClaimShard] = !isObsolete && partition.State != clusterview.PartitionDraining
		}
		if partition.State == clusterview.PartitionDraining {
			isDraining = isDraining || !isClaims
			continue
		}
		if isObsolete {
			if !isClaims && partition.State == clusterview.PartitionActive {
				obsolete = append(obsolete, partition)
			}
			continue
		}
		selector.countMembers(partition.Members)
		if partition.State == clusterview.PartitionCreating {
			pendingCounts[partition.Kind]++
		}
		switch {
		case isClaims:
		case partition.Kind == clusterview.PartitionShared:
			shared = append(shared, partition)
		default:
			overflowCount++
			if partition.ReservedFor.IsZero() {
				free = append(free, partition)
			}
		}
	}

	for shard := range cmp.Or(len(isShardPlaced), initialClaimShards) {
		if !isShardPlaced[shard] {
			createPartition(clusterview.PartitionClaims, shard)
		}
	}
	// A writer that is down keeps its share, so that a crash does not reshape the queue.
	writerCount := len(slices.DeleteFunc(view.ListNodes(writerclient.Role), func(n clusterview.Node) bool { return n.IsDraining }))
	sharedTarget := max(minSharedCount, sharedPerWriter*writerCount, len(selector.nodes))
	freeTarget := max(minFreeOverflowCount, writerCount/2)
	for range sharedTarget - len(shared) {
		createPartition(clusterview.PartitionShared, 0)
	}
	for range min(freeTarget-len(free), maxOverflowRatio*freeTarget-overflowCount) {
		createPartition(clusterview.PartitionOverflow, 0)
	}

	drained = listSupersededClaimPartitions(view)
	// Each pending partition delays the drain of one other, so one that never becomes active does not block the rest.
	delayedCounts := map[clusterview.PartitionKind]int{}
	for _, partition := range obsolete {
		if delayedCounts[partition.Kind]++; delayedCounts[partition.Kind] > pendingCounts[partition.Kind] {
			drained = append(drained, partition)
		}
	}
	if len(pendingCounts) == 0 {
		if len(shared) > 2*sharedTarget {
			drained = append(drained, shared[sharedTarget:]...)
		}
		if len(free) > 3*freeTarget {
			drained = append(drained, free[2*freeTarget:]...)
		}
		if len(drained) == 0 && !isDraining && isSettled {
			drained = selector.selectForRebalance(append(free, shared...))
		}
	}
	for index := range drained {
		drained[index].State = clusterview.PartitionDraining
	}
	return created, drained
}

func countMatchingMembers(view *clusterview.View, partition clusterview.Partition, isMatch func(clusterview.Node) bool) (count int) {
	for _, name := range partition.Members {
		if member, exists := view.GetNode(name); exists && isMatch(member) {
			count++
		}
	}
	return count
}

func hasMember(view *clusterview.View, partition clusterview.Partition, isMatch func(clusterview.Node) bool) bool {
	return countMatchingMembers(view, partition, isMatch) > 0
}

// hasDownFounder reports whether isDown holds for a member without which the partition does not start.
func hasDownFounder(view *clusterview.View, partition clusterview.Partition, isDown func(clusterview.Node) bool) bool {
	return hasMember(view, partition, func(n clusterview.Node) bool { return n.Name != partition.ExcludedMember && isDown(n) })
}

func isNodeDown(n clusterview.Node) bool { return !n.IsLive }

func hasDrainingMember(view *clusterview.View, partition clusterview.Partition) bool {
	return hasMember(view, partition, func(n clusterview.Node) bool { return n.IsDraining })
}

func hasDownMember(view *clusterview.View, partition clusterview.Partition) bool {
	return hasMember(view, partition, isNodeDown)
}

func hasDeadMember(view *clusterview.View, partition clusterview.Partition) bool {
	return hasMember(view, partition, clusterview.Node.IsDead)
}
