package exec

import (
	"cmp"
	"context"
	"slices"

	"github.com/zorvane/zorvane/internal/batch"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/value"
	"github.com/zorvane/zorvane/internal/segment"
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

// loadedField is a decoded field, with one code for each row of selection.
type loadedField struct {
	vector    *vector
	selection []uint32
}

// rowGroup is the input of a scan. It fetches and decodes each field at most
// once, and only for the rows that are still selected when the field is first needed.
type rowGroup struct {
	*workspace
	ctx    context.Context
	source Source
	stats  *Stats
	footer *segment.Footer
	index  int
	// fetched is sorted by offset, and its ranges do not overlap.
	fetched []fetchedRange
	// outputRanges is what the rows that pass the filter will need.
	outputRanges []segment.Range
	// referencedRanges holds the range of a chunk once for each expression that reads it.
	referencedRanges []segment.Range
	// isOneGroup is set if every row belongs to the query's only group.
	isOneGroup bool
}

func (g *rowGroup) getMetadata() *segment.RowGroup { return &g.footer.RowGroups[g.index] }

// findConstantBucket returns the value of a call such as time_bucket over _time if the row group lies within one bucket.
func (g *rowGroup) findConstantBucket(call *plan.Expression) (value.Value, bool) {
	if call.Kernel.FloorTimes == nil || !call.Arguments[call.Kernel.Subject].IsEventTime() {
		return value.Value{}, false
	}
	bounds := []int64{g.getMetadata().MinTime, g.getMetadata().MaxTime}
	call.Kernel.FloorTimes(bounds, bounds)
	return value.NewTime(bounds[0]), bounds[0] == bounds[1]
}

// findTimeExtreme returns the value of min(_time) or max(_time) if the footer has it.
func (g *rowGroup) findTimeExtreme(accumulator plan.Accumulator) (value.Value, bool) {
	isKnown := g.isOneGroup && accumulator.Filter == nil && len(accumulator.Arguments) == 1 && accumulator.Arguments[0].IsEventTime()
	if accumulator.State == plan.MinState {
		return value.NewTime(g.getMetadata().MinTime), isKnown
	}
	return value.NewTime(g.getMetadata().MaxTime), isKnown && accumulator.State == plan.MaxState
}

// appendRanges appends the byte ranges that evaluating expression reads.
func (g *rowGroup) appendRanges(ranges []segment.Range, expression *plan.Expression) []segment.Range {
	g.meter.Charge(50)
	switch expression.Operation {
	case plan.Event:
		return append(ranges, g.getMetadata().Range)
	case plan.AnyField:
		for _, chunk := range g.listAllChunks() {
			if chunk.Kind == batch.KindString || chunk.IsFolded {
				ranges = append(ranges, chunk.Range)
			}
		}
	case plan.Field:
		g.chunks = g.footer.AppendChunks(g.chunks[:0], g.index, expression.Name)
		for index := range g.chunks {
			ranges = append(ranges, g.chunks[index].Range)
		}
	case plan.Call:
		if _, isConstant := g.findConstantBucket(expression); isConstant {
			break
		} else if expression.Name == "is null" {
			return g.appendPresenceRanges(ranges, expression.Arguments[0])
		}
		for _, argument := range expression.Arguments {
			ranges = g.appendRanges(ranges, argument)
		}
	}
	if len(ranges) > maxFrameRows {
		return append(ranges[:0], g.getMetadata().Range)
	}
	return ranges
}

// listAllChunks returns the chunks other than _time. The overflow chunk, if any, is the last and the only folded one.
func (g *rowGroup) listAllChunks() []segment.Chunk {
	g.allChunks = g.footer.AppendAllChunks(g.allChunks[:0], g.index)
	if overflow, ok := g.footer.GetOverflowChunk(g.index); ok {
		overflow.IsFolded = true
		g.allChunks = append(g.allChunks, overflow)
	}
	g.meter.Charge(50 * len(g.allChunks))
	return g.allChunks
}

// findBytes returns the content of location, or false if it was not fetched.
func (g *rowGroup) findBytes(location segment.Range) ([]byte, bool) {
	index, _ := slices.BinarySearchFunc(g.fetched, location.Offset+1, func(f fetchedRange, offset int64) int { return cmp.Compare(f.Offset, offset) })
	if index == 0 || g.fetched[index-1].End() < location.End() {
		return nil, false
	}
	location.Offset -= g.fetched[index-1].Offset
	return location.Slice(g.fetched[index-1].data), true
}

// fetchRanges reads the missing ones of ranges in one call. It reorders ranges.
func (g *rowGroup) fetchRanges(ranges []segment.Range) {
	ranges = slices.DeleteFunc(ranges, func(location segment.Range) bool { _, found := g.findBytes(location); return found })
	if len(ranges) == 0 {
		return
	}
	if whole := g.getMetadata().Range; slices.Contains(ranges, whole) {
		ranges, g.fetched = append(ranges[:0], whole), g.fetched[:0]
	}
	slices.SortFunc(ranges, func(a, b segment.Range) int { return cmp.Compare(a.Offset, b.Offset) })
	ranges = slices.Compact(ranges)
	for index, data := range g.readRanges(g.ctx, g.source, ranges, g.stats) {
		g.fetched = append(g.fetched, fetchedRange{ranges[index], data})
	}
	slices.SortFunc(g.fetched, func(a, b fetchedRange) int { return cmp.Compare(a.Offset, b.Offset) })
}

func (g *rowGroup) fetchOutputs() {
	g.fetchRanges(g.outputRanges)
	g.outputRanges = nil
}

func (g *rowGroup) getChunkBytes(chunk *segment.Chunk) []byte {
	data, found := g.findBytes(chunk.Range)
	if !found {
		g.fetchRanges([]segment.Range{chunk.Range})
		data, _ = g.findBytes(chunk.Range)
	}
	return data
}

// getDecoderSelection returns nil if all rows are selected.
func (g *rowGroup) getDecoderSelection(selection []uint32) []uint32 {
	if len(selection) == g.getMetadata().RowCount {
		return nil
	}
	return selection
}

// decodeChunk decodes the selected rows into decoded, and charges its size to storage.
func (g *rowGroup) decodeChunk(storage *arena, decoded *segment.Vector, chunk *segment.Chunk, selection []uint32) {
	abortOnError(g.decoder.DecodeChunk(decoded, chunk, g.getChunkBytes(chunk), g.getDecoderSelection(selection)))
	size := len(decoded.Dictionary.Data) + 4*(len(decoded.Rows)+len(decoded.Codes)+len(decoded.Dictionary.Offsets)) + 8*(len(decoded.Ints)+len(decoded.Floats))
	storage.charge(size)
	g.meter.Charge(1000 + size + chunk.RowCount)
}

// wrapEntries returns a vector with the entries of decoded and one code per present value.
func wrapEntries(decoded *segment.Vector) *vector {
	v := &vector{kind: valueKinds[decoded.Kind], codes: decoded.Codes}
	switch decoded.Kind {
	case batch.KindBool, batch.KindInt:
		v.layout, v.ints, v.entryCount = layoutInts, decoded.Ints, len(decoded.Ints)
	case batch.KindFloat:
		v.layout, v.floats, v.entryCount = layoutFloats, decoded.Floats, len(decoded.Floats)
	default:
		v.layout, v.text, v.offsets, v.entryCount = layoutStrings, decoded.Dictionary.Data, decoded.Dictionary.Offsets, decoded.Dictionary.Len()
	}
	if v.codeLimit = v.entryCount; !decoded.HasCodes {
		v.codes = identityCodes
	}
	v.codes = v.codes[:decoded.ValueCount]
	return v
}

// getPresentRows returns the position within the selection of each value of decoded.
func getPresentRows(decoded *segment.Vector) []uint32 {
	if decoded.ValueCount == decoded.RowCount {
		return identityCodes[:decoded.ValueCount]
	}
	return decoded.Rows[:decoded.ValueCount]
}

func (g *rowGroup) loadVector(leaf *plan.Expression, selection []uint32) *vector {
	if leaf.Operation == plan.AnyField {
		return g.searchAllFields(leaf, selection)
	}
	field, found := g.fields[leaf.Name]
	if !found {
		field = g.decodeField(leaf.Name, selection)
	}
	switch {
	case len(field.selection) == len(selection):
	case len(field.selection) == g.getMetadata().RowCount:
		field.vector = field.vector.withCodes(gather(g.frameArena.newCodes(len(selection)), field.vector.codes, selection))
	default:
		codes, position := g.frameArena.newCodes(len(selection)), 0
		for index, row := range selection {
			for field.selection[position] != row {
				position++
			}
			codes[index] = field.vector.codes[position]
		}
		field.vector = field.vector.withCodes(codes)
	}
	field = loadedField{field.vector.dropUnusedEntries(&g.frameArena), selection}
	g.fields[leaf.Name] = field
	return field.vector
}

// isDense reports whether selection is best served by a decode of all rows. Finding the value of a selected row costs about
// four times as much as decoding a row.
func (g *rowGroup) isDense(selection []uint32) bool {
	return len(selection) >= g.getMetadata().RowCount/4
}

// decodeField joins the chunks of all kinds of a field into one vector, for neededRows or for all rows.
func (g *rowGroup) decodeField(name string, neededRows []uint32) loadedField {
	selection := neededRows
	if g.isDense(selection) {
		selection = identityCodes[:g.getMetadata().RowCount]
	}
	var parts []*vector
	var presentRows [][]uint32
	entryCount := 0
	g.chunks = g.footer.AppendChunks(g.chunks[:0], g.index, name)
	for index := range g.chunks {
		decoded := g.acquireDecodeBuffer()
		if g.decodeChunk(&g.frameArena, decoded, &g.chunks[index], selection); decoded.ValueCount > 0 {
			parts, presentRows = append(parts, wrapEntries(decoded)), append(presentRows, getPresentRows(decoded))
			entryCount += parts[len(parts)-1].entryCount
		}
	}
	if len(parts) == 0 {
		return loadedField{newConstantVector(value.Value{}, len(neededRows)), neededRows}
	}
	result := parts[0]
	if name == batch.TimeName {
		result.kind = value.Time
	}
	if len(result.codes) == len(selection) {
		return loadedField{result, selection}
	}
	// Fields of one kind of event are present in the same rows, so a filter on one often selects exactly those of another.
	if len(parts) == 1 && len(selection) != len(neededRows) && slices.Equal(presentRows[0], neededRows) {
		return loadedField{result, neededRows}
	}
	if len(parts) > 1 {
		result = newBoxedVector(g.frameArena.newValues(entryCount), nil)
	}
	codes, firstCode := fill(g.frameArena.newCodes(len(selection)), uint32(entryCount)), uint32(0)
	for index, part := range parts {
		partCodes := part.codes[:len(presentRows[index])]
		for i, row := range presentRows[index] {
			codes[row] = firstCode + partCodes[i]
		}
		if len(parts) > 1 {
			part.boxEntries(result.boxed[firstCode:])
		}
		firstCode += uint32(part.entryCount)
	}
	result.codes, result.codeLimit = codes, entryCount+1
	return loadedField{result, selection}
}
