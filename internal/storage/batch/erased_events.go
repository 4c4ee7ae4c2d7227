package batch

import (
	"fmt"
	"math"
	"slices"

	"github.com/zeebo/xxh3"
)

// mayBeRegroupedTag is the member that [Header.SetMayBeRegrouped] adds.
const mayBeRegroupedTag MemberTag = 10

// SetMayBeRegrouped marks a request that is identified by its contents, and not by an idempotency key. Its events can repeat those of
// another request.
func (h *Header) SetMayBeRegrouped() { h.Members = h.Members.Append(mayBeRegroupedTag, nil) }

func (h *Header) mayBeRegrouped() bool {
	_, isPresent := h.Members.Get(mayBeRegroupedTag)
	return isPresent
}

// MayRepeatEvents reports whether [Record.ListErasureQueries] can return a query.
func (h *Header) MayRepeatEvents() bool { return h.EventIDField != "" || h.mayBeRegrouped() }

// FindMinTime returns the earliest _time in record, without decompressing it. It is math.MaxInt64 if there are no rows.
func FindMinTime(record []byte) (int64, error) {
	header, stored, err := decodeEnvelope(record)
	if err != nil || record[0] == 1 { // Version 1 has its times in the main section.
		return math.MinInt64, err
	}
	packed := &reader{data: stored.packed}
	times := packed.readTimes(nil, header.RowCount, int64(packed.readUvarint()))
	if packed.hasFailed {
		return 0, fmt.Errorf("%w: invalid times", ErrCorruptRecord)
	} else if len(times) == 0 {
		return math.MaxInt64, nil
	}
	return slices.Min(times), nil
}

func newErasedContentFingerprint(contentHash xxh3.Uint128, unixNanos int64) Fingerprint {
	return Fingerprint{eventIdentity{erasedContentCode, contentHash, unixNanos}.computeFingerprintID(), unixNanos}
}

// ListErasedFingerprints returns the fingerprints that replace the rows of b when they are erased: one for each event key, and one for the
// time and all fields of each row.
func (b *Batch) ListErasedFingerprints() []Fingerprint {
	fingerprints, hashes := b.ListRowFingerprints(), wholeEventScheme.hashRows(b)
	for row, hash := range hashes {
		fingerprints = append(fingerprints, newErasedContentFingerprint(hash, b.Times[row]))
	}
	keyTimes := b.findHiddenColumn(KeyTimeName)
	for index, row := range keyTimes.Rows {
		fingerprints = append(fingerprints, newErasedContentFingerprint(hashes[row], keyTimes.Ints[index]))
	}
	return fingerprints
}

// ErasureBounds limits the search for erased copies. All are inclusive, in Unix nanoseconds.
type ErasureBounds struct {
	// MaxTime is the latest _time of an erased row.
	MaxTime int64
	// MinIDTime and MaxIDTime bound the receipt time of an earlier attempt of an event that has an ID and no time. Without HasIDTimes,
	// such an event is not searched.
	MinIDTime, MaxIDTime int64
	HasIDTimes           bool
}

// ListErasureQueries returns the fingerprints that show that an event of r was erased, and the row of each.
//
// An event without a key counts only in a request that may be regrouped. In any other, the sender has declared it to be new.
func (r *Record) ListErasureQueries(bounds ErasureBounds) (queries []FingerprintQuery, rows []int) {
	add := func(row int, query FingerprintQuery) {
		if query.MinAnchorTime <= bounds.MaxTime {
			queries, rows = append(queries, query), append(rows, row)
		}
	}
	addContent := func(row int, contentHash xxh3.Uint128, unixNanos int64) {
		add(row, FingerprintQuery{newErasedContentFingerprint(contentHash, unixNanos).ID, unixNanos, unixNanos})
	}
	contentHashes := wholeEventScheme.hashRows(&r.Batch)
	var keyedRows RowSet
	for _, event := range r.describeKeyedEvents() {
		if event.row == droppedRow {
			continue
		}
		keyedRows.Add(event.row)
		code := event.scheme.computeCode()
		if event.unixNanos == r.ReceiptTime {
			if bounds.HasIDTimes {
				add(event.row, FingerprintQuery{newEventIdentity(code|untimedFlag, event.hash, 0).computeFingerprintID(), bounds.MinIDTime, bounds.MaxIDTime})
				add(event.row, FingerprintQuery{r.computeKeyIdentity(event).computeFingerprintID(), bounds.MinIDTime, bounds.MaxIDTime})
			}
			continue
		}
		add(event.row, FingerprintQuery{r.computeKeyIdentity(event).computeFingerprintID(), event.keyTime, event.keyTime})
		for _, unixNanos := range slices.Compact([]int64{event.unixNanos, event.keyTime}) {
			if event.scheme == wholeEventScheme { // event.hash is from before the rules. Distinct events can be equal after redaction.
				addContent(event.row, event.hash, unixNanos)
				continue
			}
			// A content key has no such query: a stored row can have that fingerprint too, and another request an equal event.
			add(event.row, FingerprintQuery{newEventIdentity(code, event.hash, unixNanos).computeFingerprintID(), unixNanos, unixNanos})
			if !event.isAltered { // A row whose ID is redacted can equal that of another ID.
				addContent(event.row, contentHashes[event.row], unixNanos)
			}
		}
	}
	if r.mayBeRegrouped() {
		for row, unixNanos := range r.Batch.Times {
			if unixNanos != r.ReceiptTime && !keyedRows.Contains(row) {
				addContent(row, contentHashes[row], unixNanos)
			}
		}
	}
	return queries, rows
}
