package vector

import (
	"bytes"

	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/value"
)

// input supplies the leaves of expressions: a row group, the groups, or a summary of fields.
type input interface {
	// LoadVector returns the values of a Field, AnyField, GroupKey or AggregateResult for the selected rows.
	LoadVector(leaf *plan.Expression, selection []uint32) *Vector
}

// EncodedInput is an input that evaluates some expressions without decoding their values. Its methods return nil for the others.
type EncodedInput interface {
	EvaluateCall(call *plan.Expression, selection []uint32) *Vector
	// EvaluatePresence has the result of [Frame.EvaluatePresence].
	EvaluatePresence(expression *plan.Expression, selection []uint32) *Vector
}

// Frame evaluates expressions over the selected rows of an input. The selection only ever shrinks.
type Frame struct {
	*Workspace
	Input input
	// Selection holds ascending row numbers of input. Vectors have one code per element.
	Selection []uint32
}

// KeepRows narrows the selection to the ascending positions within it.
func (f *Frame) KeepRows(positions []uint32) {
	if len(positions) < len(f.Selection) {
		f.Selection = Gather(f.FrameArena.NewCodes(len(positions)), f.Selection, positions)
	}
}

// FilterRows keeps the rows for which predicate is true.
func (f *Frame) FilterRows(predicate *plan.Expression) {
	mark := f.StepArena.GetMark()
	f.KeepRows(f.FindTrueRows(predicate))
	f.StepArena.ReleaseTo(mark)
}

// FindTrueRows returns the positions within the selection at which predicate is true.
func (f *Frame) FindTrueRows(predicate *plan.Expression) []uint32 {
	condition := f.ConvertToTruths(f.Evaluate(predicate)).RequireSuccess()
	if !ContainsTrue(condition.Truths) {
		return nil
	} else if isUniform(condition.Truths) {
		return IdentityCodes[:len(condition.Codes)]
	}
	positions, truths, count := f.StepArena.NewCodes(len(condition.Codes)), condition.Truths, 0
	for position, code := range condition.Codes {
		positions[count] = uint32(position)
		count += int(truths[code] & 1)
	}
	return positions[:count]
}

// Evaluate returns a vector that is valid until the step arena is released.
func (f *Frame) Evaluate(expression *plan.Expression) *Vector {
	f.Meter.Charge(100 + len(f.Selection))
	switch {
	case expression.Operation == plan.Constant:
		return NewConstantVector(expression.Constant, len(f.Selection))
	case expression.Operation != plan.Call:
		return f.Input.LoadVector(expression, f.Selection)
	case expression.Name == "and":
		return f.evaluateConnective(expression.Arguments, truthFalse)
	case expression.Name == "or":
		return f.evaluateConnective(expression.Arguments, TruthTrue)
	case expression.Name == function.ReadTime || expression.Name == function.ExactKey:
		operand := f.Evaluate(expression.Arguments[0])
		if operand.Layout == LayoutInts && operand.Kind == value.Int || operand.Layout == LayoutFloats && expression.Name == function.ReadTime {
			return operand
		}
		return f.ApplyKernel(expression, []*Vector{operand})
	case expression.Name == "is null":
		return f.ApplyKernel(expression, []*Vector{f.EvaluatePresence(expression.Arguments[0])})
	}
	if source, isEncoded := f.Input.(EncodedInput); isEncoded {
		if result := source.EvaluateCall(expression, f.Selection); result != nil {
			return result
		}
	}
	// A constant argument stays nil, so that a long IN list costs nothing per row group.
	arguments := make([]*Vector, len(expression.Arguments))
	for index, argument := range expression.Arguments {
		if argument.Operation != plan.Constant {
			arguments[index] = f.Evaluate(argument)
		}
	}
	return f.ApplyKernel(expression, arguments)
}

// EvaluatePresence returns a vector that is NULL in the rows in which expression is, for IS NULL and count. Its other values are
// arbitrary, so that the strings of a field need no decoding.
func (f *Frame) EvaluatePresence(expression *plan.Expression) *Vector {
	if source, isEncoded := f.Input.(EncodedInput); isEncoded {
		if result := source.EvaluatePresence(expression, f.Selection); result != nil {
			return result
		}
	}
	return f.Evaluate(expression)
}

// evaluateConnective folds AND (decisive is truthFalse) or OR into one state per row, in constant memory. Operands
// that are constant, or that share their codes, as the bounds of one field do, are combined without a pass over the rows.
func (f *Frame) evaluateConnective(operands []*plan.Expression, decisive uint8) *Vector {
	var combined [16]uint8
	for index := range uint8(len(combined)) {
		if combined[index] = max(index>>2, index&3); index>>2 == decisive || index&3 == decisive {
			combined[index] = decisive
		} else if decisive == truthFalse && (index>>2 == truthNull || index&3 == truthNull) {
			combined[index] = truthNull
		}
	}
	// A result with more entries would cost its consumers more than the pass that reduces it to AllTruths.
	const minRowsPerEntry = 16
	// states is nil while each entry of result stands for all rows with its code.
	var states []uint32
	var failure value.Value
	result := NewTruthVector(Fill(f.StepArena.NewBytes(1), decisive^1), ZeroCodes[:len(f.Selection)])
	for _, operand := range operands {
		mark := f.StepArena.GetMark()
		condition := f.ConvertToTruths(f.Evaluate(operand))
		if failure.Kind != value.Error {
			failure = condition.findFailure()
		}
		switch truths := condition.Truths; {
		case len(f.Selection) == 0:
		case isUniform(truths):
			for code, state := range result.Truths {
				result.Truths[code] = combined[(state<<2|truths[0])&15]
			}
		case len(result.Truths) == 1 && len(truths) <= max(len(AllTruths), len(f.Selection)/minRowsPerEntry):
			state := result.Truths[0]
			result = NewTruthVector(f.StepArena.NewBytes(len(truths)), condition.Codes)
			for code, truth := range truths {
				result.Truths[code] = combined[(state<<2|truth)&15]
			}
			continue // The arena keeps the codes, which happens once.
		case len(truths) == len(result.Truths) && IsSameSlice(condition.Codes, result.Codes):
			for code, truth := range truths {
				result.Truths[code] = combined[(result.Truths[code]<<2|truth)&15]
			}
		default:
			isFirst := states == nil
			if isFirst {
				states = f.StepArena.NewCodes(len(f.Selection))
			}
			previousTruths, previousCodes := result.Truths, result.Codes[:len(states)]
			for row, code := range condition.Codes[:len(states)] {
				states[row] = uint32(combined[(previousTruths[previousCodes[row]]<<2|truths[code])&15])
			}
			if isFirst {
				result = NewTruthVector(f.StepArena.NewBytes(len(AllTruths)), states)
			}
			if copy(result.Truths, AllTruths); isFirst {
				continue
			}
		}
		f.StepArena.ReleaseTo(mark)
	}
	result.failure = failure
	return result
}

// isUniform reports whether all of truths, which is not empty, are equal.
func isUniform(truths []uint8) bool { return bytes.Equal(truths[1:], truths[:len(truths)-1]) }

// AllTruths is the dictionary of a condition whose codes are its states.
var AllTruths = []uint8{truthFalse, TruthTrue, truthNull, truthError}

// ConvertToTruths returns v as a condition, with an entry for every code.
func (w *Workspace) ConvertToTruths(v *Vector) *Vector {
	if v.Layout == layoutTruths {
		return v
	}
	result := NewTruthVector(w.StepArena.NewBytes(v.CodeLimit), v.Codes)
	result.failure = v.findFailure()
	for code := range result.Truths {
		result.Truths[code] = getTruth(function.ToCondition(v.GetEntry(uint32(code))))
	}
	w.Meter.Charge(4 * v.CodeLimit)
	return result
}

func getTruth(condition value.Value) uint8 {
	switch condition.Kind {
	case value.Bool:
		return uint8(condition.Bits)
	case value.Error:
		return truthError
	}
	return truthNull
}
