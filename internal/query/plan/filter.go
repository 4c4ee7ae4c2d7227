package plan

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/query/sql"
)

// restrictTime narrows TimeRange to the times whose order relative to bound is in accepts (less, equal, greater).
func (p *Plan) restrictTime(accepts [3]bool, bound int64) {
	accepted := TimeRange{bound, bound}
	switch {
	case accepts[1]:
	case accepts[0] && bound > math.MinInt64:
		accepted.Max--
	case accepts[2] && bound < math.MaxInt64:
		accepted.Min++
	default:
		accepts, accepted = [3]bool{}, TimeRange{math.MaxInt64, math.MinInt64}
	}
	if accepts[0] {
		accepted.Min = math.MinInt64
	}
	if accepts[2] {
		accepted.Max = math.MaxInt64
	}
	p.TimeRange = p.TimeRange.Intersect(accepted)
}

func (b *binder) bindWhere(node *sql.Node) {
	if node == nil {
		return
	}
	var fallible []*Expression
	var addConjunct func(*Expression)
	addConjunct = func(e *Expression) {
		switch {
		case e.IsCall("and") || e.IsCall("is true"):
			for _, argument := range e.Arguments {
				addConjunct(argument)
			}
		case e.Operation == Call && e.Arguments[0].IsEventTime() && e.Kernel.Comparison != nil && e.Arguments[1].staticType.IsTime() && e.Name != "!=" &&
			b.isEnabled(NarrowTimeRange):
			b.plan.restrictTime(e.Kernel.Comparison.Accepts, e.Kernel.Comparison.Constant.Bits)
		case e.canFail:
			fallible = append(fallible, e)
		case !e.Constant.IsTrue():
			b.plan.Filter = append(b.plan.Filter, e)
		}
	}
	// A merged subquery may have left conjuncts.
	conditions := append(slices.Clone(b.plan.Filter), rejectAggregates(b.coerceCondition(b.admitSaturatedEpochs(b.bindWhereCondition(node))), "WHERE"))
	b.plan.Filter = nil
	for _, condition := range conditions {
		addConjunct(condition)
	}
	slices.SortStableFunc(b.plan.Filter, func(x, y *Expression) int { return cmp.Compare(estimateCost(x), estimateCost(y)) })
	// One AND at the end raises an error only for rows that no other conjunct rejects.
	if len(fallible) > 1 {
		fallible = []*Expression{b.newCall("and", node.Offset, fallible...)}
	}
	b.plan.Filter = append(b.plan.Filter, fallible...)
}

// estimateCost ranks predicates: comparisons, then pattern matches, then searches of every field, then parsing of lines.
func estimateCost(e *Expression) (cost int) {
	switch {
	case e.IsSearchFallback():
		return 5
	case e.IsCall(function.FindLineAttribute):
		cost = 200
	case e.Operation == AnyField:
		cost = 100
	case e.Operation == Call && (strings.HasPrefix(e.Kernel.Signature, "s") ||
		e.Name == function.SearchValue && strings.HasPrefix(e.Arguments[1].Constant.Text, function.TermWords)):
		cost = 10
	case e.Operation == Call:
		cost = 1
	}
	for _, argument := range e.Arguments {
		cost += estimateCost(argument)
	}
	return cost
}

// CanFail reports whether evaluating e can raise an error.
func (e *Expression) CanFail() bool { return e.canFail }
