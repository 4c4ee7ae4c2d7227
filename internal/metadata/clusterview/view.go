// Package clusterview has the cluster's configuration as an immutable snapshot, the [View], and the types in it: nodes, partitions,
// losses and the state of a restore. It does not depend on etcd. metastore.Watcher builds the views of a running node.
package clusterview

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"strings"

	"github.com/google/btree"

	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/tenant"
)

const viewTreeDegree = 16

// FirstClusterVersion is that of a cluster that is older than the key. Its nodes cannot read what this release writes, so
// it ends with a stop of all nodes and not with a raise by the operator.
const FirstClusterVersion = 1

// View is an immutable snapshot of the configuration. Callers must not modify what it returns. Successive views share
// everything that did not change, so a *tenant.Tenant or *tenant.Key keeps its address until its record changes.
type View struct {
	// Revision is the revision that the view reflects. It is 0 until the watcher has loaded anything.
	Revision int64
	// TenantsRevision (which covers keys), NodesRevision and PartitionsRevision differ between two views if that
	// section does. Use them to keep derived state.
	TenantsRevision, NodesRevision, PartitionsRevision int64
	// DeletionsRevision differs if a tenant was deleted in between.
	DeletionsRevision int64

	// ClusterVersion says which formats and messages every node can read. It is 0 if unknown, and a stale one is safe.
	ClusterVersion int
	// Nodes is sorted by name, and includes nodes that are down.
	Nodes []Node
	// Partitions is sorted by ID.
	Partitions []Partition
	// NextPartitionID is greater than the ID of every partition that was ever created.
	NextPartitionID uint32
	// Controller is the name of the elected controller, or empty.
	Controller string
	// IsFull is true while commits of packs fail with ErrFull.
	IsFull bool
	// IsGarbageCollectionSuspended is true while no object may be deleted.
	IsGarbageCollectionSuspended bool
	// RollbackEvidence is empty unless the cluster is halted because the store was rolled back.
	RollbackEvidence string
	// Restore is zero unless a restore is unfinished.
	Restore Restore
	// UnrestoredTenants were in this node's earlier views, and are newer than the unfinished restore, if any. The restored or halted store lacks them.
	UnrestoredTenants []tenant.Ref
	RestoreGaps       RestoreGaps
	// HasLostCommits is true from a restore that lacked commits until garbage collection is resumed.
	HasLostCommits bool
	// IsExpirySuspended is true while a restore suspends garbage collection, because it may have undone the raise of a retention.
	IsExpirySuspended bool
	// Losses is in the order in which they were found.
	Losses        []Loss
	PayloadEpochs PayloadEpochs
	// ClaimFences maps a claim shard to the ID of its last abandoned partition. Its log starts after that one.
	ClaimFences  map[int]uint32
	RedactionKey RedactionKey

	tenants *btree.BTreeG[tenantItem]
	keys    *btree.BTreeG[keyItem]
	changed chan struct{}
}

// The items hold their sort key by value, so that a lookup does not allocate.
type (
	tenantItem struct {
		id     string
		tenant *tenant.Tenant
	}
	keyItem struct {
		hash tenant.KeyHash
		key  *tenant.Key
	}
)

// ViewContents is the contents of a [View] as plain data. It is the form that is cached on disk.
type ViewContents struct {
	Revision                     int64           `json:"revision"`
	ClusterVersion               int             `json:"cluster_version,omitempty"`
	Tenants                      []tenant.Tenant `json:"tenants"`
	Keys                         []tenant.Key    `json:"keys"`
	Nodes                        []Node          `json:"nodes"`
	Partitions                   []Partition     `json:"partitions"`
	NextPartitionID              uint32          `json:"next_partition_id"`
	Controller                   string          `json:"controller,omitempty"`
	IsFull                       bool            `json:"full,omitempty"`
	IsGarbageCollectionSuspended bool            `json:"gc_suspended,omitempty"`
	RollbackEvidence             string          `json:"halted,omitempty"`
	Restore                      Restore         `json:"restore,omitzero"`
	UnrestoredTenants            []tenant.Ref    `json:"unrestored_tenants,omitempty"`
	RestoreGaps                  RestoreGaps     `json:"restore_gaps,omitzero"`
	HasLostCommits               bool            `json:"lost_commits,omitempty"`
	IsExpirySuspended            bool            `json:"expiry_suspended,omitempty"`
	Losses                       []Loss          `json:"losses,omitempty"`
	PayloadEpochs                PayloadEpochs   `json:"payload_epochs,omitzero"`
	ClaimFences                  map[int]uint32  `json:"claim_fences,omitempty"`
	RedactionKey                 RedactionKey    `json:"redaction_key,omitzero"`
}

// NewView builds a view from contents, which the caller must not modify afterwards.
func NewView(contents ViewContents) *View {
	v := &View{
		Revision:                     contents.Revision,
		TenantsRevision:              contents.Revision,
		DeletionsRevision:            contents.Revision,
		NodesRevision:                contents.Revision,
		PartitionsRevision:           contents.Revision,
		Nodes:                        slices.Clone(contents.Nodes),
		Partitions:                   slices.Clone(contents.Partitions),
		NextPartitionID:              contents.NextPartitionID,
		Controller:                   contents.Controller,
		ClusterVersion:               contents.ClusterVersion,
		IsFull:                       contents.IsFull,
		IsGarbageCollectionSuspended: contents.IsGarbageCollectionSuspended,
		RollbackEvidence:             contents.RollbackEvidence,
		Restore:                      contents.Restore,
		UnrestoredTenants:            contents.UnrestoredTenants,
		RestoreGaps:                  contents.RestoreGaps,
		HasLostCommits:               contents.HasLostCommits,
		IsExpirySuspended:            contents.IsExpirySuspended,
		Losses:                       contents.Losses,
		PayloadEpochs:                contents.PayloadEpochs,
		ClaimFences:                  contents.ClaimFences,
		RedactionKey:                 contents.RedactionKey,

		tenants: btree.NewG(viewTreeDegree, func(a, b tenantItem) bool { return a.id < b.id }),
		keys:    btree.NewG(viewTreeDegree, func(a, b keyItem) bool { return bytes.Compare(a.hash[:], b.hash[:]) < 0 }),
		changed: make(chan struct{}),
	}
	slices.SortFunc(v.Nodes, func(a, b Node) int { return strings.Compare(a.Name, b.Name) })
	slices.SortFunc(v.Partitions, func(a, b Partition) int { return cmp.Compare(a.ID, b.ID) })
	for index := range contents.Tenants {
		v.tenants.ReplaceOrInsert(tenantItem{id: contents.Tenants[index].ID, tenant: &contents.Tenants[index]})
	}
	for index := range contents.Keys {
		v.keys.ReplaceOrInsert(keyItem{hash: contents.Keys[index].Hash, key: &contents.Keys[index]})
	}
	return v
}

// GetContentsWithoutTenants is GetContents with nil Tenants and Keys.
func (v *View) GetContentsWithoutTenants() ViewContents {
	return ViewContents{
		Revision:                     v.Revision,
		Nodes:                        v.Nodes,
		Partitions:                   v.Partitions,
		NextPartitionID:              v.NextPartitionID,
		Controller:                   v.Controller,
		ClusterVersion:               v.ClusterVersion,
		IsFull:                       v.IsFull,
		IsGarbageCollectionSuspended: v.IsGarbageCollectionSuspended,
		RollbackEvidence:             v.RollbackEvidence,
		Restore:                      v.Restore,
		UnrestoredTenants:            v.UnrestoredTenants,
		RestoreGaps:                  v.RestoreGaps,
		HasLostCommits:               v.HasLostCommits,
		IsExpirySuspended:            v.IsExpirySuspended,
		Losses:                       v.Losses,
		PayloadEpochs:                v.PayloadEpochs,
		ClaimFences:                  v.ClaimFences,
		RedactionKey:                 v.RedactionKey,
	}
}

// GetContents is the inverse of NewView.
func (v *View) GetContents() ViewContents {
	contents := v.GetContentsWithoutTenants()
	for t := range v.Tenants() {
		contents.Tenants = append(contents.Tenants, *t)
	}
	v.keys.Ascend(func(item keyItem) bool {
		contents.Keys = append(contents.Keys, *item.key)
		return true
	})
	return contents
}

// Changed returns a channel that is closed when the watcher has a newer view.
func (v *View) Changed() <-chan struct{} {
	return v.changed
}

// MarkReplaced closes the channel of Changed. The publisher of v calls it once, after it has published a newer view.
func (v *View) MarkReplaced() {
	close(v.changed)
}

// GetTenant returns the current incarnation of a tenant.
func (v *View) GetTenant(id string) (*tenant.Tenant, bool) {
	item, isFound := v.tenants.Get(tenantItem{id: id})
	return item.tenant, isFound
}

// Tenants iterates over the tenants in order of ID.
func (v *View) Tenants() iter.Seq[*tenant.Tenant] {
	return func(yield func(*tenant.Tenant) bool) {
		v.tenants.Ascend(func(item tenantItem) bool { return yield(item.tenant) })
	}
}

// GetTenantCount returns the number of tenants.
func (v *View) GetTenantCount() int {
	return v.tenants.Len()
}

// IsTenantDeleted reports whether ref is certainly deleted. It is false for a tenant that is newer than the view, so it
// is safe on a stale one. It is also false for a tenant that a restore has lost, and that may still be recovered.
func (v *View) IsTenantDeleted(ref tenant.Ref) bool {
	current, isFound := v.GetTenant(ref.ID)
	return ref.Incarnation <= uint64(cmp.Or(v.Restore.Revision, v.Revision)) && (!isFound || current.Incarnation != ref.Incarnation) && !v.IsTenantRecoverable(ref)
}

// GetKey returns the key with the given hash and its tenant.
func (v *View) GetKey(hash tenant.KeyHash) (*tenant.Key, *tenant.Tenant, bool) {
	item, isFound := v.keys.Get(keyItem{hash: hash})
	if !isFound {
		return nil, nil, false
	}
	owner, isFound := v.GetTenant(item.key.Tenant.ID)
	if !isFound || owner.Incarnation != item.key.Tenant.Incarnation {
		return nil, nil, false
	}
	return item.key, owner, true
}

// HasKey reports whether the view has a key with the given hash, whether or not its tenant exists.
func (v *View) HasKey(hash tenant.KeyHash) bool {
	return v.keys.Has(keyItem{hash: hash})
}

// GetNode returns the node with the given name.
func (v *View) GetNode(name string) (Node, bool) {
	if index, isFound := v.findNode(name); isFound {
		return v.Nodes[index], true
	}
	return Node{}, false
}

// ListNodes returns a new slice of the nodes of one role, live or not, sorted by name.
func (v *View) ListNodes(role string) []Node {
	var nodes []Node
	for _, n := range v.Nodes {
		if n.Role == role {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// GetPartition returns the partition with the given ID.
func (v *View) GetPartition(id uint32) (Partition, bool) {
	if index, isFound := v.findPartition(id); isFound {
		return v.Partitions[index], true
	}
	return Partition{}, false
}

// IsPartitionDeleted reports whether a partition is certainly deleted. It is false for a partition that is newer than
// the view, so it is safe on a stale one. It is also false for one that another attempt at an unfinished restore may bring back.
func (v *View) IsPartitionDeleted(id uint32) bool {
	_, isFound := v.findPartition(id)
	return id < v.NextPartitionID && !isFound && !v.Restore.IsPartitionSkipped(id)
}

func (v *View) findNode(name string) (int, bool) {
	return slices.BinarySearchFunc(v.Nodes, name, func(n Node, name string) int { return strings.Compare(n.Name, name) })
}

func (v *View) findPartition(id uint32) (int, bool) {
	return slices.BinarySearchFunc(v.Partitions, id, func(p Partition, id uint32) int { return cmp.Compare(p.ID, id) })
}

// GetClusterVersion returns ClusterVersion, or FirstClusterVersion for a cluster that has partitions and is older than schema.ClusterVersionKey.
func (v *View) GetClusterVersion() int {
	if v.ClusterVersion == 0 && len(v.Partitions) > 0 {
		return FirstClusterVersion
	}
	return v.ClusterVersion
}

// CheckNotHalted returns ErrRolledBack with its evidence if the store is halted.
func (v *View) CheckNotHalted() error {
	if v.RollbackEvidence == "" {
		return nil
	}
	failure := *metaapi.ErrRolledBack
	failure.Message += ": " + v.RollbackEvidence
	return &failure
}
