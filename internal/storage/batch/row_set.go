package batch

import "math/bits"

// RowSet is a bitmap of row indexes, least significant bit first. The zero value is empty.
type RowSet []byte

// Add inserts row.
func (s *RowSet) Add(row int) {
	if missingBytes := row/8 + 1 - len(*s); missingBytes > 0 {
		*s = append(*s, make([]byte, missingBytes)...)
	}
	(*s)[row/8] |= 1 << (row % 8)
}

// Contains reports whether row was added.
func (s RowSet) Contains(row int) bool { return row/8 < len(s) && s[row/8]>>(row%8)&1 != 0 }

// CountRows returns the number of rows that were added.
func (s RowSet) CountRows() (rowCount int) {
	for _, rows := range s {
		rowCount += bits.OnesCount8(rows)
	}
	return rowCount
}

// Intersect returns the rows that are in both s and other.
func (s RowSet) Intersect(other RowSet) RowSet {
	result := make(RowSet, min(len(s), len(other)))
	for index := range result {
		result[index] = s[index] & other[index]
	}
	return result
}

// Invert returns the rows below rowCount that are not in s.
func (s RowSet) Invert(rowCount int) (result RowSet) {
	for row := range rowCount {
		if !s.Contains(row) {
			result.Add(row)
		}
	}
	return result
}
