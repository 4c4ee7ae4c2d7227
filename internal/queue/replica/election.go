package replica

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/zorvane/zorvane/internal/queue"
)

const (
	// idleHeartbeatTicks is the interval of an idle partition's own heartbeats. They only catch a
	// leader that lost its role unnoticed; the failure of a node is detected by its peer.
	idleHeartbeatTicks = 20
	leaderTimeoutTicks = 3 * idleHeartbeatTicks
	// maxElectionBackoff bounds the doubling of the election timeout, which lets slow disks finish.
	maxElectionBackoff   = 3
	transferTimeoutTicks = 5
	// leaderlessRequestTicks is how long requests wait for a new leader to decide their outcome.
	leaderlessRequestTicks = 10
)

type timers struct {
	// electionTicks counts down while there is no usable leader.
	electionTicks     int
	campaignCount     int
	leaderlessTicks   int
	leaderSilentTicks int
	unrepairedTicks   int

	// The fields below are used by leaders.
	isActive           bool
	previousCommit     uint64
	preferredSyncTicks int
	fullTicks          int
	stuckTicks         int
}

func (g *group) tick() {
	g.storeCommit()
	g.requestRepairs()
	g.rejoinIfUnrepairable()
	g.rejoinIfNoLeaderComes()
	for member := range g.joiners {
		g.joiners[member].tick()
	}
	g.tickContacts()
	if g.rejoinCheck != nil {
		g.tickRejoinCheck()
	}
	if g.raft == nil {
		return
	}
	if g.hasUsableLeader() {
		g.timers.leaderlessTicks, g.timers.campaignCount = 0, 0
	} else if g.timers.leaderlessTicks++; g.timers.leaderlessTicks == 1 {
		g.resetElectionTimer()
		g.node.config.Output.NotifyChange(g.id)
	} else if g.timers.leaderlessTicks >= leaderlessRequestTicks {
		g.failRequests()
		g.probeForDeletion()
	}
	if g.isLeader() {
		g.advanceExclusion()
		g.tickLeader()
	} else {
		g.tickFollower()
	}
	g.processReady()
}

// probeForDeletion lets a leaderless replica detect that it missed its partition's deletion. Members that share no other
// partition with it have stopped their heartbeats, so Raft sends them nothing.
func (g *group) probeForDeletion() {
	if g.timers.leaderlessTicks%idleHeartbeatTicks == 0 {
		for _, member := range g.listOthers() {
			g.sendMessage(member, &Message{Kind: KindDeletionProbe})
		}
	}
}

// isReachable reports that the member's node is live and that its replica is not rejoining.
func (g *group) isReachable(member int) bool {
	return g.peers[member].isLive() && !g.joiners[member].isRejoining()
}

func (g *group) hasUsableLeader() bool {
	switch others := g.listOthers(); g.leader {
	case noMember:
		return false
	case g.self:
		return g.isCounted(others[0]) || g.isCounted(others[1])
	default:
		return g.isReachable(g.leader) && g.timers.leaderSilentTicks < leaderTimeoutTicks
	}
}

// resetElectionTimer staggers the members, so that the first one in the list usually wins.
func (g *group) resetElectionTimer() {
	backoff := min(g.timers.campaignCount, maxElectionBackoff)
	g.timers.electionTicks = 1 + g.getElectionRank() + g.node.config.Random.IntN(1<<backoff) + 1<<backoff - 1
}

// getElectionRank orders the members' campaigns. A yielding node follows all others.
func (g *group) getElectionRank() int {
	if g.node.isYielding {
		return g.self + queue.ReplicaCount
	}
	return g.self
}

func (g *group) tickFollower() {
	g.timers.leaderSilentTicks++
	if g.timers.leaderlessTicks == 0 || !g.isVoter() || g.lastBatch > g.node.syncedBatch {
		return
	}
	if g.timers.electionTicks--; g.timers.electionTicks <= 0 {
		g.timers.campaignCount++
		g.resetElectionTimer()
		_ = g.raft.Campaign() // never fails
	}
}

// admitElectionMessage keeps a replica that is catching up out of elections, and keeps a member
// that lost contact from deposing a leader that works.
func (g *group) admitElectionMessage(member int, messageType pb.MessageType) bool {
	switch messageType {
	case pb.MsgPreVote:
		return g.isVoter() && (member == g.leader || !g.hasUsableLeader())
	case pb.MsgVote, pb.MsgTimeoutNow:
		return g.isVoter()
	default:
		return true
	}
}

func (g *group) observeLeader(leader int) {
	if g.leader == g.self {
		g.failLeaderRequests()
	}
	g.leader = leader
	g.timers.leaderSilentTicks, g.timers.preferredSyncTicks, g.timers.isActive = 0, 0, true
	g.timers.fullTicks, g.timers.stuckTicks = 0, 0
	g.node.config.Output.NotifyChange(g.id)
}

// observeVote runs after a change of term or vote.
func (g *group) observeVote() {
	// An election is in progress: give it the time for two fsyncs.
	g.timers.leaderlessTicks = max(g.timers.leaderlessTicks, 1)
	g.timers.electionTicks = max(g.timers.electionTicks, transferTimeoutTicks+g.getElectionRank())
	if g.vote == toRaftID(g.self) {
		g.markCampaignStart()
	}
}

// restartElection makes the leader campaign for a new term at once.
func (g *group) restartElection() {
	g.startRaft()
	g.stepRaft(&pb.Message{Type: pb.MsgTimeoutNow.Enum(), From: new(toRaftID(g.self))})
	g.processReady()
}

func (g *group) getMatchIndexes() (matchIndexes [queue.ReplicaCount]uint64) {
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		matchIndexes[toMember(id)] = progress.Match
	})
	return matchIndexes
}

func (g *group) tickLeader() {
	needsHeartbeat := g.timers.isActive || len(g.statusRequests) > 0 || (g.node.tickCount+uint64(g.id))%idleHeartbeatTicks == 0
	if !needsHeartbeat && g.self == 0 && !g.node.isYielding && !g.isOnlyFullMember() && len(g.uploads) == 0 {
		return
	}
	g.timers.isActive = g.appliedIndex != g.timers.previousCommit
	matchIndexes := g.getMatchIndexes()
	for _, member := range g.listOthers() {
		if g.isReachable(member) && matchIndexes[member] < g.log.getLastIndex() {
			g.timers.isActive = true
		}
	}
	g.discardAbandonedFragments()
	g.balanceLeadership()
	g.abdicateIfStuck()
	g.timers.previousCommit = g.appliedIndex
	isTransferring := g.raft.BasicStatus().LeadTransferee != raft.None
	g.timers.isActive = g.timers.isActive || isTransferring
	if needsHeartbeat || isTransferring {
		g.raft.Tick()
	}
}
