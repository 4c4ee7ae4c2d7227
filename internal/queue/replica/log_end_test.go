package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/queue/wire"
)

func TestMembersWithoutQuorumReportTheirLogEnds(t *testing.T) {
	s, model := startScenario(t, Config{})
	leader, survivor, lagging := s.nodes[0], s.nodes[1], s.nodes[2]
	lagging.crash(true)
	model.appendRecord(leader)
	s.runTicks(5)
	leader.crash(true)
	survivor.crash(true)
	survivor.start()
	lagging.start()
	newer, code := survivor.node.GetLogEnd(0)
	require.Equal(t, wire.CodeOK, code)
	require.EqualValues(t, 2, newer.Offset)
	older, code := lagging.node.GetLogEnd(0)
	require.Equal(t, wire.CodeOK, code)
	require.Positive(t, newer.Compare(older))

	lagging.restartWithEmptyDisk()
	_, code = lagging.node.GetLogEnd(0)
	require.Equal(t, wire.CodeUnavailable, code)
}
