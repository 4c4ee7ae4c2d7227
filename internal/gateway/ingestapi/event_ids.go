package ingestapi

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/ingest/quota"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/clock"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/tenant"
)

// A full claims WAL makes the queue refuse every tenant, so event IDs may use only part of it.
const (
	// From maxHighRateClaimPercent of its budget on, only tenants within lowEventIDRate, in IDs per second, may add more.
	maxHighRateClaimPercent = 50
	lowEventIDRate          = 1000
	maxLowRateClaimPercent  = 75
	// From maxContentKeyClaimPercent on, no content keys are claimed, so that they leave space for event IDs.
	maxContentKeyClaimPercent = 25
	// fullClaimPercent means that two members of a claims partition have no space, whatever their claims take.
	fullClaimPercent = 100

	claimSpaceInterval = time.Second
)

var getKeyReport = rpc.Procedure[struct{}, keyReport]("gateway/GetEventKeyReport")

// selectEventKeys returns a header with only the fields that define event keys, and the number of events that have keys.
func (a *API) selectEventKeys(request *ingestRequest, result *protocol.Result, eventIDCount int) (header batch.Header, keyCount int) {
	contentKeyCount, excludedRows := a.selectContentKeys(request, result, eventIDCount)
	switch {
	case eventIDCount > 0:
		header = batch.Header{
			EventIDField: request.owner.Limits.EventIDField, UntimedRows: result.UntimedRows, KeyTimes: result.KeyTimes,
			HasContentKeys: contentKeyCount > 0, ContentKeyExcludedRows: excludedRows,
		}
	case contentKeyCount > 0:
		header = batch.Header{EventIDField: batch.ContentKeyField, UntimedRows: excludedRows, KeyTimes: result.KeyTimes}
	}
	return header, eventIDCount + contentKeyCount
}

// selectContentKeys omits content keys where event IDs would be refused, because they are a default that no tenant has chosen.
// Full claims WALs may have space again at once, so checkClaimSpace refuses the request instead.
func (a *API) selectContentKeys(request *ingestRequest, result *protocol.Result, eventIDCount int) (keyCount int, excludedRows batch.RowSet) {
	limits := &request.owner.Limits
	if result.ContentKeys == protocol.ContentKeysNone || eventIDCount == result.Batch.RowCount ||
		request.idempotencyKey != "" || limits.DeduplicateKeyless == tenant.KeylessNever {
		return 0, nil
	}
	if _, rate := request.state.account.GetRates(); rate[quota.Events] > float64(limits.IngestEventIDsPerSecond) {
		return 0, nil
	}
	keyCount, excludedRows = result.SelectContentKeys(limits.EventIDField)
	if keyCount == 0 {
		return 0, nil
	}
	if usedPercent := a.getClaimUsedPercent(); usedPercent >= maxContentKeyClaimPercent && usedPercent != fullClaimPercent {
		return 0, nil
	}
	return keyCount, excludedRows
}

// getClaimUsedPercent returns the current estimate, and starts a measurement if the last one is out of date.
func (a *API) getClaimUsedPercent() int64 {
	space, now := a.claimSpace, clock.GetUptime()
	if refreshAt := space.refreshAt.Load(); int64(now) >= refreshAt && space.refreshAt.CompareAndSwap(refreshAt, int64(now+claimSpaceInterval)) {
		view := a.Views.GetView()
		go func() { space.refreshUsage(a.Queue, view, a.fetchKeyReports(view)) }()
	}
	return space.getUsedPercent()
}

// watchClaimSpace measures while the estimate limits event keys, so that no request is limited by an old one. It returns when ctx ends.
func (a *API) watchClaimSpace(ctx context.Context) {
	retry.RepeatUntilDone(ctx, claimSpaceInterval, func() {
		if a.claimSpace.getUsedPercent() >= maxContentKeyClaimPercent {
			a.getClaimUsedPercent()
		}
	})
}

// checkClaimSpace refuses event keys that would take the space that the claims of requests need. It does not block.
func (a *API) checkClaimSpace(request *ingestRequest) error {
	if request.eventKeyCount > 0 && a.claimSpace.getUsedPercent() == fullClaimPercent {
		return apierror.New(apierror.Unavailable, "queue_full", "the claims WALs of two queue nodes have reached --max-claims-bytes or the end of the disk")
	}
	if request.eventIDCount == 0 {
		return nil
	}
	maxPercent := int64(maxLowRateClaimPercent)
	if _, rate := request.state.account.GetRates(); rate[quota.EventIDs] > lowEventIDRate {
		maxPercent = maxHighRateClaimPercent
	}
	if usedPercent := a.getClaimUsedPercent(); usedPercent >= maxPercent {
		return apierror.New(apierror.Throttled, "event_id_capacity_exceeded",
			"stored and pending claims take %d%% of --max-claims-bytes, and the event IDs of tenant %q may fill %d%%", usedPercent, request.owner.ID, maxPercent)
	}
	return nil
}

// fetchKeyReports returns the reports of the other gateways that answer.
func (a *API) fetchKeyReports(view *metastore.View) []*keyReport {
	ctx, cancel := context.WithTimeout(context.Background(), claimSpaceInterval)
	defer cancel()
	gateways := view.ListNodes(a.node.Role)
	reports := make([]*keyReport, len(gateways))
	var group sync.WaitGroup
	for index, gateway := range gateways {
		if !gateway.IsLive || gateway.Name == a.node.Name {
			continue
		}
		group.Go(func() {
			if report, err := getKeyReport.Call(ctx, a.node.RPC, gateway.URL, &struct{}{}); err == nil {
				reports[index] = report
			}
		})
	}
	group.Wait()
	return slices.DeleteFunc(reports, func(report *keyReport) bool { return report == nil })
}
