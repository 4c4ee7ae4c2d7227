package partitions

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/queue"
)

const (
	// joinTimeout bounds the wait for a live member, which only this controller may be unable to reach. It outlasts a crashed node's lease.
	joinTimeout         = 2 * metastore.SessionTTL
	listReplicasTimeout = time.Second
)

// planActivation divides the new partitions that have a leader. One is omitted while a member has not joined it: after the loss of
// one other disk, the rejoin check could not tell that member from a second lost disk, and would halt the partition.
func (c *controller) planActivation(ctx context.Context, view *clusterview.View, started []clusterview.Partition) (activated, discarded []clusterview.Partition) {
	joinedNames, previousTimes := c.listJoinedMembers(ctx, started), c.joinStartTimes
	c.joinStartTimes = map[uint32]time.Time{}
	for _, partition := range started {
		startTime, isKnown := previousTimes[partition.ID]
		if !isKnown || hasDownFounder(view, partition, isNodeDown) {
			startTime = time.Now()
		}
		isJoined := !slices.ContainsFunc(partition.Members[:], func(name string) bool {
			return name != partition.ExcludedMember && !slices.Contains(joinedNames[partition.ID], name)
		})
		switch {
		case !isJoined && isDiscardable(view, partition):
			discarded = append(discarded, partition)
		case isJoined || isOlderThanRestore(view, partition) || hasDownFounder(view, partition, clusterview.Node.IsDead) || time.Since(startTime) >= joinTimeout:
			partition.State = clusterview.PartitionActive
			activated = append(activated, partition)
		default:
			c.joinStartTimes[partition.ID] = startTime
		}
	}
	return activated, discarded
}

// listJoinedMembers asks each member of partitions once. One that does not answer is not listed.
func (c *controller) listJoinedMembers(ctx context.Context, partitions []clusterview.Partition) map[uint32][]string {
	ctx, cancel := context.WithTimeout(ctx, listReplicasTimeout)
	defer cancel()
	var names []string
	for _, partition := range partitions {
		names = append(names, partition.Members[:]...)
	}
	slices.Sort(names)
	var mutex sync.Mutex // guards joinedNames
	joinedNames := map[uint32][]string{}
	var group sync.WaitGroup
	for _, name := range slices.Compact(names) {
		group.Go(func() {
			replicas, err := bindProcedure(c, queue.ListReplicas)(ctx, name, &struct{}{})
			if err != nil {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			for _, replica := range *replicas {
				if !replica.IsUnjoined {
					joinedNames[replica.Partition.ID] = append(joinedNames[replica.Partition.ID], name)
				}
			}
		})
	}
	group.Wait()
	return joinedNames
}
