package replica

import (
	"bytes"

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
)

// command is the data of a Raft entry. It describes its whole effect, so that applying it needs
// neither a payload nor an entry that may have been compacted.
type command struct {
	kind commandKind

	// previousIndex links a fragment to the one before it, and is 0 in the first.
	previousIndex uint64
	// firstIndex, recordSize and recordChecksum describe the record of a last fragment.
	firstIndex                 uint64
	recordSize, recordChecksum uint32

	trimOffset uint64
	// compactIndex is the last entry that no untrimmed or unfinished record needs.
	compactIndex uint64

	sealPayload []byte
}

// encodedRecordCommand is shared by all entries that hold a whole record. It is never modified.
var encodedRecordCommand = []byte{byte(commandRecord)}

func cloneCommand(encoded []byte) []byte {
	if bytes.Equal(encoded, encodedRecordCommand) {
		return encodedRecordCommand
	}
	return bytes.Clone(encoded)
}

func (c command) encode() []byte {
	if c.kind == commandRecord {
		return encodedRecordCommand
	}
	encoded := []byte{byte(c.kind)}
	switch c.kind {
	case commandFragment:
		return wire.AppendUints(encoded, c.previousIndex)
	case commandLastFragment:
		return wire.AppendUints(encoded, c.previousIndex, c.firstIndex, uint64(c.recordSize), uint64(c.recordChecksum))
	case commandTrim:
		return wire.AppendUints(encoded, c.trimOffset, c.compactIndex)
	case commandSeal:
		return wire.AppendBytes(encoded, c.sealPayload)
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
	case commandFragment:
		c.previousIndex = d.ReadUint()
	case commandLastFragment:
		c.previousIndex, c.firstIndex, c.recordSize, c.recordChecksum = d.ReadUint(), d.ReadUint(), d.ReadUint32(), d.ReadUint32()
	case commandTrim:
		c.trimOffset, c.compactIndex = d.ReadUint(), d.ReadUint()
	case commandSeal:
		c.sealPayload = d.ReadBytes()
	default:
	}
	return c
}
