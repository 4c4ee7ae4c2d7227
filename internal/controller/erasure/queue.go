package erasure

import (
	"context"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/queue"
)

// queueCallTimeout keeps a node that does not answer from delaying the other stages.
const queueCallTimeout = 2 * time.Second

// queueProgress is the state of the stage of the queue.
type queueProgress struct {
	// ends follows every record that the deletion covers.
	ends map[uint32]clusterview.Position
	// marks has the states, by node, of the first sweep in which all nodes had trimmed those records. A follower that had none of them
	// could receive one until then.
	marks map[string]*queue.ErasureState
}

// readQueueStates returns the state of each queue node by name, which is nil if it did not answer.
func (s *sweep) readQueueStates() map[string]*queue.ErasureState {
	ctx, cancel := context.WithTimeout(s.ctx, queueCallTimeout)
	defer cancel()
	nodes := s.Views.GetView().ListNodes(clusterview.QueueRole)
	results := make([]*queue.ErasureState, len(nodes))
	var group sync.WaitGroup
	for index, n := range nodes {
		group.Go(func() {
			if state, err := queue.ReadErasureState.Call(ctx, s.RPC, n.URL, &struct{}{}); err == nil { // The status reports a node that is down.
				results[index] = state
			}
		})
	}
	group.Wait()
	states := make(map[string]*queue.ErasureState, len(nodes))
	for index, n := range nodes {
		states[n.Name] = results[index]
	}
	return states
}

// checkQueue reports whether every queue node has trimmed the covered records, and has since removed the files that had them.
func (s *sweep) checkQueue(_ *metastore.DeletionRecord, stage *stageProgress) (_ bool, err error) {
	progress := &stage.queue
	if progress.ends == nil {
		if progress.ends, err = s.getPositions(); err != nil {
			return false, err
		}
	}
	states := s.getQueueStates()
	if progress.marks == nil {
		if areTrimmed(states, progress.ends, s.Views.GetView()) {
			progress.marks = states
		}
		return false, nil
	}
	for name, state := range states {
		switch mark := progress.marks[name]; {
		case state == nil:
			return false, nil
		case mark == nil || mark.ProcessID != state.ProcessID:
			progress.marks = nil
			return false, nil
		case state.ErasedUntil <= mark.Uptime:
			return false, nil
		}
	}
	return true, nil
}

// areTrimmed reports whether no node retains a record before ends, or one of a partition that view no longer has.
func areTrimmed(states map[string]*queue.ErasureState, ends map[uint32]clusterview.Position, view *clusterview.View) bool {
	for _, state := range states {
		if state == nil {
			return false
		}
		for id, offset := range state.TrimmedOffsets {
			if _, exists := view.GetPartition(id); !exists || offset < ends[id].Offset {
				return false
			}
		}
	}
	return true
}
