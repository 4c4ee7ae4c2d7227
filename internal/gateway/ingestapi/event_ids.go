package ingestapi

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/ingest/quota"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/clock"
	"github.com/zorvane/zorvane/internal/queue"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/tenant"
)

// A full claims WAL stops the commits of every tenant, so event IDs may use only part of it.
const (
	// From maxHighRateClaimPercent of its budget on, only tenants within lowEventIDRate, in IDs per second, may add more.
	maxHighRateClaimPercent = 50
	lowEventIDRate          = 1000
	maxLowRateClaimPercent  = 75
	// From maxContentKeyClaimPercent on, no content keys are claimed, so that they leave space for event IDs.
	maxContentKeyClaimPercent = 25

	claimSpaceInterval = time.Second
)

// claimSpace follows the size of the claims WALs while requests have event IDs. It is safe for concurrent use.
type claimSpace struct {
	// usedPercent is that of the fullest leader.
	usedPercent atomic.Int64
	// refreshAt is the uptime from which usedPercent is out of date.
	refreshAt atomic.Int64
}

// selectEventKeys returns a header with only the fields that define event keys, and the number of events that have keys. Content
// keys are a default that no tenant has chosen, so they are omitted where event IDs would be refused.
func (a *API) selectEventKeys(request *ingestRequest, result *protocol.Result, eventIDCount int) (header batch.Header, keyCount int) {
	limits := &request.owner.Limits
	if eventIDCount > 0 {
		return batch.Header{EventIDField: limits.EventIDField, UntimedRows: result.UntimedRows, KeyTimes: result.KeyTimes}, eventIDCount
	}
	if result.ContentKeys == protocol.ContentKeysNone || request.idempotencyKey != "" || limits.DeduplicateKeyless == tenant.KeylessNever {
		return batch.Header{}, 0
	}
	if _, rate := request.state.account.GetRates(); rate[quota.Events] > float64(limits.IngestEventIDsPerSecond) {
		return batch.Header{}, 0
	}
	keyCount, excludedRows := result.SelectContentKeys()
	if keyCount == 0 || a.getClaimUsedPercent() >= maxContentKeyClaimPercent {
		return batch.Header{}, 0
	}
	return batch.Header{EventIDField: batch.ContentKeyField, UntimedRows: excludedRows, KeyTimes: result.KeyTimes}, keyCount
}

// getClaimUsedPercent returns the last measurement, and starts another if that is out of date.
func (a *API) getClaimUsedPercent() int64 {
	space, now := &a.claimSpace, clock.GetUptime()
	if refreshAt := space.refreshAt.Load(); int64(now) >= refreshAt && space.refreshAt.CompareAndSwap(refreshAt, int64(now+claimSpaceInterval)) {
		go space.refreshUsage(a.Queue, a.Views.GetView().Partitions)
	}
	return space.usedPercent.Load()
}

// checkClaimSpace refuses event IDs that would take the space that the claims of requests need. It does not block.
func (a *API) checkClaimSpace(request *ingestRequest) error {
	if request.eventIDCount == 0 {
		return nil
	}
	maxPercent := int64(maxLowRateClaimPercent)
	if _, rate := request.state.account.GetRates(); rate[quota.EventIDs] > lowEventIDRate {
		maxPercent = maxHighRateClaimPercent
	}
	if usedPercent := a.getClaimUsedPercent(); usedPercent >= maxPercent {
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
