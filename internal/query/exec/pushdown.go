package exec

import (
	"slices"

	"github.com/zorvane/zorvane/internal/batch"
	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/value"
	"github.com/zorvane/zorvane/internal/segment"
)

// maxRepeatedShare is the fraction of a chunk that a search may decompress if another expression will decode the chunk again.
const maxRepeatedShare = 0.4

// From minSearchedRows selected rows on, a decode of a chunk with many distinct strings touches nearly all its blocks, so a
// search of all rows costs less.
const (
	minSearchedRows        = 256
	minSearchedBytesPerRow = 2
)

// filterEncodedRows applies predicate to f without building a vector of its truth, and reports whether it could.
func (g *rowGroup) filterEncodedRows(f *frame, predicate *plan.Expression) bool {
	if predicate.Operation != plan.Call || len(f.selection) < minSearchedRows && !g.isDense(f.selection) {
		return false
	}
	if operand := predicate.Arguments[0]; predicate.IsCall("not") && operand.IsCall("is null") {
		return g.keepPresentRows(f, operand.Arguments[0])
	}
	return g.keepMatchingRows(f, predicate)
}

// listEncodedChunks returns the chunks of a field that is not decoded yet, and otherwise nothing. They are valid until the next use of g.chunks.
func (g *rowGroup) listEncodedChunks(field *plan.Expression) []segment.Chunk {
	if _, isLoaded := g.fields[field.Name]; isLoaded || field.Operation != plan.Field || field.IsEventTime() {
		return nil
	}
	g.chunks = g.footer.AppendChunks(g.chunks[:0], g.index, field.Name)
	return g.chunks
}

// findOnlyChunk returns the element of chunks if there is exactly one, and it is not folded.
func findOnlyChunk(chunks []segment.Chunk) (chunk segment.Chunk, exists bool) {
	if len(chunks) != 1 || chunks[0].IsFolded {
		return chunk, false
	}
	return chunks[0], true
}

func (g *rowGroup) isReferencedTwice(chunk *segment.Chunk) bool {
	firstReference := slices.Index(g.referencedRanges, chunk.Range)
	return slices.Contains(g.referencedRanges[firstReference+1:], chunk.Range)
}

// keepPresentRows implements IS NOT NULL on all rows: the rows of the decoded values become the selection.
func (g *rowGroup) keepPresentRows(f *frame, field *plan.Expression) bool {
	chunk, exists := findOnlyChunk(g.listEncodedChunks(field))
	switch {
	case exists && chunk.ValueCount == chunk.RowCount:
		return true
	case !exists || len(f.selection) < chunk.RowCount || chunk.Kind.HasDictionary() && !g.isReferencedTwice(&chunk):
		return false
	}
	decoded := g.acquireDecodeBuffer()
	g.decodeChunk(&g.frameArena, decoded, &chunk, f.selection)
	f.selection = getPresentRows(decoded)
	g.fields[field.Name] = loadedField{wrapEntries(decoded), f.selection}
	return true
}

// keepMatchingRows evaluates a predicate on a string field block by block, and only where the block's filter and the
// predicate's Finder allow a match.
func (g *rowGroup) keepMatchingRows(f *frame, predicate *plan.Expression) bool {
	if !canSearch(predicate) {
		return false
	}
	isExcluded := func(chunk segment.Chunk) bool { return !predicate.Kernel.Constraint.AllowsKind(valueKinds[chunk.Kind]) }
	chunk, exists := findOnlyChunk(slices.DeleteFunc(g.listEncodedChunks(predicate.Arguments[0]), isExcluded))
	if !exists || chunk.Kind != batch.KindString || !g.isDense(f.selection) && chunk.Range.Size < minSearchedBytesPerRow*int64(chunk.RowCount) {
		return false
	}
	mark := g.stepArena.getMark()
	defer g.stepArena.releaseTo(mark)
	data, search := g.getChunkBytes(&chunk), g.newSearch(predicate)
	if g.isReferencedTwice(&chunk) && g.decoder.EstimateSearchedShare(data, search) > maxRepeatedShare {
		return false
	}
	rows := g.findRows(&g.frameArena, &chunk, search)
	if len(f.selection) < chunk.RowCount {
		rows = intersectRows(rows, f.selection)
	}
	f.selection = rows
	return true
}

// canSearch reports whether predicate tests stored strings, and can exclude most of them without being evaluated.
func canSearch(predicate *plan.Expression) bool {
	constraint := getConstraint(predicate)
	return constraint != nil && !predicate.Kernel.CanFail && (constraint.Finder != nil || constraint.TokenSets != nil)
}

// findRows returns the rows of a string chunk that search matches, in memory from storage.
func (g *rowGroup) findRows(storage *arena, chunk *segment.Chunk, search *segment.Search) []uint32 {
	filters := openChunkFilters(g.source, g.getMetadata())
	filter := filters.getFilter(chunk, search.TokenSets)
	// A filter costs about three searches, so a chunk gets one in place of the search that follows a miss.
	if filter == nil && filters.cache.HasMissed(chunk.Range) {
		filter = g.buildChunkFilter(chunk)
		filters.cache.PutFilter(chunk.Range, filter)
	}
	if !mayContainTokens(filter, search.TokenSets) {
		return identityCodes[:0:0]
	}
	rows, err := g.decoder.FindRows(storage.newCodes(chunk.RowCount)[:0], chunk, g.getChunkBytes(chunk), search)
	abortOnError(err)
	g.meter.Charge(1000 + chunk.RowCount)
	if len(rows) == 0 && filter == nil {
		filters.cache.RecordMiss(chunk.Range)
	}
	return rows
}

// newSearch REQUIRES: canSearch(predicate).
func (g *rowGroup) newSearch(predicate *plan.Expression) *segment.Search {
	arguments, constraint := g.newArguments(predicate), predicate.Kernel.Constraint
	search := &segment.Search{Match: func(text []byte) bool {
		arguments[0] = value.NewString(value.ViewString(text))
		g.meter.Charge(50 + len(text))
		return predicate.Kernel.Evaluate(&g.meter, arguments).IsTrue()
	}}
	if len(constraint.TokenSets) <= maxProbesPerFile {
		search.TokenSets = constraint.TokenSets
	}
	if constraint.Finder != nil {
		search.FindCandidate = func(text []byte, from, to int) int { return g.findCandidate(constraint.Finder, text, from, to) }
	}
	return search
}

// findCandidate is finder.FindCandidate in steps, between which it may yield.
func (w *workspace) findCandidate(finder *function.Finder, text []byte, from, to int) int {
	const stepSize = 128 << 10
	for ; from < to; from += stepSize {
		end := min(from+stepSize, to)
		if position := finder.FindCandidate(text, from, end); position >= 0 {
			w.meter.Charge(position - from)
			return position
		}
		w.meter.Charge(end - from)
	}
	return -1
}

// intersectRows keeps those of rows that are in others. Both ascend.
func intersectRows(rows, others []uint32) []uint32 {
	count := 0
	for index, position := 0, 0; index < len(rows) && position < len(others); {
		row, other := rows[index], others[position]
		rows[count] = row
		count, index, position = count+int(toByte(row == other)), index+int(toByte(row <= other)), position+int(toByte(row >= other))
	}
	return rows[:count]
}
