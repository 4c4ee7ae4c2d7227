package ingestapi

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvane/zorvane/internal/ingest/quota"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/clock"
	"github.com/zorvane/zorvane/internal/queue"
)

// A full claims WAL stops the commits of every tenant, so event IDs may use only part of it.
const (
	// From maxHighRateClaimPercent of its budget on, only tenants within lowEventIDRate, in IDs per second, may add more.
	maxHighRateClaimPercent = 50
	lowEventIDRate          = 1000
	maxLowRateClaimPercent  = 75

	claimSpaceInterval = time.Second
)

// claimSpace follows the size of the claims WALs while requests have event IDs. It is safe for concurrent use.
type claimSpace struct {
	// usedPercent is that of the fullest leader.
	usedPercent atomic.Int64
	// refreshAt is the uptime from which usedPercent is out of date.
	refreshAt atomic.Int64
}

// checkClaimSpace refuses event IDs that would take the space that the claims of requests need. It does not block.
func (a *API) checkClaimSpace(request *ingestRequest) error {
	if request.eventIDCount == 0 {
		return nil
	}
	space, now := &a.claimSpace, clock.GetUptime()
	if refreshAt := space.refreshAt.Load(); int64(now) >= refreshAt && space.refreshAt.CompareAndSwap(refreshAt, int64(now+claimSpaceInterval)) {
		go space.refreshUsage(a.Queue, a.Views.GetView().Partitions)
	}
	maxPercent := int64(maxLowRateClaimPercent)
	if _, rate := request.state.account.GetRates(); rate[quota.EventIDs] > lowEventIDRate {
		maxPercent = maxHighRateClaimPercent
	}
	if usedPercent := space.usedPercent.Load(); usedPercent >= maxPercent {
		return apierror.New(apierror.Throttled, "event_id_capacity_exceeded",
			"the claims of the deduplication window take %d%% of --max-claims-bytes, and the event IDs of tenant %q may fill %d%%", usedPercent, request.owner.ID, maxPercent)
	}
	return nil
}

// refreshUsage lowers usedPercent only if every active claims partition answers.
func (c *claimSpace) refreshUsage(client queue.Client, partitions []metastore.Partition) {
	ctx, cancel := context.WithTimeout(context.Background(), claimSpaceInterval)
	defer cancel()
	percents := make([]int64, len(partitions)+1)
	var group sync.WaitGroup
	for index, partition := range partitions {
		if partition.Kind != metastore.PartitionClaims || partition.State != metastore.PartitionActive {
			continue
		}
		group.Go(func() {
			percents[index] = c.usedPercent.Load()
			if backlog, err := client.GetBacklog(ctx, partition.ID, queue.Position{}); err == nil {
				percents[index] = backlog.UsedPercent
			}
		})
	}
	group.Wait()
	c.usedPercent.Store(slices.Max(percents))
}
