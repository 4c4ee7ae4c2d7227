package plan

import (
	"slices"
	"strings"

	"github.com/zorvane/zorvane/internal/query/sql"
)

// bindWhereCondition binds the condition of WHERE and resolves its aliases.
func (b *binder) bindWhereCondition(node *sql.Node) *Expression {
	condition := b.bind(node)
	if len(b.aliases) == 0 {
		return condition
	}
	isAmbiguous := b.listAmbiguousAliases(node)
	return b.rewrite(condition, func(e *Expression) *Expression {
		output := b.findUsableAlias(e)
		if output != nil && isAmbiguous[e.aliasName] {
			panic(sql.Errorf(e.offset, "in WHERE, %.60q may be a field or the alias of a literal; qualify the field with its table, or write the literal", e.aliasName))
		} else if output != nil && e.Operation == Field {
			b.plan.addNamedField(NamedField{Name: e.Name, isHiddenByAlias: true})
		}
		return output
	})
}

// listAmbiguousAliases returns the aliases of literals that may also be fields, and that no predicate of condition combines with a field,
// as duration > threshold does. Either meaning is plausible, and the stored data must not decide.
func (b *binder) listAmbiguousAliases(condition *sql.Node) map[string]bool {
	isAmbiguous, isLiteralAlias := map[string]bool{}, func(name string) bool { return b.literalAliases[strings.ToLower(name)] }
	combinedNames := map[string]bool{}
	var visit func(node *sql.Node)
	visit = func(node *sql.Node) {
		if node.Kind == sql.Call && slices.Contains([]string{"and", "or", "not", "is true"}, node.Text) {
			for _, argument := range node.Arguments {
				visit(argument)
			}
			return
		}
		names, _ := b.appendNames(nil, node)
		isCombined := slices.ContainsFunc(names, func(name string) bool { return !isLiteralAlias(name) })
		for _, name := range names {
			if alias := strings.ToLower(name); isCombined {
				combinedNames[alias], isAmbiguous[alias] = true, false
			} else if !combinedNames[alias] && listEventFields(b.scope, name, 0) != nil {
				isAmbiguous[alias] = true
			}
		}
	}
	if len(b.literalAliases) > 0 {
		visit(condition)
	}
	return isAmbiguous
}

// appendNames appends the names in node, other than parameters and those inside subqueries.
func (b *binder) appendNames(names []string, node *sql.Node) (_ []string, hasSubquery bool) {
	b.meter.Charge(20)
	if node.Kind == sql.Field && !b.isParameter(node) {
		names = append(names, node.Text)
	}
	hasSubquery = node.Kind == sql.Subquery
	for _, argument := range node.Arguments {
		var isFound bool
		names, isFound = b.appendNames(names, argument)
		hasSubquery = hasSubquery || isFound
	}
	return names, hasSubquery
}

// isLiteral reports whether expression, which was bound from node, is a constant that depends on no name and no subquery.
func (b *binder) isLiteral(node *sql.Node, expression *Expression) bool {
	if expression.Operation != Constant {
		return false
	}
	names, hasSubquery := b.appendNames(nil, node)
	return names == nil && !hasSubquery
}
