package exec

import (
	"slices"

	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/value"
	"github.com/zorvane/zorvane/internal/segment"
)

// evaluatePresence returns a vector that is NULL in the rows in which expression is, for IS NULL and count. Its other values are
// arbitrary, so that the strings of a field need no decoding.
func (f *frame) evaluatePresence(expression *plan.Expression) *vector {
	if g, ok := f.input.(*rowGroup); ok {
		chunks := g.listEncodedChunks(expression)
		if isAlwaysPresent(chunks) {
			return newConstantVector(value.NewBool(true), len(f.selection))
		}
		// Numbers of one kind are as cheap to decode, and are likely to be needed again.
		hasFolded := slices.ContainsFunc(chunks, func(chunk segment.Chunk) bool { return chunk.IsFolded })
		if !hasFolded && (len(chunks) > 1 || len(chunks) == 1 && chunks[0].Kind.HasDictionary()) {
			return g.decodePresence(chunks, f.selection)
		}
	}
	return f.evaluate(expression)
}

// isAlwaysPresent reports whether every row has a value in the chunks of a field. It has at most one.
func isAlwaysPresent(chunks []segment.Chunk) bool {
	valueCount := 0
	for index := range chunks {
		if !chunks[index].IsFolded {
			valueCount += chunks[index].ValueCount
		}
	}
	return len(chunks) > 0 && valueCount == chunks[0].RowCount
}

func (g *rowGroup) decodePresence(chunks []segment.Chunk, selection []uint32) *vector {
	const nullCode = 1
	rowCount := g.getMetadata().RowCount
	codes, buffer := fill(g.stepArena.newCodes(rowCount), nullCode), g.stepArena.newCodes(rowCount)
	for index := range chunks {
		rows, err := g.decoder.AppendPresentRows(buffer[:0], &chunks[index], g.getChunkBytes(&chunks[index]))
		abortOnError(err)
		for _, row := range rows {
			codes[row] = 0
		}
		g.meter.Charge(1000 + 2*rowCount)
	}
	result := newIntVector(value.Bool, fill(g.stepArena.newInts(1), 1), selectCodes(&g.stepArena, codes, selection))
	result.codeLimit = nullCode + 1
	return result
}

// appendPresenceRanges is appendRanges for evaluatePresence.
func (g *rowGroup) appendPresenceRanges(ranges []segment.Range, expression *plan.Expression) []segment.Range {
	if isAlwaysPresent(g.listEncodedChunks(expression)) {
		return ranges
	}
	return g.appendRanges(ranges, expression)
}
