package function

import (
	"cmp"
	"strings"

	"github.com/zorvane/zorvane/internal/query/value"
)

// defaultUnits holds the unit of a bound that has none, beside a stored quantity in a field whose name has none either.
var defaultUnits = map[string]float64{Nanoseconds: 1e6, Bytes: 1, "%": 1}

// BoundUnitSeparator is between <, <=, > or >= and the result of FindFieldUnit in the operator of a term.
const BoundUnitSeparator = " in "

// ParseQuantityBound is ParseQuantity for a bound. One such as 12:30 is a time of day, which is compared as text.
func ParseQuantityBound(bound string) (Quantity, bool) {
	quantity, isQuantity := ParseQuantity(bound)
	return quantity, isQuantity && !strings.Contains(bound, ":")
}

// ConvertToPlainNumber returns q as a number in fieldUnit, a result of FindFieldUnit, or NULL if it has no such value.
// Without a fieldUnit, plain numbers may be bytes, but no unit of time is usual.
func (q Quantity) ConvertToPlainNumber(fieldUnit string) value.Value {
	if unit, _ := ParseQuantity("1" + cmp.Or(fieldUnit, Bytes)); unit.Dimension == q.Dimension {
		return value.NewFloat(q.Amount / unit.Amount)
	}
	return value.Value{}
}

// SkipsPlainNumbers reports whether a term is a bound with a unit to which the plain numbers of its field cannot be converted.
func SkipsPlainNumbers(operator, text string) bool {
	comparison, fieldUnit, _ := strings.Cut(strings.TrimSuffix(operator, Version2Suffix), BoundUnitSeparator)
	if _, isNumber := value.ReadNumber(text); isNumber || comparison == TermExact || MirroredOperators[comparison] == "" {
		return false
	}
	quantity, isQuantity := ParseQuantityBound(text)
	return isQuantity && !quantity.ConvertToPlainNumber(fieldUnit).IsNumber()
}

func newPlainNumberTerm() *searchTerm {
	return &searchTerm{
		constraint:  Constraint{Kinds: 1<<value.Int | 1<<value.Float | 1<<value.String},
		matchScalar: value.Value.IsNumber,
		matchString: func(_ *Meter, text string) bool { return value.NewString(text).AsNumber().IsNumber() },
	}
}

// newBoundTerm returns the comparison with bound. fieldUnit is a result of FindFieldUnit.
func newBoundTerm(accepts [3]bool, bound, fieldUnit string) *searchTerm {
	if number, isNumber := value.ReadNumber(bound); isNumber {
		unit, _ := ParseQuantity("1" + fieldUnit)
		return newAmountTerm(accepts, number, func(dimension string) (float64, bool) {
			if dimension == unit.Dimension {
				return number.Float() * unit.Amount, true
			}
			return number.Float() * defaultUnits[dimension], defaultUnits[dimension] > 0
		})
	} else if quantity, isQuantity := ParseQuantityBound(bound); isQuantity {
		return newAmountTerm(accepts, quantity.ConvertToPlainNumber(fieldUnit), func(dimension string) (float64, bool) {
			return quantity.Amount, strings.EqualFold(dimension, quantity.Dimension)
		})
	}
	return newTextBoundTerm(accepts, bound)
}

// newAmountTerm compares numbers and their text with number, unless that is NULL, and a quantity with the amount of its dimension, if there is one.
func newAmountTerm(accepts [3]bool, number value.Value, findAmount func(dimension string) (float64, bool)) *searchTerm {
	term := &searchTerm{constraint: Constraint{Kinds: 1 << value.String}}
	if number.IsNumber() {
		term.constraint = *(&Comparison{Accepts: accepts, Constant: number}).deriveConstraint()
	}
	term.matchScalar = func(v value.Value) bool { return compareOperands(v, number, &accepts).IsTrue() }
	term.matchString = func(meter *Meter, text string) bool {
		if stored, isNumber := value.ReadNumber(text); isNumber {
			return term.matchScalar(stored)
		}
		stored, isQuantity := ParseQuantity(text)
		if meter.Charge(100); !isQuantity {
			return false
		}
		amount, isComparable := findAmount(stored.Dimension)
		return isComparable && accepts[cmp.Compare(stored.Amount, amount)+1]
	}
	return term
}

// newTextBoundTerm compares bound with strings: as times if both are, and otherwise as text.
func newTextBoundTerm(accepts [3]bool, bound string) *searchTerm {
	boundTime, isTimeBound := value.ParseTime(bound)
	return &searchTerm{constraint: Constraint{Kinds: 1 << value.String}, matchString: func(meter *Meter, text string) bool {
		if isTimeBound {
			meter.Charge(200)
			// Two times beyond the same end of the range are equal as times.
			if stored, isTime := value.ParseTime(text); isTime && (!IsSaturated(stored) || stored.Bits != boundTime.Bits) {
				return accepts[value.Compare(stored, boundTime)+1]
			}
		}
		return accepts[strings.Compare(text, bound)+1]
	}}
}
