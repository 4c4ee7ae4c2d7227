package plan

import (
	"math"
	"slices"
	"strings"

	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/query/search"
	"github.com/zorvane/zorvane/internal/query/sql"
	"github.com/zorvane/zorvane/internal/query/value"
)

// coerceArguments converts, in place, the arguments whose kind would otherwise make the call NULL in every row: no stored field is
// a time or an interval, and no arithmetic gives a string.
func (b *binder) coerceArguments(name string, definition *function.Function, parameters string, arguments []*Expression) {
	if definition.Choice == function.FirstTrue {
		b.coerceCase(arguments)
		return
	}
	common := function.Unknown
	if definition.UnifiesTypes {
		common = findCommonType(arguments)
	} else if definition.Result == function.Arithmetic {
		common = function.Arithmetic
	}
	isComparison := definition.UnifiesTypes && definition.Choice == function.NoChoice
	if name == "+" || name == "-" {
		checkTimestampArithmetic(arguments)
	}
	// A predicate counts as 0 or 1 beside a number.
	countsPredicates := isComparison && arguments[0].staticType == function.Boolean &&
		slices.ContainsFunc(arguments[1:], func(e *Expression) bool { return e.Constant.AsNumber().IsNumber() })
	if isComparison && definition.Result == function.Boolean && name != "has_value" && b.mayComparePredicateWithNumber(arguments) {
		for index, argument := range arguments {
			arguments[index] = b.newCall("boolean to integer", argument.offset, argument)
		}
		return
	}
	for index, argument := range arguments {
		needsTime := parameters[index] == 't' || parameters[index] == 'd'
		switch known := argument.staticType; {
		case name == "and" || name == "or" || name == "not" || name == "is true":
			arguments[index] = b.coerceCondition(argument)
		case countsPredicates && known == function.Boolean:
			arguments[index] = b.newCall("boolean to integer", argument.offset, argument)
		case argument.Operation == Constant && needsTime:
			arguments[index] = convertLiteral(argument, function.Instant)
		case argument.Operation == Constant && parameters[index] == 'v':
			arguments[index] = convertLiteral(argument, function.Duration)
		case argument.Operation == Constant:
			arguments[index] = convertLiteral(argument, common)
		case known.IsTemporal() && strings.IndexByte("sni", parameters[index]) >= 0:
			panic(sql.Errorf(argument.offset, "argument %d of %s cannot be a timestamp or an interval; convert it with CAST or epoch", index+1, name))
		case known.IsTemporal():
		case isComparison && b.isTimeMinusStoredValue(argument) && slices.ContainsFunc(arguments, func(e *Expression) bool { return e.Constant.Kind.Class() == value.Int }):
			panic(sql.Errorf(argument.offset, "a date or timestamp minus a field is not a number; to count days, cast both to DATE, as in current_date - due::DATE, or compare with an INTERVAL"))
		case needsTime:
			arguments[index] = b.newCall("as time", argument.offset, argument)
		case isComparison && common.IsTime() && name != "nullif":
			arguments[index] = b.newLenientCast(b.readTime(argument), "timestamptz")
		case definition.UnifiesTypes && common.MayBeTime() && known != function.Arithmetic:
			arguments[index] = b.readTime(argument)
		}
	}
}

// mayComparePredicateWithNumber reports whether a comparison of operands[0] with the others has a predicate on one side, and on the
// other a value that only the row shows to be a number or a boolean, or a leading number. A condition of search.Version1, such as a stored deletion's, keeps
// the meaning that the previous release gives it.
func (b *binder) mayComparePredicateWithNumber(operands []*Expression) bool {
	isPredicate := func(e *Expression) bool {
		return e.Operation != Constant && e.staticType == function.Boolean || e.isPredicateResult
	}
	mayBeNumber := func(e *Expression) bool { return e.Operation != Constant && e.staticType != function.Boolean }
	return b.request.SearchVersion >= search.Version2 && !findKnownType(operands).IsTemporal() &&
		(isPredicate(operands[0]) && slices.ContainsFunc(operands[1:], mayBeNumber) ||
			(mayBeNumber(operands[0]) || operands[0].Constant.IsNumber()) && slices.ContainsFunc(operands[1:], isPredicate))
}

// coerceCondition reads UntypedText, such as the result of ->>, as a boolean.
func (b *binder) coerceCondition(condition *Expression) *Expression {
	if condition.staticType == function.UntypedText {
		return b.newLenientCast(condition, "boolean")
	}
	return condition
}

func isCaseCondition(index, argumentCount int) bool { return index%2 == 0 && index < argumentCount-1 }

// findCaseType returns the common type of the results among the arguments of CASE.
func findCaseType(arguments []*Expression) function.Type {
	var results []*Expression
	for index, argument := range arguments {
		if !isCaseCondition(index, len(arguments)) {
			results = append(results, argument)
		}
	}
	return findCommonType(results)
}

func (b *binder) coerceCase(arguments []*Expression) {
	common := findCaseType(arguments)
	for index, argument := range arguments {
		if isCaseCondition(index, len(arguments)) {
			arguments[index] = b.coerceCondition(argument)
		} else {
			arguments[index] = b.coerceAlternative(argument, common)
		}
	}
}

// coerceAlternative converts the strings of alternative, one possible result of an expression, that hold a value of the type common.
func (b *binder) coerceAlternative(alternative *Expression, common function.Type) *Expression {
	if _, isDate := value.ParseDate(alternative.Constant.Text); isDate && common == function.CalendarDate {
		return convertLiteral(alternative, common)
	} else if common.MayBeTime() {
		return b.readTime(alternative)
	} else if common == function.Duration {
		if interval, ok := value.ParseInterval(alternative.Constant.Text); ok {
			return newConstant(interval, alternative.offset)
		}
	}
	return alternative
}

func (b *binder) readTime(operand *Expression) *Expression {
	if operand.staticType == function.Arithmetic {
		return operand
	}
	return b.newCall(function.ReadTime, operand.offset, operand)
}

// saturateTimeLiterals replaces each string literal that may be the value of e, and is outside the range of times, by the nearest time.
func (b *binder) saturateTimeLiterals(e *Expression) *Expression {
	return b.rewriteAlternatives(e, func(alternative *Expression) *Expression {
		if alternative.Constant.Kind == value.String {
			if converted := b.readTime(alternative); converted.maySaturate {
				return converted
			}
		}
		return alternative
	})
}

// rewriteAlternatives applies convert to each expression that may be the value of e, which is e itself unless it chooses among others.
func (b *binder) rewriteAlternatives(e *Expression, convert func(*Expression) *Expression) *Expression {
	isCase := e.IsCall("case") || e.IsCall("if")
	if !isCase && !slices.ContainsFunc([]string{"coalesce", "ifnull", "least", "greatest"}, e.IsCall) {
		return convert(e)
	}
	b.countNodes(len(e.Arguments), e.offset)
	arguments := slices.Clone(e.Arguments)
	for index, argument := range arguments {
		if !isCase || !isCaseCondition(index, len(arguments)) {
			arguments[index] = b.rewriteAlternatives(argument, convert)
		}
	}
	if slices.Equal(arguments, e.Arguments) {
		return e
	}
	return b.newCall(e.Name, e.offset, arguments...)
}

// checkTimestampArithmetic refuses the sum or difference of a timestamp and a number or other text, which is NULL in every row.
func checkTimestampArithmetic(operands []*Expression) {
	for index, operand := range operands {
		number, other := convertLiteral(operand, function.Arithmetic), operands[1-index]
		if number.Constant.Kind == value.String && other.staticType.IsTemporal() {
			panic(sql.Errorf(operand.offset, "%.60q is neither a timestamp nor an interval such as INTERVAL '7 days'", operand.Constant.Text))
		}
		if number.Constant.Kind.Class() == value.Int && (other.IsEventTime() || other.Constant.Kind == value.Time || other.staticType == function.LocalTime) {
			panic(sql.Errorf(number.offset, "beside a timestamp, the number %s needs a unit, as in INTERVAL %[1]s SECOND", number.Constant))
		}
	}
}

// checkDateLiteral refuses operand of TRY_CAST to DATE if it is the earliest time, whose midnight is out of range.
func checkDateLiteral(operand *Expression) {
	if operand.Constant.Kind == value.Time && operand.Constant.Bits == math.MinInt64 {
		panic(sql.Errorf(operand.offset, "the earliest DATE is 1677-09-22; for a lower bound, write TIMESTAMP '0001-01-01'"))
	}
}

func (b *binder) newLenientCast(operand *Expression, typeName string) *Expression {
	return b.newCall("try_cast", operand.offset, operand, newConstant(value.NewString(typeName), operand.offset))
}

// findKnownType returns the most specific type of expressions.
func findKnownType(expressions []*Expression) (known function.Type) {
	for _, e := range expressions {
		if known == function.Unknown || e.staticType != function.Unknown && e.staticType < known {
			known = e.staticType
		}
	}
	return known
}

// findCommonType is findKnownType for operands that are compared or chosen from. It is CalendarDate only if each is a date or a literal.
func findCommonType(operands []*Expression) function.Type {
	known := findKnownType(operands)
	if known == function.CalendarDate && slices.ContainsFunc(operands, func(e *Expression) bool {
		return e.staticType != known && (e.Operation != Constant || e.isSubqueryResult)
	}) {
		return function.DateOrLocalTime
	} else if known == function.ScalarParameter && slices.ContainsFunc(operands, func(e *Expression) bool {
		return e.staticType != known && (e.Operation != Constant || e.Constant.Kind != value.String && e.Constant.Kind != value.Null)
	}) {
		return function.ScalarParameterOrStored
	}
	return known
}

// convertLiteral reads a string constant as a value of the type target.
func convertLiteral(literal *Expression, target function.Type) *Expression {
	constant, ok := literal.Constant, false
	switch text := constant.Text; {
	case target.IsTime() && constant.Kind.Class() == value.Int:
		panic(sql.Errorf(literal.offset, "expected a timestamp but found the number %s; use to_timestamp or epoch_ms", constant))
	case target == function.Duration && constant.Kind.Class() == value.Int:
		panic(sql.Errorf(literal.offset, "expected an interval such as '5 minutes' but found the number %s", constant))
	case constant.Kind != value.String:
	case target == function.CalendarDate:
		if constant, ok = value.ParseDate(text); !ok {
			panic(sql.Errorf(literal.offset, "%.60q is not a date such as '2027-01-08'", text))
		}
	case target.IsTime():
		if constant, ok = value.ParseTime(text); !ok {
			panic(sql.Errorf(literal.offset, "%.60q is not a timestamp such as '2027-01-08T04:00:00Z'", text))
		}
	case target == function.Duration:
		if constant, ok = value.ParseInterval(text); !ok {
			panic(sql.Errorf(literal.offset, "%.60q is not an interval such as '5 minutes'", text))
		}
	case target.IsArithmetic():
		if constant, ok = value.ParseNumber(text); !ok && target.MayBeInterval() {
			constant, ok = value.ParseInterval(text)
		}
		if !ok && target.MayBeTime() {
			constant, ok = value.ParseTime(text)
		}
	}
	if !ok {
		return literal
	}
	converted := newConstant(constant, literal.offset)
	if target == function.CalendarDate {
		converted.staticType = target
	}
	return converted
}

// isBucketOfDate reports whether a call with coerced arguments is a time_bucket whose result is a date.
func isBucketOfDate(name string, arguments []*Expression) bool {
	return name == "time_bucket" && arguments[1].staticType == function.CalendarDate &&
		(len(arguments) == 2 || arguments[2].staticType == function.CalendarDate || arguments[2].staticType == function.Duration)
}

// isInteger reports whether e is computed from integer literals and casts to integers, so that it cannot be an interval.
func isInteger(e *Expression) bool {
	if e.IsCall("cast") || e.IsCall("try_cast") {
		return strings.Contains(e.Arguments[1].Constant.Text, "int") && e.staticType != function.Duration
	}
	return e.Constant.Kind == value.Int || slices.ContainsFunc([]string{"+", "-", "*", "negate"}, e.IsCall) &&
		!slices.ContainsFunc(e.Arguments, func(operand *Expression) bool { return !isInteger(operand) })
}

// inferType returns the type of a call with coerced arguments.
func (b *binder) inferType(name string, definition *function.Function, arguments []*Expression) function.Type {
	switch name {
	case "coalesce", "ifnull", "nullif", "least", "greatest", function.ItemValue:
		return findCommonType(arguments)
	case function.TimeInRange:
		return arguments[0].staticType
	case "case", "if":
		return findCaseType(arguments)
	case "cast", "try_cast":
		return function.GetCastType(arguments[1].Constant.Text)
	case "+", "-", "*", "/", "negate":
		return b.inferArithmeticType(name, arguments)
	case "epoch_ms":
		return function.Arithmetic
	}
	// A bucket of a local time is a local time.
	if definition.Result == function.Instant && name != "from time zone" && findKnownType(arguments).IsLocalTime() {
		return function.LocalTime
	}
	return definition.Result
}

// isStoredValue reports whether e is read from an event or an untyped column, and will not be replaced by an alias.
func (b *binder) isStoredValue(e *Expression) bool {
	isStored := e.staticType == function.Unknown || e.staticType == function.UntypedText || e.staticType == function.ScalarParameterOrStored
	if isStored {
		b.countNodes(e.size, e.offset)
		e.Walk(func(operand *Expression) {
			isStored = isStored && operand.Operation != Placeholder && b.findAlias(operand) == nil
		})
	}
	return isStored && e.Operation != Constant
}

// isTimeMinusStoredValue reports whether e subtracts a field or extracted text from a date or a timestamp, which gives no number.
func (b *binder) isTimeMinusStoredValue(e *Expression) bool {
	if !e.IsCall("-") || len(e.Arguments) != 2 || !e.Arguments[0].IsTime() {
		return false
	}
	subtrahend := e.Arguments[1]
	return (subtrahend.Operation == Field || subtrahend.staticType == function.UntypedText) && b.isStoredValue(subtrahend)
}

func (b *binder) inferArithmeticType(operator string, operands []*Expression) function.Type {
	left, right, known := operands[0].staticType, operands[len(operands)-1].staticType, findKnownType(operands)
	switch isSum := operator == "+" || operator == "-"; {
	case operator == "-" && right.IsTime() && b.isStoredValue(operands[0]),
		operator == "-" && (operands[0].IsEventTime() || operands[0].Constant.Kind == value.Time) && operands[1].Operation == Field && b.isStoredValue(operands[1]):
		// A stored string is read as a time, and never as a date or an interval.
		return function.Duration
	case isSum && left == function.CalendarDate && isInteger(operands[1]), operator == "+" && right == function.CalendarDate && isInteger(operands[0]):
		return function.CalendarDate
	case operator == "-" && right.MayBeDate() && left != function.Instant && left != function.LocalTime:
		// The difference of two dates is a number.
	case operator == "-" && right.IsTime():
		return function.Duration
	case operator == "-" && right != function.Duration && operands[1].Operation != Constant:
		// The subtrahend may be a string that holds a time.
	case known.MayBeDate() && isSum && (left == function.Duration || right == function.Duration):
		return function.LocalTime
	case known.MayBeDate() && isSum && (left.IsArithmetic() || right.IsArithmetic()):
		// The addend may be a number or an interval.
		return function.DateOrLocalTime
	case known.IsTime() && isSum, known == function.Duration && (left == right || !isSum):
		return known
	case isSum && right == function.Duration && b.isStoredValue(operands[0]), operator == "+" && left == function.Duration && b.isStoredValue(operands[1]):
		return function.Instant
	}
	return inferUntimedType(operator, operands)
}

// inferUntimedType is inferArithmeticType for a result that only the values show.
func inferUntimedType(operator string, operands []*Expression) function.Type {
	left, right := operands[0].staticType, operands[len(operands)-1].staticType
	hasNumber := slices.ContainsFunc(operands, func(e *Expression) bool { return e.staticType == function.Number || e.Constant.IsNumber() })
	switch isSum := operator == "+" || operator == "-"; {
	case isSum && (left.MayBeTime() || right.MayBeTime()):
		return function.Arithmetic
	case isSum && hasNumber:
		return function.Number
	case isSum && (right.MayBeInterval() || operator == "+" && left.MayBeInterval()):
		return function.Arithmetic
	case operator == "-" || left.MayBeInterval() || right.MayBeInterval():
		return function.Difference
	}
	return function.Number
}
