package replica

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/zorvane/zorvane/internal/queue/wire"
)

// maxStagedBytes bounds what admission does not yet see in the WAL, and what is added to a full log file.
const maxStagedBytes = 64 << 10

// staging collects the records of one call of HandleRequests, so that each partition proposes its part in one Raft step. That
// makes one message and one acknowledgement per follower, which cost more than a small record itself.
//
// Invariants:
//  1. Nothing is staged between calls of the Node's methods, so no leadership ends while its entries are staged.
//  2. A staged entry is charged to Node.inflight.
type staging struct {
	groups    []*group
	sizeBytes int64
}

func (g *group) stageEntry(pending proposal, entry MessageEntry) {
	n := g.node
	if len(g.stagedEntries) == 0 {
		n.staging.groups = append(n.staging.groups, g)
	}
	pending.entry = EntryID{Term: g.term, Index: g.log.getLastIndex() + 1 + uint64(len(g.stagedEntries))}
	g.stagedProposals, g.stagedEntries = append(g.stagedProposals, pending), append(g.stagedEntries, entry)
	n.staging.sizeBytes += pending.chargedBytes
	n.inflight.addBytes(pending.tenant, pending.chargedBytes)
}

func (n *Node) proposeStagedEntries() {
	for _, g := range n.staging.groups {
		g.proposeStagedEntries()
		clear(g.stagedEntries)
		g.stagedProposals, g.stagedEntries = g.stagedProposals[:0], g.stagedEntries[:0]
	}
	clear(n.staging.groups)
	n.staging = staging{groups: n.staging.groups[:0]}
}

func (g *group) proposeStagedEntries() {
	raftEntries := make([]*pb.Entry, len(g.stagedEntries))
	for i := range raftEntries {
		raftEntries[i] = &pb.Entry{Data: g.stagedEntries[i].Command}
	}
	if g.raft.Step(&pb.Message{Type: pb.MsgProp.Enum(), From: new(toRaftID(g.self)), Entries: raftEntries}) != nil {
		// The leadership is being transferred. An upload may refer to an entry that was not added.
		g.uploads = nil
		for _, pending := range g.stagedProposals {
			g.finishProposal(pending, wire.CodeUnavailable)
		}
		return
	}
	g.proposals = append(g.proposals, g.stagedProposals...)
	g.timers.isActive = true
	g.newEntries, g.newEntriesIndex = g.stagedEntries, g.stagedProposals[0].entry.Index
	g.processReady()
	g.newEntries = nil
}
