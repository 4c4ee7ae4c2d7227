package metastore

import (
	"context"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/etcdclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

// FindCompleteSnapshot returns a snapshot that has every record that was in the queue at the last restore, or 0 if there
// never was a restore. Earlier snapshots can lack events that the lost store had made visible. So can later ones, for a tenant that
// has a record in deferredEnds, which is [recovery.RestoreEnds.Deferred].
func (c EntryStore) FindCompleteSnapshot(ctx context.Context) (snapshot int64, deferredEnds packmeta.DeferredEnds, err error) {
	return findCompleteSnapshot(ctx, c.etcd.ScanPrefix)
}

// FindCompleteSnapshotStale is FindCompleteSnapshot at committed revisions that may be old. It needs no quorum.
func (c EntryStore) FindCompleteSnapshotStale(ctx context.Context) (snapshot int64, deferredEnds packmeta.DeferredEnds, err error) {
	return findCompleteSnapshot(ctx, c.etcd.ScanPrefixStale)
}

func findCompleteSnapshot(ctx context.Context, scan func(context.Context, string, func([]*mvccpb.KeyValue) error) (int64, error)) (int64, packmeta.DeferredEnds, error) {
	current := etcdclient.ReadSet{}
	for _, prefix := range []string{schema.RestoreKey, schema.RestoreEndsKey, schema.RestoreDeferredEndsKey, schema.PositionPrefix, schema.EntryHeadKey} {
		if _, err := scan(ctx, prefix, func(results []*mvccpb.KeyValue) error {
			for _, stored := range results {
				current[string(stored.Key)] = stored
			}
			return nil
		}); err != nil || current[schema.RestoreKey] != nil {
			return packmeta.NoCompleteSnapshot, packmeta.DeferredEnds{}, err
		}
		if prefix == schema.RestoreEndsKey && current[schema.RestoreEndsKey] == nil {
			return 0, packmeta.DeferredEnds{}, nil
		}
	}
	queueEnds, err := schema.DecodeValue[map[uint32]uint64](current[schema.RestoreEndsKey])
	var deferredEnds packmeta.DeferredEnds
	if stored := current[schema.RestoreDeferredEndsKey]; err == nil && stored != nil { // Earlier releases write none.
		deferredEnds, err = schema.DecodeValue[packmeta.DeferredEnds](stored)
	}
	if err != nil {
		return packmeta.NoCompleteSnapshot, packmeta.DeferredEnds{}, err
	}
	for partition, endOffset := range queueEnds {
		if stored := current[schema.FormatPartitionKey(schema.PositionPrefix, partition)]; stored != nil {
			if position, err := schema.DecodePosition(stored); err != nil || position.Offset < endOffset {
				return packmeta.NoCompleteSnapshot, packmeta.DeferredEnds{}, err
			}
		}
	}
	return current[schema.EntryHeadKey].GetModRevision(), deferredEnds, nil
}
