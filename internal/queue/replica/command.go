package replica

import (
	"encoding/binary"

	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/queue/wire"
)

// commandKind values are stored in the WAL.
type commandKind uint8

const (
	// commandNoop is the empty entry that starts a term.
	commandNoop commandKind = iota
	// commandRecord appends the entry's payload as a record.
	commandRecord
	// commandFragment holds part of a large record, and has no effect by itself.
	commandFragment
	// commandLastFragment appends the record made of its linked fragments and its own payload.
	commandLastFragment
	commandTrim
	commandSeal
	commandDelete
	// commandPointer is commandRecord if the floor admits its epoch, and has no effect otherwise.
	commandPointer
	commandRaiseFloor
	// commandExclusion takes effect when it is appended. See [exclusion].
	commandExclusion
)

// command is the data of a Raft entry. It describes its whole effect, so that applying it needs
// neither a payload nor an entry that may have been compacted.
type command struct {
	kind commandKind
	// tenantHash is the queue.HashTenant of a record, or 0 in an entry that lacks this last field.
	tenantHash uint64

	// previousIndex links a fragment to the one before it, and is 0 in the first.
	previousIndex uint64
	// firstIndex, recordSize and recordChecksum describe the record of a last fragment.
	firstIndex                 uint64
	recordSize, recordChecksum uint32

	trimOffset uint64
	// compactIndex is the last entry that no untrimmed or unfinished record needs.
	compactIndex uint64

	sealPayload []byte

	reference queue.Reference
	floor     uint64

	exclusion exclusion
}

func (c command) encode() []byte {
	encoded := append(make([]byte, 0, 1+binary.MaxVarintLen64), byte(c.kind))
	switch c.kind {
	case commandRecord:
		return wire.AppendUints(encoded, c.tenantHash)
	case commandFragment:
		return wire.AppendUints(encoded, c.previousIndex)
	case commandLastFragment:
		return wire.AppendUints(encoded, c.previousIndex, c.firstIndex, uint64(c.recordSize), uint64(c.recordChecksum), c.tenantHash)
	case commandTrim:
		return wire.AppendUints(encoded, c.trimOffset, c.compactIndex)
	case commandSeal:
		return wire.AppendBytes(encoded, c.sealPayload)
	case commandPointer:
		return wire.AppendUints(encoded, c.tenantHash, c.reference.PayloadEpoch, uint64(c.reference.Bytes))
	case commandRaiseFloor:
		return wire.AppendUints(encoded, c.floor)
	case commandExclusion:
		return wire.AppendUints(encoded, uint64(c.exclusion))
	default:
		return encoded
	}
}

func decodeCommand(encoded []byte) command {
	if len(encoded) == 0 {
		return command{kind: commandNoop}
	}
	c := command{kind: commandKind(encoded[0])}
	d := wire.NewDecoder(encoded[1:])
	switch c.kind {
	case commandRecord:
		c.tenantHash = d.ReadUint()
	case commandFragment:
		c.previousIndex = d.ReadUint()
	case commandLastFragment:
		c.previousIndex, c.firstIndex, c.recordSize, c.recordChecksum = d.ReadUint(), d.ReadUint(), d.ReadUint32(), d.ReadUint32()
		c.tenantHash = d.ReadUint()
	case commandTrim:
		c.trimOffset, c.compactIndex = d.ReadUint(), d.ReadUint()
	case commandSeal:
		c.sealPayload = d.ReadBytes()
	case commandPointer:
		c.tenantHash, c.reference = d.ReadUint(), queue.Reference{PayloadEpoch: d.ReadUint(), Bytes: d.ReadUint32()}
	case commandRaiseFloor:
		c.floor = d.ReadUint()
	case commandExclusion:
		c.exclusion = exclusion(d.ReadUint())
	default:
	}
	return c
}
