package cache

import "github.com/zorvane/zorvane/internal/tenant"

// ListValues returns the owner's values in no particular order. It does not count as a use of them.
func (c *Cache[K, V]) ListValues(owner tenant.Ref) []V {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	p := c.partitions[owner]
	if p == nil {
		return nil
	}
	values := make([]V, 0, len(p.entries))
	for _, e := range p.entries {
		values = append(values, e.value)
	}
	return values
}
