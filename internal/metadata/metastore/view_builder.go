package metastore

import (
	"path"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/zorvane/zorvane/internal/tenant"
)

// viewBuilder derives a view from its predecessor by copy-on-write: the trees share their unchanged nodes, and a slice
// is copied only if its section changes.
//
// A value that cannot be decoded is an error. Skipping it would make a tenant or partition appear deleted.
type viewBuilder struct {
	view *View
}

// newViewBuilder starts a successor of base. REQUIRES: revision > base.Revision unless base is private, and no concurrent builder of base.
func newViewBuilder(base *View, revision int64) viewBuilder {
	next := *base
	next.Revision = revision
	next.tenants, next.keys = base.tenants.Clone(), base.keys.Clone()
	next.changed = make(chan struct{})
	return viewBuilder{view: &next}
}

// apply adds one change. Unknown keys are ignored, so that a newer release can add some.
func (b viewBuilder) apply(stored *mvccpb.KeyValue, isDeleted bool) (err error) {
	switch key := string(stored.Key); {
	case strings.HasPrefix(key, tenantPrefix):
		return b.applyTenant(stored, isDeleted)
	case strings.HasPrefix(key, apiKeyPrefix):
		return b.applyKey(stored, isDeleted)
	case strings.HasPrefix(key, nodePrefix):
		return b.applyNode(key[len(nodePrefix):], stored, isDeleted)
	case strings.HasPrefix(key, sessionPrefix):
		return b.applySession(key[len(sessionPrefix):], stored, isDeleted)
	case strings.HasPrefix(key, partitionPrefix):
		return b.applyPartition(stored, isDeleted)
	case strings.HasPrefix(key, claimFencePrefix) && !isDeleted:
		return b.applyClaimFence(stored)
	case key == nextPartitionKey && !isDeleted:
		counter, err := decodePartitionCounter(stored)
		b.view.NextPartitionID = counter.NextID
		return err
	case key == electionKey, key == oldElectionKey: // A scan reads oldElectionKey first.
		if b.view.Controller = ""; !isDeleted {
			b.view.Controller, err = decodeValue[string](stored)
		}
	case key == clusterVersionKey && !isDeleted:
		b.view.ClusterVersion, err = decodeClusterVersion(stored)
	case key == fullKey:
		b.view.IsFull = !isDeleted
	case key == gcSuspendedKey:
		b.view.IsGarbageCollectionSuspended = !isDeleted
		b.view.HasLostCommits = !isDeleted && string(stored.Value) == encodeValue(lostCommitsSuspensionReason)
		b.view.IsExpirySuspended = !isDeleted && isRestoreSuspension(string(stored.Value))
	case key == restoreGapsKey && !isDeleted:
		b.view.RestoreGaps, err = decodeRestoreGaps(stored)
	case key == lossesKey && !isDeleted:
		b.view.Losses, err = decodeValue[[]Loss](stored)
	case key == payloadEpochKey && !isDeleted:
		b.view.PayloadEpochs, err = decodePayloadEpochs(stored)
	case key == haltedKey:
		if b.view.RollbackEvidence = ""; !isDeleted {
			b.view.RollbackEvidence, err = decodeValue[string](stored)
		}
	case key == restoreKey:
		if isDeleted {
			b.view.Restore, b.view.UnrestoredTenants = Restore{}, nil
		} else {
			b.view.Restore, err = decodeValue[Restore](stored)
		}
	}
	return err
}

func (b viewBuilder) applyTenant(stored *mvccpb.KeyValue, isDeleted bool) error {
	b.view.TenantsRevision = b.view.Revision
	if isDeleted {
		b.view.DeletionsRevision = b.view.Revision
		b.view.tenants.Delete(tenantItem{id: string(stored.Key[len(tenantPrefix):])})
		return nil
	}
	decoded, err := decodeTenant(stored)
	b.view.tenants.ReplaceOrInsert(tenantItem{id: decoded.ID, tenant: &decoded})
	return err
}

func (b viewBuilder) applyKey(stored *mvccpb.KeyValue, isDeleted bool) error {
	b.view.TenantsRevision = b.view.Revision
	var hash tenant.KeyHash
	if err := hash.UnmarshalText([]byte(path.Base(string(stored.Key)))); err != nil {
		return newDecodeError(stored, err)
	}
	if isDeleted {
		b.view.keys.Delete(keyItem{hash: hash})
		return nil
	}
	decoded, err := decodeValue[tenant.Key](stored)
	b.view.keys.ReplaceOrInsert(keyItem{hash: hash, key: &decoded})
	return err
}

// copyNodes makes the nodes private to the new view, once.
func (b viewBuilder) copyNodes() {
	if b.view.NodesRevision != b.view.Revision {
		b.view.Nodes, b.view.NodesRevision = slices.Clone(b.view.Nodes), b.view.Revision
	}
}

func (b viewBuilder) applyNode(name string, stored *mvccpb.KeyValue, isDeleted bool) error {
	b.copyNodes()
	index, isFound := b.view.findNode(name)
	if isDeleted {
		if isFound {
			b.view.Nodes = slices.Delete(b.view.Nodes, index, index+1)
		}
		return nil
	}
	if !isFound {
		b.view.Nodes = slices.Insert(b.view.Nodes, index, Node{Name: name, DownSince: time.Now()})
	}
	record, err := decodeValue[Node](stored)
	n := &b.view.Nodes[index]
	n.Role, n.Zone, n.URL, n.IsDraining, n.IsStopped = record.Role, record.Zone, record.URL, record.IsDraining, record.IsStopped
	n.Release, n.MaxClusterVersion = record.Release, record.MaxClusterVersion
	return err
}

// applySession relies on a node's record preceding its session, both in key order and in the registering transaction.
func (b viewBuilder) applySession(name string, stored *mvccpb.KeyValue, isDeleted bool) error {
	index, isFound := b.view.findNode(name)
	if !isFound {
		return nil
	}
	b.copyNodes()
	n := &b.view.Nodes[index]
	if isDeleted {
		n.IsLive, n.Lease, n.IsStopping, n.DownSince = false, 0, false, time.Now()
		return nil
	}
	value, err := decodeValue[session](stored)
	n.IsLive, n.Lease, n.IsStopping, n.DownSince = true, stored.Lease, value.IsStopping, time.Time{}
	return err
}

func (b viewBuilder) applyPartition(stored *mvccpb.KeyValue, isDeleted bool) error {
	id, err := parsePartitionKey(partitionPrefix, stored)
	if err != nil {
		return err
	}
	if b.view.PartitionsRevision != b.view.Revision {
		b.view.Partitions, b.view.PartitionsRevision = slices.Clone(b.view.Partitions), b.view.Revision
	}
	index, isFound := b.view.findPartition(id)
	if isDeleted {
		if isFound {
			b.view.Partitions = slices.Delete(b.view.Partitions, index, index+1)
		}
		return nil
	}
	if !isFound {
		b.view.Partitions = slices.Insert(b.view.Partitions, index, Partition{})
	}
	b.view.Partitions[index], err = decodePartition(stored)
	return err
}
