package exec

import (
	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/value"
)

// input supplies the leaves of expressions: a row group, the groups, or a summary of fields.
type input interface {
	// loadVector returns the values of a Field, AnyField, GroupKey or AggregateResult for the selected rows.
	loadVector(leaf *plan.Expression, selection []uint32) *vector
}

// frame evaluates expressions over the selected rows of an input. The selection only ever shrinks.
type frame struct {
	*workspace
	input input
	// selection holds ascending row numbers of input. Vectors have one code per element.
	selection []uint32
}

// keepRows narrows the selection to the ascending positions within it.
func (f *frame) keepRows(positions []uint32) {
	if len(positions) < len(f.selection) {
		f.selection = gather(f.frameArena.newCodes(len(positions)), f.selection, positions)
	}
}

// filterRows keeps the rows for which predicate is true.
func (f *frame) filterRows(predicate *plan.Expression) {
	mark := f.stepArena.getMark()
	f.keepRows(f.findTrueRows(predicate))
	f.stepArena.releaseTo(mark)
}

// findTrueRows returns the positions within the selection at which predicate is true.
func (f *frame) findTrueRows(predicate *plan.Expression) []uint32 {
	condition := f.convertToTruths(f.evaluate(predicate)).requireSuccess()
	if !containsTrue(condition.truths) {
		return nil
	}
	positions, truths, count := f.stepArena.newCodes(len(condition.codes)), condition.truths, 0
	for position, code := range condition.codes {
		positions[count] = uint32(position)
		count += int(truths[code] & 1)
	}
	return positions[:count]
}

// evaluate returns a vector that is valid until the step arena is released.
func (f *frame) evaluate(expression *plan.Expression) *vector {
	f.meter.Charge(100 + len(f.selection))
	switch {
	case expression.Operation == plan.Constant:
		return newConstantVector(expression.Constant, len(f.selection))
	case expression.Operation != plan.Call:
		return f.input.loadVector(expression, f.selection)
	case expression.Name == "and":
		return f.evaluateConnective(expression.Arguments, truthFalse)
	case expression.Name == "or":
		return f.evaluateConnective(expression.Arguments, truthTrue)
	case expression.Name == "is null":
		return f.applyKernel(expression, []*vector{f.evaluatePresence(expression.Arguments[0])})
	}
	if source, ok := f.input.(*rowGroup); ok {
		if bucket, isConstant := source.findConstantBucket(expression); isConstant {
			return newConstantVector(bucket, len(f.selection))
		}
	}
	// A constant argument stays nil, so that a long IN list costs nothing per row group.
	arguments := make([]*vector, len(expression.Arguments))
	for index, argument := range expression.Arguments {
		if argument.Operation != plan.Constant {
			arguments[index] = f.evaluate(argument)
		}
	}
	return f.applyKernel(expression, arguments)
}

// evaluateConnective folds AND (decisive is truthFalse) or OR into one state per row, in constant memory.
func (f *frame) evaluateConnective(operands []*plan.Expression, decisive uint8) *vector {
	var combined [16]uint8
	for index := range uint8(len(combined)) {
		if combined[index] = max(index>>2, index&3); index>>2 == decisive || index&3 == decisive {
			combined[index] = decisive
		}
	}
	states := fill(f.stepArena.newCodes(len(f.selection)), uint32(decisive^1))
	result := newTruthVector(allTruths, states)
	for _, operand := range operands {
		mark := f.stepArena.getMark()
		condition := f.convertToTruths(f.evaluate(operand))
		truths := condition.truths
		for row, code := range condition.codes[:len(states)] {
			states[row] = uint32(combined[(states[row]<<2|uint32(truths[code]))&15])
		}
		if result.failure.Kind != value.Error {
			result.failure = condition.findFailure()
		}
		f.stepArena.releaseTo(mark)
	}
	return result
}

// allTruths is the dictionary of a condition whose codes are its states.
var allTruths = []uint8{truthFalse, truthTrue, truthNull, truthError}

// convertToTruths returns v as a condition, with an entry for every code.
func (w *workspace) convertToTruths(v *vector) *vector {
	if v.layout == layoutTruths {
		return v
	}
	result := newTruthVector(w.stepArena.newBytes(v.codeLimit), v.codes)
	result.failure = v.findFailure()
	for code := range result.truths {
		result.truths[code] = getTruth(function.ToCondition(v.getEntry(uint32(code))))
	}
	w.meter.Charge(4 * v.codeLimit)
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
