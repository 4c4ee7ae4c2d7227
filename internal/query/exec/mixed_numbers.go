package exec

import (
	"math"
	"slices"

	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/value"
)

// mixedNumbers gives the typed loops access to a boxed vector of integers and floats. Such fields are common, since most JSON
// encoders write 12.0 as 12.
type mixedNumbers struct {
	// floats has every entry as a float. ints has the same codes, and is valid for the entries whose isFloat is 0.
	ints, floats *vector
	isFloat      []uint8
	// isExact reports that the conversion to floats has rounded no integer.
	isExact bool
}

// unboxNumbers returns nil unless v is boxed and has only integers and floats as entries.
func (w *workspace) unboxNumbers(v *vector) *mixedNumbers {
	if v.layout != layoutBoxed || v.isConstant || v.entryCount == 0 || v.boxed[0].Kind.Class() != value.Int {
		return nil
	}
	ints, floats, isFloat := w.stepArena.newInts(v.entryCount), w.stepArena.newFloats(v.entryCount), w.stepArena.newBytes(v.entryCount)
	w.meter.Charge(3 * v.entryCount)
	isExact := true
	for code := range ints {
		switch entry := &v.boxed[code]; {
		case entry.Kind == value.Int:
			ints[code], floats[code], isFloat[code] = entry.Bits, float64(entry.Bits), 0
			isExact = isExact && isExactFloat(entry.Bits)
		case entry.Kind == value.Float && entry.Text == "":
			ints[code], floats[code], isFloat[code] = 0, math.Float64frombits(uint64(entry.Bits)), 1
		default:
			return nil
		}
	}
	return &mixedNumbers{
		ints:    &vector{layout: layoutInts, kind: value.Int, ints: ints, codes: v.codes, entryCount: v.entryCount, codeLimit: v.codeLimit},
		floats:  &vector{layout: layoutFloats, kind: value.Float, floats: floats, codes: v.codes, entryCount: v.entryCount, codeLimit: v.codeLimit},
		isFloat: isFloat, isExact: isExact,
	}
}

// isExactFloat reports whether number is in the range in which every integer is a float.
func isExactFloat(number int64) bool { return uint64(number+1<<53) <= 1<<54 }

// convertMixedNumbers replaces the arguments of call that are mixed numbers by floats, if that cannot change its result: in a
// comparison, a division, and arithmetic with a float.
func (w *workspace) convertMixedNumbers(call *plan.Expression, arguments []*vector) {
	if kernel := call.Kernel; kernel.Accepts == nil && kernel.CombineFloats == nil {
		return
	} else if kernel.CombineInts != nil && !slices.ContainsFunc(arguments, func(v *vector) bool { return v != nil && v.layout == layoutFloats }) &&
		!slices.ContainsFunc(call.Arguments, func(e *plan.Expression) bool { return e.Constant.Kind == value.Float }) {
		return
	}
	for index, argument := range arguments {
		if argument == nil {
			continue
		}
		if numbers := w.unboxNumbers(argument); numbers != nil && numbers.isExact {
			arguments[index] = numbers.floats
		}
	}
}

// addMixedNumbers is state.addRows for one argument of mixed numbers, as its integers and then its floats. It reports false for
// another argument. REQUIRES: every row has an entry.
func (w *workspace) addMixedNumbers(state accumulator, groups []uint32, argument *vector) bool {
	numbers, temporary := w.unboxNumbers(argument), &w.stepArena
	if numbers == nil {
		return false
	}
	for isFloat, part := range []*vector{numbers.ints, numbers.floats} {
		rows, count := temporary.newCodes(len(groups)), 0
		for row, code := range argument.codes {
			rows[count] = uint32(row)
			count += int(toByte(numbers.isFloat[code] == uint8(isFloat)))
		}
		if count > 0 {
			state.addRows(temporary, selectCodes(temporary, groups, rows[:count]), []*vector{part.selectRows(temporary, rows[:count])})
		}
	}
	return true
}
