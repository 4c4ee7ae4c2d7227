package exec

import (
	"bytes"
	"slices"

	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/value"
)

func containsTrue(truths []uint8) bool { return bytes.IndexByte(truths, truthTrue) >= 0 }

// applyKernel evaluates call. arguments holds a vector for each argument that is not a constant, and nil for the others.
func (w *workspace) applyKernel(call *plan.Expression, arguments []*vector) *vector {
	kernel, subject := call.Kernel, arguments[call.Kernel.Subject]
	switch {
	case kernel.Comparison != nil:
		if result := w.compareWithConstant(subject, kernel.Comparison); result != nil {
			return result
		}
	case kernel.FloorTimes != nil && subject.layout == layoutInts && subject.kind == value.Time:
		result := subject.withCodes(subject.codes)
		result.ints = w.stepArena.newInts(subject.entryCount)
		kernel.FloorTimes(result.ints, subject.ints)
		return result
	case kernel.Constraint != nil && kernel.Constraint.Finder != nil && subject.layout == layoutStrings && subject.kind == value.String:
		return w.searchStrings(call, subject)
	}
	return w.applyToEntries(call, arguments)
}

// newTruthsFor returns a condition with the codes of subject and its NULL entries set.
func (w *workspace) newTruthsFor(subject *vector) *vector {
	result := newTruthVector(w.stepArena.newBytes(subject.codeLimit), subject.codes)
	fill(result.truths[subject.entryCount:], truthNull)
	return result
}

// compareWithConstant returns nil if it has no typed loop for the two kinds.
func (w *workspace) compareWithConstant(subject *vector, comparison *function.Comparison) *vector {
	var outcomes [4]uint8
	for order, isAccepted := range comparison.Accepts {
		outcomes[order] = toByte(isAccepted)
	}
	constant := comparison.Constant
	if subject.kind == value.Float && constant.Kind == value.Int && value.Compare(value.NewFloat(constant.Float()), constant) == 0 {
		constant = value.NewFloat(constant.Float())
	}
	if subject.layout < layoutInts || subject.kind != constant.Kind || value.Compare(constant, notANumber) == 0 {
		return nil
	}
	result := w.newTruthsFor(subject)
	w.meter.Charge(2 * subject.entryCount)
	switch subject.layout {
	case layoutInts:
		compareNumbers(result.truths, subject.ints, constant.Bits, outcomes)
	case layoutFloats:
		compareNumbers(result.truths, subject.floats, constant.Float(), outcomes)
	default:
		isEquality := outcomes[0] == outcomes[2]
		for code := range uint32(subject.entryCount) {
			text := subject.getString(code)
			if result.truths[code] = outcomes[2]; text == constant.Text {
				result.truths[code] = outcomes[1]
			} else if !isEquality && text < constant.Text {
				result.truths[code] = outcomes[0]
			}
		}
	}
	return result
}

func toByte(condition bool) uint8 {
	if condition {
		return 1
	}
	return 0
}

// compareNumbers is free of branches. A NaN entry counts as greater.
func compareNumbers[T int64 | float64](truths []uint8, entries []T, constant T, outcomes [4]uint8) {
	truths = truths[:len(entries)]
	for index, entry := range entries {
		truths[index] = outcomes[(2-toByte(entry < constant)-toByte(entry <= constant))&3]
	}
}

// searchStrings runs a predicate only on the entries in which its Finder reports a candidate.
func (w *workspace) searchStrings(call *plan.Expression, subject *vector) *vector {
	const stepSize = 128 << 10
	result := w.newTruthsFor(subject)
	clear(result.truths[:subject.entryCount])
	arguments := w.newArguments(call)
	offsets, end, code := subject.offsets, int(subject.offsets[subject.entryCount]), 0
	for from := 0; from < end; {
		to := min(from+stepSize, end)
		position := call.Kernel.Constraint.Finder.FindCandidate(subject.text, from, to)
		if position < 0 {
			w.meter.Charge(to - from)
			from = to
			continue
		}
		for int(offsets[code+1]) <= position {
			code++
		}
		arguments[0] = subject.getEntry(uint32(code))
		result.truths[code] = getTruth(call.Kernel.Evaluate(&w.meter, arguments))
		w.meter.Charge(50 + position - from + len(arguments[0].Text))
		from = int(offsets[code+1])
	}
	return result
}

// newArguments returns the argument list of call with its constants in place.
func (w *workspace) newArguments(call *plan.Expression) []value.Value {
	arguments := w.stepArena.newValues(call.Kernel.GetArgumentCount())
	for index := range arguments {
		arguments[index] = call.Arguments[index].Constant
	}
	return arguments
}

// operand is a non-constant argument of a call. Entry i of the call's result uses the operand's entry codes[i].
type operand struct {
	index  int
	vector *vector
	codes  []uint32
}

// applyToEntries calls the kernel once per combination of the arguments' entries.
func (w *workspace) applyToEntries(call *plan.Expression, vectors []*vector) *vector {
	var operands []operand
	for index, v := range vectors {
		if v != nil {
			operands = append(operands, operand{index: index, vector: v})
		}
	}
	codes := w.alignOperands(operands)
	result := newBoxedVector(w.stepArena.newValues(len(operands[0].codes)), codes)
	arguments := w.newArguments(call)
	var kinds uint
	for entry := range result.boxed {
		cost := 20 + 2*len(arguments)
		for i := range operands {
			argument := &arguments[operands[i].index]
			*argument = operands[i].vector.getEntry(operands[i].codes[entry])
			cost += len(argument.Text)
		}
		outcome := call.Kernel.Evaluate(&w.meter, arguments)
		if outcome.Text != "" {
			w.stepArena.charge(len(outcome.Text))
			if outcome.Kind == value.Error {
				result.failure = outcome
			}
		}
		result.boxed[entry] = outcome
		kinds |= 1 << outcome.Kind
		w.meter.Charge(cost + len(outcome.Text))
	}
	if kinds&^(1<<value.Null|1<<value.Bool) == 0 {
		return w.convertToTruths(result)
	}
	return result
}

// alignOperands sets the codes of each operand, and returns the codes of the result. In order of preference,
// the result has an entry for each shared code, for each combination of codes, or for each row.
func (w *workspace) alignOperands(operands []operand) []uint32 {
	first := operands[0].vector
	rowCount := len(first.codes)
	if !slices.ContainsFunc(operands, func(o operand) bool { return !isSameSlice(o.vector.codes, first.codes) }) {
		entryCount := first.codeLimit
		for _, o := range operands {
			entryCount = min(entryCount, o.vector.codeLimit)
		}
		for i := range operands {
			operands[i].codes = identityCodes[:entryCount]
		}
		return first.codes
	}
	combinationCount := 1
	for _, o := range operands {
		limit := o.vector.codeLimit
		if o.vector.layout == layoutTruths {
			limit = min(limit, len(allTruths))
		}
		combinationCount = min(combinationCount*limit, rowCount)
	}
	if combinationCount > rowCount/2 {
		for i := range operands {
			operands[i].codes = operands[i].vector.codes
		}
		return identityCodes[:rowCount]
	}
	codes, stride := w.stepArena.newCodes(rowCount), uint32(1)
	clear(codes)
	for i := range operands {
		o := &operands[i]
		if v := o.vector; v.layout == layoutTruths && v.codeLimit > len(allTruths) {
			for row, code := range v.codes {
				codes[row] += uint32(v.truths[code]) * stride
			}
			o.vector = newTruthVector(allTruths, nil)
			o.vector.failure = v.failure
		} else {
			for row, code := range v.codes {
				codes[row] += code * stride
			}
		}
		o.codes = w.stepArena.newCodes(combinationCount)
		for combination := range o.codes {
			o.codes[combination] = uint32(combination) / stride % uint32(o.vector.codeLimit)
		}
		stride *= uint32(o.vector.codeLimit)
		w.meter.Charge(2 * rowCount)
	}
	return codes
}
