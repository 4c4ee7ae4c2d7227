package replica

import "github.com/zorvane/zorvane/internal/queue"

const (
	joinRetryTicks = 2
	// joinerTimeoutTicks is how long a member counts as rejoining after its last request.
	joinerTimeoutTicks = 10
	// grantTimeoutTicks is how long two voters get to produce a grant before logs are compared.
	grantTimeoutTicks = 30
	copyRetryTicks    = 10
)

// rejoinCheck keeps a replica out of Raft after a start, because its disk may be empty or rolled back and
// so may have forgotten votes and acknowledgements. There are two ways through.
//
// Grant. The leader, on seeing the new [Incarnation], wins a new term and commits an entry while it
// ignores the replica. Both other members then hold everything committed so far, every forgotten
// vote is for an obsolete term, and the new term has no stale Match for the replica.
//
// Comparison, for when the others have no majority. The replica gets a report from both, copies the
// newest of the three logs, and moves to a term above all three. Each forgotten promise was made to
// a member that has a record of it, so it is restored or obsolete. Copying matters: a replica that only
// compared would vote with a short log if the newest member then stalled. One report is enough if the newer of
// the two logs has the [exclusion] of the third member.
//
// Both assume that at most one member at a time has lost synced data. Beyond that, offsets can be reused, so
// a comparison starts a new generation.
type rejoinCheck struct {
	elapsedTicks int
	reports      [queue.ReplicaCount]logReport
	isHalted     bool
	// isFenced is set while the incarnation list has another process for this member.
	isFenced bool
	// See [Node.ListPossibleLosses].
	hasPossibleLoss, isLossRecorded bool

	// source is the member whose log is being copied up to target, or noMember.
	source int
	target EntryID
	// cursor is the local entry after which the next part of the copy is requested.
	cursor         uint64
	copyRetryTicks int
}

type logReport struct {
	isPresent          bool
	term               uint64
	last               EntryID
	isVoter, hasJoined bool
	exclusion          exclusion
}

func (g *rejoinCheck) discardReports() {
	g.source, g.reports = noMember, [queue.ReplicaCount]logReport{}
}

func (g *group) tickRejoinCheck() {
	if g.rejoinCheck.isFenced {
		g.tickFence()
		return
	}
	if g.rejoinCheck.elapsedTicks++; g.rejoinCheck.elapsedTicks%joinRetryTicks == 0 {
		g.sendJoinRequests()
	}
	if g.rejoinCheck.source != noMember {
		if g.rejoinCheck.copyRetryTicks--; g.rejoinCheck.copyRetryTicks <= 0 {
			g.continueCopy()
		}
	}
}

func (g *group) sendJoinRequests() {
	for _, member := range g.listOthers() {
		g.sendMessage(member, &Message{Kind: KindJoinRequest})
	}
}

func (g *group) handleRejoinReply(member int, message *Message) {
	// The incarnation list proves that the reply was produced after its sender had fenced this member's earlier incarnations.
	if g.rejoinCheck == nil || message.Incarnations != g.incarnations {
		return
	}
	switch {
	case message.Kind == KindJoinGrant:
		if g.term < message.Term {
			g.term, g.vote = message.Term, toRaftID(member)
			g.writeState()
		}
		g.catchUpIndex = message.Commit
		g.startRaft()
	case message.Kind == KindLogReport && g.rejoinCheck.source == noMember:
		g.rejoinCheck.reports[member] = logReport{
			isPresent: true, term: message.Term, last: message.Target, isVoter: message.IsVoter, hasJoined: message.HasJoined,
			exclusion: message.Exclusion,
		}
		g.compareLogs()
	case message.Kind == KindCopyReply && member == g.rejoinCheck.source && message.Target == g.rejoinCheck.target && message.Previous.Index == g.rejoinCheck.cursor:
		g.handleCopyReply(message)
	}
}

func (g *group) compareLogs() {
	check := g.rejoinCheck
	isRepairable := g.dropUnrepairableEntries()
	check.reports[g.self] = logReport{isPresent: true, term: g.term, last: g.log.getLastID(), hasJoined: g.hasJoined, exclusion: g.log.getExclusion()}
	newest := g.self
	for member, report := range check.reports {
		if report.last.isNewerThan(check.reports[newest].last) {
			newest = member
		}
	}
	excludedMember := check.reports[newest].exclusion.getExcludedMember()
	highestTerm, voterCount, joinedCount := g.term, 0, 0
	for member, report := range check.reports {
		if !report.isPresent && member != excludedMember {
			return
		}
		highestTerm = max(highestTerm, report.term)
		if report.isVoter && member != excludedMember {
			voterCount++
		}
		if report.hasJoined || member == excludedMember { // Its disk has nothing that the others lack.
			joinedCount++
		}
	}
	if voterCount == 2 && check.elapsedTicks < grantTimeoutTicks {
		return
	}
	if !isRepairable {
		if !check.hasPossibleLoss {
			g.haltRejoinCheck("a committed entry is corrupt and on no other member, so another member's disk was rolled back")
		}
		return
	}
	// A partition that has served had two joined members. With fewer left, two disks are gone.
	if joinedCount < 2 && (g.isInitialized || !g.isInTopology) && !g.acceptLostDisks() {
		return
	}
	if highestTerm > g.term {
		g.term, g.vote = highestTerm, 0
		g.writeState()
	}
	check.isHalted, check.source, check.target, check.cursor = false, newest, check.reports[newest].last, g.log.getLastIndex()
	g.continueCopy()
}

// acceptLostDisks reports whether the partition may continue after the loss of two disks: AcceptDataLoss is set, and the loss is recorded.
func (g *group) acceptLostDisks() bool {
	if !g.node.config.AcceptDataLoss {
		if g.isInitialized {
			g.haltRejoinCheck("two of three members lost their disks, so acknowledged records may be missing")
		}
		return false
	}
	// A partition that the topology lacks may be new, which the next topology would show.
	g.rejoinCheck.hasPossibleLoss = g.isInitialized || g.rejoinCheck.elapsedTicks >= grantTimeoutTicks
	return g.rejoinCheck.isLossRecorded
}

func (g *group) haltRejoinCheck(reason string) {
	if !g.rejoinCheck.isHalted {
		g.rejoinCheck.isHalted = true
		g.getLogger().Error("partition halted: " + reason + "; restore a disk, or restart the members with --accept-data-loss")
	}
}

// continueCopy requests more entries, or passes the rejoin check if the log covers the target.
func (g *group) continueCopy() {
	check := g.rejoinCheck
	if check.target.Index > g.log.base.index && !g.log.containsID(check.target) {
		check.copyRetryTicks = copyRetryTicks
		g.sendMessage(check.source, &Message{Kind: KindCopyRequest, Previous: g.log.getID(check.cursor), Target: check.target})
		return
	}
	g.startLogGeneration()
	g.markJoined()
	g.startRaft()
}

func (g *group) markJoined() {
	g.catchUpIndex, g.hasJoined = 0, true
	g.writeState()
	g.joinBatch = g.lastBatch
}

// handleCopyRequest serves a copy in any stage, since the requester validates it by entry IDs.
func (g *group) handleCopyRequest(member int, request *Message) {
	reply := &Message{Kind: KindCopyReply, Previous: request.Previous, Target: request.Target}
	switch next := request.Previous.Index + 1; {
	case request.Target.Index > g.log.base.index && !g.log.containsID(request.Target):
		reply.Reject = true
	case request.Previous.Index < g.log.base.index:
		reply.Context = encodeLogBase(g.log.base)
	case g.log.containsID(request.Previous):
		reply.Entries = g.log.listMessageEntries(next, g.log.countMessageEntries(next, request.Target.Index+1))
	default:
		reply.RejectHint = g.log.getLastIndex()
	}
	g.sendMessage(member, reply)
}

func (g *group) handleCopyReply(reply *Message) {
	check := g.rejoinCheck
	switch {
	case reply.Reject:
		// The source's log changed, so the comparison is obsolete.
		check.discardReports()
		return
	case !g.log.containsID(reply.Previous) || hasPayload(reply.Entries) && g.node.wal.GetUsage().IsAtLastSpare:
		// The copy may exceed the budget, since the partition may have no majority, and so no trims, until it ends.
		return
	case len(reply.Context) > 0:
		base, err := decodeLogBase(reply.Context)
		if err != nil {
			return
		}
		if !g.log.containsID(base.getID()) {
			g.term = max(g.term, base.term)
			g.replaceLog(base)
		}
		if check.cursor = base.index; base.index >= check.target.Index {
			check.target = base.getID() // the base covers every entry up to the target that ever commits
		}
	case len(reply.Entries) > 0:
		for _, entry := range reply.Entries {
			if check.cursor++; !g.log.containsID(EntryID{Term: entry.Term, Index: check.cursor}) {
				g.appendEntry(check.cursor, entry)
			}
		}
	case check.cursor == g.log.base.index:
		g.getLogger().Error("committed entry differs between members", "index", check.cursor, "member", g.members[check.source])
		return
	default:
		// The logs conflict at the cursor. Retry from before the conflicting term.
		for check.cursor > g.log.base.index && (check.cursor > reply.RejectHint || g.log.getID(check.cursor).Term == reply.Previous.Term) {
			check.cursor--
		}
	}
	g.continueCopy()
}

// finishCatchUp makes the replica a voter once it has applied the entry of its grant.
func (g *group) finishCatchUp() {
	if g.catchUpIndex != 0 && g.appliedIndex >= g.catchUpIndex {
		g.markJoined()
	}
}

// joiner is a replica's state for the passage through the rejoin check of the newest known incarnation of another member.
type joiner struct {
	isJoining   bool
	silentTicks int
	// campaignTerm is the last term for which this replica campaigned while it ignored the member.
	campaignTerm uint64
	// grant is the entry that this replica committed in such a term.
	grant EntryID
	// hasPassed makes this replica ignore late join requests.
	hasPassed bool
}

func (j *joiner) isRejoining() bool { return j.isJoining && j.grant.Index == 0 }

func (j *joiner) tick() {
	if j.silentTicks++; j.isJoining && j.silentTicks >= joinerTimeoutTicks {
		*j = joiner{}
	}
}

// finishJoin follows a Raft message from the member, which only an incarnation that has passed the rejoin check sends.
func (g *group) finishJoin(member int) {
	if j := &g.joiners[member]; !j.hasPassed {
		*j = joiner{hasPassed: true}
		g.timers.isActive = true
	}
}

func (g *group) sendLogReport(member int) {
	g.sendMessage(member, &Message{
		Kind: KindLogReport, Term: g.term, Target: g.log.getLastID(), IsVoter: g.isVoter(), HasJoined: g.hasJoined, Exclusion: g.log.getExclusion(),
	})
}

func (g *group) handleJoinRequest(member int) {
	j := &g.joiners[member]
	if j.hasPassed {
		return
	}
	if !j.isJoining && g.rejoinCheck != nil {
		g.sendJoinRequests() // The member's node just started, so skip the retry delay.
	}
	j.isJoining, j.silentTicks = true, 0
	if j.grant.Index != 0 {
		g.sendGrant(member)
	} else if g.isLeader() && j.campaignTerm != g.term && g.hasUsableLeader() {
		g.restartElection()
	}
}

func (g *group) markCampaignStart() {
	for member := range g.joiners {
		if j := &g.joiners[member]; j.isJoining {
			j.campaignTerm = g.term
		}
	}
}

// grantJoins runs when the leader has applied an entry of its own term.
func (g *group) grantJoins() {
	for member := range g.joiners {
		if j := &g.joiners[member]; j.isRejoining() && j.campaignTerm == g.term {
			j.grant = EntryID{Term: g.term, Index: g.appliedIndex}
			g.sendGrant(member)
		}
	}
}

func (g *group) sendGrant(member int) {
	j := &g.joiners[member]
	g.timers.isActive = true
	g.sendMessage(member, &Message{Kind: KindJoinGrant, Term: j.grant.Term, Commit: j.grant.Index})
}
