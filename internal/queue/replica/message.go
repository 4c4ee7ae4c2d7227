package replica

import (
	"bytes"
	"fmt"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/queue/wal"
	"github.com/zorvane/zorvane/internal/queue/wire"
)

// Kind is the type of a Message. Each constant lists the fields that it uses.
type Kind uint8

// The kinds of Message.
const (
	// KindHeartbeat: Health, ProbeTick. It concerns the node, not a partition.
	KindHeartbeat Kind = iota
	// KindRaft: RaftType, Term, Previous, Commit, Reject, RejectHint, Context, Entries, ProbeTick, IsThirdMemberReachable.
	// The Context of a snapshot is its encoded base.
	KindRaft
	// KindDeleted says that the sender has a tombstone.
	KindDeleted
	// KindJoinRequest asks for a KindLogReport, and asks the leader for a KindJoinGrant.
	KindJoinRequest
	// KindJoinGrant: Term, Commit.
	KindJoinGrant
	// KindLogReport: Term, Target (the last entry), IsVoter, HasJoined, Exclusion.
	KindLogReport
	// KindCopyRequest: Previous, Target.
	KindCopyRequest
	// KindCopyReply: Previous, Target, and Reject, Context (a base), Entries or RejectHint.
	KindCopyReply
	// KindRepairRequest: Target.
	KindRepairRequest
	// KindRepairReply: Previous, Entries.
	KindRepairReply
	// KindDeletionProbe asks for a KindDeleted. A member without a tombstone ignores it.
	KindDeletionProbe
	// KindBulkProbe: ProbeTick, Context (padding). It shows that the connection for payloads delivers full packets, and has
	// delivered or lost every earlier message. It concerns the node.
	KindBulkProbe
)

// EntryID identifies a Raft entry. Two logs that share one are equal up to it.
type EntryID struct {
	Term, Index uint64
}

func (id EntryID) isNewerThan(other EntryID) bool {
	return id.Term > other.Term || id.Term == other.Term && id.Index > other.Index
}

// Health is what a node says about itself in a heartbeat.
type Health struct {
	// Nonce identifies the process.
	Nonce          uint64
	HearsRecipient bool
	IsFull         bool
	IsYielding     bool
	// IsBulkSilent is set while the recipient's heartbeats arrive and its bulk messages do not.
	IsBulkSilent bool
	// IsWALFull is [Node.IsWALFull]. In the claims class it is set before IsFull.
	IsWALFull bool
}

// Message travels between nodes.
type Message struct {
	Kind      Kind
	Partition uint32
	// Incarnations is the sender's.
	Incarnations Incarnations

	RaftType           pb.MessageType
	Term, Commit       uint64
	Previous, Target   EntryID
	Reject             bool
	RejectHint         uint64
	IsVoter, HasJoined bool
	Health             Health
	Context            []byte
	// ProbeTick is the sender's tick count in a probe, and that of the recipient's last delivered probe otherwise.
	ProbeTick uint64
	// Entries follow Previous. Outgoing ones have an Extent, incoming ones a Payload.
	Entries []MessageEntry

	// Release 0.2.0 neither sends nor reads the fields below. Exclusion is that of the sender's log.
	Exclusion              exclusion
	IsThirdMemberReachable bool
}

// MessageEntry is a Raft entry in a Message.
type MessageEntry struct {
	Term    uint64
	Command []byte
	// Extent has only Size and Checksum in an incoming entry.
	Extent  wal.Extent
	Payload []byte
}

// IsBulk reports that the message belongs on the connection for payloads, where it cannot delay
// heartbeats, votes and acknowledgements.
func (m *Message) IsBulk() bool {
	return len(m.Entries) > 0 || m.Kind == KindBulkProbe || m.Kind == KindRaft && m.RaftType == pb.MsgApp
}

// PayloadError says which entry of a message could not be read. Pass it to Node.ReportReadFailure.
type PayloadError struct {
	Reference EntryReference
	Cause     error
}

// Error implements error.
func (e *PayloadError) Error() string {
	return fmt.Sprintf("read entry %d of partition %d: %v", e.Reference.Index, e.Reference.Partition, e.Cause)
}

// AppendFrame appends the encoded message with its payloads, which it reads from log.
// It performs I/O and needs no lock. After a failure, buffer is returned unchanged.
func (m *Message) AppendFrame(buffer []byte, log *wal.Log) ([]byte, *PayloadError) {
	buffer, start := wire.BeginFrame(buffer)
	buffer = wire.AppendUints(m.Incarnations.appendEncoded(buffer), uint64(m.Kind), uint64(m.Partition),
		uint64(m.RaftType), m.Term, m.Commit, m.Previous.Term, m.Previous.Index, m.Target.Term, m.Target.Index,
		wire.EncodeBool(m.Reject), m.RejectHint, wire.EncodeBool(m.IsVoter), wire.EncodeBool(m.HasJoined),
		m.Health.Nonce, wire.EncodeBool(m.Health.HearsRecipient), wire.EncodeBool(m.Health.IsFull), wire.EncodeBool(m.Health.IsYielding),
		wire.EncodeBool(m.Health.IsBulkSilent), wire.EncodeBool(m.Health.IsWALFull), m.ProbeTick)
	buffer = wire.AppendBytes(buffer, m.Context)
	buffer = wire.AppendUints(buffer, uint64(len(m.Entries)))
	for i := range m.Entries {
		entry := &m.Entries[i]
		buffer = wire.AppendBytes(buffer, entry.Command)
		buffer = wire.AppendUints(buffer, entry.Term, uint64(entry.Extent.Checksum), uint64(entry.Extent.Size))
		var err error
		if buffer, err = log.ReadPayload(buffer, entry.Extent); err != nil {
			reference := EntryReference{Partition: m.Partition, Index: m.Previous.Index + 1 + uint64(i), Extent: entry.Extent}
			return buffer[:start], &PayloadError{Reference: reference, Cause: err}
		}
	}
	buffer = wire.AppendUints(buffer, uint64(m.Exclusion), wire.EncodeBool(m.IsThirdMemberReachable))
	return wire.EndFrame(buffer, start), nil
}

// Decode overwrites the message with a frame body and verifies the payloads, which alias body.
func (m *Message) Decode(body []byte) error {
	d := wire.NewDecoder(body)
	*m = Message{
		Incarnations: readIncarnations(&d), Kind: Kind(d.ReadUint()), Partition: d.ReadUint32(),
		RaftType: pb.MessageType(d.ReadUint()), Term: d.ReadUint(), Commit: d.ReadUint(),
		Previous: EntryID{Term: d.ReadUint(), Index: d.ReadUint()}, Target: EntryID{Term: d.ReadUint(), Index: d.ReadUint()},
		Reject: d.ReadBool(), RejectHint: d.ReadUint(), IsVoter: d.ReadBool(), HasJoined: d.ReadBool(),
		Health: Health{
			Nonce: d.ReadUint(), HearsRecipient: d.ReadBool(), IsFull: d.ReadBool(), IsYielding: d.ReadBool(), IsBulkSilent: d.ReadBool(),
			IsWALFull: d.ReadBool(),
		},
		ProbeTick: d.ReadUint(), Context: bytes.Clone(d.ReadBytes()), Entries: m.Entries[:0],
	}
	for range d.ReadCount() {
		entry := MessageEntry{
			Command: bytes.Clone(d.ReadBytes()), Term: d.ReadUint(), Extent: wal.Extent{Checksum: d.ReadUint32()}, Payload: d.ReadBytes(),
		}
		entry.Extent.Size = uint32(len(entry.Payload))
		if actual := crc32c.Checksum(entry.Payload); actual != entry.Extent.Checksum {
			return fmt.Errorf("%w: payload checksum is %08x, expected %08x", wire.ErrMalformed, actual, entry.Extent.Checksum)
		}
		m.Entries = append(m.Entries, entry)
	}
	if !d.IsEmpty() {
		m.Exclusion, m.IsThirdMemberReachable = exclusion(d.ReadUint()), d.ReadBool()
	}
	return d.Finish()
}
