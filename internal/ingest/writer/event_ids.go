package writer

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
	"github.com/zorvane/zorvane/internal/ingest/writer/writerclient"
	"github.com/zorvane/zorvane/internal/platform/failpoint"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

// identifiedRecord is a record whose events have IDs.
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
func (w *writer) dropDuplicateEvents(ctx context.Context, records []record, duplicates duplicateCounts) error {
	identified, claims := buildEventClaims(records)
	if len(claims) == 0 {
		return nil
	}
	var winners []dedupclient.Location
	if err := w.retryUntilDone(ctx, "claim", func() (err error) {
		winners, err = w.Claimer.Claim(ctx, claims)
		return errors.Join(err, failpoint.Hit("writer/after-claim"))
	}); err != nil {
		return err
	}
	var decoded batch.Record
	for _, r := range identified {
		for index, row := range r.claimedRows {
			if winners[index] != r.location {
				r.lostRows.Add(int(row))
			}
		}
		if winners = winners[len(r.claimedRows):]; len(r.lostRows) > 0 {
			duplicates.Add(r.Tenant, writerclient.DuplicateCount{Events: int64(r.lostRows.CountRows())})
			r.removeLostRows(&decoded)
		}
	}
	return nil
}

// buildEventClaims returns one claim for each distinct key of each record. A claim names no row, so the later rows with the
// same key are lost at once. A record that cannot be decoded claims nothing, so that it suppresses no intact copy.
func buildEventClaims(records []record) (identified []identifiedRecord, claims []dedupclient.Claim) {
	var decoded batch.Record
	var keys []batch.EventKey
	for index := range records {
		r := identifiedRecord{record: &records[index]}
		if r.EventIDField == "" {
			continue
		}
		if r.err = decoded.Decode(r.payload); r.err != nil {
			continue
		}
		keys = decoded.AppendEventKeys(keys[:0])
		slices.SortFunc(keys, func(a, b batch.EventKey) int { return cmp.Compare(a.Row, b.Row) })
		isClaimed := make(map[batch.RequestID]bool, len(keys))
		r.claimedRows = make([]uint32, 0, len(keys))
		for _, key := range keys {
			if isClaimed[key.Key] {
				r.lostRows.Add(int(key.Row))
				continue
			}
			isClaimed[key.Key] = true
			r.claimedRows, claims = append(r.claimedRows, key.Row), append(claims, dedupclient.Claim{RequestID: key.Key, Location: r.location})
		}
		identified = append(identified, r)
	}
	return identified, claims
}

// removeLostRows replaces the payload. decoded is scratch space.
func (r *identifiedRecord) removeLostRows(decoded *batch.Record) {
	if r.err = decoded.Decode(r.payload); r.err != nil {
		return
	}
	r.EventIDField, r.UntimedRows = "", nil
	r.payload = slices.Clone(batch.AppendRecord(nil, r.Header, decoded.Batch.CopyWithoutRows(r.lostRows))) // The original has the capacity of the uncompressed batch.
	r.Header, r.err = batch.DecodeHeader(r.payload)
}
