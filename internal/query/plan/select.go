package plan

import (
	"crypto/sha256"
	"slices"
	"strconv"
	"strings"

	"github.com/zorvane/zorvane/internal/query/sql"
	"github.com/zorvane/zorvane/internal/query/value"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment"
)

func (b *binder) bindSelect(statement *sql.Statement, needed demand) relation {
	p := b.plan
	if max(len(statement.Outputs), len(statement.GroupBy), len(statement.OrderBy)) > maxListLength {
		panic(sql.Errorf(0, "the select list, GROUP BY and ORDER BY may each have at most %d items", maxListLength))
	}
	b.namedWindows = statement.Windows
	result, aliases := b.bindOutputs(statement.Outputs, needed)
	b.bindWhere(statement.Where)
	b.bindGroupKeys(statement, aliases)
	if statement.Having != nil {
		p.Having = b.bind(statement.Having)
	}
	var qualify *Expression
	if statement.Qualify != nil {
		qualify = b.bind(statement.Qualify)
	}
	// An item of ORDER BY that names an output is nil here, since outputs are rewritten first.
	orderExpressions := make([]*Expression, len(statement.OrderBy))
	for index, item := range statement.OrderBy {
		if item.Node.Kind != sql.Star && b.findOutput(item.Node, aliases) < 0 {
			orderExpressions[index] = b.bind(item.Node)
		}
	}
	isGrouped := len(p.GroupKeys) > 0 || len(p.Aggregates) > 0 || p.Having != nil
	p.Distinct = statement.Distinct
	// Grouping removes duplicates by dictionary code, without rendering each row.
	hasWindows := qualify != nil || slices.ContainsFunc(slices.Concat(p.Outputs, orderExpressions), func(e *Expression) bool { return e != nil && e.needsAllRows })
	isSortedByTime := b.isSortedByTime(statement.OrderBy, orderExpressions, aliases)
	// Groups have no cursor.
	needsCursor := p.Stage == 0 && isSortedByTime && statement.Limit != nil &&
		!slices.ContainsFunc(orderExpressions, func(e *Expression) bool { return e != nil && findExpression(p.Outputs, e) < 0 })
	if p.Distinct && b.isEnabled(GroupDistinctRows) && !isGrouped && !hasWindows && !needsCursor && !slices.ContainsFunc(p.Outputs, isEvent) {
		p.Distinct, isGrouped = false, true
		b.addGroupKeys(p.Outputs)
	}
	resolve := b.resolveAliases
	if isGrouped {
		p.Shape, resolve = Groups, b.resolveGroupKeys
		clear(b.aliases)
		for index, output := range p.Outputs {
			p.Outputs[index] = resolve(output)
			b.addAlias(aliases[index], p.Outputs[index])
			// The type of an output is known only once the aliases of aggregates in it are resolved.
			result.columns[index].expression = p.Outputs[index]
		}
		if p.Having != nil {
			p.Having = rejectWindows(b.coerceCondition(resolve(p.Having)), "HAVING")
		}
	}
	for index, item := range statement.OrderBy {
		order := getSortOrder(item)
		switch {
		case item.Node.Kind == sql.Star:
			for _, output := range p.Outputs {
				b.addSortKeys(order, output)
			}
		case orderExpressions[index] == nil:
			b.addSortKeys(order, p.Outputs[b.findOutput(item.Node, aliases)])
		default:
			key := resolve(orderExpressions[index])
			if p.Distinct && isGrouped && findExpression(p.Outputs, key) < 0 {
				panic(sql.Errorf(item.Node.Offset, "with SELECT DISTINCT, an ORDER BY expression must be in the select list"))
			}
			b.addSortKeys(order, key)
		}
	}
	if qualify != nil {
		qualify = b.coerceCondition(resolve(qualify))
	}
	if p.Distinct {
		for _, output := range p.Outputs {
			rejectAmbiguousKey(output)
		}
	} else if p.Stage == 0 && !isGrouped {
		b.addEventObjects()
	}
	if hasWindows {
		b.splitAtWindows(qualify)
	}
	p.Limit, p.Offset = b.bindRowCount(statement.Limit, "LIMIT", NoLimit), b.bindRowCount(statement.Offset, "OFFSET", 0)
	p.isSortedByTime, p.hasOrderBy = isSortedByTime, len(statement.OrderBy) > 0
	b.inheritTimeOrder()
	b.completeOrder()
	return result
}

// isSortedByTime computes Plan.isSortedByTime. An element of expressions is nil if its item names outputs.
func (b *binder) isSortedByTime(items []sql.OrderItem, expressions []*Expression, aliases []string) bool {
	if len(items) == 0 {
		return false
	}
	key := expressions[0]
	if key == nil {
		key = b.plan.Outputs[max(b.findOutput(items[0].Node, aliases), 0)]
	}
	return key.IsEventTime() || b.plan.Input != nil && key.IsTime()
}

func isEvent(e *Expression) bool { return e.Operation == Event }

func (b *binder) addAlias(alias string, output *Expression) {
	if alias != "" && b.aliases[alias] == nil {
		b.aliases[alias] = output
	}
}

// bindOutputs also returns the lowercase alias of each output, or an empty string.
func (b *binder) bindOutputs(outputs []sql.Output, needed demand) (result relation, aliases []string) {
	b.selectedFields, b.qualifiedOutputIndexes, b.literalAliases = map[[sha256.Size]byte]bool{}, map[string]int{}, map[string]bool{}
	for _, output := range outputs {
		if output.Node.Kind == sql.Field {
			if field := b.bind(output.Node); !field.needsAlias() {
				b.selectedFields[field.digest] = true
			}
		}
	}
	var expanded []relation
	for _, output := range outputs {
		if output.Node.Kind == sql.Star {
			expanded = append(expanded, b.expandStar(output.Node, &result)...)
			aliases = append(aliases, make([]string, len(result.columns)-len(aliases))...)
			continue
		}
		expression, name, alias := b.bind(output.Node), output.Name, ""
		if output.Node.Kind != sql.Field || expression.Operation == unresolvedName {
			expression = b.resolveAliases(expression)
		}
		if _, isQualified := selectRelations(b.scope, output.Node.Qualifier); output.HasAlias {
			alias = strings.ToLower(name)
		} else if isQualified {
			name = name[len(output.Node.Qualifier)+1:]
			if _, exists := b.qualifiedOutputIndexes[name]; !exists {
				b.qualifiedOutputIndexes[name] = len(result.columns)
			}
		}
		if alias != "" && b.aliases[alias] == nil && b.isLiteral(output.Node, expression) {
			b.literalAliases[alias] = true
		}
		b.addAlias(alias, expression)
		result.columns, aliases = append(result.columns, column{name: name, expression: expression}), append(aliases, alias)
	}
	if result.hasEvents {
		b.carryFields(expanded, needed.fieldNames, &result)
		aliases = append(aliases, make([]string, len(result.columns)-len(aliases))...)
	}
	for _, c := range result.columns {
		if c.visibility == eventObject && !needed.needsObject {
			c.expression = newConstant(value.Value{}, 0)
		}
		if b.plan.Outputs = append(b.plan.Outputs, c.expression); c.visibility != carriedField {
			b.plan.Columns = append(b.plan.Columns, c.name)
		}
	}
	return result, aliases
}

// findOutput returns the index of the output that node names by ordinal or, unless aliases is nil, by one of those or by its name. Otherwise it returns -1.
func (b *binder) findOutput(node *sql.Node, aliases []string) int {
	if node.Kind == sql.Field && node.Text != "" && aliases != nil {
		if index := slices.Index(aliases, strings.ToLower(node.Text)); index >= 0 {
			return index
		} else if index, exists := b.qualifiedOutputIndexes[node.Text]; exists {
			return index
		}
	}
	if node.Kind != sql.Number {
		return -1
	}
	ordinal, err := strconv.Atoi(node.Text)
	if err != nil || ordinal < 1 || ordinal > len(b.plan.Columns) {
		panic(sql.Errorf(node.Offset, "the position %.40s is not from 1 to %d, the number of columns", node.Text, len(b.plan.Columns)))
	}
	return ordinal - 1
}

func (b *binder) bindGroupKeys(statement *sql.Statement, aliases []string) {
	var keys []*Expression
	earlierAliases := map[string]bool{}
	for index, output := range b.plan.Outputs {
		if statement.GroupByAll && !b.dependsOnAggregate(output, earlierAliases) && !output.needsAllRows && (output.Operation != Constant || output.isDeclared) {
			keys = append(keys, output)
		}
		earlierAliases[aliases[index]] = true
	}
	for _, node := range statement.GroupBy {
		if index := b.findOutput(node, nil); index >= 0 {
			keys = append(keys, b.plan.Outputs[index])
		} else {
			keys = append(keys, b.resolveAliases(b.bind(node)))
		}
	}
	b.addGroupKeys(keys)
}

func (b *binder) addGroupKeys(keys []*Expression) {
	for _, key := range keys {
		if isEvent(rejectAggregates(key, "GROUP BY")) {
			panic(sql.Errorf(key.offset, "* cannot be grouped"))
		}
		if key.Operation == ambiguousName {
			panic(newAmbiguityError(key.Name, key.offset))
		}
		rejectAmbiguousKey(key)
		intern(b.keyIndexes, &b.plan.GroupKeys, key.digest, key)
	}
}

// addSortKeys skips what cannot affect the order, and the event object, whose hash is always the last key.
func (b *binder) addSortKeys(order value.SortOrder, expressions ...*Expression) {
	for _, e := range expressions {
		isRepeated := slices.ContainsFunc(b.plan.Order, func(key SortKey) bool { return key.Expression.digest == e.digest })
		if !isRepeated && !isEvent(e) && e.Operation != Constant {
			b.plan.Order = append(b.plan.Order, SortKey{e, order})
		}
	}
}

// completeOrder appends keys that break most ties before rows are rendered, and derives TimeOrder.
func (b *binder) completeOrder() {
	p := b.plan
	p.explicitKeyCount = len(p.Order)
	switch {
	case p.Shape == Events && p.Input != nil && !p.Distinct:
		// An inherited order is that of the input, ties included.
		if p.hasOrderBy {
			for _, key := range b.listTieKeys(p.Input, p.Order) {
				b.addSortKeys(key.SortOrder, key.Expression)
			}
		}
		b.addSortKeys(value.SortOrder{}, (&Expression{Operation: RowNumber}).seal())
	case p.Shape == Events && p.Input == nil:
		if !p.Distinct || slices.ContainsFunc(p.Outputs, isEvent) {
			b.addSortKeys(value.SortOrder{Descending: true}, newField(batch.TimeName, 0))
		}
		if !p.Distinct {
			// Equal times keep the order in which they were sent, in the direction of _time.
			isDescending := p.Order[slices.IndexFunc(p.Order, func(key SortKey) bool { return key.Expression.IsEventTime() })].Descending
			b.addSortKeys(value.SortOrder{Descending: isDescending, NullsFirst: !isDescending}, newField(segment.ReceiptTimeName, 0), newField(segment.TieIndexName, 0))
		} else if !slices.ContainsFunc(p.Outputs, isEvent) {
			b.addSortKeys(value.SortOrder{}, p.Outputs...)
		}
		if p.Order != nil && p.Order[0].Expression.IsEventTime() && p.Limit != NoLimit && b.isEnabled(NarrowTimeRange) {
			if p.TimeOrder = OldestFirst; p.Order[0].Descending {
				p.TimeOrder = NewestFirst
			}
		}
	case p.Distinct:
		b.addSortKeys(value.SortOrder{}, p.Outputs...)
	default:
		for index := range p.GroupKeys {
			b.addSortKeys(value.SortOrder{}, (&Expression{Operation: GroupKey, Index: index}).seal())
		}
	}
}

func (b *binder) bindRowCount(node *sql.Node, clause string, fallback int64) int64 {
	if node == nil || node.Kind == sql.Null || b.request.DescribesColumns {
		return fallback
	}
	count := b.bind(node).Constant.AsNumber().Normalize()
	if count.Kind != value.Int || count.Bits < 0 {
		panic(sql.Errorf(node.Offset, "%s must be a constant whole number that is not negative", clause))
	}
	return min(count.Bits, maxRowCount)
}

func getSortOrder(item sql.OrderItem) value.SortOrder {
	return value.SortOrder{Descending: item.Descending, NullsFirst: item.NullsFirst}
}
