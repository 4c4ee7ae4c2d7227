package metastore

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

const (
	// UnboundedOffset is the EndOffset of a [Loss] whose size is unknown.
	UnboundedOffset = math.MaxUint64
	// maxLossCount is the number of losses that the store retains.
	maxLossCount = 4096
)

// Loss is a range of a data partition that was never committed, and that the queue no longer has. Its earlier claims are void.
// Other records can reuse its offsets.
// A loss of records that no writer had claimed, or of claims, has an empty range and is only reported.
type Loss struct {
	Partition   uint32 `json:"partition"`
	StartOffset uint64 `json:"start"`
	EndOffset   uint64 `json:"end"`
	// IsClaims is set if Partition is a claims partition.
	IsClaims bool `json:"claims,omitempty"`
	// IsSkipped is set if a restore has skipped the range, whose offsets the queue does not issue again.
	IsSkipped bool `json:"skipped,omitempty"`
	// Time is when the loss was found. It is displayed and identifies the loss, but orders nothing.
	Time time.Time `json:"time"`
	// IsAcknowledged is set by [PartitionStore.AcknowledgeLosses]. It affects only the cluster's status.
	IsAcknowledged bool `json:"acknowledged,omitempty"`
}

// FindLoss returns the index of the first loss, from firstIndex on, whose range has an offset of a partition.
func (v *View) FindLoss(firstIndex int, partition uint32, offset uint64) (index int, isFound bool) {
	index = slices.IndexFunc(v.Losses[firstIndex:], func(loss Loss) bool { return loss.containsRecord(partition, offset) })
	return firstIndex + index, index >= 0
}

// IsRecordSkipped reports whether a restore has skipped an offset of a partition.
func (v *View) IsRecordSkipped(partition uint32, offset uint64) bool {
	return slices.ContainsFunc(v.Losses, func(loss Loss) bool { return loss.IsSkipped && loss.containsRecord(partition, offset) })
}

func (l Loss) containsRecord(partition uint32, offset uint64) bool {
	return l.Partition == partition && l.StartOffset <= offset && offset < l.EndOffset
}

// GetLossRevision returns the revision at which the last loss was recorded, or 0.
func (c PartitionStore) GetLossRevision(ctx context.Context) (int64, error) {
	return c.getModRevision(ctx, lossesKey)
}

// decodeLosses returns the recorded losses. REQUIRES: s includes lossesKey.
func (s readSet) decodeLosses() ([]Loss, error) {
	if s[lossesKey] == nil {
		return nil, nil
	}
	return decodeValue[[]Loss](s[lossesKey])
}

// planLosses returns the operation that adds losses. REQUIRES: s includes lossesKey.
func (s readSet) planLosses(added []Loss) (operation clientv3.Op, err error) {
	losses, err := s.decodeLosses()
	losses = append(losses, added...)
	return clientv3.OpPut(lossesKey, encodeValue(losses[max(0, len(losses)-maxLossCount):])), err
}

// RecordLoss adds loss. For a claims partition it also deletes the confirmed position, which no member has any longer.
func (c PartitionStore) RecordLoss(ctx context.Context, loss Loss) error {
	_, err := c.updateKeys(ctx, []string{lossesKey}, func(current readSet) ([]clientv3.Op, error) {
		putLosses, err := current.planLosses([]Loss{loss})
		return []clientv3.Op{putLosses, clientv3.OpDelete(formatPartitionKey(confirmedClaimsPrefix, loss.Partition))}, err
	})
	return err
}

// AcknowledgeLosses sets IsAcknowledged in every recorded loss, and returns those that it changed. Their claims stay void.
// It fails during an unfinished restore, whose report must include them.
func (c PartitionStore) AcknowledgeLosses(ctx context.Context) (changed []Loss, _ error) {
	_, err := c.updateKeys(ctx, []string{lossesKey, restoreKey}, func(current readSet) ([]clientv3.Op, error) {
		if current[restoreKey] != nil {
			return nil, ErrRestoreUnfinished
		}
		losses, err := current.decodeLosses()
		changed = slices.DeleteFunc(slices.Clone(losses), func(loss Loss) bool { return loss.IsAcknowledged })
		if len(changed) == 0 {
			return nil, err
		}
		for index := range losses {
			losses[index].IsAcknowledged = true
		}
		return []clientv3.Op{clientv3.OpPut(lossesKey, encodeValue(losses))}, err
	})
	if err != nil {
		return nil, err
	}
	return changed, nil
}

// Reset replaces a committed position that the queue does not continue.
type Reset struct {
	Partition      uint32
	Previous, Next Position
	Losses         []Loss
}

// ResetPartition applies reset, fences the partition's writer and starts to drain the partition, in one transaction. It returns
// ErrConflict if the partition is deleted or its position is not reset.Previous.
func (c PartitionStore) ResetPartition(ctx context.Context, reset Reset) error {
	partitionKey, positionKey := formatPartitionKey(partitionPrefix, reset.Partition), formatPartitionKey(positionPrefix, reset.Partition)
	_, err := c.updateKeys(ctx, []string{partitionKey, positionKey, lossesKey}, func(current readSet) ([]clientv3.Op, error) {
		if string(current[positionKey].GetValue()) != encodePosition(reset.Previous) {
			return nil, fmt.Errorf("%w: partition %d is no longer committed up to offset %d", ErrConflict, reset.Partition, reset.Previous.Offset)
		}
		partition, err := decodePartition(current[partitionKey])
		if err != nil {
			return nil, err
		}
		partition.State, partition.Epoch = PartitionDraining, partition.Epoch+1
		putLosses, err := current.planLosses(reset.Losses)
		writes := append(buildPartitionPuts(partition), clientv3.OpPut(positionKey, encodePosition(reset.Next)), putLosses)
		if slices.ContainsFunc(reset.Losses, func(loss Loss) bool { return loss.EndOffset == UnboundedOffset }) {
			writes = append(writes, clientv3.OpDelete(formatPartitionKey(claimedPositionPrefix, reset.Partition)))
		}
		return writes, err
	})
	return err
}

func formatGenerationPrefix(partition uint32) string {
	return formatPartitionKey(generationPrefix, partition) + "/"
}

func formatGenerationKey(partition uint32, generation uint64) string {
	return fmt.Sprint(formatGenerationPrefix(partition), generation)
}

// HasCommittedGeneration reports whether any record of a generation of the partition was committed.
func (c PartitionStore) HasCommittedGeneration(ctx context.Context, partition uint32, generation uint64) (bool, error) {
	response, err := c.readKeys(ctx, formatGenerationKey(partition, generation))
	return err == nil && len(response.Kvs) > 0, err
}
