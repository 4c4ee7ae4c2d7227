package server

import (
	"cmp"
	"encoding/binary"
	"flag"
	"fmt"
	"maps"
	"runtime/debug"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// pairSimulation runs the decisions of the rejoin check and of a pair on a pairModel of three members. Each report is a step of its
// own. A leader evicts any member, dead or not.
type pairSimulation struct {
	*pairModel
	names     []string
	hasFaults bool
	weakRules pairWeakening
	// pairStartCount counts the starts that lacked the third member's report, and copyCount the copies of a database.
	pairStartCount, copyCount int
	// needsOperator is set if a removed member has the newest log.
	needsOperator bool
}

// pairWeakening switches parts of the rule off, to show that the simulation needs them.
type pairWeakening struct {
	trustsAnyPair, omitsCopy, omitsSecondVoter, keepsConfirmation bool
}

func (s *pairSimulation) getReport(m *pairMember) report {
	p := m.process
	r := p.rejoinReport
	if p.node != nil {
		r.IsListening, r.IsLeader, r.IsCaughtUp, r.MemberID = true, m.isLeader(), p.isCaughtUp, m.disk.memberID
		r.FreeTerm = getFreeTerm(p.node.BasicStatus().HardState)
		if !p.applied.isOlderThan(r.getLastEntry()) {
			r.LastTerm, r.LastIndex = p.applied.Term, p.applied.Index
		}
		if p.applied.Index >= r.CommitIndex {
			r.CommitIndex, r.Voters = p.applied.Index, m.getMembership().voters
		}
	}
	if r.PairConfirmation = (entryID{}); len(r.Voters) == pairSize {
		if r.PairConfirmation = m.disk.confirmation; s.weakRules.trustsAnyPair {
			r.PairConfirmation = entryID{Term: s.committed[r.CommitIndex-1].GetTerm(), Index: r.CommitIndex}
		}
	} else if !s.weakRules.keepsConfirmation {
		m.disk.confirmation = entryID{}
	}
	return r
}

func (s *pairSimulation) canCall(caller, callee *pairMember) bool {
	return callee.process != nil && !callee.isPaused && caller.isCutOff == callee.isCutOff && !s.drawBool(s.lossProbability/4)
}

func (s *pairSimulation) collectReports(m *pairMember, pause func() bool) (reports []report, isAlive bool) {
	for _, index := range s.random.Perm(len(s.members)) {
		if other := s.members[index]; other != m && s.canCall(m, other) {
			reports = append(reports, s.getReport(other))
		}
		if !pause() {
			return nil, false
		}
	}
	return reports, true
}

// waitUntil pauses until condition holds on the process that m has now, or for 40 steps.
func (s *pairSimulation) waitUntil(m *pairMember, pause, condition func() bool) bool {
	process := m.process
	for range 40 {
		if !pause() || m.process != process {
			return false
		} else if condition() {
			return true
		}
	}
	return false
}

// write returns once m has applied an entry that it has proposed.
func (s *pairSimulation) write(m *pairMember, pause func() bool) bool {
	s.nextID++
	data, firstIndex := binary.LittleEndian.AppendUint64(nil, s.nextID), m.process.applied.Index
	_ = m.process.node.Propose(data)
	return s.waitUntil(m, pause, func() bool {
		return slices.ContainsFunc(s.committed[firstIndex:m.process.applied.Index], func(e *raftpb.Entry) bool { return slices.Equal(e.GetData(), data) })
	})
}

// runBarrier follows member.runBarrier.
func (s *pairSimulation) runBarrier(m, leader *pairMember, others []report, pause func() bool) (header logHeader, voters map[string]uint64) {
	successors := listSuccessors(m.name, leader.name, others)
	if !s.canCall(m, leader) || !leader.isRunning() || !s.write(leader, pause) {
		return logHeader{}, nil
	}
	if leader.getMembership().voters[m.name] == 0 {
		id := s.newMemberID(m.name)
		m.isAdded = true
		_ = leader.process.node.ProposeConfChange(&raftpb.ConfChange{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: &id})
		if !s.weakRules.omitsSecondVoter || !s.waitUntil(leader, pause, func() bool { return leader.getMembership().voters[m.name] == id }) {
			return logHeader{}, nil
		}
	} else {
		s.getReport(leader)
		if len(successors) == 0 || !leader.isLeader() {
			return logHeader{}, nil
		}
		term := leader.process.applied.Term
		leader.process.node.TransferLeader(leader.getMembership().voters[successors[0]])
		if !s.waitUntil(leader, pause, func() bool { return leader.process.applied.Term > term }) {
			if leader.isLeader() {
				leader.stepDown()
			}
			return logHeader{}, nil
		}
	}
	voters = leader.getMembership().voters
	return logHeader{memberID: voters[m.name], term: leader.process.applied.Term}, voters
}

// tryRejoinCheck follows member.tryRejoinCheck.
func (s *pairSimulation) tryRejoinCheck(m *pairMember, pause func() bool) (hasPassed bool) {
	p := m.process
	p.rejoinReport.IsRunning = false
	self := s.getReport(m)
	others, isAlive := s.collectReports(m, pause)
	next := decideRejoinAction(self, others, s.names)
	if isAlive && next.action == actionStart {
		p.rejoinReport.IsRunning = true
		others, isAlive = s.collectReports(m, pause)
		next = decideRejoinAction(self, others, s.names)
		p.rejoinReport.IsRunning = next.action == actionStart
	}
	s.needsOperator = s.needsOperator || !s.hasFaults && strings.Contains(next.reason, "its log is the newest")
	header, isDiskUsable := next.logHeader, self.LastIndex > 0 && !next.isDiskObsolete
	if isAlive && next.action == actionRequestBarrier {
		var voters map[string]uint64
		header, voters = s.runBarrier(m, s.getMember(next.leader), others, pause)
		isDiskUsable = isDiskUsable && maps.Equal(voters, self.Voters)
	}
	if m.process != p || next.action == actionWait || header.memberID == 0 || !pause() {
		return false
	}
	if next.copySource.Name != "" && s.weakRules.omitsCopy {
		isDiskUsable = isDiskUsable || next.action == actionStart && m.disk.memberID == header.memberID
	} else if next.copySource.Name != "" && !isDiskUsable {
		source := s.getMember(next.copySource.Name)
		if !s.canCall(m, source) || !source.isRunning() || source.process.applied.Index < next.copySource.CommitIndex {
			return false
		}
		base := source.process.applied
		m.disk, m.hasLoss = pairDisk{memberID: header.memberID, term: base.Term, base: base, commitIndex: base.Index, databaseIndex: base.Index}, true
		p.rejoinReport, isDiskUsable = report{Name: m.name, RunID: self.RunID}, true
		s.copyCount++
	}
	if !isDiskUsable {
		m.disk, m.hasLoss, p.rejoinReport = pairDisk{memberID: header.memberID}, true, report{Name: m.name, RunID: self.RunID}
	} else if next.pairConfirmation != (entryID{}) {
		m.disk.confirmation = next.pairConfirmation
	}
	if m.disk.term < header.term {
		m.disk.term, m.disk.vote = header.term, 0
	}
	if next.action == actionStart && len(others) == 1 {
		s.pairStartCount++
	}
	p.rejoinReport.IsRunning = true
	m.startRaft()
	s.splitAtTransition()
	return true
}

// confirmPair follows member.confirmPair.
func (s *pairSimulation) confirmPair(m *pairMember, pause func() bool) {
	selfBefore := s.getReport(m)
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(selfBefore.Voters)), func(name string) bool { return name == m.name })
	if len(names) != 1 || selfBefore.PairConfirmation != (entryID{}) || !pause() || !s.canCall(m, s.getMember(names[0])) {
		return
	}
	other := s.getMember(names[0])
	otherBefore := s.getReport(other)
	if !pause() || !s.write(m, pause) || !pause() || !s.canCall(m, other) {
		return
	}
	if otherAfter := s.getReport(other); pause() {
		if selfAfter := s.getReport(m); canConfirmPair(selfBefore, otherBefore, selfAfter, otherAfter) {
			m.disk.confirmation = selfAfter.getLastEntry()
		}
	}
}

func (s *pairSimulation) startProcess(m *pairMember) {
	d := m.disk
	s.nextID++
	p := &pairProcess{rejoinReport: report{Name: m.name, RunID: s.nextID}}
	if last := d.getLastEntry(); last.Index > 0 {
		r := &p.rejoinReport
		r.LastTerm, r.LastIndex, r.CommitIndex, r.MemberID = last.Term, last.Index, max(d.commitIndex, d.databaseIndex), d.memberID
		for _, entry := range d.entries[:r.CommitIndex-d.base.Index] {
			s.recordApplied(entry)
		}
		r.Voters = s.memberships[r.CommitIndex].voters
		r.IsRemoved, r.FreeTerm = r.Voters[m.name] != d.memberID, getFreeTerm(&raftpb.HardState{Term: &d.term, Vote: &d.vote})
	}
	m.process = p
	p.startTask(func(pause func() bool) {
		for !s.tryRejoinCheck(m, pause) {
			if !pause() {
				return
			}
		}
		for !p.isCaughtUp {
			if p.isCaughtUp = s.write(m, pause); m.process != p {
				return
			}
		}
		for m.hasLoss, m.isAdded = false, false; pause(); {
			if s.confirmPair(m, pause); m.process != p {
				return
			}
		}
	})
}

// stepRunningMember performs one step of etcd and of the services beside it.
func (s *pairSimulation) stepRunningMember(m *pairMember) {
	p := m.process
	status, voters := p.node.BasicStatus(), m.getMembership().voters
	switch choice := s.random.IntN(200); {
	case choice < 50 && m.isLeader():
		p.node.Tick()
	case choice < 70 && m.isLeader():
		s.nextID++
		_ = p.node.Propose(binary.LittleEndian.AppendUint64(nil, s.nextID))
	case choice < 80 && m.isLeader() && s.hasFaults && len(voters) > pairSize:
		if other := s.members[s.random.IntN(len(s.members))]; other != m && voters[other.name] != 0 && (other.isCutOff || s.drawBool(0.2)) {
			_ = p.node.ProposeConfChange(&raftpb.ConfChange{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: new(voters[other.name])})
		}
	case choice < 90 && choice >= 80 && s.countConnectedVoters(m) <= len(voters)/2 && status.Lead != 0:
		m.stepDown()
	case choice < 100 && choice >= 90 && (!s.isLeaderAlive(m) || s.hasFaults && choice == 90 && s.drawBool(0.3)):
		m.applyEntries(len(p.unapplied))
		_ = p.node.Campaign()
	case choice == 100:
		m.disk.databaseIndex = min(p.applied.Index, m.disk.getLastEntry().Index)
	case choice < 110 && choice > 100 && status.Lead == 0:
		others, _ := s.collectReports(m, func() bool { return true })
		if mustStopForPair(s.getReport(m), others) || slices.ContainsFunc(others, func(r report) bool {
			return r.IsLeader && r.LastIndex > p.applied.Index && r.Voters[m.name] != m.disk.memberID
		}) {
			m.stopProcess()
			return
		}
	}
	if s.drawBool(0.4) {
		m.applyEntries(s.random.IntN(len(p.unapplied) + 1))
	}
	if slices.Contains(m.getMembership().removed, m.disk.memberID) {
		m.stopProcess()
		return
	}
	m.handleReady(s.hasFaults && s.drawBool(0.002))
}

// isLeaderAlive stands for the arrival of heartbeats.
func (s *pairSimulation) isLeaderAlive(m *pairMember) bool {
	name, hasLeader := s.namesByID[m.process.node.BasicStatus().Lead]
	return hasLeader && s.getMember(name).isLeader() && s.getMember(name).getMembership().voters[m.name] == m.disk.memberID
}

func (s *pairSimulation) countConnectedVoters(m *pairMember) (count int) {
	for name, id := range m.getMembership().voters {
		if other := s.getMember(name); other.isRunning() && !other.isPaused && other.isCutOff == m.isCutOff && other.disk.memberID == id {
			count++
		}
	}
	return count
}

// canLoseData allows one member at a time to lack data. A member that has been added and has not caught up is that one.
func (s *pairSimulation) canLoseData(m *pairMember) bool {
	return !slices.ContainsFunc(s.members, func(other *pairMember) bool { return other != m && (other.hasLoss || other.isAdded) })
}

// checkConfirmedLogs requires that an intact member that would report a confirmed pair has every committed entry, whether or not a
// restart depends on that.
func (s *pairSimulation) checkConfirmedLogs() {
	for _, m := range s.members {
		commitIndex := max(m.disk.commitIndex, m.disk.databaseIndex)
		if m.isRunning() {
			commitIndex = max(m.process.rejoinReport.CommitIndex, m.process.applied.Index)
		}
		voters := s.memberships[min(int(commitIndex), len(s.committed))].voters
		if !m.hasLoss && len(voters) == pairSize && voters[m.name] == m.disk.memberID && (m.disk.confirmation != entryID{} || s.weakRules.trustsAnyPair) {
			if last := m.disk.getLastEntry(); last.Index < uint64(len(s.committed)) {
				panic(pairViolation(fmt.Sprintf("%s has a confirmed pair, and %d of %d committed entries", m.name, last.Index, len(s.committed))))
			}
		}
	}
}

// isolateMember ends the earlier network partition. m can be nil.
func (s *pairSimulation) isolateMember(m *pairMember) {
	for _, other := range s.members {
		other.isCutOff = other == m
	}
}

// splitAtTransition follows a change of the membership or a start. A weaker rule fails if the network splits just then.
func (s *pairSimulation) splitAtTransition() {
	if s.hasFaults && s.drawBool(0.3) {
		s.isolateMember(s.members[s.random.IntN(len(s.members))])
	}
}

func (s *pairSimulation) injectFault() {
	switch m := s.members[s.random.IntN(len(s.members))]; s.random.IntN(10) {
	case 0:
		m.stopProcess()
	case 1, 2, 3:
		if m.stopProcess(); s.canLoseData(m) {
			m.hasLoss, m.disk = true, pairDisk{}
			if count := len(m.oldDisks); count > 0 && s.drawBool(0.7) {
				m.disk = m.oldDisks[count-1-s.random.IntN(min(count, 60))]
			}
		}
	case 4, 5:
		s.isolateMember(m)
	case 6:
		m.isPaused = m.process != nil
	case 7:
		s.isolateMember(nil)
	case 8: // The member with the oldest log misses what follows.
		s.isolateMember(slices.MinFunc(s.members, func(a, b *pairMember) int { return cmp.Compare(a.disk.commitIndex, b.disk.commitIndex) }))
	default:
		s.lossProbability, s.maxDelay = 0.2*s.random.Float64(), 1+s.random.IntN(5)
	}
}

func (s *pairSimulation) runStep() {
	s.stepCount++
	s.deliverPackets()
	s.checkConfirmedLogs()
	for _, m := range s.members {
		if s.drawBool(0.02) {
			m.oldDisks = append(m.oldDisks, m.disk)
		}
		if m.isPaused = m.isPaused && !s.drawBool(0.01); m.isPaused {
			continue
		}
		if m.process == nil {
			if s.drawBool(0.1) {
				s.startProcess(m)
			}
			continue
		}
		if m.process.tasks[0].resume(); m.isRunning() {
			s.stepRunningMember(m)
		}
	}
}

// runPairSimulation returns a lost entry, a panic of the library, or the failure of all three members to vote again after the faults.
func runPairSimulation(seed uint64, weakRules pairWeakening) (s *pairSimulation, err error) {
	s = &pairSimulation{pairModel: newPairModel(seed, 3), hasFaults: true, weakRules: weakRules}
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case pairViolation:
			err = fmt.Errorf("violation at step %d: %s", s.stepCount, cause)
		default:
			err = fmt.Errorf("panic at step %d: %v\n%s", s.stepCount, cause, debug.Stack())
		}
		for _, m := range s.members {
			m.stopProcess()
		}
	}()
	for _, m := range s.members {
		s.names = append(s.names, m.name)
	}
	for voters := s.memberships[0].voters; s.stepCount < 3000; s.runStep() {
		if latest := s.memberships[len(s.memberships)-1].voters; !maps.Equal(latest, voters) {
			voters = latest
			s.splitAtTransition()
		}
		if s.drawBool(0.015) {
			s.injectFault()
		}
	}
	s.hasFaults, s.lossProbability, s.maxDelay = false, 0, 1
	for _, m := range s.members {
		m.isCutOff, m.isPaused = false, false
	}
	for range 10_000 {
		voters := s.memberships[len(s.memberships)-1].voters
		if !slices.ContainsFunc(s.members, func(m *pairMember) bool {
			return !m.isRunning() || !m.process.isCaughtUp || voters[m.name] != m.disk.memberID
		}) {
			s.needsOperator = false
			return s, nil
		}
		s.runStep()
	}
	if s.needsOperator {
		return s, nil
	}
	var states []string
	for _, m := range s.members {
		if m.process != nil {
			others, _ := s.collectReports(m, func() bool { return true })
			states = append(states, fmt.Sprintf("loss %t, %+v: %s", m.hasLoss, s.getReport(m), decideRejoinAction(s.getReport(m), others, s.names).reason))
		}
	}
	return s, fmt.Errorf("the members did not recover:\n%s", strings.Join(states, "\n"))
}

var (
	firstPairSeed = flag.Uint64("pair-first-seed", 0, "first seed of the simulation of pairs")
	pairSeedCount = flag.Uint64("pair-seeds", 100, "number of seeds of the simulation of pairs")
)

func TestPairSimulation(t *testing.T) {
	t.Parallel()
	var pairStartCount, copyCount, operatorCount int
	for seed := *firstPairSeed; seed < *firstPairSeed+*pairSeedCount; seed++ {
		s, err := runPairSimulation(seed, pairWeakening{})
		if err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
		if pairStartCount, copyCount = pairStartCount+s.pairStartCount, copyCount+s.copyCount; s.needsOperator {
			operatorCount++
		}
	}
	t.Logf("%d starts with one report, %d copies, %d seeds that need an operator", pairStartCount, copyCount, operatorCount)
	require.Positive(t, min(pairStartCount, copyCount))
}

// In this seed a rolled-back member gets the heartbeat of a term in which the other has led and has committed nothing.
func TestPairSimulationWithHeartbeatOfUncommittedTerm(t *testing.T) {
	_, err := runPairSimulation(4153, pairWeakening{})
	require.NoError(t, err)
}

func TestPairSimulationDetectsWeakerRules(t *testing.T) {
	t.Parallel()
	for name, weakened := range map[string]struct {
		rules pairWeakening
		// firstSeed shortens the search.
		firstSeed uint64
	}{
		"any two voters are trusted":       {pairWeakening{trustsAnyPair: true}, 155},
		"no copy before the start":         {pairWeakening{omitsCopy: true}, 0},
		"the third starts once added":      {pairWeakening{omitsSecondVoter: true}, 36},
		"a confirmation outlives its pair": {pairWeakening{keepsConfirmation: true}, 1115},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := weakened.firstSeed; seed < 3000; seed++ {
				if _, err := runPairSimulation(seed, weakened.rules); err != nil && strings.HasPrefix(err.Error(), "violation") {
					t.Logf("seed %d: %v", seed, err)
					return
				}
			}
			require.Fail(t, "no seed lost an entry")
		})
	}
}
