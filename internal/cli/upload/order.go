package upload

import (
	"context"
	"slices"
)

// sendOrder keeps the order of an input's events across concurrent requests. The server orders equal times by their arrival, and
// dates untimed events by it. So a request waits for each earlier one with which it shares a time. All untimed events of a run
// have the same provisional time. It is used only by sendChunks.
type sendOrder struct{ inFlight []*sendTurn }

// sendTurn is the position of one request in a sendOrder.
type sendTurn struct {
	times        []int64
	predecessors []<-chan struct{}
	acknowledged chan struct{}
}

// addRequest adds a request whose events have the given times, in ascending order.
func (o *sendOrder) addRequest(times []int64) *sendTurn {
	turn := &sendTurn{times: slices.Compact(slices.Clone(times)), acknowledged: make(chan struct{})}
	o.inFlight = slices.DeleteFunc(o.inFlight, (*sendTurn).isAcknowledged)
	for _, earlier := range o.inFlight {
		if haveCommonElement(earlier.times, turn.times) {
			turn.predecessors = append(turn.predecessors, earlier.acknowledged)
		}
	}
	o.inFlight = append(o.inFlight, turn)
	return turn
}

func haveCommonElement(left, right []int64) bool {
	for len(left) > 0 && len(right) > 0 && left[0] != right[0] {
		if left[0] < right[0] {
			left = left[1:]
		} else {
			right = right[1:]
		}
	}
	return len(left) > 0 && len(right) > 0
}

func (t *sendTurn) isAcknowledged() bool {
	select {
	case <-t.acknowledged:
		return true
	default:
		return false
	}
}

// runInOrder calls send once the predecessors are acknowledged. After an error, the caller must cancel the ctx of later turns.
func (t *sendTurn) runInOrder(ctx context.Context, send func() error) error {
	for _, acknowledged := range t.predecessors {
		select {
		case <-acknowledged:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	err := send()
	if err == nil {
		close(t.acknowledged)
	}
	return err
}
