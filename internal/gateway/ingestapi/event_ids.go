package ingestapi

import (
	"net/http"
	"strconv"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/ingest/quota"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/tenant"
)

// selectEventKeys returns a header with only the fields that define event keys, the number of events that have keys, and the
// retries that are recognized.
//
// Content keys are a default that no tenant has chosen, so they cause no 429: past the tenant's limits they are omitted.
func (a *API) selectEventKeys(request *ingestRequest, result *protocol.Result, eventIDCount int) (header batch.Header, keyCount int, level api.Deduplication) {
	contentKeys := request.findContentKeys(result, eventIDCount)
	level = request.selectDeduplication(result, eventIDCount, contentKeys)
	if contentKeys.Count > 0 && !request.admitContentKeys(contentKeys.Count) {
		request.omittedKeyCount, contentKeys = contentKeys.Count, protocol.ContentKeys{}
		if level == api.DeduplicationEvents { // Another attempt may get its keys, and must have the same request ID.
			level = api.DeduplicationRequest
		}
	}
	switch {
	case eventIDCount > 0:
		header = batch.Header{
			EventIDField: request.owner.Limits.EventIDField, UntimedRows: result.UntimedRows, KeyTimes: result.KeyTimes,
			HasContentKeys: contentKeys.Count > 0, ContentKeyExcludedRows: contentKeys.ExcludedRows,
		}
	case contentKeys.Count > 0:
		header = batch.Header{EventIDField: batch.ContentKeyField, UntimedRows: contentKeys.ExcludedRows, KeyTimes: result.KeyTimes}
	}
	header.SetIdentity(contentKeys.Identity)
	return header, eventIDCount + contentKeys.Count, level
}

// selectDeduplication does not count a content key that includes other events of the request, since a retry may lack those.
func (r *ingestRequest) selectDeduplication(result *protocol.Result, eventIDCount int, contentKeys protocol.ContentKeys) api.Deduplication {
	switch {
	case eventIDCount+contentKeys.Count-contentKeys.AnchoredCount == result.Batch.RowCount:
		return api.DeduplicationEvents
	case r.idempotencyKey != "" || r.owner.Limits.DeduplicateKeyless.AppliesTo(result.SelfIdentifying):
		return api.DeduplicationRequest
	default:
		return api.DeduplicationNone
	}
}

func (r *ingestRequest) findContentKeys(result *protocol.Result, eventIDCount int) protocol.ContentKeys {
	limits := &r.owner.Limits
	if eventIDCount == result.Batch.RowCount || r.idempotencyKey != "" || limits.DeduplicateKeyless == tenant.KeylessNever {
		return protocol.ContentKeys{}
	}
	keys := result.SelectContentKeys(limits.EventIDField)
	if keys.Count == 0 || keys.Identity != batch.IdentityContent && r.clusterVersion < release.ClusterVersion3 {
		return protocol.ContentKeys{}
	}
	return keys
}

// admitContentKeys also bounds the CPU time that one tenant's content keys take from the writers and deduplicators.
func (r *ingestRequest) admitContentKeys(keyCount int) bool {
	_, rate := r.state.account.GetRates()
	return rate[quota.Events] <= float64(r.owner.Limits.IngestEventIDsPerSecond) && r.claims.Add(dedupclient.KindContentKey, keyCount)
}

// reserveClaims refuses a request whose own claim or event IDs exceed the tenant's share.
func (r *ingestRequest) reserveClaims() error {
	if !r.claims.Add(dedupclient.KindRequest, min(r.eventCount, 1)) {
		return apierror.New(apierror.Throttled, "request_capacity_exceeded",
			"the requests of tenant %q within the deduplication window fill its share of --max-claims-bytes; send fewer and larger requests", r.owner.ID)
	}
	if !r.claims.Add(dedupclient.KindEventID, r.eventIDCount) {
		return apierror.New(apierror.Throttled, "event_id_capacity_exceeded",
			"%d more event IDs within the deduplication window exceed the share of tenant %q in --max-claims-bytes", r.eventIDCount, r.owner.ID)
	}
	return nil
}

// deduplicationValues has the header value of each level, so that a reply need not allocate it.
var deduplicationValues = map[api.Deduplication][]string{
	api.DeduplicationNone:    {string(api.DeduplicationNone)},
	api.DeduplicationRequest: {string(api.DeduplicationRequest)},
	api.DeduplicationEvents:  {string(api.DeduplicationEvents)},
}

// isIdempotent reports whether a retry with the same body gets the same request ID.
func (o *ingestOutcome) isIdempotent() bool { return o.deduplication != api.DeduplicationNone }

// reportDeduplication says in the reply and in the tenant's usage which retries of an accepted request are stored once.
func (r *ingestRequest) reportDeduplication(w http.ResponseWriter) {
	w.Header()[api.DeduplicationHeader] = deduplicationValues[r.deduplication]
	r.state.CountDeduplication(r.deduplication, r.omittedKeyCount)
	if r.omittedKeyCount > 0 {
		w.Header().Set(api.OmittedEventKeysHeader, strconv.Itoa(r.omittedKeyCount))
	}
}
