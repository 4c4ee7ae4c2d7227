package routing

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestShortPausesDoNotDegradeAWorker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pauseDuration, probesPerPause = 100 * time.Millisecond, 30
		nodes := createNodes(4)
		var probeCount atomic.Int64
		router := newProbingRouter(nodes, func(_ context.Context, node Node) error {
			if node == nodes[0] && probeCount.Add(1)%probesPerPause == 0 {
				time.Sleep(pauseDuration)
			}
			return nil
		})
		for range 20 * probesPerPause {
			require.True(t, router.IsResponding(nodes[0]))
			sorted, _ := router.SortByHealth(nodes)
			require.Equal(t, nodes[0], sorted[0])
			time.Sleep(minProbeInterval)
		}
	})
}
