package partitions

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/metastore"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/retry"
)

const (
	queueRole   = "queue"
	writerRole  = "writer"
	gatewayRole = "gateway"

	sharedPerWriter      = 2
	minSharedCount       = 6
	minFreeOverflowCount = 6
	// maxOverflowRatio bounds all overflow partitions as a multiple of the free pool.
	maxOverflowRatio = 8
	// maxMembershipSpread is how many more partitions one queue node may hold than another.
	maxMembershipSpread = 3
)

func listAvailableNodes(view *metastore.View, role string) []metastore.Node {
	return slices.DeleteFunc(view.ListNodes(role), func(n metastore.Node) bool { return !n.IsAvailable() })
}

func (c *controller) placePartitions(ctx context.Context, view *metastore.View) (time.Duration, error) {
	if len(view.Partitions) == 0 {
		if !retry.Sleep(ctx, settleDelay) || c.Views.GetView().NodesRevision != view.NodesRevision {
			return 0, nil
		}
	}
	created, drained := planPlacement(view, c.ClaimShards)
	// The claim shards come first, so that one transaction creates all of them.
	for partitions := range slices.Chunk(created, max(maxBatchSize, c.ClaimShards)) {
		if _, err := c.leadership.CreatePartitions(ctx, partitions...); err != nil {
			return 0, err
		}
	}
	return surveyInterval, c.updatePartitions(ctx, drained)
}

// placement counts the partitions that will remain on each available queue node.
type placement struct {
	nodeNames    []string
	memberCounts map[string]int
	leaderCounts map[string]int
	created      []metastore.Partition
}

func (p *placement) count(partition metastore.Partition) {
	p.leaderCounts[partition.Members[0]]++
	for _, name := range partition.Members {
		p.memberCounts[name]++
	}
}

// create places a partition on the three nodes that hold the fewest.
func (p *placement) create(kind metastore.PartitionKind, claimShard int) {
	slices.SortStableFunc(p.nodeNames, func(a, b string) int {
		return cmp.Or(cmp.Compare(p.memberCounts[a], p.memberCounts[b]), cmp.Compare(p.leaderCounts[a], p.leaderCounts[b]))
	})
	partition := metastore.Partition{Kind: kind, ClaimShard: claimShard, State: metastore.PartitionCreating, Members: [queue.ReplicaCount]string(p.nodeNames)}
	slices.SortStableFunc(partition.Members[:], func(a, b string) int { return cmp.Compare(p.leaderCounts[a], p.leaderCounts[b]) })
	p.count(partition)
	p.created = append(p.created, partition)
}

// planPlacement returns the partitions to create, and those that must start to
// drain. Nothing drains while a partition is being created, so a replacement is
// active before the partition that it replaces is sealed.
func planPlacement(view *metastore.View, initialClaimShards int) (created, drained []metastore.Partition) {
	p := placement{memberCounts: map[string]int{}, leaderCounts: map[string]int{}}
	for _, n := range listAvailableNodes(view, queueRole) {
		p.nodeNames = append(p.nodeNames, n.Name)
	}
	if len(p.nodeNames) < queue.ReplicaCount {
		return nil, nil
	}

	var shared, free, obsolete []metastore.Partition
	claimShardCount, overflowCount := 0, 0
	isCreating, isDraining := false, false
	for _, partition := range view.Partitions {
		isClaims := partition.Kind == metastore.PartitionClaims
		if isClaims {
			claimShardCount = max(claimShardCount, partition.ClaimShard+1)
		}
		isCreating = isCreating || partition.State == metastore.PartitionCreating
		if partition.State == metastore.PartitionDraining {
			isDraining = isDraining || !isClaims
			continue
		}
		if hasDrainingMember(view, partition) {
			obsolete = append(obsolete, partition)
			continue
		}
		p.count(partition)
		switch {
		case isClaims:
		case partition.Kind == metastore.PartitionShared:
			shared = append(shared, partition)
		default:
			overflowCount++
			if partition.ReservedFor.IsZero() {
				free = append(free, partition)
			}
		}
	}
	superseded, hasClaimPartition := inspectClaimPartitions(view)

	for shard := range cmp.Or(claimShardCount, initialClaimShards) {
		if !hasClaimPartition[shard] {
			p.create(metastore.PartitionClaims, shard)
		}
	}
	// A writer that is down keeps its share, so that a crash does not reshape the queue.
	writerCount := len(slices.DeleteFunc(view.ListNodes(writerRole), func(n metastore.Node) bool { return n.IsDraining }))
	sharedTarget := max(minSharedCount, sharedPerWriter*writerCount, len(p.nodeNames))
	freeTarget := max(minFreeOverflowCount, writerCount/2)
	for range sharedTarget - len(shared) {
		p.create(metastore.PartitionShared, 0)
	}
	for range min(freeTarget-len(free), maxOverflowRatio*freeTarget-overflowCount) {
		p.create(metastore.PartitionOverflow, 0)
	}
	if isCreating || len(p.created) > 0 {
		return p.created, nil
	}

	drained = slices.Concat(obsolete, superseded)
	if len(shared) > 2*sharedTarget {
		drained = append(drained, shared[sharedTarget:]...)
	}
	if len(free) > 3*freeTarget {
		drained = append(drained, free[2*freeTarget:]...)
	}
	if len(drained) == 0 && !isDraining {
		drained = p.selectForRebalance(append(free, shared...))
	}
	for index := range drained {
		drained[index].State = metastore.PartitionDraining
	}
	return nil, drained
}

func hasDrainingMember(view *metastore.View, partition metastore.Partition) bool {
	return slices.ContainsFunc(partition.Members[:], func(name string) bool {
		member, _ := view.GetNode(name)
		return member.IsDraining
	})
}

// inspectClaimPartitions reports for each shard whether its newest partition
// can stay. It also returns the older ones that a cancelled node drain left active.
func inspectClaimPartitions(view *metastore.View) (superseded []metastore.Partition, hasClaimPartition map[int]bool) {
	hasClaimPartition = map[int]bool{}
	for _, partition := range slices.Backward(view.Partitions) {
		if partition.Kind != metastore.PartitionClaims {
			continue
		}
		isRetained := partition.State != metastore.PartitionDraining && !hasDrainingMember(view, partition)
		if _, hasSuccessor := hasClaimPartition[partition.ClaimShard]; !hasSuccessor {
			hasClaimPartition[partition.ClaimShard] = isRetained
		} else if isRetained {
			superseded = append(superseded, partition)
		}
	}
	return superseded, hasClaimPartition
}

// selectForRebalance returns at most one candidate that is on the fullest node
// and not on the emptiest. Its replacement is placed on the emptiest nodes.
func (p *placement) selectForRebalance(candidates []metastore.Partition) []metastore.Partition {
	compareCounts := func(a, b string) int { return cmp.Compare(p.memberCounts[a], p.memberCounts[b]) }
	fullest, emptiest := slices.MaxFunc(p.nodeNames, compareCounts), slices.MinFunc(p.nodeNames, compareCounts)
	if p.memberCounts[fullest]-p.memberCounts[emptiest] <= maxMembershipSpread {
		return nil
	}
	for _, partition := range candidates {
		if slices.Contains(partition.Members[:], fullest) && !slices.Contains(partition.Members[:], emptiest) {
			return []metastore.Partition{partition}
		}
	}
	return nil
}
