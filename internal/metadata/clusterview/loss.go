package clusterview

import (
	"math"
	"slices"
	"time"
)

// UnboundedOffset is the EndOffset of a [Loss] whose size is unknown.
const UnboundedOffset = math.MaxUint64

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
	// IsAcknowledged is set by [metastore.PartitionStore.AcknowledgeLosses]. It affects only the cluster's status.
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
