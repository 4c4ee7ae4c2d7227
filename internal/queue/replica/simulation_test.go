package replica

import (
	"flag"
	"fmt"
	"runtime/debug"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/queue/wal/waltest"
)

var (
	firstSeed = flag.Uint64("simulation.first-seed", 1, "first seed of TestSimulation")
	seedCount = flag.Uint64("simulation.seeds", 60, "number of seeds of TestSimulation")
)

// faultInjector stays within the fault model: any number of crashes, pauses and network faults,
// and at most one node at a time that has lost synced data.
type faultInjector struct {
	*simulator
	diskCopies map[string]*waltest.FileSystem
	// damagedNode has lost synced data and has not recovered yet.
	damagedNode *simulatedNode
}

func (f *faultInjector) injectFault() {
	n := f.nodes[f.random.IntN(len(f.nodes))]
	switch f.random.IntN(17) {
	case 0, 1:
		n.crash(f.drawBool(0.7))
	case 2:
		if f.drawBool(0.2) {
			for _, other := range f.nodes {
				other.crash(true)
			}
		}
	case 3:
		n.isPaused = n.node != nil
	case 4:
		n.isDiskStalled = true
	case 5:
		isTwoWay := f.drawBool(0.7)
		for _, other := range f.nodes {
			if f.drawBool(0.8) {
				f.blockedLinks[[2]string{other.name, n.name}] = true
				f.blockedLinks[[2]string{n.name, other.name}] = isTwoWay
			}
		}
	case 6:
		f.lossProbability, f.maxDelaySteps = f.random.Float64()*0.3, 1+f.random.IntN(6)
	case 7:
		f.diskCopies[n.name] = n.disk.Clone()
	case 8, 9, 10, 11:
		f.damageDisk(n)
	case 12:
		n.disk.IsFull = true
	case 16:
		n.dropsMessage = func(outgoing outgoingMessage) bool { return outgoing.message.IsBulk() }
	case 13:
		if n.node != nil {
			n.node.SetYielding(true)
		}
	default:
		model := f.partitions[f.random.IntN(len(f.partitions))]
		model.isLagging = !model.isLagging
	}
}

func (f *faultInjector) damageDisk(n *simulatedNode) {
	// Before every member has joined, one lost disk cannot be told from two.
	isBootstrapping := f.stepCount < 30*stepsPerTick
	if isBootstrapping || f.damagedNode != nil && f.damagedNode != n {
		return
	}
	f.damagedNode = n
	n.crash(true)
	switch diskCopy := f.diskCopies[n.name]; {
	case f.drawBool(0.3):
		f.flipBit(n)
	case diskCopy != nil && f.drawBool(0.6):
		n.disk = diskCopy.Clone()
	default:
		n.disk = waltest.NewFileSystem()
	}
}

func (f *faultInjector) flipBit(n *simulatedNode) {
	names, _ := n.disk.ListFiles()
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".wal") })
	if len(names) > 0 {
		content := n.disk.GetContent(names[f.random.IntN(len(names))])
		content[f.random.IntN(len(content))] ^= 1 << f.random.IntN(8)
	}
}

func (f *faultInjector) healNode(n *simulatedNode) {
	n.isPaused, n.isDiskStalled, n.disk.IsFull = false, false, false
	if n.node == nil {
		n.start()
	}
	n.node.SetYielding(false)
	n.applyTopology()
}

func (f *faultInjector) healNetwork() {
	clear(f.blockedLinks)
	for _, n := range f.nodes {
		n.dropsMessage = nil
	}
	f.lossProbability, f.maxDelaySteps = 0, 1
}

// runSimulation returns the first violation or panic as an error. Each of hooks is called before every step that has faults.
func runSimulation(seed uint64, config Config, hooks ...func(*faultInjector)) (s *simulator, err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case violation:
			err = fmt.Errorf("violation at step %d: %s", s.stepCount, cause)
		default:
			err = fmt.Errorf("panic at step %d: %v\n%s", s.stepCount, cause, debug.Stack())
		}
	}()
	s = newSimulator(seed, []int{3, 3, 3, 5}[seed%4], 3, config)
	f := &faultInjector{simulator: s, diskCopies: map[string]*waltest.FileSystem{}}
	s.runTicks(30)
	faultProbability := []float64{0.01, 0.03, 0.06}[seed%3]
	for range 600 * stepsPerTick {
		for _, hook := range hooks {
			hook(f)
		}
		if s.drawBool(faultProbability) {
			f.injectFault()
		}
		if s.drawBool(0.08) {
			f.healNode(s.nodes[s.random.IntN(len(s.nodes))])
		}
		if s.drawBool(0.01) {
			f.healNetwork()
		}
		if f.damagedNode != nil && f.damagedNode.isRecovered() {
			f.damagedNode = nil
		}
		for _, model := range s.partitions {
			model.runWorkloadStep()
		}
		if s.stepCount%16 == 0 {
			s.runBatched(func() {
				for index := range 6 * len(s.partitions) {
					s.partitions[index%len(s.partitions)].runWorkloadStep()
				}
			})
		}
		s.runStep()
	}
	f.healNetwork()
	for _, n := range s.nodes {
		f.healNode(n)
	}
	checkConvergence(s)
	return s, nil
}

// checkConvergence requires that a healed cluster rejoins, serves every acknowledged record, frees
// its disks, and returns each partition to its first member.
func checkConvergence(s *simulator) {
	var minEnds []uint64
	for _, model := range s.partitions {
		minEnds = append(minEnds, model.acknowledgedEnd)
	}
	checkThat(s.runUntil(600, func() bool {
		isDrained := true
		for i, model := range s.partitions {
			isDrained = model.drain(minEnds[i]) && isDrained
		}
		return isDrained
	}), "the partitions did not drain")
	checkThat(s.runUntil(600, func() bool {
		return !slices.ContainsFunc(s.nodes, func(n *simulatedNode) bool {
			return !n.isRecovered() || n.log.GetUsage().LogFileBytes > 2*s.walOptions.LogFileBytes || n.node.inflight.totalBytes != 0 ||
				slices.ContainsFunc(n.node.groupList, func(g *group) bool { return g.leader != 0 })
		})
	}), "the nodes did not converge")
}

func TestSimulation(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			_, err := runSimulation(seed, Config{})
			require.NoError(t, err)
		})
	}
}

func TestSimulationIsDeterministic(t *testing.T) {
	first, err := runSimulation(7, Config{})
	require.NoError(t, err)
	second, err := runSimulation(7, Config{})
	require.NoError(t, err)
	require.Equal(t, first.traceHash, second.traceHash)
}

// Without the rejoin check most seeds end in a panic of the Raft library. The checker must see lost records too.
func TestSimulationFailsWithoutRejoinCheck(t *testing.T) {
	for seed := uint64(1); seed <= 200; seed++ {
		_, err := runSimulation(seed, Config{DisableRejoinCheck: true})
		if err != nil && strings.HasPrefix(err.Error(), "violation") && !strings.Contains(err.Error(), "did not") {
			t.Logf("seed %d: %v", seed, err)
			return
		}
	}
	require.Fail(t, "no seed lost a record with the rejoin check disabled")
}
