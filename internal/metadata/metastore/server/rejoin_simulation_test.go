package server

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/metastore"
)

// The simulation runs decide against a model of Raft with etcd's membership changes, each of which takes effect on a member once that
// knows it to be committed. Reports, decisions, barriers and starts are separate steps, so every decision is made on stale input and acted on late.

// modelMembership is immutable. Its maps are from names to member IDs.
type modelMembership struct{ voters, learners map[string]uint64 }

func (c *modelMembership) getID(name string) uint64 { return c.voters[name] + c.learners[name] }

func (c *modelMembership) cloneWithout(name string) *modelMembership {
	next := &modelMembership{voters: maps.Clone(c.voters), learners: maps.Clone(c.learners)}
	delete(next.voters, name)
	delete(next.learners, name)
	return next
}

type modelEntry struct {
	term, id uint64
	// membership is the one after this entry.
	membership *modelMembership
}

type modelDisk struct {
	memberID, term uint64
	log            []modelEntry
	// commitCount is stored only together with new entries.
	commitCount int
}

type modelState int

const (
	modelDown modelState = iota
	modelWaiting
	modelRunning
)

type modelMember struct {
	name     string
	disk     modelDisk
	oldDisks []modelDisk
	state    modelState
	// isCutOff selects the member's side of a network partition.
	isCutOff               bool
	appliedCount           int
	hasLoss                bool           // The disk lost data and has not caught up.
	match                  map[uint64]int // By member ID. Non-nil on a leader.
	reports                []report
	unasked                []*modelMember
	isDecided, isAnnounced bool
	decision               decision
}

func (m *modelMember) getMembership() *modelMembership {
	if len(m.disk.log) == 0 {
		return &modelMembership{}
	}
	return m.disk.log[max(m.disk.commitCount, m.appliedCount)-1].membership
}

type rejoinModel struct {
	random    *rand.Rand
	members   []*modelMember
	names     []string
	committed []modelEntry
	nextID    uint64
	// hasFixedMembership disables evictions, after which fewer disks may be lost at once.
	hasFixedMembership bool
	// decide and needsNewTerm can be weakened, to show that the checks fail.
	decide                            func(report, []report, []string) decision
	needsNewTerm                      bool
	evictionCount, smallestVoterCount int
	violation                         error
}

func newRejoinModel(seed uint64, memberCount int) *rejoinModel {
	g := &rejoinModel{random: rand.New(rand.NewPCG(seed, 0)), decide: decideRejoinAction, needsNewTerm: true, smallestVoterCount: memberCount}
	initial := &modelMembership{voters: map[string]uint64{}, learners: map[string]uint64{}}
	g.committed = []modelEntry{{term: initialTerm, membership: initial}, {term: initialTerm + 1, membership: initial}}
	for index := range memberCount {
		name := fmt.Sprint("member-", index)
		g.nextID++
		g.names, initial.voters[name] = append(g.names, name), g.nextID
		g.members = append(g.members, &modelMember{name: name, disk: modelDisk{memberID: g.nextID, term: initialTerm + 1, log: g.committed, commitCount: 1}})
	}
	return g
}

func (g *rejoinModel) getCommittedMembership() *modelMembership {
	return g.committed[len(g.committed)-1].membership
}

func (g *rejoinModel) getReport(m *modelMember) report {
	r := report{Name: m.name, IsRunning: m.state == modelRunning || m.isAnnounced, IsLeader: m.match != nil, LastIndex: uint64(len(m.disk.log))}
	if r.LastIndex > 0 {
		r.LastTerm, r.MemberID, r.Voters = m.disk.log[r.LastIndex-1].term, m.disk.memberID, m.getMembership().voters
		r.IsRemoved = m.state != modelRunning && m.getMembership().getID(m.name) != m.disk.memberID
	}
	return r
}

// pickRunning returns the running members other than m that a message from m reaches.
func (g *rejoinModel) pickRunning(m *modelMember) (reached []*modelMember) {
	for _, other := range g.members {
		if other != m && other.state == modelRunning && other.isCutOff == m.isCutOff && m.getMembership().getID(other.name) == other.disk.memberID && g.random.IntN(5) > 0 {
			reached = append(reached, other)
		}
	}
	return reached
}

func isMajority(members []*modelMember, membership *modelMembership) bool {
	voters := slices.DeleteFunc(slices.Clone(members), func(m *modelMember) bool { return membership.voters[m.name] != m.disk.memberID })
	return len(voters) > len(membership.voters)/2
}

func (g *rejoinModel) campaign(m *modelMember) bool {
	term, own := m.disk.term+1, g.getReport(m)
	voters := []*modelMember{m}
	for _, other := range g.pickRunning(m) {
		theirs := g.getReport(other)
		if theirs.Name = own.Name; other.disk.term < term && compareLogs(own, theirs) >= 0 {
			voters = append(voters, other)
		} else if other.disk.term > m.disk.term {
			m.disk.term, m.match = other.disk.term, nil
			return false
		}
	}
	if !isMajority(voters, m.getMembership()) || own.Voters[m.name] != m.disk.memberID {
		return false
	}
	for _, voter := range voters {
		voter.disk.term, voter.match = term, nil
	}
	m.match, m.disk.log = make(map[uint64]int), slices.Clip(m.disk.log) // Other disks share the array.
	if len(m.disk.log) < len(g.committed) || !slices.Equal(m.disk.log[:len(g.committed)], g.committed) {
		g.violation = fmt.Errorf("%s was elected without the committed entries", m.name)
	}
	return true
}

// write appends an entry on a leader, replicates it, and reports whether it was committed.
func (g *rejoinModel) write(leader *modelMember) bool {
	return leader.match != nil && g.appendEntry(leader, leader.disk.log[len(leader.disk.log)-1].membership)
}

// changeMembership commits the leader's earlier entries, and then the removal of name together with change.
func (g *rejoinModel) changeMembership(leader *modelMember, name string, change func(previous, next *modelMembership) (isValid bool)) bool {
	if !g.write(leader) || leader.getMembership().voters[leader.name] != leader.disk.memberID {
		return false
	}
	next := leader.getMembership().cloneWithout(name)
	return change(leader.getMembership(), next) && g.appendEntry(leader, next)
}

func (g *rejoinModel) appendEntry(leader *modelMember, membership *modelMembership) bool {
	g.nextID++
	g.smallestVoterCount = min(g.smallestVoterCount, len(membership.voters))
	leader.disk.log = append(leader.disk.log, modelEntry{term: leader.disk.term, id: g.nextID, membership: membership})
	leader.disk.commitCount = max(leader.disk.commitCount, leader.appliedCount)
	copies := []*modelMember{leader}
	for _, follower := range g.pickRunning(leader) {
		if follower.disk.term > leader.disk.term {
			leader.match = nil
			return false
		}
		if match := leader.match[follower.disk.memberID]; match > len(follower.disk.log) || !slices.Equal(follower.disk.log[:match], leader.disk.log[:match]) {
			if len(follower.disk.log) == 0 && follower.disk.term < leader.disk.term && g.needsNewTerm {
				g.crash(follower) // An empty disk has no term. A deposed leader makes etcd panic, and it passes the rejoin check again.
				continue
			}
			g.violation = fmt.Errorf("%s lacks entries that %s counts on", follower.name, leader.name)
		}
		follower.disk.term, follower.disk.log, follower.match = leader.disk.term, leader.disk.log, nil
		follower.disk.commitCount = min(max(follower.disk.commitCount, follower.appliedCount, leader.disk.commitCount), len(leader.disk.log))
		follower.appliedCount, leader.match[follower.disk.memberID] = 0, len(leader.disk.log)
		copies = append(copies, follower)
	}
	if !isMajority(copies, leader.getMembership()) {
		return false
	}
	if len(leader.disk.log) < len(g.committed) || !slices.Equal(leader.disk.log[:len(g.committed)], g.committed) {
		g.violation = fmt.Errorf("%s overwrote committed entries", leader.name)
	}
	g.committed, leader.appliedCount = leader.disk.log, len(leader.disk.log)
	for _, m := range copies {
		m.hasLoss = false
	}
	return true
}

func (g *rejoinModel) crash(m *modelMember) {
	*m = modelMember{name: m.name, disk: m.disk, oldDisks: append(m.oldDisks, m.disk), hasLoss: m.hasLoss, isCutOff: m.isCutOff}
}

func (g *rejoinModel) countLosses(exceptName string) (count int) {
	for _, m := range g.members {
		if m.hasLoss && m.name != exceptName {
			count++
		}
	}
	return count
}

// loseData empties or rolls back a stopped member's disk, within the invariant's bound.
func (g *rejoinModel) loseData(m *modelMember) {
	if 2*(g.countLosses(m.name)+1) < g.smallestVoterCount {
		m.hasLoss, m.disk = true, modelDisk{}
		if g.random.IntN(3) > 0 {
			m.disk = m.oldDisks[g.random.IntN(len(m.oldDisks))]
		}
	}
}

// evictVoter removes any other voter, running or not, because safety must not depend on the failure detector.
func (g *rejoinModel) evictVoter(leader *modelMember) {
	name := g.names[g.random.IntN(len(g.names))]
	if name != leader.name && g.changeMembership(leader, name, func(previous, _ *modelMembership) bool {
		return previous.voters[name] != 0 && len(previous.voters) > metastore.MinVoterCount && 2*g.countLosses(name) < len(previous.voters)-1
	}) {
		g.evictionCount++
	}
}

func (g *rejoinModel) promoteLearner(leader *modelMember) {
	learner := g.members[g.random.IntN(len(g.members))]
	g.changeMembership(leader, learner.name, func(previous, next *modelMembership) bool {
		next.voters[learner.name] = previous.learners[learner.name]
		return leader.match[previous.learners[learner.name]] > 0
	})
}

// isRemovalReported reports whether a random member, possibly m, replies to m that its ID was removed.
func (g *rejoinModel) isRemovalReported(m *modelMember) bool {
	other := g.members[g.random.IntN(len(g.members))]
	return other.state == modelRunning && other.isCutOff == m.isCutOff && other.getMembership().getID(m.name) != m.disk.memberID &&
		slices.ContainsFunc(other.disk.log[:other.disk.commitCount], func(e modelEntry) bool { return e.membership.getID(m.name) == m.disk.memberID })
}

// stepRejoinCheck performs one step of a member's round in the rejoin check.
func (g *rejoinModel) stepRejoinCheck(m *modelMember) {
	switch {
	case len(m.unasked) > 0:
		if other := m.unasked[0]; other != m && other.state != modelDown && other.isCutOff == m.isCutOff && g.random.IntN(20) > 0 {
			m.reports = append(m.reports, g.getReport(other))
		}
		if m.unasked = m.unasked[1:]; len(m.unasked) == 0 {
			self := g.getReport(m)
			self.IsRunning = false
			m.isDecided, m.decision = true, g.decide(self, m.reports, g.names)
			if m.decision.action != actionStart {
				m.isAnnounced = false
			} else if !m.isAnnounced {
				m.isAnnounced, m.isDecided = true, false
			}
		}
	case m.isDecided && m.decision.action == actionStart:
		if m.state = modelRunning; m.decision.isDiskObsolete {
			m.disk = modelDisk{}
		}
		if len(m.disk.log) == 0 {
			m.disk.memberID = m.decision.memberID
		}
	case m.isDecided && m.decision.action == actionRequestBarrier && g.runBarrier(m):
		m.decision.action = actionStart
	default:
		m.isDecided, m.reports, m.unasked = false, nil, slices.Clone(g.members)
		g.random.Shuffle(len(m.unasked), func(a, b int) { m.unasked[a], m.unasked[b] = m.unasked[b], m.unasked[a] })
	}
}

func (g *rejoinModel) runBarrier(m *modelMember) bool {
	leader := g.members[slices.Index(g.names, m.decision.leader)]
	if !g.write(leader) {
		return false
	}
	if leader.getMembership().voters[m.name] == 0 {
		if !g.changeMembership(leader, m.name, func(previous, next *modelMembership) bool {
			next.learners[m.name] = g.nextID
			return previous.voters[m.name] == 0
		}) {
			return false
		}
	} else if g.needsNewTerm {
		successors := g.pickRunning(leader)
		if len(successors) == 0 || !g.campaign(successors[0]) || !g.write(successors[0]) {
			return false
		}
		leader = successors[0]
	}
	if m.decision.memberID = leader.getMembership().getID(m.name); m.getMembership() != leader.getMembership() {
		m.disk, m.hasLoss = modelDisk{}, m.hasLoss || m.decision.memberID == m.disk.memberID
	}
	if len(m.disk.log) > 0 {
		m.disk.term = max(m.disk.term, leader.disk.term)
	}
	return true
}

func (g *rejoinModel) step(hasFaults bool) {
	m := g.members[g.random.IntN(len(g.members))]
	if g.random.IntN(40) == 0 {
		m.isCutOff = hasFaults && g.random.IntN(5) == 0
	}
	switch choice := g.random.IntN(20 * len(g.members)); {
	case m.state == modelDown:
		if choice%4 == 0 {
			m.state = modelWaiting
		}
	case hasFaults && choice < 3:
		if g.crash(m); choice < 2 {
			g.loseData(m)
		}
	case m.state == modelWaiting:
		g.stepRejoinCheck(m)
	case g.isRemovalReported(m):
		g.crash(m)
	case m.match != nil && choice%8 == 0:
		m.match = nil // A leader steps down when no quorum responds.
	case m.match != nil && hasFaults && !g.hasFixedMembership && choice%8 == 1:
		g.evictVoter(m)
	case m.match != nil:
		g.promoteLearner(m)
	case choice%4 == 0:
		g.campaign(m)
	}
}

const faultStepCount = 4000

// run injects faults and then stops. It returns a safety violation, or a failure of all members to vote again.
func (g *rejoinModel) run() error {
	for step := 0; step < 30_000 && g.violation == nil; step++ {
		hasFaults := step < faultStepCount
		g.step(hasFaults)
		if !hasFaults && len(g.getCommittedMembership().voters) == len(g.members) &&
			!slices.ContainsFunc(g.members, func(m *modelMember) bool { return m.state != modelRunning || m.hasLoss }) {
			return g.violation
		}
	}
	if g.violation == nil {
		var states []string
		for _, m := range g.members {
			r := g.getReport(m)
			states = append(states, fmt.Sprintf("ID %d, running %t, log %d/%d, voters %v, loss %t: %s",
				m.disk.memberID, r.IsRunning, r.LastTerm, r.LastIndex, r.Voters, m.hasLoss, m.decision.reason))
		}
		return fmt.Errorf("the members did not recover:\n%s", strings.Join(states, "\n"))
	}
	return g.violation
}

var seedCount = flag.Uint64("rejoin-seeds", 300, "number of seeds for each cluster size in the rejoin simulation")

func TestRejoinSimulation(t *testing.T) {
	t.Parallel()
	for _, memberCount := range []int{3, 4, 5} {
		t.Run(fmt.Sprint(memberCount, " members"), func(t *testing.T) {
			t.Parallel()
			evictionCount := 0
			for seed := range *seedCount {
				g := newRejoinModel(seed, memberCount)
				require.NoError(t, g.run(), "seed %d", seed)
				evictionCount += g.evictionCount
			}
			t.Logf("%d evictions", evictionCount)
			require.Equal(t, memberCount > metastore.MinVoterCount, evictionCount > 0)
		})
	}
}

func TestRejoinSimulationWithTwoOfFiveDisksLost(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		g := newRejoinModel(seed, 5)
		g.hasFixedMembership = true
		require.NoError(t, g.run(), "seed %d", seed)
	}
}

// In this seed two members that lack a promotion, one of them rolled back, are a majority of the earlier membership.
func TestRejoinSimulationWithRolledBackPromotion(t *testing.T) {
	require.NoError(t, newRejoinModel(21581, 4).run())
}

func TestRejoinSimulationDetectsWeakerChecks(t *testing.T) {
	t.Parallel()
	weakenings := map[string]func(*rejoinModel){
		"no rejoin check": func(g *rejoinModel) {
			g.decide = func(report, []report, []string) decision { return decision{action: actionStart} }
		},
		"barrier in the same term": func(g *rejoinModel) { g.needsNewTerm = false },
		"all start once all have answered": func(g *rejoinModel) {
			g.decide = func(self report, others []report, names []string) decision {
				if next := decideRejoinAction(self, others, names); next.action != actionWait || len(others) < len(names)-1 {
					return next
				}
				return decision{action: actionStart}
			}
		},
	}
	for name, weaken := range weakenings {
		failureCount := 0
		for seed := range uint64(300) {
			g := newRejoinModel(seed, 3)
			weaken(g)
			for step := 0; step < faultStepCount && g.violation == nil; step++ {
				g.step(true)
			}
			if g.violation != nil {
				failureCount++
			}
		}
		t.Logf("%s: %d of 300 seeds violate safety", name, failureCount)
		require.Positive(t, failureCount, name)
	}
}

func TestJudgeHash(t *testing.T) {
	require.Equal(t, verdictUnknown, judgeHash(1, nil))
	require.Equal(t, verdictUnknown, judgeHash(1, []uint32{2, 3}))
	require.Equal(t, verdictIntact, judgeHash(1, []uint32{2, 1}))
	require.Equal(t, verdictDamaged, judgeHash(1, []uint32{2, 3, 2}))
}
