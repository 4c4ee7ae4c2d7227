package batch

import (
	"bytes"
	"crypto/sha256"
	"slices"
)

// identityTag is the member that holds a record's [Identity].
const identityTag MemberTag = 6

// Identity selects what the content keys of a record are made of. docs/formats/claim.md specifies the keys.
type Identity uint8

// The values are stored.
const (
	// IdentityContent is the time and all fields of an event.
	IdentityContent Identity = 0
	// IdentityDocument is the _index and _id of an Elasticsearch document.
	IdentityDocument Identity = 2
	// IdentitySpan is the two IDs of a span with its start, duration, kind and service. A client and a server can report spans with
	// equal IDs, and a tracer can report a span before and after it ends.
	IdentitySpan Identity = 3
)

const traceIDField, spanIDField = "trace_id", "span_id"

var identityFields = map[Identity][]string{
	IdentityDocument: {elasticsearchIndexField, elasticsearchIDField},
	IdentitySpan:     {traceIDField, spanIDField, "duration_ms", "kind", "service"},
}

// SetIdentity may be called once. An identity other than IdentityContent needs cluster version 3.
func (h *Header) SetIdentity(identity Identity) {
	if identity != IdentityContent {
		h.Members = h.Members.AppendUint(identityTag, uint64(identity))
	}
}

// GetIdentity returns the argument of SetIdentity, or IdentityContent.
func (h *Header) GetIdentity() Identity { return Identity(h.Members.GetUint(identityTag)) }

// FindDocumentRows returns the rows that have an _id.
func (b *Batch) FindDocumentRows() RowSet { return b.findEventIDRows(elasticsearchIDField) }

// FindSpanRows returns the rows that have a valid trace_id and span_id.
func (b *Batch) FindSpanRows() RowSet {
	return b.findValidIDRows(traceIDField).Intersect(b.findValidIDRows(spanIDField))
}

// findValidIDRows omits the IDs that have only zeros, which OpenTelemetry defines as invalid.
func (b *Batch) findValidIDRows(field string) (idRows RowSet) {
	for column, index := range b.iterateEventIDs(field) {
		if column.Kind == KindString && len(bytes.TrimLeft(column.Dictionary.Value(column.Codes[index]), "0")) > 0 {
			idRows.Add(int(column.Rows[index]))
		}
	}
	return idRows
}

// appendIdentityKeys appends a key for each row outside r.UntimedRows, unless identity is unknown.
func (r *Record) appendIdentityKeys(keys []EventKey, scope []byte, identity Identity) []EventKey {
	fields, isKnown := identityFields[identity]
	if !isKnown {
		return keys
	}
	prefix := append(append(make([]byte, 0, 64), scope...), byte(identity)) // In any other key, 0 or 1 follows the scope.
	for row, rowHash := range r.Batch.hashRows(func(name string) bool { return slices.Contains(fields, name) }) {
		if r.UntimedRows.Contains(row) {
			continue
		}
		input := appendHash(prefix, rowHash)
		if identity == IdentitySpan {
			input = r.appendTime(input, row)
		}
		hash := sha256.Sum256(input)
		keys = append(keys, EventKey{Row: uint32(row), Key: RequestID(hash[:])})
	}
	return keys
}
