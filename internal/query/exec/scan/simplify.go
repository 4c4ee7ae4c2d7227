package scan

import (
	"slices"

	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/value"
)

// A search term has alternatives that read every field, such as the text "status:500" for an event without that field.
// In most row groups the indexes exclude them, which leaves the cost of the term on its own field.

var falseExpression, trueExpression = &plan.Expression{Constant: value.NewBool(false)}, &plan.Expression{Constant: value.NewBool(true)}

// simplifyFilter returns filter without the alternatives of searches that cannot be true in the row group. It may read token filters.
func (g *RowGroup) simplifyFilter(filter []*plan.Expression) []*plan.Expression {
	if !slices.ContainsFunc(filter, hasAlternatives) {
		return filter
	}
	filter = g.simplifyPredicates(filter)
	// The selection of the row group has already probed the conjuncts that only tokens can satisfy.
	undecided := slices.DeleteFunc(listAnyFieldSearches(filter), func(search *plan.Expression) bool {
		return slices.Contains(filter, search) && !allowsScalars(search.Kernel.Constraint)
	})
	if len(undecided) == 0 || !g.getMetadata().HasFilter {
		return filter
	}
	g.indexes.probeFilters(g.ctx, undecided, g.index, g.stats)
	return g.simplifyPredicates(filter)
}

func hasAlternatives(predicate *plan.Expression) bool {
	return predicate.Operation == plan.AnyField || predicate.IsSearchFallback() || slices.ContainsFunc(predicate.Arguments, hasAlternatives)
}

func listAnyFieldSearches(predicates []*plan.Expression) (searches []*plan.Expression) {
	for _, predicate := range predicates {
		predicate.Walk(func(part *plan.Expression) {
			if part.Operation == plan.AnyField {
				searches = append(searches, part)
			}
		})
	}
	return searches
}

func (g *RowGroup) simplifyPredicates(predicates []*plan.Expression) []*plan.Expression {
	simplified := make([]*plan.Expression, len(predicates))
	for index, predicate := range predicates {
		simplified[index] = g.simplifyPredicate(predicate)
	}
	return simplified
}

// simplifyPredicate returns an expression that is true in the same rows as predicate. It may be false where that is NULL.
func (g *RowGroup) simplifyPredicate(predicate *plan.Expression) *plan.Expression {
	if predicate.IsSearchFallback() && !g.indexes.mayMatch(predicate.Arguments[0], g.index) {
		return falseExpression
	}
	isNegation := predicate.IsCall("not") && predicate.Arguments[0].IsCall("is true")
	if !isNegation && !predicate.IsCall("and") && !predicate.IsCall("or") && !predicate.IsCall("is true") {
		if g.indexes.mayMatch(predicate, g.index) {
			return predicate
		}
		return falseExpression
	}
	simplified := *predicate
	simplified.Arguments = g.simplifyPredicates(predicate.Arguments)
	if predicate.IsCall("or") {
		simplified.Arguments = slices.DeleteFunc(simplified.Arguments, func(operand *plan.Expression) bool { return operand == falseExpression })
	}
	switch operands := simplified.Arguments; {
	case isNegation && operands[0] == falseExpression:
		return trueExpression
	case len(operands) == 0 || slices.Contains(operands, falseExpression) || isNegation && operands[0] == trueExpression:
		return falseExpression
	case len(operands) == 1 && (predicate.IsCall("or") || operands[0] == trueExpression):
		return operands[0]
	}
	return &simplified
}
