package clusterview

import (
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/tenant"
)

// Builder changes a view that is not published yet, by copy-on-write: the trees share their unchanged nodes with the predecessor's, and
// a slice is copied only if its section changes. The caller assigns the fields that have no method.
type Builder struct {
	View *View
}

// NewBuilder starts a successor of base. REQUIRES: revision > base.Revision unless base is private, and no concurrent builder of base.
func NewBuilder(base *View, revision int64) Builder {
	next := *base
	next.Revision = revision
	next.tenants, next.keys = base.tenants.Clone(), base.keys.Clone()
	next.changed = make(chan struct{})
	return Builder{View: &next}
}

// PutTenant adds or replaces a tenant, which the caller must not modify afterwards.
func (b Builder) PutTenant(t *tenant.Tenant) {
	b.View.TenantsRevision = b.View.Revision
	b.View.tenants.ReplaceOrInsert(tenantItem{id: t.ID, tenant: t})
}

// DeleteTenant removes a tenant, but not its keys.
func (b Builder) DeleteTenant(id string) {
	b.View.TenantsRevision, b.View.DeletionsRevision = b.View.Revision, b.View.Revision
	b.View.tenants.Delete(tenantItem{id: id})
}

// PutKey adds or replaces the key with the given hash. The caller must not modify key afterwards.
func (b Builder) PutKey(hash tenant.KeyHash, key *tenant.Key) {
	b.View.TenantsRevision = b.View.Revision
	b.View.keys.ReplaceOrInsert(keyItem{hash: hash, key: key})
}

// DeleteKey removes the key with the given hash.
func (b Builder) DeleteKey(hash tenant.KeyHash) {
	b.View.TenantsRevision = b.View.Revision
	b.View.keys.Delete(keyItem{hash: hash})
}

// EditNode returns the node with the given name for modification. It adds a missing one as down.
func (b Builder) EditNode(name string) *Node {
	b.copyNodes()
	index, isFound := b.View.findNode(name)
	if !isFound {
		b.View.Nodes = slices.Insert(b.View.Nodes, index, Node{Name: name, DownSince: time.Now()})
	}
	return &b.View.Nodes[index]
}

// DeleteNode removes the node with the given name.
func (b Builder) DeleteNode(name string) {
	b.copyNodes()
	if index, isFound := b.View.findNode(name); isFound {
		b.View.Nodes = slices.Delete(b.View.Nodes, index, index+1)
	}
}

// PutPartition adds or replaces the partition with the given ID.
func (b Builder) PutPartition(id uint32, partition Partition) {
	b.copyPartitions()
	if index, isFound := b.View.findPartition(id); isFound {
		b.View.Partitions[index] = partition
	} else {
		b.View.Partitions = slices.Insert(b.View.Partitions, index, partition)
	}
}

// DeletePartition removes the partition with the given ID.
func (b Builder) DeletePartition(id uint32) {
	b.copyPartitions()
	if index, isFound := b.View.findPartition(id); isFound {
		b.View.Partitions = slices.Delete(b.View.Partitions, index, index+1)
	}
}

// copyNodes makes the nodes private to the new view, once.
func (b Builder) copyNodes() {
	if b.View.NodesRevision != b.View.Revision {
		b.View.Nodes, b.View.NodesRevision = slices.Clone(b.View.Nodes), b.View.Revision
	}
}

// copyPartitions makes the partitions private to the new view, once.
func (b Builder) copyPartitions() {
	if b.View.PartitionsRevision != b.View.Revision {
		b.View.Partitions, b.View.PartitionsRevision = slices.Clone(b.View.Partitions), b.View.Revision
	}
}
