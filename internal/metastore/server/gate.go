package server

import (
	"cmp"
	"fmt"
	"slices"
)

// The rejoin gate decides when a member may start etcd. Raft assumes that a disk never loses what was synced, and a
// member cannot tell that its disk is an old copy, so every start is treated as one. There are two ways through:
//
//  1. Barrier. If the others have a leader, it commits a write, hands over to a new leader, and waits for that term's
//     first entry, all after this start and without this member. Every committed entry is then on a majority that
//     excludes this member, so its vote cannot elect a candidate that lacks one. The new leader also knows nothing of
//     what this member once acknowledged, so it replicates from wherever this member's log now ends.
//  2. Comparison. Otherwise all voters report their logs, and the waiting member with the newest log starts, one at a
//     time, until a bare majority runs. That majority includes the newest log and needs all of its votes to elect
//     anyone. The remaining members then take the barrier.
//
// Invariant: no committed entry is lost while the disks that have lost data, and have not caught up since, are fewer
// than a majority. With more of them empty or damaged, the gate stays closed.

// initialTerm is the term of the entries that create a cluster. The first leader has a greater one.
const initialTerm = 1

// report is what a member tells the others about itself.
type report struct {
	Name    string
	PeerURL string
	// IsRunning is true from the moment the member passed the gate.
	IsRunning bool
	// IsListening is true once etcd accepts Raft messages, and IsCaughtUp once it has applied a write of its own.
	IsListening, IsCaughtUp bool
	IsLeader                bool
	// LastTerm and LastIndex identify the last entry of the log, and are 0 if the disk is empty or damaged. A running
	// member reports a lower bound.
	LastTerm, LastIndex uint64
	IsDamaged           bool
	// ClusterID is 0, and Voters is empty, if unknown.
	ClusterID uint64
	Voters    []string
	// Origin is what the operator asked to create a cluster from, or empty.
	Origin string
}

// compareLogs orders members as Raft orders logs, and by name if those are equal.
func compareLogs(a, b report) int {
	return cmp.Or(cmp.Compare(a.LastTerm, b.LastTerm), cmp.Compare(a.LastIndex, b.LastIndex), cmp.Compare(b.Name, a.Name))
}

type action int

const (
	// actionWait keeps the gate closed. The member collects reports again.
	actionWait action = iota
	// actionRequestBarrier asks the leader for a barrier, and starts etcd if that succeeds.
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
}

func waitBecause(format string, arguments ...any) decision {
	return decision{action: actionWait, reason: fmt.Sprintf(format, arguments...)}
}

// decideGateAction returns the next step of a member at the gate. It does no I/O. REQUIRES: others holds the members that answered
// a request sent after self last stopped; configured names the members in --members.
func decideGateAction(self report, others []report, configured []string) decision {
	all := append([]report{self}, others...)
	slices.SortFunc(all, func(a, b report) int { return compareLogs(b, a) })
	if index := slices.IndexFunc(all, func(r report) bool { return r.IsLeader }); index >= 0 {
		leader := all[index]
		if self.ClusterID != 0 && self.ClusterID != leader.ClusterID {
			return waitBecause("this disk is from cluster %x, but %s leads cluster %x: empty the wrong data directory", self.ClusterID, leader.Name, leader.ClusterID)
		}
		return decision{action: actionRequestBarrier, leader: leader.Name}
	}

	hasHistory := all[0].LastTerm > initialTerm
	voterNames := all[0].Voters
	if !hasHistory || len(voterNames) == 0 {
		voterNames = configured
	}
	if !slices.Contains(voterNames, self.Name) {
		return waitBecause("the voters %v have no leader", voterNames)
	}
	voters := slices.DeleteFunc(all, func(r report) bool { return !slices.Contains(voterNames, r.Name) })
	if len(voters) < len(voterNames) {
		missing := slices.DeleteFunc(slices.Clone(voterNames), func(name string) bool {
			return slices.ContainsFunc(voters, func(r report) bool { return r.Name == name })
		})
		return waitBecause("there is no leader, and the members %v are unreachable or not in --members", missing)
	}
	if hasHistory {
		return decideByComparison(self, voters)
	}
	next := decideCreation(self, voters)
	next.isCandidate = self.Name == slices.Min(voterNames)
	return next
}

// decideByComparison handles a cluster without a leader. REQUIRES: voters is complete and sorted, newest log first.
func decideByComparison(self report, voters []report) decision {
	var running, waiting, lost []string
	for _, r := range voters {
		if r.ClusterID != 0 && r.ClusterID != voters[0].ClusterID {
			return waitBecause("%s and %s have disks from different clusters: empty the wrong data directory", voters[0].Name, r.Name)
		}
		if r.IsRunning {
			running = append(running, r.Name)
		} else {
			waiting = append(waiting, r.Name)
		}
		if r.LastIndex == 0 {
			lost = append(lost, r.Name)
		}
	}
	switch majority := len(voters)/2 + 1; {
	case len(running) >= majority:
		return waitBecause("the members %v are electing a leader", running)
	case len(lost) >= majority:
		return waitBecause("the members %v have lost their data, so committed writes may be gone: restore the cluster with --restore", lost)
	case waiting[0] != self.Name:
		return waitBecause("%s has a log at least as new and starts first", waiting[0])
	}
	return decision{action: actionStart, isCandidate: voters[0].Name == self.Name}
}

// decideCreation handles a cluster in which no voter has a record of a leader. REQUIRES: voters is complete.
func decideCreation(self report, voters []report) decision {
	if self.LastIndex > 0 {
		return decision{action: actionStart} // Creation was interrupted.
	}
	for _, r := range voters {
		switch {
		case r.IsDamaged:
			return waitBecause("the disk of %s is damaged, and no member has the data: restore the cluster with --restore", r.Name)
		case r.LastIndex == 0 && r.Origin == "":
			return waitBecause("no member has data, and %s was started without --bootstrap or --restore", r.Name)
		case r.LastIndex == 0 && self.Origin != "" && r.Origin != self.Origin:
			return waitBecause("this member would create the cluster from %q, but %s from %q", self.Origin, r.Name, r.Origin)
		}
	}
	// A new etcd asks each peer for its membership, and waits 1 s for one that is doing the same. So they take turns.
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
