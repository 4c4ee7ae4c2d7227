package server

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/google/renameio/v2"

	"github.com/zorvane/zorvane/internal/platform/clock"
	"github.com/zorvane/zorvane/internal/platform/durable"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/queue"
)

// LossRecorder durably records, for the cluster's status, that a partition may have lost acknowledged records.
type LossRecorder func(ctx context.Context, partition uint32, class queue.Class, lossTime time.Time) error

// reportLosses passes each possible loss to recordLoss until that succeeds. It returns when ctx ends.
func (e *engine) reportLosses(ctx context.Context, recordLoss LossRecorder) {
	retry.RepeatUntilDone(ctx, maintenanceInterval, func() {
		e.mutex.Lock()
		partitions := e.replicas.ListPossibleLosses()
		e.mutex.Unlock()
		for _, partition := range partitions {
			if err := e.storeLoss(ctx, partition, recordLoss); err != nil {
				e.logger.Error("cannot record a possible loss, so the replica stays in the rejoin check; retrying", "partition", partition, "error", err)
				return
			}
			e.mutex.Lock()
			e.replicas.ConfirmLossRecorded(partition)
			e.mutex.Unlock()
		}
	})
}

func (e *engine) formatLossPath(partition uint32) string {
	return filepath.Join(e.node.DataDirectory, fmt.Sprint("loss-", partition))
}

// storeLoss calls recordLoss, and then stores the time of the loss in a file, because a restore of the metastore can undo that call.
func (e *engine) storeLoss(ctx context.Context, partition uint32, recordLoss LossRecorder) error {
	lossTime := clock.Now()
	if err := recordLoss(ctx, partition, e.class, lossTime); err != nil {
		return err
	}
	if err := renameio.WriteFile(e.formatLossPath(partition), strconv.AppendInt(nil, lossTime.UnixNano(), 10), 0o600); err != nil {
		return err
	}
	return durable.SyncDirectory(e.node.DataDirectory)
}

// readLossTime returns the [queue.Replica.LossTime] of a partition. A corrupt file has time -1, which matches no recorded loss.
func (e *engine) readLossTime(partition uint32) int64 {
	encoded, err := os.ReadFile(e.formatLossPath(partition))
	if errors.Is(err, fs.ErrNotExist) {
		return 0
	}
	lossTime, parseErr := strconv.ParseInt(string(encoded), 10, 64)
	if err != nil || parseErr != nil {
		return -1
	}
	return lossTime
}
