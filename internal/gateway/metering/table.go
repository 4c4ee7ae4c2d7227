package metering

import (
	"sync"
	"sync/atomic"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/tenant"
)

// Table holds a State for every tenant that has used this gateway and is not deleted. It is safe for concurrent use.
type Table[State any] struct {
	newState          func(*tenant.Tenant) *State
	deletionsRevision atomic.Int64

	mutex sync.RWMutex
	rows  map[uint64]row[State] // By incarnation.
}

type row[State any] struct {
	ref   tenant.Ref
	state *State
}

// NewTable returns a table that calls newState on a tenant's first use.
func NewTable[State any](newState func(*tenant.Tenant) *State) *Table[State] {
	return &Table[State]{newState: newState, rows: map[uint64]row[State]{}}
}

// Find returns the state of an incarnation, or nil.
func (t *Table[State]) Find(incarnation uint64) *State {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.rows[incarnation].state
}

// GetOrCreate returns the state of owner.
func (t *Table[State]) GetOrCreate(owner *tenant.Tenant) *State {
	if state := t.Find(owner.Incarnation); state != nil {
		return state
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.rows[owner.Incarnation].state == nil {
		t.rows[owner.Incarnation] = row[State]{owner.Ref(), t.newState(owner)}
	}
	return t.rows[owner.Incarnation].state
}

// List returns a copy of the table.
func (t *Table[State]) List() map[tenant.Ref]*State {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	states := make(map[tenant.Ref]*State, len(t.rows))
	for _, row := range t.rows {
		states[row.ref] = row.state
	}
	return states
}

// RemoveDeleted removes the tenants that view has deleted. It does nothing if there was no deletion since the last call.
func (t *Table[State]) RemoveDeleted(view *clusterview.View) {
	if t.deletionsRevision.Swap(view.DeletionsRevision) == view.DeletionsRevision {
		return
	}
	for ref := range t.List() {
		if view.IsTenantDeleted(ref) {
			t.mutex.Lock()
			delete(t.rows, ref.Incarnation)
			t.mutex.Unlock()
		}
	}
}
