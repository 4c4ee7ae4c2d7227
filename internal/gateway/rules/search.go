package rules

import (
	"slices"

	"github.com/zorvane/zorvane/internal/query/exec/vector"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/value"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

var valueKinds = [batch.KindCount]value.Kind{
	batch.KindBool: value.Bool, batch.KindInt: value.Int, batch.KindFloat: value.Float, batch.KindString: value.String, batch.KindArray: value.Array,
}

// addMatchingRows adds the rows of events that selection, the plan of a search, matches, and restriction too unless it is nil.
// The query engine evaluates them.
func addMatchingRows(w *vector.Workspace, matches *batch.RowSet, events *batch.Batch, selection, restriction *plan.Plan) {
	timeRange, predicates := selection.TimeRange, selection.Filter
	if restriction != nil {
		timeRange.Min, timeRange.Max = max(timeRange.Min, restriction.TimeRange.Min), min(timeRange.Max, restriction.TimeRange.Max)
		predicates = slices.Concat(predicates, restriction.Filter)
	}
	for first := 0; first < events.RowCount; first += vector.MaxFrameRows {
		rows := w.FrameArena.NewCodes(min(vector.MaxFrameRows, events.RowCount-first))[:0]
		for row := first; row < min(first+vector.MaxFrameRows, events.RowCount); row++ {
			if unixNanos := events.Times[row]; !matches.Contains(row) && unixNanos >= timeRange.Min && unixNanos <= timeRange.Max {
				rows = append(rows, uint32(row))
			}
		}
		input := &batchInput{Workspace: w, events: events}
		for _, row := range input.selectRowsOfAll(predicates, rows) {
			matches.Add(int(row))
		}
		w.ReleaseArenas()
	}
}

// batchInput is the input of a [vector.Frame] whose selection has rows of a batch.
type batchInput struct {
	*vector.Workspace
	events *batch.Batch
}

// selectRows returns those of rows for which predicate is true. It evaluates an operand of AND or OR only for the rows that are undecided,
// since a search term has fallbacks that read every field.
func (b *batchInput) selectRows(predicate *plan.Expression, rows []uint32) []uint32 {
	switch {
	case len(rows) == 0:
	case predicate.IsCall("and") || predicate.IsCall("is true"):
		rows = b.selectRowsOfAll(predicate.Arguments, rows)
	case predicate.IsCall("or"):
		undecided := b.copyRows(rows)
		for _, operand := range predicate.Arguments {
			mark := b.FrameArena.GetMark() // The memory of an operand is freed before the next one.
			undecided = append(undecided[:0], b.subtractRows(undecided, b.selectRows(operand, undecided))...)
			b.FrameArena.ReleaseTo(mark)
		}
		rows = b.subtractRows(rows, undecided)
	default:
		frame := vector.Frame{Workspace: b.Workspace, Input: b, Selection: rows}
		frame.FilterRows(predicate)
		rows = frame.Selection
	}
	return rows
}

// selectRowsOfAll returns those of rows for which every predicate is true.
func (b *batchInput) selectRowsOfAll(predicates []*plan.Expression, rows []uint32) []uint32 {
	rows = b.copyRows(rows)
	for _, predicate := range predicates {
		mark := b.FrameArena.GetMark()
		rows = append(rows[:0], b.selectRows(predicate, rows)...)
		b.FrameArena.ReleaseTo(mark)
	}
	return rows
}

func (b *batchInput) copyRows(rows []uint32) []uint32 {
	return append(b.FrameArena.NewCodes(len(rows))[:0], rows...)
}

// subtractRows returns rows without its subsequence removed.
func (b *batchInput) subtractRows(rows, removed []uint32) []uint32 {
	if len(removed) == 0 {
		return rows
	}
	kept := b.FrameArena.NewCodes(len(rows) - len(removed))[:0]
	for _, row := range rows {
		if len(removed) > 0 && removed[0] == row {
			removed = removed[1:]
		} else {
			kept = append(kept, row)
		}
	}
	return kept
}

// LoadVector returns the values of a Field or an AnyField in rows.
func (b *batchInput) LoadVector(leaf *plan.Expression, rows []uint32) *vector.Vector {
	b.Meter.Charge(5 * len(b.events.Columns))
	switch {
	case leaf.Operation == plan.AnyField:
		return b.searchAllFields(leaf, rows)
	case leaf.IsEventTime():
		return vector.NewIntVector(value.Time, vector.Gather(b.StepArena.NewInts(len(rows)), b.events.Times, rows), vector.IdentityCodes[:len(rows)])
	}
	var parts []*vector.Vector
	var positions [][]uint32
	entryCount := 0
	for index := range b.events.Columns {
		if column := &b.events.Columns[index]; column.Name == leaf.Name {
			if part, partPositions := b.loadColumn(column, rows); part != nil {
				part = b.CanonicalizeArrays(part).DropUnusedEntries(&b.StepArena)
				parts, positions, entryCount = append(parts, part), append(positions, partPositions), entryCount+part.EntryCount
			}
		}
	}
	if len(parts) == 0 {
		return vector.NewConstantVector(value.Value{}, len(rows))
	}
	result := parts[0]
	if len(result.Codes) == len(rows) {
		return result
	} else if len(parts) > 1 {
		result = vector.NewBoxedVector(b.StepArena.NewValues(entryCount), nil)
	}
	codes, firstCode := vector.Fill(b.StepArena.NewCodes(len(rows)), uint32(entryCount)), uint32(0)
	for index, part := range parts {
		for valueIndex, position := range positions[index] {
			codes[position] = firstCode + part.Codes[valueIndex]
		}
		if len(parts) > 1 {
			part.BoxEntries(result.Boxed[firstCode:])
		}
		firstCode += uint32(part.EntryCount)
	}
	result.Codes, result.CodeLimit = codes, entryCount+1
	return result
}

// loadColumn returns the values that column has in rows, with their positions in rows, or nil if there is none. They have the whole dictionary.
func (b *batchInput) loadColumn(column *batch.Column, rows []uint32) (values *vector.Vector, positions []uint32) {
	capacity := min(len(rows), len(column.Rows))
	indexes, positions := b.StepArena.NewCodes(capacity)[:0], b.StepArena.NewCodes(capacity)[:0]
	first, _ := slices.BinarySearch(column.Rows, rows[0])
	index, position := first, 0
	for index < len(column.Rows) && position < len(rows) {
		switch row := column.Rows[index]; {
		case row < rows[position]:
			index++
		case row > rows[position]:
			position, _ = slices.BinarySearch(rows, row)
		default:
			indexes, positions, index, position = append(indexes, uint32(index)), append(positions, uint32(position)), index+1, position+1
		}
	}
	if b.Meter.Charge(50 + 3*(index-first)); len(indexes) == 0 {
		return nil, nil
	}
	count := len(indexes)
	values = &vector.Vector{Kind: valueKinds[column.Kind], Codes: vector.IdentityCodes[:count], EntryCount: count, CodeLimit: count}
	switch column.Kind {
	case batch.KindBool, batch.KindInt:
		values.Layout, values.Ints = vector.LayoutInts, vector.Gather(b.StepArena.NewInts(count), column.Ints, indexes)
	case batch.KindFloat:
		values.Layout, values.Floats = vector.LayoutFloats, vector.Gather(b.StepArena.NewFloats(count), column.Floats, indexes)
	default:
		values.Layout, values.Text, values.Offsets = vector.LayoutStrings, column.Dictionary.Data, column.Dictionary.Offsets
		values.Codes, values.EntryCount, values.CodeLimit = vector.Gather(b.StepArena.NewCodes(count), column.Codes, indexes), column.Dictionary.Len(), column.Dictionary.Len()
	}
	return values, positions
}

func (b *batchInput) searchAllFields(call *plan.Expression, rows []uint32) *vector.Vector {
	states, arguments := vector.Fill(b.StepArena.NewCodes(len(rows)), 0), make([]*vector.Vector, len(call.Arguments))
	for index := range b.events.Columns {
		column, mark := &b.events.Columns[index], b.StepArena.GetMark()
		if !call.Kernel.Constraint.AllowsColumn(column.Name, valueKinds[column.Kind]) {
			continue
		}
		if values, positions := b.loadColumn(column, rows); values != nil {
			arguments[0] = values.DropUnusedEntries(&b.StepArena)
			matches := b.ConvertToTruths(b.ApplyKernel(call, arguments))
			for valueIndex, position := range positions {
				states[position] |= uint32(matches.Truths[matches.Codes[valueIndex]] & 1)
			}
		}
		b.StepArena.ReleaseTo(mark)
	}
	return vector.NewTruthVector(vector.AllTruths, states)
}
