package writer

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/ingest/writer/lookup"
	"github.com/zorvane/zorvane/internal/ingest/writer/writerclient"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment"
)

// maxLookupDuration is below the controller's timeout for a replay.
const maxLookupDuration = 50 * time.Second

var errLookupBehind = errors.New("an earlier lookup of the stream is still running")

// streamLookup is the lookup for the records of one stream.
type streamLookup struct {
	query   lookup.Query
	records []*record
	// requestIndexes has the index of each of records in query.Requests, or -1. events is parallel to it.
	requestIndexes []int
	events         []batch.MatchedEvents
	// erasureRows has, for each of records, the row of each of its elements of query.Erasures.
	erasureRows [][]int

	// result and err are set before done is closed.
	result lookup.Result
	err    error
	done   chan struct{}
}

// dropStoredCopies drops the requests that are in the stored files, and sets the storedRows of the others. It searches only for
// what may have no claim any more, and for what may be deleted. A record whose lookup outlasts scope.timeout is deferred, so age never causes a refusal.
//
// REQUIRES: each record has won the claim of its request. An earlier copy has then lost its claim, so it is committed or will claim again.
func (w *writer) dropStoredCopies(ctx context.Context, scope *claimScope, records []record) ([]record, error) {
	if len(records) == 0 || w.Views.GetView().GetClusterVersion() < release.ClusterVersion3 { // An older catalog answers no lookup.
		return records, nil
	}
	horizon, err := w.Partitions.ReadClaimHorizon(ctx)
	if err != nil {
		return records, err
	}
	view, err := w.Views.WaitForRevision(ctx, horizon.DeletionRevision)
	if err != nil {
		return records, err
	}
	w.deferCoveredResends(ctx, scope, view, records)
	for index := range records {
		records[index].isPastWindow = scope.isLate && horizon.ExpiryRevision > 0 && records[index].ReceiptTime < horizon.ExpiredUntil.UnixNano()
	}
	lookups := planLookups(records, view, horizon, scope.isLate || scope.IsExclusive)
	waitContext, cancel := context.WithTimeout(ctx, scope.timeout)
	defer cancel()
	for _, l := range lookups {
		w.startLookup(ctx, waitContext, scope, l)
	}
	for stream, l := range lookups {
		if err := l.applyResult(waitContext); err != nil {
			w.logger.Warn("deferring records whose lookup is not done", "stream", stream, "record_count", len(l.records), "error", err)
			for _, r := range l.records {
				r.err = errClaimDeferred
			}
		}
	}
	return slices.DeleteFunc(records, func(r record) bool {
		if r.isStored {
			scope.duplicates.Add(r.Tenant, writerclient.DuplicateCount{Requests: 1})
		}
		return r.isStored
	}), nil
}

// planLookups returns a lookup for each stream that needs one. With ignoresClaims, every record does.
func planLookups(records []record, view *clusterview.View, horizon metastore.ClaimHorizon, ignoresClaims bool) map[packmeta.Stream]*streamLookup {
	// Any request or event can have a copy without a claim up to commonRevision. Up to ExpiryRevision, only an old request can.
	commonRevision := horizon.LossRevision
	if ignoresClaims {
		commonRevision = math.MaxInt64
	}
	lookups := map[packmeta.Stream]*streamLookup{}
	for index := range records {
		r := &records[index]
		times, isIDStored := r.GetRequestTimes()
		maxRevision := commonRevision
		_, isSkipped := horizon.SkippedPartitions[r.location.Partition]
		if isIDStored && (isSkipped || horizon.MayHaveExpired(times.SentTime)) {
			maxRevision = max(maxRevision, horizon.ExpiryRevision)
		}
		comparesEvents := r.EventIDField != "" && commonRevision > 0
		if r.EventIDField != "" && (isSkipped || horizon.MayHaveExpired(r.ReceiptTime)) { // A partition or a suspended gateway has held it, and a regrouped retry may be stored.
			comparesEvents, maxRevision = true, max(maxRevision, horizon.ExpiryRevision)
		}
		comparesRequest := isIDStored && maxRevision > 0
		erasureBounds, erasureRevision := planErasureLookup(r, view, horizon)
		if r.err != nil || !comparesRequest && !comparesEvents && erasureRevision == 0 {
			continue
		}
		l := lookups[r.getStream()]
		if l == nil {
			l = &streamLookup{query: lookup.Query{Stream: r.getStream()}, done: make(chan struct{})}
			lookups[r.getStream()] = l
		}
		l.query.MaxRevision = max(l.query.MaxRevision, maxRevision, erasureRevision)
		bounds := batch.ReceiptBounds{MinTime: horizon.GetEarliestReceipt(r.location.Partition, times.SentTime)}
		bounds.MinIDTime, bounds.MaxIDTime = horizon.GetSharedWindow(r.location.Partition, r.ReceiptTime)
		l.addRecord(r, comparesRequest, comparesEvents, bounds)
		var queries []batch.FingerprintQuery
		var rows []int
		if erasureRevision > 0 && r.err == nil {
			queries, rows, r.err = listErasureQueries(r.payload, erasureBounds)
		}
		l.query.Erasures, l.erasureRows = append(l.query.Erasures, queries...), append(l.erasureRows, rows)
	}
	return lookups
}

func (l *streamLookup) addRecord(r *record, comparesRequest, comparesEvents bool, bounds batch.ReceiptBounds) {
	requestIndex := -1
	if times, _ := r.GetRequestTimes(); comparesRequest {
		query := segment.RequestQuery{ID: r.RequestID, MinAnchorTime: times.AnchorTime, MaxAnchorTime: times.AnchorTime}
		if !times.IsTimed {
			query.MinAnchorTime, query.MaxAnchorTime = bounds.MinTime, math.MaxInt64
		}
		requestIndex, l.query.Requests = len(l.query.Requests), append(l.query.Requests, query)
	}
	var events batch.MatchedEvents
	if comparesEvents {
		events, r.err = addEvents(&l.query.Events, r.payload, bounds)
	}
	l.records, l.requestIndexes, l.events = append(l.records, r), append(l.requestIndexes, requestIndex), append(l.events, events)
}

func addEvents(matcher *batch.EventMatcher, payload []byte, bounds batch.ReceiptBounds) (_ batch.MatchedEvents, err error) {
	defer recoverAsError(&err)
	var decoded batch.Record
	if err := decoded.Decode(payload); err != nil {
		return nil, err
	}
	return matcher.AddRecord(&decoded, bounds), nil
}

// startLookup runs l until waitContext ends. For the shared partitions it then goes on, to fill the cache, and their later cycles do not
// wait for that stream meanwhile.
func (w *writer) startLookup(ctx, waitContext context.Context, scope *claimScope, l *streamLookup) {
	release := func() {}
	if !scope.isShared {
		ctx = waitContext
	} else if _, isRunning := w.sharedLookups.LoadOrStore(l.query.Stream, true); isRunning {
		l.err = errLookupBehind
		close(l.done)
		return
	} else {
		release = func() { w.sharedLookups.Delete(l.query.Stream) }
	}
	w.metrics.lookups.Add(float64(len(l.records)))
	go func() {
		defer close(l.done)
		defer release()
		ctx, cancel := context.WithTimeout(ctx, maxLookupDuration)
		defer cancel()
		for backoff := (retry.Backoff{}); ; {
			if l.result, l.err = w.finder.Find(ctx, &l.query); l.err == nil || !backoff.Wait(ctx) {
				return
			}
		}
	}()
}

// applyResult waits for the lookup until ctx ends, and updates its records.
func (l *streamLookup) applyResult(ctx context.Context) error {
	select {
	case <-l.done:
	case <-ctx.Done():
	}
	select {
	case <-l.done:
	default:
		return ctx.Err()
	}
	isErased := l.result.IsErased
	for index := 0; l.err == nil && index < len(l.records); index++ {
		r, requestIndex := l.records[index], l.requestIndexes[index]
		r.isStored, r.storedRows = requestIndex >= 0 && l.result.IsRequestStored[requestIndex], l.events[index].FindStoredRows(l.result.EventMatches)
		for _, row := range l.erasureRows[index] {
			if isErased[0] {
				r.storedRows.Add(row)
			}
			isErased = isErased[1:]
		}
	}
	return l.err
}
