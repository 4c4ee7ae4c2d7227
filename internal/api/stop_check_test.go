package api

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCheckStopPermitsAFullQueueNodeBesideFullMembers(t *testing.T) {
	ready, full := NodeStatus{Ready: true}, NodeStatus{Reason: "data WAL: " + ErrQueueNodeFull.Error()}
	rejoining := NodeStatus{Reason: "the node does not vote yet in 1 of its partitions"}
	checkFirstNode := func(nodes ...NodeStatus) error {
		members := []string{"queue-0", "queue-1", "queue-2"}
		for index, name := range members {
			nodes[index].Name, nodes[index].Role = name, "queue"
		}
		return ClusterStatus{Nodes: nodes, Partitions: []PartitionStatus{{Members: members}}}.CheckStop(nodes[0])
	}
	require.NoError(t, checkFirstNode(full, full, full))
	require.NoError(t, checkFirstNode(full, full, ready))
	require.ErrorContains(t, checkFirstNode(ready, full, ready), "queue-1 is not ready")
	require.ErrorContains(t, checkFirstNode(full, full, rejoining), "queue-2 is not ready")
}
