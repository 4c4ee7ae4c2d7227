package replica

import (
	"errors"
	"maps"
	"slices"

	"github.com/zorvane/zorvane/internal/queue/wal"
)

const (
	repairRetryTicks = 5
	// maxRepairRequests bounds the repairs that one partition requests at a time.
	maxRepairRequests = 64
	// relocationDelayTicks lets trims empty a sparse segment for free, which they usually do.
	relocationDelayTicks = 100
)

// findEntry returns the entry's group if reference is still its stored copy.
func (n *Node) findEntry(reference EntryReference) *group {
	if g := n.groups[reference.Partition]; g != nil {
		if entry := g.log.getEntry(reference.Index); entry != nil && entry.extent == reference.Extent {
			return g
		}
	}
	return nil
}

// ReportReadFailure starts a repair from the other members if err says that the payload is corrupt.
func (n *Node) ReportReadFailure(reference EntryReference, err error) {
	g := n.findEntry(reference)
	if g == nil || !errors.Is(err, wal.ErrCorrupt) {
		return
	}
	if _, isDamaged := g.damagedEntries[reference.Index]; !isDamaged {
		g.markDamaged(reference.Index)
		g.requestRepair(reference.Index)
	}
}

func (g *group) markDamaged(index uint64) {
	if g.damagedEntries == nil {
		g.damagedEntries = map[uint64]struct{}{}
	}
	g.damagedEntries[index] = struct{}{}
	g.getLogger().Warn("WAL payload is corrupt; requesting it from the other members", "index", index)
}

func (g *group) requestRepairs() {
	if len(g.damagedEntries) == 0 || g.node.tickCount%repairRetryTicks != 0 {
		return
	}
	indexes := slices.Sorted(maps.Keys(g.damagedEntries))
	for _, index := range indexes[:min(len(indexes), maxRepairRequests)] {
		g.requestRepair(index)
	}
}

func (g *group) requestRepair(index uint64) {
	for _, member := range g.listOthers() {
		g.sendMessage(member, &Message{Kind: KindRepairRequest, Target: g.log.getID(index)})
	}
}

func (g *group) handleRepairRequest(member int, request *Message) {
	index := request.Target.Index
	if _, isDamaged := g.damagedEntries[index]; !isDamaged && index > g.log.base.index && g.log.containsID(request.Target) {
		g.sendMessage(member, &Message{Kind: KindRepairReply, Previous: g.log.getID(index - 1), Entries: g.log.listMessageEntries(index, 1)})
	}
}

func (g *group) handleRepairReply(reply *Message) {
	index := reply.Previous.Index + 1
	if _, isDamaged := g.damagedEntries[index]; isDamaged && len(reply.Entries) == 1 {
		if entry := reply.Entries[0]; g.log.containsID(EntryID{Term: entry.Term, Index: index}) {
			g.rewriteEntry(index, entry.Payload)
		}
	}
}

// rewriteEntry stores a new copy of an entry in the current segment.
func (g *group) rewriteEntry(index uint64, payload []byte) {
	entry := g.log.getEntry(index)
	extent := g.writeEntry(recordRewrittenEntry, index, MessageEntry{Term: entry.term, Command: entry.command, Extent: entry.extent, Payload: payload})
	g.node.wal.Retain(extent)
	g.node.wal.Release(entry.extent)
	entry.extent = extent
	delete(g.damagedEntries, index)
}

// PlanRelocation returns the remaining entries of a mostly trimmed segment, or nil. The driver reads
// each payload and passes it to RelocateEntry, so that a lagging partition pins only its own bytes.
func (n *Node) PlanRelocation() []EntryReference {
	usage := n.wal.GetUsage()
	sparseSince := map[uint64]uint64{}
	var references []EntryReference
	for _, segment := range n.wal.ListSparseSegments() {
		since, exists := n.sparseSince[segment]
		if !exists {
			since = n.tickCount
		}
		sparseSince[segment] = since
		if references == nil && !usage.IsAtLastSpare && (usage.IsUnderPressure || n.tickCount-since >= relocationDelayTicks) {
			references = n.listIntactEntries(segment)
		}
	}
	n.sparseSince = sparseSince
	return references
}

func (n *Node) listIntactEntries(segment uint64) []EntryReference {
	var references []EntryReference
	for _, g := range n.groupList {
		for i := range g.log.entries {
			if g.log.entries[i].extent.Segment != segment {
				continue
			}
			index := g.log.base.index + 1 + uint64(i)
			if _, isDamaged := g.damagedEntries[index]; !isDamaged {
				references = append(references, g.getReference(index))
			}
		}
	}
	return references
}

// RelocateEntry copies an entry to the current segment, unless it has changed since PlanRelocation or the disk has no room.
func (n *Node) RelocateEntry(reference EntryReference, payload []byte) {
	if n.wal.GetUsage().IsAtLastSpare {
		return
	}
	n.rotateFullSegment()
	if g := n.findEntry(reference); g != nil {
		g.rewriteEntry(reference.Index, payload)
	}
}
