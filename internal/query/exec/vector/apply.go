package vector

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
	vector *Vector
	codes  []uint32
}

// applyToEntries calls the kernel once per combination of the arguments' entries.
func (w *Workspace) applyToEntries(call *plan.Expression, vectors []*Vector) *Vector {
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
	arguments, evaluate, isTyped := w.NewArguments(call), call.Kernel.Evaluate, result.EntryCount > 0
	for _, o := range operands {
		if isTyped = isTyped && o.vector.Layout >= LayoutInts && int(slices.Max(o.codes)) < o.vector.EntryCount; isTyped {
			arguments[o.index] = o.vector.GetEntry(0)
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
			case isTyped && o.vector.Layout == LayoutInts:
				argument.Bits = o.vector.Ints[code]
			case isTyped && o.vector.Layout == LayoutStrings:
				*argument = value.Value{Kind: o.vector.Kind, Text: o.vector.GetString(code)}
				cost += len(argument.Text)
			default:
				*argument = o.vector.GetEntry(code)
				cost += len(argument.Text)
			}
		}
		w.Meter.Charge(cost)
		return evaluate(&w.Meter, arguments)
	})
}

// combineNumbers sets the entries of result with the kernel's typed loops. It
// reports false if an argument is not a typed number, if an integer overflows, or if a comparison would round one.
func (w *Workspace) combineNumbers(result *Vector, call *plan.Expression, operands []operand) bool {
	var ints [2][]int64
	var floats [2][]float64
	count := result.EntryCount
	for index, argument := range call.Arguments {
		if constant := argument.Constant; constant.Kind == value.Int {
			ints[index] = Fill(w.StepArena.NewInts(count), constant.Bits)
		} else if constant.Kind == value.Float && constant.Text == "" {
			floats[index] = Fill(w.StepArena.NewFloats(count), constant.Float())
		}
	}
	for _, o := range operands {
		if o.vector.Kind.Class() != value.Int || slices.ContainsFunc(o.codes, func(code uint32) bool { return int(code) >= o.vector.EntryCount }) {
			return false
		}
		if o.vector.Kind == value.Int {
			ints[o.index] = Gather(w.StepArena.NewInts(count), o.vector.Ints, o.codes)
		} else {
			floats[o.index] = Gather(w.StepArena.NewFloats(count), o.vector.Floats, o.codes)
		}
	}
	w.Meter.Charge(5 * count)
	if count == 0 || len(ints[0])+len(floats[0]) == 0 || len(ints[1])+len(floats[1]) == 0 {
		return false
	}
	if ints[0] != nil && ints[1] != nil && call.Kernel.Accepts != nil {
		comparePairs(&w.StepArena, result, ints[0], ints[1], call.Kernel.Accepts)
		return true
	}
	if ints[0] != nil && ints[1] != nil && call.Kernel.CombineInts != nil {
		if !call.Kernel.CombineInts(ints[0], ints[0], ints[1]) {
			return false
		}
		result.Layout, result.Kind, result.Ints = LayoutInts, value.Int, ints[0]
		return true
	}
	if call.Kernel.Accepts == nil && call.Kernel.CombineFloats == nil {
		return false
	}
	for side, numbers := range ints {
		if numbers != nil {
			floats[side] = w.StepArena.NewFloats(count)
			for index, number := range numbers {
				if floats[side][index] = float64(number); !isExactFloat(number) && call.Kernel.Accepts != nil {
					return false
				}
			}
		}
	}
	if call.Kernel.Accepts != nil {
		comparePairs(&w.StepArena, result, floats[0], floats[1], call.Kernel.Accepts)
		return true
	}
	call.Kernel.CombineFloats(floats[0], floats[0], floats[1])
	result.Layout, result.Kind, result.Floats = LayoutFloats, value.Float, floats[0]
	return true
}

// comparePairs makes result the condition whose entry i compares a[i] with b[i]. NaN is the largest number.
func comparePairs[T int64 | float64](storage *Arena, result *Vector, a, b []T, accepts *[3]bool) {
	truths, outcomes := Fill(storage.NewBytes(result.CodeLimit), truthNull), [4]uint8{ToByte(accepts[0]), ToByte(accepts[1]), ToByte(accepts[2])}
	for index, first := range a {
		order := 1 + ToByte(first > b[index]) - ToByte(first < b[index])
		if first != b[index] && order == 1 {
			order = uint8(1 + cmp.Compare(b[index], first))
		}
		truths[index] = outcomes[order&3]
	}
	*result = *NewTruthVector(truths, result.Codes)
}

// countStates returns the number of codes of v, after a condition is reduced to its four states.
func countStates(v *Vector) int {
	if v.Layout == layoutTruths {
		return min(v.CodeLimit, len(AllTruths))
	}
	return v.CodeLimit
}

// alignOperands sets the codes of each operand, and returns the result without its entries. In
// order of preference, it has an entry for each shared code, for each combination of codes, or
// for each row. If skipsNull is set, rows in which an operand is absent may get no entry.
func (w *Workspace) alignOperands(operands []operand, skipsNull bool) *Vector {
	first := operands[0].vector
	if combinationCount := countCombinations(operands); combinationCount <= len(first.Codes)/2 && (combinationCount < first.CodeLimit || !hasSharedCodes(operands)) {
		return w.alignByCombination(operands, combinationCount)
	} else if !hasSharedCodes(operands) {
		return w.alignByRow(operands, skipsNull)
	}
	result := &Vector{Codes: first.Codes, EntryCount: first.CodeLimit, CodeLimit: first.CodeLimit}
	for _, o := range operands {
		if result.CodeLimit = min(result.CodeLimit, o.vector.CodeLimit); skipsNull {
			result.EntryCount = min(result.EntryCount, o.vector.EntryCount)
		}
	}
	result.EntryCount = min(result.EntryCount, result.CodeLimit)
	for i := range operands {
		operands[i].codes = IdentityCodes[:result.EntryCount]
	}
	return result
}

// countCombinations returns at most the number of rows.
func countCombinations(operands []operand) int {
	count := 1
	for _, o := range operands {
		count = min(count*countStates(o.vector), len(o.vector.Codes))
	}
	return count
}

// needsManyEntries reports whether a call for each entry of alignOperands would cost more than a few passes over the rows.
func needsManyEntries(operands []operand) bool {
	first := operands[0].vector
	return countCombinations(operands) > len(first.Codes)/16 && (!hasSharedCodes(operands) || first.CodeLimit > len(first.Codes)/16)
}

func hasSharedCodes(operands []operand) bool {
	return !slices.ContainsFunc(operands, func(o operand) bool { return !IsSameSlice(o.vector.Codes, operands[0].vector.Codes) })
}

func (w *Workspace) alignByCombination(operands []operand, combinationCount int) *Vector {
	vectors, stride := make([]*Vector, len(operands)), 1
	for i := range operands {
		o := &operands[i]
		if v := o.vector; countStates(v) < v.CodeLimit {
			o.vector = NewTruthVector(AllTruths, w.StepArena.NewCodes(len(v.Codes)))
			o.vector.failure = v.failure
			for row, code := range v.Codes {
				o.vector.Codes[row] = uint32(v.Truths[code])
			}
			w.Meter.Charge(len(v.Codes))
		}
		o.codes = SplitCodes(w.StepArena.NewCodes(combinationCount), IdentityCodes[:combinationCount], stride, o.vector.CodeLimit)
		vectors[i], stride = o.vector, stride*o.vector.CodeLimit
	}
	return &Vector{Codes: w.CombineCodes(vectors, len(vectors[0].Codes)), EntryCount: combinationCount, CodeLimit: combinationCount}
}

func (w *Workspace) alignByRow(operands []operand, skipsNull bool) *Vector {
	rowCount := len(operands[0].vector.Codes)
	rows := IdentityCodes[:rowCount]
	for i := range operands {
		operands[i].codes = operands[i].vector.Codes
	}
	for _, o := range operands {
		if skipsNull {
			rows = o.vector.KeepPresentRows(&w.StepArena, rows)
		}
	}
	for i := range operands {
		operands[i].codes = SelectCodes(&w.StepArena, operands[i].codes, rows)
	}
	return numberRows(&w.StepArena, rows, rowCount)
}
