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
	// anchorRowCount is the number of earliest events that a regrouped retry must share with the first attempt.
	anchorRowCount = 3
)

// findProtocolIDRows returns the rows with an ID as OpenTelemetry or Elasticsearch define it. An _id without an _index is
// usually that of a document which the event is about.
func (b *Batch) findProtocolIDRows() (idRows RowSet) {
	var indexRows RowSet
	for column, index := range b.iterateEventIDs(elasticsearchIndexField) {
		indexRows.Add(int(column.Rows[index]))
	}
	for column, index := range b.iterateEventIDs(elasticsearchIDField) {
		if row := int(column.Rows[index]); indexRows.Contains(row) {
			idRows.Add(row)
		}
	}
	for column, index := range b.iterateEventIDs("log.record.uid") {
		idRows.Add(int(column.Rows[index]))
	}
	return idRows
}

// findAnchorRows returns the first row of each of the anchorRowCount earliest times that have a fraction of a second, or nil if
// there are fewer. A client that adds later events to a failed batch keeps these rows, and independent senders do not share them.
func (b *Batch) findAnchorRows(untimedRows RowSet) []int {
	rows := make([]int, 0, anchorRowCount+1)
	for row, unixNanos := range b.Times {
		if unixNanos%int64(time.Second) == 0 || untimedRows.Contains(row) {
			continue
		}
		index, isFound := slices.BinarySearchFunc(rows, unixNanos, func(row int, target int64) int { return cmp.Compare(b.Times[row], target) })
		if !isFound && index < anchorRowCount {
			rows = slices.Insert(rows, index, row)[:min(len(rows)+1, anchorRowCount)]
		}
	}
	if len(rows) < anchorRowCount {
		return nil
	}
	return rows
}

// findContentKeyRows returns the rows that have a content key: those in idRows, which have an ID, and all
// timed rows if there are anchorRows.
func (b *Batch) findContentKeyRows(untimedRows RowSet) (keyRows, idRows RowSet, anchorRows []int) {
	idRows, anchorRows = b.findProtocolIDRows(), b.findAnchorRows(untimedRows)
	for row := range b.RowCount {
		if idRows.Contains(row) || anchorRows != nil && !untimedRows.Contains(row) {
			keyRows.Add(row)
		}
	}
	return keyRows, idRows, anchorRows
}

// HasProtocolIDs reports whether some event has a field that its protocol defines as its ID.
func (b *Batch) HasProtocolIDs() bool { return len(b.findProtocolIDRows()) > 0 }

// CountContentKeys returns the number of keys of a record with [ContentKeyField] and the given [Header.UntimedRows].
func (b *Batch) CountContentKeys(untimedRows RowSet) int {
	keyRows, _, _ := b.findContentKeyRows(untimedRows)
	return keyRows.CountRows()
}

// appendContentKeys numbers the equal rows of a record, so that they have different keys.
func (r *Record) appendContentKeys(keys []EventKey, scope []byte) []EventKey {
	keyRows, idRows, anchorRows := r.Batch.findContentKeyRows(r.UntimedRows)
	rowHashes := r.Batch.hashRows(func(string) bool { return true })
	var anchor, input []byte
	for _, row := range anchorRows {
		anchor = appendHash(r.appendTime(anchor, row), rowHashes[row])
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
		if !r.UntimedRows.Contains(row) {
			rowContent.unixNanos = r.Batch.Times[row]
		}
		input = appendHash(r.appendTime(append(input[:0], scope...), row), rowHash)
		input = binary.LittleEndian.AppendUint32(input, occurrenceCounts[rowContent])
		if occurrenceCounts[rowContent]++; !idRows.Contains(row) {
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
			rowHashes[row].Hi += hash.Hi
			rowHashes[row].Lo += hash.Lo
		}
	}
	return rowHashes
}

func appendHash(dst []byte, hash xxh3.Uint128) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(dst, hash.Lo), hash.Hi)
}
