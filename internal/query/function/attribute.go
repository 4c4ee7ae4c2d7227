package function

import (
	"slices"
	"strconv"
	"strings"

	"github.com/zorvane/zorvane/internal/query/convention"
	"github.com/zorvane/zorvane/internal/query/value"
)

// The functions that a [convention.Attribute] of an event is computed with. The second argument of the first two is its name.
const (
	// NormalizeAttribute returns the normal form of its subject, or NULL.
	NormalizeAttribute = "normalize attribute"
	// FindLineAttribute returns the attribute's value, as written, in a line of JSON or logfmt. Version2Suffix may follow the name.
	FindLineAttribute = "find line attribute"
	// MatchFailureStatus returns its subject if that marks a failed span, and otherwise NULL.
	MatchFailureStatus = "match failure status"
	// HasLevel is true if its subject is one of the levels in its second argument, which are separated by spaces. The subject must be a
	// call of NormalizeAttribute, and the Constraint holds for one of the fields in that call.
	HasLevel = "has level"
	// IsLevel is HasLevel for a subject that is a field, which it normalizes itself.
	IsLevel = "is level"
	// SearchOutsideLines is SearchNested for the fields other than convention.LineFields.
	SearchOutsideLines = "search outside lines"
)

func init() {
	register(NormalizeAttribute, Function{Signature: "xs", prepare: func(kernel *Kernel, a []value.Value) error {
		attribute := convention.FindAttribute(a[1].Text)
		kernel.evaluate = func(meter *Meter, a []value.Value) value.Value {
			meter.Charge(50 + len(a[0].Text))
			if normalized := attribute.Normalize(a[0]); normalized != "" {
				return value.NewString(normalized)
			}
			return value.Value{}
		}
		return nil
	}})
	register(FindLineAttribute, Function{Signature: "xs", prepare: func(kernel *Kernel, a []value.Value) error {
		name, isVersion2 := strings.CutSuffix(a[1].Text, Version2Suffix)
		findInLine := convention.FindAttribute(name).FindFieldInLine
		if isVersion2 {
			findInLine = convention.FindAttribute(name).FindInLine
		}
		kernel.evaluate = func(meter *Meter, a []value.Value) value.Value {
			if a[0].Kind != value.String {
				return value.Value{}
			}
			meter.Charge(50 + 3*len(a[0].Text))
			return findInLine(a[0].Text)
		}
		return nil
	}})
	register(MatchFailureStatus, Function{Signature: "x", evaluate: func(_ *Meter, a []value.Value) value.Value {
		if convention.IsFailureStatus(a[0]) {
			return a[0]
		}
		return value.Value{}
	}})
	register(HasLevel, Function{Signature: "xs", Result: Boolean, prepare: prepareHasLevel})
	register(IsLevel, Function{Signature: "xs", Result: Boolean, prepare: prepareIsLevel})
	register(SearchOutsideLines, Function{Signature: "xssss", prepare: func(kernel *Kernel, a []value.Value) error {
		err := prepareSearchNested(kernel, a)
		if err == nil {
			kernel.Constraint.ExcludedNames = convention.LineFields
		}
		return err
	}})
}

// prepareHasLevel relies on this: a field that yields a level has one of its spellings as a token, or is the number that one spells.
func prepareHasLevel(kernel *Kernel, a []value.Value) error {
	names := strings.Fields(a[1].Text)
	var numbers []value.Value
	var tokenSets [][]uint64
	for _, name := range names {
		for _, spelling := range convention.Levels[convention.FindLevel(name)] {
			if number, err := strconv.ParseInt(spelling, 10, 64); err == nil {
				numbers = append(numbers, value.NewInt(number))
			}
		}
		tokenSets = append(tokenSets, convention.HashLevelSpellings(convention.FindLevel(name))...)
	}
	_, numeric := newValueSet(numbers)
	kernel.PreparationCost += 1000 * len(tokenSets)
	kernel.Constraint = &Constraint{Kinds: numeric.Kinds | 1<<value.String, MayMatchBetween: numeric.MayMatchBetween, TokenSets: tokenSets}
	kernel.evaluate = func(_ *Meter, a []value.Value) value.Value { return value.NewBool(slices.Contains(names, a[0].Text)) }
	return nil
}

func prepareIsLevel(kernel *Kernel, a []value.Value) error {
	names, err := strings.Fields(a[1].Text), prepareHasLevel(kernel, a)
	kernel.evaluate = func(meter *Meter, a []value.Value) value.Value {
		meter.Charge(50 + len(a[0].Text))
		return value.NewBool(slices.Contains(names, convention.Level.Normalize(a[0])))
	}
	return err
}
