package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/queue/wire"
)

// Nodes 0 and 1 acknowledge a record, and crash before its commit is stored. Node 1 is rolled back, and the record is corrupt on node 0.
func TestAcknowledgedCorruptEntryIsDroppedOnlyAfterTheLossIsRecorded(t *testing.T) {
	s, model := startScenario(t, Config{})
	leader, follower := s.nodes[0], s.nodes[1]
	s.nodes[2].crash(true)
	oldDisk := follower.disk.Clone()
	code := model.appendSizedRecord(leader, 100)
	for *code != wire.CodeOK {
		s.stepCount += stepsPerTick - s.stepCount%stepsPerTick // Skips the leader's ticks, which store the commit index.
		s.runStep()
	}
	last := leader.node.groups[0].log.getLastID()
	leader.crashAndCorruptEntry(last.Index)
	follower.crash(true)
	follower.disk, s.isMetastoreDown = oldDisk, true
	for _, n := range s.nodes {
		n.start()
	}
	require.Less(t, leader.node.groups[0].storedCommit, last.Index)
	s.runTicks(100)
	require.True(t, leader.node.groups[0].log.containsID(last))
	require.Nil(t, model.pickLeader())

	leader.crash(true)
	leader.start()
	s.isMetastoreDown = false
	s.runTicks(100)
	require.Equal(t, []uint32{0}, s.recordedLosses)
	require.False(t, leader.node.groups[0].log.containsID(last))
	require.NotNil(t, model.pickLeader())
}

func TestCorruptUnreplicatedEntryIsDroppedWithOneVoterAmongTheFollowers(t *testing.T) {
	for _, isFollowerRestarted := range []bool{true, false} {
		s, model := startScenario(t, Config{})
		leader := restartWithoutCache(t, s, s.walOptions.LogFileBytes)
		if isFollowerRestarted {
			s.nodes[2].crash(true)
		}
		writeUnreplicatedRecord(t, model, leader)
		leader.outbox = nil
		g := leader.node.groups[0]
		leader.disk.GetContent("0000000000000002.wal")[g.log.getEntry(g.log.getLastIndex()).extent.Offset] ^= 1
		if isFollowerRestarted {
			s.nodes[2].start()
		}
		require.NotPanics(t, func() { checkConvergence(s) })
		require.Equal(t, isFollowerRestarted, len(s.recordedLosses) > 0)
	}
}
