package replica

import (
	"slices"

	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/queue/wire"
)

// Incarnation identifies one passage of a member through the rejoin check.
type Incarnation struct {
	// Sequence orders the incarnations of a member. Nonce is drawn at each start of its process.
	Sequence, Nonce uint64
}

func (i Incarnation) isNewerThan(other Incarnation) bool {
	return i.Sequence > other.Sequence || i.Sequence == other.Sequence && i.Nonce > other.Nonce
}

// Incarnations holds the newest known incarnation of each member. It fences a process that still runs after another one has taken its
// name: otherwise each could form a majority with a different member. It is stored with the replica, and every message carries it.
//
// Invariants:
//  1. A replica ignores the votes, entries and acknowledgements of an incarnation that is older than the one in its list.
//  2. An incarnation passes the rejoin check only after the other members have it in their incarnation lists. An excluded
//     member need not: an older incarnation ignores it until it has committed an entry with the third.
type Incarnations [queue.ReplicaCount]Incarnation

func (r *Incarnations) appendEncoded(buffer []byte) []byte {
	for _, incarnation := range r {
		buffer = wire.AppendUints(buffer, incarnation.Sequence, incarnation.Nonce)
	}
	return buffer
}

func readIncarnations(d *wire.Decoder) (incarnations Incarnations) {
	for member := range incarnations {
		incarnations[member] = Incarnation{Sequence: d.ReadUint(), Nonce: d.ReadUint()}
	}
	return incarnations
}

// mergeIncarnations adopts the newer incarnations of received. A replica that is itself superseded returns to the rejoin check, because
// its successor may have voted and acknowledged in its name. If it had passed the rejoin check, it is fenced there.
func (g *group) mergeIncarnations(received *Incarnations) {
	previous := g.incarnations
	for member, incarnation := range received {
		if incarnation.isNewerThan(g.incarnations[member]) {
			g.incarnations[member], g.joiners[member] = incarnation, joiner{}
		}
	}
	switch {
	case g.incarnations == previous:
		return
	case g.incarnations[g.self] != previous[g.self] && g.raft != nil:
		g.fenceReplica()
	case g.incarnations[g.self] != previous[g.self] && !g.isFenced():
		g.enterRejoinCheck()
	case g.rejoinCheck != nil:
		g.rejoinCheck.discardReports()
	}
	g.writeState()
}

// fenceTicks outlasts the heartbeats that were queued for a process before its peers switched to its successor.
const fenceTicks = 50

func (g *group) isFenced() bool { return g.rejoinCheck != nil && g.rejoinCheck.isFenced }

// tickFence starts a new incarnation if the other members still send to this process, so that the successor is gone.
func (g *group) tickFence() {
	if g.rejoinCheck.elapsedTicks++; g.rejoinCheck.elapsedTicks >= fenceTicks && slices.ContainsFunc(g.listOthers(), g.isReachable) {
		g.start()
	}
}

// fenceReplica silences the replica.
func (g *group) fenceReplica() {
	g.rejoinCheck = &rejoinCheck{source: noMember, isFenced: true}
	g.getLogger().Warn("another process has joined the partition under this node's name")
	g.stopRaft()
}

// stopRaft discards what a restart of the process would.
func (g *group) stopRaft() {
	g.failRequests()
	g.observeLeader(noMember)
	g.raft, g.catchUpIndex, g.joiners = nil, 0, [queue.ReplicaCount]joiner{}
	g.node.heldMessages = slices.DeleteFunc(g.node.heldMessages, func(held heldMessage) bool { return held.group == g })
}
