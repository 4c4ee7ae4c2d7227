package batch

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"
)

// The members are specified in docs/formats/queue-record.md.
const (
	// originalEventsTag has the keyed events of a record as they were sent, if a rule has altered the fields of a key.
	originalEventsTag MemberTag = 11
	// keyFingerprintsTag has the result of [Record.ListKeyFingerprints] in a record that no longer has its event keys.
	keyFingerprintsTag MemberTag = 12
)

// droppedRow is the row of an event that a rule has dropped.
const droppedRow = -1

// keyedEvent is an event with a key, as it was sent.
type keyedEvent struct {
	row    int
	key    RequestID
	scheme keyScheme
	// hash is the field hash of the fields of scheme.
	hash               xxh3.Uint128
	unixNanos, keyTime int64
	// needsAnchor is set if key includes the record's anchor, which consists of the events with isInAnchor.
	needsAnchor, isInAnchor bool
	// isAltered means that the stored rows do not show everything that key is made of.
	isAltered bool
}

// hasRemovedValue reports whether e.hash can depend on a value that no row of the record has.
func (e keyedEvent) hasRemovedValue() bool { return e.isAltered || e.row == droppedRow }

// computeEventTweak returns the tweak of the hash of the event that starts at offset in the member with originalEventsTag.
func (h *Header) computeEventTweak(offset int) int64 { return h.ReceiptTime + int64(offset) }

// describeKeyedEvents returns the events of r that have keys, in the order of their request. It includes those of the anchor that a rule
// has dropped, without their keys.
func (r *Record) describeKeyedEvents() (events []keyedEvent) {
	if r.EventIDField == "" {
		return nil
	}
	keyed := r.findKeyedRows()
	if encoded, isPresent := r.Members.Get(originalEventsTag); isPresent {
		events = r.readOriginalEvents(encoded, &keyed)
	} else {
		events = r.describeRows(&keyed)
	}
	keys := make([]RequestID, r.Batch.RowCount)
	for _, key := range r.AppendEventKeys(nil) {
		keys[key.Row] = key.Key
	}
	for index := range events {
		if event := &events[index]; event.row != droppedRow {
			event.key, event.unixNanos = keys[event.row], r.Batch.Times[event.row]
			event.keyTime, _ = r.getKeyTime(event.row)
		}
	}
	return events
}

// describeRows omits the keys and the times.
func (r *Record) describeRows(keyed *keyedRows) (events []keyedEvent) {
	hashesByScheme, excludedRows := map[keyScheme][]xxh3.Uint128{}, r.getContentKeyExcludedRows()
	uidRows, anchorRow := r.Batch.FindRecordUIDRows(), r.Batch.findAnchorRow(excludedRows)
	for row := range r.Batch.RowCount {
		scheme, hasKey := keyed.getScheme(row)
		if !hasKey {
			continue
		}
		if hashesByScheme[scheme] == nil {
			hashesByScheme[scheme] = scheme.hashRows(&r.Batch)
		}
		events = append(events, keyedEvent{
			row: row, scheme: scheme, hash: hashesByScheme[scheme][row],
			needsAnchor: scheme == wholeEventScheme && !uidRows.Contains(row), isInAnchor: anchorRow >= 0 && r.Batch.isInAnchor(row, anchorRow, excludedRows),
		})
	}
	return events
}

// The flags of an event in the member with originalEventsTag.
const (
	hasContentKeyFlag = 1 << iota
	needsAnchorFlag
	isInAnchorFlag
	isAlteredFlag
)

func appendOriginalEvent(dst []byte, event keyedEvent) []byte {
	flags := 0
	for index, isSet := range [...]bool{event.scheme.field == ContentKeyField, event.needsAnchor, event.isInAnchor, event.isAltered} {
		if isSet {
			flags |= 1 << index
		}
	}
	if dst = appendHash(appendCount(appendCount(dst, event.row-droppedRow), flags), event.hash); event.row == droppedRow {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(event.unixNanos)), uint64(event.keyTime))
	}
	return dst
}

// readOriginalEvents omits the keys, and the times of the events that have rows.
func (r *Record) readOriginalEvents(encoded []byte, keyed *keyedRows) (events []keyedEvent) {
	memberCipher := r.getMemberCipher()
	for input := (reader{data: encoded}); input.remaining() > 0; {
		tweak := r.computeEventTweak(input.offset)
		row, flags, hash := input.readCount(r.Batch.RowCount)+droppedRow, input.readCount(2*isAlteredFlag-1), input.readBytes(len(RequestID{}))
		event := keyedEvent{row: row, scheme: keyed.idScheme, needsAnchor: flags&needsAnchorFlag != 0, isInAnchor: flags&isInAnchorFlag != 0, isAltered: flags&isAlteredFlag != 0}
		if row == droppedRow {
			event.unixNanos, event.keyTime = int64(input.readUvarint()), int64(input.readUvarint())
		}
		if input.hasFailed {
			break
		}
		if flags&hasContentKeyFlag != 0 {
			event.scheme = keyed.contentScheme
		}
		if event.hash = convertToHash(RequestID(hash)); event.hasRemovedValue() {
			event.hash = memberCipher.decryptHash(event.hash, tweak)
		}
		events = append(events, event)
	}
	return events
}

// computeKeyIdentity returns the identity that stands for the key of event itself, after encryption with keyCipher. No row has it.
func (r *Record) computeKeyIdentity(event keyedEvent, keyCipher hashCipher) eventIdentity {
	code := int64(eventKeyCode)
	if event.unixNanos == r.ReceiptTime {
		code |= untimedFlag
	}
	return newEventIdentity(code, convertToHash(keyCipher.encryptID(event.key)), event.keyTime)
}

// listKeyIdentities returns the identities under which an earlier attempt can have stored the key of event: without a [RedactionKey], and
// with that of tenantCipher. They are equal if it has none.
func (r *Record) listKeyIdentities(event keyedEvent, tenantCipher hashCipher) [2]eventIdentity {
	return [2]eventIdentity{r.computeKeyIdentity(event, hashCipher{}), r.computeKeyIdentity(event, tenantCipher)}
}

// ListKeyFingerprints returns a fingerprint of the key of each event whose row does not show that key, because a rule has altered it.
func (r *Record) ListKeyFingerprints() []Fingerprint { return r.listKeyFingerprints(nil) }

func (r *Record) listKeyFingerprints(omittedRows RowSet) (fingerprints []Fingerprint) {
	encoded, _ := r.Members.Get(keyFingerprintsTag)
	for input := (reader{data: encoded}); input.remaining() > 0; {
		if id, anchorTime := input.readBytes(len(RequestID{})), int64(input.readUvarint()); !input.hasFailed {
			fingerprints = append(fingerprints, Fingerprint{RequestID(id), anchorTime})
		}
	}
	if _, hasAltered := r.Members.Get(originalEventsTag); !hasAltered {
		return fingerprints
	}
	memberCipher := r.getMemberCipher() // Without a key, event.key is still encrypted.
	for _, event := range r.describeKeyedEvents() {
		if event.isAltered && event.row != droppedRow && !omittedRows.Contains(event.row) {
			fingerprints = append(fingerprints, Fingerprint{r.computeKeyIdentity(event, memberCipher).computeFingerprintID(), event.keyTime})
		}
	}
	return fingerprints
}

// EncodeWithoutRows returns the record of the rows that are not in removed. Key columns and fingerprints replace its event keys and
// its hashes, so no later lookup compares its events.
func (r *Record) EncodeWithoutRows(removed RowSet) []byte {
	var encoded []byte
	for _, fingerprint := range r.listKeyFingerprints(removed) {
		encoded = binary.AppendUvarint(append(encoded, fingerprint.ID[:]...), uint64(fingerprint.AnchorTime))
	}
	header := r.Header
	if header.EventIDField, header.Members = "", r.Members.copyWithout(originalKeysTag, originalEventsTag, keyFingerprintsTag, sentHashesTag, mayBeRegroupedTag); encoded != nil {
		header.Members = header.Members.Append(keyFingerprintsTag, encoded)
	}
	return slices.Clone(AppendRecord(nil, header, r.AddKeyColumns().CopyWithoutRows(removed))) // The original has the capacity of the uncompressed batch.
}
