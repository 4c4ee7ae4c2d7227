package protocol

import "github.com/zorvane/zorvane/internal/storage/batch"

// ContentKeyMode selects the events that [batch.ContentKeyField] may identify in a regrouped retry.
type ContentKeyMode uint8

// The modes. An event without a time of its own has no content key in any of them.
const (
	ContentKeysNone ContentKeyMode = iota
	// ContentKeysWithUID selects the events that have a log.record.uid.
	ContentKeysWithUID
	// ContentKeysAll also selects those that the earliest events of their request identify.
	ContentKeysAll
)

// SelectContentKeys returns the number of events with content keys, and the [batch.Header.UntimedRows] of a record that has them.
// An event with an ID in eventIDField has no content key.
func (r *Result) SelectContentKeys(eventIDField string) (keyCount int, excludedRows batch.RowSet) {
	switch r.ContentKeys {
	case ContentKeysNone:
		return 0, nil
	case ContentKeysWithUID:
		uidRows := r.Batch.FindRecordUIDRows()
		if len(uidRows) == 0 {
			return 0, nil
		}
		for row := range r.Batch.RowCount {
			if !uidRows.Contains(row) || r.UntimedRows.Contains(row) {
				excludedRows.Add(row)
			}
		}
	case ContentKeysAll:
		excludedRows = r.UntimedRows
	}
	return r.Batch.CountContentKeys(excludedRows, eventIDField), excludedRows
}
