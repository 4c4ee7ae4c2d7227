package scan

import (
	"bytes"

	"github.com/zorvane/zorvane/internal/query/exec/vector"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/value"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment"
)

// visitColumns decodes, one at a time, the columns of each chunk for which isNeeded is true. The overflow chunk has many.
// It calls visit for those that have a value in a selected row. decoded is valid only during the call.
func (g *RowGroup) visitColumns(selection []uint32, isNeeded func(*segment.Chunk) bool, visit func(name string, decoded *segment.Vector)) {
	chunks := g.listAllChunks()
	for index := range chunks {
		if chunk := &chunks[index]; !isNeeded(chunk) {
			continue
		} else if chunk.IsFolded {
			vector.AbortOnError(g.Decoder.DecodeOverflow(chunk, g.getChunkBytes(chunk), g.getDecoderSelection(selection), func(columns []batch.Column) {
				g.visitFoldedColumns(columns, selection, visit)
			}))
		} else {
			mark := g.StepArena.GetMark()
			if g.decodeChunk(&g.StepArena, &g.Visited, chunk, selection); g.Visited.ValueCount > 0 {
				visit(chunk.Name, &g.Visited)
			}
			g.StepArena.ReleaseTo(mark)
		}
	}
}

func (g *RowGroup) visitFoldedColumns(columns []batch.Column, selection []uint32, visit func(name string, decoded *segment.Vector)) {
	outerMark := g.StepArena.GetMark()
	for index := range columns {
		g.StepArena.Charge(vector.GetSize[batch.Column]() + len(columns[index].Dictionary.Data) + 16*len(columns[index].Rows))
	}
	for index := range columns {
		column, mark := &columns[index], g.StepArena.GetMark()
		g.Meter.Charge(1000 + 100*len(column.Rows))
		if len(column.Rows) > 0 {
			visit(column.Name, &segment.Vector{
				Kind: column.Kind, RowCount: len(selection), ValueCount: len(column.Rows), Rows: column.Rows,
				HasCodes: column.Kind.HasDictionary(), Codes: column.Codes, Ints: column.Ints, Floats: column.Floats, Dictionary: column.Dictionary,
			})
		}
		g.StepArena.ReleaseTo(mark)
	}
	g.StepArena.ReleaseTo(outerMark)
}

// searchAllFields evaluates an AnyField expression.
func (g *RowGroup) searchAllFields(call *plan.Expression, selection []uint32) *vector.Vector {
	states := g.StepArena.NewCodes(len(selection))
	clear(states)
	arguments := make([]*vector.Vector, len(call.Arguments))
	constraint, isSearched := call.Kernel.Constraint, (len(selection) >= minSearchedRows || g.isDense(selection)) && canSearch(call)
	needsDecode := func(chunk *segment.Chunk) bool {
		if chunk.IsFolded && constraint.NamePrefix != "" {
			hasPrefix, err := g.Decoder.HasFoldedPrefix(chunk, g.getChunkBytes(chunk), constraint.NamePrefix)
			vector.AbortOnError(err)
			return hasPrefix
		} else if chunk.IsFolded {
			return !canSearch(call) || allowsScalars(constraint) || g.mayMatchFolded(chunk, call)
		}
		if mayMatch := g.indexes.mayMatchChunk(constraint, chunk, g.index); !mayMatch || !isSearched || !isSearchable(constraint, chunk) {
			return mayMatch
		}
		defer g.StepArena.ReleaseTo(g.StepArena.GetMark())
		position := 0
		for _, row := range g.findRows(&g.StepArena, chunk, g.newSearch(call, valueKinds[chunk.Kind]), selection) {
			if len(selection) == chunk.RowCount {
				position = int(row)
			}
			for selection[position] != row {
				position++
			}
			states[position] = uint32(vector.TruthTrue)
		}
		return false
	}
	g.visitColumns(selection, needsDecode, func(name string, decoded *segment.Vector) {
		if !constraint.AllowsColumn(name, valueKinds[decoded.Kind]) {
			return
		}
		arguments[0] = g.wrapCanonicalEntries(decoded).DropUnusedEntries(&g.StepArena)
		if matches := g.ConvertToTruths(g.ApplyKernel(call, arguments)); vector.ContainsTrue(matches.Truths) {
			for index, row := range getPresentRows(decoded) {
				states[row] |= uint32(matches.Truths[matches.Codes[index]] & 1)
			}
		}
	})
	return vector.NewTruthVector(vector.AllTruths, states)
}

// mayMatchFolded costs far less than a decode of the overflow chunk, which has a column for each name. REQUIRES: canSearch(predicate).
func (g *RowGroup) mayMatchFolded(chunk *segment.Chunk, predicate *plan.Expression) bool {
	defer g.StepArena.ReleaseTo(g.StepArena.GetMark())
	// The chunk holds the values of every kind as text.
	search, matchString := g.newSearch(predicate, value.Array), g.newSearch(predicate, value.String).Match
	matchArray := search.Match
	search.Match = func(text []byte) bool {
		return matchString(text) || bytes.HasPrefix(text, []byte("[")) && matchArray(text)
	}
	mayMatch, err := g.Decoder.MayMatchFolded(chunk, g.getChunkBytes(chunk), *search)
	vector.AbortOnError(err)
	return mayMatch
}

// fieldSummary is the input of a plan.Fields plan: a column of values for each of name, kind and count.
type fieldSummary map[string][]value.Value

func (s fieldSummary) LoadVector(leaf *plan.Expression, selection []uint32) *vector.Vector {
	if s[leaf.Name] == nil {
		return vector.NewConstantVector(value.Value{}, len(selection))
	}
	return vector.NewBoxedVector(s[leaf.Name], selection)
}

// SummarizeFields passes the number of selected values of each column to AddRows.
// The footer has the count of a column that is not folded if all rows are selected, or if all have a value.
func (g *RowGroup) SummarizeFields(selection []uint32, addRows func(*vector.Frame)) {
	const batchSize = 1024
	summary := fieldSummary{}
	flush := func() {
		addRows(&vector.Frame{Workspace: g.Workspace, Input: summary, Selection: vector.IdentityCodes[:len(summary["name"])]})
		clear(summary)
	}
	add := func(name string, kind batch.Kind, count int) {
		summary["name"] = append(summary["name"], value.NewString(name))
		summary["kind"] = append(summary["kind"], value.NewString(kind.String()))
		if summary["count"] = append(summary["count"], value.NewInt(int64(count))); len(summary["count"]) == batchSize {
			flush()
		}
	}
	isNeeded := func(chunk *segment.Chunk) bool {
		if chunk.IsFolded {
			return true
		}
		count := min(chunk.ValueCount, len(selection))
		if len(selection) < chunk.RowCount && chunk.ValueCount < chunk.RowCount {
			var err error
			count, err = g.Decoder.CountValues(chunk, g.getChunkBytes(chunk), selection)
			vector.AbortOnError(err)
			g.Meter.Charge(1000 + 10*len(selection))
		}
		if count > 0 {
			add(chunk.Name, chunk.Kind, count)
		}
		return false
	}
	g.visitColumns(selection, isNeeded, func(name string, decoded *segment.Vector) { add(name, decoded.Kind, decoded.ValueCount) })
	if len(summary) > 0 {
		flush()
	}
}
