package replica

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/zorvane/zorvane/internal/queue"
)

// ExclusionDelayTicks is how long neither other member must reach a member before they exclude it. While it is excluded, it
// cannot form a majority with one of them, so a short pause or restart must not exclude it.
const ExclusionDelayTicks = 150

// exclusion says whether a partition commits without one member. The two others then have every commit, so either can restore
// the other in the rejoin check. The values are stored in the WAL. A log's exclusion is that of its last commandExclusion, committed
// or not. It moves one step at a time, in either direction:
//
//	none <-> suspended(member) <-> excluded(member)
//
// Invariants:
//  1. Unless its log's exclusion is none, a replica does not vote for that member, and does not count its votes or acknowledgements.
//  2. A leader takes a step only after it has committed the previous one and an entry of its own term.
//
// So excluded(member) in any log proves that both others have stored suspended(member), and the member counts again only after
// both have stored a later suspended(member). If the newer of their logs has excluded(member), and one of their disks is intact,
// that log therefore has every committed entry. journal/member-exclusion.md has the rules that fail.
type exclusion uint8

const (
	exclusionNone exclusion = 0
	// The index of the member is added to these.
	exclusionSuspended exclusion = 1
	exclusionExcluded  exclusion = exclusionSuspended + queue.ReplicaCount
)

// getIgnoredMember returns the member that is suspended or excluded, or noMember.
func (e exclusion) getIgnoredMember() int {
	if e == exclusionNone {
		return noMember
	}
	return int(e-exclusionSuspended) % queue.ReplicaCount
}

// getExcludedMember returns the member that the rejoin check does not need, or noMember.
func (e exclusion) getExcludedMember() int {
	if e < exclusionExcluded {
		return noMember
	}
	return e.getIgnoredMember()
}

// exclusionEntry is a commandExclusion in a log.
type exclusionEntry struct {
	index uint64
	value exclusion
}

// findExclusion returns the last exclusionEntry up to index, or that of the base.
func (l *entryLog) findExclusion(index uint64) exclusionEntry {
	for i := len(l.exclusions) - 1; i >= 0; i-- {
		if l.exclusions[i].index <= index {
			return l.exclusions[i]
		}
	}
	return exclusionEntry{index: l.base.index, value: l.base.exclusion}
}

func (l *entryLog) getExclusion() exclusion { return l.findExclusion(l.getLastIndex()).value }

func (g *group) isIgnored(member int) bool { return g.log.getExclusion().getIgnoredMember() == member }

func (g *group) hasExcluded(member int) bool {
	return g.log.getExclusion().getExcludedMember() == member
}

// isCounted reports that the member is reachable, and that this replica can form a majority with it.
func (g *group) isCounted(member int) bool { return g.isReachable(member) && !g.isIgnored(member) }

// admitMemberMessage enforces invariant 1 of exclusion. An ignored member that leads was elected in a later term than the
// suspension, which then never commits. So its entries are accepted.
func (g *group) admitMemberMessage(member int, messageType pb.MessageType) bool {
	return !g.isIgnored(member) || messageType == pb.MsgApp || messageType == pb.MsgHeartbeat || messageType == pb.MsgSnap
}

// getThirdMember returns the member that is neither this one nor the argument.
func (g *group) getThirdMember(member int) int { return 0 + 1 + 2 - g.self - member }

// contact is when this replica or the third member last reached a member. One broken link must not exclude it: the loss of the
// leader would then stop the partition.
type contact struct {
	// silentTicks counts from the start of the replica until wasReached is set.
	silentTicks int
	wasReached  bool
}

func (g *group) recordContact(member int) { g.contacts[member] = contact{wasReached: true} }

func (g *group) tickContacts() {
	for _, member := range g.listOthers() {
		if g.contacts[member].silentTicks++; g.isReachable(member) {
			g.recordContact(member)
		}
	}
}

// canCommitWith reports that the member can store a suspension. Until it has, the suspended member cannot replace it.
func (g *group) canCommitWith(member int) bool {
	return g.hasSpace(member) && g.getMatchIndexes()[member] >= g.appliedIndex
}

// rejoinIfNoLeaderComes returns a replica that waits for the entry of its grant to the rejoin check. If one of the others has
// suspended the second, they need its vote for a leader.
func (g *group) rejoinIfNoLeaderComes() {
	if g.catchUpIndex != 0 && g.timers.leaderlessTicks >= grantTimeoutTicks {
		g.timers.leaderlessTicks = 0
		g.stopRaft()
		g.start()
	}
}

// planExclusion returns the next step from current, or current.
func (g *group) planExclusion(current exclusion) exclusion {
	delayTicks := g.node.exclusionDelayTicks
	member := current.getIgnoredMember()
	if member == noMember {
		for _, other := range g.listOthers() {
			if delayTicks > 0 && g.contacts[other].silentTicks >= delayTicks && g.canCommitWith(g.getThirdMember(other)) {
				return exclusionSuspended + exclusion(other)
			}
		}
		return exclusionNone
	}
	// A leader that has just started keeps the exclusion, so that the other survivor may restart next.
	hasReturned := member == g.self || g.contacts[member].wasReached && g.contacts[member].silentTicks < max(delayTicks, 1)
	switch {
	case !hasReturned:
		return exclusionExcluded + exclusion(member)
	case current >= exclusionExcluded:
		return exclusionSuspended + exclusion(member)
	default:
		return exclusionNone
	}
}

// advanceExclusion proposes the leader's next step.
func (g *group) advanceExclusion() {
	current := g.log.findExclusion(g.log.getLastIndex())
	if next := g.planExclusion(current.value); next != current.value && current.index <= g.appliedIndex && g.hasAppliedCurrentTerm() {
		g.proposeCommand(requester{}, command{kind: commandExclusion, exclusion: next})
	}
}

// SetExclusionDelay lets the node's leaders exclude a member after delayTicks, or never if that is 0. Release 0.2.0 cannot read an exclusion.
func (n *Node) SetExclusionDelay(delayTicks int) { n.exclusionDelayTicks = delayTicks }
