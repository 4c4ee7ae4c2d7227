package aggregate

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/zorvane/zorvane/internal/query/exec/codec"
	"github.com/zorvane/zorvane/internal/query/exec/vector"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryresult"
)

// KeptRows holds matching rows that are not aggregated yet, so that [RestrictRows] can remove the oldest.
//
// Its pieces are valid in a partial result of the plan. Each has the number after that of the tallies, the least time of the rows
// that count, and a section whose keys are Plan.ListInputFields.
type KeptRows struct {
	plan   *plan.Plan
	fields []*plan.Expression
	memory func(byteCount int)
	pieces queryresult.Partial
}

// NewKeptRows returns an empty list that charges r. REQUIRES: p.ListInputFields is not nil.
func NewKeptRows(p *plan.Plan, r *vector.Runtime) *KeptRows {
	return &KeptRows{plan: p, fields: p.ListInputFields(), memory: r.Memory.Charge}
}

func getRowsNumber(p *plan.Plan) int { return len(p.Accumulators) + 2 }

// AddRows adds the selected rows of f.
func (k *KeptRows) AddRows(f *vector.Frame) {
	defer f.StepArena.ReleaseTo(f.StepArena.GetMark())
	columns := make([]*vector.Vector, len(k.fields))
	for index, field := range k.fields {
		columns[index] = f.Evaluate(field)
	}
	k.addPiece(codec.EncodePiece(f.Workspace, func(out *codec.Encoder) {
		out.WriteCount(getRowsNumber(k.plan))
		out.WriteWord(1 << 63) // math.MinInt64
		newSectionWriter(&f.StepArena, columns, nil, nil).writeKeys(out, vector.IdentityCodes[:len(f.Selection)])
	}))
}

func (k *KeptRows) addPiece(piece []byte) {
	k.memory(len(piece))
	k.pieces = append(k.pieces, piece)
}

// Encode returns the rows as a partial result.
func (k *KeptRows) Encode(*vector.Workspace) queryresult.Partial { return slices.Clip(k.pieces) }

// Merge adds a result of Encode. It copies the pieces, so that they do not retain a larger message.
func (k *KeptRows) Merge(w *vector.Workspace, partial queryresult.Partial) {
	for _, piece := range partial {
		w.Meter.Charge(len(piece))
		k.addPiece(slices.Clone(piece))
	}
}

// RestrictRows returns a copy of partial without the rows before start. REQUIRES: each piece is from a KeptRows.
func RestrictRows(partial queryresult.Partial, start int64) queryresult.Partial {
	restricted := make(queryresult.Partial, len(partial))
	for index, piece := range partial {
		restricted[index] = slices.Clone(piece)
		_, numberSize := binary.Uvarint(piece[1:])
		bound := restricted[index][1+numberSize:]
		binary.LittleEndian.PutUint64(bound, uint64(max(start, int64(binary.LittleEndian.Uint64(bound)))))
	}
	return restricted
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
	if g.inputFields == nil {
		g.inputFields = g.plan.ListInputFields()
	}
	start := int64(in.ReadWord())
	input := keptInput{storage: &w.StepArena, fields: g.inputFields, columns: readSectionKeys(in, len(g.inputFields))}
	times := input.columns[0]
	selection := vector.IdentityCodes[:len(times.Codes)]
	if start > math.MinInt64 {
		selection = w.StepArena.NewCodes(len(times.Codes))[:0]
		for row, code := range times.Codes {
			if times.Ints[code] >= start {
				selection = append(selection, uint32(row))
			}
		}
	}
	if len(selection) > 0 {
		g.AddRows(&vector.Frame{Workspace: w, Input: input, Selection: selection})
	}
}
