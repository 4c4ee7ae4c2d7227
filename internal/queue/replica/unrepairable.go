package replica

import (
	"maps"
	"slices"
)

// ListPossibleLosses returns the partitions that must drop, or may lack, acknowledged entries. Each stays in the rejoin check until the
// driver has recorded that durably and called ConfirmLossRecorded, so no crash can leave a drop unreported. It is read-only.
func (n *Node) ListPossibleLosses() (partitions []uint32) {
	for _, g := range n.groupList {
		if g.rejoinCheck != nil && g.rejoinCheck.hasPossibleLoss && !g.rejoinCheck.isLossRecorded {
			partitions = append(partitions, g.id)
		}
	}
	return partitions
}

// ConfirmLossRecorded lets a partition from ListPossibleLosses continue.
func (n *Node) ConfirmLossRecorded(partition uint32) {
	if g := n.groups[partition]; g != nil && g.rejoinCheck != nil {
		g.rejoinCheck.isLossRecorded = true
	}
}

// dropUnrepairableEntries truncates the log at a damaged entry that neither other member has, since they could never copy it.
// Such an entry was never committed, unless a second disk has lost data too. If storedCommit shows that, the drop needs
// AcceptDataLoss. Since storedCommit lags, only two voters rule it out: a voter has every entry that it has acknowledged.
//
// It returns false while the entry remains.
func (g *group) dropUnrepairableEntries() bool {
	index, isFound := g.findUnrepairableEntry()
	if g.rejoinCheck.hasPossibleLoss = false; !isFound {
		return true
	}
	isCommitted := index <= g.storedCommit
	if isCommitted && !g.node.config.AcceptDataLoss {
		return false
	}
	g.rejoinCheck.hasPossibleLoss = isCommitted || !g.areBothOthers(func(member int) bool {
		return g.rejoinCheck.reports[member].isVoter || g.hasExcluded(member)
	})
	if g.rejoinCheck.hasPossibleLoss && !g.rejoinCheck.isLossRecorded {
		return false
	}
	g.getLogger().Warn("dropping a corrupt entry that no other member has", "index", index, "last_dropped_index", g.log.getLastIndex())
	g.truncateLog(index - 1)
	g.writeState()
	return true
}

// findUnrepairableEntry returns the first damaged entry that is newer than the logs that both other members have reported to the rejoin check.
// An excluded member need not report.
func (g *group) findUnrepairableEntry() (index uint64, isFound bool) {
	for _, index := range slices.Sorted(maps.Keys(g.damagedEntries)) {
		mayHaveEntry := func(member int) bool {
			report := g.rejoinCheck.reports[member]
			if !report.isPresent {
				return !g.hasExcluded(member)
			}
			return !report.hasJoined || !g.log.getID(index).isNewerThan(report.last)
		}
		if !slices.ContainsFunc(g.listOthers(), mayHaveEntry) {
			return index, true
		}
	}
	return 0, false
}
