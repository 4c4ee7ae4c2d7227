package replica

import (
	"cmp"
	"fmt"
	"hash/fnv"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/queue/wal"
	"github.com/zorvane/zorvane/internal/queue/wal/waltest"
	"github.com/zorvane/zorvane/internal/queue/wire"
)

const stepsPerTick = 5

// violation is the panic value of a broken guarantee.
type violation string

func checkThat(condition bool, format string, arguments ...any) {
	if !condition {
		panic(violation(fmt.Sprintf(format, arguments...)))
	}
}

// simulator runs real nodes and WALs on simulated disks and a simulated network, in one goroutine.
type simulator struct {
	random     *rand.Rand
	config     Config // the template for every node
	walOptions wal.Options
	stepCount  int

	nodes      []*simulatedNode
	partitions []*partitionModel
	packets    []packet
	// blockedLinks holds directed (from, to) pairs of node names.
	blockedLinks    map[[2]string]bool
	lossProbability float64
	maxDelaySteps   int
	// exclusionDelayTicks applies to the nodes from their next applyTopology on.
	exclusionDelayTicks int
	// rewriteMessage, if set, changes each message before its recipient handles it.
	rewriteMessage func(sender string, recipient *Node, message *Message)

	isMetastoreDown bool
	recordedLosses  []uint32

	lastRequestID uint64
	isBatching    bool
	replyHandlers map[uint64]func(*wire.Reply)
	// traceHash covers every message, to test determinism.
	traceHash uint64
}

type packet struct {
	deliveryStep int
	from         string
	recipient    *simulatedNode
	body         []byte
}

type simulatedNode struct {
	simulator *simulator
	name      string
	disk      *waltest.FileSystem
	node      *Node // nil while crashed
	log       *wal.Log
	outbox    []outgoingMessage
	// batch is taken and not yet written if its number is not 0.
	batch                   wal.Batch
	isPaused, isDiskStalled bool
	// dropsMessage, if set, selects outgoing messages that are lost.
	dropsMessage     func(outgoingMessage) bool
	bufferedRequests []wire.Request
	// routes overrides which process this one reaches under a name. A nil value is unreachable.
	routes map[string]*simulatedNode
}

type outgoingMessage struct {
	to      string
	message *Message
}

func newSimulator(seed uint64, nodeCount, partitionCount int, config Config) *simulator {
	config.Logger = slog.New(slog.DiscardHandler)
	config.MaxInflightBytes = cmp.Or(config.MaxInflightBytes, 1<<20)
	s := &simulator{
		random: rand.New(rand.NewPCG(seed, 0)), config: config,
		walOptions:   wal.Options{LogFileBytes: 8 << 10, MaxBytes: 256 << 10, SpareCount: 2, CacheBytes: 12 << 10, ErasureDelay: 50 * TickInterval},
		blockedLinks: map[[2]string]bool{}, replyHandlers: map[uint64]func(*wire.Reply){}, maxDelaySteps: 1,
	}
	for i := range nodeCount {
		s.nodes = append(s.nodes, &simulatedNode{simulator: s, name: fmt.Sprint("queue-", i), disk: waltest.NewFileSystem()})
	}
	for i := range partitionCount {
		partition := queue.Partition{ID: uint32(i)}
		for member := range partition.Members {
			partition.Members[member] = s.nodes[(i+member)%nodeCount].name
		}
		s.partitions = append(s.partitions, newPartitionModel(s, partition))
	}
	for _, n := range s.nodes {
		n.start()
	}
	return s
}

func (s *simulator) getNode(name string) *simulatedNode {
	return s.nodes[slices.IndexFunc(s.nodes, func(n *simulatedNode) bool { return n.name == name })]
}

func (s *simulator) drawBool(probability float64) bool { return s.random.Float64() < probability }

// runStep advances time by a fifth of a tick.
func (s *simulator) runStep() {
	s.stepCount++
	due := s.packets
	s.packets = nil
	for _, p := range due {
		switch recipient := p.recipient; {
		case p.deliveryStep > s.stepCount || recipient.isPaused:
			s.packets = append(s.packets, p)
		case recipient.node != nil:
			var message Message
			checkThat(message.Decode(p.body) == nil, "undecodable message")
			if s.rewriteMessage != nil {
				s.rewriteMessage(p.from, recipient.node, &message)
			}
			recipient.node.HandleMessage(p.from, &message)
		}
	}
	for i, n := range s.nodes {
		if n.isRunning() {
			n.runStep((s.stepCount+i)%stepsPerTick == 0)
		}
	}
}

func (s *simulator) runTicks(tickCount int) {
	for range tickCount * stepsPerTick {
		s.runStep()
	}
}

// runUntil returns false if condition still fails after tickCount ticks.
func (s *simulator) runUntil(tickCount int, condition func() bool) bool {
	for range tickCount {
		if condition() {
			return true
		}
		s.runTicks(1)
	}
	return false
}

// acceptDataLoss restarts every node with AcceptDataLoss, as an operator would.
func (s *simulator) acceptDataLoss() {
	s.config.AcceptDataLoss = true
	for _, n := range s.nodes {
		n.crash(false)
		n.start()
	}
}

func (s *simulator) sendRequest(n *simulatedNode, request wire.Request, handleReply func(*wire.Reply)) {
	s.lastRequestID++
	request.ID, request.Checksum = s.lastRequestID, crc32c.Checksum(request.Payload)
	s.replyHandlers[request.ID] = handleReply
	if n.bufferedRequests = append(n.bufferedRequests, request); !s.isBatching {
		n.handleBufferedRequests()
	}
}

// runBatched passes all requests that send makes to each node in one call.
func (s *simulator) runBatched(send func()) {
	s.isBatching = true
	send()
	s.isBatching = false
	for _, n := range s.nodes {
		if len(n.bufferedRequests) > 0 {
			n.handleBufferedRequests()
		}
	}
}

func (n *simulatedNode) handleBufferedRequests() {
	requests := n.bufferedRequests
	n.bufferedRequests = nil
	n.node.HandleRequests(1, requests)
}

func (n *simulatedNode) isRunning() bool { return n.node != nil && !n.isPaused }

func (n *simulatedNode) start() {
	s := n.simulator
	config := s.config
	config.Name, config.Output, config.Random = n.name, n, rand.New(rand.NewPCG(s.random.Uint64(), 0))
	var err error
	n.node, n.log, err = Open(config, n.disk, s.walOptions)
	checkThat(err == nil, "open %s: %v", n.name, err)
	n.applyTopology()
}

func (n *simulatedNode) applyTopology() {
	n.node.SetExclusionDelay(n.simulator.exclusionDelayTicks)
	for _, model := range n.simulator.partitions {
		n.node.SetPartition(model.partition)
	}
}

// crash stops the node, possibly in the middle of a write. Without power loss, unsynced data survives.
func (n *simulatedNode) crash(losesPower bool) {
	if n.node != nil && n.takeBatch() {
		n.disk.FailSync = true
		_ = n.log.WriteBatch(n.batch)
		n.disk.FailSync = false
	}
	if n.log != nil {
		_ = n.log.Close() // unmaps the cache
	}
	if losesPower {
		n.disk.LosePower(n.simulator.random)
	}
	n.node, n.log, n.outbox, n.batch, n.isPaused = nil, nil, nil, wal.Batch{}, false
}

func (n *simulatedNode) takeBatch() bool {
	if n.batch.Number == 0 {
		n.batch, _ = n.log.TakeBatch()
	}
	return n.batch.Number != 0
}

func (n *simulatedNode) runStep(isTick bool) {
	if n.batch.Number != 0 && !n.isDiskStalled && n.simulator.drawBool(0.7) && n.log.WriteBatch(n.batch) == nil {
		n.node.HandleSync(n.batch.Number)
		n.batch = wal.Batch{}
	}
	if isTick {
		n.node.Tick()
		for _, partition := range n.node.ListPossibleLosses() {
			if s := n.simulator; !s.isMetastoreDown {
				s.recordedLosses = append(s.recordedLosses, partition)
				n.node.ConfirmLossRecorded(partition)
			}
		}
		n.log.GrowCache()
		if n.log.AdvanceClock(time.Duration(n.node.tickCount) * TickInterval); n.node.tickCount%120 == 0 {
			n.log.RequestErasure()
		}
		_ = n.log.Maintain() // fails while the disk is full
		for _, reference := range n.node.PlanVerification() {
			n.readPayload(nil, reference)
		}
		for _, reference := range n.node.PlanRelocation() {
			if payload, isRead := n.readPayload(nil, reference); isRead {
				n.node.RelocateEntry(reference, payload)
			}
		}
	}
	n.takeBatch()
	outbox := n.outbox
	n.outbox = nil
	for _, outgoing := range outbox {
		n.transmitMessage(outgoing)
	}
}

func (n *simulatedNode) readPayload(buffer []byte, reference EntryReference) ([]byte, bool) {
	buffer, err := n.log.ReadPayload(buffer, reference.Extent)
	if err != nil {
		n.node.ReportReadFailure(reference, err)
	}
	return buffer, err == nil
}

func (n *simulatedNode) transmitMessage(outgoing outgoingMessage) {
	s := n.simulator
	frame, failure := outgoing.message.AppendFrame(nil, n.log)
	if failure != nil {
		n.node.ReportReadFailure(failure.Reference, failure.Cause)
		return
	}
	hash := fnv.New64a()
	hash.Write(frame)
	s.traceHash = s.traceHash*31 + hash.Sum64()
	recipient, isRouted := n.routes[outgoing.to]
	if !isRouted {
		recipient = s.getNode(outgoing.to)
	}
	if recipient == nil || n.dropsMessage != nil && n.dropsMessage(outgoing) || s.blockedLinks[[2]string{n.name, outgoing.to}] || s.drawBool(s.lossProbability) {
		return
	}
	p := packet{deliveryStep: s.stepCount + 1 + s.random.IntN(s.maxDelaySteps), from: n.name, recipient: recipient, body: frame[4:]}
	s.packets = append(s.packets, p)
	if s.drawBool(s.lossProbability / 4) {
		p.deliveryStep += s.random.IntN(100 * stepsPerTick) // a duplicate that may outlive its sender
		s.packets = append(s.packets, p)
	}
}

func (n *simulatedNode) SendMessage(nodeName string, message *Message) {
	n.outbox = append(n.outbox, outgoingMessage{to: nodeName, message: message})
}

func (n *simulatedNode) SendReply(_ uint64, reply *wire.Reply) {
	handleReply := n.simulator.replyHandlers[reply.ID]
	checkThat(handleReply != nil, "request %d was answered twice", reply.ID)
	delete(n.simulator.replyHandlers, reply.ID)
	handleReply(reply)
}

func (n *simulatedNode) NotifyChange(uint32) {}

// isRecovered reports that every replica of the node votes, from an intact and synced log.
func (n *simulatedNode) isRecovered() bool {
	return n.node != nil && !slices.ContainsFunc(n.node.groupList, func(g *group) bool {
		return !g.isVoter() || len(g.damagedEntries) > 0 || g.lastBatch > n.node.syncedBatch
	})
}
