package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyNodeWithSlowEgressYieldsTemporarily(t *testing.T) {
	s, model := startScenario(t, Config{})
	slowNode := s.nodes[0]
	g := slowNode.node.groups[0]
	slowNode.dropsMessage = func(m outgoingMessage) bool { return m.message.IsBulk() }
	model.appendSizedRecord(slowNode, 1000)
	for range commitTimeoutTicks {
		s.runTicks(1)
		for _, n := range s.nodes[1:] {
			n.node.ReportBulkProgress(slowNode.node.config.Name)
		}
	}
	require.Contains(t, g.listOthers(), g.leader)
	require.NoError(t, slowNode.node.CheckHealth())
	slowNode.dropsMessage = nil
	s.runTicks(slowEgressYieldTicks / 2)
	require.Contains(t, g.listOthers(), g.leader, "an idle link does not end the yield")
	s.runTicks(slowEgressYieldTicks)
	require.Equal(t, g.self, g.leader)
	checkConvergence(s)
}
