package scan

import (
	"bytes"
	"encoding/hex"
	"slices"
	"unicode/utf8"

	"github.com/zorvane/zorvane/internal/query/exec/vector"
	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/value"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment"
	"github.com/zorvane/zorvane/internal/storage/segment/token"
)

// Below minSearchedRows selected rows, evaluating each costs less than a search of their blocks. A chunk of fewer than
// minSearchedBytesPerRow has few distinct strings, so decoding it costs little more than finding its rows.
const (
	minSearchedRows        = 256
	minSearchedBytesPerRow = 2
)

// filterEncodedRows applies predicate to f without building a vector of its truth, and reports whether it could.
func (g *RowGroup) filterEncodedRows(f *vector.Frame, predicate *plan.Expression) bool {
	if predicate.Operation != plan.Call || len(f.Selection) < minSearchedRows && !g.isDense(f.Selection) {
		return false
	}
	if operand := predicate.Arguments[0]; predicate.IsCall("not") && operand.IsCall("is null") {
		return g.keepPresentRows(f, operand.Arguments[0])
	}
	return g.keepMatchingRows(f, predicate)
}

// listEncodedChunks returns the chunks of a field that is not decoded yet, and otherwise nothing. They are valid until the next use of g.chunks.
func (g *RowGroup) listEncodedChunks(field *plan.Expression) []segment.Chunk {
	if _, isLoaded := g.Fields[field.Name]; isLoaded || field.Operation != plan.Field || field.IsEventTime() {
		return nil
	}
	g.Chunks = g.footer.AppendChunks(g.Chunks[:0], g.index, field.Name)
	return g.Chunks
}

// findOnlyChunk returns the element of chunks if there is exactly one, and it is not folded.
func findOnlyChunk(chunks []segment.Chunk) (chunk segment.Chunk, exists bool) {
	if len(chunks) != 1 || chunks[0].IsFolded {
		return chunk, false
	}
	return chunks[0], true
}

func (g *RowGroup) isReferencedTwice(chunk *segment.Chunk) bool {
	firstReference := slices.Index(g.referencedRanges, chunk.Range)
	return slices.Contains(g.referencedRanges[firstReference+1:], chunk.Range)
}

// KeepPresentRows implements IS NOT NULL on all rows: the rows of the decoded values become the selection.
func (g *RowGroup) keepPresentRows(f *vector.Frame, field *plan.Expression) bool {
	chunk, exists := findOnlyChunk(g.listEncodedChunks(field))
	switch {
	case exists && chunk.ValueCount == chunk.RowCount:
		return true
	case !exists || len(f.Selection) < chunk.RowCount || chunk.Kind.HasDictionary() && !g.isReferencedTwice(&chunk):
		return false
	}
	decoded := g.AcquireDecodeBuffer()
	g.decodeChunk(&g.FrameArena, decoded, &chunk, f.Selection)
	f.Selection = getPresentRows(decoded)
	g.Fields[field.Name] = vector.LoadedField{Vector: g.wrapCanonicalEntries(decoded), Selection: f.Selection}
	return true
}

// keepMatchingRows evaluates a predicate on a string field block by block, and only where the block's filter and the
// predicate's Finder allow a match.
func (g *RowGroup) keepMatchingRows(f *vector.Frame, predicate *plan.Expression) bool {
	if !canSearch(predicate) {
		return false
	}
	isExcluded := func(chunk segment.Chunk) bool { return !predicate.Kernel.Constraint.AllowsKind(valueKinds[chunk.Kind]) }
	chunk, exists := findOnlyChunk(slices.DeleteFunc(g.listEncodedChunks(predicate.Arguments[0]), isExcluded))
	if !exists || chunk.Kind != batch.KindString {
		return false
	}
	isNeededAgain := g.isReferencedTwice(&chunk)
	if chunk.Range.Size < minSearchedBytesPerRow*int64(chunk.RowCount) && (isNeededAgain || !g.isDense(f.Selection)) {
		return false
	}
	defer g.StepArena.ReleaseTo(g.StepArena.GetMark())
	search := g.newSearch(predicate, value.String)
	if isNeededAgain {
		search.Values = g.AcquireDecodeBuffer()
	}
	if f.Selection = g.findRows(&g.FrameArena, &chunk, search, f.Selection); isNeededAgain {
		g.FrameArena.Charge(len(search.Values.Dictionary.Data) + 8*len(f.Selection))
		g.Fields[chunk.Name] = vector.LoadedField{Vector: wrapEntries(search.Values), Selection: f.Selection}
	}
	return true
}

// decodeLengths evaluates length(field) from the stored lengths of the strings. It returns nil for any other call, or if it cannot.
func (g *RowGroup) decodeLengths(call *plan.Expression, selection []uint32) *vector.Vector {
	if call.Name != "length" || len(selection) < minSearchedRows {
		return nil
	}
	chunk, exists := findOnlyChunk(g.listEncodedChunks(call.Arguments[0]))
	if !exists || chunk.Kind != batch.KindString || chunk.ValueCount < chunk.RowCount || chunk.Range.Size < minSearchedBytesPerRow*int64(chunk.RowCount) {
		return nil
	}
	lengths, err := g.Decoder.AppendLengths(g.StepArena.NewInts(len(selection))[:0], g.attachBlockCache(&chunk), g.getChunkBytes(&chunk), selection)
	vector.AbortOnError(err)
	g.Meter.Charge(1000 + 4*chunk.RowCount)
	return vector.NewIntVector(value.Int, lengths, vector.IdentityCodes[:len(lengths)])
}

// canSearch reports whether predicate tests stored strings, and can exclude most of them without being evaluated.
func canSearch(predicate *plan.Expression) bool {
	constraint := getConstraint(predicate)
	return constraint != nil && !predicate.Kernel.CanFail && (constraint.Finder != nil || constraint.TokenSets != nil)
}

// findRows returns the rows of selection that search matches in a string chunk, in memory from storage.
func (g *RowGroup) findRows(storage *vector.Arena, chunk *segment.Chunk, search *segment.Search, selection []uint32) []uint32 {
	search.Selection = g.getDecoderSelection(selection)
	filters := openChunkFilters(g.source, g.getMetadata())
	filter := filters.getFilter(chunk, search.TokenSets)
	// A filter costs about three searches of all blocks, so a chunk gets one in place of such a search that follows a miss.
	if filter == nil && g.isDense(selection) && filters.cache.HasMissed(chunk.Range) {
		filter = g.buildChunkFilter(chunk)
		filters.cache.PutFilter(chunk.Range, filter)
	}
	if !mayContainTokens(filter, search.TokenSets) {
		return vector.IdentityCodes[:0:0]
	}
	rows, err := g.Decoder.FindRows(storage.NewCodes(chunk.RowCount)[:0], g.attachBlockCache(chunk), g.getChunkBytes(chunk), search)
	vector.AbortOnError(err)
	g.Meter.Charge(1000 + chunk.RowCount)
	if len(rows) == 0 && filter == nil && g.isDense(selection) {
		filters.cache.RecordMiss(chunk.Range)
	}
	return rows
}

// newSearch returns the search for values of kind, String or Array. REQUIRES: canSearch(predicate).
func (g *RowGroup) newSearch(predicate *plan.Expression, kind value.Kind) *segment.Search {
	arguments, constraint := g.NewArguments(predicate), predicate.Kernel.Constraint
	var canonical []byte
	search := &segment.Search{MatchSize: constraint.MatchSize, Match: func(text []byte) bool {
		if kind == value.Array && value.MayHaveOptionalEscapes(value.ViewString(text)) {
			canonical = value.AppendCanonicalEscapes(canonical[:0], value.ViewString(text))
			text = canonical
		}
		arguments[0] = value.Value{Kind: kind, Text: value.ViewString(text)}
		g.Meter.Charge(50 + len(text))
		return predicate.Kernel.Evaluate(&g.Meter, arguments).IsTrue()
	}}
	if len(constraint.TokenSets) <= maxProbesPerFile {
		search.TokenSets = getStoredTokenSets(g.footer, constraint)
	}
	if constraint.Finder != nil {
		finder := constraint.Finder
		search.FindCandidate = func(text []byte, from, to int) int {
			if from == 0 && constraint.PlainFinder != nil {
				if finder = constraint.Finder; token.IsPlain(text) {
					finder = constraint.PlainFinder
				}
			}
			position := findCandidate(g.Workspace, finder, text, from, to)
			if kind != value.Array {
				return position
			} else if position >= 0 {
				to = position
			}
			if escape := findEscapedTokenByte(text, from, to); escape >= 0 {
				return escape
			}
			return position
		}
	}
	return search
}

// findEscapedTokenByte returns the first position from from to before to at which JSON text spells an ASCII token character as an
// escape, or -1. A finder does not see that character.
func findEscapedTokenByte(text []byte, from, to int) int {
	const prefix = `\u00`
	for ; from < to; from++ {
		offset := bytes.Index(text[from:min(to+len(prefix)-1, len(text))], []byte(prefix))
		if from += offset; offset < 0 || from+len(prefix)+2 > len(text) {
			break
		}
		var character [1]byte
		if _, err := hex.Decode(character[:], text[from+len(prefix):][:2]); err == nil && character[0] < utf8.RuneSelf && token.IsTokenRune(rune(character[0])) {
			return from
		}
	}
	return -1
}

// findCandidate is finder.FindCandidate in steps, between which it may yield.
func findCandidate(w *vector.Workspace, finder *function.Finder, text []byte, from, to int) int {
	const stepSize = 128 << 10
	for ; from < to; from += stepSize {
		end := min(from+stepSize, to)
		if position := finder.FindCandidate(text, from, end); position >= 0 {
			w.Meter.Charge(position - from)
			return position
		}
		w.Meter.Charge(end - from)
	}
	return -1
}
