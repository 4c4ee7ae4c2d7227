package clusterview

import (
	"time"

	"github.com/zorvane/zorvane/internal/platform/release"
)

// ReplacementDelay is how long a queue node or a metastore member may be without a lease before the cluster stops depending on
// it. It exceeds the time of a restart, and leaves half a minute to finish the replacement within a minute of the failure.
const ReplacementDelay = 20 * time.Second

// The roles that the exchange of views distinguishes.
const (
	// MemberRole is the role under which embedded members of the metastore register.
	MemberRole  = "metastore"
	QueueRole   = "queue"
	GatewayRole = "gateway"
	CatalogRole = "catalog"
)

// LeaseID identifies one session of a node. A node gets a new one when it restarts or after its lease expired.
type LeaseID = int64

// Node is a registered process. Its record outlives its lease, until [metastore.NodeStore.RemoveNode] or an hour after [metastore.NodeStore.MarkNodeStopped].
type Node struct {
	Name string `json:"name"`
	Role string `json:"role"`
	// Zone is the node's failure domain. It is empty for a node without --zone.
	Zone string `json:"zone,omitempty"`
	// URL is the base URL of the node's internal listener.
	URL string `json:"url"`
	// Release names the build that registered last, and MaxClusterVersion is the newest version that it serves.
	Release           string `json:"release,omitempty"`
	MaxClusterVersion int    `json:"max_cluster_version,omitempty"`
	// IsDraining is set by an operator and survives restarts: work should move off the node permanently.
	IsDraining bool `json:"draining,omitempty"`
	// IsStopped is true from the clean shutdown of a node that holds no data until it registers again. Such a node is not missed.
	IsStopped bool `json:"stopped,omitempty"`

	// IsLive is true while the node's lease exists, and Lease is then that lease.
	IsLive bool    `json:"live,omitempty"`
	Lease  LeaseID `json:"lease,omitempty"`
	// IsStopping is true while a live process shuts down. It may return soon.
	IsStopping bool `json:"stopping,omitempty"`
	// IsImpaired is true while a live process cannot do work that its peers can, as without a path to the object store.
	IsImpaired bool `json:"impaired,omitempty"`
	// DownSince is when this process first saw the node without a lease, for use with time.Since. It is zero if IsLive.
	DownSince time.Time `json:"-"`
}

// GetNameAndZone returns the node's identity for a selection across zones.
func (n Node) GetNameAndZone() (name, zone string) { return n.Name, n.Zone }

// IsAvailable reports whether the node should be given new work.
func (n Node) IsAvailable() bool {
	return n.IsLive && !n.IsDraining && !n.IsStopping && !n.IsImpaired
}

// IsOutdated reports whether the node last registered with a release that shares no cluster version with this one.
// The first release ignores the cluster version, and so registers in any cluster.
func (n Node) IsOutdated() bool { return n.MaxClusterVersion < release.MinClusterVersion }

// IsDead reports whether the node has been down for ReplacementDelay.
func (n Node) IsDead() bool {
	return !n.IsLive && time.Since(n.DownSince) >= ReplacementDelay
}
