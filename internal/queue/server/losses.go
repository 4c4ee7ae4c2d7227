package server

import (
	"context"

	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/queue"
)

// LossRecorder durably records, for the cluster's status, that a partition may have lost acknowledged records.
type LossRecorder func(ctx context.Context, partition uint32, class queue.Class) error

// reportLosses passes each possible loss to recordLoss until that succeeds. It returns when ctx ends.
func (e *engine) reportLosses(ctx context.Context, recordLoss LossRecorder) {
	retry.RepeatUntilDone(ctx, maintenanceInterval, func() {
		e.mutex.Lock()
		partitions := e.replicas.ListPossibleLosses()
		e.mutex.Unlock()
		for _, partition := range partitions {
			if err := recordLoss(ctx, partition, e.class); err != nil {
				e.logger.Error("cannot record a possible loss, so the corrupt entry is kept; retrying", "partition", partition, "error", err)
				return
			}
			e.mutex.Lock()
			e.replicas.ConfirmLossRecorded(partition)
			e.mutex.Unlock()
		}
	})
}
