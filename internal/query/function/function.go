// Package function implements the scalar functions and operators of the query
// language, one value at a time. A Kernel also carries the facts that let the
// executor skip data or replace the per-value call with a typed loop.
package function

import (
	"fmt"
	"slices"
	"strings"

	"github.com/zorvane/zorvane/internal/query/value"
)

// Evaluator computes a result from arguments, which it must not modify or retain.
type Evaluator func(meter *Meter, arguments []value.Value) value.Value

// Choice says which of its arguments a function returns.
type Choice uint8

// The values of Choice.
const (
	NoChoice Choice = iota
	// FirstTrue returns the argument after the first true one at an even index, or else a last one at an even index.
	FirstTrue
	// FirstPresent returns the first argument that is not NULL.
	FirstPresent
)

// Function is an entry of the function table.
type Function struct {
	// Signature has one letter per parameter: s (string), n (number), i (whole
	// number), t (time), v (interval), d (either of those two) or x (any kind). Parameters after "|" are
	// optional, and a trailing "+" repeats the last one. An argument of another
	// kind makes the result NULL, but a string that spells a number is that number.
	Signature string
	// AcceptsNull passes NULL arguments to the evaluator. Otherwise they make the result NULL.
	AcceptsNull bool
	// AcceptsError also passes Error arguments. Otherwise one of them is the result, unless that is NULL.
	AcceptsError bool
	// CanFail marks a function that may return an Error of its own.
	CanFail bool
	// Result is the type of every result other than NULL.
	Result Type
	// UnifiesTypes marks a function whose string literals are read as times or intervals if another argument is one.
	UnifiesTypes bool

	// IgnoresFractions marks a function of a time whose result is the same for all times within one second.
	IgnoresFractions bool

	// Choice, if set, marks a function that returns one of its arguments.
	Choice Choice
	// Accepts, if set, makes the function a comparison: it holds the results for a first argument less than, equal to and greater than the second.
	Accepts *[3]bool
	// CombineFloats, if set, applies a binary operator to numbers of which at least one is a Float, or to any numbers if CombineInts is nil.
	CombineFloats func(dst, a, b []float64)
	// CombineInts, if set, applies a binary operator to Ints, and reports whether all results are Ints.
	CombineInts func(dst, a, b []int64) bool

	evaluate Evaluator
	// prepare, if set, fills in kernel when every argument but the subject is a constant of the right kind.
	prepare func(kernel *Kernel, arguments []value.Value) error
	// subject is the index of the argument that prepare does not read.
	subject int
	// consumesConstants marks a function with an evaluator that prepare replaces by one that reads only the subject.
	consumesConstants bool
}

// Kernel is a Function specialized for its constant arguments. It is immutable.
// The optional fields describe it as a function of the argument at Subject, the only non-constant one.
type Kernel struct {
	*Function
	Subject int
	// Constraint, if set, limits the values for which a predicate is true.
	Constraint *Constraint
	// Comparison, if set, is equivalent to the kernel.
	Comparison *Comparison
	// FloorTimes, if set, is equivalent to the kernel on times, and is non-decreasing.
	FloorTimes func(dst, src []int64)
	// IgnoresFractions starts as that of the Function, and preparation may set it.
	IgnoresFractions bool
	// PreparationCost is the estimated time that building the kernel took, in nanoseconds.
	PreparationCost int

	evaluate   Evaluator
	parameters string
}

// Constraint is a necessary condition for a predicate to be true.
type Constraint struct {
	// Kinds has bit k set if a value of kind k can match.
	Kinds uint16
	// MayMatchBetween, if set, reports whether a number or boolean in [low, high] can match.
	MayMatchBetween func(low, high value.Value) bool
	// TokenSets, if set, lists alternatives: a matching string has every token hash of at least one.
	TokenSets [][]uint64
	// Finder, if set, finds every matching string. For any other string the predicate is false.
	Finder *Finder
	// MatchSize, if positive, says that a string matches if it contains that many bytes from a candidate of Finder on.
	MatchSize int
	// PlainFinder, if set, may replace Finder in text for which token.IsPlain holds. It reports fewer candidates.
	PlainFinder *Finder
	// HasVersion1Tokens is set if TokenSets also holds for the tokens of segment format version 1, as it does for exact ASCII text.
	HasVersion1Tokens bool
	// CoversArrays is set if TokenSets and Finder also hold for the text of a matching array.
	CoversArrays bool
	// NamePrefix starts, and NameSuffix ends, the name of every field that a search of all fields considers.
	NamePrefix, NameSuffix string
	// ExcludedNames lists the fields that a search of all fields skips.
	ExcludedNames []string
}

// AllowsKind reports whether a value of the kind can match.
func (c *Constraint) AllowsKind(kind value.Kind) bool { return c.Kinds>>kind&1 != 0 }

// AllowsColumn reports whether a value of the kind, in a field with the name, can match.
func (c *Constraint) AllowsColumn(name string, kind value.Kind) bool {
	return c.AllowsKind(kind) && strings.HasPrefix(name, c.NamePrefix) && strings.HasSuffix(name, c.NameSuffix) && !slices.Contains(c.ExcludedNames, name)
}

var functions = map[string]*Function{}

// register adds function to the table under each of the comma-separated names.
func register(names string, function Function) {
	for name := range strings.SplitSeq(names, ",") {
		functions[name] = &function
	}
}

func init() {
	registerComparisons()
	registerConditionals()
	registerNumberFunctions()
	registerStringFunctions()
	registerPatternFunctions()
	registerSearchFunctions()
	registerLogPatternFunctions()
	registerTimeFunctions()
	registerTimeParts()
	registerTimeZoneFunctions()
	registerJSONFunctions()
	registerListFunctions()
	registerOrderedItems()
	registerJoinHash()
	registerCasts()
}

// Find returns the function with the lowercase name, or nil.
func Find(name string) *Function { return functions[name] }

// GetParameters returns the signature letters for a call with argumentCount arguments.
func (f *Function) GetParameters(argumentCount int) (string, error) {
	signature, repeats := strings.CutSuffix(f.Signature, "+")
	required, optional, _ := strings.Cut(signature, "|")
	letters := required + optional
	switch {
	case argumentCount < len(required):
		return "", fmt.Errorf("takes at least %d arguments, not %d", len(required), argumentCount)
	case argumentCount <= len(letters):
		return letters[:argumentCount], nil
	case repeats:
		return letters + strings.Repeat(letters[len(letters)-1:], argumentCount-len(letters)), nil
	}
	return "", fmt.Errorf("takes at most %d arguments, not %d", len(letters), argumentCount)
}

var parameterKinds = [256]value.Kind{'s': value.String, 'n': value.Int, 'i': value.Int, 't': value.Time, 'd': value.Time, 'v': value.Interval}

// convertArgument reports whether argument fits the parameter. It reads a string as a number for "n" and "i", and turns a whole
// Float into an Int for "i".
func convertArgument(parameter byte, argument *value.Value) bool {
	if argument.Kind == value.String && parameterKinds[parameter] == value.Int {
		*argument = argument.AsNumber()
	}
	if parameter == 'i' {
		*argument = argument.Normalize()
		return argument.Kind == value.Int
	}
	return parameter == 'x' || argument.Kind.Class() == parameterKinds[parameter] || parameter == 'd' && argument.Kind == value.Interval
}

// NewKernel specializes f. constants has one element per argument, nil where it is not constant.
func (f *Function) NewKernel(constants []*value.Value) (*Kernel, error) {
	parameters, err := f.GetParameters(len(constants))
	if err != nil {
		return nil, err
	}
	kernel := &Kernel{Function: f, Subject: f.subject, IgnoresFractions: f.IgnoresFractions, evaluate: f.evaluate, parameters: parameters}
	arguments := make([]value.Value, len(constants))
	canPrepare := f.prepare != nil
	for index, constant := range constants {
		if constant == nil || constant.Kind == value.Error || constant.Kind == value.Null && !f.AcceptsNull {
			canPrepare = canPrepare && index == f.subject
			continue
		}
		arguments[index] = *constant
		if constant.Kind != value.Null && !convertArgument(parameters[index], &arguments[index]) {
			return nil, fmt.Errorf("needs a value of kind %s as argument %d, not %s", parameterKinds[parameters[index]], index+1, constant.Kind)
		}
	}
	if canPrepare {
		if f.evaluate == nil || f.consumesConstants {
			kernel.parameters = parameters[:f.subject+1]
		}
		return kernel, f.prepare(kernel, arguments)
	}
	if kernel.evaluate == nil {
		kernel.evaluate = f.prepareAndEvaluate
	}
	return kernel, nil
}

// prepareAndEvaluate handles a call whose pattern, format or unit differs between rows.
func (f *Function) prepareAndEvaluate(meter *Meter, arguments []value.Value) value.Value {
	var kernel Kernel
	if err := f.prepare(&kernel, arguments); err != nil {
		return value.Errorf("%v", err)
	}
	meter.Charge(1000 + kernel.PreparationCost)
	return kernel.evaluate(meter, arguments)
}

// GetArgumentCount returns how many leading arguments Evaluate needs. Preparation may have consumed the others.
func (k *Kernel) GetArgumentCount() int { return len(k.parameters) }

// Evaluate applies the kernel to arguments. It may replace one of them by the equal number that its parameter needs.
func (k *Kernel) Evaluate(meter *Meter, arguments []value.Value) value.Value {
	if !k.AcceptsError {
		isNull, failure := false, -1
		for index := range len(k.parameters) {
			switch argument := &arguments[index]; argument.Kind {
			case value.Error:
				failure = index
			case value.Null:
				isNull = isNull || !k.AcceptsNull
			default:
				if fits := convertArgument(k.parameters[index], argument); !fits && argument.Kind == value.Interval {
					failure = index
				} else if !fits {
					isNull = true
				}
			}
		}
		switch {
		case isNull:
			return value.Value{}
		case failure >= 0 && arguments[failure].Kind == value.Interval:
			return value.Errorf("expected a value of kind %s as argument %d but found an interval; %s", parameterKinds[k.parameters[failure]], failure+1, IntervalAdvice)
		case failure >= 0:
			return arguments[failure]
		}
	}
	return k.evaluate(meter, arguments)
}

// SelectEvaluator returns the equivalent of Evaluate for arguments of the same kinds as sample. It omits the checks if it can.
func (k *Kernel) SelectEvaluator(sample []value.Value) Evaluator {
	for index, argument := range sample {
		parameter, kind := k.parameters[index], argument.Kind
		if kind == value.Null || kind == value.Error || parameter == 'i' && kind != value.Int || !convertArgument(parameter, &argument) || argument.Kind != kind {
			return k.Evaluate
		}
	}
	return k.evaluate
}

// Meter counts work in estimated nanoseconds, so that long operations can yield.
type Meter struct {
	// Checkpoint, if set, is called after every 50 microseconds of estimated work. It may panic to abort the query.
	Checkpoint func()
	pending    int
}

// Charge records work.
func (m *Meter) Charge(nanoseconds int) {
	if m.pending += nanoseconds; m.pending > 50_000 {
		m.runCheckpoint()
	}
}

func (m *Meter) runCheckpoint() {
	if m.pending = 0; m.Checkpoint != nil {
		m.Checkpoint()
	}
}
