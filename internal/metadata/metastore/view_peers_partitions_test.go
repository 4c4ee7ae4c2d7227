package metastore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/node/nodetest"
)

func TestPeerCopyReplacesPartitionsAndQueueNodes(t *testing.T) {
	worker := Node{Name: "worker", Role: "query-worker", IsLive: true}
	current := NewView(ViewContents{
		Revision: 20, NextPartitionID: 3, Partitions: []Partition{{ID: 2, Kind: PartitionShared, State: PartitionActive}},
		Nodes: []Node{{Name: "gateway", Role: "gateway", IsLive: true}, {Name: "queue-new", Role: queueRole, IsLive: true}, {Name: worker.Name, Role: worker.Role}},
	})
	current.TenantsRevision = 1
	var source, lagging Watcher
	source.view.Store(current)
	lagging.view.Store(NewView(ViewContents{
		Revision: 10, NextPartitionID: 2, Partitions: []Partition{{ID: 1}}, Nodes: []Node{{Name: "queue-old", Role: queueRole}, worker},
	}))
	sourceNode := nodetest.Start(t, queueRole, "queue-new")
	source.ServePeers(sourceNode)
	peers := lagging.ServePeers(nodetest.Start(t, "gateway", "lagging"))
	copyView := func() *View {
		require.True(t, peers.copyFromNewest(t.Context(), []Node{{Role: queueRole, URL: sourceNode.URL}}, callTimeout))
		return lagging.GetView()
	}

	copied := copyView()
	require.Equal(t, current.Partitions, copied.Partitions)
	require.True(t, copied.IsPartitionDeleted(1))
	require.Equal(t, []Node{current.Nodes[0], current.Nodes[1], worker}, copied.Nodes, "a worker that is also cut off stays usable")

	reloaded := current.GetContents()
	reloaded.Revision++
	source.view.Store(NewView(reloaded))
	require.Same(t, copied, copyView(), "equal contents must not cause a reload")
}
