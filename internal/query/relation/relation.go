// Package relation computes the input of a stage from the results of other stages: UNION ALL, joins, window functions and unnest.
// It works on boxed values in one goroutine. A large input reaches it in many small batches, each with some hash partitions.
package relation

import (
	"slices"
	"unsafe"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/exec/vector"
	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryresult"
	"github.com/zorvane/zorvane/internal/query/value"
)

// Table is a list of rows, held by column. A column that nothing reads may be nil.
type Table struct {
	Columns  [][]value.Value
	RowCount int
	// Counts, if set, holds the number of equal rows that each row stands for.
	Counts []value.Value
	// Warnings is set by Build.
	Warnings []string
}

// builder reports a failure by panicking with an abort, which Build recovers.
type builder struct {
	// One of results and outputs is set. Both are by stage.
	results map[int]*queryresult.Result
	outputs map[int][][]value.Value
	reserve func(byteCount int64) error
	meter   function.Meter
	// stack holds the arguments of the calls in progress.
	stack    []value.Value
	warnings []string
}

type abort struct{ err error }

func abortOnError(err error) {
	if err != nil {
		panic(abort{err})
	}
}

// Build returns the rows of input, whose text shares that of results, the result of each stage by its number. It calls yield
// periodically. It calls reserve before it allocates.
func Build(input *plan.Input, results map[int]*queryresult.Result, reserve func(byteCount int64) error, yield func() error) (Table, error) {
	return (&builder{results: results, reserve: reserve}).build(input, yield)
}

// BuildFromOutputs is Build for stages whose rows are given as a column for each output. It may retain those.
func BuildFromOutputs(input *plan.Input, outputs map[int][][]value.Value, reserve func(byteCount int64) error, yield func() error) (Table, error) {
	return (&builder{outputs: outputs, reserve: reserve}).build(input, yield)
}

func (b *builder) build(input *plan.Input, yield func() error) (table Table, err error) {
	defer func() {
		switch recovered := recover().(type) {
		case nil:
		case abort:
			err = recovered.err
		default:
			panic(recovered)
		}
	}()
	if yield != nil {
		b.meter.Checkpoint = func() { abortOnError(yield()) }
	}
	table = b.buildTable(input)
	table.Warnings = b.warnings
	return table, nil
}

func (b *builder) buildTable(input *plan.Input) Table {
	table := Table{RowCount: 1}
	switch {
	case input.Right != nil:
		table = b.joinTables(input, b.buildTable(input.Left), b.buildTable(input.Right))
	case input.Left != nil:
		table = b.buildTable(input.Left)
	case input.Stages != nil && b.outputs != nil:
		table = b.concatenateOutputs(input)
	case input.Stages != nil:
		table = b.decodeResults(input)
	}
	for _, call := range input.Windows {
		table.Columns = append(table.Columns, b.computeWindow(table, call))
	}
	if input.Unnests != nil {
		return b.expandRows(table, input.Unnests)
	}
	return table
}

func (b *builder) decodeResults(input *plan.Input) Table {
	table := Table{Columns: make([][]value.Value, input.ColumnCount)}
	for _, stage := range input.Stages {
		table.RowCount += b.results[stage].RowCount
	}
	var outputs [][]value.Value
	for _, index := range input.OutputColumns {
		table.Columns[index] = allocate[value.Value](b, table.RowCount)
		outputs = append(outputs, table.Columns[index])
	}
	if input.HasCounts {
		table.Counts = allocate[value.Value](b, table.RowCount)
		outputs = append(outputs, table.Counts)
	}
	row, output := 0, 0
	for _, stage := range input.Stages {
		for v := range value.DecodeRows(b.results[stage].Rows, len(outputs)) {
			b.meter.Charge(20)
			if outputs[output][row], output = v, output+1; output == len(outputs) {
				row, output = row+1, 0
			}
		}
	}
	return table
}

func (b *builder) concatenateOutputs(input *plan.Input) Table {
	outputs := slices.Clone(b.outputs[input.Stages[0]])
	for _, stage := range input.Stages[1:] {
		for index, added := range b.outputs[stage] {
			outputs[index] = append(append(allocate[value.Value](b, len(outputs[index])+len(added))[:0], outputs[index]...), added...)
		}
	}
	table := Table{Columns: make([][]value.Value, input.ColumnCount), RowCount: len(outputs[0])}
	for index := range outputs {
		if outputs[index] == nil {
			outputs[index] = []value.Value{} // A nil column would be one that nothing reads.
		}
		if index < len(input.OutputColumns) {
			table.Columns[input.OutputColumns[index]] = outputs[index]
		} else {
			table.Counts = outputs[index]
		}
	}
	return table
}

func allocate[T any](b *builder, count int) []T {
	abortOnError(b.reserve(int64(count) * int64(unsafe.Sizeof(*new(T)))))
	return make([]T, count)
}

// appendRow is append for a slice with one element per row. It charges the growth, and enforces plan.MaxIntermediateRows.
func appendRow[T any](b *builder, rows []T, row T) []T {
	if b.meter.Charge(10); len(rows) == plan.MaxIntermediateRows {
		abortOnError(apierror.New(apierror.Invalid, "result_too_large", "a join, a series or unnest has more than the limit of %d rows", plan.MaxIntermediateRows))
	}
	if len(rows) == cap(rows) {
		rows = append(allocate[T](b, min(2*len(rows)+64, plan.MaxIntermediateRows))[:0], rows...)
	}
	return append(rows, row)
}

// noRow selects NULL in selectRows.
const noRow = -1

func (b *builder) selectRows(columns [][]value.Value, rows []int32) (selected [][]value.Value) {
	for _, column := range columns {
		if column == nil {
			selected = append(selected, nil)
			continue
		}
		values := allocate[value.Value](b, len(rows))
		for index, row := range rows {
			if b.meter.Charge(10); row != noRow {
				values[index] = column[row]
			}
		}
		selected = append(selected, values)
	}
	return selected
}

// evaluate returns the value of e in the row that getColumn reads. It aborts if that is an Error.
func (b *builder) evaluate(e *plan.Expression, getColumn func(index int) value.Value) value.Value {
	return requireSuccess(b.evaluateOperand(e, getColumn))
}

func requireSuccess(v value.Value) value.Value {
	if v.Kind == value.Error {
		abortOnError(vector.NewEvaluationError(v.Text))
	}
	return v
}

func (b *builder) evaluateOperand(e *plan.Expression, getColumn func(index int) value.Value) value.Value {
	switch b.meter.Charge(20); e.Operation {
	case plan.Constant:
		return e.Constant
	case plan.Column:
		return getColumn(e.Index)
	}
	base := len(b.stack)
	for _, argument := range e.Arguments[:e.Kernel.GetArgumentCount()] {
		operand := b.evaluateOperand(argument, getColumn)
		b.meter.Charge(len(operand.Text))
		b.stack = append(b.stack, operand)
	}
	result := e.Kernel.Evaluate(&b.meter, b.stack[base:])
	b.stack = b.stack[:base]
	return result
}

// evaluateColumns returns the values of each expression in all rows of table. They may not be modified.
func (b *builder) evaluateColumns(table Table, expressions []*plan.Expression) (columns [][]value.Value) {
	for _, e := range expressions {
		if e.Operation == plan.Column {
			columns = append(columns, table.Columns[e.Index])
			continue
		}
		values := allocate[value.Value](b, table.RowCount)
		for row := range values {
			if values[row] = b.evaluate(e, func(index int) value.Value { return table.Columns[index][row] }); values[row].Text != "" {
				abortOnError(b.reserve(int64(len(values[row].Text))))
			}
		}
		columns = append(columns, values)
	}
	return columns
}
