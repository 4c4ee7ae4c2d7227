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
	records []recordLookup

	// result and err are set before done is closed.
	result lookup.Result
	err    error
	done   chan struct{}
}

// recordLookup is the part of a lookup that one record has added. Its requests and copies follow those of the previous record in the query.
type recordLookup struct {
	*record
	requestCount, copyCount int
	events                  batch.MatchedEvents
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
	view, err := w.Views.WaitForRevision(ctx, max(horizon.DeletionRevision, horizon.RedactionKeyRevision))
	if err != nil {
		return records, err
	}
	w.deferCoveredResends(ctx, scope, view, records)
	redactionKey, selected := (*batch.RedactionKey)(view.RedactionKey.Unwrap(w.wrappingKeys...)), make([]*record, len(records))
	for index := range records {
		r := &records[index]
		r.isPastWindow = scope.isLate && horizon.ExpiryRevision > 0 && r.ReceiptTime < horizon.ExpiredUntil.UnixNano()
		r.redactionKey, selected[index] = redactionKey, r
	}
	waitContext, cancel := context.WithTimeout(ctx, scope.timeout)
	defer cancel()
	w.runLookups(ctx, waitContext, scope, planLookups(selected, view, horizon, scope.isLate || scope.IsExclusive))
	// A request that only soft-deleted files have may be a new import, which must outlive them, unless its sender has declared it a retry.
	// It is then stored without its deleted events.
	selected = slices.DeleteFunc(selected, func(r *record) bool {
		r.isStored = r.isStored || r.isSoftDeleted && horizon.MayHaveExpired(r.GetFirstAttemptTime())
		return !r.isSoftDeleted || r.isStored
	})
	w.runLookups(ctx, waitContext, scope, planLookups(selected, view, horizon, scope.isLate || scope.IsExclusive))
	return slices.DeleteFunc(records, func(r record) bool {
		if r.isStored {
			scope.duplicates.Add(r.Tenant, writerclient.DuplicateCount{Requests: 1})
		}
		return r.isStored
	}), nil
}

// runLookups updates the records of lookups, and defers those whose lookup outlasts waitContext.
func (w *writer) runLookups(ctx, waitContext context.Context, scope *claimScope, lookups map[packmeta.Stream]*streamLookup) {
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
}

// planLookups returns a lookup for each stream that needs one. With ignoresClaims, every record does.
func planLookups(records []*record, view *clusterview.View, horizon metastore.ClaimHorizon, ignoresClaims bool) map[packmeta.Stream]*streamLookup {
	// Any request or event can have a copy without a claim up to commonRevision. Up to ExpiryRevision, only an old request can.
	commonRevision := horizon.LossRevision
	if ignoresClaims {
		commonRevision = math.MaxInt64
	}
	lookups := map[packmeta.Stream]*streamLookup{}
	for _, r := range records {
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
		copyBounds, copyRevision := planCopyLookup(r, view, horizon)
		if r.err != nil || !comparesRequest && !comparesEvents && copyRevision == 0 {
			continue
		}
		l := lookups[r.getStream()]
		if l == nil {
			l = &streamLookup{query: lookup.Query{Stream: r.getStream()}, done: make(chan struct{})}
			lookups[r.getStream()] = l
		}
		l.query.MaxRevision, l.query.MaxCopyRevision = max(l.query.MaxRevision, maxRevision, copyRevision), max(l.query.MaxCopyRevision, copyRevision)
		bounds := batch.ReceiptBounds{MinTime: horizon.GetEarliestReceipt(r.location.Partition, times.SentTime)}
		bounds.MinIDTime, bounds.MaxIDTime = horizon.GetSharedWindow(r.location.Partition, r.ReceiptTime)
		part := recordLookup{record: r}
		if comparesRequest {
			part.requestCount = l.addRequests(r, bounds, horizon)
		}
		if comparesEvents {
			part.events, r.err = addEvents(&l.query.Events, r, bounds)
		}
		if copyRevision > 0 && r.err == nil {
			var queries []batch.CopyQuery
			queries, r.err = listCopyQueries(r, copyBounds)
			l.query.Copies, part.copyCount = append(l.query.Copies, queries...), len(queries)
		}
		l.records = append(l.records, part)
	}
	return lookups
}

// addRequests adds each stored form of the ID of r to the query, and returns their number.
func (l *streamLookup) addRequests(r *record, bounds batch.ReceiptBounds, horizon metastore.ClaimHorizon) (count int) {
	ids := r.ListStoredRequestIDs(r.redactionKey)
	addRange := func(minTime, maxTime int64) {
		for _, id := range ids {
			l.query.Requests = append(l.query.Requests, segment.RequestQuery{ID: id, MinAnchorTime: minTime, MaxAnchorTime: maxTime})
		}
		count += len(ids)
	}
	if times, _ := r.GetRequestTimes(); times.IsTimed {
		addRange(times.AnchorTime, times.AnchorTime)
	} else {
		addRange(bounds.MinTime, math.MaxInt64)
	}
	if anchorTime, isTimed, isPresent := r.GetEarlierAnchor(); isTimed {
		addRange(anchorTime, anchorTime)
	} else if isPresent && horizon.MayHaveExpired(r.GetFirstAttemptTime()) { // Only that time shows that an untimed request is old.
		addRange(horizon.GetEarliestReceipt(r.location.Partition, r.GetFirstAttemptTime()), math.MaxInt64)
	}
	return count
}

func addEvents(matcher *batch.EventMatcher, r *record, bounds batch.ReceiptBounds) (_ batch.MatchedEvents, err error) {
	defer recoverAsError(&err)
	var decoded batch.Record
	if err := r.decodePayload(&decoded); err != nil {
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
	if l.err != nil {
		return l.err
	}
	requestIndex, copyIndex := 0, 0
	for _, r := range l.records {
		r.isStored = slices.Contains(l.result.IsRequestStored[requestIndex:][:r.requestCount], true)
		r.isSoftDeleted = slices.Contains(l.result.IsRequestSoftDeleted[requestIndex:][:r.requestCount], true)
		r.storedRows, requestIndex = r.events.FindStoredRows(l.result.EventMatches), requestIndex+r.requestCount
		for end := copyIndex + r.copyCount; copyIndex < end; copyIndex++ {
			if l.result.IsCopyFound[copyIndex] {
				r.storedRows.Add(l.query.Copies[copyIndex].Row)
			}
		}
	}
	return nil
}
