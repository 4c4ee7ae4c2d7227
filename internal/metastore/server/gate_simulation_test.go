package server

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// The simulation runs decide against a model of Raft. Reports, decisions, barriers and starts are separate steps, so
// every decision is made on stale input and acted on late.

type modelEntry struct{ term, id uint64 }

type modelDisk struct {
	term uint64
	log  []modelEntry
}

type modelState int

const (
	modelDown modelState = iota
	modelWaiting
	modelRunning
)

type modelMember struct {
	name      string
	disk      modelDisk
	oldDisks  []modelDisk
	state     modelState
	hasLoss   bool           // The disk lost data and has not caught up.
	match     map[string]int // Non-nil on a leader.
	reports   []report
	unasked   []*modelMember
	isDecided bool
	decision  decision
}

type gateModel struct {
	random    *rand.Rand
	members   []*modelMember
	names     []string
	committed []modelEntry
	nextID    uint64
	// decide and needsNewTerm can be weakened, to show that the checks fail.
	decide       func(report, []report, []string) decision
	needsNewTerm bool
	violation    error
}

func newGateModel(seed uint64, memberCount int) *gateModel {
	g := &gateModel{random: rand.New(rand.NewPCG(seed, 0)), decide: decideGateAction, needsNewTerm: true}
	g.committed = []modelEntry{{term: initialTerm}, {term: initialTerm + 1}}
	for index := range memberCount {
		g.names = append(g.names, fmt.Sprint("member-", index))
		g.members = append(g.members, &modelMember{name: g.names[index], disk: modelDisk{term: initialTerm + 1, log: slices.Clone(g.committed)}})
	}
	return g
}

func (g *gateModel) getReport(m *modelMember) report {
	r := report{Name: m.name, IsRunning: m.state == modelRunning, IsLeader: m.match != nil, LastIndex: uint64(len(m.disk.log))}
	if r.LastIndex > 0 {
		r.LastTerm, r.Voters = m.disk.log[r.LastIndex-1].term, g.names
	}
	return r
}

// pickRunning returns the running members other than m that a message from m reaches.
func (g *gateModel) pickRunning(m *modelMember) (reached []*modelMember) {
	for _, other := range g.members {
		if other != m && other.state == modelRunning && g.random.IntN(5) > 0 {
			reached = append(reached, other)
		}
	}
	return reached
}

func (g *gateModel) campaign(m *modelMember) bool {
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
	if len(voters) <= len(g.members)/2 || own.LastIndex == 0 {
		return false
	}
	for _, voter := range voters {
		voter.disk.term, voter.match = term, nil
	}
	m.match = make(map[string]int)
	if len(m.disk.log) < len(g.committed) || !slices.Equal(m.disk.log[:len(g.committed)], g.committed) {
		g.violation = fmt.Errorf("%s was elected without the committed entries", m.name)
	}
	return true
}

// write appends an entry on a leader, replicates it, and reports whether it was committed.
func (g *gateModel) write(leader *modelMember) bool {
	if leader.match == nil {
		return false
	}
	g.nextID++
	leader.disk.log = append(slices.Clip(leader.disk.log), modelEntry{term: leader.disk.term, id: g.nextID})
	copies := []*modelMember{leader}
	for _, follower := range g.pickRunning(leader) {
		if follower.disk.term > leader.disk.term {
			leader.match = nil
			return false
		}
		if match := leader.match[follower.name]; match > len(follower.disk.log) || !slices.Equal(follower.disk.log[:match], leader.disk.log[:match]) {
			if len(follower.disk.log) == 0 && follower.disk.term < leader.disk.term && g.needsNewTerm {
				g.crash(follower) // An empty disk has no term. A deposed leader makes etcd panic, and it passes the gate again.
				continue
			}
			g.violation = fmt.Errorf("%s lacks entries that %s counts on", follower.name, leader.name)
		}
		follower.disk, follower.match = leader.disk, nil
		leader.match[follower.name] = len(leader.disk.log)
		copies = append(copies, follower)
	}
	if len(copies) <= len(g.members)/2 {
		return false
	}
	if len(leader.disk.log) < len(g.committed) || !slices.Equal(leader.disk.log[:len(g.committed)], g.committed) {
		g.violation = fmt.Errorf("%s overwrote committed entries", leader.name)
	}
	g.committed = leader.disk.log
	for _, m := range copies {
		m.hasLoss = false
	}
	return true
}

func (g *gateModel) crash(m *modelMember) {
	*m = modelMember{name: m.name, disk: m.disk, oldDisks: append(m.oldDisks, m.disk), hasLoss: m.hasLoss}
}

// loseData empties or rolls back a stopped member's disk, within the invariant's bound.
func (g *gateModel) loseData(m *modelMember) {
	lossCount := 0
	for _, other := range g.members {
		if other.hasLoss || other == m {
			lossCount++
		}
	}
	if lossCount <= len(g.members)/2 {
		m.hasLoss, m.disk = true, modelDisk{}
		if g.random.IntN(3) > 0 {
			m.disk = m.oldDisks[g.random.IntN(len(m.oldDisks))]
		}
	}
}

// stepGate performs one step of a member's round at the gate.
func (g *gateModel) stepGate(m *modelMember) {
	switch {
	case len(m.unasked) > 0:
		if other := m.unasked[0]; other != m && other.state != modelDown && g.random.IntN(20) > 0 {
			m.reports = append(m.reports, g.getReport(other))
		}
		if m.unasked = m.unasked[1:]; len(m.unasked) == 0 {
			m.isDecided, m.decision = true, g.decide(g.getReport(m), m.reports, g.names)
		}
	case m.isDecided && m.decision.action == actionStart:
		m.state = modelRunning
	case m.isDecided && m.decision.action == actionRequestBarrier && g.runBarrier(m):
		m.decision.action = actionStart
	default:
		m.isDecided, m.reports, m.unasked = false, nil, slices.Clone(g.members)
		g.random.Shuffle(len(m.unasked), func(a, b int) { m.unasked[a], m.unasked[b] = m.unasked[b], m.unasked[a] })
	}
}

func (g *gateModel) runBarrier(m *modelMember) bool {
	leader := g.members[slices.Index(g.names, m.decision.leader)]
	if isCommitted := g.write(leader); !isCommitted || !g.needsNewTerm {
		return isCommitted
	}
	successors := g.pickRunning(leader)
	if len(successors) == 0 || !g.campaign(successors[0]) || !g.write(successors[0]) {
		return false
	}
	if len(m.disk.log) > 0 {
		m.disk.term = max(m.disk.term, successors[0].disk.term)
	}
	return true
}

func (g *gateModel) step(hasFaults bool) {
	m := g.members[g.random.IntN(len(g.members))]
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
		g.stepGate(m)
	case m.match != nil && choice%8 == 0:
		m.match = nil // A leader steps down when it hears from no quorum.
	case m.match != nil:
		g.write(m)
	case choice%4 == 0:
		g.campaign(m)
	}
}

// run injects faults and then stops. It returns a safety violation, or a failure of all members to run again.
func (g *gateModel) run() error {
	for step := 0; step < 20_000 && g.violation == nil; step++ {
		hasFaults := step < 2000
		g.step(hasFaults)
		if !hasFaults && !slices.ContainsFunc(g.members, func(m *modelMember) bool { return m.state != modelRunning || m.hasLoss }) {
			return g.violation
		}
	}
	if g.violation == nil {
		return fmt.Errorf("the members did not recover: %+v", g.members[0].decision)
	}
	return g.violation
}

var seedCount = flag.Uint64("gate-seeds", 300, "number of seeds for each cluster size in the gate simulation")

func TestGateSimulation(t *testing.T) {
	t.Parallel()
	for _, memberCount := range []int{3, 5} {
		for seed := range *seedCount {
			require.NoError(t, newGateModel(seed, memberCount).run(), "seed %d with %d members", seed, memberCount)
		}
	}
}

func TestGateSimulationDetectsWeakerGates(t *testing.T) {
	t.Parallel()
	weakenings := map[string]func(*gateModel){
		"no gate": func(g *gateModel) {
			g.decide = func(report, []report, []string) decision { return decision{action: actionStart} }
		},
		"barrier in the same term": func(g *gateModel) { g.needsNewTerm = false },
		"all start once all have answered": func(g *gateModel) {
			g.decide = func(self report, others []report, names []string) decision {
				if next := decideGateAction(self, others, names); next.action != actionWait || len(others) < len(names)-1 {
					return next
				}
				return decision{action: actionStart}
			}
		},
	}
	for name, weaken := range weakenings {
		failureCount := 0
		for seed := range uint64(100) {
			g := newGateModel(seed, 3)
			weaken(g)
			if _ = g.run(); g.violation != nil {
				failureCount++
			}
		}
		t.Logf("%s: %d of 100 seeds violate safety", name, failureCount)
		require.Positive(t, failureCount, name)
	}
}

func TestJudgeHash(t *testing.T) {
	require.Equal(t, verdictUnknown, judgeHash(1, nil))
	require.Equal(t, verdictUnknown, judgeHash(1, []uint32{2, 3}))
	require.Equal(t, verdictIntact, judgeHash(1, []uint32{2, 1}))
	require.Equal(t, verdictDamaged, judgeHash(1, []uint32{2, 3, 2}))
}
