package function

import (
	"slices"

	"github.com/zorvane/zorvane/internal/query/value"
	"github.com/zorvane/zorvane/internal/storage/segment/token"
)

// Comparison is the predicate "subject OPERATOR Constant".
type Comparison struct {
	// Accepts holds the results for a subject less than, equal to and greater than Constant.
	Accepts  [3]bool
	Constant value.Value
}

// MirroredOperators maps each comparison operator to the one that gives the same result with swapped operands.
var MirroredOperators = map[string]string{"=": "=", "!=": "!=", "<": ">", "<=": ">=", ">": "<", ">=": "<="}

func registerComparisons() {
	for operator, accepts := range map[string][3]bool{
		"=": {false, true, false}, "!=": {true, false, true}, "<": {true, false, false},
		"<=": {true, true, false}, ">": {false, false, true}, ">=": {false, true, true},
	} {
		register(operator, Function{
			Signature: "xx", Result: Boolean, UnifiesTypes: true, Accepts: &accepts,
			evaluate: func(_ *Meter, a []value.Value) value.Value { return compareOperands(a[0], a[1], &accepts) },
			prepare: func(kernel *Kernel, a []value.Value) error {
				kernel.Comparison = &Comparison{Accepts: accepts, Constant: a[1]}
				kernel.setComparisonConstraint(kernel.Comparison.deriveConstraint())
				if kernel.Comparison.isTextEquality() {
					kernel.evaluate = kernel.Comparison.evaluateTextEquality
				}
				return nil
			},
		})
	}
	register("is distinct from", Function{Signature: "xx", Result: Boolean, AcceptsNull: true, UnifiesTypes: true, evaluate: func(_ *Meter, a []value.Value) value.Value {
		return value.NewBool(!value.IsEqual(a[0], a[1]))
	}})
	register("in", Function{Signature: "xx+", Result: Boolean, AcceptsNull: true, UnifiesTypes: true, evaluate: evaluateIn, prepare: prepareIn, consumesConstants: true})
	register("has_value", Function{Signature: "xx+", Result: Boolean, UnifiesTypes: true, prepare: prepareHasValue})
	register("list_contains,array_contains,list_has,array_has", Function{Signature: "xx", Result: Boolean, evaluate: evaluateListContains})
}

func evaluateListContains(meter *Meter, a []value.Value) value.Value {
	if a[0].Kind != value.Array {
		return value.Value{}
	}
	return value.NewBool(hasElement(meter, a[0].Text, func(element value.Value) bool { return value.IsEqual(element, a[1]) }))
}

// getClassBits returns the Constraint.Kinds bits of the kinds comparable with kind.
func getClassBits(kind value.Kind) uint16 {
	class := kind.Class()
	if class == value.Int || class == value.Time {
		return 3 << class
	}
	return 1 << class
}

// maxHashedTextSize is the largest constant whose tokens are looked up in filters. Hashes take several times the size of their text.
const maxHashedTextSize = 64 << 10

func hashTokens(text string) []uint64 {
	if len(text) > maxHashedTextSize {
		return nil
	}
	return token.AppendHashes(nil, []byte(text))
}

// hasVersion1Tokens reports whether a filter of format version 1 holds the hashes of text, other than compounds. It has none for
// the groups of a UUID that are inside longer tokens.
func hasVersion1Tokens(text string) bool {
	return token.IsASCII(text) && !token.HasEmbeddedUUID(value.ViewBytes(text))
}

// isEquality reports whether accepts is that of = or !=.
func isEquality(accepts *[3]bool) bool { return accepts[0] == accepts[2] }

// compareOperands evaluates a comparison. Two strings are equal only if they are the same, but are ordered as numbers if both spell one.
func compareOperands(a, b value.Value, accepts *[3]bool) value.Value {
	if a.Kind != b.Kind {
		a, b = a.ReadBeside(b.Kind), b.ReadBeside(a.Kind)
	} else if a.Kind == value.String && !isEquality(accepts) {
		if first, isNumber := value.ReadNumber(a.Text); isNumber {
			if second, isNumber := value.ReadNumber(b.Text); isNumber {
				a, b = first, second
			}
		}
	}
	if !value.IsComparable(a, b) {
		return evaluateKindMismatch(a, b)
	}
	return value.NewBool(accepts[value.Compare(a, b)+1])
}

// GetConstantFor returns the value that every subject of the kind is compared with as it is, or false if the subject needs a conversion.
func (c *Comparison) GetConstantFor(kind value.Kind) (value.Value, bool) {
	constant := c.Constant.ReadBeside(kind)
	readsSubject := kind == value.String && !isEquality(&c.Accepts) && constant.AsNumber().IsNumber()
	return constant, constant.Kind.Class() == kind.Class() && !readsSubject
}

// scalarKinds has the Constraint.Kinds bits of the values that a string can spell.
const scalarKinds = 1<<value.Bool | 1<<value.Int | 1<<value.Float

func (c *Comparison) isTextEquality() bool {
	return c.Constant.Kind == value.String && isEquality(&c.Accepts)
}

// evaluateTextEquality makes a string constant differ from each number and boolean that it does not spell, so that
// duration != '-' keeps the numbers. REQUIRES: isTextEquality.
func (c *Comparison) evaluateTextEquality(_ *Meter, a []value.Value) value.Value {
	result := compareOperands(a[0], c.Constant, &c.Accepts)
	if result.Kind == value.Null && scalarKinds>>a[0].Kind&1 != 0 {
		return value.NewBool(c.Accepts[0])
	}
	return result
}

func (c *Comparison) deriveConstraint() *Constraint {
	constraint := &Constraint{Kinds: getClassBits(c.Constant.Kind) | getClassBits(c.Constant.AsScalar().Kind), MayMatchBetween: func(low, high value.Value) bool {
		constant, isComparable := c.GetConstantFor(low.Kind)
		return !isComparable || slices.Contains(c.Accepts[value.Compare(low, constant)+1:max(value.Compare(low, constant), value.Compare(high, constant))+2], true)
	}}
	if constraint.Kinds&scalarKinds != 0 {
		constraint.Kinds |= 1 << value.String
	}
	if c.isTextEquality() && c.Accepts[0] {
		constraint.Kinds |= scalarKinds
	}
	if c.Constant.Kind == value.String && !c.Accepts[0] && !c.Accepts[2] {
		constraint.TokenSets, constraint.Finder = [][]uint64{hashTokens(c.Constant.Text)}, newFinder(c.Constant.Text, false)
		constraint.HasVersion1Tokens = hasVersion1Tokens(c.Constant.Text)
	}
	return constraint
}

// setComparisonConstraint omits the constraint of a comparison with an interval, so that no index hides its error.
func (k *Kernel) setComparisonConstraint(constraint *Constraint) {
	if !constraint.AllowsKind(value.Interval) {
		k.Constraint = constraint
	}
}
