package replica

import (
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/queue/wire"
)

// tentativeRecords is the state that a replica would have if its whole log, from base to last, were committed.
type tentativeRecords struct {
	recordIndex
	base, last EntryID
}

// getTentativeRecords caches its result, because a long log is read in many calls.
func (g *group) getTentativeRecords() *recordIndex {
	base, last := g.log.base.getID(), g.log.getLastID()
	if g.tentative == nil || g.tentative.base != base || g.tentative.last != last {
		g.tentative = &tentativeRecords{recordIndex: newRecordIndex(g.log.base), base: base, last: last}
		for index := base.Index + 1; index <= last.Index; index++ {
			entry := g.log.getEntry(index)
			g.tentative.applyCommand(g.log.getID(index), decodeCommand(entry.command), entry.extent)
		}
	}
	return &g.tentative.recordIndex
}

// PlanPrefixRead returns the entries of each record of a reply to [queue.ReadPrefix], and the offset after the last one. A replica
// serves it in any stage.
func (n *Node) PlanPrefixRead(request *queue.PrefixRequest) (payloads [][]EntryReference, nextOffset uint64, code wire.Code) {
	g := n.groups[request.Partition]
	if g == nil {
		return nil, 0, wire.CodeUnavailable
	}
	records := g.getTentativeRecords()
	if code = records.checkPosition(request.End); code == wire.CodeTrimmed {
		return nil, request.End.Offset, wire.CodeOK
	} else if code != wire.CodeOK {
		return nil, 0, code
	}
	firstOffset := max(request.FromOffset, records.trimOffset)
	for nextOffset = firstOffset; nextOffset < request.End.Offset; nextOffset++ {
		if nextOffset > firstOffset && records.countBytes(firstOffset, nextOffset+1) > request.MaxBytes {
			break
		}
		entries, isIntact := g.appendRecordPayloads(nil, records, nextOffset)
		if !isIntact {
			return nil, 0, wire.CodeUnavailable
		}
		payloads = append(payloads, entries)
	}
	return payloads, nextOffset, wire.CodeOK
}

// GetLogEnd returns the reply to [queue.ReadLogEnd].
func (n *Node) GetLogEnd(partition uint32) (queue.LogEnd, wire.Code) {
	g := n.groups[partition]
	if g == nil || !g.hasJoined {
		return queue.LogEnd{}, wire.CodeUnavailable
	}
	return queue.LogEnd{Position: g.getTentativeRecords().getStatus().End, Term: g.log.getLastID().Term}, wire.CodeOK
}
