package plan

import (
	"cmp"
	"crypto/sha256"
	"slices"
	"strings"

	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/query/search"
	"github.com/zorvane/zorvane/internal/query/sql"
	"github.com/zorvane/zorvane/internal/query/value"
)

// Limits on the work and memory of one compilation, which cannot yield.
const (
	maxNodeCount       = 100_000
	maxHeight          = 2 * sql.MaxDepth
	maxCheckpointCount = 1000
	// maxAmbiguousNames is below the length of a select list, so that one query can count all of them.
	maxAmbiguousNames = 100
	maxFoldedBytes    = 4 << 20
)

// binder turns syntax into expressions. It reports a mistake by panicking with an *sql.Error, which Compile recovers.
type binder struct {
	plan         *Plan
	now          value.Value
	absentFields []string
	tableAlias   string
	// aliases maps lowercase output aliases to their expressions.
	aliases            map[string]*Expression
	keyIndexes         map[[sha256.Size]byte]int
	accumulatorIndexes map[string]int
	aggregateIndexes   map[Aggregate]int

	meter                                   function.Meter
	nodeCount, checkpointCount, foldedBytes int
}

func newBinder(p *Plan, request Request) *binder {
	b := &binder{
		plan: p, now: value.NewTime(request.Now), absentFields: request.AbsentFields,
		aliases: map[string]*Expression{}, keyIndexes: map[[sha256.Size]byte]int{},
		accumulatorIndexes: map[string]int{}, aggregateIndexes: map[Aggregate]int{},
	}
	b.meter.Checkpoint = func() {
		if b.checkpointCount++; b.checkpointCount > maxCheckpointCount {
			panic(sql.Errorf(0, "the statement's patterns and constant expressions take too long to compile"))
		}
	}
	return b
}

func (b *binder) countNodes(count, offset int) {
	if b.nodeCount += count; b.nodeCount > maxNodeCount {
		panic(sql.Errorf(offset, "the statement has more than the limit of %d terms", maxNodeCount))
	}
}

// bindRowExpression binds an expression of the named clause, which allows no aggregate.
func (b *binder) bindRowExpression(node *sql.Node, clause string) *Expression {
	return rejectAggregates(b.bind(node), clause)
}

func rejectAggregates(expression *Expression, clause string) *Expression {
	if expression.hasAggregate {
		expression.Walk(func(e *Expression) {
			if e.Operation == AggregateResult {
				panic(sql.Errorf(e.offset, "the aggregate %s is not allowed in %s", e.Name, clause))
			}
		})
	}
	return expression
}

// bind binds every name as a field.
func (b *binder) bind(node *sql.Node) *Expression {
	b.countNodes(1, node.Offset)
	switch node.Kind {
	case sql.Null:
		return newConstant(value.Value{}, node.Offset)
	case sql.Boolean:
		return newConstant(value.NewBool(node.Text == "true"), node.Offset)
	case sql.Number:
		number, ok := value.ParseNumber(node.Text)
		if !ok {
			panic(sql.Errorf(node.Offset, "the number %.40s is out of range", node.Text))
		}
		return newConstant(number, node.Offset)
	case sql.String:
		b.meter.Charge(len(node.Text))
		return newConstant(value.NewString(node.Text), node.Offset)
	case sql.Field:
		b.meter.Charge(len(node.Text))
		return newField(b.removeQualifier(node), node.Offset)
	case sql.Star:
		panic(sql.Errorf(node.Offset, "* is allowed only in the select list and in count(*)"))
	}
	return b.bindCall(node)
}

func (b *binder) bindCall(node *sql.Node) *Expression {
	if _, isAggregate := aggregateFunctions[node.Text]; isAggregate {
		return b.bindAggregate(node)
	}
	if node.Distinct || node.Filter != nil {
		panic(sql.Errorf(node.Offset, "DISTINCT and FILTER need an aggregate, and %s is not one", node.Text))
	}
	var arguments []*Expression
	for _, argument := range node.Arguments {
		if argument.Kind == sql.Star && len(node.Arguments) > 1 {
			// Only the search syntax produces this form.
			arguments = append(arguments, (&Expression{Operation: Event, offset: argument.Offset}).seal())
		} else {
			arguments = append(arguments, b.bind(argument))
		}
	}
	switch {
	case isCastOfDecimalLiteral(node):
		// DuckDB's literal 2.5 is a DECIMAL, which rounds like the string '2.5' and unlike the float.
		arguments[0] = newConstant(value.NewString(node.Arguments[0].Text), node.Offset)
	case len(arguments) == 0 && (node.Text == "now" || node.Text == "current_timestamp"):
		return newConstant(b.now, node.Offset)
	case len(arguments) == 0 && (node.Text == "today" || node.Text == "current_date"):
		return b.newCall("cast", node.Offset, newConstant(b.now, node.Offset), newConstant(value.NewString("date"), node.Offset))
	case node.Text == "search":
		if len(arguments) != 1 || arguments[0].Constant.Kind != value.String {
			panic(sql.Errorf(node.Offset, "search takes one constant string"))
		}
		predicate, err := search.Parse(arguments[0].Constant.Text, arguments[0].offset+1)
		if err != nil {
			panic(err)
		}
		return b.bind(predicate)
	}
	return b.newCall(node.Text, node.Offset, arguments...)
}

func isCastOfDecimalLiteral(node *sql.Node) bool {
	return (node.Text == "cast" || node.Text == "try_cast") && node.Arguments[0].Kind == sql.Number &&
		!strings.ContainsAny(node.Arguments[0].Text, "eE") && strings.Contains(node.Arguments[1].Text, "int")
}

// newCall checks and specializes a call, and evaluates it if all arguments are constant.
func (b *binder) newCall(name string, offset int, arguments ...*Expression) *Expression {
	definition := function.Find(name)
	if definition == nil {
		panic(sql.Errorf(offset, "unknown function %.60s", name))
	}
	parameters, err := definition.GetParameters(len(arguments))
	if err != nil {
		panic(sql.Errorf(offset, "%s: %v", name, err))
	}
	if mirrored, ok := function.MirroredOperators[name]; ok && arguments[0].Operation == Constant && arguments[1].Operation != Constant {
		return b.newCall(mirrored, offset, arguments[1], arguments[0])
	}
	if pattern, ok := findCaselessPattern(name, arguments); ok {
		return b.newCall("ilike", offset, arguments[0].Arguments[0], newConstant(value.NewString(pattern), arguments[1].offset))
	}
	hasTime := slices.ContainsFunc(arguments, func(e *Expression) bool { return e.isTime })
	constants := make([]*value.Value, len(arguments))
	for index, argument := range arguments {
		if argument.Operation == Constant {
			isTime := parameters[index] == 't' || hasTime && definition.UnifiesTimes
			arguments[index] = convertLiteral(argument, isTime, parameters[index] == 'v')
			constants[index] = &arguments[index].Constant
		}
	}
	kernel, err := definition.NewKernel(constants)
	if err != nil {
		panic(sql.Errorf(offset, "%s: %v", name, err))
	}
	for range kernel.PreparationCost/10_000 + 1 {
		b.meter.Charge(min(kernel.PreparationCost, 10_000))
	}
	if !slices.Contains(constants, nil) {
		return b.foldCall(kernel, constants, offset)
	}
	call := &Expression{Operation: Call, Name: name, Kernel: kernel, Arguments: arguments, offset: offset}
	if arguments[0].Operation == Event {
		call.Operation = AnyField
	}
	call.isTime = definition.ReturnsTime || isTimeResult(name, arguments, hasTime)
	if call.seal().height > maxHeight {
		panic(sql.Errorf(offset, "the expression is nested deeper than the limit of %d levels", maxHeight))
	}
	return call
}

func isTimeResult(name string, arguments []*Expression, hasTime bool) bool {
	switch name {
	case "+", "coalesce", "ifnull", "nullif", "least", "greatest", "case", "if":
		return hasTime
	case "-":
		return arguments[0].isTime && !arguments[1].isTime
	case "cast", "try_cast":
		return function.IsTimeType(arguments[1].Constant.Text)
	case "epoch_ms":
		return arguments[0].Operation == Field && !hasTime
	}
	return false
}

// convertLiteral reads a string constant as a time or an interval where the call needs one.
func convertLiteral(literal *Expression, isTime, isInterval bool) *Expression {
	var ok bool
	constant := literal.Constant
	switch {
	case isTime && constant.Kind.Class() == value.Int:
		panic(sql.Errorf(literal.offset, "expected a timestamp but found the number %s; use to_timestamp or epoch_ms", constant))
	case isTime && constant.Kind == value.String:
		if constant, ok = value.ParseTime(constant.Text); !ok {
			panic(sql.Errorf(literal.offset, "%.60q is not a timestamp such as '2027-01-08T04:00:00Z'", literal.Constant.Text))
		}
	case isInterval && constant.Kind == value.String:
		if constant, ok = value.ParseInterval(constant.Text); !ok {
			panic(sql.Errorf(literal.offset, "%.60q is not an interval such as '5 minutes'", literal.Constant.Text))
		}
	default:
		return literal
	}
	return newConstant(constant, literal.offset)
}

func (b *binder) foldCall(kernel *function.Kernel, constants []*value.Value, offset int) *Expression {
	arguments := make([]value.Value, len(constants))
	for index, constant := range constants {
		arguments[index] = *constant
	}
	result := kernel.Evaluate(&b.meter, arguments)
	if result.Kind == value.Error {
		panic(sql.Errorf(offset, "%s", result.Text))
	}
	if b.foldedBytes += len(result.Text); b.foldedBytes > maxFoldedBytes {
		panic(sql.Errorf(offset, "the statement's computed constants are larger than the limit of %d bytes", maxFoldedBytes))
	}
	return newConstant(result, offset)
}

// rewrite returns expression with each outermost subexpression for which replace is not nil replaced.
func (b *binder) rewrite(expression *Expression, replace func(*Expression) *Expression) *Expression {
	if replacement := replace(expression); replacement != nil {
		b.countNodes(replacement.size, expression.offset)
		return replacement
	}
	arguments := make([]*Expression, len(expression.Arguments))
	for index, argument := range expression.Arguments {
		arguments[index] = b.rewrite(argument, replace)
	}
	if slices.Equal(arguments, expression.Arguments) {
		return expression
	}
	return b.newCall(expression.Name, expression.offset, arguments...)
}

// findAlias returns the output that the field's name is an alias of, or nil.
func (b *binder) findAlias(field *Expression) *Expression {
	if field.Operation != Field {
		return nil
	}
	return b.aliases[strings.ToLower(field.Name)]
}

// findUsableAlias returns the output that e is an alias of, or nil if e must be a field. DuckDB prefers
// a column to an alias. With no schema, a field is known to exist only if it is
// _time, if it is itself an output, or if the aliased expression reads it, as in lower(level) AS level.
func (b *binder) findUsableAlias(e *Expression) *Expression {
	output := b.findAlias(e)
	if output == nil || e.IsEventTime() {
		return nil
	}
	readsField := findExpression(b.plan.Outputs, e) >= 0
	output.Walk(func(part *Expression) { readsField = readsField || part.digest == e.digest })
	if b.countNodes(output.size+len(b.plan.Outputs)/100, e.offset); readsField || output.hasAggregate || output.Operation == Event {
		return nil
	}
	return output
}

// resolveAliases replaces names of outputs by their expressions.
func (b *binder) resolveAliases(expression *Expression) *Expression {
	return b.rewrite(expression, b.findUsableAlias)
}

// resolveAbsentFields is resolveAliases for the clauses in which a field of the same name would be valid too.
func (b *binder) resolveAbsentFields(expression *Expression) *Expression {
	if len(b.aliases) == 0 {
		return expression
	}
	return b.rewrite(expression, func(e *Expression) *Expression {
		output := b.findUsableAlias(e)
		if output == nil || !b.isAbsent(e.Name, e.offset) {
			return nil
		}
		return output
	})
}

// isAbsent reports whether no event has the field. If that is not known, it adds the name to Plan.AmbiguousNames.
func (b *binder) isAbsent(name string, offset int) bool {
	if slices.Contains(b.absentFields, name) {
		return true
	}
	if names := &b.plan.AmbiguousNames; !slices.Contains(*names, name) {
		if *names = append(*names, name); len(*names) > maxAmbiguousNames {
			panic(sql.Errorf(offset, "the statement has more than the limit of %d names that may be a field or an alias", maxAmbiguousNames))
		}
	}
	return false
}

// removeQualifier returns the name of field without the table's alias, or without the table's name unless a field starts with it.
func (b *binder) removeQualifier(field *sql.Node) string {
	isQualified := strings.EqualFold(field.Qualifier, cmp.Or(b.tableAlias, b.plan.Table))
	if isQualified && (b.tableAlias != "" || b.isAbsent(field.Text, field.Offset)) {
		return field.Text[len(field.Qualifier)+1:]
	}
	return field.Text
}

// resolveGroupKeys rewrites an expression over events into one over group keys and aggregates.
func (b *binder) resolveGroupKeys(expression *Expression) *Expression {
	return b.rewrite(expression, func(e *Expression) *Expression {
		if index, isKey := b.keyIndexes[e.digest]; isKey && e.Operation != Constant {
			return (&Expression{Operation: GroupKey, Index: index, offset: e.offset, isTime: e.isTime}).seal()
		}
		switch output := b.findAlias(e); {
		case output != nil:
			return output
		case e.Operation == Field:
			panic(sql.Errorf(e.offset, "the field %.100s must be in GROUP BY or inside an aggregate", e.Name))
		case e.Operation == Event:
			panic(sql.Errorf(e.offset, "* and search words cannot be used on groups"))
		}
		return nil
	})
}

// findCaselessPattern returns the pattern p for which a LIKE or contains of lower(x) equals x ILIKE p, which searches without converting each value.
func findCaselessPattern(name string, arguments []*Expression) (pattern string, exists bool) {
	if len(arguments) != 2 || !arguments[0].IsCall("lower") || arguments[1].Constant.Kind != value.String {
		return "", false
	}
	pattern = arguments[1].Constant.Text
	if name == "contains" && !strings.ContainsAny(pattern, "%_") {
		name, pattern = "like", "%"+pattern+"%"
	}
	return pattern, name == "like" && pattern == strings.ToLower(pattern)
}
