package relation

import (
	"iter"

	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/value"
)

// expandRows repeats each row for each element of its longest list, and adds a column for each of unnests. Shorter lists end in NULLs.
func (b *builder) expandRows(table Table, unnests []*plan.Expression) Table {
	arguments, added := make([][][]value.Value, len(unnests)), make([][]value.Value, len(unnests))
	for index, unnest := range unnests {
		arguments[index] = b.evaluateColumns(table, unnest.Arguments)
	}
	var sourceRows []int32
	for row := range int32(table.RowCount) {
		for index, unnest := range unnests {
			for element := range b.listElements(unnest.Name, arguments[index], row) {
				if element.Text != "" { // Unescaping copies the text, once for each row that has the list.
					abortOnError(b.reserve(int64(len(element.Text))))
				}
				if added[index] = appendRow(b, added[index], element); len(added[index]) > len(sourceRows) {
					sourceRows = appendRow(b, sourceRows, row)
				}
			}
		}
		for index := range added {
			for b.meter.Charge(20); len(added[index]) < len(sourceRows); {
				added[index] = appendRow(b, added[index], value.Value{})
			}
		}
	}
	expanded := Table{Columns: append(b.selectRows(table.Columns, sourceRows), added...), RowCount: len(sourceRows)}
	if table.Counts != nil {
		expanded.Counts = b.selectRows([][]value.Value{table.Counts}, sourceRows)[0]
	}
	return expanded
}

func (b *builder) listElements(name string, arguments [][]value.Value, row int32) iter.Seq[value.Value] {
	if name == "unnest" {
		return function.ListElements(&b.meter, arguments[0][row])
	}
	return listSeries(arguments[0][row].AsNumber(), arguments[1][row].AsNumber(), arguments[2][row].AsNumber(), name == "generate_series")
}

func listSeries(start, stop, step value.Value, includesStop bool) iter.Seq[value.Value] {
	return func(yield func(value.Value) bool) {
		if start.Kind == value.Null || stop.Kind == value.Null || step.Kind == value.Null {
			return
		}
		second := requireSuccess(function.Add(start.Normalize(), step))
		direction := value.Compare(second, start)
		if !value.IsComparable(start, stop) || !value.IsComparable(second, start) || direction == 0 {
			requireSuccess(value.Errorf("a series cannot go from %.40s to %.40s in steps of %.40s", start, stop, step))
		}
		for element := start.Normalize(); element.Kind != value.Error; element = function.Add(element, step) {
			if order := value.Compare(element, stop); order == direction || order == 0 && !includesStop || !yield(element) {
				return
			}
		}
	}
}
