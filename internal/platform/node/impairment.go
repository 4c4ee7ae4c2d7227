package node

import (
	"context"
	"sync"
)

// impairment is the reason for which a running node cannot do work that its peers can.
type impairment struct {
	mutex  sync.Mutex // guards the fields below
	reason error
	// changed is closed when reason becomes nil or not nil. It is nil while nobody waits.
	changed chan struct{}
}

// SetImpairment makes the node unready with reason, and has its work moved to other nodes, until a call with nil.
func (n *Node) SetImpairment(reason error) {
	i := &n.impairment
	i.mutex.Lock()
	defer i.mutex.Unlock()
	hasChanged := (reason == nil) != (i.reason == nil)
	if i.reason = reason; !hasChanged {
		return
	}
	if reason == nil {
		n.Logger.Info("this node takes work again")
	} else {
		n.Logger.Error("this node gives up its work", "error", reason)
	}
	if i.changed != nil {
		close(i.changed)
		i.changed = nil
	}
}

// GetImpairment returns the last reason of SetImpairment, and a channel that is closed once the impairment begins or ends.
func (n *Node) GetImpairment() (changed <-chan struct{}, reason error) {
	i := &n.impairment
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.changed == nil {
		i.changed = make(chan struct{})
	}
	return i.changed, i.reason
}

// RunWhileUnimpaired calls run for each period without an impairment until ctx ends. run returns when its context ends.
func (n *Node) RunWhileUnimpaired(ctx context.Context, run func(context.Context)) {
	for ctx.Err() == nil {
		changed, reason := n.GetImpairment()
		period, endPeriod := context.WithCancel(ctx)
		var group sync.WaitGroup
		if reason == nil {
			group.Go(func() { run(period) })
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
		endPeriod()
		group.Wait()
	}
}
