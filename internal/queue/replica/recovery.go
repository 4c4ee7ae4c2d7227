package replica

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/queue/wal"
	"github.com/zorvane/zorvane/internal/queue/wire"
)

// recoveredPartition collects the records of one partition. Entries are keyed by index, because
// relocation and the reclaiming of log files leave them out of order and with temporary gaps.
type recoveredPartition struct {
	hasState     bool
	members      [queue.ReplicaCount]string
	term, vote   uint64
	hasJoined    bool
	incarnations Incarnations
	base         logBase
	commit       uint64
	entries      map[uint64]recoveredEntry
	// maxIndex is at least the highest key of entries.
	maxIndex uint64
}

type recoveredEntry struct {
	logEntry
	previousTerm uint64
	isDamaged    bool
}

// Open recovers a node from the WAL in fileSystem. This is the only function of the package that
// performs I/O by itself. The driver owns the returned log.
//
// Each replica gets the longest prefix of its log that is provably contiguous. Whatever corruption or
// rollback removed is restored by the rejoin check, which every replica passes after every start.
func Open(config Config, fileSystem wal.FileSystem, options wal.Options) (*Node, *wal.Log, error) {
	n := &Node{
		config:     config,
		nonce:      config.Random.Uint64(),
		groups:     map[uint32]*group{},
		peers:      map[string]*peer{},
		tombstones: map[uint32]struct{}{},
		inflight:   inflightAccount{bytesByTenant: map[uint64]int64{}},
	}
	partitions := map[uint32]*recoveredPartition{}
	var err error
	n.wal, err = wal.Open(fileSystem, options, func(record wal.RecoveredRecord) error { return n.replayRecord(partitions, record) })
	if err != nil {
		return nil, nil, err
	}
	for _, id := range slices.Sorted(maps.Keys(partitions)) {
		recovered := partitions[id]
		if _, isDeleted := n.tombstones[id]; isDeleted || !recovered.hasState {
			continue
		}
		if !slices.Contains(recovered.members[:], config.Name) {
			err := fmt.Errorf("the WAL belongs to another node: partition %d has members %q, and this node is %q", id, recovered.members, config.Name)
			return nil, nil, errors.Join(err, n.wal.Close())
		}
		n.addGroup(id, recovered.members).restore(recovered)
	}
	n.startLogFile()
	for _, g := range n.groupList {
		g.start()
	}
	return n, n.wal, nil
}

func (n *Node) replayRecord(partitions map[uint32]*recoveredPartition, record wal.RecoveredRecord) error {
	d := wire.NewDecoder(record.Metadata)
	recordType, id := d.ReadUint(), d.ReadUint32()
	p := partitions[id]
	if p == nil {
		p = &recoveredPartition{entries: map[uint64]recoveredEntry{}}
		partitions[id] = p
	}
	switch recordType {
	case recordState:
		p.hasState, p.term, p.vote, p.hasJoined = true, d.ReadUint(), d.ReadUint(), d.ReadBool()
		p.truncateEntries(d.ReadUint())
		p.base = readLogBase(&d)
		for i := range p.members {
			p.members[i] = string(d.ReadBytes())
		}
		if !d.IsEmpty() {
			p.incarnations = readIncarnations(&d)
		}
		p.base.readLastFields(&d)
	case recordEntry, recordRewrittenEntry:
		index, term, previousTerm := d.ReadUint(), d.ReadUint(), d.ReadUint()
		if recordType == recordEntry {
			p.truncateEntries(index)
		}
		entry := logEntry{term: term, command: bytes.Clone(d.ReadBytes()), extent: record.Extent}
		p.entries[index] = recoveredEntry{logEntry: entry, previousTerm: previousTerm, isDamaged: record.IsDamaged}
		p.maxIndex = max(p.maxIndex, index)
	case recordCommit:
		p.commit = d.ReadUint()
	case recordTombstone:
		n.tombstones[id] = struct{}{}
	default:
		return fmt.Errorf("%w: WAL record type %d", wire.ErrMalformed, recordType)
	}
	return d.Finish()
}

func (p *recoveredPartition) truncateEntries(lastIndex uint64) {
	for ; p.maxIndex > lastIndex && len(p.entries) > 0; p.maxIndex-- {
		delete(p.entries, p.maxIndex)
	}
}

func (g *group) restore(recovered *recoveredPartition) {
	g.term, g.vote, g.hasJoined, g.log.base = recovered.term, recovered.vote, recovered.hasJoined, recovered.base
	g.incarnations = recovered.incarnations
	for {
		last := g.log.getLastID()
		entry, exists := recovered.entries[last.Index+1]
		// The term check rejects a superseded entry that a lost record should have replaced.
		if !exists || entry.previousTerm != last.Term {
			break
		}
		g.indexEntry(entry.logEntry)
		if entry.isDamaged {
			g.markDamaged(last.Index + 1)
		}
	}
	g.storedCommit = min(recovered.commit, g.log.getLastIndex())
	if lastTerm := g.log.getLastID().Term; lastTerm > g.term {
		g.term, g.vote = lastTerm, 0
	}
}
