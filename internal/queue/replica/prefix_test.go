package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/queue/wire"
)

// readPrefix reads partition 0 up to end, one record at a time.
func (n *simulatedNode) readPrefix(end queue.Position) (payloads []string, code wire.Code) {
	for request := (&queue.PrefixRequest{End: end}); request.FromOffset < end.Offset; {
		var records [][]EntryReference
		if records, request.FromOffset, code = n.node.PlanPrefixRead(request); code != wire.CodeOK {
			return nil, code
		}
		for _, entries := range records {
			payload, _ := n.readPayload(nil, entries[0])
			payloads = append(payloads, string(payload))
		}
	}
	return payloads, wire.CodeOK
}

func TestMemberWithoutQuorumServesOnlyThePrefixThatItHas(t *testing.T) {
	s, model := startScenario(t, Config{})
	leader, survivor, lagging := s.nodes[0], s.nodes[1], s.nodes[2]
	sendRequest := func(request wire.Request) (end queue.Position) {
		s.sendRequest(leader, request, func(reply *wire.Reply) { end = reply.Status.End })
		s.runTicks(5)
		return end
	}
	first := sendRequest(wire.Request{Operation: wire.OperationStatus})
	sendRequest(wire.Request{Operation: wire.OperationTrim, Position: first})
	second := sendRequest(wire.Request{Operation: wire.OperationAppend, Payload: []byte("second")})
	lagging.crash(true)
	third := sendRequest(wire.Request{Operation: wire.OperationAppend, Payload: []byte("third")})
	require.EqualValues(t, 3, third.Offset)
	leader.crash(true)
	survivor.crash(true)
	survivor.start()
	lagging.start()
	s.runTicks(100)
	require.Nil(t, model.pickLeader())

	for _, test := range []struct {
		node     *simulatedNode
		end      queue.Position
		expected []string
		code     wire.Code
	}{
		{survivor, third, []string{"second", "third"}, wire.CodeOK},
		{survivor, second, []string{"second"}, wire.CodeOK},
		{survivor, first, nil, wire.CodeOK},
		{survivor, queue.Position{Offset: third.Offset, Checksum: second.Checksum}, nil, wire.CodeDiverged},
		{lagging, second, []string{"second"}, wire.CodeOK},
		{lagging, third, nil, wire.CodePastEnd},
	} {
		payloads, code := test.node.readPrefix(test.end)
		require.Equal(t, test.code, code, "%+v", test.end)
		require.Equal(t, test.expected, payloads, "%+v", test.end)
	}
	survivor.restartWithEmptyDisk()
	_, code := survivor.readPrefix(second)
	require.NotEqual(t, wire.CodeOK, code)
}
