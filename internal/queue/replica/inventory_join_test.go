package replica

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNewPartitionSurvivesALostDiskOnceNoMemberIsUnjoined(t *testing.T) {
	isUnjoined := func(n *simulatedNode) bool {
		replicas := n.node.ListReplicas()
		return len(replicas) == 0 || replicas[0].IsUnjoined
	}
	for seed := range uint64(20) {
		s := newSimulator(seed, 3, 1, Config{})
		s.maxDelaySteps = 4
		for step := 0; slices.ContainsFunc(s.nodes, isUnjoined); step++ {
			require.Less(t, step, 200*stepsPerTick, "seed %d", seed)
			s.runStep()
		}
		for _, n := range s.nodes {
			n.crash(true)
		}
		model := s.partitions[0]
		model.partition.Initialized = true
		for _, n := range s.nodes {
			n.start()
		}
		s.nodes[0].restartWithEmptyDisk()
		require.True(t, s.runUntil(200, func() bool { return model.pickLeader() != nil }), "seed %d", seed)
	}
}
