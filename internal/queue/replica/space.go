package replica

import (
	"slices"

	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/queue/wal"
)

// maxEntryCount bounds the memory of the in-memory index when records are tiny.
const maxEntryCount = 8 << 20

// IsWALFull reports that the WAL has reached its budget, the end of the disk or maxEntryCount. It is read-only.
func (n *Node) IsWALFull() bool {
	return n.entryCount >= maxEntryCount || n.wal.GetUsage().Space != wal.SpaceAvailable
}

// SetClaimsWALFull passes IsWALFull of the claims class to the data class, which then refuses appends.
//
// Claims expire only after the data backlog is committed, and committing it adds claims. So the limits of the claims WAL refuse
// new data, and claims are accepted for as long as the disk can store them.
func (n *Node) SetClaimsWALFull(isFull bool) { n.isClaimsWALFull = isFull }

// isFull reports that the node does not count toward the majority that an append needs for its admission.
func (n *Node) isFull() bool {
	if n.config.Class == queue.ClassClaims {
		return n.isExhausted()
	}
	return n.isClaimsWALFull || n.IsWALFull()
}

// isExhausted reports that the reserve is used up, so that the node drops payloads. Its replicas then fall behind, and are freed
// by their leaders' bases after the next trims.
func (n *Node) isExhausted() bool {
	usage := n.wal.GetUsage()
	return usage.IsAtLastSpare || usage.Space == wal.SpaceExhausted && n.config.Class != queue.ClassClaims
}

func hasPayload(entries []MessageEntry) bool {
	return slices.ContainsFunc(entries, func(entry MessageEntry) bool { return entry.Extent.Size > 0 })
}

func (g *group) hasSpace(member int) bool {
	return g.isCounted(member) && !g.peers[member].health.IsFull
}

// isOutOfSpace reports that this leader refuses appends. A payload that no follower can store would block the trims behind it.
func (g *group) isOutOfSpace() bool {
	return g.node.isFull() || !slices.ContainsFunc(g.listOthers(), g.hasSpace)
}

// isOnlyFullMember reports that the partition accepts appends under any leader but this one.
func (g *group) isOnlyFullMember() bool { return g.node.isFull() && g.areBothOthers(g.hasSpace) }

// countFullWALs counts the reachable members, this one included, that report [Node.IsWALFull].
func (g *group) countFullWALs() (fullCount int) {
	if g.node.IsWALFull() {
		fullCount++
	}
	for _, member := range g.listOthers() {
		if g.isReachable(member) && g.peers[member].health.IsWALFull {
			fullCount++
		}
	}
	return fullCount
}

// getUsedPercent returns [queue.Backlog.UsedPercent].
func (g *group) getUsedPercent() int64 {
	usedPercent := g.node.wal.GetUsage().UsedPercent
	if g.node.config.Class == queue.ClassClaims {
		if g.countFullWALs() >= 2 {
			return max(usedPercent, 100)
		}
		if !g.node.IsWALFull() {
			usedPercent -= g.node.wal.GetReclaimablePercent()
		}
		return min(usedPercent, 99)
	}
	if g.isOutOfSpace() && slices.ContainsFunc(g.listOthers(), g.isReachable) {
		return max(usedPercent, 100)
	}
	return usedPercent
}
