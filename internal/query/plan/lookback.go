package plan

import (
	"crypto/sha256"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/query/value"
)

const (
	// maxLookback is the greatest age that MeasureLookback tries, and maxLookbackStepCount bounds its work.
	maxLookback          = 40 * 365 * 24 * time.Hour
	maxLookbackStepCount = 1_000_000
	// stepsPerCheckpoint charges the estimated work of expensive functions.
	stepsPerCheckpoint = 250
)

// MeasureLookback evaluates each condition on _time and now() for times before start, however it is spelled. It returns how long before
// start the result of one still changes, in whole seconds, or 0 if none tells those times apart. It can miss an equality with a short period.
// REQUIRES: p and other are stage 0 of one statement, compiled without NarrowTimeRange and for different values of now().
func (p *Plan) MeasureLookback(other *Plan, start time.Time) (lookback time.Duration) {
	// A condition that both plans have does not depend on now().
	skippedDigests := map[[sha256.Size]byte]bool{}
	for _, stage := range other.Stages {
		stage.WalkExpressions(func(e *Expression) { skippedDigests[e.digest] = true })
	}
	evaluator := timeEvaluator{stages: p.Stages, remainingStepCount: maxLookbackStepCount}
	evaluator.meter.Checkpoint = func() { evaluator.remainingStepCount -= stepsPerCheckpoint }
	isCondition := func(e *Expression) bool { return e.Operation == Call && e.staticType == function.Boolean }
	for _, stage := range p.Stages {
		stage.WalkExpressions(func(e *Expression) {
			if isCondition(e) && !skippedDigests[e.digest] && !slices.ContainsFunc(e.Arguments, isCondition) {
				lookback = max(lookback, evaluator.findLastChange(stage, e, start))
			}
		})
	}
	return lookback
}

// timeEvaluator evaluates the expressions that depend on nothing but _time.
type timeEvaluator struct {
	stages             []*Plan
	meter              function.Meter
	remainingStepCount int
}

// findLastChange returns the greatest age, relative to start, at which the result of condition changes, or 0.
func (v *timeEvaluator) findLastChange(stage *Plan, condition *Expression, start time.Time) time.Duration {
	// An age stands for the instant just before it, so that > and >= have one result.
	evaluateAge := func(age time.Duration) (value.Value, bool) {
		return v.evaluate(stage, condition, start.Add(-age).UnixNano()-1)
	}
	oldest, isKnown := evaluateAge(maxLookback)
	isChanged := func(age time.Duration) bool {
		result, isKnown := evaluateAge(age)
		return isKnown && result.IsTrue() != oldest.IsTrue()
	}
	for older := maxLookback; isKnown && older > 0; {
		newer := (older - older/16).Truncate(time.Second)
		if !isChanged(newer) {
			older = newer
			continue
		}
		for older-newer > time.Second {
			if middle := ((older + newer) / 2).Truncate(time.Second); isChanged(middle) {
				newer = middle
			} else {
				older = middle
			}
		}
		return older
	}
	return 0
}

// evaluate returns the value of e for a single event at eventTime. isKnown is false if that depends on more, or if no step remains.
func (v *timeEvaluator) evaluate(stage *Plan, e *Expression, eventTime int64) (_ value.Value, isKnown bool) {
	switch v.remainingStepCount--; {
	case v.remainingStepCount < 0:
	case e.IsEventTime():
		return value.NewTime(eventTime), true
	case e.Operation == Constant:
		return e.Constant, true
	case e.Operation == GroupKey:
		return v.evaluate(stage, stage.GroupKeys[e.Index], eventTime)
	case e.Operation == AggregateResult:
		if aggregate := stage.Aggregates[e.Index]; !slices.Contains([]Statistic{Count, Sum}, aggregate.Statistic) {
			return v.evaluate(stage, stage.Accumulators[aggregate.AccumulatorIndex].Arguments[0], eventTime)
		}
	case e.Operation == Column:
		column := stage.Input.resolveColumn(e.Index)
		if index := slices.Index(column.input.OutputColumns, column.index); index >= 0 && len(column.input.Stages) > 0 {
			source := v.stages[column.input.Stages[0]]
			return v.evaluate(source, source.Outputs[index], eventTime)
		}
	case e.Operation == Call:
		arguments := make([]value.Value, len(e.Arguments))
		for index, argument := range e.Arguments {
			// Text could make a step arbitrarily expensive.
			if arguments[index], isKnown = v.evaluate(stage, argument, eventTime); !isKnown || len(arguments[index].Text) > 64 {
				return value.Value{}, false
			}
		}
		return e.Kernel.Evaluate(&v.meter, arguments), true
	}
	return value.Value{}, false
}
