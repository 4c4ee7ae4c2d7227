package batch

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
)

const (
	// ContentKeyField is the [Header.EventIDField] of a record whose events are identified by their contents. No field has this name.
	ContentKeyField = TimeName
	// recordUIDField is OpenTelemetry's ID of a log record. Elasticsearch's _id is no such ID: it recurs in each version of a document.
	recordUIDField = "log.record.uid"
	// anchorTimeCount is the number of earliest fractional times that a regrouped retry must share with the first attempt.
	anchorTimeCount = 3
)

// FindRecordUIDRows returns the rows that have a log.record.uid.
func (b *Batch) FindRecordUIDRows() RowSet { return b.findEventIDRows(recordUIDField) }

// findAnchorRow returns the first row at the last of the anchorTimeCount earliest times that have a fraction of a second, or -1
// if there are fewer.
func (b *Batch) findAnchorRow(excludedRows RowSet) int {
	rows := make([]int, 0, anchorTimeCount+1)
	for row, unixNanos := range b.Times {
		if unixNanos%int64(time.Second) == 0 || excludedRows.Contains(row) {
			continue
		}
		index, isFound := slices.BinarySearchFunc(rows, unixNanos, func(row int, target int64) int { return cmp.Compare(b.Times[row], target) })
		if !isFound && index < anchorTimeCount {
			rows = slices.Insert(rows, index, row)[:min(len(rows)+1, anchorTimeCount)]
		}
	}
	if len(rows) < anchorTimeCount {
		return -1
	}
	return rows[anchorTimeCount-1]
}

// findContentKeyRows returns the rows outside excludedRows that have a content key: those in uidRows, or all if there is an anchorRow.
func (b *Batch) findContentKeyRows(excludedRows RowSet) (keyRows, uidRows RowSet, anchorRow int) {
	uidRows, anchorRow = b.FindRecordUIDRows(), b.findAnchorRow(excludedRows)
	for row := range b.RowCount {
		if !excludedRows.Contains(row) && (anchorRow >= 0 || uidRows.Contains(row)) {
			keyRows.Add(row)
		}
	}
	return keyRows, uidRows, anchorRow
}

// CountContentKeys returns the number of keys of a record with [ContentKeyField] whose [Header.UntimedRows] is excludedRows.
// It does not count the rows that have an ID in eventIDField. anchoredCount of the keys include the record's earliest events.
func (b *Batch) CountContentKeys(identity Identity, excludedRows RowSet, eventIDField string) (keyCount, anchoredCount int) {
	keyRows := excludedRows.Invert(b.RowCount)
	unanchoredRows := keyRows
	if identity == IdentityContent {
		keyRows, unanchoredRows, _ = b.findContentKeyRows(excludedRows)
	}
	if idRows := b.findEventIDRows(eventIDField); len(idRows) > 0 {
		keyRows = keyRows.Intersect(idRows.Invert(b.RowCount))
	}
	keyCount = keyRows.CountRows()
	return keyCount, keyCount - keyRows.Intersect(unanchoredRows).CountRows()
}

// appendKeysOfRowsWithoutID appends the keys for [Header.HasContentKeys]. The rows with an ID remain part of the anchor.
func (r *Record) appendKeysOfRowsWithoutID(keys []EventKey) []EventKey {
	contentRecord := Record{Header: r.Header, Batch: r.Batch}
	contentRecord.EventIDField, contentRecord.UntimedRows = ContentKeyField, r.ContentKeyExcludedRows
	idRows := r.Batch.findEventIDRows(r.EventIDField)
	return append(keys, slices.DeleteFunc(contentRecord.AppendEventKeys(nil), func(key EventKey) bool { return idRows.Contains(int(key.Row)) })...)
}

// isInAnchor reports whether row is anchorRow or an earlier event outside excludedRows.
func (b *Batch) isInAnchor(row, anchorRow int, excludedRows RowSet) bool {
	return row == anchorRow || b.Times[row] < b.Times[anchorRow] && !excludedRows.Contains(row)
}

// hashAnchor returns the sum of the hashes of anchorRow and of all earlier events. A client that adds later events to a failed
// batch keeps it, and independent senders do not share it.
func (r *Record) hashAnchor(anchorRow int, rowHashes []xxh3.Uint128) (sum xxh3.Uint128) {
	var input []byte
	for row := range r.Batch.Times {
		if r.Batch.isInAnchor(row, anchorRow, r.UntimedRows) {
			input = appendHash(r.appendTime(input[:0], row), rowHashes[row])
			addHash(&sum, xxh3.Hash128(input))
		}
	}
	return sum
}

// appendContentKeys numbers the equal rows of a record, so that they have different keys.
func (r *Record) appendContentKeys(keys []EventKey, scope []byte) []EventKey {
	keyRows, uidRows, anchorRow := r.Batch.findContentKeyRows(r.UntimedRows)
	rowHashes := r.Batch.hashRows(func(string) bool { return true })
	var anchor, input []byte
	if anchorRow >= 0 {
		anchor = appendHash(nil, r.hashAnchor(anchorRow, rowHashes))
	}
	type content struct {
		hash      xxh3.Uint128
		unixNanos int64
	}
	occurrenceCounts := make(map[content]uint32, keyRows.CountRows())
	for row, rowHash := range rowHashes {
		if !keyRows.Contains(row) {
			continue
		}
		rowContent := content{hash: rowHash}
		rowContent.unixNanos, _ = r.getKeyTime(row)
		input = appendHash(r.appendTime(append(input[:0], scope...), row), rowHash)
		input = binary.LittleEndian.AppendUint32(input, occurrenceCounts[rowContent])
		if occurrenceCounts[rowContent]++; !uidRows.Contains(row) {
			input = append(input, anchor...)
		}
		hash := sha256.Sum256(input)
		keys = append(keys, EventKey{Row: uint32(row), Key: RequestID(hash[:])})
	}
	return keys
}

// hashRows returns for each row the sum of the hashes of its included fields, which does not depend on the order of the columns.
// A tenant who constructs a collision can suppress only events of its own.
func (b *Batch) hashRows(includesName func(name string) bool) []xxh3.Uint128 {
	rowHashes := make([]xxh3.Uint128, b.RowCount)
	var input []byte
	var entryHashes []xxh3.Uint128
	for i := range b.Columns {
		column := &b.Columns[i]
		if !includesName(column.Name) {
			continue
		}
		input = appendHash(input[:0], xxh3.HashString128(column.Name))
		nameBytes := len(input)
		hashValue := func(index int) xxh3.Uint128 {
			input = appendCanonicalValue(input[:nameBytes], column, index)
			return xxh3.Hash128(input)
		}
		if column.Kind.HasDictionary() {
			entryHashes = resize(entryHashes, column.Dictionary.Len())
			clear(entryHashes)
		}
		for index, row := range column.Rows {
			var hash xxh3.Uint128
			if !column.Kind.HasDictionary() {
				hash = hashValue(index)
			} else if hash = entryHashes[column.Codes[index]]; hash == (xxh3.Uint128{}) {
				hash = hashValue(index)
				entryHashes[column.Codes[index]] = hash
			}
			addHash(&rowHashes[row], hash)
		}
	}
	return rowHashes
}

func addHash(sum *xxh3.Uint128, hash xxh3.Uint128) {
	sum.Hi += hash.Hi
	sum.Lo += hash.Lo
}

func appendHash(dst []byte, hash xxh3.Uint128) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(dst, hash.Lo), hash.Hi)
}
