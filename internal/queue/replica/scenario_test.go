package replica

import (
	"flag"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/queue/wal/waltest"
	"github.com/zorvane/zorvane/internal/queue/wire"
)

var updatesGolden = flag.Bool("update", false, "rewrite the golden WAL file")

// startScenario returns a three-node cluster whose only partition is initialized and has one record.
func startScenario(t *testing.T, config Config) (*simulator, *partitionModel) {
	s := newSimulator(1, 3, 1, config)
	model := s.partitions[0]
	s.runTicks(40)
	model.appendRecord(s.nodes[0])
	model.checkStatus(s.nodes[0])
	s.runTicks(5)
	require.EqualValues(t, 1, model.acknowledgedEnd)
	for _, n := range s.nodes {
		n.applyTopology()
	}
	return s, model
}

func (n *simulatedNode) restartWithEmptyDisk() {
	n.crash(true)
	n.disk = waltest.NewFileSystem()
	n.start()
}

func TestTwoLostDisksHaltUntilLossIsAccepted(t *testing.T) {
	s, model := startScenario(t, Config{})
	s.nodes[0].restartWithEmptyDisk()
	s.nodes[1].restartWithEmptyDisk()
	s.runTicks(200)
	require.Nil(t, model.pickLeader())
	require.Equal(t, 1, s.nodes[0].node.GetStatistics().HaltedCount)

	s.config.AcceptDataLoss = true
	s.nodes[0].restartWithEmptyDisk()
	checkConvergence(s)
	require.Contains(t, s.recordedLosses, uint32(0))
}

func TestRestartBesideDeadMemberHasNoQuorum(t *testing.T) {
	s, model := startScenario(t, Config{})
	s.nodes[0].crash(true)
	s.nodes[1].crash(true)
	s.nodes[1].start()
	s.runTicks(200)
	require.Nil(t, model.pickLeader())
	s.nodes[0].restartWithEmptyDisk()
	checkConvergence(s)
}

// Node 1 loses the record that only nodes 0 and 1 held, passes the comparison, and then node 0 stalls.
func TestComparisonCopiesTheNewestLog(t *testing.T) {
	s, model := startScenario(t, Config{})
	s.nodes[2].crash(true)
	model.appendRecord(s.nodes[0])
	s.runTicks(5)
	require.EqualValues(t, 2, model.acknowledgedEnd)
	s.nodes[0].crash(true)
	s.nodes[0].start()
	s.nodes[1].restartWithEmptyDisk()
	s.nodes[2].start()
	for s.nodes[1].node.groups[0].rejoinCheck != nil || s.nodes[2].node.groups[0].rejoinCheck != nil {
		s.runStep()
	}
	s.nodes[0].crash(true)
	require.True(t, s.runUntil(100, func() bool { return model.drain(2) }))
}

// writeUnreplicatedRecord syncs a record on the leader's disk in a batch of its own.
func writeUnreplicatedRecord(t *testing.T, model *partitionModel, leader *simulatedNode) {
	model.sendRequest(leader, wire.Request{Operation: wire.OperationAppend, Payload: []byte("unreplicated")}, func(*wire.Reply) {})
	require.True(t, leader.takeBatch())
	require.NoError(t, leader.log.WriteBatch(leader.batch))
	leader.batch.Number = 0
}

// crashAndCorruptEntry flips a bit in the payload of an entry of partition 0.
func (n *simulatedNode) crashAndCorruptEntry(index uint64) {
	extent := n.node.groups[0].log.getEntry(index).extent
	n.node.groups[0].writeState() // Recovery treats corruption in the last batch as a torn write.
	n.takeBatch()
	checkThat(n.log.WriteBatch(n.batch) == nil, "the batch was not written")
	n.batch.Number = 0
	n.crash(true)
	n.disk.GetContent("0000000000000001.wal")[extent.Offset] ^= 1
}

// Only node 0 has the last record, and it is corrupt. If node 1 has lost its disk, the operator may still restore a copy.
func TestCorruptLastEntryThatNoOtherMemberHasIsDroppedUnlessADiskIsLost(t *testing.T) {
	for _, isDiskLost := range []bool{false, true} {
		s, model := startScenario(t, Config{})
		leader := s.nodes[0]
		s.nodes[1].crash(true)
		s.nodes[2].crash(true)
		writeUnreplicatedRecord(t, model, leader)
		last := leader.node.groups[0].log.getLastID()
		leader.crashAndCorruptEntry(last.Index)
		if isDiskLost {
			s.nodes[1].disk = waltest.NewFileSystem()
		}
		for _, n := range s.nodes {
			n.start()
		}
		require.Equal(t, 1, leader.node.GetStatistics().DamagedEntryCount)
		require.Equal(t, !isDiskLost, s.runUntil(200, func() bool { return model.drain(1) }))
		require.Equal(t, isDiskLost, leader.node.groups[0].log.containsID(last))
	}
}

// Nodes 0 and 1 acknowledge two records. Node 1 is then rolled back, and the first record is corrupt on node 0.
func TestIntactRecordAfterAnUnrepairableEntryHaltsThePartition(t *testing.T) {
	for _, isDiskRestored := range []bool{false, true} {
		s, model := startScenario(t, Config{})
		leader, follower := s.nodes[0], s.nodes[1]
		s.nodes[2].crash(true)
		oldDisk := follower.disk.Clone()
		for range 2 {
			model.appendRecord(leader)
			s.runTicks(5)
		}
		require.EqualValues(t, 3, model.acknowledgedEnd)
		last := leader.node.groups[0].log.getLastID()
		leader.crashAndCorruptEntry(last.Index - 1)
		follower.crash(true)
		newDisk := follower.disk
		follower.disk = oldDisk
		for _, n := range s.nodes {
			n.start()
		}
		s.runTicks(200)
		require.True(t, leader.node.groups[0].log.containsID(last))
		require.Nil(t, model.pickLeader())
		require.Equal(t, 1, leader.node.GetStatistics().HaltedCount)

		if isDiskRestored {
			follower.crash(true)
			follower.disk = newDisk
			follower.start()
		} else {
			s.partitions[0] = newPartitionModel(s, model.partition) // It does not expect the two records.
			s.acceptDataLoss()
		}
		checkConvergence(s)
	}
}

// The members share no other partition, so their heartbeats end with this one.
func TestReplicaThatMissedTheDeletionIsDeleted(t *testing.T) {
	s, model := startScenario(t, Config{})
	s.nodes[2].isPaused = true
	model.seal(s.nodes[0])
	s.runTicks(5)
	model.mayBeDeleted = true
	model.sendRequest(s.nodes[0], wire.Request{Operation: wire.OperationDelete}, func(*wire.Reply) {})
	s.runTicks(5)
	s.packets, s.nodes[2].isPaused, s.lossProbability = nil, false, 1
	s.runTicks(2 * peerTimeoutTicks)
	require.Empty(t, s.nodes[0].node.groups)
	require.NotEmpty(t, s.nodes[2].node.groups)

	// The members answer the first heartbeat after a silence, and that answer is lost.
	s.lossProbability = 0
	s.blockedLinks[[2]string{s.nodes[0].name, s.nodes[2].name}] = true
	s.blockedLinks[[2]string{s.nodes[1].name, s.nodes[2].name}] = true
	s.runTicks(5)
	clear(s.blockedLinks)
	require.True(t, s.runUntil(2*idleHeartbeatTicks, func() bool { return len(s.nodes[2].node.groups) == 0 }))
}

func TestSaturatingTenantIsRefusedFirst(t *testing.T) {
	for _, isFair := range []bool{true, false} {
		s, model := startScenario(t, Config{MaxInflightBytes: 64 << 10, DisableFairness: !isFair})
		isRefused := func(tenant uint64) (result bool) {
			request := wire.Request{Operation: wire.OperationAppend, Tenant: tenant, Payload: make([]byte, 1000)}
			model.sendRequest(s.nodes[0], request, func(reply *wire.Reply) { result = reply.Code == wire.CodeOverloaded })
			return result
		}
		acceptedCount := 0
		for !isRefused(1) {
			acceptedCount++
		}
		require.Less(t, acceptedCount, 64)
		require.Equal(t, !isFair, isRefused(2))
	}
}

func TestAppendsOfOneCallShareMessages(t *testing.T) {
	s, model := startScenario(t, Config{})
	leader := s.nodes[0]
	leader.outbox = nil
	s.runBatched(func() {
		for range 20 {
			model.appendRecord(leader)
		}
	})
	require.Len(t, leader.outbox, 2)
	for _, outgoing := range leader.outbox {
		require.Len(t, outgoing.message.Entries, 20)
	}
	s.runTicks(5)
	require.EqualValues(t, 21, model.acknowledgedEnd)
	checkConvergence(s)
}

func TestSmallRecordOvertakesLargeOne(t *testing.T) {
	s, model := startScenario(t, Config{})
	large := model.generatePayload(500)
	model.uploads = []*uploadModel{{id: 1, node: s.nodes[0], payload: large}}
	model.continueUpload()
	model.appendRecord(s.nodes[0])
	s.runTicks(5)
	require.EqualValues(t, 2, model.acknowledgedEnd)
	model.consumeRecords(s.nodes[0])
	model.trimConsumed(s.nodes[0]) // must keep the first fragment, which precedes the trimmed record
	s.runTicks(5)
	for len(model.uploads) > 0 {
		model.continueUpload()
	}
	s.runTicks(5)
	model.consumeRecords(s.nodes[0])
	require.Equal(t, large, model.consumed[2])
}

func TestIdlePartitionsWriteNothing(t *testing.T) {
	s, _ := startScenario(t, Config{})
	batch := s.nodes[0].log.GetOpenBatchNumber()
	s.runTicks(300)
	require.Equal(t, batch, s.nodes[0].log.GetOpenBatchNumber())
}

func TestDiskOfAnotherNodeIsRejected(t *testing.T) {
	s, _ := startScenario(t, Config{})
	config := s.nodes[0].node.config
	config.Name = "queue-9"
	_, _, err := Open(config, s.nodes[0].disk, s.walOptions)
	require.ErrorContains(t, err, "belongs to another node")
}

// TestGoldenLogFile recovers a version 1 log file that has every record type and command.
func TestGoldenLogFile(t *testing.T) {
	const name = "0000000000000001.wal"
	path := filepath.Join("testdata", "v1", name)
	if *updatesGolden {
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
		require.NoError(t, os.WriteFile(path, generateGoldenDisk().GetContent(name)[:1024], 0o644))
	}
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	s := newSimulator(1, 3, 2, Config{})
	for _, n := range s.nodes {
		n.crash(true)
		n.disk = waltest.NewFileSystem()
		file, _ := n.disk.CreateFile(name, 0)
		_, _ = file.WriteAt(content, 0)
		n.start()
	}
	s.runTicks(40)
	leader := s.partitions[0].pickLeader()
	trimmed := queue.Position{}.Advance([]byte("trimmed"))
	reply, references := leader.node.PlanRead(0, trimmed, 1000)
	require.Equal(t, queue.Status{
		Trimmed: trimmed, End: queue.Position{Offset: 3, Checksum: goldenEndChecksum}, BacklogBytes: 15, Sealed: true, SealPayload: []byte("successor"),
	}, reply.Status)
	var data []byte
	for _, reference := range references {
		data, _ = leader.readPayload(data, reference)
	}
	require.Equal(t, "wholefragmented", string(data))
	require.Contains(t, leader.node.tombstones, uint32(1))
}

const goldenEndChecksum = 0x9c3fee0b9e28f20e

func generateGoldenDisk() *waltest.FileSystem {
	s := newSimulator(1, 3, 2, Config{})
	s.runTicks(40)
	for _, request := range []wire.Request{
		{Operation: wire.OperationAppend, Payload: []byte("trimmed")},
		{Operation: wire.OperationFragment, UploadID: 1, Payload: []byte("frag")},
		{Operation: wire.OperationAppend, Payload: []byte("whole")},
		{Operation: wire.OperationAppend, UploadID: 1, UploadOffset: 4, Payload: []byte("mented")},
		{Operation: wire.OperationTrim, Position: queue.Position{}.Advance([]byte("trimmed"))},
		{Operation: wire.OperationSeal, Payload: []byte("successor")},
		{Operation: wire.OperationSeal, Partition: 1},
		{Operation: wire.OperationDelete, Partition: 1},
	} {
		s.sendRequest(s.nodes[request.Partition], request, func(*wire.Reply) {})
		s.runTicks(3)
	}
	n := s.nodes[0]
	references := n.node.listIntactEntries(1)
	reference := references[slices.IndexFunc(references, func(r EntryReference) bool { return r.Extent.Size == 5 })]
	n.node.RelocateEntry(reference, []byte("whole"))
	s.runTicks(3)
	return n.disk
}

func TestGrantForEarlierStartIsIgnored(t *testing.T) {
	s, _ := startScenario(t, Config{})
	n := s.nodes[1]
	staleGrant := Message{Kind: KindJoinGrant, Incarnations: n.node.groups[0].incarnations, Term: 1, Commit: 1}
	n.restartWithEmptyDisk()
	n.node.HandleMessage(s.nodes[0].name, &staleGrant)
	require.NotNil(t, n.node.groups[0].rejoinCheck)
}

// A replica that passes by comparison may have voted in any term that another member has seen.
func TestComparisonMovesPastEveryReportedTerm(t *testing.T) {
	s, _ := startScenario(t, Config{})
	n := s.nodes[1]
	n.crash(true)
	n.start()
	// A new generation that starts from a lower term cannot reach this one.
	const highestTerm uint64 = 16 * maxLogGenerationStep << logGenerationShift
	for member, term := range map[int]uint64{0: 40, 2: highestTerm} {
		n.node.HandleMessage(s.nodes[member].name, &Message{Kind: KindLogReport, Incarnations: n.node.groups[0].incarnations, Term: term, HasJoined: true})
	}
	require.True(t, n.node.groups[0].isVoter())
	require.Greater(t, n.node.groups[0].term, highestTerm)
}

// Entry 2 of term 3 is lost, which exposes the entry of term 2 that it had replaced.
func TestRecoveryStopsAtSupersededEntry(t *testing.T) {
	s := newSimulator(1, 3, 1, Config{})
	n := s.nodes[0]
	g := n.node.groups[0]
	g.appendEntry(1, MessageEntry{Term: 1})
	g.appendEntry(2, MessageEntry{Term: 2})
	g.appendEntry(2, MessageEntry{Term: 3})
	lost := g.log.getEntry(2).extent
	n.node.startLogFile()
	g.appendEntry(3, MessageEntry{Term: 3})
	require.True(t, n.takeBatch())
	require.NoError(t, n.log.WriteBatch(n.batch))
	n.disk.GetContent("0000000000000001.wal")[lost.Offset-1] ^= 1
	n.batch.Number = 0
	n.crash(true)
	n.start()
	require.Equal(t, EntryID{Term: 2, Index: 2}, n.node.groups[0].log.getLastID())
}

func TestSixtyNodesRebalanceAfterLostDisk(t *testing.T) {
	s := newSimulator(1, 60, 240, Config{})
	s.runTicks(40)
	s.nodes[7].restartWithEmptyDisk()
	checkConvergence(s)
	for _, n := range s.nodes {
		require.Equal(t, 4, n.node.GetStatistics().LeaderCount, n.name)
	}
}

// Node 0 starts from a disk that precedes the deletion, and both tombstones are gone.
func TestReplicaOfRemovedPartitionNeedsNoTombstone(t *testing.T) {
	s, _ := startScenario(t, Config{})
	s.partitions = nil
	s.nodes[1].restartWithEmptyDisk()
	s.nodes[2].restartWithEmptyDisk()
	n := s.nodes[0]
	n.crash(true)
	n.start()
	s.runTicks(100)
	require.Equal(t, 1, n.node.GetStatistics().RejoiningCount)

	n.node.RemovePartitions(func(uint32) queue.Removal { return queue.RemovalProvisional })
	require.Zero(t, n.node.GetStatistics().RejoiningCount)
	require.NotZero(t, n.node.groups[0].log.payloadBytes)
	n.node.RemovePartitions(func(uint32) queue.Removal { return queue.RemovalFinal })
	require.Empty(t, n.node.groups)
	require.Zero(t, n.node.entryCount)
}

// All three disks return to the same copy three times, and offset 1 is acknowledged each time.
func TestRecordsAfterARollbackHaveANewLogGeneration(t *testing.T) {
	s, model := startScenario(t, Config{})
	var copies []*waltest.FileSystem
	for _, n := range s.nodes {
		copies = append(copies, n.disk.Clone())
	}
	first, _ := model.pickLeader().node.PlanRead(0, queue.Position{}, 1000)
	logGenerations, ends := []uint64{first.LogGeneration}, []queue.Position{}
	for range 3 {
		for index, n := range s.nodes {
			n.crash(true)
			n.disk = copies[index].Clone()
			n.start()
		}
		s.runTicks(60)
		s.sendRequest(model.pickLeader(), wire.Request{Operation: wire.OperationAppend, Payload: []byte("equal")}, func(*wire.Reply) {})
		s.runTicks(5)
		older, _ := model.pickLeader().node.PlanRead(0, queue.Position{}, 1000)
		require.Equal(t, []any{first.LogGeneration, first.Next, first.Next}, []any{older.LogGeneration, older.Next, older.LogGenerationEnd})
		newer, _ := model.pickLeader().node.PlanRead(0, older.Next, 1000)
		require.Len(t, newer.RecordSizes, 1)
		require.NotContains(t, logGenerations, newer.LogGeneration)
		require.NotContains(t, ends, newer.Next, "payloads with equal checksums must not hide the rollback")
		logGenerations, ends = append(logGenerations, newer.LogGeneration), append(ends, newer.Next)
	}
}
