package protocol

import "github.com/zorvane/zorvane/internal/storage/batch"

// ContentKeyMode selects the events that [batch.ContentKeyField] may identify in a regrouped retry.
type ContentKeyMode uint8

// The modes. Only a created document has a content key without a time of its own.
const (
	ContentKeysNone ContentKeyMode = iota
	// ContentKeysWithUID selects the events that have a log.record.uid.
	ContentKeysWithUID
	// ContentKeysAll also selects those that the earliest events of their request identify.
	ContentKeysAll
	// ContentKeysOfSpans selects the spans that have both of their IDs.
	ContentKeysOfSpans
	// ContentKeysOfCreatedDocuments selects [Result.CreatedRows].
	ContentKeysOfCreatedDocuments
)

// ContentKeys describes the content keys of a request.
type ContentKeys struct {
	Count int
	// AnchoredCount of the keys include the earliest events of the request.
	AnchoredCount int
	Identity      batch.Identity
	// ExcludedRows is the [batch.Header.UntimedRows] of a record that has the keys.
	ExcludedRows batch.RowSet
}

// SelectContentKeys returns the content keys of the events that have no ID in eventIDField.
func (r *Result) SelectContentKeys(eventIDField string) (keys ContentKeys) {
	rowCount := r.Batch.RowCount
	var keyRows batch.RowSet
	switch r.ContentKeys {
	case ContentKeysNone:
		return ContentKeys{}
	case ContentKeysWithUID:
		keyRows = r.Batch.FindRecordUIDRows().Intersect(r.UntimedRows.Invert(rowCount))
	case ContentKeysAll:
		keyRows = r.UntimedRows.Invert(rowCount)
	case ContentKeysOfSpans:
		keys.Identity, keyRows = batch.IdentitySpan, r.Batch.FindSpanRows().Intersect(r.UntimedRows.Invert(rowCount))
	case ContentKeysOfCreatedDocuments:
		keys.Identity, keyRows = batch.IdentityDocument, r.Batch.FindDocumentRows().Intersect(r.CreatedRows)
	}
	if len(keyRows) == 0 {
		return ContentKeys{}
	}
	keys.ExcludedRows = keyRows.Invert(rowCount)
	keys.Count, keys.AnchoredCount = r.Batch.CountContentKeys(keys.Identity, keys.ExcludedRows, eventIDField)
	return keys
}
