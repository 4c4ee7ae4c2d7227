package alerting

import (
	"fmt"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/tenant"
)

// A statement is analyzed for the window that ends at analysisEnd, where date_trunc gives its earliest result. controlEnd differs from it
// in each unit, and shows which conditions depend on now().
var (
	analysisEnd = time.Date(2199, 12, 31, 23, 59, 59, 0, time.UTC)
	controlEnd  = time.Date(2101, 2, 3, 4, 5, 6, 0, time.UTC)
)

// statementAnalysis is what the text of a rule's statement shows.
type statementAnalysis struct {
	columns []string
	// measureColumns is for Rule.MeasureColumns.
	measureColumns []int
	// defects has the reasons for which the rule cannot do what it says.
	defects []string
	// warnings has the likely mistakes, for which the rule is not refused.
	warnings []string
}

func compileForAnalysis(definition *api.AlertRule, end time.Time) (*plan.Plan, error) {
	query := newQuery(definition, end)
	// The plan then has only the statement's own group keys, and all of its comparisons.
	query.DisabledRewrites = plan.GroupDistinctRows | plan.PartitionInputs | plan.NarrowTimeRange
	return plan.Compile(query)
}

func analyzeStatement(definition *api.AlertRule) (statementAnalysis, error) {
	compiled, err := compileForAnalysis(definition, analysisEnd)
	if err != nil {
		return statementAnalysis{}, err
	}
	control, err := compileForAnalysis(definition, controlEnd)
	if err != nil {
		return statementAnalysis{}, err
	}
	analysis := statementAnalysis{columns: compiled.Columns}
	for index, name := range compiled.Columns {
		if compiled.IsOutputMeasure(index) {
			analysis.measureColumns = append(analysis.measureColumns, index)
		} else if compiled.IsOutputStatistic(index) {
			analysis.warnings = append(analysis.warnings, fmt.Sprintf("the column %.100q is a group key and so a label, but an aggregate computes it: "+
				"each change of it resolves the instance and restarts the count of for. To make it a value, select its max() instead of grouping by it", name))
		}
	}
	if key := compiled.DescribeUnselectedGroupKey(); key != "" && len(analysis.measureColumns) > 0 {
		analysis.defects = append(analysis.defects, fmt.Sprintf("sql groups by %.100s but does not select it, so its rows have equal labels and only one would fire: add it to the select list", key))
	}
	if lookback := compiled.MeasureLookback(control, analysisEnd.Add(-definition.Range.Duration())); lookback > 0 {
		analysis.defects = append(analysis.defects, fmt.Sprintf("sql compares _time with a time up to %v before now(), but each run reads only the last %v: raise range to at least that",
			definition.Range+tenant.Duration(lookback), definition.Range))
	}
	return analysis, nil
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
