package replica

const (
	// peerTimeoutTicks is how long a node may be silent before its partitions elect new leaders.
	peerTimeoutTicks = 8
	bulkProbeTicks   = 10
	// bulkTimeoutTicks is how long a live node's bulk connection may be silent before it counts as failed.
	bulkTimeoutTicks = 4 * bulkProbeTicks
)

// bulkProbePadding fills a jumbo frame.
var bulkProbePadding = make([]byte, 9000)

// peer is another node. One heartbeat per tick vouches for all of its partitions, which is why
// idle partitions cost almost nothing. Liveness affects availability only, never safety.
type peer struct {
	name        string
	groupCount  int
	silentTicks int
	// bulkSilentTicks and probeSilentTicks count only the ticks at which a bulk message could have been received.
	bulkSilentTicks, probeSilentTicks int
	health                            Health
	// receivedProbeTick is in the peer's ticks. sentProbeTick and deliveredProbeTick are in this node's.
	receivedProbeTick, sentProbeTick, deliveredProbeTick uint64
}

// isLive requires both directions, so that a leader that can send but not receive is replaced.
func (p *peer) isLive() bool { return p.isHeard() && p.health.HearsRecipient }

func (p *peer) isHeard() bool { return p.silentTicks < peerTimeoutTicks }

func (p *peer) isBulkSilent() bool { return p.bulkSilentTicks >= bulkTimeoutTicks }

func (n *Node) getPeer(name string) *peer {
	p := n.peers[name]
	if p == nil {
		p = &peer{name: name, silentTicks: peerTimeoutTicks}
		n.peers[name] = p
		n.peerList = append(n.peerList, p)
	}
	return p
}

// ReportDisconnect marks a node as silent without waiting for the timeout. nonce is that of the connection's heartbeats.
func (n *Node) ReportDisconnect(nodeName string, nonce uint64) {
	if p := n.getPeer(nodeName); p.health.Nonce == nonce {
		p.silentTicks = peerTimeoutTicks
	}
}

func (n *Node) tickPeers() {
	for _, p := range n.peerList {
		p.silentTicks = min(p.silentTicks+1, peerTimeoutTicks)
		// While the disk is stalled, the driver may not read bulk messages.
		if p.isLive() && !n.isYieldRequested {
			p.probeSilentTicks++
			if n.tickCount >= n.congestionEndTick || n.tickCount%congestedTimeoutFactor == 0 {
				p.bulkSilentTicks++
			}
		}
		if p.groupCount > 0 && p.isHeard() && n.tickCount%bulkProbeTicks == 0 {
			n.sendProbe(p, !n.isCongested(p))
		}
	}
	n.broadcastHeartbeats()
}

func (n *Node) broadcastHeartbeats() {
	for _, p := range n.peerList {
		if p.groupCount > 0 {
			n.sendHeartbeat(p)
		}
	}
}

func (n *Node) sendHeartbeat(p *peer) {
	health := Health{
		Nonce: n.nonce, HearsRecipient: p.isHeard(), IsFull: n.isFull(), IsYielding: n.isYielding, IsBulkSilent: p.isBulkSilent(),
		IsWALFull: n.IsWALFull(),
	}
	n.config.Output.SendMessage(p.name, &Message{Kind: KindHeartbeat, Health: health, ProbeTick: p.receivedProbeTick})
}

func (n *Node) handleHeartbeat(p *peer, health Health, probeTick uint64) {
	if health.Nonce != p.health.Nonce && !health.HearsRecipient && p.isLive() {
		return // A replaced process still sends under the name.
	}
	wasHeard := p.isHeard()
	p.silentTicks, p.health, p.deliveredProbeTick = 0, health, probeTick
	if !wasHeard {
		n.sendHeartbeat(p)
	}
}

// IsPeerLive reports that heartbeats pass in both directions. It is read-only.
func (n *Node) IsPeerLive(nodeName string) bool {
	p := n.peers[nodeName]
	return p != nil && p.isLive()
}

// IsBulkDelivered is false while the peer reports that this node's bulk messages do not arrive. It is read-only.
func (n *Node) IsBulkDelivered(nodeName string) bool {
	p := n.peers[nodeName]
	return p != nil && !p.health.IsBulkSilent
}

// hasBulkFailure reports that bulk messages do not pass to or from most live peers, which locates the fault at this node.
func (n *Node) hasBulkFailure() bool {
	liveCount, failedIncomingCount, failedOutgoingCount := 0, 0, 0
	for _, p := range n.peerList {
		if p.isLive() {
			liveCount++
			if p.isBulkSilent() {
				failedIncomingCount++
			}
			if p.health.IsBulkSilent {
				failedOutgoingCount++
			}
		}
	}
	return 2*max(failedIncomingCount, failedOutgoingCount) > liveCount
}
