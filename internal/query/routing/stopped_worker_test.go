package routing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStoppedWorkersLeaveTheShardAtOnce(t *testing.T) {
	nodes := createNodes(12)
	original := newTestRouter(nodes).SelectShard(owner, 2*MinShardSize)
	for index := range nodes {
		for _, stopped := range original[:MinShardSize] {
			if node := &nodes[index]; node.Name == stopped.Name {
				node.IsLive, node.IsStopped, node.DownSince = false, true, time.Now()
			}
		}
	}
	require.Equal(t, original[MinShardSize:], newTestRouter(nodes).SelectShard(owner, MinShardSize))
}
