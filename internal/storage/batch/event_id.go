package batch

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"math"
	"slices"
	"strings"

	"github.com/tidwall/gjson"
	"github.com/zeebo/xxh3"
)

// An Elasticsearch ID is unique only within its index.
const elasticsearchIDField, elasticsearchIndexField = "_id", "_index"

// EventKey identifies one event for deduplication. Keys and request IDs share the claim log.
type EventKey struct {
	Row uint32
	Key RequestID
}

// KeyTime is the time that an event would have alone in its request, if the other events gave it a different one.
type KeyTime struct {
	Row       int
	UnixNanos int64
}

// iterateEventIDs yields the column and the value index of each value of field that can identify an event.
func (b *Batch) iterateEventIDs(field string) iter.Seq2[*Column, int] {
	return func(yield func(*Column, int) bool) {
		for i := 0; field != "" && i < len(b.Columns); i++ {
			column := &b.Columns[i]
			if column.Name != field {
				continue
			}
			for index := range column.Rows {
				if isEventID(column, index) && !yield(column, index) {
					return
				}
			}
		}
	}
}

// isEventID reports whether a value is, or contains, a number or a string that is not blank. Loggers write the others for "none".
func isEventID(column *Column, index int) bool {
	switch column.Kind {
	case KindString:
		return len(bytes.TrimSpace(column.Dictionary.Value(column.Codes[index]))) > 0
	case KindArray:
		return containsEventID(gjson.ParseBytes(column.Dictionary.Value(column.Codes[index])))
	default:
		return column.Kind != KindBool
	}
}

func containsEventID(value gjson.Result) bool {
	if value.Type != gjson.JSON {
		return value.Type == gjson.Number || strings.TrimSpace(value.Str) != ""
	}
	for _, element := range value.ForEach {
		if containsEventID(element) {
			return true
		}
	}
	return false
}

func (b *Batch) findEventIDRows(field string) (idRows RowSet) {
	for column, index := range b.iterateEventIDs(field) {
		idRows.Add(int(column.Rows[index]))
	}
	return idRows
}

// CountEventIDs returns the number of rows that have an ID in field, which is 0 if field is empty.
func (b *Batch) CountEventIDs(field string) (count int) {
	for range b.iterateEventIDs(field) {
		count++
	}
	return count
}

// AppendEventKeys appends the key of each row that has one, in no particular order. The key is specified in
// docs/formats/claim.md. Its hash is cryptographic, so that no tenant can construct the key of another's event.
func (r *Record) AppendEventKeys(keys []EventKey) []EventKey {
	if original, _, isPresent := r.readOriginalKeys(keys); isPresent {
		return original
	}
	scopeInput := append(r.Table.AppendIdentity(binary.LittleEndian.AppendUint64(nil, r.Tenant.Incarnation)), byte(len(r.Tenant.ID)))
	scope := sha256.Sum256(append(append(scopeInput, r.Tenant.ID...), r.EventIDField...))
	const scopeBytes = 16
	var indexHashes []xxh3.Uint128
	switch r.EventIDField {
	case ContentKeyField:
		if identity := r.GetIdentity(); identity != IdentityContent {
			return r.appendIdentityKeys(keys, scope[:scopeBytes], identity)
		}
		return r.appendContentKeys(keys, scope[:scopeBytes])
	case elasticsearchIDField:
		indexHashes = r.Batch.hashRows(func(name string) bool { return name == elasticsearchIndexField })
	}
	if r.HasContentKeys {
		keys = r.appendKeysOfRowsWithoutID(keys)
	}
	input := append(make([]byte, 0, 128), scope[:scopeBytes]...)
	for column, index := range r.Batch.iterateEventIDs(r.EventIDField) {
		row := column.Rows[index]
		if input = r.appendTime(input[:scopeBytes], int(row)); indexHashes != nil {
			input = appendHash(input, indexHashes[row])
		}
		input = appendCanonicalValue(input, column, index)
		hash := sha256.Sum256(input)
		keys = append(keys, EventKey{Row: row, Key: RequestID(hash[:])})
	}
	return keys
}

// getKeyTime returns the time in the key of row, which no regrouping changes.
func (r *Record) getKeyTime(row int) (unixNanos int64, hasTime bool) {
	if index, isFound := slices.BinarySearchFunc(r.KeyTimes, row, func(t KeyTime, row int) int { return cmp.Compare(t.Row, row) }); isFound {
		return r.KeyTimes[index].UnixNanos, true
	}
	return r.Batch.Times[row], !r.UntimedRows.Contains(row)
}

// appendTime appends the part of a key that stands for the time of row.
func (r *Record) appendTime(dst []byte, row int) []byte {
	unixNanos, hasTime := r.getKeyTime(row)
	if !hasTime {
		return append(dst, 0)
	}
	return binary.LittleEndian.AppendUint64(append(dst, 1), uint64(unixNanos))
}

// appendCanonicalValue gives 7 and 7.0 the same form, since a serializer can turn one into the other.
func appendCanonicalValue(dst []byte, column *Column, index int) []byte {
	switch column.Kind {
	case KindBool, KindInt:
		return binary.LittleEndian.AppendUint64(append(dst, byte(column.Kind)), uint64(column.Ints[index]))
	case KindFloat:
		value := column.Floats[index]
		if value == math.Trunc(value) && math.Abs(value) < 1<<63 {
			return binary.LittleEndian.AppendUint64(append(dst, byte(KindInt)), uint64(int64(value)))
		}
		return binary.LittleEndian.AppendUint64(append(dst, byte(KindFloat)), math.Float64bits(value))
	default:
		return append(append(dst, byte(column.Kind)), column.Dictionary.Value(column.Codes[index])...)
	}
}
