package replica

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/queue/wire"
)

// pointerModel holds the acknowledged pointers and floors of a partition.
type pointerModel struct {
	payloadEpoch     uint64
	pointers, floors []payloadEpochEnd
}

type payloadEpochEnd struct{ payloadEpoch, endOffset uint64 }

// runPointerStep raises the floor, or appends a pointer whose epoch is around it.
func (m *partitionModel) runPointerStep(n *simulatedNode) {
	p := &m.pointers
	request, acknowledged := wire.Request{Operation: wire.OperationRaiseFloor}, &p.floors
	if m.simulator.drawBool(0.1) {
		p.payloadEpoch++
		request.Reference.PayloadEpoch = p.payloadEpoch + 1
	} else {
		request.Operation, request.Payload, acknowledged = wire.OperationAppend, m.generatePayload(8), &p.pointers
		request.Reference = queue.Reference{PayloadEpoch: max(p.payloadEpoch+m.simulator.random.Uint64N(3), 1), Bytes: 500}
	}
	m.sendRequest(n, request, func(reply *wire.Reply) {
		if request.Payload != nil {
			m.recordOutcome(request.Payload, reply)
		}
		if reply.Code != wire.CodeOK {
			return
		}
		*acknowledged = append(*acknowledged, payloadEpochEnd{request.Reference.PayloadEpoch, reply.Status.End.Offset})
		for _, floor := range p.floors {
			for _, pointer := range p.pointers {
				if pointer.payloadEpoch < floor.payloadEpoch {
					checkThat(pointer.endOffset <= floor.endOffset, "partition %d accepted a pointer below its floor", m.partition.ID)
				}
			}
		}
	})
}

func TestSimulationWithPointers(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			s, err := runSimulation(seed, Config{MaxReferencedBytes: 1 << 20})
			require.NoError(t, err)
			pointerCount := 0
			for _, model := range s.partitions {
				pointerCount += len(model.pointers.pointers)
			}
			require.Positive(t, pointerCount)
		})
	}
}
