package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

const (
	// rebalanceTicks is how long the preferred leader must keep up before it gets the partition back.
	rebalanceTicks = 10
	// fullTimeoutTicks is how long the only full member keeps leading. Members with equal budgets fill within that time.
	fullTimeoutTicks = 10
	// A leader that commits nothing abdicates after faultCommitTimeoutTicks if it knows of a fault that explains it, and otherwise
	// after commitTimeoutTicks.
	faultCommitTimeoutTicks = 20
	commitTimeoutTicks      = 100
)

func (g *group) canTakeLeadership(member int) bool {
	return g.isCounted(member) && !g.peers[member].health.IsYielding
}

// balanceLeadership hands the partition to another member if this node yields or is the only full one, and otherwise
// returns it to member 0, which spreads leaders as evenly as the topology spreads first members.
func (g *group) balanceLeadership() {
	matchIndexes := g.getMatchIndexes()
	isCandidate := func(member int) bool {
		return g.canTakeLeadership(member) && matchIndexes[member] >= max(g.timers.previousCommit, 1)
	}
	if g.timers.fullTicks++; !g.isOnlyFullMember() {
		g.timers.fullTicks = 0
	}
	target := noMember
	switch {
	case g.node.isYielding || g.timers.fullTicks >= fullTimeoutTicks:
		for i := range g.listOthers() {
			if member := g.listOthers()[(i+int(g.id))%2]; isCandidate(member) && (target == noMember || g.hasSpace(member)) {
				target = member
			}
		}
	case g.self != 0 && isCandidate(0) && g.hasSpace(0):
		if g.timers.preferredSyncTicks++; g.timers.preferredSyncTicks >= rebalanceTicks {
			target = 0
		}
	default:
		g.timers.preferredSyncTicks = 0
	}
	if target != noMember && g.raft.BasicStatus().LeadTransferee == raft.None {
		g.timers.preferredSyncTicks, g.timers.isActive = -rebalanceTicks, true
		g.raft.TransferLeader(toRaftID(target))
	}
}

// abdicateIfStuck asks a follower to campaign when this leader's entries do not commit: they are corrupt, do not arrive, or fit on
// no follower's disk. A transfer would wait for their replication. An election keeps every committed entry, and discards those.
func (g *group) abdicateIfStuck() {
	isDamaged := g.hasUncommittedCorruption()
	isStuck := g.appliedIndex == g.timers.previousCommit && g.appliedIndex < g.log.getLastIndex()
	// The successor needs the third member's vote, and would be no faster if the followers' disks are the cause.
	if !isDamaged && (!isStuck || !g.areBothOthers(g.canTakeLeadership)) {
		g.timers.stuckTicks = 0
		return
	}
	timeoutTicks := commitTimeoutTicks
	if isDamaged || g.node.isYielding || !slices.ContainsFunc(g.listOthers(), g.hasSpace) {
		timeoutTicks = faultCommitTimeoutTicks
	} else if slices.ContainsFunc(g.listOthers(), g.isLinkCongested) {
		g.timers.stuckTicks = 0 // The entries are in transit, and a successor would only add its own.
	}
	if g.timers.stuckTicks++; g.timers.stuckTicks < timeoutTicks {
		return
	}
	g.timers.stuckTicks = 0
	// Only the follower with the longer log can win. Its match index may be unknown until the term's first commit.
	first := g.node.config.Random.IntN(2)
	successor, other := g.listOthers()[first], g.listOthers()[1-first]
	if matchIndexes := g.getMatchIndexes(); g.hasAppliedCurrentTerm() && g.isReachable(other) && matchIndexes[other] > matchIndexes[successor] {
		successor = other
	}
	g.getLogger().Warn("entries do not commit; asking another member to lead", "index", g.appliedIndex+1, "member", g.members[successor])
	g.sendMessage(successor, &Message{Kind: KindRaft, RaftType: pb.MsgTimeoutNow, Term: g.term})
}
