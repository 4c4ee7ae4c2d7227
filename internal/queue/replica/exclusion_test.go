package replica

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/queue/wal/waltest"
)

// enableExclusion applies to the running nodes too.
func (s *simulator) enableExclusion(delayTicks int) {
	s.exclusionDelayTicks = delayTicks
	for _, n := range s.nodes {
		if n.node != nil {
			n.applyTopology()
		}
	}
}

func (n *simulatedNode) getExclusion() exclusion { return n.node.groups[0].log.getExclusion() }

// isolateNode ends the earlier network partitions, and cuts n off in both directions.
func (s *simulator) isolateNode(n *simulatedNode) {
	clear(s.blockedLinks)
	for _, other := range s.nodes {
		s.blockedLinks[[2]string{other.name, n.name}], s.blockedLinks[[2]string{n.name, other.name}] = true, true
	}
}

// newExclusionFaults returns a hook of runSimulation. Besides the usual faults, it moves a network partition from node to node, and
// damages a disk, within a few steps of a change of some exclusion. Those are the moments at which a weaker rule fails.
func newExclusionFaults() func(*faultInjector) {
	exclusions := map[*group]exclusion{}
	faultStep := 0
	return func(f *faultInjector) {
		if f.exclusionDelayTicks == 0 {
			f.enableExclusion(2 + f.random.IntN(20))
		}
		for _, n := range f.nodes {
			if n.node == nil {
				continue
			}
			for _, g := range n.node.groupList {
				previous, isKnown := exclusions[g]
				if exclusions[g] = g.log.getExclusion(); isKnown && previous != exclusions[g] && faultStep < f.stepCount && f.drawBool(0.3) {
					faultStep = f.stepCount + f.random.IntN(6)
				}
			}
		}
		if f.stepCount != faultStep && !f.drawBool(0.004) {
			return
		}
		if f.drawBool(0.8) {
			f.isolateNode(f.nodes[f.random.IntN(len(f.nodes))])
		}
		if n := f.nodes[f.random.IntN(len(f.nodes))]; f.drawBool(0.4) {
			f.damageDisk(n)
		} else {
			f.diskCopies[n.name] = n.disk.Clone()
		}
		if f.drawBool(0.5) {
			faultStep = f.stepCount + 1 + f.random.IntN(30*stepsPerTick)
		}
	}
}

// checkExcludedLogs is a hook of runSimulation. It requires that an intact replica that has excluded another has every acknowledged
// record, whether or not a restart depends on that.
func checkExcludedLogs(f *faultInjector) {
	for _, n := range f.nodes {
		if n.node == nil || n == f.damagedNode {
			continue
		}
		for _, g := range n.node.groupList {
			if member := g.log.getExclusion().getExcludedMember(); member != noMember && member != g.self {
				endOffset, expected := g.getTentativeRecords().getEndOffset(), f.partitions[g.id].acknowledgedEnd
				checkThat(endOffset >= expected, "%s has excluded a member of partition %d, and ends at %d: expected %d", n.name, g.id, endOffset, expected)
			}
		}
	}
}

func TestSimulationWithExclusion(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			_, err := runSimulation(seed, Config{}, newExclusionFaults(), checkExcludedLogs)
			require.NoError(t, err)
		})
	}
}

// In these seeds a suspension could not commit without the suspended member: the third was catching up, or its disk was full.
func TestSimulationWithStalledSuspension(t *testing.T) {
	for _, seed := range []uint64{3315, 3381, 3499} {
		_, err := runSimulation(seed, Config{}, newExclusionFaults(), checkExcludedLogs)
		require.NoError(t, err, "seed %d", seed)
	}
}

// Only what clients observe is checked here.
func TestSimulationFailsWithWeakerExclusion(t *testing.T) {
	for name, weakenReport := range map[string]func(reported exclusion, third int) exclusion{
		"any one report is enough": func(_ exclusion, third int) exclusion { return exclusionExcluded + exclusion(third) },
		"a suspension is enough": func(reported exclusion, third int) exclusion {
			if reported.getIgnoredMember() == third {
				return exclusionExcluded + exclusion(third)
			}
			return reported
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rewriteMessage := func(sender string, recipient *Node, message *Message) {
				if g := recipient.groups[message.Partition]; g != nil && message.Kind == KindLogReport {
					message.Exclusion = weakenReport(message.Exclusion, g.getThirdMember(slices.Index(g.members[:], sender)))
				}
			}
			for seed := uint64(1); seed <= 300; seed++ {
				_, err := runSimulation(seed, Config{}, newExclusionFaults(), func(f *faultInjector) { f.rewriteMessage = rewriteMessage })
				if err != nil && strings.HasPrefix(err.Error(), "violation") && !strings.Contains(err.Error(), "did not") {
					t.Logf("seed %d: %v", seed, err)
					return
				}
			}
			require.Fail(t, "no seed lost a record")
		})
	}
}

// startExcludedScenario is startScenario after the death and the exclusion of node 0, and one more record. oldDisk is node 1's from before.
func startExcludedScenario(t *testing.T) (s *simulator, model *partitionModel, oldDisk *waltest.FileSystem) {
	s, model = startScenario(t, Config{})
	s.enableExclusion(ExclusionDelayTicks)
	oldDisk = s.nodes[1].disk.Clone()
	s.nodes[0].crash(true)
	s.runTicks(ExclusionDelayTicks + 2*peerTimeoutTicks)
	require.Equal(t, 0, s.nodes[1].getExclusion().getExcludedMember())
	model.appendRecord(model.pickLeader())
	s.runTicks(5)
	require.EqualValues(t, 2, model.acknowledgedEnd)
	return s, model, oldDisk
}

func TestSurvivorsRestartBesideExcludedMember(t *testing.T) {
	for _, diskName := range []string{"intact", "empty", "old"} {
		for _, restartsBoth := range []bool{false, true} {
			t.Run(fmt.Sprint(diskName, " disk, both restart: ", restartsBoth), func(t *testing.T) {
				s, model, oldDisk := startExcludedScenario(t)
				s.nodes[1].crash(true)
				s.nodes[1].disk = map[string]*waltest.FileSystem{"intact": s.nodes[1].disk, "empty": waltest.NewFileSystem(), "old": oldDisk}[diskName]
				if s.nodes[1].start(); restartsBoth {
					s.nodes[2].crash(true)
					s.nodes[2].start()
				}
				require.True(t, s.runUntil(30, func() bool { return model.drain(2) }))

				// The trim has moved the exclusion into the base, and no leader has ended it.
				s.nodes[2].restartWithEmptyDisk()
				minEnd := model.acknowledgedEnd
				require.True(t, s.runUntil(30, func() bool { return model.drain(minEnd) }))

				s.nodes[0].start()
				checkConvergence(s)
				require.Equal(t, exclusionNone, s.nodes[1].getExclusion())
				s.nodes[1].crash(true)
				minEnd = model.acknowledgedEnd
				require.True(t, s.runUntil(30, func() bool { return model.drain(minEnd) }), "the member that returned counts again")
			})
		}
	}
}

// The survivors' disks are the same as if node 0 and an intact node 1 had acknowledged a record.
func TestRestartBeforeTheExclusionWaits(t *testing.T) {
	s, model := startScenario(t, Config{})
	s.enableExclusion(ExclusionDelayTicks)
	s.nodes[0].crash(true)
	s.nodes[1].crash(true)
	s.nodes[1].start()
	s.runTicks(3 * ExclusionDelayTicks)
	require.Nil(t, model.pickLeader())
	s.nodes[0].restartWithEmptyDisk()
	checkConvergence(s)
}

// Node 2 could restore node 1 from its own log, which would then lack whatever nodes 0 and 1 had committed.
func TestExcludedMemberFormsNoMajority(t *testing.T) {
	s, model := startScenario(t, Config{})
	s.enableExclusion(ExclusionDelayTicks)
	s.isolateNode(s.nodes[0])
	s.runTicks(ExclusionDelayTicks + 2*peerTimeoutTicks)
	s.isolateNode(s.nodes[2])
	model.appendEverywhere(200)
	require.EqualValues(t, 1, model.acknowledgedEnd)
	clear(s.blockedLinks)
	checkConvergence(s)
}

func TestTwoEmptySurvivorsHalt(t *testing.T) {
	s, model, _ := startExcludedScenario(t)
	s.nodes[1].restartWithEmptyDisk()
	s.nodes[2].restartWithEmptyDisk()
	s.nodes[0].start()
	s.runTicks(200)
	require.Nil(t, model.pickLeader())
	require.Equal(t, 1, s.nodes[1].node.GetStatistics().HaltedCount)
}

func TestMemberThatOnlyTheLeaderCannotReachIsNotExcluded(t *testing.T) {
	s, model := startScenario(t, Config{})
	s.enableExclusion(ExclusionDelayTicks)
	s.blockedLinks[[2]string{s.nodes[0].name, s.nodes[2].name}], s.blockedLinks[[2]string{s.nodes[2].name, s.nodes[0].name}] = true, true
	s.runTicks(3 * ExclusionDelayTicks)
	s.nodes[0].crash(true)
	require.True(t, s.runUntil(30, func() bool { return model.drain(1) }))
}

func TestCorruptUnreplicatedEntryIsDroppedBesideExcludedMember(t *testing.T) {
	s, model, _ := startExcludedScenario(t)
	leader := model.pickLeader()
	writeUnreplicatedRecord(t, model, leader)
	leader.crashAndCorruptEntry(leader.node.groups[0].log.getLastIndex())
	leader.start()
	require.Equal(t, 1, leader.node.GetStatistics().DamagedEntryCount)
	require.True(t, s.runUntil(100, func() bool { return model.drain(2) }))
	require.Empty(t, s.recordedLosses)
}

func TestPartitionStartsWithAnExcludedMember(t *testing.T) {
	s := newSimulator(1, 3, 0, Config{})
	s.nodes[2].crash(true)
	members := [queue.ReplicaCount]string{s.nodes[0].name, s.nodes[1].name, s.nodes[2].name}
	model := newPartitionModel(s, queue.Partition{Members: members, ExcludedMember: members[2]})
	s.partitions = append(s.partitions, model)
	s.enableExclusion(ExclusionDelayTicks)
	require.True(t, s.runUntil(30, func() bool { return model.drain(0) }))
	model.partition.Initialized = true
	s.nodes[0].restartWithEmptyDisk()
	minEnd := model.acknowledgedEnd
	require.True(t, s.runUntil(30, func() bool { return model.drain(minEnd) }))

	s.nodes[2].start()
	checkConvergence(s)
	s.nodes[2].crash(true)
	s.nodes[0].restartWithEmptyDisk()
	s.runTicks(200)
	require.Nil(t, model.pickLeader(), "the topology's exclusion ended when the member returned")
}
