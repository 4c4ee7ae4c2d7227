package function

import "github.com/zorvane/zorvane/internal/query/value"

// AsCondition is the function that applies ToCondition.
const AsCondition = "as condition"

// ToCondition converts v as WHERE does: a number is true unless it is zero, a string is the number or boolean that it spells, and
// any other value but a Bool and an Error is NULL.
func ToCondition(v value.Value) value.Value {
	if v.Kind == value.String {
		v = v.AsScalar()
	}
	switch v.Kind {
	case value.Bool, value.Error:
		return v
	case value.Int, value.Float:
		return value.NewBool(v.Float() != 0)
	}
	return value.Value{}
}

// FindOrderClasses is the function for value.Value.FindOrderClasses. It is NULL for an argument that fails.
const FindOrderClasses = "find order classes"

func registerConditionals() {
	register("and", Function{Signature: "x+", Result: Boolean, AcceptsNull: true, AcceptsError: true, evaluate: newConnective(false)})
	register("or", Function{Signature: "x+", Result: Boolean, AcceptsNull: true, AcceptsError: true, evaluate: newConnective(true)})
	register("not", Function{Signature: "x", Result: Boolean, evaluate: func(_ *Meter, a []value.Value) value.Value {
		if condition := ToCondition(a[0]); condition.Kind == value.Bool {
			return value.NewBool(!condition.IsTrue())
		}
		return value.Value{}
	}})
	register(AsCondition, Function{Signature: "x", Result: Boolean, evaluate: func(_ *Meter, a []value.Value) value.Value { return ToCondition(a[0]) }})
	register("is true", Function{Signature: "x", Result: Boolean, AcceptsNull: true, evaluate: func(_ *Meter, a []value.Value) value.Value {
		return value.NewBool(ToCondition(a[0]).IsTrue())
	}})
	register("is null", Function{Signature: "x", Result: Boolean, AcceptsNull: true, evaluate: func(_ *Meter, a []value.Value) value.Value {
		return value.NewBool(a[0].Kind == value.Null)
	}})
	register("case", Function{Signature: "xxx+", Choice: FirstTrue, AcceptsNull: true, AcceptsError: true, evaluate: evaluateCase})
	register("if", Function{Signature: "xxx", Choice: FirstTrue, AcceptsNull: true, AcceptsError: true, evaluate: evaluateCase})
	register("coalesce,ifnull", Function{Signature: "x+", Choice: FirstPresent, AcceptsNull: true, AcceptsError: true, UnifiesTypes: true, evaluate: func(_ *Meter, a []value.Value) value.Value {
		for _, argument := range a {
			if argument.Kind != value.Null {
				return argument
			}
		}
		return value.Value{}
	}})
	register("nullif", Function{Signature: "xx", AcceptsNull: true, UnifiesTypes: true, evaluate: func(_ *Meter, a []value.Value) value.Value {
		if value.IsEqual(a[0], a[1]) {
			return value.Value{}
		}
		return a[0]
	}})
	register("least", Function{Signature: "x+", AcceptsNull: true, UnifiesTypes: true, evaluate: newExtremum(value.SortOrder{})})
	register("greatest", Function{Signature: "x+", AcceptsNull: true, UnifiesTypes: true, evaluate: newExtremum(value.SortOrder{Descending: true})})
	register(FindOrderClasses, Function{Signature: "x", AcceptsError: true, evaluate: func(_ *Meter, a []value.Value) value.Value {
		return a[0].FindOrderClasses()
	}})
	register("typeof", Function{Signature: "x", AcceptsNull: true, evaluate: func(_ *Meter, a []value.Value) value.Value {
		return value.NewString(a[0].Kind.String())
	}})
}

// newConnective returns AND (decisive is false) or OR (decisive is true). A decisive operand overrides all others, so the
// result does not depend on the order of evaluation. In AND, NULL overrides an Error too: it rejects the row, and an index may
// skip such a row without evaluating the other operands. In OR, an Error overrides NULL.
func newConnective(decisive bool) Evaluator {
	dominantKind := value.Null
	if decisive {
		dominantKind = value.Error
	}
	return func(_ *Meter, a []value.Value) value.Value {
		result := value.NewBool(!decisive)
		for _, argument := range a {
			condition := ToCondition(argument)
			if condition.Kind == value.Bool {
				if condition.IsTrue() == decisive {
					return condition
				}
			} else if result.Kind != dominantKind {
				result = condition
			}
		}
		return result
	}
}

func evaluateCase(_ *Meter, a []value.Value) value.Value {
	for ; len(a) > 1; a = a[2:] {
		if condition := ToCondition(a[0]); condition.Kind == value.Error {
			return condition
		} else if condition.IsTrue() {
			return a[1]
		}
	}
	if len(a) == 0 {
		return value.Value{}
	}
	return a[0]
}

// newExtremum returns the function whose result is its first argument in order.
func newExtremum(order value.SortOrder) Evaluator {
	return func(_ *Meter, a []value.Value) value.Value {
		var result value.Value
		for _, argument := range a {
			if argument.Kind != value.Null && (result.Kind == value.Null || value.CompareInOrder(argument, result, order) < 0) {
				result = argument
			}
		}
		return result
	}
}
