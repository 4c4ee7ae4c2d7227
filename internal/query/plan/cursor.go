package plan

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
)

const (
	cursorVersion    = 2
	cursorHeaderSize = 18
	minSortKeySize   = 9
)

// Cursor is a position in the total order of a query's rows. The order depends
// only on the rows' content and order columns, so a cursor stays valid across compactions.
type Cursor struct {
	TimeOrder TimeOrder
	// Time and SortKey are those of the last returned row.
	Time    int64
	SortKey []byte
	// ReturnedCount is how many of the identical rows with SortKey were returned.
	ReturnedCount int64
}

// Encode returns the text that clients pass back in Request.Cursor.
func (c *Cursor) Encode() string {
	data := binary.BigEndian.AppendUint64([]byte{cursorVersion, byte(c.TimeOrder)}, uint64(c.Time))
	data = binary.BigEndian.AppendUint64(data, uint64(c.ReturnedCount))
	return base64.RawURLEncoding.EncodeToString(append(data, c.SortKey...))
}

// applyCursor makes p continue after the encoded position, which already accounts for OFFSET.
func (p *Plan) applyCursor(text string) error {
	data, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(data) < cursorHeaderSize+minSortKeySize || data[0] != cursorVersion || binary.BigEndian.Uint64(data[10:]) > maxRowCount {
		return errors.New("the cursor is malformed")
	}
	if p.TimeOrder == Unordered || TimeOrder(data[1]) != p.TimeOrder {
		return errors.New("the cursor belongs to another query: it needs the same ORDER BY _time, and a LIMIT")
	}
	p.Offset, p.Cursor = 0, &Cursor{
		TimeOrder: p.TimeOrder, Time: int64(binary.BigEndian.Uint64(data[2:])),
		ReturnedCount: int64(binary.BigEndian.Uint64(data[10:])), SortKey: data[cursorHeaderSize:],
	}
	if p.TimeOrder == NewestFirst {
		p.TimeRange.Max = min(p.TimeRange.Max, p.Cursor.Time)
	} else {
		p.TimeRange.Min = max(p.TimeRange.Min, p.Cursor.Time)
	}
	return nil
}
