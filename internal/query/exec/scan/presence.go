package scan

import (
	"slices"

	"github.com/zorvane/zorvane/internal/query/exec/vector"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/value"
	"github.com/zorvane/zorvane/internal/storage/segment"
	"github.com/zorvane/zorvane/internal/storage/segment/parquet"
)

// EvaluatePresence implements [vector.EncodedInput].
func (g *RowGroup) EvaluatePresence(expression *plan.Expression, selection []uint32) *vector.Vector {
	chunks := g.listEncodedChunks(expression)
	if isAlwaysPresent(chunks) {
		return vector.NewConstantVector(value.NewBool(true), len(selection))
	}
	// Numbers of one kind are as cheap to decode, and are likely to be needed again.
	hasFolded := slices.ContainsFunc(chunks, func(chunk segment.Chunk) bool { return chunk.IsFolded })
	if !hasFolded && (len(chunks) > 1 || len(chunks) == 1 && chunks[0].Kind.HasDictionary()) {
		return g.decodePresence(chunks, selection)
	}
	return nil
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

func (g *RowGroup) decodePresence(chunks []segment.Chunk, selection []uint32) *vector.Vector {
	const nullCode = 1
	rowCount := g.getMetadata().RowCount
	codes, buffer := vector.Fill(g.StepArena.NewCodes(rowCount), nullCode), g.StepArena.NewCodes(rowCount+parquet.LevelSlack)
	for index := range chunks {
		rows, err := g.Decoder.AppendPresentRows(buffer[:0], &chunks[index], g.getChunkBytes(&chunks[index]))
		vector.AbortOnError(err)
		for _, row := range rows {
			codes[row] = 0
		}
		g.Meter.Charge(1000 + 2*rowCount)
	}
	result := vector.NewIntVector(value.Bool, vector.Fill(g.StepArena.NewInts(1), 1), vector.SelectCodes(&g.StepArena, codes, selection))
	result.CodeLimit = nullCode + 1
	return result
}

// appendPresenceRanges is appendRanges for EvaluatePresence.
func (g *RowGroup) appendPresenceRanges(ranges []segment.Range, expression *plan.Expression) []segment.Range {
	if isAlwaysPresent(g.listEncodedChunks(expression)) {
		return ranges
	}
	return g.appendRanges(ranges, expression)
}
