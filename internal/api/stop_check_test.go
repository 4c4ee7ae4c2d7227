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

func TestCheckStopCountsOnlyObjectStoresWithSpace(t *testing.T) {
	status := ClusterStatus{ObjectCopies: 2, ObjectStores: []string{"a", "b", "c"}, FullObjectStores: []string{"a"}}
	checkStore := func(name string) error { return status.CheckStop(NodeStatus{Name: name, Role: "object-store"}) }
	require.NoError(t, checkStore("a"))
	require.ErrorContains(t, checkStore("b"), `["a"] are full`)
	status.ObjectStores = append(status.ObjectStores, "d")
	require.NoError(t, checkStore("b"))
	status.ObjectStoreZones = map[string]string{"a": "east", "b": "east", "c": "west", "d": "west"}
	require.ErrorContains(t, checkStore("b"), "two zones")
}
