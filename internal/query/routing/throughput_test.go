package routing

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWorkForThroughputStaysOnDegradedWorker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := createNodes(4)
		router := newProbingRouter(nodes, func(ctx context.Context, node Node) error {
			switch node {
			case nodes[0]:
				time.Sleep(2 * overdueMargin)
			case nodes[1]:
				<-ctx.Done()
			}
			return ctx.Err()
		})
		require.False(t, router.IsResponding(nodes[1]))
		for range minSlowProbes {
			require.True(t, router.IsResponding(nodes[0]))
		}
		sorted, count := router.SortByHealth(nodes)
		require.Equal(t, nodes[2:], sorted[:count])
		sorted, count = router.SortByResponse(nodes)
		require.Equal(t, []Node{nodes[0], nodes[2], nodes[3]}, sorted[:count])
		called, err := CallForThroughput(t.Context(), router, nodes, func(_ context.Context, node Node) (Node, error) { return node, nil })
		require.NoError(t, err)
		require.Equal(t, nodes[0], called)
		time.Sleep(2 * probeTimeout)
	})
}
