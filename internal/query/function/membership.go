package function

import (
	"slices"

	"github.com/zorvane/zorvane/internal/query/value"
)

func evaluateIn(_ *Meter, a []value.Value) value.Value {
	result := value.NewBool(false)
	for _, candidate := range a[1:] {
		if outcome := compareOperands(a[0], candidate, &[3]bool{false, true, false}); outcome.IsTrue() {
			return outcome
		} else if outcome.Kind != value.Bool && result.Kind != value.Error {
			result = outcome
		}
	}
	return result
}

// newValueSet returns a membership test for candidates, which reads no string as another kind, and the constraint on its argument.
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

// newCandidateSet is newValueSet with the equality of value.IsEqual.
func newCandidateSet(candidates []value.Value) (func(value.Value) bool, *Constraint) {
	var scalars, spelled []value.Value
	for _, candidate := range candidates {
		if scalarKinds>>candidate.Kind&1 != 0 {
			scalars = append(scalars, candidate)
		} else if scalar := candidate.AsScalar(); scalar.Kind != candidate.Kind {
			spelled = append(spelled, scalar)
		}
	}
	contains, constraint := newValueSet(slices.Concat(candidates, spelled))
	if scalars == nil {
		return contains, constraint
	}
	// A number has many spellings, so no token is certain.
	constraint.Kinds, constraint.TokenSets = constraint.Kinds|1<<value.String, nil
	containsScalar := contains
	if len(scalars) < len(candidates) {
		containsScalar, _ = newValueSet(scalars)
	}
	return func(v value.Value) bool { return contains(v) || v.Kind == value.String && containsScalar(v.AsScalar()) }, constraint
}

func prepareIn(kernel *Kernel, a []value.Value) error {
	contains, constraint := newCandidateSet(a[1:])
	kernel.setComparisonConstraint(constraint)
	sample := a[1+max(slices.IndexFunc(a[1:], func(v value.Value) bool { return v.Kind != value.Null }), 0)]
	var candidateKinds uint16
	for _, candidate := range a[1:] {
		candidateKinds |= getClassBits(candidate.Kind)
	}
	// A miss is false if every candidate is comparable with the subject. A string in the list, as in =, makes all of textKinds so.
	const textKinds = scalarKinds | 1<<value.String
	comparesText := candidateKinds&(1<<value.String) != 0 && candidateKinds&^textKinds == 0
	kernel.evaluate = func(_ *Meter, a []value.Value) value.Value {
		if found := contains(a[0]); found || comparesText && textKinds>>a[0].Kind&1 != 0 ||
			a[0].Kind != value.Null && candidateKinds == getClassBits(a[0].ReadBeside(sample.Kind).Kind) {
			return value.NewBool(found)
		}
		return evaluateKindMismatch(a[0], sample)
	}
	return nil
}

// prepareHasValue implements has_value(x, candidates...): x equals a candidate, or is an array that holds one.
func prepareHasValue(kernel *Kernel, a []value.Value) error {
	contains, constraint := newCandidateSet(a[1:])
	constraint.Kinds |= 1 << value.Array
	kernel.Constraint = constraint
	kernel.evaluate = func(meter *Meter, a []value.Value) value.Value {
		return value.NewBool(contains(a[0]) || a[0].Kind == value.Array && hasElement(meter, a[0].Text, contains))
	}
	return nil
}
