package aggregate

import (
	"github.com/zorvane/zorvane/internal/query/exec/codec"
	"github.com/zorvane/zorvane/internal/query/exec/sort"
	"github.com/zorvane/zorvane/internal/query/exec/vector"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryresult"
	"github.com/zorvane/zorvane/internal/query/value"
)

// numberTally counts the values of one accumulator in all groups, for the warning about those that it skips.
// It is part of a partial result, so that cached results count too.
type numberTally struct {
	// numberCount includes the strings that spell a number. otherCount is that of other strings, booleans and arrays.
	numberCount, otherCount int64
}

// prefersNumbers reports whether state skips other values only in a group that has a number.
func prefersNumbers(state plan.State) bool {
	return state == plan.MinState || state == plan.MaxState || state == plan.SampleState
}

// readNumbers counts the rows of argument, and returns it as an accumulator of state takes it: with each string that spells a number
// replaced by that number, except for an extreme, which is returned as it was sent.
func (t *numberTally) readNumbers(w *vector.Workspace, state plan.State, argument *vector.Vector) *vector.Vector {
	isTyped, isExtreme := argument.Layout >= vector.LayoutInts, state == plan.MinState || state == plan.MaxState
	switch {
	case state == plan.CountState || state == plan.HyperLogLogState || isTyped && argument.Kind >= value.Time:
		return argument
	case isExtreme && argument.Layout == vector.LayoutStrings:
		return argument // The accumulator calls countPrefixes, which saves a second pass over the strings.
	case isTyped && argument.Kind.Class() == value.Int:
		t.numberCount += int64(len(argument.Codes))
		return argument
	}
	// One sum of the rows' weights gives both counts.
	const numberWeight, otherWeight = 1, 1 << 32
	weights, readText := vector.Fill(w.StepArena.NewInts(argument.CodeLimit), 0), value.Value.AsNumber
	if isExtreme {
		readText = value.Value.GetSortValue
	}
	var converted []value.Value
	for code := range uint32(min(argument.EntryCount, argument.CodeLimit)) {
		switch entry := argument.GetEntry(code); entry.Kind {
		case value.Int, value.Float:
			weights[code] = numberWeight
		case value.Bool, value.Array:
			weights[code] = otherWeight
		case value.String:
			number := readText(entry)
			if weights[code] = otherWeight; !number.IsNumber() {
				continue
			}
			if weights[code] = numberWeight; !isExtreme {
				if converted == nil {
					converted = w.StepArena.NewValues(argument.EntryCount)
					argument.BoxEntries(converted)
				}
				converted[code] = number
			}
			w.Meter.Charge(40)
		}
	}
	var total int64
	for _, code := range argument.Codes {
		total += weights[code]
	}
	t.numberCount, t.otherCount = t.numberCount+total%otherWeight, t.otherCount+total/otherWeight
	if w.Meter.Charge(3*len(weights) + len(argument.Codes)); converted == nil {
		return argument
	}
	numbers := vector.NewBoxedVector(converted, argument.Codes)
	numbers.CodeLimit = argument.CodeLimit
	return numbers
}

// countPrefixes counts rows by the sort prefixes of their entries in order. REQUIRES: no row is NULL.
func (t *numberTally) countPrefixes(prefixes []int64, codes []uint32, order value.SortOrder) {
	numberTag, numberEntryCount, numberCount := sort.GetSortPrefix(value.NewInt(0), order)>>56, 0, int64(0)
	for _, prefix := range prefixes {
		numberEntryCount += int(vector.ToByte(prefix>>56 == numberTag))
	}
	// Only a mixed column needs a pass over its rows, which refer to the entries in random order.
	if numberEntryCount == len(prefixes) {
		numberCount = int64(len(codes))
	} else if numberEntryCount > 0 {
		for _, code := range codes {
			numberCount += int64(vector.ToByte(prefixes[code]>>56 == numberTag))
		}
	}
	t.numberCount, t.otherCount = t.numberCount+numberCount, t.otherCount+int64(len(codes))-numberCount
}

// getTalliesNumber returns the table number that identifies the piece with the tallies.
func (g *GroupTable) getTalliesNumber() int { return len(g.distinctSets) + 1 }

// appendTallies appends a piece with the tallies to partial, unless they cannot affect a warning.
func (g *GroupTable) appendTallies(w *vector.Workspace, partial queryresult.Partial) queryresult.Partial {
	isNeeded := false
	for index, tally := range g.tallies {
		isNeeded = isNeeded || tally.otherCount > 0 || tally.numberCount > 0 && prefersNumbers(g.plan.Accumulators[index].State)
	}
	if !isNeeded {
		return partial
	}
	return append(partial, codec.EncodePiece(w, func(out *codec.Encoder) {
		out.WriteCount(g.getTalliesNumber())
		for _, tally := range g.tallies {
			out.WriteWord(uint64(tally.numberCount))
			out.WriteWord(uint64(tally.otherCount))
		}
	}))
}

func (g *GroupTable) mergeTallies(in *codec.Decoder) {
	for index := range g.tallies {
		g.tallies[index].numberCount += int64(in.ReadWord())
		g.tallies[index].otherCount += int64(in.ReadWord())
	}
	in.Require(len(in.Data) == 0)
}

// ListWarnings returns a warning for each aggregate that has skipped values.
func (g *GroupTable) ListWarnings() (warnings []string) {
	for index, tally := range g.tallies {
		isConditional := prefersNumbers(g.plan.Accumulators[index].State)
		if tally.otherCount <= 0 || isConditional && tally.numberCount == 0 {
			continue
		}
		for _, call := range g.plan.DescribeNumericCalls(index) {
			warnings = append(warnings, plan.FormatSkipWarning(call, tally.otherCount, isConditional && len(g.plan.GroupKeys) > 0))
		}
	}
	return warnings
}
