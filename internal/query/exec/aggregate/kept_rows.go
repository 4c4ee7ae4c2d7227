package aggregate

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/zorvane/zorvane/internal/query/exec/codec"
	"github.com/zorvane/zorvane/internal/query/exec/vector"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryresult"
	"github.com/zorvane/zorvane/internal/query/value"
)

// Pieces of fewer than minPieceRowCount rows are joined, since their dictionaries would take more space and time than their rows.
const minPieceRowCount = 512

// KeptRows holds matching rows that are not aggregated yet. A merge aggregates those from the start of its plan's TimeRange on.
//
// Its pieces are valid in a partial result of the plan. Each lies in one cell, and has the number after that of the tallies, the bounds of its
// times, its row count, the unit of its times, each time as a multiple of that after the first, and a section of the other Plan.ListInputFields.
type KeptRows struct {
	plan   *plan.Plan
	cells  plan.GridSpan
	fields []*plan.Expression
	memory func(byteCount int)
	pieces queryresult.Partial
}

// NewKeptRows returns an empty list that charges r. REQUIRES: p.ListInputFields is not nil.
func NewKeptRows(p *plan.Plan, cells plan.GridSpan, r *vector.Runtime) *KeptRows {
	return &KeptRows{plan: p, cells: cells, fields: p.ListInputFields(), memory: r.Memory.Charge}
}

func getRowsNumber(p *plan.Plan) int { return len(p.Accumulators) + 2 }

// GetRowBounds returns the times of a piece of KeptRows.
func GetRowBounds(piece []byte) (plan.TimeRange, error) {
	if len(piece) > 0 {
		if _, numberSize := binary.Uvarint(piece[1:]); numberSize > 0 && len(piece) >= 1+numberSize+16 {
			words := piece[1+numberSize:]
			return plan.TimeRange{Min: int64(binary.LittleEndian.Uint64(words)), Max: int64(binary.LittleEndian.Uint64(words[8:]))}, nil
		}
	}
	return plan.TimeRange{}, codec.ErrMalformedPartial
}

// AddRows adds the selected rows of f. REQUIRES: they lie in one cell.
func (k *KeptRows) AddRows(f *vector.Frame) {
	defer f.StepArena.ReleaseTo(f.StepArena.GetMark())
	columns := make([]*vector.Vector, len(k.fields))
	for index, field := range k.fields {
		columns[index] = f.Evaluate(field)
	}
	k.addPiece(k.encodePiece(f.Workspace, columns))
}

func (k *KeptRows) addPiece(piece []byte) {
	k.memory(len(piece))
	k.pieces = append(k.pieces, piece)
}

// encodePiece takes a vector for each of k.fields.
func (k *KeptRows) encodePiece(w *vector.Workspace, columns []*vector.Vector) []byte {
	rowCount := len(columns[0].Codes)
	offsets := vector.Gather(w.StepArena.NewInts(rowCount), columns[0].Ints, columns[0].Codes)
	bounds := plan.TimeRange{Min: slices.Min(offsets), Max: slices.Max(offsets)}
	for row := range offsets {
		offsets[row] -= bounds.Min
	}
	// Most sources have times in microseconds or milliseconds, which saves 10 or 20 bits a row.
	unit := 1
	for ; unit < 1e9 && !slices.ContainsFunc(offsets, func(offset int64) bool { return offset%1000 != 0 }); unit *= 1000 {
		for row := range offsets {
			offsets[row] /= 1000
		}
	}
	w.Meter.Charge(6 * rowCount)
	return codec.EncodePiece(w, func(out *codec.Encoder) {
		out.WriteCount(getRowsNumber(k.plan))
		out.WriteWord(uint64(bounds.Min))
		out.WriteWord(uint64(bounds.Max))
		out.WriteCount(rowCount)
		out.WriteCount(unit)
		if out.WriteInts(offsets); len(columns) > 1 {
			// With the times among its keys, the writer does not take a single field for a key whose rows differ.
			section := newSectionWriter(&w.StepArena, columns, nil, nil)
			section.Encoder = out
			out.WriteCount(rowCount)
			for _, column := range columns[1:] {
				section.writeKey(column, vector.IdentityCodes[:rowCount])
			}
		}
	})
}

// rowsHeader is the start of a piece of KeptRows.
type rowsHeader struct {
	bounds   plan.TimeRange
	rowCount int
}

// readRowsHeader continues after the number of a piece.
func readRowsHeader(in *codec.Decoder) rowsHeader {
	return rowsHeader{plan.TimeRange{Min: int64(in.ReadWord()), Max: int64(in.ReadWord())}, in.ReadIndex(vector.MaxFrameRows + 1)}
}

// readColumns continues after h, and returns fieldCount vectors.
func (h rowsHeader) readColumns(in *codec.Decoder, fieldCount int) []*vector.Vector {
	unit := int64(in.ReadIndex(1e9 + 1))
	times := in.ReadInts(h.rowCount)
	for row, offset := range times {
		times[row] = h.bounds.Min + offset*unit
	}
	columns := []*vector.Vector{vector.NewIntVector(value.Time, times, vector.IdentityCodes[:h.rowCount])}
	if fieldCount > 1 {
		columns = append(columns, readSectionKeys(in, fieldCount-1)...)
		in.Require(len(columns[1].Codes) == h.rowCount)
	}
	return columns
}

// smallPiece is a piece of KeptRows whose header in has read.
type smallPiece struct {
	rowsHeader
	data []byte
	in   *codec.Decoder
}

// Encode returns the rows as a partial result.
func (k *KeptRows) Encode(w *vector.Workspace) (partial queryresult.Partial) {
	var small []smallPiece
	for _, piece := range k.pieces {
		in := codec.OpenPiece(w, piece)
		in.Require(in.ReadIndex(getRowsNumber(k.plan)+1) == getRowsNumber(k.plan))
		if header := readRowsHeader(in); header.rowCount < minPieceRowCount {
			small = append(small, smallPiece{header, piece, in})
		} else {
			partial = append(partial, piece)
		}
	}
	slices.SortFunc(small, func(a, b smallPiece) int { return cmp.Compare(a.bounds.Min, b.bounds.Min) })
	for len(small) > 0 {
		cell, count, rowCount := k.cells.GetCell(small[0].bounds.Min), 1, small[0].rowCount
		for ; count < len(small) && small[count].bounds.Max <= cell.Max && rowCount < 32*minPieceRowCount; count++ {
			rowCount += small[count].rowCount
		}
		partial, small = append(partial, k.joinPieces(w, small[:count])), small[count:]
	}
	return partial
}

func (k *KeptRows) joinPieces(w *vector.Workspace, pieces []smallPiece) []byte {
	if len(pieces) == 1 {
		return pieces[0].data
	}
	defer w.StepArena.ReleaseTo(w.StepArena.GetMark())
	parts, columns := make([][]*vector.Vector, len(k.fields)), make([]*vector.Vector, len(k.fields))
	for _, piece := range pieces {
		for index, column := range piece.readColumns(piece.in, len(k.fields)) {
			parts[index] = append(parts[index], column)
		}
	}
	for index := range columns {
		columns[index] = concatenateVectors(w, parts[index])
	}
	return k.encodePiece(w, columns)
}

// concatenateVectors returns the rows of parts in order. Equal strings share an entry.
func concatenateVectors(w *vector.Workspace, parts []*vector.Vector) *vector.Vector {
	var rowCount, entryCount int
	for _, part := range parts {
		rowCount, entryCount = rowCount+len(part.Codes), entryCount+part.EntryCount
	}
	// Entry 0 is NULL.
	entries, kinds := w.StepArena.NewValues(1 + entryCount)[:1], vector.GetKindBits(value.Value{})
	entries[0] = value.Value{}
	codes, stringCodes := w.StepArena.NewCodes(rowCount)[:0], map[string]uint32{}
	for _, part := range parts {
		newCodes := vector.Fill(w.StepArena.NewCodes(part.CodeLimit), 0)
		for code := range part.EntryCount {
			entry, newCode := part.GetEntry(uint32(code)), uint32(len(entries))
			if entry.Kind == value.String {
				if existing, exists := stringCodes[entry.Text]; exists {
					newCodes[code] = existing
					continue
				}
				stringCodes[entry.Text] = newCode
			}
			newCodes[code], entries, kinds = newCode, append(entries, entry), kinds|vector.GetKindBits(entry)
		}
		for _, code := range part.Codes {
			codes = append(codes, newCodes[code])
		}
		w.Meter.Charge(20*part.EntryCount + len(part.Codes))
	}
	return w.UnboxEntries(vector.NewBoxedVector(entries, codes), kinds)
}

// Merge adds a result of Encode. It copies the pieces, so that they do not retain a larger message.
func (k *KeptRows) Merge(w *vector.Workspace, partial queryresult.Partial) {
	for _, piece := range partial {
		w.Meter.Charge(len(piece))
		k.addPiece(slices.Clone(piece))
	}
}

// keptInput presents a piece of KeptRows as the input of a frame.
type keptInput struct {
	storage *vector.Arena
	fields  []*plan.Expression
	columns []*vector.Vector
}

func (k keptInput) LoadVector(leaf *plan.Expression, selection []uint32) *vector.Vector {
	index := slices.IndexFunc(k.fields, func(field *plan.Expression) bool { return field.Name == leaf.Name })
	return k.columns[index].SelectRows(k.storage, selection).DropUnusedEntries(k.storage)
}

// mergeKeptRows aggregates the rows of a piece of KeptRows, whose number in has read.
func (g *GroupTable) mergeKeptRows(w *vector.Workspace, in *codec.Decoder) {
	defer w.StepArena.ReleaseTo(w.StepArena.GetMark())
	header, start := readRowsHeader(in), g.plan.TimeRange.Min
	if header.bounds.Max < start {
		return
	} else if g.inputFields == nil {
		g.inputFields = g.plan.ListInputFields()
	}
	input := keptInput{storage: &w.StepArena, fields: g.inputFields, columns: header.readColumns(in, len(g.inputFields))}
	selection := vector.IdentityCodes[:header.rowCount]
	if header.bounds.Min < start {
		selection = w.StepArena.NewCodes(header.rowCount)[:0]
		for row, time := range input.columns[0].Ints {
			if time >= start {
				selection = append(selection, uint32(row))
			}
		}
	}
	if len(selection) > 0 {
		g.AddRows(&vector.Frame{Workspace: w, Input: input, Selection: selection})
	}
}
