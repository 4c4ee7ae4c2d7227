package replica

// relocationDelayTicks lets trims empty a sparse log file for free, which they usually do.
const relocationDelayTicks = 100

// findEntry returns the entry's group if reference is still its stored copy.
func (n *Node) findEntry(reference EntryReference) *group {
	if g := n.groups[reference.Partition]; g != nil {
		if entry := g.log.getEntry(reference.Index); entry != nil && entry.extent == reference.Extent {
			return g
		}
	}
	return nil
}

func (n *Node) canRewrite(references ...EntryReference) bool {
	var payloadBytes int64
	for _, reference := range references {
		payloadBytes += int64(reference.Extent.Size)
	}
	return n.wal.CanRewrite(len(references), payloadBytes)
}

// rewriteEntry stores a new copy of an entry in the current log file.
func (g *group) rewriteEntry(index uint64, payload []byte) {
	entry := g.log.getEntry(index)
	extent := g.writeEntry(recordRewrittenEntry, index, MessageEntry{Term: entry.term, Command: entry.command, Extent: entry.extent, Payload: payload})
	g.node.wal.Retain(extent)
	g.node.wal.Release(entry.extent)
	entry.extent = extent
	delete(g.damagedEntries, index)
}

// PlanRelocation returns the remaining entries of a log file that is mostly trimmed or must be erased, or nil.
// The driver reads each payload and passes it to RelocateEntry, so that a lagging partition pins only its own bytes.
func (n *Node) PlanRelocation() []EntryReference {
	usage := n.wal.GetUsage()
	sparseSince := map[uint64]uint64{}
	var references []EntryReference
	for _, logFile := range n.wal.ListLogFilesToRelocate() {
		since, exists := n.sparseSince[logFile]
		if !exists {
			since = n.tickCount
		}
		sparseSince[logFile] = since
		if references == nil && (usage.IsUnderPressure || n.tickCount-since >= relocationDelayTicks) {
			if entries := n.listIntactEntries(logFile); n.canRewrite(entries...) {
				references = entries
			}
		}
	}
	n.sparseSince = sparseSince
	return references
}

func (n *Node) listIntactEntries(logFile uint64) []EntryReference {
	var references []EntryReference
	for _, g := range n.groupList {
		for i := range g.log.entries {
			if g.log.entries[i].extent.LogFile != logFile {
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

// RelocateEntry copies an entry to the current log file, unless it has changed since PlanRelocation or the disk has no room.
func (n *Node) RelocateEntry(reference EntryReference, payload []byte) {
	if !n.canRewrite(reference) {
		return
	}
	n.rotateFullLogFile()
	if g := n.findEntry(reference); g != nil {
		g.rewriteEntry(reference.Index, payload)
	}
}
