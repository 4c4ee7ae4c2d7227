package quarantine

import (
	"cmp"
	"maps"
	"sync"

	"github.com/zorvane/zorvane/internal/tenant"
)

// replayPasses runs at most one pass over the quarantined records of each tenant. The zero value has none.
type replayPasses struct {
	group sync.WaitGroup

	mutex  sync.Mutex // guards states and their values
	states map[tenant.Ref]*passState
}

type passState struct {
	isRunning bool
	// lastErr is the result of the last pass that has ended.
	lastErr error
}

// startPasses calls replay in the background for each tenant whose previous pass has ended. It returns the error of the last
// pass of one of those in itemsByTenant, if any has failed.
func (p *replayPasses) startPasses(itemsByTenant map[tenant.Ref][]quarantinedItem, replay func([]quarantinedItem) error) (err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.states == nil {
		p.states = map[tenant.Ref]*passState{}
	}
	maps.DeleteFunc(p.states, func(owner tenant.Ref, state *passState) bool { return !state.isRunning && itemsByTenant[owner] == nil })
	for owner, items := range itemsByTenant {
		state := cmp.Or(p.states[owner], &passState{})
		if p.states[owner], err = state, cmp.Or(err, state.lastErr); state.isRunning {
			continue
		}
		state.isRunning = true
		p.group.Go(func() {
			err := replay(items)
			p.mutex.Lock()
			defer p.mutex.Unlock()
			state.isRunning, state.lastErr = false, err
		})
	}
	return err
}
