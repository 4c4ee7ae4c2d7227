package metastore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/etcdclient"
	"github.com/zorvane/zorvane/internal/platform/node/nodetest"
)

func TestPeerCopyReplacesPartitionsAndQueueNodes(t *testing.T) {
	worker := clusterview.Node{Name: "worker", Role: "query-worker", IsLive: true}
	current := clusterview.NewView(clusterview.ViewContents{
		Revision: 20, NextPartitionID: 3, Partitions: []clusterview.Partition{{ID: 2, Kind: clusterview.PartitionShared, State: clusterview.PartitionActive}},
		Nodes: []clusterview.Node{{Name: "gateway", Role: "gateway", IsLive: true}, {Name: "queue-new", Role: clusterview.QueueRole, IsLive: true}, {Name: worker.Name, Role: worker.Role}},
	})
	current.TenantsRevision = 1
	var source, lagging Watcher
	source.view.Store(current)
	lagging.view.Store(clusterview.NewView(clusterview.ViewContents{
		Revision: 10, NextPartitionID: 2, Partitions: []clusterview.Partition{{ID: 1}}, Nodes: []clusterview.Node{{Name: "queue-old", Role: clusterview.QueueRole}, worker},
	}))
	sourceNode := nodetest.Start(t, clusterview.QueueRole, "queue-new")
	source.ServePeers(sourceNode)
	peers := lagging.ServePeers(nodetest.Start(t, "gateway", "lagging"))
	copyView := func() *clusterview.View {
		require.True(t, peers.copyFromNewest(t.Context(), []clusterview.Node{{Role: clusterview.QueueRole, URL: sourceNode.URL}}, etcdclient.CallTimeout))
		return lagging.GetView()
	}

	copied := copyView()
	require.Equal(t, current.Partitions, copied.Partitions)
	require.True(t, copied.IsPartitionDeleted(1))
	require.Equal(t, []clusterview.Node{current.Nodes[0], current.Nodes[1], worker}, copied.Nodes, "a worker that is also cut off stays usable")

	reloaded := current.GetContents()
	reloaded.Revision++
	source.view.Store(clusterview.NewView(reloaded))
	require.Same(t, copied, copyView(), "equal contents must not cause a reload")
}
