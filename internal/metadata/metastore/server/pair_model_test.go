package server

import (
	"bytes"
	"fmt"
	"io"
	"iter"
	"log"
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// pairModel runs etcd's Raft library as etcd does, on a network that loses, delays and duplicates messages: a leader sends entries
// before it stores them, a commit index is synced only with other changes, and entries and membership changes are applied later.
type pairModel struct {
	random  *rand.Rand
	members []*pairMember
	packets []pairPacket
	// committed has every entry that any member has applied. memberships[i] holds after i of them.
	committed   []*raftpb.Entry
	memberships []pairMembership
	namesByID   map[uint64]string
	stepCount   int
	nextID      uint64
	// maxDelay and lossProbability describe the network.
	maxDelay        int
	lossProbability float64
}

// pairViolation is the panic value of a lost entry.
type pairViolation string

type pairMembership struct {
	voters  map[string]uint64
	removed []uint64
}

func (c pairMembership) getConfState() *raftpb.ConfState {
	return raftpb.EnsureConfState(&raftpb.ConfState{Voters: slices.Sorted(maps.Values(c.voters))})
}

type pairPacket struct {
	deliveryStep int
	message      *raftpb.Message
}

// pairDisk is copied by value. entries follows base, and is never changed in place.
type pairDisk struct {
	memberID, term, vote, commitIndex, databaseIndex uint64
	base, confirmation                               entryID
	entries                                          []*raftpb.Entry
}

func (d *pairDisk) getLastEntry() entryID {
	if len(d.entries) == 0 {
		return d.base
	}
	return entryID{Term: d.entries[len(d.entries)-1].GetTerm(), Index: d.entries[len(d.entries)-1].GetIndex()}
}

type pairMember struct {
	model    *pairModel
	name     string
	disk     pairDisk
	oldDisks []pairDisk
	// hasLoss is set from the loss of data until the member has applied a write of its own.
	// isAdded is set from the proposal of its new ID until then.
	hasLoss, isAdded, isCutOff, isPaused bool
	// process is nil while the member is down.
	process *pairProcess
}

type pairProcess struct {
	rejoinReport report
	tasks        []pairTask
	// node is nil during the rejoin check.
	node       *raft.RawNode
	storage    *raft.MemoryStorage
	unapplied  []*raftpb.Entry
	applied    entryID
	isCaughtUp bool
}

// pairTask is a goroutine of a process. It runs until it calls its pause function, which returns false once the process has ended.
type pairTask struct {
	resume func() (struct{}, bool)
	stop   func()
}

func (p *pairProcess) startTask(run func(pause func() bool)) {
	resume, stop := iter.Pull(func(yield func(struct{}) bool) { run(func() bool { return yield(struct{}{}) }) })
	p.tasks = append(p.tasks, pairTask{resume: resume, stop: stop})
}

func newPairModel(seed uint64, memberCount int) *pairModel {
	g := &pairModel{random: rand.New(rand.NewPCG(seed, 0)), memberships: []pairMembership{{}}, namesByID: map[uint64]string{}, maxDelay: 1}
	for index := range memberCount {
		m := &pairMember{model: g, name: fmt.Sprint("member-", index)}
		m.disk.memberID = g.newMemberID(m.name)
		data, _ := proto.Marshal(&raftpb.ConfChange{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: &m.disk.memberID})
		g.recordApplied(&raftpb.Entry{Type: raftpb.EntryConfChange.Enum(), Term: new(uint64(initialTerm)), Index: new(uint64(index + 1)), Data: data})
		g.members = append(g.members, m)
	}
	count := uint64(memberCount + 1)
	g.recordApplied(&raftpb.Entry{Term: new(uint64(initialTerm + 1)), Index: &count})
	for _, m := range g.members {
		m.disk = pairDisk{memberID: m.disk.memberID, term: initialTerm + 1, commitIndex: count, databaseIndex: count, entries: slices.Clip(g.committed)}
	}
	return g
}

func (g *pairModel) drawBool(probability float64) bool { return g.random.Float64() < probability }

func (g *pairModel) newMemberID(name string) uint64 {
	g.nextID++
	g.namesByID[g.nextID] = name
	return g.nextID
}

func (g *pairModel) getMember(name string) *pairMember {
	return g.members[slices.IndexFunc(g.members, func(m *pairMember) bool { return m.name == name })]
}

// recordApplied checks entry against what the others have applied. It returns the change that takes effect, if any.
func (g *pairModel) recordApplied(entry *raftpb.Entry) *raftpb.ConfChange {
	index := entry.GetIndex()
	if index <= uint64(len(g.committed)) {
		if known := g.committed[index-1]; known.GetTerm() != entry.GetTerm() || !bytes.Equal(known.GetData(), entry.GetData()) {
			panic(pairViolation(fmt.Sprintf("entry %d was applied with term %d and with term %d", index, known.GetTerm(), entry.GetTerm())))
		}
	} else {
		g.committed, g.memberships = append(g.committed, entry), append(g.memberships, g.memberships[index-1])
	}
	if entry.GetType() != raftpb.EntryConfChange {
		return nil
	}
	change, previous := &raftpb.ConfChange{}, g.memberships[index-1]
	_ = proto.Unmarshal(entry.GetData(), change)
	name, next := g.namesByID[change.GetNodeId()], pairMembership{voters: map[string]uint64{}, removed: previous.removed}
	maps.Copy(next.voters, previous.voters)
	switch {
	case change.GetType() == raftpb.ConfChangeAddNode && previous.voters[name] == 0 && !slices.Contains(previous.removed, change.GetNodeId()):
		next.voters[name] = change.GetNodeId()
	case change.GetType() == raftpb.ConfChangeRemoveNode && previous.voters[name] == change.GetNodeId() && len(previous.voters) > pairSize:
		delete(next.voters, name)
		next.removed = append(slices.Clip(previous.removed), change.GetNodeId())
	default:
		return nil
	}
	g.memberships[index] = next
	return change
}

func (m *pairMember) isRunning() bool { return m.process != nil && m.process.node != nil }

func (m *pairMember) getMembership() pairMembership {
	return m.model.memberships[m.process.applied.Index]
}

func (m *pairMember) isLeader() bool {
	return m.isRunning() && m.process.node.BasicStatus().RaftState == raft.StateLeader
}

// pairStorage takes the membership from the database, and makes snapshots of that.
type pairStorage struct {
	*raft.MemoryStorage
	member *pairMember
}

func (s pairStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	d := s.member.disk
	return &raftpb.HardState{Term: &d.term, Vote: &d.vote, Commit: new(max(d.commitIndex, d.databaseIndex))}, s.member.getMembership().getConfState(), nil
}

func (s pairStorage) Snapshot() (*raftpb.Snapshot, error) {
	applied := s.member.process.applied
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &applied.Index, Term: &applied.Term, ConfState: s.member.getMembership().getConfState()}}, nil
}

func (m *pairMember) startRaft() {
	p, d := m.process, m.disk
	if p.storage = raft.NewMemoryStorage(); d.base.Index > 0 {
		_ = p.storage.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &d.base.Index, Term: &d.base.Term}})
	}
	_ = p.storage.Append(d.entries)
	if d.databaseIndex > 0 {
		p.applied = entryID{Term: m.model.committed[d.databaseIndex-1].GetTerm(), Index: d.databaseIndex}
	}
	// The model calls elections itself, because the library's timeouts are not seeded.
	p.node, _ = raft.NewRawNode(&raft.Config{
		ID: d.memberID, Storage: pairStorage{p.storage, m}, Applied: d.databaseIndex, ElectionTick: math.MaxInt32, HeartbeatTick: 1, PreVote: true,
		MaxSizePerMsg: 64, MaxInflightMsgs: 16, Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
}

// stepDown stands for the library's check of the quorum, and for the timeout of a transfer. A restart keeps the unsynced commit index.
func (m *pairMember) stepDown() {
	m.applyEntries(len(m.process.unapplied))
	m.disk.databaseIndex = m.process.applied.Index
	m.startRaft()
}

func (m *pairMember) stopProcess() {
	if p := m.process; p != nil {
		m.process, m.isPaused = nil, false
		for _, task := range p.tasks {
			task.stop()
		}
	}
}

func (m *pairMember) applyEntries(count int) {
	p := m.process
	for _, entry := range p.unapplied[:count] {
		if change := m.model.recordApplied(entry); change != nil {
			p.node.ApplyConfChange(change)
		}
		p.applied = entryID{Term: entry.GetTerm(), Index: entry.GetIndex()}
	}
	p.unapplied = p.unapplied[count:]
}

func (m *pairMember) sendMessages(messages []*raftpb.Message) {
	g := m.model
	for _, message := range messages {
		if message.GetType() == raftpb.MsgSnap {
			m.process.node.ReportSnapshot(message.GetTo(), raft.SnapshotFinish)
		}
		if slices.Contains(m.getMembership().removed, message.GetTo()) || m.isCutOff != g.getMember(g.namesByID[message.GetTo()]).isCutOff || g.drawBool(g.lossProbability) {
			continue
		}
		g.packets = append(g.packets, pairPacket{g.stepCount + 1 + g.random.IntN(g.maxDelay), proto.CloneOf(message)})
		if g.drawBool(g.lossProbability / 4) { // A duplicate that may outlive its sender and its recipient.
			g.packets = append(g.packets, pairPacket{g.stepCount + g.random.IntN(300), proto.CloneOf(message)})
		}
	}
}

// handleReady performs what Raft asks for. With crashes, the process ends between a leader's messages and its write.
func (m *pairMember) handleReady(crashes bool) {
	p, d := m.process, &m.disk
	if !p.node.HasReady() {
		return
	}
	ready, isLeader := p.node.Ready(), m.isLeader()
	if isLeader {
		m.sendMessages(ready.Messages)
	}
	if crashes {
		m.stopProcess()
		return
	}
	if !raft.IsEmptySnap(ready.Snapshot) {
		_ = p.storage.ApplySnapshot(ready.Snapshot)
		d.base = entryID{Term: ready.Snapshot.GetMetadata().GetTerm(), Index: ready.Snapshot.GetMetadata().GetIndex()}
		d.entries, d.databaseIndex, p.applied, p.unapplied = nil, d.base.Index, d.base, nil
	}
	if len(ready.Entries) > 0 {
		_ = p.storage.Append(ready.Entries)
		d.entries = slices.Concat(d.entries[:ready.Entries[0].GetIndex()-d.base.Index-1], ready.Entries)
	}
	if state := p.node.BasicStatus().HardState; ready.MustSync || !raft.IsEmptySnap(ready.Snapshot) {
		d.term, d.vote, d.commitIndex = state.GetTerm(), state.GetVote(), state.GetCommit()
	}
	p.unapplied = append(p.unapplied, ready.CommittedEntries...)
	if !isLeader {
		if slices.ContainsFunc(p.unapplied, func(e *raftpb.Entry) bool { return e.GetType() == raftpb.EntryConfChange }) {
			m.applyEntries(len(p.unapplied))
		}
		m.sendMessages(ready.Messages)
	}
	p.node.Advance(ready)
}

func (g *pairModel) deliverPackets() {
	due := g.packets
	g.packets = nil
	for _, packet := range due {
		message := packet.message
		switch recipient, sender := g.getMember(g.namesByID[message.GetTo()]), g.getMember(g.namesByID[message.GetFrom()]); {
		case packet.deliveryStep > g.stepCount || recipient.isPaused:
			g.packets = append(g.packets, packet)
		case !recipient.isRunning() || recipient.disk.memberID != message.GetTo():
		case !slices.Contains(recipient.getMembership().removed, message.GetFrom()):
			_ = recipient.process.node.Step(message)
		case sender.isRunning() && sender.disk.memberID == message.GetFrom() && g.drawBool(0.02): // etcd answers that the sender was removed.
			sender.stopProcess()
		}
	}
}
