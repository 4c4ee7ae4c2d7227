package replica

import (
	"errors"
	"slices"

	"github.com/zorvane/zorvane/internal/api"
)

// repairTimeoutTicks is how long a node with corrupt entries keeps its leaderships. Most repairs take one round trip.
const repairTimeoutTicks = 20

// SetYielding makes the node hand its leaderships to other members and ask not to get them back.
// It is for a shutdown or a stalled disk.
func (n *Node) SetYielding(isYielding bool) {
	n.isYieldRequested = isYielding
	n.updateYielding()
}

func (n *Node) tickHealth() {
	if slices.ContainsFunc(n.groupList, func(g *group) bool { return len(g.damagedEntries) > 0 && !g.isRemoved }) {
		n.damagedTicks++
	} else {
		n.damagedTicks = 0
	}
	n.updateYielding()
}

func (n *Node) updateYielding() {
	isYielding := n.isYieldRequested || n.hasBulkFailure() || n.tickCount < n.slowEgressEndTick || n.damagedTicks >= repairTimeoutTicks
	if n.isYielding == isYielding {
		return
	}
	n.isYielding = isYielding
	n.broadcastHeartbeats()
	for _, g := range n.groupList {
		if g.isLeader() {
			g.balanceLeadership()
			g.processReady()
		}
	}
}

// CheckHealth returns the reason why this node could not replace another member in a majority, or nil. It is read-only.
func (n *Node) CheckHealth() error {
	switch {
	case n.hasBulkFailure():
		return errors.New("heartbeats pass between this node and its peers, but large messages do not: check the network's MTU")
	case n.damagedTicks > 0:
		return errors.New("corrupt entries await repair from other members")
	case n.isExhausted(), slices.ContainsFunc(n.groupList, (*group).isOnlyFullMember):
		return api.ErrQueueNodeFull
	default:
		return nil
	}
}
