package replica

import "slices"

const (
	// congestionTicks is the age of the last delivered probe from which a bulk connection counts as congested.
	congestionTicks = 2 * bulkProbeTicks
	// congestedTimeoutFactor multiplies bulkTimeoutTicks after congestion, in which TCP's backoff can silence a working connection.
	congestedTimeoutFactor = 4
	// After slowEgressTimeoutTicks of slow egress a node yields for slowEgressYieldTicks. A follower sends too little to measure its links.
	slowEgressTimeoutTicks = 30
	slowEgressYieldTicks   = 450
	// slowEgressDecayTicks ticks without slow egress cancel one with it, because a congested link also delivers some probes in time.
	slowEgressDecayTicks = 4
	// peerCongestionExpiryTicks is how long a congested link from a peer still counts as slow after it has drained.
	peerCongestionExpiryTicks = 1200
)

// transmission is a message with payloads that was sent at sendTick.
type transmission struct {
	key      transmissionKey
	sendTick uint64
}

// transmissionKey is equal in a message and its retransmissions.
type transmissionKey struct {
	kind             Kind
	incarnations     Incarnations
	term             uint64
	previous, target EntryID
}

// ReportBulkProgress reports that bytes have arrived on a node's bulk connection. One message can take longer than bulkTimeoutTicks.
func (n *Node) ReportBulkProgress(nodeName string) {
	p := n.getPeer(nodeName)
	if p.bulkSilentTicks < bulkProbeTicks && p.probeSilentTicks >= congestionTicks {
		n.congestionEndTick = n.tickCount + congestedTimeoutFactor*bulkTimeoutTicks
	}
	p.bulkSilentTicks = 0
}

func (n *Node) sendProbe(p *peer, isPadded bool) {
	if p.sentProbeTick == n.tickCount {
		return
	}
	p.sentProbeTick = n.tickCount
	probe := &Message{Kind: KindBulkProbe, ProbeTick: n.tickCount}
	if isPadded {
		probe.Context = bulkProbePadding
	}
	n.config.Output.SendMessage(p.name, probe)
}

// isInTransit reports that the bulk connection works, and may still deliver a message that was sent at sendTick.
func (p *peer) isInTransit(sendTick uint64) bool {
	return !p.health.IsBulkSilent && p.deliveredProbeTick <= sendTick
}

func (n *Node) isCongested(p *peer) bool {
	return n.tickCount >= congestionTicks && p.isInTransit(n.tickCount-congestionTicks)
}

func (g *group) isLinkCongested(member int) bool { return g.node.isCongested(g.peers[member]) }

// hasSlowEgress reports that the links to most peers are congested while those from them are not, which locates the cause at this node.
func (n *Node) hasSlowEgress() bool {
	liveCount, slowCount := 0, 0
	for _, p := range n.peerList {
		if p.groupCount > 0 && p.isLive() {
			liveCount++
			if (n.isCongested(p) || p.health.IsBulkSilent) && p.probeSilentTicks < congestionTicks {
				slowCount++
			}
		}
	}
	return slowCount > max(liveCount/2, 1)
}

func (n *Node) tickEgress() {
	switch {
	case slices.ContainsFunc(n.peerList, func(p *peer) bool { return p.isLive() && p.health.IsYielding }):
		n.slowEgressTicks, n.slowEgressEndTick = 0, 0 // That peer needs successors.
	case n.congestionEndTick > 0 && n.tickCount < n.congestionEndTick+peerCongestionExpiryTicks:
		n.slowEgressTicks, n.slowEgressEndTick = 0, 0 // A successor may be no faster.
	case n.hasSlowEgress() && !n.hasBulkFailure():
		if n.slowEgressTicks++; n.slowEgressTicks >= slowEgressTimeoutTicks {
			if n.tickCount >= n.slowEgressEndTick {
				n.config.Logger.Warn("the links to most peers are congested; yielding leaderships")
			}
			n.slowEgressTicks, n.slowEgressEndTick = 0, n.tickCount+slowEgressYieldTicks
		}
	case n.tickCount%slowEgressDecayTicks == 0:
		n.slowEgressTicks = max(n.slowEgressTicks-1, 0)
	}
}

// admitTransmission returns false for a retransmission of payloads that are in transit. Raft repeats an unanswered append at every
// heartbeat, which fills a slow connection faster than it drains.
func (g *group) admitTransmission(member int, message *Message) bool {
	if !hasPayload(message.Entries) {
		return true
	}
	key := transmissionKey{kind: message.Kind, incarnations: message.Incarnations, term: message.Term, previous: message.Previous, target: message.Target}
	if last, p := &g.transmissions[member], g.peers[member]; last.key == key && p.isInTransit(last.sendTick) {
		g.node.sendProbe(p, false) // Its delivery shows that an unanswered message was lost.
		return false
	}
	g.transmissions[member] = transmission{key: key, sendTick: g.node.tickCount}
	return true
}
