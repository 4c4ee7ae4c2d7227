package replica

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/queue/wire"
)

func TestClaimsAreAcceptedAboveTheBudgetUntilTheDiskIsFull(t *testing.T) {
	s, model := startScenario(t, Config{})
	for _, n := range s.nodes {
		n.node.config.Class = queue.ClassClaims
	}
	appendClaims := func() wire.Code {
		code := model.appendSizedRecord(s.nodes[0], 2000)
		s.runTicks(4)
		return *code
	}
	for range 2 * s.walOptions.MaxBytes / 2000 {
		require.Equal(t, wire.CodeOK, appendClaims())
	}
	for _, n := range s.nodes {
		require.True(t, n.node.IsWALFull())
		n.disk.IsFull = true
	}
	require.True(t, s.runUntil(20, func() bool { return appendClaims() == wire.CodeFull }))
	checkConvergence(s)
}

func TestFullClaimsWALsRefuseData(t *testing.T) {
	s, model := startScenario(t, Config{})
	for _, expected := range []wire.Code{wire.CodeFull, wire.CodeOK} {
		for _, follower := range s.nodes[1:] {
			follower.node.SetClaimsWALFull(expected == wire.CodeFull)
		}
		s.runTicks(3)
		code := model.appendSizedRecord(s.nodes[0], 10)
		var usedPercent int64
		model.sendRequest(s.nodes[0], wire.Request{Operation: wire.OperationStatus}, func(reply *wire.Reply) { usedPercent = reply.UsedPercent })
		s.runTicks(5)
		require.Equal(t, expected, *code)
		require.Equal(t, expected == wire.CodeFull, usedPercent >= 100)
	}
}

func TestAppendsInFlightThatFitNoFollowerDoNotBlockTrims(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		s, model := startScenario(t, Config{})
		for _, follower := range s.nodes[1:] {
			s.walOptions.MaxBytes = 8 * s.walOptions.LogFileBytes
			follower.crash(false)
			follower.start()
			require.True(t, s.runUntil(100, follower.isRecovered))
		}
		s.runTicks(30)
		for range 150 {
			model.appendSizedRecord(s.nodes[0], 1000)
		}
		// The followers' reserves are spent before the rest of the entries arrive.
		s.nodes[0].dropsMessage = func(m outgoingMessage) bool { return m.message.Kind == KindHeartbeat }
		for _, follower := range s.nodes[1:] {
			follower.dropsMessage = s.nodes[0].dropsMessage
		}
		s.runTicks(4)
		code := model.appendSizedRecord(s.nodes[0], 1000)
		for _, n := range s.nodes {
			n.dropsMessage = nil
		}
		s.runTicks(5)
		require.Equal(t, wire.CodeOutcomeUnknown, *code)
		if isRestarted {
			for _, n := range s.nodes {
				n.crash(false)
				n.start()
			}
		}
		checkConvergence(s)
	}
}

// Each log file holds one empty entry of the idle partition 1.
func TestIdlePartitionsAndRestartsDoNotPinAFullDisk(t *testing.T) {
	for _, restartCount := range []int{0, 4} {
		s := newSimulator(1, 3, 2, Config{})
		model, full := s.partitions[0], s.nodes[2]
		s.runTicks(40)
		for appendCount := 0; !full.log.GetUsage().IsAtLastSpare; appendCount++ {
			full.disk.IsFull = appendCount > 30
			s.partitions[1].pickLeader().node.groups[1].restartElection()
			model.appendSizedRecord(model.pickLeader(), 2000)
			s.runTicks(8)
		}
		for range restartCount {
			full.crash(false)
			full.start()
			s.runTicks(40)
		}
		require.True(t, s.runUntil(300, func() bool { return model.drain(0) && !full.node.IsWALFull() && full.isRecovered() }), "%d restarts", restartCount)
	}
}

func TestClaimsPartitionIsReportedFullOnlyWithTwoFullMembers(t *testing.T) {
	for _, fullIndexes := range [][]int{{0}, {1}, {0, 1}, {1, 2}, {0, 1, 2}} {
		s, model := startScenario(t, Config{})
		for _, n := range s.nodes {
			n.node.config.Class = queue.ClassClaims
		}
		for _, index := range fullIndexes {
			s.nodes[index].disk.IsFull = true
		}
		require.True(t, s.runUntil(100, func() bool {
			model.appendSizedRecord(s.nodes[0], 500)
			s.runTicks(4)
			return !slices.ContainsFunc(fullIndexes, func(index int) bool { return !s.nodes[index].node.IsWALFull() })
		}))
		s.runTicks(3)
		usedPercent := int64(-1)
		model.sendRequest(s.nodes[0], wire.Request{Operation: wire.OperationStatus}, func(reply *wire.Reply) {
			require.Equal(t, wire.CodeOK, reply.Code)
			usedPercent = reply.UsedPercent
		})
		s.runTicks(5)
		require.Positive(t, usedPercent)
		require.Equal(t, len(fullIndexes) >= 2, usedPercent >= 100, "usedPercent is %d with the full members %v", usedPercent, fullIndexes)
	}
}

func TestRestartsDoNotRaiseUsedPercentOfClaimsPartition(t *testing.T) {
	s, model := startScenario(t, Config{})
	s.config.Class = queue.ClassClaims
	logFilePercent := 100 * s.walOptions.LogFileBytes / s.walOptions.MaxBytes
	restartNodes := func() (leader *simulatedNode) {
		for _, n := range s.nodes {
			n.crash(false)
			n.start()
		}
		require.True(t, s.runUntil(60, func() bool { leader = model.pickLeader(); return leader != nil }))
		return leader
	}
	for range 10 {
		code := model.appendSizedRecord(restartNodes(), 10)
		require.True(t, s.runUntil(20, func() bool { return *code == wire.CodeOK }))
	}
	leader := model.pickLeader()
	require.Greater(t, leader.log.GetUsage().UsedPercent, int64(25), "each restart must leave a log file")
	require.LessOrEqual(t, leader.node.groups[0].getUsedPercent(), logFilePercent+1)

	for range s.walOptions.MaxBytes / 4 / 1000 {
		model.appendSizedRecord(leader, 1000)
		s.runTicks(4)
	}
	require.GreaterOrEqual(t, restartNodes().node.groups[0].getUsedPercent(), int64(25), "stored claims count after a restart")
}
