package sort

import (
	"bytes"
	"cmp"

	"github.com/zorvane/zorvane/internal/query/plan"
)

// markWindowOutputs returns which outputs of a pageable plan depend on a window function, or nil. New events change their values,
// so they cannot identify the row of a cursor.
func markWindowOutputs(p *plan.Plan) []bool {
	if p.Input == nil || p.Input.Windows == nil || !p.IsPageable() || !p.HasRowNumberKey() {
		return nil
	}
	marks, firstColumn := make([]bool, len(p.Outputs)), p.Input.Left.ColumnCount
	for index, output := range p.Outputs {
		output.Walk(func(e *plan.Expression) {
			marks[index] = marks[index] || e.Operation == plan.Column && e.Index >= firstColumn && e.Index < firstColumn+len(p.Input.Windows)
		})
	}
	return marks
}

// encodeCursor returns the position after returnedCount copies of last, which is an element of the sorted rows.
func (c *RowCollector) encodeCursor(last *resultRow, returnedCount int64) string {
	key := c.getKey(last)
	if c.plan.HasRowNumberKey() {
		for index := 0; &c.rows[index] != last; index++ {
			if c.compareKeys(plan.TrimRowNumber(c.getKey(&c.rows[index])), plan.TrimRowNumber(key)) == 0 {
				returnedCount++
			}
		}
	}
	cursor := plan.Cursor{TimeOrder: c.plan.TimeOrder, Time: c.getTime(key), SortKey: c.plan.GetCursorKey(key), ReturnedCount: returnedCount}
	return cursor.Encode()
}

// countReturnedRows returns how many of the sorted rows are not after the cursor.
func (c *RowCollector) countReturnedRows() int64 {
	switch cursor := c.plan.Cursor; {
	case cursor == nil || len(c.rows) == 0:
	case cursor.LastRowHash != nil:
		return c.countReturnedTies(cursor)
	case bytes.Equal(c.getKey(&c.rows[0]), cursor.SortKey):
		return min(cursor.ReturnedCount, c.rows[0].count)
	}
	return 0
}

// countReturnedTies returns the number of rows up to the last returned one, which added or removed ties may have moved.
// If its values have changed, as those of a joined aggregate may on every page, it is taken not to have moved.
func (c *RowCollector) countReturnedTies(cursor *plan.Cursor) (count int64) {
	tiedKey, tieCount := cursor.SortKey[:len(cursor.SortKey)-rowHashSize], int64(0)
	for index := range min(int64(len(c.rows)), cursor.ReturnedCount+plan.MaxLateTies) {
		key := c.getKey(&c.rows[index])
		if count >= cursor.ReturnedCount || c.compareKeys(plan.TrimRowNumber(key), tiedKey) != 0 {
			break
		}
		if bytes.HasSuffix(key, cursor.LastRowHash) {
			count = index + 1
		}
		tieCount++
	}
	return cmp.Or(count, min(tieCount, cursor.ReturnedCount))
}
