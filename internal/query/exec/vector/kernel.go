package vector

import (
	"bytes"
	"math"

	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/value"
)

// ContainsTrue reports whether truths has a TruthTrue.
func ContainsTrue(truths []uint8) bool { return bytes.IndexByte(truths, TruthTrue) >= 0 }

// ApplyKernel evaluates call. arguments holds a vector for each argument that is not a constant, and nil for the others.
func (w *Workspace) ApplyKernel(call *plan.Expression, arguments []*Vector) *Vector {
	w.convertMixedNumbers(call, arguments)
	kernel, subject := call.Kernel, arguments[call.Kernel.Subject]
	switch {
	case kernel.Comparison != nil:
		if result := w.compareWithConstant(subject, kernel.Comparison); result != nil {
			return result
		}
	case kernel.FloorTimes != nil && subject.Layout == LayoutInts && subject.Kind == value.Time:
		// Rows that are ordered by source, or whose delays differ, make short runs.
		return w.joinEqualNumbers(w.floorTimes(subject, kernel.FloorTimes))
	case kernel.IgnoresFractions && subject.Layout == LayoutInts && subject.Kind == value.Time:
		arguments[kernel.Subject] = w.joinEqualNumbers(w.floorTimes(subject, function.FloorToSeconds))
	case kernel.Constraint != nil && kernel.Constraint.Finder != nil && subject.Layout == LayoutStrings && subject.Kind == value.String:
		return w.searchStrings(call, subject)
	case call.Name == function.AsCondition && subject.Layout == LayoutInts && subject.Kind == value.Bool:
		return subject
	case call.Name == "not" && subject.Layout == layoutTruths:
		result := w.newTruthsFor(subject)
		for code, truth := range subject.Truths {
			result.Truths[code] = truth ^ ToByte(truth <= TruthTrue)
		}
		result.failure = subject.failure
		return result
	case call.Name == "is null" && subject.Layout >= LayoutInts:
		result := w.newTruthsFor(subject)
		clear(result.Truths)
		Fill(result.Truths[subject.EntryCount:], TruthTrue)
		return result
	}
	return w.applyToEntries(call, arguments)
}

// floorTimes applies floor to subject. Neighbouring events are close in time, so each run of equal results becomes one entry.
func (w *Workspace) floorTimes(subject *Vector, floor func(dst, src []int64)) *Vector {
	result := subject.WithCodes(subject.Codes)
	result.Ints = w.StepArena.NewInts(subject.EntryCount)
	if !IsSameSlice(subject.Codes, IdentityCodes) || len(subject.Codes) == 0 || len(subject.Codes) != subject.EntryCount {
		floor(result.Ints, subject.Ints)
		return result
	}
	times, codes := result.Ints, w.StepArena.NewCodes(len(subject.Codes))
	floor(times[:1], subject.Ints[:1])
	last, previous, block := uint32(0), times[0], w.StepArena.NewInts(1024)
	for first := 0; first < len(codes); first += len(block) {
		blockCodes := codes[first:min(first+len(block), len(codes))]
		floor(block, subject.Ints[first:first+len(blockCodes)])
		for row, time := range block[:len(blockCodes)] {
			if time != previous {
				last++
				times[last], previous = time, time
			}
			blockCodes[row] = last
		}
	}
	result.Codes, result.Ints, result.EntryCount, result.CodeLimit = codes, times[:last+1], int(last+1), int(last+1)
	return result
}

// newTruthsFor returns a condition with the codes of subject and its NULL entries set.
func (w *Workspace) newTruthsFor(subject *Vector) *Vector {
	result := NewTruthVector(w.StepArena.NewBytes(subject.CodeLimit), subject.Codes)
	Fill(result.Truths[subject.EntryCount:], truthNull)
	return result
}

// compareWithConstant returns nil if it has no typed loop for the two kinds.
func (w *Workspace) compareWithConstant(subject *Vector, comparison *function.Comparison) *Vector {
	var outcomes [4]uint8
	for order, isAccepted := range comparison.Accepts {
		outcomes[order] = ToByte(isAccepted)
	}
	constant, isComparable := comparison.GetConstantFor(subject.Kind)
	if subject.Kind == value.Float && constant.Kind == value.Int && value.Compare(value.NewFloat(constant.Float()), constant) == 0 {
		constant = value.NewFloat(constant.Float())
	}
	hasExactDigits := constant.Kind == value.Float && constant.Text != ""
	if !isComparable || hasExactDigits || subject.Layout < LayoutInts || subject.Kind != constant.Kind || value.Compare(constant, NotANumber) == 0 {
		return nil
	}
	result := w.newTruthsFor(subject)
	w.Meter.Charge(2 * subject.EntryCount)
	switch subject.Layout {
	case LayoutInts:
		compareNumbers(result.Truths, subject.Ints, constant.Bits, outcomes)
	case LayoutFloats:
		compareNumbers(result.Truths, subject.Floats, constant.Float(), outcomes)
	default:
		isEquality := outcomes[0] == outcomes[2]
		for code := range uint32(subject.EntryCount) {
			text := subject.GetString(code)
			if result.Truths[code] = outcomes[2]; text == constant.Text {
				result.Truths[code] = outcomes[1]
			} else if !isEquality && text < constant.Text {
				result.Truths[code] = outcomes[0]
			}
		}
	}
	return result
}

// ToByte returns 1 for true and 0 for false.
func ToByte(condition bool) uint8 {
	if condition {
		return 1
	}
	return 0
}

// compareNumbers is free of branches. A NaN entry counts as greater.
func compareNumbers[T int64 | float64](truths []uint8, entries []T, constant T, outcomes [4]uint8) {
	truths = truths[:len(entries)]
	for index, entry := range entries {
		truths[index] = outcomes[(2-ToByte(entry < constant)-ToByte(entry <= constant))&3]
	}
}

// searchStrings runs a predicate only on the entries in which its Finder reports a candidate.
func (w *Workspace) searchStrings(call *plan.Expression, subject *Vector) *Vector {
	const stepSize = 128 << 10
	result := w.newTruthsFor(subject)
	clear(result.Truths[:subject.EntryCount])
	arguments := w.NewArguments(call)
	offsets, end, code := subject.Offsets, int(subject.Offsets[subject.EntryCount]), 0
	for from := 0; from < end; {
		to := min(from+stepSize, end)
		position := call.Kernel.Constraint.Finder.FindCandidate(subject.Text, from, to)
		if position < 0 {
			w.Meter.Charge(to - from)
			from = to
			continue
		}
		for int(offsets[code+1]) <= position {
			code++
		}
		arguments[0] = subject.GetEntry(uint32(code))
		result.Truths[code] = getTruth(call.Kernel.Evaluate(&w.Meter, arguments))
		w.Meter.Charge(50 + position - from + len(arguments[0].Text))
		from = int(offsets[code+1])
	}
	return result
}

// NewArguments returns the argument list of call with its constants in place.
func (w *Workspace) NewArguments(call *plan.Expression) []value.Value {
	arguments := w.StepArena.NewValues(call.Kernel.GetArgumentCount())
	for index := range arguments {
		arguments[index] = call.Arguments[index].Constant
	}
	return arguments
}

// NotANumber is the float NaN.
var NotANumber = value.NewFloat(math.NaN())
