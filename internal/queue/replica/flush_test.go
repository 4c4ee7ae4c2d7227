package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/queue/wire"
)

func TestFlushCoversAnAppendThatCommitsLater(t *testing.T) {
	s, _ := startScenario(t, Config{})
	leader, endOffsets := s.nodes[0], map[wire.Operation]uint64{}
	for _, n := range s.nodes {
		n.isDiskStalled = true
	}
	s.sendRequest(leader, wire.Request{Operation: wire.OperationAppend, Payload: []byte("first copy")}, func(*wire.Reply) {})
	lastIndex := leader.node.groups[0].log.getLastIndex()
	for _, operation := range []wire.Operation{wire.OperationStatus, wire.OperationFlush} {
		s.sendRequest(leader, wire.Request{Operation: operation}, func(reply *wire.Reply) {
			require.Equal(t, wire.CodeOK, reply.Code)
			endOffsets[operation] = reply.Status.End.Offset
		})
	}
	s.runTicks(3)
	require.Equal(t, map[wire.Operation]uint64{wire.OperationStatus: 1}, endOffsets)

	for _, n := range s.nodes {
		n.isDiskStalled = false
	}
	s.runTicks(5)
	require.EqualValues(t, 2, endOffsets[wire.OperationFlush])
	require.Equal(t, lastIndex, leader.node.groups[0].log.getLastIndex(), "a flush adds no entry")
}
