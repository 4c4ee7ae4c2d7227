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
			evaluate: func(_ *Meter, a []value.Value) value.Value {
				if !value.IsComparable(a[0], a[1]) {
					return evaluateKindMismatch(a[0], a[1])
				}
				return value.NewBool(accepts[value.Compare(a[0], a[1])+1])
			},
			prepare: func(kernel *Kernel, a []value.Value) error {
				kernel.Comparison = &Comparison{Accepts: accepts, Constant: a[1]}
				kernel.setComparisonConstraint(kernel.Comparison.deriveConstraint())
				return nil
			},
		})
	}
	register("is distinct from", Function{Signature: "xx", Result: Boolean, AcceptsNull: true, UnifiesTypes: true, evaluate: func(_ *Meter, a []value.Value) value.Value {
		return value.NewBool(value.Compare(a[0], a[1]) != 0)
	}})
	register("in", Function{Signature: "xx+", Result: Boolean, AcceptsNull: true, UnifiesTypes: true, evaluate: evaluateIn, prepare: prepareIn, consumesConstants: true})
	register("has_value", Function{Signature: "xx+", Result: Boolean, UnifiesTypes: true, prepare: prepareHasValue})
	register("list_contains,array_contains,list_has,array_has", Function{Signature: "xx", Result: Boolean, evaluate: evaluateListContains})
}

func evaluateListContains(meter *Meter, a []value.Value) value.Value {
	if a[0].Kind != value.Array {
		return value.Value{}
	}
	return value.NewBool(hasElement(meter, a[0].Text, func(element value.Value) bool { return value.Compare(element, a[1]) == 0 }))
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

func (c *Comparison) deriveConstraint() *Constraint {
	constraint := &Constraint{Kinds: getClassBits(c.Constant.Kind), MayMatchBetween: func(low, high value.Value) bool {
		return slices.Contains(c.Accepts[value.Compare(low, c.Constant)+1:max(value.Compare(low, c.Constant), value.Compare(high, c.Constant))+2], true)
	}}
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

func evaluateIn(_ *Meter, a []value.Value) value.Value {
	result := value.NewBool(false)
	for _, candidate := range a[1:] {
		if !value.IsComparable(a[0], candidate) {
			if result.Kind != value.Error {
				result = evaluateKindMismatch(a[0], candidate)
			}
		} else if value.Compare(a[0], candidate) == 0 {
			return value.NewBool(true)
		}
	}
	return result
}

// newValueSet returns a membership test for candidates and the constraint on its argument.
func newValueSet(candidates []value.Value) (func(value.Value) bool, *Constraint) {
	sorted := slices.SortedFunc(slices.Values(candidates), value.Compare)
	constraint := &Constraint{HasVersion1Tokens: true, MayMatchBetween: func(low, high value.Value) bool {
		index, _ := slices.BinarySearchFunc(sorted, low, value.Compare)
		return index < len(sorted) && value.Compare(sorted[index], high) <= 0
	}}
	stringSet := map[string]bool{}
	for _, candidate := range sorted {
		constraint.Kinds |= getClassBits(candidate.Kind)
		if candidate.Kind == value.String && !stringSet[candidate.Text] {
			stringSet[candidate.Text] = true
			constraint.TokenSets = append(constraint.TokenSets, hashTokens(candidate.Text))
			constraint.HasVersion1Tokens = constraint.HasVersion1Tokens && hasVersion1Tokens(candidate.Text)
		}
	}
	return func(v value.Value) bool {
		if v.Kind == value.String {
			return stringSet[v.Text]
		}
		_, found := slices.BinarySearchFunc(sorted, v, value.Compare)
		return found && v.Kind != value.Null
	}, constraint
}

func prepareIn(kernel *Kernel, a []value.Value) error {
	contains, constraint := newValueSet(a[1:])
	kernel.setComparisonConstraint(constraint)
	sample := a[1+max(slices.IndexFunc(a[1:], func(v value.Value) bool { return v.Kind != value.Null }), 0)]
	kernel.evaluate = func(_ *Meter, a []value.Value) value.Value {
		// A miss is false only if every candidate is comparable with the subject.
		if found := contains(a[0]); found || a[0].Kind != value.Null && constraint.Kinds == getClassBits(a[0].Kind) {
			return value.NewBool(found)
		}
		return evaluateKindMismatch(a[0], sample)
	}
	return nil
}

// prepareHasValue implements has_value(x, candidates...): x equals a candidate, or is an array that holds one.
func prepareHasValue(kernel *Kernel, a []value.Value) error {
	contains, constraint := newValueSet(a[1:])
	constraint.Kinds |= 1 << value.Array
	kernel.Constraint = constraint
	kernel.evaluate = func(meter *Meter, a []value.Value) value.Value {
		return value.NewBool(contains(a[0]) || a[0].Kind == value.Array && hasElement(meter, a[0].Text, contains))
	}
	return nil
}
