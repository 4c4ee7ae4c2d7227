package ingestapi

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
)

func TestPartitionsWithoutMostLeasesAreOmittedWhileOthersRemain(t *testing.T) {
	listIDs := func(downNames ...string) (ids []uint32) {
		contents := clusterview.ViewContents{Partitions: []clusterview.Partition{
			{ID: 1, Members: [3]string{"a", "b", "c"}, Kind: clusterview.PartitionShared, State: clusterview.PartitionActive},
			{ID: 2, Members: [3]string{"b", "c", "d"}, Kind: clusterview.PartitionShared, State: clusterview.PartitionActive},
		}}
		for _, name := range []string{"a", "b", "c", "d"} {
			contents.Nodes = append(contents.Nodes, clusterview.Node{Name: name, IsLive: !slices.Contains(downNames, name)})
		}
		for _, partition := range listRoutablePartitions(clusterview.NewView(contents)) {
			ids = append(ids, partition.ID)
		}
		return ids
	}
	require.Equal(t, []uint32{1, 2}, listIDs("a"))
	require.Equal(t, []uint32{2}, listIDs("a", "b"))
	require.Equal(t, []uint32{1, 2}, listIDs("b", "c"))
}
