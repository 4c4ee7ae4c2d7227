package sort

import (
	"bytes"
	"encoding/json"
	"slices"

	"github.com/zorvane/zorvane/internal/query/exec/vector"
	"github.com/zorvane/zorvane/internal/query/value"
)

// DISTINCT gives each value of a row the kind that GROUP BY would: 7.0 stays a float unless an equal row has 7 in that column.

// normalizeCell returns the representative of the values that equal cell, for the hash of a row.
func normalizeCell(cell value.Value) value.Value {
	if cell.Kind == value.Float && cell.Text != "" {
		return cell
	}
	return cell.Normalize()
}

// removeZeroSign returns 0.0 for -0.0, and any other cell unchanged.
func removeZeroSign(cell value.Value) value.Value {
	if cell.Kind == value.Float && cell.Float() == 0 {
		return value.NewFloat(0)
	}
	return cell
}

// mergeEqualRow replaces each value of kept by that of repeated, which has the same key, unless it is normalized.
func (c *RowCollector) mergeEqualRow(kept, repeated *resultRow) {
	keptData, repeatedData := c.store.getBytes(kept.storedRow), c.store.getBytes(repeated.storedRow)
	if c.Meter.Charge(len(keptData) / 16); bytes.Equal(keptData, repeatedData) {
		return
	}
	c.Meter.Charge(20 * len(keptData))
	merged, repeatedCells := slices.Clone(keptData[:kept.keySize]), c.splitCells(repeatedData[repeated.keySize:])
	for index, cell := range c.splitCells(keptData[kept.keySize:]) {
		if !c.isNormalized(cell) {
			cell = repeatedCells[index]
		}
		merged = append(append(merged, ','), cell...)
	}
	merged[kept.keySize] = '['
	kept.storedRow = c.store.copyRow(c.Runtime, append(merged, ']'), int(kept.keySize))
}

// isNormalized reports whether cell, if an equal value has another rendering, is the Int or the Time of the two.
func (c *RowCollector) isNormalized(cell []byte) bool {
	if kind := value.Kind(cell[0]); c.plan.EncodesValues {
		return kind == kind.Class()
	}
	return bytes.ContainsRune(cell, 'T') || !bytes.ContainsAny(cell, `".e`)
}

// splitCells returns the values of a rendered row.
func (c *RowCollector) splitCells(row []byte) (cells []json.RawMessage) {
	if !c.plan.EncodesValues {
		vector.AbortOnError(json.Unmarshal(row, &cells))
		return cells
	}
	for range c.plan.Outputs {
		_, size := value.Decode(row[len(","):])
		cells, row = append(cells, row[len(","):][:size]), row[len(",")+size:]
	}
	return cells
}
