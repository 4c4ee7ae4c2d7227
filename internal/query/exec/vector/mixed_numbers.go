package vector

import (
	"math"
	"slices"

	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/value"
)

// MixedNumbers gives the typed loops access to a boxed vector of integers and floats. Such fields are common, since most JSON
// encoders write 12.0 as 12.
type MixedNumbers struct {
	// Floats has every entry as a float. ints has the same codes, and is valid for the entries whose IsFloat is 0.
	Ints, Floats *Vector
	IsFloat      []uint8
	// isExact reports that the conversion to floats has rounded no integer.
	isExact bool
}

// UnboxNumbers returns nil unless v is boxed and has only integers and floats as entries.
func (w *Workspace) UnboxNumbers(v *Vector) *MixedNumbers {
	if v.Layout != layoutBoxed || v.IsConstant || v.EntryCount == 0 || v.Boxed[0].Kind.Class() != value.Int {
		return nil
	}
	ints, floats, isFloat := w.StepArena.NewInts(v.EntryCount), w.StepArena.NewFloats(v.EntryCount), w.StepArena.NewBytes(v.EntryCount)
	w.Meter.Charge(3 * v.EntryCount)
	isExact := true
	for code := range ints {
		switch entry := &v.Boxed[code]; {
		case entry.Kind == value.Int:
			ints[code], floats[code], isFloat[code] = entry.Bits, float64(entry.Bits), 0
			isExact = isExact && isExactFloat(entry.Bits)
		case entry.Kind == value.Float && entry.Text == "":
			ints[code], floats[code], isFloat[code] = 0, math.Float64frombits(uint64(entry.Bits)), 1
		default:
			return nil
		}
	}
	return &MixedNumbers{
		Ints:    &Vector{Layout: LayoutInts, Kind: value.Int, Ints: ints, Codes: v.Codes, EntryCount: v.EntryCount, CodeLimit: v.CodeLimit},
		Floats:  &Vector{Layout: LayoutFloats, Kind: value.Float, Floats: floats, Codes: v.Codes, EntryCount: v.EntryCount, CodeLimit: v.CodeLimit},
		IsFloat: isFloat, isExact: isExact,
	}
}

// isExactFloat reports whether number is in the range in which every integer is a float.
func isExactFloat(number int64) bool { return uint64(number+1<<53) <= 1<<54 }

// convertMixedNumbers replaces the arguments of call that are mixed numbers by floats, if that cannot change its result: in a
// comparison, a division, and arithmetic with a float.
func (w *Workspace) convertMixedNumbers(call *plan.Expression, arguments []*Vector) {
	if kernel := call.Kernel; kernel.Accepts == nil && kernel.CombineFloats == nil {
		return
	} else if kernel.CombineInts != nil && !slices.ContainsFunc(arguments, func(v *Vector) bool { return v != nil && v.Layout == LayoutFloats }) &&
		!slices.ContainsFunc(call.Arguments, func(e *plan.Expression) bool { return e.Constant.Kind == value.Float }) {
		return
	}
	for index, argument := range arguments {
		if argument == nil {
			continue
		}
		if numbers := w.UnboxNumbers(argument); numbers != nil && numbers.isExact {
			arguments[index] = numbers.Floats
		}
	}
}
