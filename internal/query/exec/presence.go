package exec

import (
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/value"
	"github.com/zorvane/zorvane/internal/segment"
)

// evaluatePresence returns a vector that is NULL in the rows in which expression is, for IS NULL and count. Its other values are
// arbitrary, so that the strings of a field need no decoding.
func (f *frame) evaluatePresence(expression *plan.Expression) *vector {
	if g, ok := f.input.(*rowGroup); ok {
		switch chunk, exists := g.findOnlyChunk(expression); {
		case exists && chunk.ValueCount == chunk.RowCount:
			return newConstantVector(value.NewBool(true), len(f.selection))
		case exists && chunk.Kind.HasDictionary():
			return g.decodePresence(&chunk, f.selection)
		}
	}
	return f.evaluate(expression)
}

func (g *rowGroup) decodePresence(chunk *segment.Chunk, selection []uint32) *vector {
	rows, err := g.decoder.AppendPresentRows(g.stepArena.newCodes(chunk.RowCount)[:0], chunk, g.getChunkBytes(chunk))
	abortOnError(err)
	const nullCode = 1
	codes := fill(g.stepArena.newCodes(chunk.RowCount), nullCode)
	for _, row := range rows {
		codes[row] = 0
	}
	g.meter.Charge(1000 + 2*chunk.RowCount)
	result := newIntVector(value.Bool, fill(g.stepArena.newInts(1), 1), selectCodes(&g.stepArena, codes, selection))
	result.codeLimit = nullCode + 1
	return result
}

// appendPresenceRanges is appendRanges for evaluatePresence.
func (g *rowGroup) appendPresenceRanges(ranges []segment.Range, expression *plan.Expression) []segment.Range {
	if chunk, exists := g.findOnlyChunk(expression); exists && chunk.ValueCount == chunk.RowCount {
		return ranges
	}
	return g.appendRanges(ranges, expression)
}
