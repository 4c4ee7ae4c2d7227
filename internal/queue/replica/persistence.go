package replica

import (
	"maps"
	"slices"

	"github.com/zorvane/zorvane/internal/queue/wal"
	"github.com/zorvane/zorvane/internal/queue/wire"
)

// The types of WAL record, specified in docs/formats/wal.md.
const (
	// recordState holds everything about a replica except its entries.
	recordState = iota + 1
	// recordEntry adds an entry and discards all later ones.
	recordEntry
	// recordRewrittenEntry replaces the stored copy of an entry, and affects no other.
	recordRewrittenEntry
	recordTombstone
	// recordCommit holds an index up to which the log is committed.
	recordCommit
)

// rotateFullLogFile starts a log file if the current one is full.
// REQUIRES: no group is in the middle of a change, since all are checkpointed.
func (n *Node) rotateFullLogFile() {
	if n.wal.IsLogFileFull() {
		n.startLogFile()
	}
}

func (n *Node) startLogFile() {
	n.wal.StartLogFile()
	for _, g := range n.groupList {
		n.wal.Append(g.encodeState(), nil, 0)
		g.writeCommit()
	}
	for _, id := range slices.Sorted(maps.Keys(n.tombstones)) {
		n.writeTombstone(id)
	}
}

func (n *Node) writeTombstone(id uint32) {
	n.wal.Append(wire.AppendUints(n.metadataBuffer[:0], recordTombstone, uint64(id)), nil, 0)
}

// encodeState returns metadata that is valid until the next record is encoded.
func (g *group) encodeState() []byte {
	metadata := wire.AppendUints(g.node.metadataBuffer[:0],
		recordState, uint64(g.id), g.term, g.vote, wire.EncodeBool(g.hasJoined), g.log.getLastIndex())
	metadata = g.log.base.appendEncoded(metadata)
	for _, name := range g.members {
		metadata = wire.AppendBytes(metadata, name)
	}
	g.node.metadataBuffer = g.log.base.appendLastFields(g.incarnations.appendEncoded(metadata))
	return g.node.metadataBuffer
}

func (g *group) writeState() {
	g.node.wal.Append(g.encodeState(), nil, 0)
	g.lastBatch = g.node.wal.GetOpenBatchNumber()
}

// storeCommit writes the commit index if it has advanced. Nothing waits for its sync.
func (g *group) storeCommit() {
	if g.appliedIndex > g.storedCommit {
		g.storedCommit = g.appliedIndex
		g.writeCommit()
	}
}

func (g *group) writeCommit() {
	if g.storedCommit > g.log.base.index {
		g.node.wal.Append(wire.AppendUints(g.node.metadataBuffer[:0], recordCommit, uint64(g.id), g.storedCommit), nil, 0)
	}
}

func (g *group) writeEntry(recordType, index uint64, entry MessageEntry) wal.Extent {
	n := g.node
	metadata := wire.AppendUints(n.metadataBuffer[:0], recordType, uint64(g.id), index, entry.Term, g.log.getID(index-1).Term)
	n.metadataBuffer = wire.AppendBytes(metadata, entry.Command)
	return n.wal.Append(n.metadataBuffer, entry.Payload, entry.Extent.Checksum)
}

// appendEntry stores an entry at index, in place of any entries from there on.
func (g *group) appendEntry(index uint64, entry MessageEntry) {
	g.truncateLog(index - 1)
	extent := g.writeEntry(recordEntry, index, entry)
	if g.isLeader() { // Only leaders replicate and serve reads.
		extent = g.node.wal.CachePayload(extent, entry.Payload)
	}
	g.indexEntry(logEntry{term: entry.Term, command: entry.Command, extent: extent})
	g.lastBatch = g.node.wal.GetOpenBatchNumber()
}

func (g *group) indexEntry(entry logEntry) {
	g.node.wal.Retain(entry.extent)
	g.node.entryCount++
	g.log.entries = append(g.log.entries, entry)
	g.log.payloadBytes += int64(entry.extent.Size)
	switch c := decodeCommand(entry.command); c.kind {
	case commandLastFragment:
		g.log.lastFragmentedIndex = g.log.getLastIndex()
	case commandExclusion:
		g.log.exclusions = append(g.log.exclusions, exclusionEntry{index: g.log.getLastIndex(), value: c.exclusion})
	default:
	}
}

// releaseEntries frees the WAL space of the entries in (low, high].
func (g *group) releaseEntries(low, high uint64) {
	for index := low + 1; index <= high; index++ {
		extent := g.log.getEntry(index).extent
		g.node.wal.Release(extent)
		g.node.entryCount--
		g.log.payloadBytes -= int64(extent.Size)
		delete(g.damagedEntries, index)
	}
	g.log.exclusions = slices.DeleteFunc(g.log.exclusions, func(e exclusionEntry) bool { return e.index > low && e.index <= high })
}

// truncateLog drops the entries after lastIndex. The caller writes the record that says so.
func (g *group) truncateLog(lastIndex uint64) {
	g.releaseEntries(lastIndex, g.log.getLastIndex())
	g.log.entries = g.log.entries[:lastIndex-g.log.base.index]
	g.storedCommit = min(g.storedCommit, lastIndex)
}

// compactLog drops the applied entries up to index.
func (g *group) compactLog(index uint64) {
	if index <= g.log.base.index {
		return
	}
	base := g.records.compact(g.log.getID(index))
	base.floor, base.exclusion = g.log.findFloor(index), g.log.findExclusion(index).value
	g.releaseEntries(g.log.base.index, index)
	g.log.entries = dropPrefix(g.log.entries, int(index-g.log.base.index))
	g.log.base = base
	g.writeState()
}

// replaceLog discards the log and restarts it from another member's base.
func (g *group) replaceLog(base logBase) {
	g.failRequests()
	g.truncateLog(g.log.base.index)
	g.log = entryLog{base: base}
	g.records, g.appliedIndex = newRecordIndex(base), base.index
	g.writeState()
}
