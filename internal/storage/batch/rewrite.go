package batch

import (
	"iter"
	"slices"

	"github.com/zeebo/xxh3"
)

// originalKeysTag is the member with the event keys that the rows had before the gateway dropped or redacted some.
const originalKeysTag MemberTag = 9

// ReplaceRows replaces the batch of r by the rows of edited that are not in dropped. edited has the rows of r.Batch, with any values.
//
// Invariant: each event keeps the key that it has in the request as it was sent. So distinct events stay distinct however they are
// redacted, and a regrouped retry has the same keys under any rules. With r.RedactionKey, each changed row also keeps the hash of its
// fields as they were sent, and each hash of a removed value is encrypted.
func (r *Record) ReplaceRows(edited *Batch, dropped RowSet) {
	newRows, keptCount := make([]int, r.Batch.RowCount), 0
	for row := range newRows {
		if newRows[row] = keptCount; !dropped.Contains(row) {
			keptCount++
		}
	}
	memberCipher := r.newHashCipher(r.RedactionKey)
	if r.EventIDField != "" {
		var keys, events []byte
		altered := r.findAlteredIdentities(edited, dropped)
		for _, key := range r.AppendEventKeys(nil) {
			if row := int(key.Row); !dropped.Contains(row) {
				if altered.Contains(row) {
					key.Key = memberCipher.encryptID(key.Key)
				}
				keys = append(appendFlag(appendCount(keys, newRows[row]), altered.Contains(row)), key.Key[:]...)
			}
		}
		if len(altered) > 0 {
			for _, event := range r.describeKeyedEvents() {
				if event.isAltered = altered.Contains(event.row); !dropped.Contains(event.row) {
					event.row = newRows[event.row]
				} else if event.row = droppedRow; !event.isInAnchor {
					continue
				}
				if event.hasRemovedValue() {
					event.hash = memberCipher.encryptHash(event.hash, r.computeEventTweak(len(events)))
				}
				events = appendOriginalEvent(events, event)
			}
			r.Members = r.Members.Append(originalEventsTag, events)
		}
		r.Members = r.Members.Append(originalKeysTag, keys)
	}
	if memberCipher.hasKey() {
		var hashes []byte
		for row, hash := range r.iterateChangedRows(edited, wholeEventScheme) {
			if !dropped.Contains(row) && (r.EventIDField != "" || r.Batch.Times[row] != r.ReceiptTime) { // Nothing identifies any other event.
				hashes = appendSentHash(hashes, sentHash{newRows[row], memberCipher.encryptHash(hash, r.Batch.Times[row])})
			}
		}
		encryptedID := memberCipher.encryptID(r.RequestID)
		r.Members = r.Members.Append(encryptedRequestIDTag, encryptedID[:]).Append(sentHashesTag, hashes)
	}
	if r.Batch = *edited; keptCount == len(newRows) {
		return
	}
	renumber := func(rows RowSet) (kept RowSet) {
		for row, newRow := range newRows {
			if rows.Contains(row) && !dropped.Contains(row) {
				kept.Add(newRow)
			}
		}
		return kept
	}
	r.Batch, r.UntimedRows, r.ContentKeyExcludedRows = *edited.CopyWithoutRows(dropped), renumber(r.UntimedRows), renumber(r.ContentKeyExcludedRows)
	r.KeyTimes = slices.DeleteFunc(slices.Clone(r.KeyTimes), func(keyTime KeyTime) bool { return dropped.Contains(keyTime.Row) })
	for index := range r.KeyTimes {
		r.KeyTimes[index].Row = newRows[r.KeyTimes[index].Row]
	}
}

// iterateChangedRows yields each row in which a field of scheme differs in edited, with the hash of those fields in r.
func (r *Record) iterateChangedRows(edited *Batch, scheme keyScheme) iter.Seq2[int, xxh3.Uint128] {
	return func(yield func(int, xxh3.Uint128) bool) {
		if edited == &r.Batch {
			return
		}
		after := scheme.hashRows(edited)
		for row, before := range scheme.hashRows(&r.Batch) {
			if before != after[row] && !yield(row, before) {
				return
			}
		}
	}
}

// findAlteredIdentities returns the rows whose stored form no longer shows everything that their keys are made of. An equal stored row
// then proves no duplicate, so the file gets a fingerprint of each such key.
func (r *Record) findAlteredIdentities(edited *Batch, dropped RowSet) (altered RowSet) {
	keyed := r.findKeyedRows()
	findChangedRows := func(scheme keyScheme) (changed RowSet) {
		for row := range r.iterateChangedRows(edited, scheme) {
			changed.Add(row)
		}
		return changed
	}
	if r.EventIDField != ContentKeyField {
		altered = findChangedRows(keyed.idScheme)
	}
	if len(keyed.contentRows) == 0 {
		return altered
	}
	changed, excludedRows, isAnchorChanged := findChangedRows(keyed.contentScheme), r.getContentKeyExcludedRows(), false
	if anchorRow := r.Batch.findAnchorRow(excludedRows); anchorRow >= 0 && keyed.contentScheme == wholeEventScheme {
		for row := range r.Batch.RowCount {
			isAnchorChanged = isAnchorChanged || (changed.Contains(row) || dropped.Contains(row)) && r.Batch.isInAnchor(row, anchorRow, excludedRows)
		}
	}
	uidRows := r.Batch.FindRecordUIDRows()
	for row := range r.Batch.RowCount {
		if !keyed.idRows.Contains(row) && (changed.Contains(row) || isAnchorChanged && !uidRows.Contains(row)) {
			altered.Add(row)
		}
	}
	return altered
}

// readOriginalKeys appends the keys that [Record.ReplaceRows] has stored, if it was called. unaltered has the rows that show their keys.
func (r *Record) readOriginalKeys(keys []EventKey) (_ []EventKey, unaltered RowSet, isPresent bool) {
	encoded, isPresent := r.Members.Get(originalKeysTag)
	memberCipher := r.getMemberCipher()
	for input := (reader{data: encoded}); input.remaining() > 0; {
		row, isAltered, key := input.readCount(maxBodyBytes), input.readCount(1) == 1, input.readBytes(len(RequestID{}))
		if input.hasFailed {
			break
		}
		if keys = append(keys, EventKey{Row: uint32(row), Key: RequestID(key)}); isAltered {
			keys[len(keys)-1].Key = memberCipher.decryptID(RequestID(key))
		} else {
			unaltered.Add(row)
		}
	}
	return keys, unaltered, isPresent
}

// TextColumnBuilder builds a column of strings or arrays, one row after another.
type TextColumnBuilder struct {
	Column
	codes map[string]uint32
}

// NewTextColumnBuilder returns the builder of an empty column.
func NewTextColumnBuilder(name string, kind Kind) *TextColumnBuilder {
	return &TextColumnBuilder{Column: Column{Name: name, Kind: kind, Dictionary: Dictionary{Offsets: []uint32{0}}}, codes: map[string]uint32{}}
}

// AddValue sets row, which follows all earlier ones, to text. That is valid UTF-8, and must not change while b is in use.
func (b *TextColumnBuilder) AddValue(row uint32, text string) {
	code, exists := b.codes[text]
	if !exists {
		code, b.Dictionary.Data = uint32(len(b.codes)), append(b.Dictionary.Data, text...)
		b.codes[text], b.Dictionary.Offsets = code, append(b.Dictionary.Offsets, uint32(len(b.Dictionary.Data)))
	}
	b.Rows, b.Codes = append(b.Rows, row), append(b.Codes, code)
}
