package exec

import (
	"bytes"

	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/value"
)

func containsTrue(truths []uint8) bool { return bytes.IndexByte(truths, truthTrue) >= 0 }

// applyKernel evaluates call. arguments holds a vector for each argument that is not a constant, and nil for the others.
func (w *workspace) applyKernel(call *plan.Expression, arguments []*vector) *vector {
	w.convertMixedNumbers(call, arguments)
	kernel, subject := call.Kernel, arguments[call.Kernel.Subject]
	switch {
	case kernel.Comparison != nil:
		if result := w.compareWithConstant(subject, kernel.Comparison); result != nil {
			return result
		}
	case kernel.FloorTimes != nil && subject.layout == layoutInts && subject.kind == value.Time:
		return w.floorTimes(subject, kernel.FloorTimes)
	case kernel.IgnoresFractions && subject.layout == layoutInts && subject.kind == value.Time:
		// Events whose delays differ make short runs.
		arguments[kernel.Subject] = w.joinEqualNumbers(w.floorTimes(subject, function.FloorToSeconds))
	case kernel.Constraint != nil && kernel.Constraint.Finder != nil && subject.layout == layoutStrings && subject.kind == value.String:
		return w.searchStrings(call, subject)
	case call.Name == "not" && subject.layout == layoutTruths:
		result := w.newTruthsFor(subject)
		for code, truth := range subject.truths {
			result.truths[code] = truth ^ toByte(truth <= truthTrue)
		}
		result.failure = subject.failure
		return result
	case call.Name == "is null" && subject.layout >= layoutInts:
		result := w.newTruthsFor(subject)
		clear(result.truths)
		fill(result.truths[subject.entryCount:], truthTrue)
		return result
	}
	return w.applyToEntries(call, arguments)
}

// floorTimes applies floor to subject. Neighbouring events are close in time, so each run of equal results becomes one entry.
func (w *workspace) floorTimes(subject *vector, floor func(dst, src []int64)) *vector {
	result := subject.withCodes(subject.codes)
	result.ints = w.stepArena.newInts(subject.entryCount)
	if !isSameSlice(subject.codes, identityCodes) || len(subject.codes) == 0 || len(subject.codes) != subject.entryCount {
		floor(result.ints, subject.ints)
		return result
	}
	times, codes := result.ints, w.stepArena.newCodes(len(subject.codes))
	floor(times[:1], subject.ints[:1])
	last, previous, block := uint32(0), times[0], w.stepArena.newInts(1024)
	for first := 0; first < len(codes); first += len(block) {
		blockCodes := codes[first:min(first+len(block), len(codes))]
		floor(block, subject.ints[first:first+len(blockCodes)])
		for row, time := range block[:len(blockCodes)] {
			if time != previous {
				last++
				times[last], previous = time, time
			}
			blockCodes[row] = last
		}
	}
	result.codes, result.ints, result.entryCount, result.codeLimit = codes, times[:last+1], int(last+1), int(last+1)
	return result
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
