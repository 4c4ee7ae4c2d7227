package partitions

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
)

func TestSpreadWaitsOnlyWhileMoreNodesAreExpected(t *testing.T) {
	var m model
	var tracker nodeTracker
	now := time.Now()
	isSettledAfter := func(delay time.Duration) bool {
		now = now.Add(delay)
		return tracker.observeView(clusterview.NewView(m.ViewContents), now)
	}
	m.addNodes(queueRole, 6)
	require.False(t, isSettledAfter(0))
	require.True(t, isSettledAfter(spreadDelay))

	m.Nodes[0].IsLive, m.Nodes[1].IsLive, m.Nodes[2].IsLive = false, false, false
	require.False(t, isSettledAfter(0))
	m.Nodes[0].IsLive = true
	require.False(t, isSettledAfter(time.Minute), "two more nodes may return")
	require.True(t, isSettledAfter(spreadDelay))
	m.Nodes[1].IsLive = true
	require.False(t, isSettledAfter(0), "one more node may return")
	m.Nodes[2].IsLive = true
	require.True(t, isSettledAfter(0), "every node has returned")

	m.addNodes(queueRole, 1)
	require.False(t, isSettledAfter(0), "more new nodes may follow")
	require.True(t, isSettledAfter(spreadDelay))
}
