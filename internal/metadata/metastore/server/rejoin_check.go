package server

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// The rejoin check decides when a member may start etcd. Raft assumes that a disk never loses what was synced, and a
// member cannot detect that its disk is an old copy, so every start is treated as one. There are two ways through:
//
//  1. Barrier. If the others have a leader, it commits a write, hands over to a new leader, and waits for that term's
//     first entry, all after this start and without this member. Every committed entry is then on a majority that
//     excludes this member, so its vote cannot elect a candidate that lacks one. The new leader also has no record of
//     what this member once acknowledged, so it replicates from wherever this member's log now ends.
//  2. Comparison. Otherwise all voters report their logs, and the waiting member with the newest log starts, one at a
//     time, until a bare majority runs. That majority includes the newest log and needs all of its votes to elect
//     anyone. The remaining members then take the barrier. A member first reports itself as running and then decides
//     again, so of two that each selected itself as the next, one reads the other's report.
//
// Invariant: no committed entry is lost while the disks that have lost data, and have not caught up since, are fewer
// than half of the smallest number of voters that the cluster has had: old disks store that membership. A pair of voters
// (voter_pair.go) may lose one. With a majority empty or damaged, no member passes the check.

// initialTerm is the term of the entries that create a cluster. The first leader has a greater one.
const initialTerm = 1

// report is the state that a member sends to the others.
type report struct {
	Name    string
	PeerURL string
	// IsRunning is true from the moment the member passed the rejoin check.
	IsRunning bool
	// IsListening is true once etcd accepts Raft messages, and IsCaughtUp once it has applied a write of its own.
	IsListening, IsCaughtUp bool
	IsLeader                bool
	// LastTerm and LastIndex identify the last entry of the log, and are 0 if the disk is empty or damaged. A running
	// member reports a lower bound.
	LastTerm, LastIndex uint64
	IsDamaged           bool
	// IsRemoved is true if the membership on the disk lacks the disk's own member ID.
	IsRemoved bool
	// ClusterID and MemberID are 0, and Voters is empty, if unknown. Voters maps names to member IDs.
	ClusterID, MemberID uint64
	Voters              map[string]uint64
	// Evicted names the members that may return after a removal. Only a member that is caught up reports it.
	Evicted []string
	// Origin is the configured source of a new cluster, or empty.
	Origin string

	// Release 0.2.0 reports none of the fields below. CommitIndex is the entry after which Voters and HasLearners hold.
	CommitIndex uint64
	HasLearners bool
	// PairConfirmation is the write that has confirmed the two Voters, if any.
	PairConfirmation entryID
	// FreeTerm is the lowest term from which on the member has not voted, and so has not led.
	FreeTerm uint64
	// RunID changes at each entry into the rejoin check.
	RunID uint64
	// RestoreSource is the [Restorer.Source] of the last file that the member has received, or empty.
	RestoreSource string
}

func getFreeTerm(state *raftpb.HardState) uint64 {
	if state.GetVote() != 0 {
		return state.GetTerm() + 1
	}
	return state.GetTerm()
}

// compareLogs orders members as Raft orders logs, and by name if those are equal.
func compareLogs(a, b report) int {
	return cmp.Or(cmp.Compare(a.LastTerm, b.LastTerm), cmp.Compare(a.LastIndex, b.LastIndex), cmp.Compare(b.Name, a.Name))
}

type action int

const (
	// actionWait keeps the member waiting. The member collects reports again.
	actionWait action = iota
	// actionRequestBarrier requests a barrier from the leader, and starts etcd if that succeeds.
	actionRequestBarrier
	// actionStart starts etcd as a member of the existing cluster.
	actionStart
	// actionCreate starts etcd as a founding member of a new cluster.
	actionCreate
)

type decision struct {
	action action
	// leader is set for actionRequestBarrier, and reason for actionWait.
	leader, reason string
	// isCandidate is true for the member that should call the first election, because no log is newer.
	isCandidate bool
	// logHeader is set after a comparison. isDiskObsolete is true if the member's disk is not that of a voter with its member ID.
	logHeader
	isDiskObsolete bool
	// copySource, if it has a name, supplies the database of a member whose own disk is not used.
	copySource report
	// pairConfirmation is the one on which a comparison relied.
	pairConfirmation entryID
}

func waitBecause(format string, arguments ...any) decision {
	return decision{action: actionWait, reason: fmt.Sprintf(format, arguments...)}
}

// decideRejoinAction returns the next step of a member in the rejoin check. It does no I/O. REQUIRES: others holds the members that answered
// a request sent after self last stopped; configured names the members in --members.
func decideRejoinAction(self report, others []report, configured []string) decision {
	all := append([]report{self}, others...)
	slices.SortFunc(all, func(a, b report) int { return compareLogs(b, a) })
	if index := slices.IndexFunc(all, func(r report) bool { return r.IsLeader }); index >= 0 {
		leader := all[index]
		if self.ClusterID != 0 && self.ClusterID != leader.ClusterID {
			return waitBecause("this disk is from cluster %x, but %s leads cluster %x: empty the wrong data directory", self.ClusterID, leader.Name, leader.ClusterID)
		}
		if len(leader.Voters) == pairSize && leader.Voters[self.Name] != 0 {
			return waitBecause("%s has not noticed yet that it has lost its quorum", leader.Name)
		}
		next := decision{action: actionRequestBarrier, leader: leader.Name}
		if leader.CommitIndex > 0 && mayEvictedMemberRun(all, leader.Voters, configured) {
			next.copySource = leader
		}
		return next
	}

	if all[0].LastTerm > initialTerm {
		return decideByComparison(self, all, configured)
	}
	if missing := listMissing(configured, all); len(missing) > 0 {
		return waitForMissing(missing)
	}
	next := decideCreation(self, all)
	next.isCandidate = self.Name == slices.Min(configured)
	return next
}

// listMissing returns the sorted, distinct names that have no report.
func listMissing(names []string, reports []report) []string {
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(names))), func(name string) bool {
		return slices.ContainsFunc(reports, func(r report) bool { return r.Name == name })
	})
}

// mayEvictedMemberRun reports whether a member that is no voter may still run with an earlier membership. With the vote of an empty or
// old disk, it could then have a majority of that.
func mayEvictedMemberRun(all []report, voterIDs map[string]uint64, configured []string) bool {
	return slices.ContainsFunc(configured, func(name string) bool {
		return voterIDs[name] == 0 && !slices.ContainsFunc(all, func(r report) bool { return r.Name == name && !r.IsRunning })
	})
}

// listSuccessors returns the members that could lead after a barrier for the named one, best first.
func listSuccessors(name, leader string, others []report) (successors []string) {
	for _, r := range slices.Backward(slices.SortedFunc(slices.Values(others), compareLogs)) {
		// A handover drops the writes in flight, and a starting member would repeat its first one only after 7 s.
		// The second condition is invariant 2 of a pair.
		if r.IsCaughtUp && r.Name != leader && (len(r.Voters) != pairSize || r.Voters[name] != 0) {
			successors = append(successors, r.Name)
		}
	}
	return successors
}

func waitForMissing(names []string) decision {
	return waitBecause("there is no leader, and the members %v are unreachable or not in --members", names)
}

// decideByComparison handles a cluster without a leader. REQUIRES: all is sorted, newest log first.
func decideByComparison(self report, all []report, configured []string) decision {
	// The majority is that of the newest log whose member can campaign. A newer log, of an evicted member or a learner, can name
	// further voters, and those must have answered too.
	voterIDs, candidate := map[string]uint64{}, all[0]
	if index := slices.IndexFunc(all, func(r report) bool { return r.MemberID != 0 && r.Voters[r.Name] == r.MemberID }); index >= 0 {
		voterIDs, candidate = all[index].Voters, all[index]
	} else {
		for _, name := range configured {
			voterIDs[name] = 0
		}
	}
	// Two voters have no margin for a difference of one member, so they need the latest membership that anyone knows.
	latest, confirmation := findLatestMembership(all)
	if len(latest.Voters) == pairSize || len(voterIDs) == pairSize && len(latest.Voters) > 0 {
		voterIDs, candidate = latest.Voters, report{ClusterID: latest.ClusterID}
		if index := slices.IndexFunc(all, func(r report) bool { return r.MemberID != 0 && voterIDs[r.Name] == r.MemberID }); index >= 0 {
			candidate = all[index]
		}
	}
	isUnconfirmedPair := len(voterIDs) == pairSize && confirmation == entryID{}
	required := slices.Collect(maps.Keys(voterIDs))
	if isUnconfirmedPair {
		required = append(required, configured...)
	} else if len(voterIDs) != pairSize {
		required = slices.AppendSeq(required, maps.Keys(all[0].Voters))
	}
	if missing := listMissing(required, all); len(missing) > 0 {
		return waitForMissing(missing)
	}
	if reason := checkUnconfirmedPair(all, voterIDs, candidate); isUnconfirmedPair && reason != "" {
		return waitBecause("%s", reason)
	}
	if _, isVoter := voterIDs[self.Name]; !isVoter {
		return waitBecause("the voters %v have no leader", slices.Sorted(maps.Keys(voterIDs)))
	}
	isDiskObsolete := func(r report) bool {
		return r.LastIndex > 0 && (r.IsRemoved || r.MemberID != voterIDs[r.Name] || compareLogs(r, candidate) > 0)
	}
	var voters []report
	for _, r := range all {
		if isDiskObsolete(r) {
			r.LastTerm, r.LastIndex, r.IsRunning, r.Voters = 0, 0, false, nil
		}
		if _, isVoter := voterIDs[r.Name]; isVoter {
			voters = append(voters, r)
		}
	}
	slices.SortFunc(voters, func(a, b report) int { return compareLogs(b, a) })

	next := decideStartOrder(self.Name, voters)
	next.logHeader = logHeader{clusterID: candidate.ClusterID, memberID: voterIDs[self.Name], term: all[0].LastTerm + 1}
	for _, r := range all { // A deposed leader's heartbeat has a commit index that this disk may lack, even if its term has no commit.
		if r.ClusterID == candidate.ClusterID {
			next.term = max(next.term, r.FreeTerm)
		}
	}
	next.isDiskObsolete, next.pairConfirmation = isDiskObsolete(self), confirmation
	isOutdated := next.isDiskObsolete || self.getLastEntry().isOlderThan(confirmation) ||
		self.getLastEntry().isOlderThan(candidate.getLastEntry()) && self.CommitIndex < candidate.CommitIndex && !maps.Equal(self.Voters, candidate.Voters)
	if next.action == actionStart && isOutdated && candidate.CommitIndex > 0 && mayEvictedMemberRun(all, voterIDs, configured) {
		if !candidate.IsListening {
			return waitBecause("%s starts first", candidate.Name)
		}
		next.isDiskObsolete, next.copySource = true, candidate
	}
	return next
}

// decideStartOrder decides whether the named member is the next to start. REQUIRES: voters is complete and sorted, newest log first.
func decideStartOrder(name string, voters []report) decision {
	var running, waiting []report
	var lost []string
	for _, r := range voters {
		if r.ClusterID != 0 && r.ClusterID != voters[0].ClusterID {
			return waitBecause("%s and %s have disks from different clusters: empty the wrong data directory", voters[0].Name, r.Name)
		}
		if r.IsRunning {
			running = append(running, r)
		} else {
			waiting = append(waiting, r)
		}
		if r.LastIndex == 0 {
			lost = append(lost, r.Name)
		}
	}
	switch majority := len(voters)/2 + 1; {
	case len(running) >= majority && len(running) > len(running[0].Voters)/2 || len(waiting) == 0: // running[0] may lack the last eviction.
		return waitBecause("%d members are electing a leader", len(running))
	case len(lost) >= majority:
		return waitBecause("the members %v have lost their data, so committed writes may be gone: restore the cluster with metastore-admin restore", lost)
	}
	// If every waiting member could bypass the newest log, that is the log of the promoted member, and the others hold the entries up to its commit index.
	next := waiting[max(0, slices.IndexFunc(waiting, func(r report) bool { return !canElectWithout(voters[0].Name, append(slices.Clone(running), r)) }))]
	if next.Name != name {
		return waitBecause("%s starts first", next.Name)
	}
	return decision{action: actionStart, isCandidate: voters[0].Name == name}
}

// canElectWithout reports whether one of members, because it lacks a promotion, has a majority among them without the named one.
func canElectWithout(name string, members []report) bool {
	members = slices.DeleteFunc(members, func(r report) bool { return r.Name == name })
	return slices.ContainsFunc(members, func(candidate report) bool {
		voteCount := len(candidate.Voters) - len(listMissing(slices.Collect(maps.Keys(candidate.Voters)), members))
		return candidate.Voters[candidate.Name] != 0 && voteCount > len(candidate.Voters)/2
	})
}

// decideCreation handles a cluster in which no voter has a record of a leader. REQUIRES: voters is complete.
func decideCreation(self report, voters []report) decision {
	if self.LastIndex > 0 {
		return decision{action: actionStart} // Creation was interrupted.
	}
	for _, r := range voters {
		switch {
		case r.IsDamaged:
			return waitBecause("the disk of %s is damaged, and no member has the data: restore the cluster with metastore-admin restore", r.Name)
		case r.LastIndex == 0 && r.Origin == "":
			return waitBecause("no member has data, and %s was started without --bootstrap or --restore: pass one, or run metastore-admin restore", r.Name)
		case r.LastIndex == 0 && self.Origin != "" && r.Origin != self.Origin:
			return waitBecause("this member would create the cluster from %q, but %s from %q", self.Origin, r.Name, r.Origin)
		case r.LastIndex == 0 && self.RestoreSource != "" && r.RestoreSource != "" && r.RestoreSource != self.RestoreSource:
			// Two attempts can send equal files. The later one has yet to reach a member, which must stay empty to accept it.
			return waitBecause("this member would restore %s, but %s would restore %s", self.RestoreSource, r.Name, r.RestoreSource)
		}
	}
	// A new etcd requests each peer's membership, and waits 1 s for one that is doing the same. So they start sequentially.
	for _, r := range voters {
		if self.Origin == bootstrapOrigin && r.Name < self.Name && !r.IsListening {
			return waitBecause("%s creates its part of the cluster first", r.Name)
		}
	}
	return decision{action: actionCreate}
}

type verdict int

const (
	verdictUnknown verdict = iota
	verdictIntact
	verdictDamaged
)

// judgeHash compares the hash of this member's keys with the hashes of other members at the same revision. Two members
// are not damaged in the same way, so one match is enough, and it takes two that match each other to overrule this one.
func judgeHash(own uint32, others []uint32) verdict {
	if slices.Contains(others, own) {
		return verdictIntact
	}
	if len(slices.Compact(slices.Sorted(slices.Values(others)))) < len(others) {
		return verdictDamaged
	}
	return verdictUnknown
}
