package alerting

import (
	"fmt"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/value"
	"github.com/zorvane/zorvane/internal/tenant"
)

// A statement is analyzed for the window that ends at analysisEnd. A time after minRelativeTime is then computed from now(), and
// date_trunc gives its earliest result.
var (
	analysisEnd     = time.Date(2199, 12, 31, 23, 59, 59, 0, time.UTC)
	minRelativeTime = time.Date(2150, 1, 1, 0, 0, 0, 0, time.UTC)
)

// statementAnalysis is what the text of a rule's statement shows.
type statementAnalysis struct {
	columns []string
	// measureColumns is for Rule.MeasureColumns.
	measureColumns []int
	// defects has the reasons for which the rule cannot do what it says.
	defects []string
}

func analyzeStatement(definition *api.AlertRule) (statementAnalysis, error) {
	query := newQuery(definition, analysisEnd)
	// The plan then has only the statement's own group keys, and all of its comparisons.
	query.DisabledRewrites = plan.GroupDistinctRows | plan.PartitionInputs | plan.NarrowTimeRange
	compiled, err := plan.Compile(query)
	if err != nil {
		return statementAnalysis{}, err
	}
	analysis := statementAnalysis{columns: compiled.Columns}
	for index := range compiled.Columns {
		if compiled.IsOutputMeasure(index) {
			analysis.measureColumns = append(analysis.measureColumns, index)
		}
	}
	if key := compiled.DescribeUnselectedGroupKey(); key != "" && len(analysis.measureColumns) > 0 {
		analysis.defects = append(analysis.defects, fmt.Sprintf("sql groups by %.100s but does not select it, so its rows have equal labels and only one would fire: add it to the select list", key))
	}
	if age := findOldestBound(compiled); age > definition.Range.Duration() {
		analysis.defects = append(analysis.defects, fmt.Sprintf("sql compares _time with a time up to %v before now(), but each run reads only the last %v: raise range to at least that",
			tenant.Duration(age), definition.Range))
	}
	return analysis, nil
}

// findOldestBound returns how long before now() the earliest relative time is with which compiled compares _time, or an aggregate of it.
func findOldestBound(compiled *plan.Plan) (age time.Duration) {
	for _, stage := range compiled.Stages {
		stage.WalkExpressions(func(e *plan.Expression) {
			if e.Operation != plan.Call || e.Kernel.Comparison == nil {
				return
			}
			subject, bound := e.Arguments[0], e.Kernel.Comparison.Constant
			if subject.IsCall("-") && len(subject.Arguments) == 2 && subject.Arguments[0].Constant.Kind == value.Time && bound.Kind == value.Interval {
				// now() - t > d compares t with now() - d.
				start := time.Unix(0, subject.Arguments[0].Constant.Bits-bound.Bits).UTC().AddDate(0, -int(bound.Months), 0)
				subject, bound.Kind, bound.Bits = subject.Arguments[1], value.Time, start.UnixNano()
			}
			if instant := time.Unix(0, bound.Bits); bound.Kind == value.Time && instant.After(minRelativeTime) && isEventTime(compiled, stage, subject) {
				age = max(age, analysisEnd.Sub(instant))
			}
		})
	}
	return age
}

// isEventTime reports whether e, an expression of stage, is _time, an aggregate of it, or such a column of a subquery.
func isEventTime(compiled, stage *plan.Plan, e *plan.Expression) bool {
	switch {
	case e.Operation == plan.AggregateResult:
		return isEventTime(compiled, stage, stage.Accumulators[stage.Aggregates[e.Index].AccumulatorIndex].Arguments[0])
	case e.Operation == plan.Column && len(stage.Input.Stages) > 0:
		source, index := compiled.Stages[stage.Input.Stages[0]], slices.Index(stage.Input.OutputColumns, e.Index)
		return index >= 0 && isEventTime(compiled, source, source.Outputs[index])
	}
	return e.IsEventTime()
}

// listLabelNames returns the names of the labels that the instances of r can have.
func (r *Rule) listLabelNames(analysis statementAnalysis) []string {
	names := []string{nameLabel, tenantLabel, healthLabel}
	for index, name := range analysis.columns {
		if !slices.Contains(analysis.measureColumns, index) {
			names = append(names, name)
		}
	}
	for name := range r.Labels {
		names = append(names, name)
	}
	slices.Sort(names)
	return names
}
