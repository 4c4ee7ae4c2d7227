package exec

import (
	"cmp"
	"slices"

	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/value"
)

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
	if call.Kernel.Choice != function.NoChoice && needsManyEntries(operands) {
		if result := w.chooseArguments(call, vectors); result != nil {
			return result
		}
	}
	result := w.alignOperands(operands, !call.Kernel.AcceptsNull)
	if (call.Kernel.CombineFloats != nil || call.Kernel.CombineInts != nil || call.Kernel.Accepts != nil) && w.combineNumbers(result, call, operands) {
		return w.joinEqualNumbers(result)
	}
	arguments, evaluate, isTyped := w.newArguments(call), call.Kernel.Evaluate, result.entryCount > 0
	for _, o := range operands {
		if isTyped = isTyped && o.vector.layout >= layoutInts && int(slices.Max(o.codes)) < o.vector.entryCount; isTyped {
			arguments[o.index] = o.vector.getEntry(0)
		}
	}
	if isTyped {
		evaluate = call.Kernel.SelectEvaluator(arguments)
	}
	return w.computeEntries(result, func(entry int) value.Value {
		cost := 20 + 2*len(arguments)
		for i := range operands {
			o := &operands[i]
			switch argument, code := &arguments[o.index], o.codes[entry]; {
			case isTyped && o.vector.layout == layoutInts:
				argument.Bits = o.vector.ints[code]
			case isTyped && o.vector.layout == layoutStrings:
				argument.Text = o.vector.getString(code)
				cost += len(argument.Text)
			default:
				*argument = o.vector.getEntry(code)
				cost += len(argument.Text)
			}
		}
		w.meter.Charge(cost)
		return evaluate(&w.meter, arguments)
	})
}

// combineNumbers sets the entries of result with the kernel's typed loops. It
// reports false if an argument is not a typed number, if an integer overflows, or if a comparison would round one.
func (w *workspace) combineNumbers(result *vector, call *plan.Expression, operands []operand) bool {
	var ints [2][]int64
	var floats [2][]float64
	count := result.entryCount
	for index, argument := range call.Arguments {
		if constant := argument.Constant; constant.Kind == value.Int {
			ints[index] = fill(w.stepArena.newInts(count), constant.Bits)
		} else if constant.Kind == value.Float {
			floats[index] = fill(w.stepArena.newFloats(count), constant.Float())
		}
	}
	for _, o := range operands {
		if o.vector.kind.Class() != value.Int || slices.ContainsFunc(o.codes, func(code uint32) bool { return int(code) >= o.vector.entryCount }) {
			return false
		}
		if o.vector.kind == value.Int {
			ints[o.index] = gather(w.stepArena.newInts(count), o.vector.ints, o.codes)
		} else {
			floats[o.index] = gather(w.stepArena.newFloats(count), o.vector.floats, o.codes)
		}
	}
	w.meter.Charge(5 * count)
	if count == 0 || len(ints[0])+len(floats[0]) == 0 || len(ints[1])+len(floats[1]) == 0 {
		return false
	}
	if ints[0] != nil && ints[1] != nil && call.Kernel.Accepts != nil {
		comparePairs(&w.stepArena, result, ints[0], ints[1], call.Kernel.Accepts)
		return true
	}
	if ints[0] != nil && ints[1] != nil && call.Kernel.CombineInts != nil {
		if !call.Kernel.CombineInts(ints[0], ints[0], ints[1]) {
			return false
		}
		result.layout, result.kind, result.ints = layoutInts, value.Int, ints[0]
		return true
	}
	if call.Kernel.Accepts == nil && call.Kernel.CombineFloats == nil {
		return false
	}
	for side, numbers := range ints {
		if numbers != nil {
			floats[side] = w.stepArena.newFloats(count)
			for index, number := range numbers {
				if floats[side][index] = float64(number); !isExactFloat(number) && call.Kernel.Accepts != nil {
					return false
				}
			}
		}
	}
	if call.Kernel.Accepts != nil {
		comparePairs(&w.stepArena, result, floats[0], floats[1], call.Kernel.Accepts)
		return true
	}
	call.Kernel.CombineFloats(floats[0], floats[0], floats[1])
	result.layout, result.kind, result.floats = layoutFloats, value.Float, floats[0]
	return true
}

// comparePairs makes result the condition whose entry i compares a[i] with b[i]. NaN is the largest number.
func comparePairs[T int64 | float64](storage *arena, result *vector, a, b []T, accepts *[3]bool) {
	truths, outcomes := fill(storage.newBytes(result.codeLimit), truthNull), [4]uint8{toByte(accepts[0]), toByte(accepts[1]), toByte(accepts[2])}
	for index, first := range a {
		order := 1 + toByte(first > b[index]) - toByte(first < b[index])
		if first != b[index] && order == 1 {
			order = uint8(1 + cmp.Compare(b[index], first))
		}
		truths[index] = outcomes[order&3]
	}
	*result = *newTruthVector(truths, result.codes)
}

// countStates returns the number of codes of v, after a condition is reduced to its four states.
func countStates(v *vector) int {
	if v.layout == layoutTruths {
		return min(v.codeLimit, len(allTruths))
	}
	return v.codeLimit
}

// alignOperands sets the codes of each operand, and returns the result without its entries. In
// order of preference, it has an entry for each shared code, for each combination of codes, or
// for each row. If skipsNull is set, rows in which an operand is absent may get no entry.
func (w *workspace) alignOperands(operands []operand, skipsNull bool) *vector {
	first := operands[0].vector
	if combinationCount := countCombinations(operands); combinationCount <= len(first.codes)/2 && (combinationCount < first.codeLimit || !hasSharedCodes(operands)) {
		return w.alignByCombination(operands, combinationCount)
	} else if !hasSharedCodes(operands) {
		return w.alignByRow(operands, skipsNull)
	}
	result := &vector{codes: first.codes, entryCount: first.codeLimit, codeLimit: first.codeLimit}
	for _, o := range operands {
		if result.codeLimit = min(result.codeLimit, o.vector.codeLimit); skipsNull {
			result.entryCount = min(result.entryCount, o.vector.entryCount)
		}
	}
	result.entryCount = min(result.entryCount, result.codeLimit)
	for i := range operands {
		operands[i].codes = identityCodes[:result.entryCount]
	}
	return result
}

// countCombinations returns at most the number of rows.
func countCombinations(operands []operand) int {
	count := 1
	for _, o := range operands {
		count = min(count*countStates(o.vector), len(o.vector.codes))
	}
	return count
}

// needsManyEntries reports whether a call for each entry of alignOperands would cost more than a few passes over the rows.
func needsManyEntries(operands []operand) bool {
	first := operands[0].vector
	return countCombinations(operands) > len(first.codes)/16 && (!hasSharedCodes(operands) || first.codeLimit > len(first.codes)/16)
}

func hasSharedCodes(operands []operand) bool {
	return !slices.ContainsFunc(operands, func(o operand) bool { return !isSameSlice(o.vector.codes, operands[0].vector.codes) })
}

func (w *workspace) alignByCombination(operands []operand, combinationCount int) *vector {
	vectors, stride := make([]*vector, len(operands)), 1
	for i := range operands {
		o := &operands[i]
		if v := o.vector; countStates(v) < v.codeLimit {
			o.vector = newTruthVector(allTruths, w.stepArena.newCodes(len(v.codes)))
			o.vector.failure = v.failure
			for row, code := range v.codes {
				o.vector.codes[row] = uint32(v.truths[code])
			}
			w.meter.Charge(len(v.codes))
		}
		o.codes = splitCodes(w.stepArena.newCodes(combinationCount), identityCodes[:combinationCount], stride, o.vector.codeLimit)
		vectors[i], stride = o.vector, stride*o.vector.codeLimit
	}
	return &vector{codes: w.combineCodes(vectors, len(vectors[0].codes)), entryCount: combinationCount, codeLimit: combinationCount}
}

func (w *workspace) alignByRow(operands []operand, skipsNull bool) *vector {
	rowCount := len(operands[0].vector.codes)
	rows := identityCodes[:rowCount]
	for i := range operands {
		operands[i].codes = operands[i].vector.codes
	}
	for _, o := range operands {
		if skipsNull {
			rows = o.vector.keepPresentRows(&w.stepArena, rows)
		}
	}
	if len(rows) == rowCount {
		return &vector{codes: identityCodes[:rowCount], entryCount: rowCount, codeLimit: rowCount}
	}
	for i := range operands {
		operands[i].codes = gather(w.stepArena.newCodes(len(rows)), operands[i].codes, rows)
	}
	codes := fill(w.stepArena.newCodes(rowCount), uint32(len(rows)))
	for entry, row := range rows {
		codes[row] = uint32(entry)
	}
	return &vector{codes: codes, entryCount: len(rows), codeLimit: len(rows) + 1}
}
