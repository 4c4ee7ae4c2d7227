package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/queue/wire"
)

// runCongestedTicks queues all bulk messages for tickCount ticks, as behind a large one whose bytes keep arriving. It then
// delivers them, and returns how many had payloads.
func runCongestedTicks(t *testing.T, s *simulator, tickCount int, beforeTick func(tick int)) (payloadMessageCount int) {
	queued := map[*simulatedNode][]outgoingMessage{}
	for _, n := range s.nodes {
		n.dropsMessage = func(m outgoingMessage) bool {
			if m.message.IsBulk() {
				queued[n] = append(queued[n], m)
			}
			if hasPayload(m.message.Entries) {
				payloadMessageCount++
			}
			return m.message.IsBulk()
		}
	}
	for tick := range tickCount {
		beforeTick(tick)
		s.runTicks(1)
		for _, n := range s.nodes {
			for _, p := range n.node.peerList {
				n.node.ReportBulkProgress(p.name)
			}
			require.NoError(t, n.node.CheckHealth())
		}
	}
	for _, n := range s.nodes {
		n.dropsMessage, n.outbox = nil, append(queued[n], n.outbox...)
	}
	return payloadMessageCount
}

func TestCongestedLinksCauseNoAbdicationAndNoRetransmission(t *testing.T) {
	s, model := startScenario(t, Config{})
	leader := s.nodes[0]
	g := leader.node.groups[0]
	code, expectedTerm := model.appendSizedRecord(leader, 1000), g.term+1
	payloadMessageCount := runCongestedTicks(t, s, 3*commitTimeoutTicks, func(tick int) {
		switch tick {
		case 5:
			g.restartElection() // A new leader repeats its first append at every heartbeat.
		case 10:
			model.appendSizedRecord(leader, 1000)
		}
	})
	require.Equal(t, expectedTerm, g.term)
	require.Equal(t, 4, payloadMessageCount, "two records to two followers")
	s.runTicks(10)
	require.Equal(t, wire.CodeOK, *code)
	checkConvergence(s)
}

func TestBulkSilenceAfterCongestionIsAFaultOnlyIfItPersists(t *testing.T) {
	s, _ := startScenario(t, Config{})
	runCongestedTicks(t, s, 2*congestionTicks, func(int) {})
	s.nodes[0].dropsMessage = func(m outgoingMessage) bool { return m.message.IsBulk() }
	s.runTicks(2 * bulkTimeoutTicks)
	require.NoError(t, s.nodes[0].node.CheckHealth())
	s.runTicks(congestedTimeoutFactor * bulkTimeoutTicks)
	require.ErrorContains(t, s.nodes[0].node.CheckHealth(), "MTU")
}
