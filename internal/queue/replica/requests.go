package replica

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/queue/wal"
	"github.com/zorvane/zorvane/internal/queue/wire"
)

const (
	// requestOverheadBytes is charged for every proposal, so that empty ones are bounded too.
	requestOverheadBytes = 256
	// maxPendingControlRequests bounds a partition's proposals and status requests that are not charged.
	maxPendingControlRequests = 1 << 16
)

// requester addresses a reply. The zero value is the leader itself, which needs none.
type requester struct {
	connectionID, requestID uint64
}

// proposal is a request that waits for the entry at its index to commit.
type proposal struct {
	requester
	entry        EntryID
	tenant       uint64
	chargedBytes int64
}

// statusRequest waits for a majority to confirm the leadership, and then for readIndex to be applied.
type statusRequest struct {
	requester
	token     uint64
	readIndex uint64
	committed queue.Position
	// flushIndex must be applied too. It is 0 except in a flush.
	flushIndex uint64
}

// inflightAccount tracks the bytes that were proposed and are not yet committed.
type inflightAccount struct {
	totalBytes    int64
	bytesByTenant map[uint64]int64
}

func (a *inflightAccount) addBytes(tenant uint64, delta int64) {
	a.totalBytes += delta
	if a.bytesByTenant[tenant] += delta; a.bytesByTenant[tenant] == 0 {
		delete(a.bytesByTenant, tenant)
	}
}

// isOverloaded keeps the upper half of the limit for tenants that hold less than an equal share of
// the lower half, so that a tenant that saturates the node is refused before the others are.
func (n *Node) isOverloaded(tenant uint64) bool {
	limit, account := n.config.MaxInflightBytes, &n.inflight
	if account.totalBytes >= limit || n.wal.GetUnsyncedBytes() >= limit {
		return true
	}
	return !n.config.DisableFairness && account.totalBytes >= limit/2 &&
		account.bytesByTenant[tenant] >= limit/2/int64(len(account.bytesByTenant))
}

// HandleRequests processes any requests except reads, and answers each exactly once, now or later. The requests of one
// partition take effect in order. connectionID is not 0. The payloads are not retained.
func (n *Node) HandleRequests(connectionID uint64, requests []wire.Request) {
	for i := range requests {
		request := &requests[i]
		// Other requests depend on the end of the log.
		if !request.IsWholeRecord() || n.staging.sizeBytes >= maxStagedBytes {
			n.proposeStagedEntries()
		}
		n.handleRequest(connectionID, request)
	}
	n.proposeStagedEntries()
}

func (n *Node) handleRequest(connectionID uint64, request *wire.Request) {
	n.rotateFullLogFile()
	from := requester{connectionID: connectionID, requestID: request.ID}
	g, code := n.findLeadingGroup(request.Partition)
	isPending := false
	if request.Operation == wire.OperationPing {
		code = wire.CodeOK
	} else if code == wire.CodeOK {
		code, isPending = g.startRequest(from, request)
	}
	if !isPending {
		n.sendReply(from, g, code)
	}
}

// IsLeading reports whether this node serves the partition's requests. It is read-only.
func (n *Node) IsLeading(partition uint32) bool {
	_, code := n.findLeadingGroup(partition)
	return code == wire.CodeOK
}

// findLeadingGroup returns CodeOK if this node can serve the partition. The group may be nil otherwise.
func (n *Node) findLeadingGroup(partition uint32) (*group, wire.Code) {
	g := n.groups[partition]
	if g != nil && g.isLeader() && g.hasUsableLeader() {
		return g, wire.CodeOK
	}
	if _, isDeleted := n.tombstones[partition]; isDeleted {
		return nil, wire.CodeDeleted
	}
	return g, wire.CodeUnavailable
}

func (n *Node) sendReply(to requester, g *group, code wire.Code) {
	if to.connectionID != 0 {
		n.reply = g.buildReply(code)
		n.reply.ID = to.requestID
		n.config.Output.SendReply(to.connectionID, &n.reply)
	}
}

// buildReply accepts a nil group.
func (g *group) buildReply(code wire.Code) wire.Reply {
	reply := wire.Reply{Code: code}
	if g != nil && g.raft != nil {
		reply.Status = g.records.getStatus()
		if g.hasUsableLeader() {
			reply.Leader = uint8(g.leader + 1)
		}
	}
	return reply
}

// hasAppliedCurrentTerm reports that a leader's applied state includes all earlier terms.
func (g *group) hasAppliedCurrentTerm() bool { return g.log.getID(g.appliedIndex).Term == g.term }

// startRequest returns isPending if the reply is, or will be, sent elsewhere.
func (g *group) startRequest(from requester, request *wire.Request) (code wire.Code, isPending bool) {
	switch operation := request.Operation; {
	case operation == wire.OperationProbe:
		return wire.CodeOK, false
	case operation == wire.OperationAppend, operation == wire.OperationFragment:
		code = g.proposeAppend(from, request)
	case !g.hasAppliedCurrentTerm():
		code = wire.CodeUnavailable
	case len(g.proposals)+len(g.statusRequests) >= maxPendingControlRequests:
		code = wire.CodeOverloaded
	case operation == wire.OperationStatus:
		g.requestStatus(from, request.Position, 0)
	case operation == wire.OperationFlush:
		g.requestStatus(from, request.Position, g.log.getLastIndex())
	case operation == wire.OperationTrim:
		if request.Position.Offset <= g.records.trimOffset {
			return wire.CodeOK, false
		}
		if code = g.records.checkPosition(request.Position); code == wire.CodeOK {
			g.proposeTrim(from, request.Position.Offset)
		}
	case operation == wire.OperationSeal && len(request.Payload) > queue.MaxSealPayloadBytes:
		code = wire.CodeTooLarge
	case operation == wire.OperationSeal:
		if g.records.isSealed() {
			return wire.CodeOK, false
		}
		g.proposeCommand(from, command{kind: commandSeal, sealPayload: request.Payload})
	case operation == wire.OperationRaiseFloor:
		if request.Reference.PayloadEpoch <= g.records.floor {
			return wire.CodeOK, false
		}
		g.proposeCommand(from, command{kind: commandRaiseFloor, floor: request.Reference.PayloadEpoch})
	case operation == wire.OperationDelete:
		g.proposeCommand(from, command{kind: commandDelete})
	default:
		code = wire.CodeUnavailable
	}
	return code, code == wire.CodeOK
}

func (g *group) proposeAppend(from requester, request *wire.Request) wire.Code {
	code := g.admitAppend(request)
	entry := command{kind: commandRecord}
	if code == wire.CodeOK && request.Reference.PayloadEpoch != 0 {
		entry, code = g.admitPointer(request)
	} else if code == wire.CodeOK && request.UploadID != 0 {
		entry, code = g.addFragment(request)
	}
	if code != wire.CodeOK {
		delete(g.uploads, request.UploadID)
		return code
	}
	entry.tenantHash = request.Tenant
	pending := proposal{requester: from, tenant: request.Tenant, chargedBytes: int64(len(request.Payload)) + requestOverheadBytes}
	g.stageEntry(pending, MessageEntry{Command: entry.encode(), Extent: wal.Extent{Checksum: request.Checksum}, Payload: request.Payload})
	return wire.CodeOK
}

func (g *group) admitAppend(request *wire.Request) wire.Code {
	switch {
	case g.records.isSealed():
		return wire.CodeSealed
	case len(request.Payload) > wire.MaxFragmentBytes, int(request.UploadOffset)+len(request.Payload) > queue.MaxPayloadBytes:
		return wire.CodeTooLarge
	case g.isOutOfSpace():
		return wire.CodeFull
	case g.node.isOverloaded(request.Tenant):
		return wire.CodeOverloaded
	default:
		return wire.CodeOK
	}
}

func (g *group) proposeTrim(from requester, offset uint64) {
	compactIndex := g.appliedIndex
	if offset < g.records.getEndOffset() {
		compactIndex = g.records.getBoundary(offset+1).entryIndex - 1
	}
	g.proposeCommand(from, command{kind: commandTrim, trimOffset: offset, compactIndex: g.excludeNeededFragments(compactIndex)})
}

// proposeCommand proposes an entry without a payload at once.
func (g *group) proposeCommand(from requester, entry command) {
	g.stageEntry(proposal{requester: from}, MessageEntry{Command: entry.encode()})
	g.node.proposeStagedEntries()
}

// applyEntries applies the committed entries up to lastIndex.
func (g *group) applyEntries(lastIndex uint64) {
	for g.appliedIndex < lastIndex {
		g.appliedIndex++
		entry := *g.log.getEntry(g.appliedIndex)
		c := decodeCommand(entry.command)
		code := g.records.applyCommand(g.log.getID(g.appliedIndex), c, entry.extent)
		if c.kind == commandTrim {
			g.compactLog(c.compactIndex)
		}
		if code == wire.CodeOK {
			g.records.updateTail(c)
		}
		g.resolveProposals(EntryID{Term: entry.term, Index: g.appliedIndex}, code)
		if c.kind == commandDelete && code == wire.CodeOK {
			g.node.deleteGroup(g)
			return
		}
	}
	g.finishCatchUp()
	if g.isLeader() && g.hasAppliedCurrentTerm() {
		g.grantJoins()
		g.node.config.Output.NotifyChange(g.id)
	}
}

// resolveProposals answers the proposal of a committed entry, and those that the entry rules out.
// Proposals outlive the leadership, so that an election rarely leaves an outcome unknown.
func (g *group) resolveProposals(committed EntryID, code wire.Code) {
	for len(g.proposals) > 0 {
		switch pending := g.proposals[0].entry; {
		case pending == committed:
			g.finishFirstProposal(code)
		case pending.Index <= committed.Index || pending.Term < committed.Term:
			g.finishFirstProposal(wire.CodeUnavailable)
		default:
			return
		}
	}
}

func (g *group) finishFirstProposal(code wire.Code) {
	pending := g.proposals[0]
	g.proposals = g.proposals[1:]
	g.finishProposal(pending, code)
}

func (g *group) finishProposal(pending proposal, code wire.Code) {
	g.node.inflight.addBytes(pending.tenant, -pending.chargedBytes)
	g.node.sendReply(pending.requester, g, code)
}

// failRequests fails every pending request.
func (g *group) failRequests() {
	for len(g.proposals) > 0 {
		g.finishFirstProposal(wire.CodeOutcomeUnknown)
	}
	g.failLeaderRequests()
}

// failLeaderRequests fails the requests that only the current leadership could complete.
func (g *group) failLeaderRequests() {
	for _, request := range g.statusRequests {
		g.node.sendReply(request.requester, g, wire.CodeUnavailable)
	}
	g.statusRequests, g.uploads = nil, nil
}

func (g *group) requestStatus(from requester, committed queue.Position, flushIndex uint64) {
	token := g.node.config.Random.Uint64()
	g.statusRequests = append(g.statusRequests, statusRequest{requester: from, token: token, committed: committed, flushIndex: flushIndex})
	g.raft.ReadIndex(binary.LittleEndian.AppendUint64(nil, token))
	g.processReady()
}

func (g *group) answerStatusRequests(readStates []raft.ReadState) {
	for _, state := range readStates {
		token := binary.LittleEndian.Uint64(state.RequestCtx)
		if i := slices.IndexFunc(g.statusRequests, func(r statusRequest) bool { return r.token == token }); i >= 0 {
			g.statusRequests[i].readIndex = state.Index
		}
	}
	g.statusRequests = slices.DeleteFunc(g.statusRequests, func(request statusRequest) bool {
		isReady := request.readIndex != 0 && max(request.readIndex, request.flushIndex) <= g.appliedIndex
		if isReady {
			reply := g.buildReply(wire.CodeOK)
			if code := g.records.checkPosition(request.committed); code == wire.CodePastEnd || code == wire.CodeDiverged {
				reply.Code = wire.CodeDiverged
			}
			reply.ID, reply.Tail, reply.UsedPercent = request.requestID, g.records.getTail(), g.getUsedPercent()
			reply.BudgetBytes = g.node.wal.GetUsage().BudgetBytes
			g.node.config.Output.SendReply(request.connectionID, &reply)
		}
		return isReady
	})
}
