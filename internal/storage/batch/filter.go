package batch

// CopyWithoutRows returns a batch of the rows that are not in removed. It shares only the column names with b.
func (b *Batch) CopyWithoutRows(removed RowSet) *Batch {
	result, newRows := &Batch{}, make([]uint32, b.RowCount)
	for row, eventTime := range b.Times {
		if newRows[row] = uint32(len(result.Times)); !removed.Contains(row) {
			result.Times = append(result.Times, eventTime)
		}
	}
	result.RowCount = len(result.Times)
	for i := range b.Columns {
		if column := b.Columns[i].copyWithoutRows(removed, newRows); len(column.Rows) > 0 {
			result.Columns = append(result.Columns, column)
		}
	}
	return result
}

// copyWithoutRows renumbers the remaining rows by newRows.
func (c *Column) copyWithoutRows(removed RowSet, newRows []uint32) Column {
	result := Column{Name: c.Name, Kind: c.Kind}
	if c.Kind.HasDictionary() {
		result.Dictionary.Offsets = []uint32{0}
	}
	newCodes := make([]uint32, c.Dictionary.Len()) // 1 plus the new code, or 0 before the first use
	for index, row := range c.Rows {
		if removed.Contains(int(row)) {
			continue
		}
		result.Rows = append(result.Rows, newRows[row])
		switch c.Kind {
		case KindString, KindArray:
			code, dictionary := c.Codes[index], &result.Dictionary
			if newCodes[code] == 0 {
				dictionary.Data = append(dictionary.Data, c.Dictionary.Value(code)...)
				dictionary.Offsets = append(dictionary.Offsets, uint32(len(dictionary.Data)))
				newCodes[code] = uint32(dictionary.Len())
			}
			result.Codes = append(result.Codes, newCodes[code]-1)
		case KindFloat:
			result.Floats = append(result.Floats, c.Floats[index])
		default:
			result.Ints = append(result.Ints, c.Ints[index])
		}
	}
	return result
}
