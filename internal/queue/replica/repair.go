package replica

import (
	"errors"
	"maps"
	"slices"

	"github.com/zorvane/zorvane/internal/queue/wal"
)

const (
	repairRetryTicks = 5
	// rejoinTimeoutTicks leaves time for an abdication, which interrupts the partition less.
	rejoinTimeoutTicks = faultCommitTimeoutTicks + 10
	// maxRepairRequests and maxRepairBytes bound the repairs that one partition requests at a time.
	maxRepairRequests = 512
	maxRepairBytes    = 8 << 20
)

// ReportReadFailure starts a repair from the other members if err says that the payload is corrupt.
func (n *Node) ReportReadFailure(reference EntryReference, err error) {
	g := n.findEntry(reference)
	if g == nil || !errors.Is(err, wal.ErrCorrupt) {
		return
	}
	if _, isDamaged := g.damagedEntries[reference.Index]; isDamaged {
		return
	}
	if !slices.Contains(n.suspectLogFiles, reference.Extent.LogFile) {
		n.suspectLogFiles = append(n.suspectLogFiles, reference.Extent.LogFile)
	}
	if g.markDamaged(reference.Index); len(g.damagedEntries) == 1 {
		g.requestRepair(reference.Index)
	}
}

// PlanVerification returns the other entries of the log files that have returned a corrupt payload. The driver reads each payload and
// reports the failures, so that a damaged range is not discovered at one entry per read.
func (n *Node) PlanVerification() (references []EntryReference) {
	for _, logFile := range n.suspectLogFiles {
		references = append(references, n.listIntactEntries(logFile)...)
	}
	n.suspectLogFiles = nil
	return references
}

func (g *group) markDamaged(index uint64) {
	if len(g.damagedEntries) == 0 {
		g.damagedEntries = map[uint64]struct{}{}
		g.getLogger().Warn("WAL payload is corrupt; requesting it from the other members", "index", index)
	}
	g.damagedEntries[index] = struct{}{}
}

func (g *group) hasUncommittedCorruption() bool {
	for index := range g.damagedEntries {
		if index > g.appliedIndex {
			return true
		}
	}
	return false
}

// requestRepairs requests the first damaged entries. Each repair then requests one more.
func (g *group) requestRepairs() {
	if len(g.damagedEntries) == 0 || g.node.tickCount%repairRetryTicks != 0 {
		return
	}
	g.repairQueue = slices.Sorted(maps.Keys(g.damagedEntries))
	for count, sizeBytes := 0, 0; count < maxRepairRequests && sizeBytes < maxRepairBytes; count++ {
		sizeBytes += g.requestNextRepair()
	}
}

// requestNextRepair returns the size of the requested payload, or 0 if repairQueue is empty or the disk has no room.
func (g *group) requestNextRepair() (sizeBytes int) {
	for len(g.repairQueue) > 0 {
		index := g.repairQueue[0]
		g.repairQueue = g.repairQueue[1:]
		if _, isDamaged := g.damagedEntries[index]; isDamaged && g.node.canRewrite(g.getReference(index)) {
			g.requestRepair(index)
			return int(g.log.getEntry(index).extent.Size)
		}
	}
	return 0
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
		if entry := reply.Entries[0]; g.log.containsID(EntryID{Term: entry.Term, Index: index}) && g.node.canRewrite(g.getReference(index)) {
			g.rewriteEntry(index, entry.Payload)
			g.node.repairedEntryCount++
			g.requestNextRepair()
		}
	}
}

// rejoinIfUnrepairable returns a replica to the rejoin check if both other members are running or excluded, neither repairs an uncommitted entry, and
// one of them stays in the rejoin check. That one may be waiting for a copy of the entry, and only a comparison of the logs can drop it.
func (g *group) rejoinIfUnrepairable() {
	isRejoining := func(member int) bool { return g.joiners[member].isRejoining() }
	isLive := func(member int) bool { return g.peers[member].isLive() || g.hasExcluded(member) }
	if g.raft == nil || !slices.ContainsFunc(g.listOthers(), isRejoining) || !g.areBothOthers(isLive) || !g.hasUncommittedCorruption() {
		g.timers.unrepairedTicks = 0
	} else if g.timers.unrepairedTicks++; g.timers.unrepairedTicks >= rejoinTimeoutTicks {
		g.timers.unrepairedTicks = 0
		g.stopRaft()
		g.start()
	}
}
