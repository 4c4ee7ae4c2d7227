// Package cache provides a byte-limited cache whose space is shared fairly among tenants.
package cache

import (
	"container/heap"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	// entryOverhead approximates the heap bytes of an entry, its key and its map slot.
	entryOverhead = 256
	// An entry is idle once it has not been used for idleAge, which exceeds a refresh interval of five minutes.
	idleAge = 330 * time.Second
	// maxIdleSearchCount is the number of tenants in which one eviction looks for an idle entry.
	maxIdleSearchCount = 32
)

// Cache maps a tenant and a key to an immutable value. It is safe for concurrent use.
//
// Invariants:
//  1. Each tenant incarnation has its own map, so no key reaches another tenant's value.
//  2. Eviction takes an idle entry of any tenant, and otherwise from the tenant with the most bytes per unit of weight. So a
//     tenant alone may fill the cache, but never displaces entries in use of a tenant that has less than an equal share. The
//     entries of files that compaction has replaced, which every tenant accumulates, do not hold a share.
//  3. Within a tenant the policy is segmented LRU: an entry is protected after its first hit, and entries
//     that were never hit are evicted first while they hold more than a fifth of the tenant's bytes. So a
//     scan, which reads each entry once, cannot flush the entries that are in use.
type Cache[K comparable, V any] struct {
	capacity  int64
	createdAt time.Time

	mutex      sync.Mutex // guards the fields below and all partitions
	size       int64
	partitions map[tenant.Ref]*partition[K, V]
	byUsage    partitionHeap[K, V]
	// idleSearchIndex is the index in byUsage at which the search for an idle entry continues.
	idleSearchIndex int
}

type partition[K comparable, V any] struct {
	owner                tenant.Ref
	weight               float64
	entries              map[K]*entry[K, V]
	probation, protected entryList[K, V]
	heapIndex            int
}

type entry[K comparable, V any] struct {
	key   K
	value V
	size  int64
	// usedAt counts from Cache.createdAt.
	usedAt       time.Duration
	list         *entryList[K, V]
	newer, older *entry[K, V]
}

// New returns a cache of capacity bytes. With a capacity of zero it stores nothing.
func New[K comparable, V any](capacity int64) *Cache[K, V] {
	return &Cache[K, V]{capacity: capacity, createdAt: time.Now(), partitions: map[tenant.Ref]*partition[K, V]{}}
}

// Get returns the value of key, if it is cached.
func (c *Cache[K, V]) Get(owner tenant.Ref, key K) (value V, isCached bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	p := c.partitions[owner]
	if p == nil {
		return value, false
	}
	e := p.entries[key]
	if e == nil {
		return value, false
	}
	e.list.remove(e)
	p.protected.push(e)
	e.usedAt = time.Since(c.createdAt)
	return e.value, true
}

// Accepts reports whether a value of size bytes is small enough for Put to store it.
func (c *Cache[K, V]) Accepts(size int64) bool { return size+entryOverhead <= c.capacity/8 }

// Put stores a value of size bytes, unless the key is already cached.
func (c *Cache[K, V]) Put(owner tenant.Ref, weight float64, key K, value V, size int64) {
	if !c.Accepts(size) {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	p := c.partitions[owner]
	if p == nil {
		p = &partition[K, V]{owner: owner, weight: weight, entries: map[K]*entry[K, V]{}}
		c.partitions[owner] = p
		heap.Push(&c.byUsage, p)
	}
	if p.entries[key] != nil {
		return
	}
	e := &entry[K, V]{key: key, value: value, size: size + entryOverhead, usedAt: time.Since(c.createdAt)}
	p.entries[key], p.weight = e, weight
	p.probation.push(e)
	c.size += e.size
	heap.Fix(&c.byUsage, p.heapIndex)
	for c.size > c.capacity {
		c.removeLocked(c.selectVictimLocked(e.usedAt - idleAge))
	}
}

// selectVictimLocked returns the next entry to evict. Entries last used before idleBefore are idle. REQUIRES: the cache is not empty.
func (c *Cache[K, V]) selectVictimLocked(idleBefore time.Duration) (*partition[K, V], *entry[K, V]) {
	for range min(len(c.byUsage), maxIdleSearchCount) {
		c.idleSearchIndex %= len(c.byUsage)
		p := c.byUsage[c.idleSearchIndex]
		for _, oldest := range []*entry[K, V]{p.probation.oldest, p.protected.oldest} {
			if oldest != nil && oldest.usedAt < idleBefore {
				return p, oldest
			}
		}
		c.idleSearchIndex++
	}
	largest := c.byUsage[0]
	if largest.probation.size*4 > largest.protected.size {
		return largest, largest.probation.oldest
	}
	return largest, largest.protected.oldest
}

// RemoveMatching removes the owner's entries whose key satisfies matches. It visits all of the owner's entries.
func (c *Cache[K, V]) RemoveMatching(owner tenant.Ref, matches func(K) bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	p := c.partitions[owner]
	if p == nil {
		return
	}
	for key, e := range p.entries {
		if matches(key) {
			c.removeLocked(p, e)
		}
	}
}

// Size returns the number of bytes in use.
func (c *Cache[K, V]) Size() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.size
}

func (c *Cache[K, V]) removeLocked(p *partition[K, V], e *entry[K, V]) {
	e.list.remove(e)
	delete(p.entries, e.key)
	c.size -= e.size
	if len(p.entries) > 0 {
		heap.Fix(&c.byUsage, p.heapIndex)
		return
	}
	heap.Remove(&c.byUsage, p.heapIndex)
	delete(c.partitions, p.owner)
}

// entryList is an intrusive list in order of last use.
type entryList[K comparable, V any] struct {
	newest, oldest *entry[K, V]
	size           int64
}

func (l *entryList[K, V]) push(e *entry[K, V]) {
	e.list, e.newer, e.older = l, nil, l.newest
	if l.newest != nil {
		l.newest.newer = e
	} else {
		l.oldest = e
	}
	l.newest = e
	l.size += e.size
}

func (l *entryList[K, V]) remove(e *entry[K, V]) {
	if e.newer != nil {
		e.newer.older = e.older
	} else {
		l.newest = e.older
	}
	if e.older != nil {
		e.older.newer = e.newer
	} else {
		l.oldest = e.newer
	}
	l.size -= e.size
}

// partitionHeap is a max-heap by bytes per unit of weight.
type partitionHeap[K comparable, V any] []*partition[K, V]

func (p *partition[K, V]) computeUsage() float64 {
	return float64(p.probation.size+p.protected.size) / p.weight
}

func (h *partitionHeap[K, V]) Len() int { return len(*h) }

func (h *partitionHeap[K, V]) Less(i, j int) bool {
	return (*h)[i].computeUsage() > (*h)[j].computeUsage()
}

func (h *partitionHeap[K, V]) Swap(i, j int) {
	s := *h
	s[i], s[j] = s[j], s[i]
	s[i].heapIndex, s[j].heapIndex = i, j
}

func (h *partitionHeap[K, V]) Push(value any) {
	if p, ok := value.(*partition[K, V]); ok {
		p.heapIndex = len(*h)
		*h = append(*h, p)
	}
}

func (h *partitionHeap[K, V]) Pop() any {
	last := len(*h) - 1
	p := (*h)[last]
	(*h)[last] = nil
	*h = (*h)[:last]
	return p
}
