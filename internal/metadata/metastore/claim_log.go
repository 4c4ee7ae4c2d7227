package metastore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strconv"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/etcdclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
)

const (
	// claimFencePrefix has, for each claim shard, the ID of its last abandoned partition.
	claimFencePrefix = schema.ConfigPrefix + "claim-fences/"
	// confirmedClaimsPrefix has the confirmed position of each claims partition.
	confirmedClaimsPrefix = schema.RootPrefix + "confirmed-claims/"
)

// ErrNoConfirmedPosition means that it is unknown which claims of a partition have been used.
var ErrNoConfirmedPosition = errors.New("it has no confirmed position")

// ClaimLogPrefix is the part of a shard's log from which a deduplicator has answered.
//
// Invariant: an answer is used only after [PartitionStore.ConfirmClaims] has accepted its prefix. So once a partition is abandoned,
// its confirmed position is final, and no decision depends on a claim after it.
type ClaimLogPrefix struct {
	Shard int
	// Fence is the element of [clusterview.View.ClaimFences] with which the deduplicator began to read the log.
	Fence uint32
	// Ends maps the ID of a partition to the position up to which it was read.
	Ends map[uint32]clusterview.Position
}

func formatClaimFenceKey(shard int) string { return claimFencePrefix + strconv.Itoa(shard) }

func applyClaimFence(b clusterview.Builder, stored *mvccpb.KeyValue) error {
	shard, err := strconv.Atoi(string(stored.Key[len(claimFencePrefix):]))
	if err != nil {
		return schema.NewDecodeError(stored, err)
	}
	fences := map[int]uint32{}
	maps.Copy(fences, b.View.ClaimFences)
	fences[shard], err = schema.DecodeValue[uint32](stored)
	b.View.ClaimFences = fences
	return err
}

// encodeConfirmedOffset returns the start of a stored confirmed position. The offset is padded, so that values sort by it.
func encodeConfirmedOffset(offset uint64) string {
	return schema.EncodeBytes(fmt.Appendf(nil, "[%20d", offset))
}

func buildSortablePositionPut(prefix string, partition uint32, position clusterview.Position) clientv3.Op {
	return clientv3.OpPut(schema.FormatPartitionKey(prefix, partition), fmt.Sprintf("%s,%d]", encodeConfirmedOffset(position.Offset), position.Checksum))
}

// buildPositionRaise returns an operation that has no effect if the partition is deleted, or its key under prefix has reached that offset.
func buildPositionRaise(prefix string, partition uint32, position clusterview.Position) clientv3.Op {
	exists := clientv3.Compare(clientv3.CreateRevision(schema.FormatPartitionKey(schema.OwnerEpochPrefix, partition)), ">", 0)
	isReached := clientv3.Compare(clientv3.Value(schema.FormatPartitionKey(prefix, partition)), ">", encodeConfirmedOffset(position.Offset))
	raise := clientv3.OpTxn([]clientv3.Cmp{isReached}, nil, []clientv3.Op{buildSortablePositionPut(prefix, partition, position)})
	return clientv3.OpTxn([]clientv3.Cmp{exists}, []clientv3.Op{raise}, nil)
}

// ConfirmClaims raises the confirmed positions to the ends of prefixes, which must be of different shards. It returns ErrFenced if
// the fence of one has changed, and the answers from it are then void.
func (c PartitionStore) ConfirmClaims(ctx context.Context, prefixes []ClaimLogPrefix) error {
	var comparisons []clientv3.Cmp
	var raises []clientv3.Op
	for _, prefix := range prefixes {
		if key := formatClaimFenceKey(prefix.Shard); prefix.Fence == 0 {
			comparisons = append(comparisons, clientv3.Compare(clientv3.CreateRevision(key), "=", 0))
		} else {
			comparisons = append(comparisons, clientv3.Compare(clientv3.Value(key), "=", schema.EncodeValue(prefix.Fence)))
		}
		for partition, end := range prefix.Ends {
			raises = append(raises, buildPositionRaise(confirmedClaimsPrefix, partition, end))
		}
	}
	response, err := c.etcd.RunTransaction(ctx, comparisons, raises, nil)
	if err == nil && !response.Succeeded {
		return fmt.Errorf("%w: a deduplicator has answered from an abandoned claims partition", metaapi.ErrFenced)
	}
	return err
}

// RaiseConfirmedPosition confirms a claims partition up to position.
func (l *Leadership) RaiseConfirmedPosition(ctx context.Context, partition uint32, position clusterview.Position) error {
	_, err := l.updateKeys(ctx, nil, func(etcdclient.ReadSet) ([]clientv3.Op, error) {
		return []clientv3.Op{buildPositionRaise(confirmedClaimsPrefix, partition, position)}, nil
	})
	return err
}

// GetConfirmedPosition returns the confirmed position of a claims partition. It returns ErrNoConfirmedPosition for one that is older
// than these positions or has lost records, until its position is next raised.
func (c PartitionStore) GetConfirmedPosition(ctx context.Context, partition uint32) (clusterview.Position, error) {
	response, err := c.etcd.ReadKeys(ctx, schema.FormatPartitionKey(confirmedClaimsPrefix, partition))
	if err != nil {
		return clusterview.Position{}, err
	}
	if len(response.Kvs) == 0 {
		return clusterview.Position{}, fmt.Errorf("claims partition %d: %w", partition, ErrNoConfirmedPosition)
	}
	return schema.DecodePosition(response.Kvs[0])
}

// GetConfirmedPosition is [PartitionStore.GetConfirmedPosition].
func (l *Leadership) GetConfirmedPosition(ctx context.Context, partition uint32) (clusterview.Position, error) {
	return PartitionStore{l.client}.GetConfirmedPosition(ctx, partition)
}

// AbandonClaims moves the fence of a claim shard to partition, unless it is there or later. Deduplicators then discard their index
// of the shard, and wait until the partitions up to that one are deleted.
func (l *Leadership) AbandonClaims(ctx context.Context, partition clusterview.Partition) error {
	key := formatClaimFenceKey(partition.ClaimShard)
	_, err := l.updateKeys(ctx, []string{key}, func(current etcdclient.ReadSet) ([]clientv3.Op, error) {
		return planClaimFence(current, partition)
	})
	return err
}

// planClaimFence REQUIRES: current has the key of the shard's fence.
func planClaimFence(current etcdclient.ReadSet, partition clusterview.Partition) ([]clientv3.Op, error) {
	key := formatClaimFenceKey(partition.ClaimShard)
	if current[key] != nil {
		if fence, err := schema.DecodeValue[uint32](current[key]); err != nil || fence >= partition.ID {
			return nil, err
		}
	}
	return current.PlanPut(key, schema.EncodeValue(partition.ID)), nil
}
