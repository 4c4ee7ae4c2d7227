package replica

import (
	"slices"

	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/queue/wal"
	"github.com/zorvane/zorvane/internal/queue/wire"
)

// maxReadRecordCount keeps the list of record sizes within one frame.
const maxReadRecordCount = 1 << 16

// EntryReference names the stored copy of an entry.
type EntryReference struct {
	Partition uint32
	Index     uint64
	Extent    wal.Extent
}

func (g *group) getReference(index uint64) EntryReference {
	return EntryReference{Partition: g.id, Index: index, Extent: g.log.getEntry(index).extent}
}

func (n *Node) findReadableGroup(partition uint32, from queue.Position) (*group, wire.Code) {
	g, code := n.findLeadingGroup(partition)
	switch {
	case code != wire.CodeOK:
		return g, code
	case !g.hasAppliedCurrentTerm():
		return g, wire.CodeUnavailable
	default:
		return g, g.records.checkPosition(from)
	}
}

// IsReadReady reports that PlanRead would find a record and at least minBytes, the seal, or an error.
// It is read-only and takes constant time.
func (n *Node) IsReadReady(partition uint32, from queue.Position, minBytes int64) bool {
	g, code := n.findReadableGroup(partition, from)
	if code != wire.CodeOK || g.records.isSealed() {
		return true
	}
	end := g.records.getEndOffset()
	return from.Offset < end && g.records.countBytes(from.Offset, end) >= minBytes
}

// PlanRead returns the reply to a read of committed records, and the payloads that the driver sends
// after it. It changes nothing but the tailIndex.
func (n *Node) PlanRead(partition uint32, from queue.Position, maxBytes int64) (wire.Reply, []EntryReference) {
	g, code := n.findReadableGroup(partition, from)
	reply := g.buildReply(code)
	if code != wire.CodeOK {
		return reply, nil
	}
	var payloads []EntryReference
	offset, endOffset := from.Offset, g.records.getEndOffset()
	if offset < endOffset {
		reply.LogGeneration, endOffset = g.findLogGeneration(offset)
	}
	reply.LogGenerationEnd = g.records.getPosition(endOffset)
	for ; offset < min(endOffset, from.Offset+maxReadRecordCount); offset++ {
		if offset > from.Offset && g.records.countBytes(from.Offset, offset+1) > maxBytes {
			break
		}
		extended, isIntact := g.appendRecordPayloads(payloads, &g.records, offset)
		if !isIntact {
			if offset == from.Offset {
				reply.Code = wire.CodeUnavailable // until the repair arrives
			}
			break
		}
		payloads = extended
		reply.RecordSizes = append(reply.RecordSizes, uint32(g.records.countPayloadBytes(offset, offset+1)))
	}
	reply.Next, g.records.tail.readOffset = g.records.getPosition(offset), max(g.records.tail.readOffset, offset)
	return reply, payloads
}

func (g *group) appendRecordPayloads(payloads []EntryReference, records *recordIndex, offset uint64) (extended []EntryReference, isIntact bool) {
	start := len(payloads)
	for index := records.getBoundary(offset + 1).entryIndex; index != 0; {
		if _, isDamaged := g.damagedEntries[index]; isDamaged {
			return nil, false
		}
		payloads = append(payloads, g.getReference(index))
		index = decodeCommand(g.log.getEntry(index).command).previousIndex
	}
	slices.Reverse(payloads[start:])
	return payloads, true
}
