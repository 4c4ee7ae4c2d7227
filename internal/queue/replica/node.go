// Package replica is the state machine of one queue node: a Raft group per partition, the rejoin
// rejoin check, and the bookkeeping of one shared WAL.
//
// It performs no I/O, reads no clock and starts no goroutines. Its driver serializes calls to [Node],
// delivers messages and ticks, writes WAL batches, and reads payloads. Raft entries hold only a short
// command: payloads stay in the WAL and are attached to messages by the driver.
package replica

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/queue/wal"
	"github.com/zorvane/zorvane/internal/queue/wire"
)

// TickInterval is the time between calls to Tick that the timeouts assume.
const TickInterval = 100 * time.Millisecond

// maxHeldMessages bounds the acknowledgements that pile up behind a stalled disk.
const maxHeldMessages = 1 << 16

// Output receives the effects of a Node. Its methods must not block, and may call only the Node's
// read-only methods.
type Output interface {
	// SendMessage sends a message to another node. It may be lost, delayed or reordered.
	SendMessage(nodeName string, message *Message)
	// SendReply answers a request that was passed to HandleRequests.
	SendReply(connectionID uint64, reply *wire.Reply)
	// NotifyChange reports that the result of PlanRead for the partition may have changed.
	NotifyChange(partition uint32)
}

// Config configures a Node.
type Config struct {
	Name   string
	Class  queue.Class
	Output Output
	Logger *slog.Logger
	// Random must be seeded differently at each start: it supplies the nonce of the rejoin check.
	Random *rand.Rand
	// MaxInflightBytes bounds the uncommitted payloads, and separately the unsynced WAL bytes.
	MaxInflightBytes int64
	// MaxReferencedBytes bounds the data outside the queue that the untrimmed pointers of all replicas stand for.
	MaxReferencedBytes int64
	// AcceptDataLoss lets a partition restart from the remaining log after two members lost their disks, and from the
	// entries before a corrupt one that no other member has.
	AcceptDataLoss bool
	// DisableRejoinCheck uses the disk unverified at start, which loses data. It shows that tests can fail.
	DisableRejoinCheck bool
	// DisableFairness admits appends in arrival order. It measures what fairness gains.
	DisableFairness bool
}

// Node is the state of all partitions of one class on one queue node. It is not safe for concurrent use.
type Node struct {
	config Config
	wal    *wal.Log
	// nonce identifies this start of the node.
	nonce     uint64
	tickCount uint64
	// congestionEndTick is the tick until which congestedTimeoutFactor applies.
	congestionEndTick uint64
	// slowEgressTicks counts recent ticks at which hasSlowEgress was true. The node yields until slowEgressEndTick.
	slowEgressTicks   int
	slowEgressEndTick uint64
	// exclusionDelayTicks is the argument of SetExclusionDelay.
	exclusionDelayTicks int

	groups map[uint32]*group
	// groupList and peerList give iteration a deterministic order.
	groupList  []*group
	peers      map[string]*peer
	peerList   []*peer
	tombstones map[uint32]struct{}

	syncedBatch uint64
	// heldMessages wait, in batch order, for the fsync that makes their promise durable.
	heldMessages    []heldMessage
	inflight        inflightAccount
	staging         staging
	entryCount      int
	referencedBytes int64
	// isYielding is set by isYieldRequested, which is the driver's, and by the faults that the node detects itself.
	isYielding, isYieldRequested bool
	isClaimsWALFull              bool
	// damagedTicks is how long some entry has been awaiting repair.
	damagedTicks       int
	repairedEntryCount int64
	// suspectLogFiles have returned a corrupt payload since their last verification.
	suspectLogFiles []uint64
	// sparseSince has the tick at which each sparse log file was first seen.
	sparseSince map[uint64]uint64

	metadataBuffer []byte
	reply          wire.Reply
}

type heldMessage struct {
	batch   uint64
	group   *group
	message *pb.Message
}

// SetPartition starts a replica if this node is a member of the partition, or updates it.
func (n *Node) SetPartition(partition queue.Partition) {
	_, isDeleted := n.tombstones[partition.ID]
	if isDeleted || partition.Class != n.config.Class || !slices.Contains(partition.Members[:], n.config.Name) {
		return
	}
	g := n.groups[partition.ID]
	if g == nil {
		n.rotateFullLogFile()
		g = n.addGroup(partition.ID, partition.Members)
		if member := slices.Index(partition.Members[:], partition.ExcludedMember); member != noMember {
			g.log.base.exclusion = exclusionExcluded + exclusion(member)
		}
		g.writeState()
		g.start()
	}
	g.isInTopology, g.isInitialized = true, partition.Initialized
}

// RemovePartitions handles the replicas of removed partitions. This node can have missed a deletion of which no other member has a
// tombstone left. getRemoval is [queue.Topology.GetRemoval].
func (n *Node) RemovePartitions(getRemoval func(id uint32) queue.Removal) {
	for _, g := range n.groupList {
		removal := getRemoval(g.id)
		if g.isRemoved = removal != queue.RemovalNone; removal == queue.RemovalFinal {
			n.rotateFullLogFile()
			n.deleteGroup(g)
		}
	}
}

func (n *Node) addGroup(id uint32, members [queue.ReplicaCount]string) *group {
	g := &group{node: n, id: id, members: members, self: slices.Index(members[:], n.config.Name), leader: noMember}
	for member, name := range members {
		if member != g.self {
			g.peers[member] = n.getPeer(name)
			g.peers[member].groupCount++
		}
	}
	n.groups[id] = g
	index, _ := slices.BinarySearchFunc(n.groupList, id, func(g *group, id uint32) int { return cmp.Compare(g.id, id) })
	n.groupList = slices.Insert(n.groupList, index, g)
	return g
}

// deleteGroup replaces a replica with a tombstone.
func (n *Node) deleteGroup(g *group) {
	n.tombstones[g.id] = struct{}{}
	n.writeTombstone(g.id)
	g.truncateLog(g.log.base.index)
	g.failRequests()
	g.raft, g.rejoinCheck = nil, nil
	for _, member := range g.listOthers() {
		g.peers[member].groupCount--
		g.sendMessage(member, &Message{Kind: KindDeleted})
	}
	delete(n.groups, g.id)
	// A copy, because Tick may be iterating over the list.
	n.groupList = slices.DeleteFunc(slices.Clone(n.groupList), func(other *group) bool { return other == g })
	n.config.Output.NotifyChange(g.id)
}

// Tick advances time by TickInterval.
func (n *Node) Tick() {
	n.tickCount++
	n.rotateFullLogFile()
	n.tickPeers()
	n.tickEgress()
	n.tickHealth()
	for _, g := range n.groupList {
		g.tick()
	}
	n.updateReferencedBytes()
}

// HandleMessage processes a message from another node. It does not retain the payloads.
func (n *Node) HandleMessage(nodeName string, message *Message) {
	n.rotateFullLogFile()
	if message.Kind == KindHeartbeat {
		n.handleHeartbeat(n.getPeer(nodeName), message.Health, message.ProbeTick)
		return
	}
	if message.IsBulk() {
		n.ReportBulkProgress(nodeName)
	}
	if message.Kind == KindBulkProbe {
		p := n.getPeer(nodeName)
		p.receivedProbeTick, p.probeSilentTicks = message.ProbeTick, 0
		return
	}
	g := n.groups[message.Partition]
	if g == nil {
		if _, isDeleted := n.tombstones[message.Partition]; isDeleted && message.Kind != KindDeleted {
			n.config.Output.SendMessage(nodeName, &Message{Kind: KindDeleted, Partition: message.Partition})
		}
		return
	}
	member := slices.Index(g.members[:], nodeName)
	if member == noMember || member == g.self {
		return
	}
	if g.mergeIncarnations(&message.Incarnations); g.isFenced() && message.Kind != KindDeleted {
		return
	}
	isSenderCurrent := message.Incarnations[member] == g.incarnations[member]
	switch message.Kind {
	case KindRaft:
		if isSenderCurrent {
			g.handleRaftMessage(member, message)
		}
	case KindDeleted:
		n.deleteGroup(g)
	case KindJoinRequest:
		g.sendLogReport(member) // Its Incarnations has the one that a member with an old disk must exceed.
		if isSenderCurrent {
			g.handleJoinRequest(member)
		}
	case KindCopyRequest:
		g.handleCopyRequest(member, message)
	case KindJoinGrant, KindLogReport, KindCopyReply:
		g.handleRejoinReply(member, message)
	case KindRepairRequest:
		g.handleRepairRequest(member, message)
	case KindRepairReply:
		g.handleRepairReply(message)
	case KindHeartbeat, KindDeletionProbe, KindBulkProbe:
	}
}

// HandleSync reports that the WAL batch with this number is durable.
func (n *Node) HandleSync(batch uint64) {
	n.syncedBatch = batch
	// Releasing a message can hold new ones, which belong to later batches and go to the end.
	count := 0
	for ; count < len(n.heldMessages) && n.heldMessages[count].batch <= batch; count++ {
		held := n.heldMessages[count]
		held.group.deliverMessage(held.message)
		held.group.processReady()
	}
	n.heldMessages = slices.Delete(n.heldMessages, 0, count)
}

// Statistics summarizes a Node.
type Statistics struct {
	PartitionCount int
	LeaderCount    int
	// TransferableCount is the number of leaderships that another member could take.
	TransferableCount int
	// RejoiningCount is the number of replicas whose votes do not count yet, or that have not synced what they copied.
	RejoiningCount int
	// HaltedCount is the number of replicas that wait for an operator, because continuing could lose acknowledged records.
	HaltedCount       int
	DamagedEntryCount int
	// RepairedEntryCount is the total since the start.
	RepairedEntryCount int64
	// BacklogBytes counts all replicas, not only leaders.
	BacklogBytes  int64
	InflightBytes int64
}

// GetStatistics returns the current statistics. It is read-only.
func (n *Node) GetStatistics() Statistics {
	statistics := Statistics{InflightBytes: n.inflight.totalBytes, RepairedEntryCount: n.repairedEntryCount}
	for _, g := range n.groupList {
		if g.isRemoved {
			continue
		}
		statistics.PartitionCount++
		if g.isLeader() {
			statistics.LeaderCount++
			if slices.ContainsFunc(g.listOthers(), g.canTakeLeadership) {
				statistics.TransferableCount++
			}
		}
		if !g.isVoter() || g.isIgnored(g.self) || g.joinBatch > n.syncedBatch {
			statistics.RejoiningCount++
		}
		if g.rejoinCheck != nil && g.rejoinCheck.isHalted {
			statistics.HaltedCount++
		}
		statistics.DamagedEntryCount += len(g.damagedEntries)
		statistics.BacklogBytes += g.records.getStatus().BacklogBytes
	}
	return statistics
}
