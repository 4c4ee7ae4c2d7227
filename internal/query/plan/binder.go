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
	maxFoldedBytes     = 4 << 20
	// maxArgumentBytes bounds the constant arguments of all calls, each time that one is bound. Aliases can repeat a large one.
	maxArgumentBytes = 8 << 20
	// maxSubqueryResultUses is how often the results of subqueries may be arguments on top of that.
	maxSubqueryResultUses = 6
)

// binder turns syntax into expressions. It reports a mistake by panicking with an *sql.Error, which Compile recovers.
type binder struct {
	*compilation
	environment
	plan *Plan
	// scope lists the items of FROM.
	scope        []relation
	namedWindows map[string]*sql.Window
	isInSearch   bool
	// quotedNames has the fields that the SQL names, with true for one that was in double quotes.
	quotedNames map[string]bool
	// aliases maps lowercase output aliases to their expressions.
	aliases map[string]*Expression
	// literalAliases has the keys of aliases whose expressions satisfy isLiteral.
	literalAliases map[string]bool
	// subqueryPlans maps the text of each subquery in an expression to its stage, so that equal ones are equal group keys.
	subqueryPlans map[string]*Plan
	// qualifiedOutputIndexes maps the name of an output such as l.id, without the qualifier, to its index.
	qualifiedOutputIndexes map[string]int
	// selectedFields has the digest of each field or column that is a whole item of the select list.
	selectedFields     map[[sha256.Size]byte]bool
	keyIndexes         map[[sha256.Size]byte]int
	accumulatorIndexes map[string]int
	aggregateIndexes   map[Aggregate]int
}

// newBinder returns the binder of a new stage.
func (c *compilation) newBinder(outer environment) *binder {
	return &binder{
		compilation: c, environment: outer, plan: c.addStage(&Plan{TimeRange: AllTime(), Limit: NoLimit}),
		quotedNames: map[string]bool{}, aliases: map[string]*Expression{}, keyIndexes: map[[sha256.Size]byte]int{},
		accumulatorIndexes: map[string]int{}, aggregateIndexes: map[Aggregate]int{}, subqueryPlans: map[string]*Plan{},
	}
}

func (b *binder) countNodes(count, offset int) {
	if b.nodeCount += count; b.nodeCount > maxNodeCount {
		panic(sql.Errorf(offset, "the statement has more than the limit of %d terms", maxNodeCount))
	}
}

func (b *binder) countConstantBytes(arguments []*Expression, offset int) {
	for _, argument := range arguments {
		if b.remainingArgumentBytes -= len(argument.Constant.Text); b.remainingArgumentBytes < 0 {
			panic(sql.Errorf(offset, "the constant arguments of the statement's calls are larger than the limit of %d bytes", maxArgumentBytes))
		}
	}
}

// bindRowExpression binds an expression of the named clause, which allows no aggregate.
func (b *binder) bindRowExpression(node *sql.Node, clause string) *Expression {
	return b.admitSaturatedEpochs(rejectAggregates(b.bind(node), clause))
}

func rejectAggregates(expression *Expression, clause string) *Expression {
	if expression.hasAggregate {
		expression.Walk(func(e *Expression) {
			if e.Operation == AggregateResult {
				panic(sql.Errorf(e.offset, "the aggregate %s is not allowed in %s", e.Name, clause))
			}
		})
	}
	return rejectWindows(expression, clause)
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
		number, ok := parseNumberLiteral(node.Text)
		if !ok {
			panic(sql.Errorf(node.Offset, "the number %.40s is out of range", node.Text))
		}
		return newConstant(number, node.Offset)
	case sql.String:
		b.meter.Charge(len(node.Text))
		return newConstant(value.NewString(node.Text), node.Offset)
	case sql.Field:
		b.meter.Charge(len(node.Text))
		if parameter := b.bindParameter(node); parameter != nil {
			return parameter
		}
		return b.bindField(node)
	case sql.Subquery:
		return b.bindScalarSubquery(node)
	case sql.Star:
		panic(sql.Errorf(node.Offset, "* is allowed only in the select list and in count(*)"))
	}
	return b.bindCall(node)
}

func (b *binder) bindCall(node *sql.Node) *Expression {
	switch _, isAggregate := aggregateFunctions[node.Text]; {
	case node.OrderBy != nil && (node.Window != nil || !isAggregate):
		panic(sql.Errorf(node.Offset, "ORDER BY in the arguments of %.60s needs an aggregate without OVER", node.Text))
	case node.Window != nil:
		return b.bindWindowCall(node)
	case isOrderedAggregate(node) || node.Text == "any_value" && b.hasSortedStage(b.plan.Input):
		return b.bindOrderedAggregate(node)
	case isAggregate:
		return b.bindAggregate(node)
	case node.Text == "exists":
		return b.bindExists(node.Arguments[0])
	case node.Text == "unnest":
		return b.bindUnnest(node)
	case node.Text == "in" && len(node.Arguments) == 2 && node.Arguments[1].Kind == sql.Subquery:
		return b.bindInSubquery(node)
	case node.Text == "search" && (len(b.scope) != 1 || !b.scope[0].isScanned):
		panic(sql.Errorf(node.Offset, "search needs the events of a table; move it into the subquery that reads them"))
	}
	if node.Distinct || node.Filter != nil {
		panic(sql.Errorf(node.Offset, "DISTINCT and FILTER need an aggregate, and %s is not one", node.Text))
	}
	if expansion := search.ExpandEventFunction(node.Text, node.Offset, b.request.SearchVersion); expansion != nil {
		return b.bindEventFunction(node, expansion)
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
	if node.Text == "cast" || node.Text == "try_cast" {
		arguments[0] = restoreParameterText(arguments[0], function.GetCastType(arguments[1].Constant.Text))
	}
	switch {
	case isCastOfDecimalLiteral(node):
		// DuckDB's literal 2.5 is a DECIMAL, which rounds like the string '2.5' and unlike the float.
		arguments[0] = newConstant(value.NewString(node.Arguments[0].Text), node.Offset)
	case (node.Text == "cast" || node.Text == "try_cast") && function.GetCastType(arguments[1].Constant.Text).IsTime():
		// A bound such as TIMESTAMP '9999-12-31' saturates, whereas the cast of such a stored value fails.
		arguments[0] = b.saturateTimeLiterals(arguments[0])
		if node.Text == "try_cast" && arguments[1].Constant.Text == "date" {
			checkDateLiteral(arguments[0])
		}
	case len(arguments) == 0 && (node.Text == "now" || node.Text == "current_timestamp"):
		return newConstant(value.NewTime(b.request.Now), node.Offset)
	case len(arguments) == 0 && (node.Text == "today" || node.Text == "current_date"):
		return b.newCall("cast", node.Offset, newConstant(value.NewTime(b.request.Now), node.Offset), newConstant(value.NewString("date"), node.Offset))
	case node.Text == "search" && len(arguments) == 1 && arguments[0].Operation == Placeholder:
		return arguments[0]
	case node.Text == "search" && len(arguments) == 1 && arguments[0].Operation == Constant && arguments[0].Constant.Kind == value.Null:
		return newConstant(value.Value{}, node.Offset)
	case node.Text == "search":
		if len(arguments) != 1 || arguments[0].Constant.Kind != value.String && !isInferredTime(arguments[0]) {
			panic(sql.Errorf(node.Offset, "search takes one constant string"))
		}
		query, err := search.Parse(cmp.Or(arguments[0].parameterText, arguments[0].Constant.Text), arguments[0].offset+1, b.request.SearchVersion)
		if err != nil {
			panic(err)
		}
		for _, name := range query.Fields {
			b.plan.addNamedField(NamedField{Name: name, IsSearched: true})
		}
		b.plan.substringWarning = cmp.Or(b.plan.substringWarning, query.NoMatchWarning)
		b.plan.Warnings, b.isInSearch = append(b.plan.Warnings, query.Warnings...), true
		defer func() { b.isInSearch = false }()
		return b.bind(query.Predicate)
	}
	return b.newCall(node.Text, node.Offset, arguments...)
}

func isCastOfDecimalLiteral(node *sql.Node) bool {
	return (node.Text == "cast" || node.Text == "try_cast") && node.Arguments[0].Kind == sql.Number &&
		!strings.ContainsAny(node.Arguments[0].Text, "eE") && strings.Contains(node.Arguments[1].Text, "int")
}

// newCall checks and specializes a call, and evaluates it if all arguments are constant.
func (b *binder) newCall(name string, offset int, arguments ...*Expression) *Expression {
	// A rewrite binds the bucket of a date again, inside its cast.
	if name == "cast" && len(arguments) == 2 && arguments[1].Constant.Text == "date" && arguments[0].IsCall("cast") && arguments[0].staticType == function.CalendarDate {
		return arguments[0]
	}
	call := b.newCoercedCall(name, offset, arguments)
	if isBucketOfDate(name, arguments) {
		return b.newCall("cast", offset, call, newConstant(value.NewString("date"), offset))
	}
	return call
}

// newCoercedCall converts arguments in place, and returns the call of the function with them.
func (b *binder) newCoercedCall(name string, offset int, arguments []*Expression) *Expression {
	definition := function.Find(name)
	if definition == nil {
		panic(sql.Errorf(offset, "unknown function %.60s", name))
	}
	parameters, err := definition.GetParameters(len(arguments))
	if err != nil {
		panic(sql.Errorf(offset, "%s: %v", name, err))
	}
	if mirrored, ok := function.MirroredOperators[name]; ok && arguments[0].Operation == Constant &&
		(arguments[1].Operation != Constant || arguments[1].isDeclared && !arguments[0].isDeclared) {
		return b.newCall(mirrored, offset, arguments[1], arguments[0])
	}
	b.countConstantBytes(arguments, offset)
	if pattern, ok := findCaselessPattern(name, arguments); ok && b.isEnabled(MatchWithoutLower) {
		call := b.newCall("ilike", offset, arguments[0].Arguments[0], newConstant(value.NewString(pattern), arguments[1].offset))
		call.replacesLower = true
		return call
	}
	// The operand of a conversion has become typed if it was an alias.
	if (name == "as time" || name == function.ReadTime) && arguments[0].staticType.IsTemporal() {
		return arguments[0]
	}
	if name == "timezone" && arguments[1].staticType.IsLocalTime() {
		return b.newCall("from time zone", offset, arguments...)
	}
	if call := b.bindInfinity(name, offset, arguments); call != nil {
		return call
	}
	if name == "nullif" && b.mayComparePredicateWithNumber(arguments) { // Only the comparison converts its operands.
		b.countNodes(arguments[0].size, offset)
		call := *b.newCall("case", offset, b.newCall("=", offset, arguments[0], arguments[1]), newConstant(value.Value{}, offset), arguments[0])
		call.staticType = b.inferType(name, definition, arguments) // The predicate also decides how the result compares.
		return &call
	}
	written := slices.Clone(arguments)
	coerceParameters(name, definition, parameters, arguments)
	b.coerceArguments(name, definition, parameters, arguments)
	b.guardSaturatedArguments(name, definition, arguments)
	constants := make([]*value.Value, len(arguments))
	for index, argument := range arguments {
		if argument.Operation == Constant {
			constants[index] = &arguments[index].Constant
		}
	}
	kernel, err := definition.NewKernel(omitColumnStrings(name, constants, arguments))
	if err != nil {
		panic(sql.Errorf(offset, "%s: %v", name, err))
	}
	for range kernel.PreparationCost/10_000 + 1 {
		b.meter.Charge(min(kernel.PreparationCost, 10_000))
	}
	resultType := b.inferType(name, definition, arguments)
	if !slices.Contains(constants, nil) {
		folded := b.foldCall(kernel, constants, offset)
		if parameter := findChosenParameter(folded, written); parameter != nil && (definition.Choice != function.NoChoice || name == "nullif") {
			folded = parameter
		} else if resultType.IsLocalTime() {
			folded.staticType = resultType
		}
		folded.isDeclared = slices.ContainsFunc(arguments, func(e *Expression) bool { return e.isDeclared })
		folded.isSubqueryResult = slices.ContainsFunc(arguments, func(e *Expression) bool { return e.isSubqueryResult })
		folded.isPredicateResult = folded.isSubqueryResult && resultType == function.Boolean && folded.Constant.Kind == value.Bool
		return folded
	}
	call := &Expression{Operation: Call, Name: name, Kernel: kernel, Arguments: arguments, offset: offset, staticType: resultType}
	call.maySaturate = mayCallSaturate(name, resultType, arguments)
	if arguments[0].Operation == Event {
		call.Operation = AnyField
	}
	if call.seal().height > maxHeight {
		panic(sql.Errorf(offset, "the expression is nested deeper than the limit of %d levels", maxHeight))
	}
	return call
}

// omitColumnStrings returns constants without the strings that a merged subquery supplies to a test for equality. A literal string differs
// from each number that it does not spell, but the test is NULL for a column, also if that is constant.
func omitColumnStrings(name string, constants []*value.Value, arguments []*Expression) []*value.Value {
	constants = slices.Clone(constants)
	for index, argument := range arguments {
		if isColumnString(name, argument) {
			constants[index] = nil
		}
	}
	return constants
}

// isColumnString reports whether omitColumnStrings omits argument from a call of the function name.
func isColumnString(name string, argument *Expression) bool {
	return argument.isDeclared && argument.Constant.Kind == value.String && (name == "=" || name == "!=" || name == "in")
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
	if expression.Operation == Constant {
		return expression
	} else if replacement := replace(expression); replacement != nil {
		b.countNodes(replacement.size, expression.offset)
		return replacement
	}
	return b.rewriteArguments(expression, replace)
}

func (b *binder) rewriteArguments(expression *Expression, replace func(*Expression) *Expression) *Expression {
	arguments := make([]*Expression, len(expression.Arguments))
	for index, argument := range expression.Arguments {
		arguments[index] = b.rewrite(argument, replace)
	}
	if slices.Equal(arguments, expression.Arguments) {
		return expression
	} else if expression.Kernel == nil {
		rewritten := *expression
		if rewritten.Arguments = arguments; expression.Operation == WindowCall {
			return b.coerceWindowCall(&rewritten)
		}
		return rewritten.seal()
	}
	call := b.newCall(expression.Name, expression.offset, arguments...)
	if expression.replacesLower {
		call.replacesLower = true
	}
	return call
}

// findAlias returns the output that e is an alias of, or nil if e must be a field. DuckDB prefers
// a column to an alias. The meaning may not depend on the data, so a field counts as a column only if it is
// _time, if it is itself an output, or if the aliased expression reads it, as in lower(level) AS level.
func (b *binder) findAlias(e *Expression) *Expression {
	output := b.aliases[e.aliasName]
	if output == nil || e.isDeclared {
		return nil
	}
	hidesAlias := func(field *Expression) bool { return b.selectedFields[field.digest] || b.readsField(output, field) }
	if hidesAlias(e) || output.Operation == Event ||
		slices.ContainsFunc(e.candidates, func(field *Expression) bool { return field.digest != output.digest && hidesAlias(field) }) {
		return nil
	}
	return output
}

// readsField reports whether field occurs in expression, or in the operands of its aggregates. expression may be nil.
func (b *binder) readsField(expression, field *Expression) bool {
	if expression == nil {
		return false
	}
	b.countNodes(1, field.offset)
	operands := expression.Arguments
	if expression.Operation == AggregateResult {
		accumulator := b.plan.Accumulators[b.plan.Aggregates[expression.Index].AccumulatorIndex]
		operands = append([]*Expression{accumulator.Filter}, accumulator.Arguments...)
	}
	return expression.digest == field.digest || slices.ContainsFunc(operands, func(operand *Expression) bool { return b.readsField(operand, field) })
}

// findUsableAlias is findAlias before grouping. It leaves the alias of an aggregate to resolveGroupKeys.
func (b *binder) findUsableAlias(e *Expression) *Expression {
	if output := b.findAlias(e); output != nil && (!output.hasAggregate || output.needsAllRows) {
		return output
	}
	return nil
}

// dependsOnAggregate reports whether output has an aggregate, or names one by one of earlierAliases.
func (b *binder) dependsOnAggregate(output *Expression, earlierAliases map[string]bool) bool {
	isDependent := output.hasAggregate
	output.Walk(func(e *Expression) {
		if !isDependent && earlierAliases[e.aliasName] {
			aliased := b.findAlias(e)
			isDependent = aliased != nil && aliased.hasAggregate
		}
	})
	return isDependent
}

// resolveAliases replaces names of outputs by their expressions.
func (b *binder) resolveAliases(expression *Expression) *Expression {
	if len(b.aliases) == 0 {
		return expression
	}
	return b.rewrite(expression, b.findUsableAlias)
}

// resolveGroupKeys rewrites an expression over events into one over group keys and aggregates.
func (b *binder) resolveGroupKeys(expression *Expression) *Expression {
	return b.rewrite(expression, func(e *Expression) *Expression {
		if index, isKey := b.keyIndexes[e.digest]; isKey && e.Operation != Constant {
			return (&Expression{Operation: GroupKey, Index: index, offset: e.offset, staticType: e.staticType, maySaturate: e.maySaturate}).seal()
		}
		if e.replacesLower {
			lowered := b.newCall("lower", e.offset, e.Arguments[0])
			if _, isKey := b.keyIndexes[lowered.digest]; isKey {
				return b.newCall("like", e.offset, b.resolveGroupKeys(lowered), e.Arguments[1])
			}
		}
		switch output := b.aliases[e.aliasName]; {
		case output != nil:
			for _, field := range e.candidates {
				if index, isKey := b.keyIndexes[field.digest]; isKey && (output.Operation != GroupKey || output.Index != index) {
					panic(newAmbiguityError(e.Name, e.offset))
				}
			}
			return output
		case e.Operation == Field || e.Operation == Column:
			panic(sql.Errorf(e.offset, "the field %.100s must be in GROUP BY or inside an aggregate", cmp.Or(e.Name, e.aliasName)))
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
