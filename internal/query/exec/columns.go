package exec

import (
	"github.com/zorvane/zorvane/internal/query/exec/vector"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryresult"
	"github.com/zorvane/zorvane/internal/query/value"
)

// columnBatchSize keeps the boxed values of one frame in the processor's cache.
const columnBatchSize = 4096

// columnBatch is the input of a plan that reads no files: some rows of columns, which may repeat.
type columnBatch struct {
	storage *vector.Arena
	columns [][]value.Value
	rows    []uint32
}

func (c *columnBatch) LoadVector(leaf *plan.Expression, selection []uint32) *vector.Vector {
	codes, rows := c.storage.NewCodes(len(selection)), c.storage.NewCodes(len(selection))[:0]
	for index, position := range selection {
		if len(rows) == 0 || rows[len(rows)-1] != c.rows[position] {
			rows = append(rows, c.rows[position])
		}
		codes[index] = uint32(len(rows) - 1)
	}
	if leaf.Operation != plan.RowNumber {
		return vector.NewBoxedVector(vector.Gather(c.storage.NewValues(len(rows)), c.columns[leaf.Index], rows), codes)
	}
	numbers := c.storage.NewInts(len(rows))
	for index, row := range rows {
		numbers[index] = int64(row)
	}
	return vector.NewIntVector(value.Int, numbers, codes)
}

// AddColumns adds the rowCount rows of the plan's Input. If counts is set, it adds row i counts[i] times.
func (e *Executor) AddColumns(columns [][]value.Value, counts []value.Value, rowCount int) error {
	e.hasInput = e.hasInput || rowCount > 0
	return e.runtime.Run(0, func(w *vector.Workspace) {
		batch := &columnBatch{storage: &w.FrameArena, columns: columns}
		for row := range uint32(rowCount) {
			count := int64(1)
			if counts != nil {
				count = counts[row].Bits
			}
			for range count {
				if batch.rows = append(batch.rows, row); len(batch.rows) == columnBatchSize {
					e.flushBatch(w, batch)
				}
			}
		}
		e.flushBatch(w, batch)
	})
}

func (e *Executor) flushBatch(w *vector.Workspace, batch *columnBatch) {
	f := &vector.Frame{Workspace: w, Input: batch, Selection: vector.IdentityCodes[:len(batch.rows)]}
	for _, predicate := range e.plan.Filter {
		if len(f.Selection) > 0 {
			f.FilterRows(predicate)
		}
	}
	if e.groups == nil {
		e.rows.AddRows(f, nil)
	} else if len(f.Selection) > 0 {
		e.groups.AddRows(f)
	}
	w.ReleaseArenas()
	batch.rows = batch.rows[:0]
}

// DescribeColumns returns one encoded row, with a value of each column's kind if that is known without an execution, and otherwise NULL.
func DescribeColumns(p *plan.Plan) *queryresult.Result {
	if p.Explain {
		return Explain(p, queryresult.ScanStats{}, nil)
	}
	rows := []byte("[")
	for index := range p.Outputs {
		rows = value.Value{Kind: p.GetOutputKind(index)}.AppendEncoded(append(rows, ','))
	}
	rows[1] = '['
	return &queryresult.Result{Columns: p.Columns, RowCount: 1, Rows: append(rows, "]]"...)}
}
