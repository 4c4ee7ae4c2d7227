package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/queue/wire"
)

// requireAppends fails unless appendCount more records are acknowledged, at one attempt per tick.
func requireAppends(t *testing.T, model *partitionModel, appendCount, timeoutTicks int) {
	t.Helper()
	expectedEnd := model.acknowledgedEnd + uint64(appendCount)
	require.True(t, model.simulator.runUntil(timeoutTicks, func() bool {
		model.drain(expectedEnd)
		return model.acknowledgedEnd >= expectedEnd
	}), "%d records were not acknowledged in %d ticks", appendCount, timeoutTicks)
}

// appendSizedRecord returns the address at which the reply's code will be stored.
func (m *partitionModel) appendSizedRecord(n *simulatedNode, sizeBytes int) *wire.Code {
	payload, code := m.generatePayload(sizeBytes), new(wire.CodeOutcomeUnknown)
	m.sendRequest(n, wire.Request{Operation: wire.OperationAppend, Payload: payload}, func(reply *wire.Reply) {
		m.recordOutcome(payload, reply)
		*code = reply.Code
	})
	return code
}

func TestOnlyFullMemberGivesUpItsLeadership(t *testing.T) {
	s, model := startScenario(t, Config{})
	full := s.nodes[0]
	full.disk.IsFull = true
	for !full.node.IsWALFull() {
		model.appendSizedRecord(full, 1000)
		s.runTicks(1)
	}
	s.runTicks(2 * fullTimeoutTicks)
	term := full.node.groups[0].term
	s.runTicks(200)
	require.Equal(t, term, full.node.groups[0].term)
	code := model.appendSizedRecord(model.pickLeader(), 10)
	s.runTicks(5)
	require.Equal(t, wire.CodeOK, *code)
	require.ErrorContains(t, full.node.CheckHealth(), "no space")
	require.NoError(t, s.nodes[1].node.CheckHealth())

	full.disk.IsFull = false
	checkConvergence(s)
	require.NoError(t, full.node.CheckHealth())
}

func TestNodeWithoutBulkMessagesGivesUpItsLeadership(t *testing.T) {
	for _, isOutgoing := range []bool{true, false} {
		s, model := startScenario(t, Config{})
		faulty := s.nodes[0]
		for _, n := range s.nodes {
			n.dropsMessage = func(m outgoingMessage) bool {
				return m.message.IsBulk() && (isOutgoing && n == faulty || !isOutgoing && m.to == faulty.name)
			}
		}
		model.appendRecord(faulty)
		s.runTicks(bulkTimeoutTicks + 2*faultCommitTimeoutTicks)
		require.NotSame(t, faulty, model.pickLeader())
		term := faulty.node.groups[0].term
		requireAppends(t, model, 200, 220)
		require.Equal(t, term, faulty.node.groups[0].term)
		require.ErrorContains(t, faulty.node.CheckHealth(), "MTU")
		require.NoError(t, s.nodes[1].node.CheckHealth())

		for _, n := range s.nodes {
			n.dropsMessage = nil
		}
		checkConvergence(s)
		require.NoError(t, faulty.node.CheckHealth())
	}
}

func TestLeaderThatCommitsNothingAbdicatesWithoutAKnownFault(t *testing.T) {
	s, model := startScenario(t, Config{})
	s.nodes[0].dropsMessage = func(m outgoingMessage) bool { return len(m.message.Entries) > 0 }
	requireAppends(t, model, 1, 2*commitTimeoutTicks)
}

func TestSlowNetworkAndDisksChangeNoLeaderAndNoHealth(t *testing.T) {
	s, model := startScenario(t, Config{})
	s.maxDelaySteps = 4 * stepsPerTick
	term := s.nodes[0].node.groups[0].term
	for tick := range 900 {
		for _, n := range s.nodes {
			n.isDiskStalled = tick%30 != 0 // A sync takes 3 s.
			require.NoError(t, n.node.CheckHealth())
		}
		model.appendSizedRecord(s.nodes[0], 10)
		s.runTicks(1)
	}
	require.Equal(t, term, s.nodes[0].node.groups[0].term)
	require.Greater(t, model.acknowledgedEnd, uint64(800))
}

// Raft is told that entries are stored before their sync, which must not count toward a majority.
func TestAppendIsAcknowledgedOnlyAfterTwoSyncs(t *testing.T) {
	for syncingNode := range 3 {
		s, model := startScenario(t, Config{})
		for index, n := range s.nodes {
			n.isDiskStalled = index != syncingNode
		}
		code := model.appendSizedRecord(s.nodes[0], 10)
		s.runTicks(50)
		require.Equal(t, wire.CodeOutcomeUnknown, *code)
		for _, n := range s.nodes {
			require.EqualValues(t, 1, n.node.groups[0].records.getEndOffset())
		}
		s.nodes[(syncingNode+1)%3].isDiskStalled = false
		s.runTicks(5)
		require.Equal(t, wire.CodeOK, *code)
	}
}

func TestVoteCountsOnlyAfterItsSync(t *testing.T) {
	for _, stalledNode := range []int{1, 2} {
		s, _ := startScenario(t, Config{})
		hasLeader := func() bool { return s.nodes[1].node.groups[0].isLeader() || s.nodes[2].node.groups[0].isLeader() }
		s.nodes[stalledNode].isDiskStalled = true
		s.nodes[0].crash(true)
		require.False(t, s.runUntil(200, hasLeader))
		s.nodes[stalledNode].isDiskStalled = false
		require.True(t, s.runUntil(200, hasLeader))
	}
}

func TestReplicaIsRejoiningUntilItsCopyIsSynced(t *testing.T) {
	s, _ := startScenario(t, Config{})
	n := s.nodes[2]
	n.restartWithEmptyDisk()
	for !n.node.groups[0].isVoter() {
		n.isDiskStalled = n.node.groups[0].log.getLastIndex() > 0
		s.runStep()
	}
	n.isDiskStalled = true
	s.runTicks(20)
	require.Equal(t, 1, n.node.GetStatistics().RejoiningCount)
	n.isDiskStalled = false
	s.runTicks(5)
	require.Zero(t, n.node.GetStatistics().RejoiningCount)
}
