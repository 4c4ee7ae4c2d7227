package clusterview

import (
	"reflect"
	"slices"
)

// GetPeerRevision returns the comparable revision of the last change for which a peer copies v.
func (v *View) GetPeerRevision() int64 {
	return v.GetComparableRevision(max(v.TenantsRevision, v.PartitionsRevision, v.NodesRevision))
}

// MergePeerView returns source with the nodes of own: nodes that are cut off from the metastore together have no lease in source, but can
// still serve each other. The queue nodes are those of source, whose partitions name them. So are the gateways,
// so that all agree on the owner of a quota. REQUIRES: source is not published.
func MergePeerView(own, source *View) *View {
	merged := *source
	isLocalRole := func(n Node) bool { return n.Role != QueueRole && n.Role != GatewayRole }
	merged.Nodes = slices.DeleteFunc(slices.Clone(source.Nodes), isLocalRole)
	for _, n := range own.Nodes {
		if index, isFound := merged.findNode(n.Name); !isFound && isLocalRole(n) {
			merged.Nodes = slices.Insert(merged.Nodes, index, n)
		}
	}
	KeepDownTimes(&merged, own)
	KeepUnrestoredTenants(&merged, own)
	return &merged
}

// HasEqualContents compares two views except for their revisions.
func HasEqualContents(a, b *View) bool {
	contents := a.GetContents()
	contents.Revision = b.Revision
	return reflect.DeepEqual(contents, b.GetContents())
}

// KeepDownTimes copies DownSince into an unpublished view for the nodes that were already down in the previous one.
func KeepDownTimes(view, previous *View) {
	for index, n := range view.Nodes {
		if before, isFound := previous.GetNode(n.Name); isFound && !before.IsLive && !n.IsLive {
			view.Nodes[index].DownSince = before.DownSince
		}
	}
}

// KeepUnrestoredTenants sets UnrestoredTenants of an unpublished view. A gateway that finish-restore cannot reach may still accept
// their events, so the other nodes must not forget them when they reach the restored store, or a halted one before it.
func KeepUnrestoredTenants(view, previous *View) {
	if view.UnrestoredTenants = nil; view.Restore.Revision == 0 && view.RollbackEvidence == "" {
		return
	}
	refs := slices.Clone(previous.UnrestoredTenants)
	for known := range previous.Tenants() {
		refs = append(refs, known.Ref())
	}
	for _, ref := range refs {
		current, exists := view.GetTenant(ref.ID)
		if ref.Incarnation > uint64(view.Restore.Revision) && (!exists || current.Incarnation != ref.Incarnation) {
			view.UnrestoredTenants = append(view.UnrestoredTenants, ref)
		}
	}
}
