package partitions

import (
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
)

// spreadDelay is how long placement waits for more queue nodes before it replaces a partition only to improve the spread.
// Without it, the first node of a new or returning zone would get a replica of every partition.
const spreadDelay = 5 * time.Second

// nodeTracker decides whether more queue nodes are likely to become available soon.
type nodeTracker struct {
	// registered includes the nodes that are down. Neither list has draining nodes.
	registered, available nodeList
}

// nodeList is a list of nodes, and the time since which it has had their names and zones.
type nodeList struct {
	nodes      []clusterview.Node
	changeTime time.Time
}

// updateNodes reports whether the list has been unchanged for spreadDelay.
func (l *nodeList) updateNodes(nodes []clusterview.Node, now time.Time) (isStable bool) {
	if !slices.EqualFunc(nodes, l.nodes, func(a, b clusterview.Node) bool { return a.Name == b.Name && a.Zone == b.Zone }) {
		l.nodes, l.changeTime = nodes, now
	}
	return now.Sub(l.changeTime) >= spreadDelay
}

// observeView reports whether the queue nodes are settled. They are as soon as the last known node has returned, because until
// the partitions span its zone again, the loss of another zone stops them.
func (t *nodeTracker) observeView(view *clusterview.View, now time.Time) (isSettled bool) {
	registered := slices.DeleteFunc(view.ListNodes(queueRole), func(n clusterview.Node) bool { return n.IsDraining })
	available := listAvailableNodes(view, queueRole)
	isComplete := t.registered.updateNodes(registered, now) && len(available) == len(registered)
	return t.available.updateNodes(available, now) || isComplete
}
