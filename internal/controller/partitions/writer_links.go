package partitions

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/ingest/writer/writerclient"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/platform/release"
)

// linkCheckTimeout keeps a survey that also waits for a partition below twice surveyInterval.
const linkCheckTimeout = 1500 * time.Millisecond

// listRecoveredWriters returns the suspects that reach what the stalled partitions need, if none of those partitions' owners does. A
// writer that has lost its partitions commits nothing, so nothing else shows its recovery. An owner that passes the check is only
// slow, and a move would discard its work for a writer that may be as slow.
func (c *controller) listRecoveredWriters(ctx context.Context, view *clusterview.View, measured loads) (recovered []string) {
	var stalled []uint32
	var owners []string
	for _, partition := range view.Partitions {
		if measured.partitions[partition.ID].stalledOwnerEpoch == partition.OwnerEpoch {
			stalled, owners = append(stalled, partition.ID), append(owners, partition.Owner)
		}
	}
	if len(stalled) == 0 || len(measured.suspects) < 2 || view.GetClusterVersion() < release.ClusterVersion3 { // Release 0.2.0 fails the check.
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, linkCheckTimeout)
	defer cancel()
	var mutex sync.Mutex // guards recovered
	var group sync.WaitGroup
	for name := range measured.suspects {
		group.Go(func() {
			if _, err := bindProcedure(c, writerclient.CheckLinks)(ctx, name, &stalled); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				recovered = append(recovered, name)
			}
		})
	}
	group.Wait()
	if slices.ContainsFunc(owners, func(name string) bool { return slices.Contains(recovered, name) }) {
		return nil
	}
	return recovered
}
