package batch

import (
	"fmt"
	"math"
	"slices"
	"sync"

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

// MayRepeatEvents reports whether the sender allows that events of the record are those of another request.
func (h *Header) MayRepeatEvents() bool { return h.EventIDField != "" || h.mayBeRegrouped() }

// HasIDs reports whether events of the record can be among those of [Batch.ListIDFingerprints].
func (h *Header) HasIDs() bool {
	return h.EventIDField != "" && keyScheme{h.EventIDField, h.GetIdentity()}.isID()
}

// FindTimeRange returns the earliest and the latest _time in record, without decompressing it. If there are no rows, minTime is above maxTime.
func FindTimeRange(record []byte) (minTime, maxTime int64, err error) {
	header, stored, err := decodeEnvelope(record)
	if err != nil || record[0] == 1 { // Version 1 has its times in the main section.
		return math.MinInt64, math.MaxInt64, err
	}
	packed := &reader{data: stored.packed}
	times := packed.readTimes(nil, header.RowCount, int64(packed.readUvarint()))
	if packed.hasFailed {
		return 0, 0, fmt.Errorf("%w: invalid times", ErrCorruptRecord)
	} else if len(times) == 0 {
		return math.MaxInt64, math.MinInt64, nil
	}
	return slices.Min(times), slices.Max(times), nil
}

func newErasedContentFingerprint(contentHash xxh3.Uint128, unixNanos int64) Fingerprint {
	return Fingerprint{eventIdentity{erasedContentCode, contentHash, unixNanos}.computeFingerprintID(), unixNanos}
}

// newErasedSentHashFingerprint takes a value of [SentHashName].
func newErasedSentHashFingerprint(sentHash uint64, unixNanos int64) Fingerprint {
	return Fingerprint{eventIdentity{erasedSentHashCode, xxh3.Uint128{Lo: sentHash}, unixNanos}.computeFingerprintID(), unixNanos}
}

// ListErasedFingerprints returns the fingerprints that replace the rows of b when they are erased: one for each event key, and one for the
// time and all fields that each row was sent with.
func (b *Batch) ListErasedFingerprints() []Fingerprint {
	fingerprints, hashes, sentHashes := b.ListRowFingerprints(), wholeEventScheme.hashRows(b), b.findHiddenColumn(SentHashName)
	var changedRows RowSet
	for index, row := range sentHashes.Rows {
		changedRows.Add(int(row))
		fingerprints = append(fingerprints, newErasedSentHashFingerprint(uint64(sentHashes.Ints[index]), b.Times[row]))
	}
	addContent := func(row int, unixNanos int64) {
		if !changedRows.Contains(row) {
			fingerprints = append(fingerprints, newErasedContentFingerprint(hashes[row], unixNanos))
		}
	}
	for row, unixNanos := range b.Times {
		addContent(row, unixNanos)
	}
	keyTimes := b.findHiddenColumn(KeyTimeName)
	for index, row := range keyTimes.Rows {
		addContent(int(row), keyTimes.Ints[index])
	}
	return fingerprints
}

// CopyBounds limits the search for the fingerprints of a record's events. The times are Unix nanoseconds, and math.MinInt64 selects no event.
type CopyBounds struct {
	// MaxErasedTime is the latest _time of an erased row.
	MaxErasedTime int64
	// The ID of an event may be stored without a claim if its _time is at most MaxExpiredTime, or is after MaxCurrentTime and so says
	// nothing of its age. For MaxCurrentTime, math.MaxInt64 selects no event.
	MaxExpiredTime, MaxCurrentTime int64
	// MaxUnhashedTime is the latest _time of a redacted row that may have no [SentHashName]. Only its stored fields can show its retry.
	MaxUnhashedTime int64
	// MinIDTime and MaxIDTime inclusively bound the receipt time of an erased attempt of an event that has an ID and no time. Without
	// HasIDTimes, such an event is not searched.
	MinIDTime, MaxIDTime int64
	HasIDTimes           bool
	// IsRetry means that an earlier attempt of the whole request is stored, so no event is new.
	IsRetry bool
}

// MayHaveExpiredID reports whether the ID of an event with a _time in the inclusive range may be stored without a claim.
func (b CopyBounds) MayHaveExpiredID(minTime, maxTime int64) bool {
	return minTime <= b.MaxExpiredTime || maxTime > b.MaxCurrentTime
}

// CopyQuery asks for a fingerprint which shows that an earlier copy of the event in Row is stored or erased.
type CopyQuery struct {
	FingerprintQuery
	Row int
	// ProvesErasure means that only an erased row leaves the fingerprint.
	ProvesErasure bool
}

// copyQueryBuilder collects the result of [Record.ListCopyQueries].
type copyQueryBuilder struct {
	*Record
	CopyBounds
	tenantCipher hashCipher
	// The hashes are computed at their first use.
	getSentHashes   func() ([]xxh3.Uint128, RowSet)
	getStoredHashes func() []xxh3.Uint128
	queries         []CopyQuery
}

// ListCopyQueries returns the queries for the events of r within bounds.
//
// Invariant: an event is compared only as it was sent, by its key or by its time and all fields, except up to bounds.MaxUnhashedTime. An
// event without a key counts only in a retry, or in a request that may be regrouped. In any other, the sender has declared it to be new.
func (r *Record) ListCopyQueries(bounds CopyBounds) []CopyQuery {
	b := copyQueryBuilder{
		Record: r, CopyBounds: bounds, tenantCipher: r.newHashCipher(r.RedactionKey),
		getSentHashes: sync.OnceValues(r.hashSentRows), getStoredHashes: sync.OnceValue(func() []xxh3.Uint128 { return wholeEventScheme.hashRows(&r.Batch) }),
	}
	var keyedRows RowSet
	for _, event := range r.describeKeyedEvents() {
		if event.row == droppedRow {
			continue
		}
		if keyedRows.Add(event.row); event.unixNanos != r.ReceiptTime {
			b.addTimedEvent(event)
		} else if bounds.HasIDTimes && bounds.MinIDTime <= bounds.MaxErasedTime {
			b.addIdentity(event.row, newEventIdentity(event.scheme.computeCode()|untimedFlag, event.hash, 0), bounds.MinIDTime, bounds.MaxIDTime, true)
			b.addKey(event, bounds.MinIDTime, bounds.MaxIDTime)
		}
	}
	if r.mayBeRegrouped() || bounds.IsRetry {
		for row, unixNanos := range r.Batch.Times {
			if unixNanos != r.ReceiptTime && !keyedRows.Contains(row) && unixNanos <= bounds.MaxErasedTime {
				b.addRowContent(row, unixNanos)
			}
		}
	}
	return b.queries
}

func (b *copyQueryBuilder) addTimedEvent(event keyedEvent) {
	mayHaveCopy := func(unixNanos int64) bool {
		return unixNanos <= b.MaxErasedTime || event.scheme.isID() && b.MayHaveExpiredID(unixNanos, unixNanos)
	}
	if mayHaveCopy(event.keyTime) {
		b.addKey(event, event.keyTime, event.keyTime)
	}
	for _, unixNanos := range slices.Compact([]int64{event.unixNanos, event.keyTime}) {
		// A content key has no such query: a stored row can have that fingerprint too, and another request an equal event.
		if event.scheme != wholeEventScheme && mayHaveCopy(unixNanos) {
			b.addIdentity(event.row, newEventIdentity(event.scheme.computeCode(), event.hash, unixNanos), unixNanos, unixNanos, false)
		}
		switch {
		case unixNanos > b.MaxErasedTime:
		case event.scheme == wholeEventScheme:
			b.addContent(event.row, event.hash, unixNanos)
		case !event.isAltered:
			b.addRowContent(event.row, unixNanos)
		case b.isEncrypted(): // The stored fields prove nothing, since a row whose ID is redacted can equal that of another ID.
			sentHashes, _ := b.getSentHashes()
			b.addContent(event.row, sentHashes[event.row], unixNanos)
		}
	}
}

func (b *copyQueryBuilder) addIdentity(row int, identity eventIdentity, minTime, maxTime int64, provesErasure bool) {
	b.queries = append(b.queries, CopyQuery{FingerprintQuery{identity.computeFingerprintID(), minTime, maxTime}, row, provesErasure})
}

// addKey asks for the fingerprint that the key of event leaves if a rule alters its fields.
func (b *copyQueryBuilder) addKey(event keyedEvent, minTime, maxTime int64) {
	identities := b.listKeyIdentities(event, b.tenantCipher)
	for _, identity := range slices.Compact(identities[:]) {
		b.addIdentity(event.row, identity, minTime, maxTime, false)
	}
}

func (b *copyQueryBuilder) addErasedFingerprint(row int, fingerprint Fingerprint) {
	b.queries = append(b.queries, CopyQuery{FingerprintQuery{fingerprint.ID, fingerprint.AnchorTime, fingerprint.AnchorTime}, row, true})
}

// addContent asks for an erased row that was sent with the fields of sentHash, whether or not a rule has changed it.
func (b *copyQueryBuilder) addContent(row int, sentHash xxh3.Uint128, unixNanos int64) {
	if b.addErasedFingerprint(row, newErasedContentFingerprint(sentHash, unixNanos)); b.tenantCipher.hasKey() {
		b.addErasedFingerprint(row, newErasedSentHashFingerprint(b.tenantCipher.encryptHash(sentHash, unixNanos).Lo, unixNanos))
	}
}

func (b *copyQueryBuilder) addRowContent(row int, unixNanos int64) {
	sentHashes, changedRows := b.getSentHashes()
	if b.addContent(row, sentHashes[row], unixNanos); changedRows.Contains(row) && unixNanos <= b.MaxUnhashedTime {
		b.addErasedFingerprint(row, newErasedContentFingerprint(b.getStoredHashes()[row], unixNanos))
	}
}
