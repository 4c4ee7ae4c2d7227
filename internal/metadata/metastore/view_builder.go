package metastore

import (
	"path"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/tenant"
)

// applyConfigurationChange adds the change of one key to b. Unknown keys are ignored, so that a newer release can add some.
//
// A value that cannot be decoded is an error, after which b must be discarded. Skipping it would make a tenant or partition appear deleted.
func applyConfigurationChange(b clusterview.Builder, stored *mvccpb.KeyValue, isDeleted bool) (err error) {
	switch key := string(stored.Key); {
	case strings.HasPrefix(key, schema.TenantPrefix):
		return applyTenant(b, stored, isDeleted)
	case strings.HasPrefix(key, schema.APIKeyPrefix):
		return applyKey(b, stored, isDeleted)
	case strings.HasPrefix(key, schema.NodePrefix):
		return applyNode(b, key[len(schema.NodePrefix):], stored, isDeleted)
	case strings.HasPrefix(key, schema.SessionPrefix):
		return applySession(b, key[len(schema.SessionPrefix):], stored, isDeleted)
	case strings.HasPrefix(key, schema.PartitionPrefix):
		return applyPartition(b, stored, isDeleted)
	case strings.HasPrefix(key, claimFencePrefix) && !isDeleted:
		return applyClaimFence(b, stored)
	case key == schema.NextPartitionKey && !isDeleted:
		counter, err := schema.DecodePartitionCounter(stored)
		b.View.NextPartitionID = counter.NextID
		return err
	case key == schema.ElectionKey, key == schema.OldElectionKey: // A scan reads schema.OldElectionKey first.
		if b.View.Controller = ""; !isDeleted {
			b.View.Controller, err = schema.DecodeValue[string](stored)
		}
	case key == schema.ClusterVersionKey && !isDeleted:
		b.View.ClusterVersion, err = schema.DecodeClusterVersion(stored)
	case key == schema.FullKey:
		b.View.IsFull = !isDeleted
	case key == schema.GCSuspendedKey:
		b.View.IsGarbageCollectionSuspended = !isDeleted
		b.View.HasLostCommits = !isDeleted && string(stored.Value) == schema.EncodeValue(schema.LostCommitsSuspensionReason)
		b.View.IsExpirySuspended = !isDeleted && schema.IsRestoreSuspension(string(stored.Value))
	case key == schema.RestoreGapsKey && !isDeleted:
		b.View.RestoreGaps, err = schema.DecodeRestoreGaps(stored)
	case key == schema.LossesKey && !isDeleted:
		b.View.Losses, err = schema.DecodeValue[[]clusterview.Loss](stored)
	case key == payloadEpochKey && !isDeleted:
		b.View.PayloadEpochs, err = decodePayloadEpochs(stored)
	case key == redactionKeyKey && !isDeleted:
		b.View.RedactionKey, err = schema.DecodeValue[clusterview.RedactionKey](stored)
	case key == schema.HaltedKey:
		if b.View.RollbackEvidence = ""; !isDeleted {
			b.View.RollbackEvidence, err = schema.DecodeValue[string](stored)
		}
	case key == schema.RestoreKey:
		if isDeleted {
			b.View.Restore, b.View.UnrestoredTenants = clusterview.Restore{}, nil
		} else {
			b.View.Restore, err = schema.DecodeValue[clusterview.Restore](stored)
		}
	}
	return err
}

func applyTenant(b clusterview.Builder, stored *mvccpb.KeyValue, isDeleted bool) error {
	if isDeleted {
		b.DeleteTenant(string(stored.Key[len(schema.TenantPrefix):]))
		return nil
	}
	decoded, err := decodeTenant(stored)
	b.PutTenant(&decoded)
	return err
}

func applyKey(b clusterview.Builder, stored *mvccpb.KeyValue, isDeleted bool) error {
	var hash tenant.KeyHash
	if err := hash.UnmarshalText([]byte(path.Base(string(stored.Key)))); err != nil {
		return schema.NewDecodeError(stored, err)
	}
	if isDeleted {
		b.DeleteKey(hash)
		return nil
	}
	decoded, err := schema.DecodeValue[tenant.Key](stored)
	b.PutKey(hash, &decoded)
	return err
}

func applyNode(b clusterview.Builder, name string, stored *mvccpb.KeyValue, isDeleted bool) error {
	if isDeleted {
		b.DeleteNode(name)
		return nil
	}
	record, err := schema.DecodeValue[clusterview.Node](stored)
	n := b.EditNode(name)
	n.Role, n.Zone, n.URL, n.IsDraining, n.IsStopped = record.Role, record.Zone, record.URL, record.IsDraining, record.IsStopped
	n.Release, n.MaxClusterVersion = record.Release, record.MaxClusterVersion
	return err
}

// applySession relies on a node's record preceding its session, both in key order and in the registering transaction.
func applySession(b clusterview.Builder, name string, stored *mvccpb.KeyValue, isDeleted bool) error {
	if _, isFound := b.View.GetNode(name); !isFound {
		return nil
	}
	n := b.EditNode(name)
	if isDeleted {
		n.IsLive, n.Lease, n.IsStopping, n.IsImpaired, n.DownSince = false, 0, false, false, time.Now()
		return nil
	}
	value, err := schema.DecodeValue[schema.Session](stored)
	n.IsLive, n.Lease, n.IsStopping, n.IsImpaired, n.DownSince = true, stored.Lease, value.IsStopping, value.IsImpaired, time.Time{}
	return err
}

func applyPartition(b clusterview.Builder, stored *mvccpb.KeyValue, isDeleted bool) error {
	id, err := schema.ParsePartitionKey(schema.PartitionPrefix, stored)
	if err != nil {
		return err
	}
	if isDeleted {
		b.DeletePartition(id)
		return nil
	}
	partition, err := schema.DecodePartition(stored)
	b.PutPartition(id, partition)
	return err
}
