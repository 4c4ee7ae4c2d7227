package plan

import (
	"cmp"
	"slices"

	"github.com/zorvane/zorvane/internal/query/search"
	"github.com/zorvane/zorvane/internal/query/sql"
	"github.com/zorvane/zorvane/internal/query/value"
)

// references is a set of the queries whose rows an expression in a subquery reads.
type references uint8

const (
	innerRows references = 1 << iota
	outerRows
)

// bindExists binds EXISTS as a subquery that runs once. One that an equality correlates becomes outer IN (SELECT DISTINCT inner ...).
func (b *binder) bindExists(subquery *sql.Node) *Expression {
	query, offset := *subquery.Query, subquery.Offset
	var innerConditions, outerConditions []*sql.Node
	var innerKey, outerKey *sql.Node
	for _, condition := range listConjuncts(query.Where) {
		switch b.findReferences(condition, query.From) {
		case outerRows:
			outerConditions = append(outerConditions, condition)
		case innerRows | outerRows:
			sides := slices.SortedFunc(slices.Values(condition.Arguments), func(x, y *sql.Node) int {
				return cmp.Compare(b.findReferences(x, query.From), b.findReferences(y, query.From))
			})
			if condition.Text != "=" || innerKey != nil || b.findReferences(sides[0], query.From) != innerRows || b.findReferences(sides[1], query.From) != outerRows {
				panic(sql.Errorf(condition.Offset, "EXISTS can relate its rows to the outer query by one equality only; combine several keys with ||, or use a LEFT JOIN"))
			}
			innerKey, outerKey = sides[0], sides[1]
		default:
			innerConditions = append(innerConditions, condition)
		}
	}
	if innerKey != nil || outerConditions != nil {
		if query.Limit != nil && query.Limit.Kind == sql.Number && value.NewString(query.Limit.Text).AsNumber().Float() != 0 {
			query.Limit = nil
		}
		if query.Distinct, query.OrderBy = false, nil; !isProjection(&query) {
			panic(sql.Errorf(offset, "an EXISTS that refers to the outer query cannot have aggregates, windows, OFFSET or a computed LIMIT; move them into its FROM"))
		}
		if query.Where = nil; innerConditions != nil {
			query.Where = sql.NewCall(offset, "and", innerConditions...)
		}
	}
	// The text identifies the stage, which differs from that of the same subquery without EXISTS.
	result, one := &sql.Node{Kind: sql.Subquery, Text: "EXISTS " + subquery.Text, Query: &query, Offset: offset}, &sql.Node{Kind: sql.Number, Text: "1", Offset: offset}
	if innerKey != nil {
		query.Distinct, query.Outputs = true, []sql.Output{{Node: innerKey, Name: innerKey.Text}}
		result = sql.NewCall(offset, "in", outerKey, result)
	} else {
		result.Query = &sql.Statement{Outputs: []sql.Output{{Node: one}}, From: &sql.Source{Queries: []*sql.Statement{&query}, Offset: offset}, Limit: one}
	}
	if outerConditions != nil {
		result = sql.NewCall(offset, "and", append(outerConditions, result)...)
	}
	return b.bind(sql.NewCall(offset, "is true", result))
}

// listConjuncts returns the operands that AND joins in condition, which may be nil.
func listConjuncts(condition *sql.Node) (conjuncts []*sql.Node) {
	if condition == nil {
		return nil
	} else if condition.Kind != sql.Call || condition.Text != "and" {
		return []*sql.Node{condition}
	}
	for _, operand := range condition.Arguments {
		conjuncts = append(conjuncts, listConjuncts(operand)...)
	}
	return conjuncts
}

// findReferences returns the references of node, a part of a subquery that reads source. Only a qualified name can mean the outer query.
func (b *binder) findReferences(node *sql.Node, source *sql.Source) (found references) {
	b.meter.Charge(20)
	switch _, isQualified := selectRelations(b.scope, node.Qualifier); {
	case node.Kind == sql.Field && isQualified && !hasRelation(source, node.Qualifier):
		return outerRows
	case node.Kind == sql.Field && !b.isParameter(node), node.Kind == sql.Subquery,
		node.Kind == sql.Call && (node.Text == "search" || search.ExpandEventFunction(node.Text, node.Offset, search.Version2) != nil):
		found = innerRows
	}
	for _, argument := range node.Arguments {
		found |= b.findReferences(argument, source)
	}
	return found
}
