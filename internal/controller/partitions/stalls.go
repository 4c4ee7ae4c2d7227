package partitions

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/queue"
)

const (
	probeInterval = time.Second
	// stallProbeCount failed probes take 7 s, which is several elections.
	stallProbeCount = 2
)

// stallDetector finds the claims partitions that have no quorum. The zero value is ready, and safe for concurrent use.
type stallDetector struct {
	mutex sync.Mutex
	// failureCounts has the number of consecutive failed probes of each partition.
	failureCounts map[uint32]int
}

func (d *stallDetector) isStalled(partition uint32) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.failureCounts[partition] >= stallProbeCount
}

// probePartitions reads the status of each claims partition once. The survey logs the failures.
func (d *stallDetector) probePartitions(ctx context.Context, client queue.Client, view *clusterview.View) error {
	failureCounts := map[uint32]int{}
	partitions := slices.Concat(slices.Collect(maps.Values(listClaimLogs(view)))...)
	err := forEachPartition(ctx, partitions, func(ctx context.Context, partition clusterview.Partition) error {
		if partition.State == clusterview.PartitionCreating {
			return nil
		}
		if _, err := client.Status(ctx, partition.ID); errors.Is(err, queue.ErrUnavailable) {
			d.mutex.Lock()
			defer d.mutex.Unlock()
			failureCounts[partition.ID] = d.failureCounts[partition.ID] + 1
		}
		return nil
	})
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.failureCounts = failureCounts
	return err
}
