package replica

import (
	"fmt"
	"io"
	"log"
	"log/slog"
	"math"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/zorvane/zorvane/internal/queue"
)

const (
	noMember = -1
	// maxInflightMessages bounds the unacknowledged appends to one follower.
	maxInflightMessages = 64
)

// group is this node's replica of one partition. Members are identified by their index.
//
// A replica goes through three stages after every start:
//  1. Rejoining (rejoinCheck != nil): it ignores Raft entirely.
//  2. Catching up (appliedIndex < catchUpIndex): it accepts entries, but neither votes nor campaigns.
//  3. Voter.
//
// Invariant: no vote, request for votes or append acknowledgement is delivered, not even to this
// replica itself, before every WAL record that the replica wrote earlier is synced.
type group struct {
	node    *Node
	id      uint32
	members [queue.ReplicaCount]string
	self    int
	peers   [queue.ReplicaCount]*peer // nil at self
	// isInitialized is queue.Partition.Initialized, and is known only if isInTopology.
	isInTopology, isInitialized bool
	// isRemoved is set while the topology has removed the partition, but its records must be kept.
	isRemoved bool

	// The durable state. hasJoined is set once the replica has been a voter on this disk.
	term, vote   uint64
	hasJoined    bool
	incarnations Incarnations
	log          entryLog
	// lastBatch is the WAL batch of the latest change to the durable state.
	lastBatch uint64
	// joinBatch is the WAL batch in which the replica became a voter.
	joinBatch uint64
	// storedCommit is the commit index that the WAL has. It lags by a tick, and serves only dropUnrepairableEntries.
	storedCommit   uint64
	damagedEntries map[uint64]struct{}
	// repairQueue has the indexes of the damaged entries that are requested next.
	repairQueue []uint64

	appliedIndex uint64
	records      recordIndex
	// tentative is nil until the first PlanPrefixRead.
	tentative *tentativeRecords

	rejoinCheck  *rejoinCheck
	catchUpIndex uint64
	joiners      [queue.ReplicaCount]joiner
	contacts     [queue.ReplicaCount]contact

	// transmissions has the last message with payloads to each member.
	transmissions [queue.ReplicaCount]transmission

	raft   *raft.RawNode
	leader int
	timers timers
	// newEntries supplies the payloads of the entries from newEntriesIndex on, during one Raft step.
	newEntries      []MessageEntry
	newEntriesIndex uint64
	// dropsEmptyAppends is set while a step can only produce appends that announce a commit index.
	dropsEmptyAppends bool

	// stagedProposals and stagedEntries are parallel. See staging.
	stagedProposals []proposal
	stagedEntries   []MessageEntry

	proposals      []proposal
	statusRequests []statusRequest
	uploads        map[uint64]*upload
}

func toRaftID(member int) uint64 { return uint64(member + 1) }

func toMember(raftID uint64) int { return int(raftID) - 1 }

// silentLogger discards the Raft library's log. Its Panic methods still panic with their message.
var silentLogger = &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}

var othersByMember = [queue.ReplicaCount][]int{{1, 2}, {0, 2}, {0, 1}}

func (g *group) listOthers() []int { return othersByMember[g.self] }

func (g *group) areBothOthers(predicate func(member int) bool) bool {
	return predicate(g.listOthers()[0]) && predicate(g.listOthers()[1])
}

func (g *group) isLeader() bool { return g.raft != nil && g.leader == g.self }

func (g *group) isVoter() bool { return g.raft != nil && g.catchUpIndex == 0 }

func (g *group) getLogger() *slog.Logger { return g.node.config.Logger.With("partition", g.id) }

func (g *group) start() {
	g.enterRejoinCheck()
	if g.node.config.DisableRejoinCheck {
		g.incarnations = Incarnations{}
		g.startRaft()
		return
	}
	g.sendJoinRequests()
}

// enterRejoinCheck starts a new incarnation of the replica, from its log alone.
func (g *group) enterRejoinCheck() {
	g.records, g.appliedIndex = newRecordIndex(g.log.base), g.log.base.index
	g.incarnations[g.self] = Incarnation{Sequence: g.incarnations[g.self].Sequence + 1, Nonce: g.node.nonce}
	g.rejoinCheck = &rejoinCheck{source: noMember}
}

// startRaft creates a follower from the current state, in place of any previous Raft instance.
func (g *group) startRaft() {
	rawNode, err := raft.NewRawNode(&raft.Config{
		ID:      toRaftID(g.self),
		Storage: raftStorage{group: g},
		Applied: g.appliedIndex,
		// Only leaders are ticked, so ElectionTick is just the timeout of a leadership transfer.
		// election.go replaces the library's election timer, leader lease and quorum check.
		ElectionTick:              transferTimeoutTicks,
		HeartbeatTick:             1,
		PreVote:                   true,
		AsyncStorageWrites:        true,
		DisableProposalForwarding: true,
		MaxSizePerMsg:             math.MaxUint64, // raftStorage limits messages by payload size
		MaxInflightMsgs:           maxInflightMessages,
		Logger:                    silentLogger,
	})
	if err != nil {
		panic(fmt.Sprintf("invalid Raft configuration for partition %d: %v", g.id, err))
	}
	g.raft, g.rejoinCheck = rawNode, nil
	g.observeLeader(noMember)
	g.resetElectionTimer()
}

func (g *group) sendMessage(member int, message *Message) {
	message.Partition, message.Incarnations, message.ProbeTick = g.id, g.incarnations, g.peers[member].receivedProbeTick
	if !g.admitTransmission(member, message) {
		return
	}
	g.node.config.Output.SendMessage(g.members[member], message)
}

func (g *group) handleRaftMessage(member int, message *Message) {
	g.finishJoin(member)
	if message.RaftType == pb.MsgHeartbeatResp { // It triggers retransmissions.
		g.peers[member].deliveredProbeTick = message.ProbeTick
	}
	if message.IsThirdMemberReachable {
		g.recordContact(g.getThirdMember(member))
	}
	if g.raft == nil || !g.admitMemberMessage(member, message.RaftType) || !g.admitElectionMessage(member, message.RaftType) {
		return
	}
	// One allocation holds the message and the values that it points to.
	storage := &struct {
		raftMessage                        pb.Message
		raftType                           pb.MessageType
		from, to, term, commit, rejectHint uint64
		previous                           EntryID
		reject                             bool
	}{
		raftType: message.RaftType, from: toRaftID(member), to: toRaftID(g.self), term: message.Term,
		commit: message.Commit, rejectHint: message.RejectHint, previous: message.Previous, reject: message.Reject,
	}
	m := &storage.raftMessage
	m.Type, m.From, m.To, m.Term, m.Commit = &storage.raftType, &storage.from, &storage.to, &storage.term, &storage.commit
	m.LogTerm, m.Index, m.Reject, m.RejectHint = &storage.previous.Term, &storage.previous.Index, &storage.reject, &storage.rejectHint
	m.Context = message.Context
	if message.RaftType == pb.MsgSnap {
		base, err := decodeLogBase(message.Context)
		if err != nil {
			return
		}
		m.Snapshot = base.toSnapshot()
	}
	if hasPayload(message.Entries) && g.node.isExhausted() {
		return
	}
	for i, entry := range message.Entries {
		m.Entries = append(m.Entries, newRaftEntry(EntryID{Term: entry.Term, Index: message.Previous.Index + 1 + uint64(i)}, entry.Command))
	}

	g.newEntries, g.newEntriesIndex = message.Entries, message.Previous.Index+1
	g.stepRaft(m)
	g.processReady()
	g.newEntries = nil
	if member == g.leader {
		g.timers.leaderSilentTicks = 0
	}
}

func (g *group) stepRaft(message *pb.Message) {
	// Followers receive the commit index from the next append or heartbeat. Announcing it at once
	// would double the number of messages, and only leaders serve reads.
	if message.GetType() == pb.MsgAppResp && !message.GetReject() {
		g.dropsEmptyAppends = true
	}
	// The errors are for dropped proposals and unknown senders, neither of which reaches this call.
	_ = g.raft.Step(message)
}

// processReady carries out everything that Raft asks for. It follows every step.
func (g *group) processReady() {
	for g.raft != nil && g.raft.HasReady() {
		ready := g.raft.Ready()
		g.storeChanges(&ready)
		if ready.SoftState != nil {
			g.observeLeader(toMember(ready.Lead))
		}
		for _, message := range ready.Messages {
			g.routeMessage(message)
		}
		if g.raft != nil {
			g.answerStatusRequests(ready.ReadStates)
		}
	}
	g.dropsEmptyAppends = false
}

func (g *group) storeChanges(ready *raft.Ready) {
	if state := ready.HardState; state != nil && (state.GetTerm() != g.term || state.GetVote() != g.vote) {
		g.term, g.vote = state.GetTerm(), state.GetVote()
		g.writeState()
		g.observeVote()
	}
	if !raft.IsEmptySnap(ready.Snapshot) {
		base, _ := decodeLogBase(ready.Snapshot.GetData()) // validated by handleRaftMessage
		g.replaceLog(base)
	}
	for _, raftEntry := range ready.Entries {
		entry := MessageEntry{Term: raftEntry.GetTerm()}
		if len(raftEntry.GetData()) > 0 {
			source := &g.newEntries[raftEntry.GetIndex()-g.newEntriesIndex]
			entry.Command, entry.Extent, entry.Payload = source.Command, source.Extent, source.Payload
		}
		g.appendEntry(raftEntry.GetIndex(), entry)
	}
}

func (g *group) routeMessage(message *pb.Message) {
	switch {
	case g.raft == nil:
	case message.GetType() == pb.MsgStorageAppend:
		for _, response := range message.GetResponses() {
			if response.GetType() == pb.MsgStorageAppendResp {
				// It only makes Raft read the entries from raftStorage, which has them. What counts toward a majority is a
				// MsgAppResp or MsgVoteResp, and those wait for the sync even if they are addressed to this replica.
				g.stepRaft(response)
			} else {
				g.holdUntilSynced(response)
			}
		}
	case message.GetType() == pb.MsgStorageApply:
		entries := message.GetEntries()
		g.applyEntries(entries[len(entries)-1].GetIndex())
		for _, response := range message.GetResponses() {
			g.deliverMessage(response)
		}
	case message.GetType() == pb.MsgVote:
		// The rejoin check relies on every term in which votes were requested being durable at the candidate.
		g.holdUntilSynced(message)
	case message.GetType() == pb.MsgApp && len(message.GetEntries()) == 0 && g.dropsEmptyAppends:
	default:
		g.deliverMessage(message)
	}
}

func (g *group) holdUntilSynced(message *pb.Message) {
	n := g.node
	if g.lastBatch <= n.syncedBatch {
		g.deliverMessage(message)
	} else if len(n.heldMessages) < maxHeldMessages {
		batch := g.lastBatch
		if count := len(n.heldMessages); count > 0 {
			batch = max(batch, n.heldMessages[count-1].batch)
		}
		n.heldMessages = append(n.heldMessages, heldMessage{batch: batch, group: g, message: message})
	}
}

func (g *group) deliverMessage(m *pb.Message) {
	if g.raft == nil {
		return
	}
	member := toMember(m.GetTo())
	if member == g.self {
		g.stepRaft(m)
		return
	}
	if m.GetType() == pb.MsgSnap {
		// A snapshot is one small message. If it is lost, the next probe is rejected and Raft sends another.
		g.raft.ReportSnapshot(m.GetTo(), raft.SnapshotFinish)
	}
	if !g.peers[member].isHeard() {
		return
	}
	message := &Message{
		Kind: KindRaft, RaftType: m.GetType(), Term: m.GetTerm(), Commit: m.GetCommit(), Context: m.GetContext(),
		Previous: EntryID{Term: m.GetLogTerm(), Index: m.GetIndex()}, Reject: m.GetReject(), RejectHint: m.GetRejectHint(),
		IsThirdMemberReachable: g.isReachable(g.getThirdMember(member)),
	}
	if count := len(m.GetEntries()); count > 0 {
		if m.GetIndex() < g.log.base.index {
			return // compacted since Raft built the message
		}
		message.Entries = g.log.listMessageEntries(m.GetIndex()+1, count)
	}
	if m.GetType() == pb.MsgSnap {
		message.Context = m.GetSnapshot().GetData()
	}
	g.sendMessage(member, message)
}
