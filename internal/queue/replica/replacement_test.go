package replica

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/queue/wal/waltest"
)

// replaceRunningNode isolates a node, and starts an empty one of the same name. The old process keeps running, last in s.nodes.
func (s *simulator) replaceRunningNode(index int) (old, replacement *simulatedNode) {
	old = s.nodes[index]
	old.routes = map[string]*simulatedNode{}
	for _, n := range s.nodes {
		old.routes[n.name] = nil
	}
	replacement = &simulatedNode{simulator: s, name: old.name, disk: waltest.NewFileSystem()}
	s.nodes[index] = replacement
	s.nodes = append(s.nodes, old)
	replacement.start()
	checkThat(s.runUntil(200, replacement.isRecovered), "the replacement did not rejoin")
	return old, replacement
}

// appendEverywhere sends a record to every process on each tick. The model fails if two of them acknowledge the same offset.
func (m *partitionModel) appendEverywhere(tickCount int) {
	for range tickCount {
		for _, n := range m.simulator.nodes {
			m.appendRecord(n)
		}
		m.simulator.runTicks(1)
	}
}

// removeOldProcess undoes the routes of replaceRunningNode and ends the old process.
func (s *simulator) removeOldProcess() {
	s.nodes[len(s.nodes)-1].crash(true)
	s.nodes = s.nodes[:len(s.nodes)-1]
	for _, n := range s.nodes {
		n.routes = nil
	}
}

// The old process returns beside node 1, while its replacement reaches only node 2.
func TestReplacedProcessCannotFormASecondMajority(t *testing.T) {
	s, model := startScenario(t, Config{})
	old, replacement := s.replaceRunningNode(0)
	second, third := s.nodes[1], s.nodes[2]
	old.routes = map[string]*simulatedNode{third.name: nil}
	second.routes = map[string]*simulatedNode{old.name: old, third.name: nil}
	replacement.routes = map[string]*simulatedNode{second.name: nil}
	third.routes = map[string]*simulatedNode{second.name: nil}
	require.NotPanics(t, func() { model.appendEverywhere(200) })
	require.False(t, old.node.groups[0].isVoter())
	require.Greater(t, model.acknowledgedEnd, uint64(100), "the replacement and node 2 are a majority")
	s.removeOldProcess()
	checkConvergence(s)
}

// The other members restart, lose their link, and reach either process of the name at random.
func TestSimulationWithTwoProcessesOfOneName(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			require.NotPanics(t, func() { runReplacementSimulation(seed) })
		})
	}
}

func runReplacementSimulation(seed uint64) {
	s := newSimulator(seed, 3, 1, Config{})
	s.runTicks(40)
	model, index := s.partitions[0], int(seed%3)
	model.partition.Initialized = true
	old, replacement := s.replaceRunningNode(index)
	others := []*simulatedNode{s.nodes[(index+1)%3], s.nodes[(index+2)%3]}
	for range 20 {
		for _, n := range s.nodes {
			n.routes = map[string]*simulatedNode{old.name: []*simulatedNode{old, replacement}[s.random.IntN(2)]}
			for _, other := range others {
				if s.drawBool(0.3) {
					n.routes[other.name] = nil
				}
			}
			if s.drawBool(0.15) {
				n.crash(true)
				n.start()
			}
		}
		model.appendEverywhere(1 + s.random.IntN(60))
	}
	s.removeOldProcess()
	checkConvergence(s)
}

// A paused process reads the messages that were sent to it before its peers learned the new address.
func TestReplacedProcessDoesNotDisplaceItsReplacement(t *testing.T) {
	s, model := startScenario(t, Config{})
	old, replacement := s.replaceRunningNode(0)
	s.nodes[1].crash(true)
	old.routes = nil
	old.node.HandleMessage(s.nodes[2].name, &Message{Kind: KindHeartbeat, Health: Health{HearsRecipient: true}})
	old.node.HandleMessage(s.nodes[2].name, &Message{Kind: KindLogReport, Incarnations: replacement.node.groups[0].incarnations})
	s.runTicks(200)
	require.False(t, old.node.groups[0].isVoter())
	require.True(t, replacement.node.groups[0].isVoter())
	require.True(t, s.runUntil(100, func() bool { return model.drain(1) }))
}
