package metastore

import (
	"context"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/etcdclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/platform/failpoint"
)

// claimedPositionPrefix has, for each data partition, the position after the last record that a writer may have claimed.
//
// Invariant: a record is claimed only after this position covers it, and the position is raised only within one history of the
// partition. So a partition that has this position has every uncommitted winner, except those in a [clusterview.Loss].
const claimedPositionPrefix = schema.RootPrefix + "claimed-positions/"

// ClaimedRange holds the records of a data partition that may have won a claim, and are not committed. Claimed can precede Committed.
type ClaimedRange struct {
	Partition          uint32
	Committed, Claimed clusterview.Position
}

// ListClaimedRanges returns the range of each of the partitions that exists.
func (c PartitionStore) ListClaimedRanges(ctx context.Context, ids ...uint32) (ranges []ClaimedRange, err error) {
	for chunk := range slices.Chunk(ids, metaapi.MaxTransactionOperations/2) {
		if ranges, err = c.appendClaimedRanges(ctx, ranges, chunk); err != nil {
			return nil, err
		}
	}
	return ranges, nil
}

func (c PartitionStore) appendClaimedRanges(ctx context.Context, ranges []ClaimedRange, ids []uint32) ([]ClaimedRange, error) {
	var reads []clientv3.Op
	for _, id := range ids {
		reads = append(reads, clientv3.OpGet(schema.FormatPartitionKey(schema.PositionPrefix, id)), clientv3.OpGet(schema.FormatPartitionKey(claimedPositionPrefix, id)))
	}
	response, err := c.etcd.RunTransaction(ctx, nil, reads, nil)
	if err != nil {
		return nil, err
	}
	for index, id := range ids {
		committed, claimed := etcdclient.GetFirstResult(response, 2*index), etcdclient.GetFirstResult(response, 2*index+1)
		if committed == nil {
			continue
		}
		r := ClaimedRange{Partition: id}
		if r.Committed, err = schema.DecodePosition(committed); err == nil && claimed != nil {
			r.Claimed, err = schema.DecodePosition(claimed)
		}
		if err != nil {
			return nil, err
		}
		ranges = append(ranges, r)
	}
	return ranges, nil
}

// RaiseClaimedPositions raises each partition's claimed position to Next. It returns ErrFenced if one has another epoch.
// REQUIRES: the records up to Next are of the same history as the stored position.
func (c PartitionStore) RaiseClaimedPositions(ctx context.Context, advances []Advance) error {
	var comparisons []clientv3.Cmp
	var raises []clientv3.Op
	for _, advance := range advances {
		if !failpoint.IsSet("disable/fencing") {
			comparisons = append(comparisons, clientv3.Compare(clientv3.Value(schema.FormatPartitionKey(schema.OwnerEpochPrefix, advance.Partition)), "=", schema.EncodeValue(advance.OwnerEpoch)))
		}
		raises = append(raises, buildPositionRaise(claimedPositionPrefix, advance.Partition, advance.Next))
	}
	response, err := c.etcd.RunTransaction(ctx, comparisons, raises, nil)
	if err == nil && !response.Succeeded {
		return fmt.Errorf("%w: a partition has another epoch than the one in which its records were read", metaapi.ErrFenced)
	}
	return err
}
