package replica

import (
	"bytes"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/queue/wal"
	"github.com/zorvane/zorvane/internal/queue/wire"
)

// The limits on the entries of one message.
const (
	maxMessagePayloadBytes = 512 << 10
	maxMessageEntryCount   = 1024
)

// logBase is the state of a partition just before its first retained entry: Raft's snapshot.
type logBase struct {
	term, index uint64
	position    queue.Position
	isSealed    bool
	sealPayload []byte
	// floor and exclusion end a state record or a snapshot, so appendEncoded and readLogBase omit them.
	floor     uint64
	exclusion exclusion
}

func (b *logBase) getID() EntryID { return EntryID{Term: b.term, Index: b.index} }

func (b *logBase) appendEncoded(buffer []byte) []byte {
	buffer = wire.AppendUints(buffer, b.term, b.index, b.position.Offset, b.position.Checksum, wire.EncodeBool(b.isSealed))
	return wire.AppendBytes(buffer, b.sealPayload)
}

func readLogBase(d *wire.Decoder) logBase {
	return logBase{
		term: d.ReadUint(), index: d.ReadUint(), position: d.ReadPosition(),
		isSealed: d.ReadBool(), sealPayload: bytes.Clone(d.ReadBytes()),
	}
}

func (b *logBase) appendLastFields(buffer []byte) []byte {
	return wire.AppendUints(buffer, b.floor, uint64(b.exclusion))
}

// readLastFields leaves the fields that an earlier release did not write at zero.
func (b *logBase) readLastFields(d *wire.Decoder) {
	if !d.IsEmpty() {
		b.floor = d.ReadUint()
	}
	if !d.IsEmpty() {
		b.exclusion = exclusion(d.ReadUint())
	}
}

func encodeLogBase(base logBase) []byte { return base.appendLastFields(base.appendEncoded(nil)) }

func decodeLogBase(encoded []byte) (logBase, error) {
	d := wire.NewDecoder(encoded)
	base := readLogBase(&d)
	base.readLastFields(&d)
	return base, d.Finish()
}

func (b *logBase) toSnapshot() *pb.Snapshot {
	metadata := &pb.SnapshotMetadata{Index: new(b.index), Term: new(b.term), ConfState: newConfState()}
	return &pb.Snapshot{Data: encodeLogBase(*b), Metadata: metadata}
}

// newConfState returns the only configuration: member i has Raft ID i+1.
func newConfState() *pb.ConfState {
	return pb.EnsureConfState(&pb.ConfState{Voters: []uint64{1, 2, 3}})
}

type logEntry struct {
	term    uint64
	command []byte
	extent  wal.Extent
}

// entryLog is the in-memory index of a partition's Raft log. It includes entries that are not yet
// synced; what waits for the sync is the acknowledgement.
type entryLog struct {
	base    logBase
	entries []logEntry
	// payloadBytes is the size of all payloads in entries.
	payloadBytes int64
	// lastFragmentedIndex is at least the index of the last commandLastFragment.
	lastFragmentedIndex uint64
	// exclusions has each commandExclusion of entries, in order.
	exclusions []exclusionEntry
}

func (l *entryLog) getLastIndex() uint64 { return l.base.index + uint64(len(l.entries)) }

func (l *entryLog) getLastID() EntryID { return l.getID(l.getLastIndex()) }

// getEntry returns nil outside the retained range.
func (l *entryLog) getEntry(index uint64) *logEntry {
	if index <= l.base.index || index > l.getLastIndex() {
		return nil
	}
	return &l.entries[index-l.base.index-1]
}

// getID REQUIRES: base.index <= index <= getLastIndex().
func (l *entryLog) getID(index uint64) EntryID {
	if index == l.base.index {
		return l.base.getID()
	}
	return EntryID{Term: l.getEntry(index).term, Index: index}
}

func (l *entryLog) containsID(id EntryID) bool {
	return id.Index >= l.base.index && id.Index <= l.getLastIndex() && l.getID(id.Index) == id
}

// countMessageEntries returns how many of the entries in [low, high) fit in one message.
func (l *entryLog) countMessageEntries(low, high uint64) int {
	count, payloadBytes := 0, uint32(0)
	for low+uint64(count) < high && count < maxMessageEntryCount && payloadBytes < maxMessagePayloadBytes {
		payloadBytes += l.getEntry(low + uint64(count)).extent.Size
		count++
	}
	return count
}

func (l *entryLog) listMessageEntries(low uint64, count int) []MessageEntry {
	entries := make([]MessageEntry, count)
	for i := range entries {
		entry := l.getEntry(low + uint64(i))
		entries[i] = MessageEntry{Term: entry.term, Command: entry.command, Extent: entry.extent}
	}
	return entries
}

// raftStorage presents a group to the Raft library as a raft.Storage.
type raftStorage struct{ group *group }

func (s raftStorage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	g := s.group
	return &pb.HardState{Term: new(g.term), Vote: new(g.vote), Commit: new(g.appliedIndex)}, newConfState(), nil
}

func (s raftStorage) Entries(low, high, _ uint64) ([]*pb.Entry, error) {
	l := &s.group.log
	if low <= l.base.index {
		return nil, raft.ErrCompacted
	}
	entries := make([]*pb.Entry, l.countMessageEntries(low, high))
	for i := range entries {
		index := low + uint64(i)
		entries[i] = newRaftEntry(l.getID(index), l.getEntry(index).command)
	}
	return entries, nil
}

// newRaftEntry allocates an entry together with the values that it points to.
func newRaftEntry(id EntryID, encodedCommand []byte) *pb.Entry {
	storage := &struct {
		entry pb.Entry
		id    EntryID
	}{id: id}
	storage.entry.Term, storage.entry.Index, storage.entry.Data = &storage.id.Term, &storage.id.Index, encodedCommand
	return &storage.entry
}

func (s raftStorage) Term(index uint64) (uint64, error) {
	switch l := &s.group.log; {
	case index < l.base.index:
		return 0, raft.ErrCompacted
	case index > l.getLastIndex():
		return 0, raft.ErrUnavailable
	default:
		return l.getID(index).Term, nil
	}
}

func (s raftStorage) LastIndex() (uint64, error) { return s.group.log.getLastIndex(), nil }

func (s raftStorage) FirstIndex() (uint64, error) { return s.group.log.base.index + 1, nil }

func (s raftStorage) Snapshot() (*pb.Snapshot, error) { return s.group.log.base.toSnapshot(), nil }
