package scan

import (
	"cmp"
	"context"
	"slices"

	"github.com/zorvane/zorvane/internal/query/exec/vector"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryresult"
	"github.com/zorvane/zorvane/internal/query/value"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment"
)

var valueKinds = [batch.KindCount]value.Kind{
	batch.KindBool: value.Bool, batch.KindInt: value.Int, batch.KindFloat: value.Float, batch.KindString: value.String, batch.KindArray: value.Array,
}

// eventTime is the expression _time.
var eventTime = &plan.Expression{Operation: plan.Field, Name: batch.TimeName}

// fetchedRange is a byte range with its content.
type fetchedRange struct {
	segment.Range
	data []byte
}

// RowGroup is the input of a scan. It fetches and decodes each field at most
// once, and only for the rows that are still selected when the field is first needed.
type RowGroup struct {
	*vector.Workspace
	ctx    context.Context
	source Source
	stats  *queryresult.ScanStats
	footer *segment.Footer
	index  int
	// indexes has the token filters that simplifyFilter has read.
	indexes pruner
	// fetched is sorted by offset, and its ranges do not overlap.
	fetched []fetchedRange
	// OutputRanges is what the rows that pass the filter will need.
	OutputRanges []segment.Range
	// referencedRanges holds the range of a chunk once for each expression that reads it.
	referencedRanges []segment.Range
	// isOneGroup is set if every row belongs to the query's only group.
	isOneGroup bool
	// hiddenRows is nil unless a deletion matches some rows.
	hiddenRows batch.RowSet
	// sharedSelection is nil before ShareFields.
	sharedSelection []uint32
}

func (g *RowGroup) getMetadata() *segment.RowGroup { return &g.footer.RowGroups[g.index] }

var _ vector.EncodedInput = (*RowGroup)(nil)

// EvaluateCall implements [vector.EncodedInput].
func (g *RowGroup) EvaluateCall(call *plan.Expression, selection []uint32) *vector.Vector {
	if bucket, isConstant := g.findConstantBucket(call); isConstant {
		return vector.NewConstantVector(bucket, len(selection))
	} else if call.IsCall("coalesce") {
		return g.evaluateNeededChoices(call, selection)
	}
	return g.decodeLengths(call, selection)
}

// findConstantBucket returns the value of a call such as time_bucket over _time if the row group lies within one bucket.
func (g *RowGroup) findConstantBucket(call *plan.Expression) (value.Value, bool) {
	if call.Kernel.FloorTimes == nil || !call.Arguments[call.Kernel.Subject].IsEventTime() {
		return value.Value{}, false
	}
	bounds := []int64{g.getMetadata().MinTime, g.getMetadata().MaxTime}
	call.Kernel.FloorTimes(bounds, bounds)
	return value.NewTime(bounds[0]), bounds[0] == bounds[1]
}

// FindTimeExtreme returns the value of min(_time) or max(_time) if the footer has it.
func (g *RowGroup) FindTimeExtreme(accumulator plan.Accumulator) (value.Value, bool) {
	isKnown := g.isOneGroup && accumulator.Filter == nil && len(accumulator.Arguments) == 1 && accumulator.Arguments[0].IsEventTime()
	if accumulator.State == plan.MinState {
		return value.NewTime(g.getMetadata().MinTime), isKnown
	}
	return value.NewTime(g.getMetadata().MaxTime), isKnown && accumulator.State == plan.MaxState
}

// appendRanges appends the byte ranges that evaluating expression reads.
func (g *RowGroup) appendRanges(ranges []segment.Range, expression *plan.Expression) []segment.Range {
	g.Meter.Charge(50)
	switch expression.Operation {
	case plan.Event:
		return append(ranges, g.getMetadata().Range)
	case plan.AnyField:
		for _, chunk := range g.listAllChunks() {
			if chunk.IsFolded || g.indexes.mayMatchChunk(expression.Kernel.Constraint, &chunk, g.index) {
				ranges = append(ranges, chunk.Range)
			}
		}
	case plan.Field:
		g.Chunks = g.footer.AppendChunks(g.Chunks[:0], g.index, expression.Name)
		for index := range g.Chunks {
			ranges = append(ranges, g.Chunks[index].Range)
		}
	case plan.Call:
		if _, isConstant := g.findConstantBucket(expression); isConstant {
			break
		} else if expression.Name == "is null" {
			return g.appendPresenceRanges(ranges, expression.Arguments[0])
		}
		arguments := expression.Arguments
		if expression.IsCall("coalesce") {
			arguments = g.indexes.listNeededChoices(expression, g.index)
		}
		for _, argument := range arguments {
			ranges = g.appendRanges(ranges, argument)
		}
	}
	if len(ranges) > vector.MaxFrameRows {
		return append(ranges[:0], g.getMetadata().Range)
	}
	return ranges
}

// listAllChunks returns the chunks other than _time. The overflow chunk, if any, is the last and the only folded one.
func (g *RowGroup) listAllChunks() []segment.Chunk {
	g.AllChunks = g.footer.AppendAllChunks(g.AllChunks[:0], g.index)
	if overflow, ok := g.footer.GetOverflowChunk(g.index); ok {
		overflow.IsFolded = true
		g.AllChunks = append(g.AllChunks, overflow)
	}
	g.Meter.Charge(50 * len(g.AllChunks))
	return g.AllChunks
}

// findBytes returns the content of location, or false if it was not fetched.
func (g *RowGroup) findBytes(location segment.Range) ([]byte, bool) {
	index, _ := slices.BinarySearchFunc(g.fetched, location.Offset+1, func(f fetchedRange, offset int64) int { return cmp.Compare(f.Offset, offset) })
	if index == 0 || g.fetched[index-1].End() < location.End() {
		return nil, false
	}
	location.Offset -= g.fetched[index-1].Offset
	return location.Slice(g.fetched[index-1].data), true
}

// fetchRanges reads the missing ones of ranges in one call. It reorders ranges.
func (g *RowGroup) fetchRanges(ranges []segment.Range) {
	ranges = slices.DeleteFunc(ranges, func(location segment.Range) bool { _, found := g.findBytes(location); return found })
	if len(ranges) == 0 {
		return
	}
	if whole := g.getMetadata().Range; slices.Contains(ranges, whole) {
		ranges, g.fetched = append(ranges[:0], whole), g.fetched[:0]
	}
	slices.SortFunc(ranges, func(a, b segment.Range) int { return cmp.Compare(a.Offset, b.Offset) })
	ranges = slices.Compact(ranges)
	for index, data := range readRanges(g.ctx, g.Workspace, g.source, ranges, g.stats) {
		g.fetched = append(g.fetched, fetchedRange{ranges[index], data})
	}
	slices.SortFunc(g.fetched, func(a, b fetchedRange) int { return cmp.Compare(a.Offset, b.Offset) })
}

// FetchOutputs fetches OutputRanges.
func (g *RowGroup) FetchOutputs() {
	g.fetchRanges(g.OutputRanges)
	g.OutputRanges = nil
}

func (g *RowGroup) getChunkBytes(chunk *segment.Chunk) []byte {
	data, found := g.findBytes(chunk.Range)
	if !found {
		g.fetchRanges([]segment.Range{chunk.Range})
		data, _ = g.findBytes(chunk.Range)
	}
	return data
}

// attachBlockCache returns a copy of chunk with the source's cache, if it has one. The workspace must not retain the source.
func (g *RowGroup) attachBlockCache(chunk *segment.Chunk) *segment.Chunk {
	attached := *chunk
	attached.Blocks, _ = g.source.(segment.BlockCache)
	return &attached
}

// getDecoderSelection returns nil if all rows are selected.
func (g *RowGroup) getDecoderSelection(selection []uint32) []uint32 {
	if len(selection) == g.getMetadata().RowCount {
		return nil
	}
	return selection
}

// decodeChunk decodes the selected rows into decoded, and charges its size to storage.
func (g *RowGroup) decodeChunk(storage *vector.Arena, decoded *segment.Vector, chunk *segment.Chunk, selection []uint32) {
	vector.AbortOnError(g.Decoder.DecodeChunk(decoded, g.attachBlockCache(chunk), g.getChunkBytes(chunk), g.getDecoderSelection(selection)))
	size := len(decoded.Dictionary.Data) + 4*(len(decoded.Rows)+len(decoded.Codes)+len(decoded.Dictionary.Offsets)) + 8*(len(decoded.Ints)+len(decoded.Floats))
	storage.Charge(size)
	g.Meter.Charge(1000 + size + chunk.RowCount)
}

// wrapEntries returns a vector with the entries of decoded and one code per present value.
func wrapEntries(decoded *segment.Vector) *vector.Vector {
	v := &vector.Vector{Kind: valueKinds[decoded.Kind], Codes: decoded.Codes}
	switch decoded.Kind {
	case batch.KindBool, batch.KindInt:
		v.Layout, v.Ints, v.EntryCount = vector.LayoutInts, decoded.Ints, len(decoded.Ints)
	case batch.KindFloat:
		v.Layout, v.Floats, v.EntryCount = vector.LayoutFloats, decoded.Floats, len(decoded.Floats)
	default:
		v.Layout, v.Text, v.Offsets, v.EntryCount = vector.LayoutStrings, decoded.Dictionary.Data, decoded.Dictionary.Offsets, decoded.Dictionary.Len()
	}
	if v.CodeLimit = v.EntryCount; !decoded.HasCodes {
		v.Codes = vector.IdentityCodes
	}
	v.Codes = v.Codes[:decoded.ValueCount]
	return v
}

// wrapCanonicalEntries is wrapEntries for values that may be compared.
func (g *RowGroup) wrapCanonicalEntries(decoded *segment.Vector) *vector.Vector {
	return g.CanonicalizeArrays(wrapEntries(decoded))
}

// getPresentRows returns the position within the selection of each value of decoded.
func getPresentRows(decoded *segment.Vector) []uint32 {
	if decoded.ValueCount == decoded.RowCount {
		return vector.IdentityCodes[:decoded.ValueCount]
	}
	return decoded.Rows[:decoded.ValueCount]
}

// LoadVector implements [vector.Input].
func (g *RowGroup) LoadVector(leaf *plan.Expression, selection []uint32) *vector.Vector {
	if leaf.Operation == plan.AnyField {
		return g.searchAllFields(leaf, selection)
	} else if g.sharedSelection != nil {
		return g.loadSharedField(leaf.Name, selection)
	}
	field, found := g.Fields[leaf.Name]
	if !found {
		field = g.decodeField(leaf.Name, selection)
	}
	switch {
	case len(field.Selection) == len(selection):
	case len(field.Selection) == g.getMetadata().RowCount:
		field.Vector = field.Vector.WithCodes(vector.Gather(g.FrameArena.NewCodes(len(selection)), field.Vector.Codes, selection))
	default:
		codes, position := g.FrameArena.NewCodes(len(selection)), 0
		for index, row := range selection {
			for field.Selection[position] != row {
				position++
			}
			codes[index] = field.Vector.Codes[position]
		}
		field.Vector = field.Vector.WithCodes(codes)
	}
	field = vector.LoadedField{Vector: field.Vector.DropUnusedEntries(&g.FrameArena), Selection: selection}
	g.Fields[leaf.Name] = field
	return field.Vector
}

// isDense reports whether selection is best served by a decode of all rows. Finding the value of a selected row costs about
// four times as much as decoding a row.
func (g *RowGroup) isDense(selection []uint32) bool {
	return len(selection) >= g.getMetadata().RowCount/4
}

// hasLongText reports whether keeping the strings of unselected rows costs more than finding those of the selected ones.
func hasLongText(chunk segment.Chunk) bool {
	const minStoredBytesPerRow = 16
	return chunk.Kind == batch.KindString && chunk.Range.Size >= minStoredBytesPerRow*int64(chunk.RowCount)
}

// decodeField joins the chunks of all kinds of a field into one vector, for neededRows or for all rows.
func (g *RowGroup) decodeField(name string, neededRows []uint32) vector.LoadedField {
	selection := neededRows
	g.Chunks = g.footer.AppendChunks(g.Chunks[:0], g.index, name)
	if g.isDense(selection) && !slices.ContainsFunc(g.Chunks, hasLongText) {
		selection = vector.IdentityCodes[:g.getMetadata().RowCount]
	}
	var parts []*vector.Vector
	var presentRows [][]uint32
	entryCount := 0
	for index := range g.Chunks {
		decoded := g.AcquireDecodeBuffer()
		if g.decodeChunk(&g.FrameArena, decoded, &g.Chunks[index], selection); decoded.ValueCount > 0 {
			parts, presentRows = append(parts, g.wrapCanonicalEntries(decoded)), append(presentRows, getPresentRows(decoded))
			entryCount += parts[len(parts)-1].EntryCount
		}
	}
	if len(parts) == 0 {
		return vector.LoadedField{Vector: vector.NewConstantVector(value.Value{}, len(neededRows)), Selection: neededRows}
	}
	result := parts[0]
	if name == batch.TimeName {
		result.Kind = value.Time
	}
	if len(result.Codes) == len(selection) {
		return vector.LoadedField{Vector: result, Selection: selection}
	}
	// Fields of one kind of event are present in the same rows, so a filter on one often selects exactly those of another.
	if len(parts) == 1 && len(selection) != len(neededRows) && slices.Equal(presentRows[0], neededRows) {
		return vector.LoadedField{Vector: result, Selection: neededRows}
	}
	if len(parts) > 1 {
		result = vector.NewBoxedVector(g.FrameArena.NewValues(entryCount), nil)
	}
	codes, firstCode := vector.Fill(g.FrameArena.NewCodes(len(selection)), uint32(entryCount)), uint32(0)
	for index, part := range parts {
		partCodes := part.Codes[:len(presentRows[index])]
		for i, row := range presentRows[index] {
			codes[row] = firstCode + partCodes[i]
		}
		if len(parts) > 1 {
			part.BoxEntries(result.Boxed[firstCode:])
		}
		firstCode += uint32(part.EntryCount)
	}
	result.Codes, result.CodeLimit = codes, entryCount+1
	return vector.LoadedField{Vector: result, Selection: selection}
}
