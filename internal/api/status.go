package api

import (
	"slices"

	"github.com/zorvane/zorvane/internal/tenant"
)

// ClusterStatus is the reply to GET /admin/v1/status.
type ClusterStatus struct {
	// Stale is true if the metastore did not answer, so that nodes, partitions and limits are the last known ones.
	Stale      bool              `json:"stale"`
	Nodes      []NodeStatus      `json:"nodes"`
	Partitions []PartitionStatus `json:"partitions"`
	Tenants    []TenantStatus    `json:"tenants"`
	// StoppedNodes has the nodes that shut down cleanly in the last hour and hold no data. Nodes omits them.
	StoppedNodes []NodeStatus `json:"stopped_nodes,omitempty"`
	// ObjectStores names the controller's object store endpoints, and ObjectCopies is the number that hold each object.
	ObjectStores []string `json:"object_stores,omitempty"`
	ObjectCopies int      `json:"object_copies,omitempty"`
	// ObjectStoreZones has the zone of each of them that has reported one.
	ObjectStoreZones map[string]string `json:"object_store_zones,omitempty"`
	// UnreadyObjectStores has the reason for each of them that does not answer, or may lack copies.
	UnreadyObjectStores map[string]string `json:"unready_object_stores,omitempty"`
	// FullObjectStores names those that have no space for new packs.
	FullObjectStores []string `json:"full_object_stores,omitempty"`
	// ObjectStoreReleases has the release of each of them that is an object-store node.
	ObjectStoreReleases map[string]string `json:"object_store_releases,omitempty"`
	ClusterVersion      int               `json:"cluster_version"`
	// UnreachableGateways names the gateways whose usage is missing from Tenants.
	UnreachableGateways []string `json:"unreachable_gateways,omitempty"`
	// Problems lists everything that is wrong, errors first.
	Problems []Problem `json:"problems"`
}

// CountPartitions returns the number of partitions that a queue node holds or a writer owns.
func (s ClusterStatus) CountPartitions(nodeName string) (count int) {
	for index := range s.Partitions {
		if partition := &s.Partitions[index]; partition.Writer == nodeName || slices.Contains(partition.Members, nodeName) {
			count++
		}
	}
	return count
}

// ClusterVersionRequest is the body of PUT /admin/v1/cluster-version.
type ClusterVersionRequest struct {
	Version int `json:"version"`
}

// NodeStatus describes one node.
type NodeStatus struct {
	Name     string `json:"name"`
	Role     string `json:"role"`
	Zone     string `json:"zone,omitempty"`
	URL      string `json:"url"`
	Live     bool   `json:"live"`
	Draining bool   `json:"draining"`
	// Release names the build, and MaxClusterVersion is the newest cluster version that it serves.
	Release           string `json:"release"`
	MaxClusterVersion int    `json:"max_cluster_version"`
	// Voter is true for a metastore member that counts toward the quorum.
	Voter bool `json:"voter,omitempty"`
	// Ready is the answer of the node's own /readyz. Reason explains why it is false.
	Ready  bool   `json:"ready"`
	Reason string `json:"reason,omitempty"`
}

// PartitionStatus describes one queue partition.
type PartitionStatus struct {
	ID      uint32   `json:"id"`
	Kind    string   `json:"kind"`
	State   string   `json:"state"`
	Members []string `json:"members"`
	// Writer names the writer that owns the partition.
	Writer string `json:"writer,omitempty"`
	// ReservedFor is the ID of the tenant that has reserved an overflow partition.
	ReservedFor string `json:"reserved_for,omitempty"`
	EndOffset   uint64 `json:"end_offset"`
	// LagRecords and LagBytes measure what is acknowledged but not yet committed and trimmed.
	LagRecords uint64 `json:"lag_records"`
	LagBytes   int64  `json:"lag_bytes"`
	// LagSeconds is a lower bound of the age of the oldest of those records. The controller samples it every few seconds.
	LagSeconds float64 `json:"lag_seconds"`
	// IsFull reports that the partition refuses ingest for lack of space. Clients see it as the problem queue_full.
	IsFull bool `json:"-"`
	// Error is set, in place of the offset and the size of the lag, if the partition's leader did not answer.
	Error string `json:"error,omitempty"`
}

// TenantStatus is an element of ClusterStatus and the reply to GET /v1/usage.
type TenantStatus struct {
	ID     string        `json:"id"`
	Limits tenant.Limits `json:"limits"`
	Usage  Usage         `json:"usage"`
	Shard  Shard         `json:"shard"`
	// IsSuspended is [tenant.Tenant.IsSuspended].
	IsSuspended bool `json:"suspended,omitempty"`
	// LagBytes is the backlog of the tenant's preferred shared partition, with other tenants' records, and of its overflow partitions.
	LagBytes int64 `json:"lag_bytes"`
	// UnreachableGateways names the gateways that are missing from Usage, because they are down, stopped or did not answer.
	// In a ClusterStatus it is empty, and that has the list.
	UnreachableGateways []string `json:"unreachable_gateways,omitempty"`
	// IsUsageWithheld reports that Usage and LagBytes are zero, because they cover all tables and the API key is limited to some.
	IsUsageWithheld bool `json:"usage_withheld,omitempty"`
}

// Identity names the tenant of an API key.
type Identity struct {
	ID string `json:"id"`
	// UID is equal for all keys of one tenant incarnation, and differs between clusters with different secrets.
	UID string `json:"uid"`
	// AcceptedUID is the UID under the other secret, during a rotation of the cluster secret.
	AcceptedUID string `json:"accepted_uid,omitempty"`
	// EventIDField is the limit of that name. A client that converts a table must keep the spelling of its cells.
	EventIDField string `json:"event_id_field,omitempty"`
}

// KeyIdentity is the reply to GET /v1/identity.
type KeyIdentity struct {
	Identity
	Scopes []tenant.Scope `json:"scopes"`
	// User is empty for an API key.
	User string `json:"user,omitempty"`
}

// Usage is a tenant's traffic, summed over the gateways and writers. Each node's counters start at zero when it starts.
type Usage struct {
	// EventsPerSecond and BytesPerSecond are admitted rates, averaged over about two seconds.
	EventsPerSecond  float64 `json:"events_per_second"`
	BytesPerSecond   float64 `json:"bytes_per_second"`
	AcceptedRequests int64   `json:"accepted_requests"`
	AcceptedEvents   int64   `json:"accepted_events"`
	// AcceptedBytes counts decoded request bodies.
	AcceptedBytes int64 `json:"accepted_bytes"`
	// WaitingRequests is the number of ingest requests that wait on saturated gateways, and FairShareBytesPerSecond what the
	// tenant gets of those gateways.
	WaitingRequests         int64   `json:"waiting_requests"`
	FairShareBytesPerSecond float64 `json:"fair_share_bytes_per_second"`
	// InvalidRequests and UnavailableRequests count ingest requests that got a 4xx other than 429, and a 503.
	InvalidRequests     int64 `json:"invalid_requests"`
	UnavailableRequests int64 `json:"unavailable_requests"`
	// DuplicateRequests counts the copies that writers suppressed: clients' retries, and gateways' hedges and failovers.
	DuplicateRequests int64 `json:"duplicate_requests"`
	// DuplicateEvents counts the events of other requests that writers suppressed by their event IDs or content keys.
	DuplicateEvents int64 `json:"duplicate_events"`
	// Deduplication and OmittedEventKeys sum the [DeduplicationHeader] and [OmittedEventKeysHeader] of the accepted requests.
	Deduplication    DeduplicationCounts `json:"deduplication"`
	OmittedEventKeys int64               `json:"omitted_event_keys"`
	// DroppedEvents sums their [DroppedEventsHeader].
	DroppedEvents int64 `json:"dropped_events"`
	// Queries counts requests to the endpoints that need the read or query scope.
	Queries int64 `json:"queries"`
	// Throttles counts 429 replies by error code.
	Throttles map[string]int64 `json:"throttles"`
}

// Add adds other to u.
func (u *Usage) Add(other Usage) {
	u.EventsPerSecond += other.EventsPerSecond
	u.BytesPerSecond += other.BytesPerSecond
	u.AcceptedRequests += other.AcceptedRequests
	u.AcceptedEvents += other.AcceptedEvents
	u.AcceptedBytes += other.AcceptedBytes
	u.WaitingRequests += other.WaitingRequests
	u.FairShareBytesPerSecond += other.FairShareBytesPerSecond
	u.InvalidRequests += other.InvalidRequests
	u.UnavailableRequests += other.UnavailableRequests
	u.DuplicateEvents += other.DuplicateEvents
	u.DuplicateRequests += other.DuplicateRequests
	u.Deduplication.Add(other.Deduplication)
	u.OmittedEventKeys += other.OmittedEventKeys
	u.DroppedEvents += other.DroppedEvents
	u.Queries += other.Queries
	if u.Throttles == nil {
		u.Throttles = map[string]int64{}
	}
	for code, count := range other.Throttles {
		u.Throttles[code] += count
	}
}

// Shard lists the partitions and workers that receive a tenant's requests.
type Shard struct {
	// Shared is the tenant's shuffle shard, in order of preference.
	Shared []uint32 `json:"shared"`
	// Overflow lists the overflow partitions reserved for the tenant.
	Overflow []uint32 `json:"overflow"`
	// QueryWorkers names the workers of the tenant's smallest query shard. The first healthy one coordinates its queries.
	QueryWorkers []string `json:"query_workers"`
}
