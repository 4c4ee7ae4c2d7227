package exec

import (
	"github.com/zorvane/zorvane/internal/batch"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/value"
	"github.com/zorvane/zorvane/internal/segment"
)

// visitColumns decodes, one at a time, the columns of each chunk for which isNeeded is true. The overflow chunk has many.
// It calls visit for those that have a value in a selected row. decoded is valid only during the call.
func (g *rowGroup) visitColumns(selection []uint32, isNeeded func(*segment.Chunk) bool, visit func(name string, decoded *segment.Vector)) {
	chunks := g.listAllChunks()
	for index := range chunks {
		if chunk := &chunks[index]; !isNeeded(chunk) {
			continue
		} else if chunk.IsFolded {
			g.visitFoldedColumns(chunk, selection, visit)
		} else {
			mark := g.stepArena.getMark()
			if g.decodeChunk(&g.stepArena, &g.visited, chunk, selection); g.visited.ValueCount > 0 {
				visit(chunk.Name, &g.visited)
			}
			g.stepArena.releaseTo(mark)
		}
	}
}

func (g *rowGroup) visitFoldedColumns(chunk *segment.Chunk, selection []uint32, visit func(name string, decoded *segment.Vector)) {
	data := g.getChunkBytes(chunk)
	columns, err := g.decoder.DecodeOverflow(nil, chunk, data, g.getDecoderSelection(selection))
	abortOnError(err)
	outerMark := g.stepArena.getMark()
	for index := range columns {
		g.stepArena.charge(getSize[batch.Column]() + len(columns[index].Dictionary.Data) + 16*len(columns[index].Rows))
	}
	for index := range columns {
		column, mark := &columns[index], g.stepArena.getMark()
		g.meter.Charge(1000 + 100*len(column.Rows))
		if len(column.Rows) > 0 {
			visit(column.Name, &segment.Vector{
				Kind: column.Kind, RowCount: len(selection), ValueCount: len(column.Rows), Rows: column.Rows,
				HasCodes: column.Kind.HasDictionary(), Codes: column.Codes, Ints: column.Ints, Floats: column.Floats, Dictionary: column.Dictionary,
			})
		}
		g.stepArena.releaseTo(mark)
	}
	g.stepArena.releaseTo(outerMark)
}

// searchAllFields evaluates an AnyField expression.
func (g *rowGroup) searchAllFields(call *plan.Expression, selection []uint32) *vector {
	// A search of all rows costs less than a decode of many, which touches nearly every block. Folded columns need a decode.
	if _, hasFolded := g.footer.GetOverflowChunk(g.index); !hasFolded && canSearch(call) && len(selection) >= minSearchedRows && g.getDecoderSelection(selection) != nil {
		return g.searchAllFields(call, identityCodes[:g.getMetadata().RowCount]).selectRows(&g.stepArena, selection)
	}
	states := g.stepArena.newCodes(len(selection))
	clear(states)
	arguments := make([]*vector, len(call.Arguments))
	isSearchable := g.getDecoderSelection(selection) == nil && canSearch(call)
	needsDecode := func(chunk *segment.Chunk) bool {
		if chunk.IsFolded {
			return !canSearch(call) || g.mayMatchFolded(chunk, call)
		}
		if chunk.Kind == batch.KindString && isSearchable {
			mark := g.stepArena.getMark()
			for _, row := range g.findRows(&g.stepArena, chunk, g.newSearch(call)) {
				states[row] = uint32(truthTrue)
			}
			g.stepArena.releaseTo(mark)
		}
		return chunk.Kind == batch.KindString && !isSearchable
	}
	g.visitColumns(selection, needsDecode, func(_ string, decoded *segment.Vector) {
		if decoded.Kind != batch.KindString {
			return
		}
		arguments[0] = wrapEntries(decoded).dropUnusedEntries(&g.stepArena)
		if matches := g.convertToTruths(g.applyKernel(call, arguments)); containsTrue(matches.truths) {
			for index, row := range getPresentRows(decoded) {
				states[row] |= uint32(matches.truths[matches.codes[index]] & 1)
			}
		}
	})
	return newTruthVector(allTruths, states)
}

// mayMatchFolded costs far less than a decode of the overflow chunk, which has a column for each name. REQUIRES: canSearch(predicate).
func (g *rowGroup) mayMatchFolded(chunk *segment.Chunk, predicate *plan.Expression) bool {
	defer g.stepArena.releaseTo(g.stepArena.getMark())
	mayMatch, err := g.decoder.MayMatchFolded(chunk, g.getChunkBytes(chunk), *g.newSearch(predicate))
	abortOnError(err)
	return mayMatch
}

// fieldSummary is the input of a plan.Fields plan: a column of values for each of name, kind and count.
type fieldSummary map[string][]value.Value

func (s fieldSummary) loadVector(leaf *plan.Expression, selection []uint32) *vector {
	if s[leaf.Name] == nil {
		return newConstantVector(value.Value{}, len(selection))
	}
	return newBoxedVector(s[leaf.Name], selection)
}

// summarizeFields adds the number of selected values of each column to groups.
// The footer has the count of a column that is not folded if all rows are selected, or if all have a value.
func (g *rowGroup) summarizeFields(selection []uint32, groups *groupTable) {
	const batchSize = 1024
	summary := fieldSummary{}
	flush := func() {
		groups.addRows(&frame{g.workspace, summary, identityCodes[:len(summary["name"])]})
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
			count, err = g.decoder.CountValues(chunk, g.getChunkBytes(chunk), selection)
			abortOnError(err)
			g.meter.Charge(1000 + 10*len(selection))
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
