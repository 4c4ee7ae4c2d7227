package segment

import (
	"context"
)

// openRemainingRows is openRowGroups without the rows in [Input.ErasedRows].
func (m *Merger) openRemainingRows(ctx context.Context, inputs []Input) ([]inputRowGroup, error) {
	groups, err := openRowGroups(ctx, inputs)
	if err != nil {
		return nil, err
	}
	remaining := groups[:0]
	for _, group := range groups {
		erased := inputs[group.input.index].ErasedRows[group.index]
		if erased == nil {
			remaining = append(remaining, group)
			continue
		}
		times, err := m.decodeTimes(ctx, &group)
		if err != nil {
			return nil, err
		}
		remaining = appendPositions(remaining, group, times, listRows(group.RowCount, func(row int) bool { return !erased.Contains(row) }))
	}
	if len(remaining) == 0 {
		return nil, ErrNoRows
	}
	return remaining, nil
}

func listRows(rowCount int, isSelected func(row int) bool) (rows []uint32) {
	for row := range rowCount {
		if isSelected(row) {
			rows = append(rows, uint32(row))
		}
	}
	return rows
}

// AddErasedIDs passes the rows in input.ErasedRows to [RequestIDSet.AddErasedRows].
func (m *Merger) AddErasedIDs(ctx context.Context, ids *RequestIDSet, input Input) error {
	if len(input.ErasedRows) == 0 {
		return nil
	}
	groups, err := openRowGroups(ctx, []Input{input})
	for index := 0; err == nil && index < len(groups); index++ {
		group, erased := &groups[index], input.ErasedRows[groups[index].index]
		if erased == nil {
			continue
		}
		var parts [][]uint32
		for parts, err = m.splitSelection(ctx, group, listRows(group.RowCount, erased.Contains)); err == nil && len(parts) > 0; parts = parts[1:] {
			if err = m.decodeRows(ctx, group, parts[0]); err == nil {
				ids.AddErasedRows(&m.rows)
			}
		}
	}
	return err
}
