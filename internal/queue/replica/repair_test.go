package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/queue/wal"
)

func TestCorruptUnreplicatedEntryBeforeIntactOnesNeedsNoOperator(t *testing.T) {
	for _, isLeaderRestarted := range []bool{true, false} {
		s, model := startScenario(t, Config{})
		leader := restartWithoutCache(t, s, s.walOptions.LogFileBytes)
		s.nodes[1].crash(true)
		s.nodes[2].crash(true)
		for range 3 {
			writeUnreplicatedRecord(t, model, leader)
		}
		leader.outbox = nil
		g := leader.node.groups[0]
		extent := g.log.getEntry(g.log.getLastIndex() - 2).extent
		leader.disk.GetContent("0000000000000002.wal")[extent.Offset] ^= 1
		if isLeaderRestarted {
			leader.crash(true)
			leader.start()
		}
		s.nodes[1].start()
		s.nodes[2].start()
		checkConvergence(s)
	}
}

// restartWithoutCache returns node 0 once it leads again. It then writes to log file 2, and reads payloads from its disk.
func restartWithoutCache(t *testing.T, s *simulator, logFileBytes int64) *simulatedNode {
	s.walOptions = wal.Options{LogFileBytes: logFileBytes, MaxBytes: 32 * logFileBytes, SpareCount: 2}
	for _, n := range s.nodes {
		n.crash(false)
		n.start()
	}
	s.runTicks(60)
	require.True(t, s.nodes[0].node.IsLeading(0))
	return s.nodes[0]
}

// Nodes 0 and 1 acknowledge the last record. Node 1 is then rolled back, and the record is corrupt on node 0.
func TestCorruptCommittedLastEntryIsNotDropped(t *testing.T) {
	s, model := startScenario(t, Config{})
	leader, follower := s.nodes[0], s.nodes[1]
	s.nodes[2].crash(true)
	oldDisk := follower.disk.Clone()
	model.appendRecord(leader)
	s.runTicks(5)
	leader.crashAndCorruptEntry(leader.node.groups[0].log.getLastIndex())
	follower.crash(true)
	follower.disk = oldDisk
	for _, n := range s.nodes {
		n.start()
	}
	s.runTicks(200)
	require.Nil(t, model.pickLeader())
	require.Equal(t, 1, leader.node.GetStatistics().HaltedCount)
	require.ErrorContains(t, leader.node.CheckHealth(), "corrupt")
}

func TestOneFailedReadRepairsTheWholeLogFile(t *testing.T) {
	const recordCount = 3000
	s, model := startScenario(t, Config{})
	leader := restartWithoutCache(t, s, 1<<20)
	for range recordCount / 50 {
		for range 50 {
			model.appendSizedRecord(leader, 100)
		}
		s.runTicks(1)
	}
	s.runTicks(10)
	clear(leader.disk.GetContent("0000000000000002.wal"))
	model.consumeRecords(leader)
	s.runTicks(repairTimeoutTicks)
	require.GreaterOrEqual(t, leader.node.GetStatistics().RepairedEntryCount, int64(recordCount))
	checkConvergence(s)
}
