package auth

import (
	"sync"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/tenant"
)

// keyCache replaces the two tree searches of [clusterview.View.GetKey] with one hash lookup.
//
// Invariant: entries holds only keys that view has, so unknown keys cannot grow it, and no entry outlives its view.
type keyCache struct {
	mutex   sync.RWMutex
	view    *clusterview.View
	entries map[tenant.KeyHash]keyEntry
}

type keyEntry struct {
	key   *tenant.Key
	owner *tenant.Tenant
}

// getKey returns view.GetKey(hash).
func (c *keyCache) getKey(view *clusterview.View, hash tenant.KeyHash) (*tenant.Key, *tenant.Tenant, bool) {
	c.mutex.RLock()
	entry, isFound := c.entries[hash]
	isFound = isFound && c.view == view
	c.mutex.RUnlock()
	if isFound {
		return entry.key, entry.owner, true
	}
	if entry.key, entry.owner, isFound = view.GetKey(hash); isFound {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.view != view {
			c.view, c.entries = view, map[tenant.KeyHash]keyEntry{}
		}
		c.entries[hash] = entry
	}
	return entry.key, entry.owner, isFound
}
