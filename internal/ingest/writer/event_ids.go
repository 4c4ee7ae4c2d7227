package writer

import (
	"cmp"
	"context"
	"slices"

	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
	"github.com/zorvane/zorvane/internal/ingest/writer/writerclient"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

// identifiedRecord is a record whose events have IDs, or include deleted ones.
type identifiedRecord struct {
	*record
	// claimedRows holds the row of each of the record's claims.
	claimedRows []uint32
	lostRows    batch.RowSet
}

// dropDuplicateEvents claims the events that have IDs, and replaces each record that loses some by one without them. A record
// that is quarantined later thus holds only its winning rows.
//
// REQUIRES: each record has won the claim of its request. Otherwise one copy could win the request and another the event, and
// both would drop it.
func (w *writer) dropDuplicateEvents(ctx context.Context, scope *claimScope, records []record) error {
	identified, claims := buildEventClaims(records, (*batch.Record).AppendEventKeys)
	if len(identified) == 0 {
		return nil
	}
	var outcome dedupclient.Outcome
	if err := w.retryUntilDone(ctx, "claim", func() (err error) {
		outcome, err = w.resolveClaims(ctx, scope, claims)
		return err
	}); err != nil {
		return err
	}
	var decoded batch.Record
	verdicts := outcome.Verdicts
	for _, r := range identified {
		own := verdicts[:len(r.claimedRows)]
		if verdicts = verdicts[len(own):]; slices.ContainsFunc(own, dedupclient.Verdict.IsDeferred) {
			r.deferClaim(slices.Max(own)) // It keeps all rows, because content keys depend on them.
			continue
		}
		for index, row := range r.claimedRows {
			if own[index] == dedupclient.VerdictLost {
				r.lostRows.Add(int(row))
			}
		}
		if len(r.lostRows) > 0 {
			if r.err = r.removeLostRows(&decoded); r.err != nil {
				decoded = batch.Record{} // A panic can leave its buffers inconsistent.
				continue
			}
			scope.duplicates.Add(r.Tenant, writerclient.DuplicateCount{Events: int64(r.lostRows.CountRows())})
		}
	}
	return nil
}

// decodePayload replaces decoded by the record of r, with the key that its hashes need.
func (r *record) decodePayload(decoded *batch.Record) error {
	decoded.RedactionKey = r.redactionKey
	return decoded.Decode(r.payload)
}

// appendKeysFunc is the type of [batch.Record.AppendEventKeys].
type appendKeysFunc func(*batch.Record, []batch.EventKey) []batch.EventKey

// decodeEventKeys appends the keys of r to keys. decoded is scratch space.
func decodeEventKeys(keys []batch.EventKey, r *record, decoded *batch.Record, appendKeys appendKeysFunc) (_ []batch.EventKey, err error) {
	defer recoverAsError(&err)
	if err := r.decodePayload(decoded); err != nil {
		return nil, err
	}
	return appendKeys(decoded, keys), nil
}

// buildEventClaims returns one claim for each distinct key of each record. A claim names no row, so the later rows with the
// same key are lost at once. A record that cannot be decoded claims nothing, so that it suppresses no intact copy.
func buildEventClaims(records []record, appendKeys appendKeysFunc) (identified []identifiedRecord, claims []dedupclient.Claim) {
	var decoded batch.Record
	var keys []batch.EventKey
	for index := range records {
		r := identifiedRecord{record: &records[index], lostRows: records[index].storedRows}
		if r.EventIDField == "" && len(r.lostRows) == 0 || r.err != nil {
			continue
		}
		if keys, r.err = decodeEventKeys(keys[:0], r.record, &decoded, appendKeys); r.err != nil {
			decoded = batch.Record{} // A panic can leave its buffers inconsistent.
			continue
		}
		slices.SortFunc(keys, func(a, b batch.EventKey) int { return cmp.Compare(a.Row, b.Row) })
		isClaimed := make(map[batch.RequestID]bool, len(keys))
		r.claimedRows = make([]uint32, 0, len(keys))
		for _, key := range keys {
			if isClaimed[key.Key] {
				r.lostRows.Add(int(key.Row))
				continue
			}
			if isClaimed[key.Key] = true; r.isPastWindow && r.UntimedRows.Contains(int(key.Row)) {
				continue
			}
			r.claimedRows, claims = append(r.claimedRows, key.Row), append(claims, r.newClaim(key.Key))
		}
		identified = append(identified, r)
	}
	return identified, claims
}

// removeLostRows replaces the payload and the header, unless it fails. decoded is scratch space.
func (r *identifiedRecord) removeLostRows(decoded *batch.Record) (err error) {
	defer recoverAsError(&err)
	if err := decoded.Decode(r.payload); err != nil {
		return err
	}
	payload := decoded.EncodeWithoutRows(r.lostRows)
	header, err := batch.DecodeHeader(payload)
	if err == nil {
		r.Header, r.payload = header, payload
	}
	return err
}
