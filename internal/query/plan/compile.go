package plan

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/zorvane/zorvane/internal/apierror"
	"github.com/zorvane/zorvane/internal/batch"
	"github.com/zorvane/zorvane/internal/query/sql"
	"github.com/zorvane/zorvane/internal/query/value"
)

const (
	// maxListLength bounds the select list, GROUP BY and ORDER BY.
	maxListLength = 1000
	// maxRowCount is the value at which LIMIT and OFFSET saturate, so that their sum cannot overflow.
	maxRowCount = 1 << 60
)

// Compile parses and binds request.SQL: a SELECT, or "DESCRIBE table [WHERE ...]", which returns the columns
// name, kind and count of every field. Equal requests give equal plans. Errors are *apierror.Error with a position.
func Compile(request Request) (*Plan, error) {
	p, err := compileStatement(request)
	if err != nil {
		return nil, convertError(request.SQL, err)
	}
	if request.Cursor != "" {
		if err := p.applyCursor(request.Cursor); err != nil {
			return nil, apierror.New(apierror.Invalid, "invalid_cursor", "%v", err)
		}
	}
	if p.SortBound = math.MaxInt64; request.SortBound != nil {
		p.SortBound = *request.SortBound
	}
	if request.FindsSortBound && p.Shape == Events {
		p.FindsSortBound, p.Order, p.Outputs, p.Explain = true, p.Order[:1], nil, false
	}
	p.digest = p.computeDigest()
	return p, nil
}

// convertError turns the byte offset of an *sql.Error into a 1-based character position, a line and a column.
func convertError(source string, err error) error {
	mistake, ok := errors.AsType[*sql.Error](err)
	if !ok {
		return err
	}
	before := source[:min(mistake.Offset, len(source))]
	line, column := strings.Count(before, "\n")+1, utf8.RuneCountInString(before[strings.LastIndex(before, "\n")+1:])+1
	position := utf8.RuneCountInString(before) + 1
	result := apierror.New(apierror.Invalid, "invalid_sql", "%s, at position %d (line %d, column %d)", mistake.Message, position, line, column)
	result.Position = position
	return result
}

func compileStatement(request Request) (_ *Plan, err error) {
	statement, err := sql.Parse(request.SQL)
	if err != nil {
		return nil, err
	}
	if !slices.Contains([]string{"logs", "spans", "events"}, statement.Table) {
		return nil, sql.Errorf(statement.TableOffset, "unknown table %.60q; the tables are logs, spans and events", statement.Table)
	}
	defer sql.RecoverError(&err)
	p := &Plan{Table: statement.Table, Explain: statement.Explain, TimeRange: AllTime(), Limit: NoLimit}
	if request.Start != nil {
		p.restrictTime([3]bool{false, true, true}, *request.Start)
	}
	if request.End != nil {
		p.restrictTime([3]bool{true, false, false}, *request.End)
	}
	b := newBinder(p, request)
	b.tableAlias = statement.TableAlias
	if !statement.Describe {
		b.bindSelect(statement)
		return p, nil
	}
	b.bindWhere(statement.Where)
	summary, err := sql.Parse(`SELECT name, kind, sum(count) AS count FROM fields GROUP BY name, kind`)
	if err != nil {
		return nil, err
	}
	summary.OrderBy, summary.Limit, summary.Offset = statement.OrderBy, statement.Limit, statement.Offset
	b.bindSelect(summary)
	p.Shape = Fields
	return p, nil
}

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
		case e.Operation == Call && e.Arguments[0].IsEventTime() && e.Kernel.Comparison != nil && e.Arguments[1].isTime && e.Name != "!=":
			b.plan.restrictTime(e.Kernel.Comparison.Accepts, e.Kernel.Comparison.Constant.Bits)
		case e.canFail:
			fallible = append(fallible, e)
		case !e.Constant.IsTrue():
			b.plan.Filter = append(b.plan.Filter, e)
		}
	}
	addConjunct(b.resolveAbsentFields(b.bindRowExpression(node, "WHERE")))
	slices.SortStableFunc(b.plan.Filter, func(x, y *Expression) int { return cmp.Compare(estimateCost(x), estimateCost(y)) })
	// One AND at the end raises an error only for rows that no other conjunct rejects.
	if len(fallible) > 1 {
		fallible = []*Expression{b.newCall("and", node.Offset, fallible...)}
	}
	b.plan.Filter = append(b.plan.Filter, fallible...)
}

// estimateCost ranks predicates: comparisons, then pattern matches, then searches of every field.
func estimateCost(predicate *Expression) (cost int) {
	predicate.Walk(func(e *Expression) {
		switch {
		case e.Operation == AnyField:
			cost += 100
		case e.Operation == Call && strings.HasPrefix(e.Kernel.Signature, "s"):
			cost += 10
		case e.Operation == Call:
			cost++
		}
	})
	return cost
}

func (b *binder) bindSelect(statement *sql.Statement) {
	p := b.plan
	if max(len(statement.Outputs), len(statement.GroupBy), len(statement.OrderBy)) > maxListLength {
		panic(sql.Errorf(0, "the select list, GROUP BY and ORDER BY may each have at most %d items", maxListLength))
	}
	aliases := b.bindOutputs(statement.Outputs)
	b.bindWhere(statement.Where)
	b.bindGroupKeys(statement)
	if statement.Having != nil {
		p.Having = b.bind(statement.Having)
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
	if p.Distinct && !isGrouped && !slices.ContainsFunc(p.Outputs, isEvent) {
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
		}
		if p.Having != nil {
			p.Having = resolve(p.Having)
		}
	}
	for index, item := range statement.OrderBy {
		order := value.SortOrder{Descending: item.Descending, NullsFirst: item.NullsFirst}
		switch {
		case item.Node.Kind == sql.Star:
			b.addSortKeys(order, p.Outputs...)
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
	p.Limit, p.Offset = b.bindRowCount(statement.Limit, "LIMIT", NoLimit), b.bindRowCount(statement.Offset, "OFFSET", 0)
	b.completeOrder()
}

func isEvent(e *Expression) bool { return e.Operation == Event }

func (b *binder) addAlias(alias string, output *Expression) {
	if alias != "" && b.aliases[alias] == nil {
		b.aliases[alias] = output
	}
}

// bindOutputs returns the lowercase alias of each output, or an empty string.
func (b *binder) bindOutputs(outputs []sql.Output) (aliases []string) {
	p := b.plan
	for _, output := range outputs {
		if offset := output.Node.Offset; output.Node.Kind == sql.Star {
			p.Outputs = append(p.Outputs, newField(batch.TimeName, offset), (&Expression{Operation: Event, offset: offset}).seal())
			p.Columns, aliases = append(p.Columns, batch.TimeName, "event"), append(aliases, "", "")
			continue
		}
		alias := ""
		if output.HasAlias {
			alias = strings.ToLower(output.Name)
		}
		expression := b.resolveAbsentFields(b.bind(output.Node))
		b.addAlias(alias, expression)
		p.Outputs, p.Columns, aliases = append(p.Outputs, expression), append(p.Columns, output.Name), append(aliases, alias)
	}
	return aliases
}

// findOutput returns the index of the output that node names by ordinal or by one of aliases, or -1.
func (b *binder) findOutput(node *sql.Node, aliases []string) int {
	if node.Kind == sql.Field && node.Text != "" {
		return slices.Index(aliases, strings.ToLower(node.Text))
	}
	if node.Kind != sql.Number {
		return -1
	}
	ordinal, err := strconv.Atoi(node.Text)
	if err != nil || ordinal < 1 || ordinal > len(b.plan.Outputs) {
		panic(sql.Errorf(node.Offset, "the position %.40s is not from 1 to %d, the number of columns", node.Text, len(b.plan.Outputs)))
	}
	return ordinal - 1
}

func (b *binder) bindGroupKeys(statement *sql.Statement) {
	var keys []*Expression
	for _, output := range b.plan.Outputs {
		if statement.GroupByAll && !output.hasAggregate && output.Operation != Constant {
			keys = append(keys, output)
		}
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
	switch {
	case p.Shape == Events:
		b.addSortKeys(value.SortOrder{Descending: true}, newField(batch.TimeName, 0))
		if first := p.Order[0]; first.Expression.IsEventTime() && p.Limit != NoLimit {
			if p.TimeOrder = OldestFirst; first.Descending {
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
	if node == nil || node.Kind == sql.Null {
		return fallback
	}
	count := b.bind(node).Constant.Normalize()
	if count.Kind != value.Int || count.Bits < 0 {
		panic(sql.Errorf(node.Offset, "%s must be a constant whole number that is not negative", clause))
	}
	return min(count.Bits, maxRowCount)
}
