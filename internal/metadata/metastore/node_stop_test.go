package metastore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/platform/node"
)

func TestStoppedNodeKeepsItsDrainMark(t *testing.T) {
	ctx, client := startTestClient(t)
	watcher := client.WatchView("")
	waitForView := func(condition func(*clusterview.View) bool) {
		t.Helper()
		_, err := watcher.Refresh(ctx)
		require.NoError(t, err)
		_, err = watcher.WaitUntil(ctx, condition)
		require.NoError(t, err)
	}
	writer := &node.Node{Name: "writer-0", Role: "writer", URL: "http://writer-0"}
	for _, isDraining := range []bool{false, true} {
		registration := client.Register(writer)
		isLive := func(view *clusterview.View) bool {
			return len(view.Nodes) == 1 && view.Nodes[0].IsLive && !view.Nodes[0].IsStopped && view.Nodes[0].IsDraining == isDraining
		}
		waitForView(isLive)
		require.NoError(t, client.MarkNodeStopped(ctx, &node.Node{Name: writer.Name, URL: "http://replaced"}))
		waitForView(isLive)

		require.NoError(t, client.SetNodeDraining(ctx, writer.Name, true))
		require.NoError(t, client.MarkNodeStopped(ctx, writer))
		registration.Close()
		require.NoError(t, client.SetNodeDraining(ctx, writer.Name, !isDraining))
		waitForView(func(view *clusterview.View) bool { return view.Nodes[0].IsStopped && !view.Nodes[0].IsLive })
	}
	require.NoError(t, client.RemoveNode(ctx, writer.Name))
}
