package scan

import (
	"slices"

	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/value"
	"github.com/zorvane/zorvane/internal/storage/segment/token"
	"github.com/zorvane/zorvane/internal/storage/tokenindex"
)

// BuildIndexCondition returns a condition that every file satisfies in which a row passes the filter of p.
func BuildIndexCondition(p *plan.Plan) tokenindex.Condition { return convertConjuncts(p.Filter) }

// convertConjuncts puts those with an identifier first, which a search of an index reads first.
func convertConjuncts(predicates []*plan.Expression) tokenindex.Condition {
	var identifiers, others []tokenindex.Condition
	for _, predicate := range predicates {
		if containsIdentifier(predicate) {
			identifiers = append(identifiers, convertPredicate(predicate))
		} else {
			others = append(others, convertPredicate(predicate))
		}
	}
	return tokenindex.And(append(identifiers, others...)...)
}

func convertPredicate(predicate *plan.Expression) tokenindex.Condition {
	switch constraint := getConstraint(predicate); {
	case predicate.IsCall("and") || predicate.IsCall("is true"):
		return convertConjuncts(predicate.Arguments)
	case predicate.IsCall("or"):
		alternatives := make([]tokenindex.Condition, len(predicate.Arguments))
		for index, operand := range predicate.Arguments {
			alternatives[index] = convertPredicate(operand)
		}
		return tokenindex.Or(alternatives...)
	case constraint != nil && !predicate.Arguments[0].IsEventTime():
		return convertConstraint(constraint)
	}
	return tokenindex.Condition{}
}

// convertConstraint is the counterpart of mayMatchChunk for all chunks of a file.
func convertConstraint(constraint *function.Constraint) tokenindex.Condition {
	allowsText := constraint.AllowsKind(value.String) || constraint.AllowsKind(value.Array)
	allowsNumbers := constraint.AllowsKind(value.Int) || constraint.AllowsKind(value.Float)
	if constraint.AllowsKind(value.Bool) || constraint.AllowsKind(value.Array) && !constraint.CoversArrays ||
		allowsText && constraint.TokenSets == nil || allowsNumbers && constraint.MayMatchBetween == nil {
		return tokenindex.Condition{}
	}
	var alternatives []tokenindex.Condition
	for _, set := range constraint.TokenSets {
		alternatives = append(alternatives, convertTokenSet(set))
	}
	if allowsNumbers {
		alternatives = append(alternatives, tokenindex.MatchNumbers(func(low, high float64) bool {
			return constraint.MayMatchBetween(value.NewFloat(low), value.NewFloat(high))
		}))
	}
	return tokenindex.Or(alternatives...)
}

// convertTokenSet puts the tokens that tend to be the rarest first: those that are not words, and of each sort the last ones.
func convertTokenSet(set []uint64) tokenindex.Condition {
	var others, words []tokenindex.Condition
	for index := len(set) - 1; index >= 0; index-- {
		if index > 0 && set[index] == token.DeriveSecondHash(set[index-1]) {
			index--
			words = append(words, tokenindex.MatchToken(set[index]))
		} else {
			others = append(others, tokenindex.MatchToken(set[index]))
		}
	}
	return tokenindex.And(slices.Concat(others, words)...)
}
