package plan

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"slices"
)

const (
	cursorVersion            = 2
	abbreviatedCursorVersion = 3
	// rankedStagesOrder encodes the TimeOrder Unordered. A cursor that has the value itself predates tie ranks, which its key lacks.
	rankedStagesOrder = 0x80
	cursorHeaderSize  = 18
	minSortKeySize    = 9
	// maxCursorKeySize is the number of bytes of a sort key that a client carries.
	maxCursorKeySize = 4 << 10
	// RowHashSize is the length of the hash that ends every sort key.
	RowHashSize = 16
	// rowNumberKeySize is the length of the sort key of a RowNumber.
	rowNumberKeySize = 17
	// MaxLateTies is how many new rows may come before a LastRowHash among those that tie with it.
	MaxLateTies = 10_000
)

// Cursor is a position in the total order of a query's rows. The order depends
// only on the rows' content and order columns, so a cursor stays valid across compactions.
type Cursor struct {
	TimeOrder TimeOrder
	// Time and SortKey are those of the last returned row. Time has no meaning without a TimeOrder.
	Time    int64
	SortKey []byte
	// ReturnedCount is how many of the identical rows with SortKey were returned. If the plan HasRowNumberKey, it counts
	// the rows with the same TrimRowNumber(SortKey).
	ReturnedCount int64
	// LastRowHash is set by Compile if the plan HasRowNumberKey. SortKey then precedes all rows that ReturnedCount counts.
	LastRowHash []byte
	// IsAbbreviated reports that SortKey is a prefix and a digest. A plan with such a cursor returns only the row with that key.
	IsAbbreviated bool
}

// Encode returns the text that clients pass back in Request.Cursor.
func (c *Cursor) Encode() string {
	data := binary.BigEndian.AppendUint64([]byte{cursorVersion, cmp.Or(byte(c.TimeOrder), rankedStagesOrder)}, uint64(c.Time))
	if c.IsAbbreviated {
		data[0] = abbreviatedCursorVersion
	}
	data = binary.BigEndian.AppendUint64(data, uint64(c.ReturnedCount))
	return base64.RawURLEncoding.EncodeToString(append(data, c.SortKey...))
}

// decodeCursor returns nil if text is malformed.
func decodeCursor(text string) *Cursor {
	data, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(data) < cursorHeaderSize+minSortKeySize || data[0] != cursorVersion && data[0] != abbreviatedCursorVersion ||
		TimeOrder(data[1]) == Unordered || binary.BigEndian.Uint64(data[10:]) > maxRowCount {
		return nil
	}
	return &Cursor{
		TimeOrder: TimeOrder(data[1] &^ rankedStagesOrder), Time: int64(binary.BigEndian.Uint64(data[2:])), IsAbbreviated: data[0] == abbreviatedCursorVersion,
		ReturnedCount: int64(binary.BigEndian.Uint64(data[10:])), SortKey: data[cursorHeaderSize:],
	}
}

// MatchesCursor reports whether p.Cursor selects the row with the sort key.
func (p *Plan) MatchesCursor(key []byte) bool {
	cursorKey := p.Cursor.SortKey
	if p.Cursor.IsAbbreviated {
		return len(key) > maxCursorKeySize && bytes.HasPrefix(cursorKey, key[:maxCursorKeySize]) && bytes.Equal(abbreviateKey(p.GetCursorKey(key)), cursorKey)
	}
	return bytes.Compare(key, cursorKey) >= 0
}

// GetCursorKey returns the Cursor.SortKey of a row: its sort key, with zeros for a row number.
func (p *Plan) GetCursorKey(key []byte) []byte {
	if !p.HasRowNumberKey() {
		return key
	}
	return slices.Concat(TrimRowNumber(key), make([]byte, rowNumberKeySize), key[len(key)-RowHashSize:])
}

func abbreviateKey(key []byte) []byte {
	digest := sha256.Sum256(key)
	return slices.Concat(key[:maxCursorKeySize], digest[:])
}

// AbbreviateCursor bounds the size of a NextCursor, whose sort key may be as large as an event.
func AbbreviateCursor(text string) string {
	cursor := decodeCursor(text)
	if cursor == nil || len(cursor.SortKey) <= maxCursorKeySize {
		return text
	}
	cursor.IsAbbreviated, cursor.SortKey = true, abbreviateKey(cursor.SortKey)
	return cursor.Encode()
}

// IsAbbreviatedCursor reports whether text needs ExpandCursor before it can continue its query.
func IsAbbreviatedCursor(text string) bool {
	cursor := decodeCursor(text)
	return cursor != nil && cursor.IsAbbreviated
}

// ExpandCursor reverses AbbreviateCursor, given the NextCursor of the query with the abbreviated cursor. That is empty if the row
// no longer exists. The result then precedes all rows with the same prefix, so none is skipped.
func ExpandCursor(abbreviated, nextCursor string) string {
	cursor := decodeCursor(abbreviated)
	if row := decodeCursor(nextCursor); row != nil {
		cursor.SortKey = row.SortKey
	} else {
		cursor.SortKey, cursor.ReturnedCount = append(cursor.SortKey[:maxCursorKeySize], make([]byte, rowNumberKeySize+RowHashSize)...), 0
	}
	cursor.IsAbbreviated = false
	return cursor.Encode()
}

// IsPageable reports whether a result that reaches the LIMIT has a NextCursor.
func (p *Plan) IsPageable() bool {
	return p.TimeOrder != Unordered || p.Stage == 0 && p.Input != nil && p.Shape == Events && p.Limit != NoLimit && p.isSortedByTime
}

// HasRowNumberKey reports whether the position of a row in Input breaks ties. New events shift it, so a cursor cannot rely on it.
func (p *Plan) HasRowNumberKey() bool {
	return len(p.Order) > 0 && p.Order[len(p.Order)-1].Expression.Operation == RowNumber
}

// TrimRowNumber returns the part of a sort key that is from ORDER BY, for a plan that HasRowNumberKey.
func TrimRowNumber(key []byte) []byte { return key[:max(len(key)-rowNumberKeySize-RowHashSize, 0)] }

// applyCursor makes p continue after the encoded position, which already accounts for OFFSET.
func (p *Plan) applyCursor(text string) error {
	cursor := decodeCursor(text)
	if cursor == nil {
		return errors.New("the cursor is malformed, or an earlier release issued it for a subquery, union, join or window")
	}
	if !p.IsPageable() || cursor.TimeOrder != p.TimeOrder {
		return errors.New("the cursor belongs to another query: it needs the same ORDER BY _time, and a LIMIT")
	}
	p.Offset, p.Cursor = 0, cursor
	if key := cursor.SortKey; cursor.IsAbbreviated {
		p.Limit = 1
	} else if p.HasRowNumberKey() {
		cursor.LastRowHash, cursor.SortKey = key[max(len(key)-RowHashSize, 0):], slices.Concat(TrimRowNumber(key), make([]byte, RowHashSize))
	}
	switch {
	case p.TimeOrder == Unordered:
	case cursor.IsAbbreviated:
		p.TimeRange = p.TimeRange.Intersect(TimeRange{cursor.Time, cursor.Time})
	case p.TimeOrder == NewestFirst:
		p.TimeRange.Max = min(p.TimeRange.Max, cursor.Time)
	default:
		p.TimeRange.Min = max(p.TimeRange.Min, cursor.Time)
	}
	return nil
}
