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
	// FindLineAttribute returns the attribute's value, as written, in a line of JSON or logfmt.
	FindLineAttribute = "find line attribute"
	// MatchFailureStatus returns its subject if that marks a failed span, and otherwise NULL.
	MatchFailureStatus = "match failure status"
	// HasLevel is true if its subject is one of the levels in its second argument, which are separated by spaces.
	// HasTraceID is true if its subject is its second argument. The subject of both must be a call of NormalizeAttribute,
	// and their Constraint holds for one of the fields in that call.
	HasLevel   = "has level"
	HasTraceID = "has trace id"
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
		attribute := convention.FindAttribute(a[1].Text)
		kernel.evaluate = func(meter *Meter, a []value.Value) value.Value {
			if a[0].Kind != value.String {
				return value.Value{}
			}
			meter.Charge(50 + 3*len(a[0].Text))
			return attribute.FindInLine(a[0].Text)
		}
		return nil
	}})
	register(MatchFailureStatus, Function{Signature: "x", evaluate: func(_ *Meter, a []value.Value) value.Value {
		if convention.IsFailureStatus(a[0]) {
			return a[0]
		}
		return value.Value{}
	}})
	register(HasLevel, Function{Signature: "xs", Result: Boolean, prepare: func(kernel *Kernel, a []value.Value) error {
		names := strings.Fields(a[1].Text)
		var spellings []string
		for _, name := range names {
			spellings = append(spellings, convention.Levels[convention.FindLevel(name)]...)
		}
		kernel.matchAttribute(names, spellings)
		return nil
	}})
	register(HasTraceID, Function{Signature: "xs", Result: Boolean, prepare: func(kernel *Kernel, a []value.Value) error {
		kernel.matchAttribute([]string{a[1].Text}, convention.ListTraceIDTokens(a[1].Text))
		return nil
	}})
}

// matchAttribute makes k true for the normal forms in expected. A field that yields one of them has one of spellings as whole tokens,
// or is the integer that it spells.
func (k *Kernel) matchAttribute(expected, spellings []string) {
	k.PreparationCost += 1000 * len(spellings)
	var numbers []value.Value
	var tokenSets [][]uint64
	for _, spelling := range spellings {
		if number, err := strconv.ParseInt(spelling, 10, 64); err == nil {
			numbers = append(numbers, value.NewInt(number))
		}
		tokenSets = append(tokenSets, hashTokens(spelling))
	}
	_, numeric := newValueSet(numbers)
	k.Constraint = &Constraint{Kinds: numeric.Kinds | 1<<value.String, MayMatchBetween: numeric.MayMatchBetween, TokenSets: tokenSets}
	k.evaluate = func(_ *Meter, a []value.Value) value.Value {
		return value.NewBool(slices.Contains(expected, a[0].Text))
	}
}
