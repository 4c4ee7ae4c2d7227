package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/api"
)

func TestExhaustedMembersRejoinOneAtATimeWithAHigherBudget(t *testing.T) {
	s, model := startScenario(t, Config{})
	restartFollowers := func(logFileCount int64) {
		s.walOptions.MaxBytes = logFileCount * s.walOptions.LogFileBytes
		for _, follower := range s.nodes[1:] {
			follower.crash(false)
			follower.start()
			require.True(t, s.runUntil(200, follower.isRecovered))
		}
		s.runTicks(30)
	}
	restartFollowers(8)
	for range 150 {
		model.appendSizedRecord(s.nodes[0], 1000)
	}
	s.runTicks(50)
	for _, follower := range s.nodes[1:] {
		require.ErrorIs(t, follower.node.CheckHealth(), api.ErrQueueNodeFull)
	}
	restartFollowers(64)
	for _, n := range s.nodes {
		require.NoError(t, n.node.CheckHealth())
	}
	checkConvergence(s)
}
