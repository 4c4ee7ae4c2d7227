package replica

import (
	"bytes"
	"encoding/binary"

	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/queue/wire"
)

// partitionModel is the producer and the consumer of one partition. It checks only what they observe.
type partitionModel struct {
	simulator *simulator
	partition queue.Partition

	// acknowledged maps offsets to payloads. Each payload starts with a unique number.
	acknowledged    map[uint64][]byte
	acknowledgedEnd uint64
	refused         map[string]bool
	// checksums has every position that any reply has reported.
	checksums map[uint64]uint64

	consumed     [][]byte
	consumedSet  map[string]bool
	position     queue.Position
	isLagging    bool
	sealedEnd    *uint64
	mayBeDeleted bool

	uploads  []*uploadModel
	pointers pointerModel
}

type uploadModel struct {
	id      uint64
	node    *simulatedNode
	payload []byte
	offset  int
}

func newPartitionModel(s *simulator, partition queue.Partition) *partitionModel {
	return &partitionModel{
		simulator: s, partition: partition, acknowledged: map[uint64][]byte{}, refused: map[string]bool{},
		checksums: map[uint64]uint64{}, consumedSet: map[string]bool{},
	}
}

// pickLeader returns a running member in the leader state, which may be a deposed one, or nil.
func (m *partitionModel) pickLeader() *simulatedNode {
	first := m.simulator.random.IntN(queue.ReplicaCount)
	for i := range queue.ReplicaCount {
		if n := m.simulator.getNode(m.partition.Members[(first+i)%queue.ReplicaCount]); n.isRunning() {
			if g := n.node.groups[m.partition.ID]; g != nil && g.isLeader() {
				return n
			}
		}
	}
	return nil
}

func (m *partitionModel) sendRequest(n *simulatedNode, request wire.Request, handleReply func(*wire.Reply)) {
	request.Partition = m.partition.ID
	m.simulator.sendRequest(n, request, func(reply *wire.Reply) {
		m.checkReply(reply)
		handleReply(reply)
	})
}

func (m *partitionModel) checkReply(reply *wire.Reply) {
	checkThat(reply.Code != wire.CodeDiverged, "partition %d diverged from its consumer", m.partition.ID)
	checkThat(reply.Code != wire.CodeDeleted || m.mayBeDeleted, "partition %d was deleted unasked", m.partition.ID)
	end := reply.Status.End
	if known, exists := m.checksums[end.Offset]; exists {
		checkThat(known == end.Checksum, "partition %d has two histories at offset %d", m.partition.ID, end.Offset)
	}
	m.checksums[end.Offset] = end.Checksum
	if reply.Status.Sealed {
		checkThat(m.sealedEnd == nil || *m.sealedEnd == end.Offset, "partition %d grew after its seal", m.partition.ID)
		checkThat(string(reply.Status.SealPayload) == "successor", "seal payload is %q", reply.Status.SealPayload)
		m.sealedEnd = &end.Offset
	}
}

func (m *partitionModel) generatePayload(size int) []byte {
	payload := binary.LittleEndian.AppendUint64(nil, m.simulator.random.Uint64())
	return append(payload, bytes.Repeat(payload, size/8)...)
}

func (m *partitionModel) recordOutcome(payload []byte, reply *wire.Reply) {
	switch reply.Code {
	case wire.CodeOK:
		offset := reply.Status.End.Offset - 1
		checkThat(m.acknowledged[offset] == nil, "partition %d acknowledged offset %d twice", m.partition.ID, offset)
		checkThat(offset >= uint64(len(m.consumed)) || bytes.Equal(m.consumed[offset], payload), "offset %d was reused", offset)
		m.acknowledged[offset], m.acknowledgedEnd = payload, max(m.acknowledgedEnd, offset+1)
	case wire.CodeOutcomeUnknown:
	default:
		checkThat(!m.consumedSet[string(payload)], "partition %d refused a record that was read", m.partition.ID)
		m.refused[string(payload)] = true
	}
}

func (m *partitionModel) appendRecord(n *simulatedNode) {
	payload := m.generatePayload(m.simulator.random.IntN(300))
	m.sendRequest(n, wire.Request{Operation: wire.OperationAppend, Payload: payload}, func(reply *wire.Reply) { m.recordOutcome(payload, reply) })
}

// continueUpload sends the next fragment of the oldest upload, even if an earlier one was refused.
func (m *partitionModel) continueUpload() {
	const fragmentBytes = 200
	u := m.uploads[0]
	m.uploads = m.uploads[1:]
	if !u.node.isRunning() || m.simulator.drawBool(0.03) {
		return
	}
	end := min(u.offset+fragmentBytes, len(u.payload))
	request := wire.Request{Operation: wire.OperationAppend, UploadID: u.id, UploadOffset: uint32(u.offset), Payload: u.payload[u.offset:end]}
	if u.offset = end; end == len(u.payload) {
		m.sendRequest(u.node, request, func(reply *wire.Reply) { m.recordOutcome(u.payload, reply) })
		return
	}
	request.Operation = wire.OperationFragment
	m.sendRequest(u.node, request, func(*wire.Reply) {})
	m.uploads = append(m.uploads, u)
}

func (m *partitionModel) checkStatus(n *simulatedNode) {
	minEnd := max(m.acknowledgedEnd, m.position.Offset)
	m.sendRequest(n, wire.Request{Operation: wire.OperationStatus}, func(reply *wire.Reply) {
		if reply.Code == wire.CodeOK {
			checkThat(reply.Status.End.Offset >= minEnd, "partition %d lost records: end is %d, expected at least %d", m.partition.ID, reply.Status.End.Offset, minEnd)
			m.partition.Initialized = true
		}
	})
}

func (m *partitionModel) consumeRecords(n *simulatedNode) {
	reply, references := n.node.PlanRead(m.partition.ID, m.position, 4000)
	m.checkReply(&reply)
	checkThat(reply.Code != wire.CodeTrimmed, "partition %d trimmed unconsumed records", m.partition.ID)
	if reply.Code != wire.CodeOK {
		return
	}
	var data []byte
	for _, reference := range references {
		var isRead bool
		if data, isRead = n.readPayload(data, reference); !isRead {
			return
		}
	}
	for _, size := range reply.RecordSizes {
		payload, expected := data[:size], m.acknowledged[m.position.Offset]
		checkThat(expected == nil || bytes.Equal(expected, payload), "partition %d lost the record at offset %d", m.partition.ID, m.position.Offset)
		checkThat(!m.refused[string(payload)], "partition %d stored a refused record", m.partition.ID)
		checkThat(!m.consumedSet[string(payload)], "partition %d stored a record twice", m.partition.ID)
		m.consumedSet[string(payload)] = true
		data, m.consumed, m.position = data[size:], append(m.consumed, payload), m.position.MixLogGeneration(reply.LogGeneration).Advance(payload)
	}
	checkThat(m.position == reply.Next && len(data) == 0, "partition %d returned a broken checksum chain", m.partition.ID)
}

func (m *partitionModel) trimConsumed(n *simulatedNode) {
	m.sendRequest(n, wire.Request{Operation: wire.OperationTrim, Position: m.position}, func(*wire.Reply) {})
}

func (m *partitionModel) seal(n *simulatedNode) {
	m.sendRequest(n, wire.Request{Operation: wire.OperationSeal, Payload: []byte("successor")}, func(*wire.Reply) {})
}

// runWorkloadStep performs one random client action.
func (m *partitionModel) runWorkloadStep() {
	s := m.simulator
	n := m.pickLeader()
	if n == nil {
		return
	}
	switch action := s.random.IntN(100); {
	case !m.partition.Initialized || action < 5:
		m.checkStatus(n)
	case action < 35:
		m.appendRecord(n)
	case action < 38:
		m.uploads = append(m.uploads, &uploadModel{id: s.random.Uint64() | 1, node: n, payload: m.generatePayload(200 + s.random.IntN(800))})
	case action < 55 && len(m.uploads) > 0:
		m.continueUpload()
	case action < 70 && !m.isLagging:
		m.consumeRecords(n)
	case action == 70 || action == 71:
		m.trimConsumed(n)
	case action == 72 && m.sealedEnd != nil && *m.sealedEnd == m.position.Offset && s.drawBool(0.3):
		m.mayBeDeleted = true
		m.sendRequest(n, wire.Request{Operation: wire.OperationDelete}, func(*wire.Reply) {})
	case action == 73 && s.drawBool(0.01):
		m.seal(n)
	case action >= 85 && s.config.MaxReferencedBytes > 0:
		m.runPointerStep(n)
	}
}

// drain makes progress toward an empty partition that has accepted an append after minEnd.
func (m *partitionModel) drain(minEnd uint64) (isDrained bool) {
	n := m.pickLeader()
	if n == nil {
		return m.mayBeDeleted
	}
	if m.acknowledgedEnd <= minEnd {
		m.appendRecord(n)
	}
	m.consumeRecords(n)
	m.trimConsumed(n)
	g := n.node.groups[m.partition.ID]
	return g == nil || (m.acknowledgedEnd > minEnd || m.sealedEnd != nil) && m.position.Offset >= m.acknowledgedEnd && g.log.payloadBytes == 0
}
