package plan

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/query/value"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

// Describe returns the plan as lines of text.
func (p *Plan) Describe() []string {
	lines := p.describeStage()
	for _, stage := range p.Stages[1:] {
		for _, line := range stage.describeStage() {
			lines = append(lines, fmt.Sprintf("stage %d: %s", stage.Stage, line))
		}
	}
	return lines
}

func (p *Plan) describeStage() []string {
	lines := []string{fmt.Sprintf("scan %s from %s through %s", p.Table, describeBound(p.TimeRange.Min), describeBound(p.TimeRange.Max))}
	if p.Input != nil {
		lines[0] = fmt.Sprint("read stages ", p.Input.ListStages())
		if p.ReadsPartitions {
			lines[0] += " by hash partition"
		}
		if expressions := p.Input.listExpressions(); len(expressions) > 0 {
			lines = append(lines, "join or extend by "+p.describeList(expressions...))
		}
	}
	for _, conjunct := range p.Filter {
		lines = append(lines, "filter "+p.describeList(conjunct))
	}
	if p.Shape == Fields {
		lines = append(lines, "count the values of each field name and kind")
	}
	if len(p.GroupKeys) > 0 {
		lines = append(lines, "group by "+p.describeList(p.GroupKeys...))
	}
	if p.Having != nil {
		lines = append(lines, "having "+p.describeList(p.Having))
	}
	for _, key := range p.Order {
		if batch.IsHiddenColumn(key.Expression.Name) {
			continue
		}
		direction := "ascending"
		if key.Descending {
			direction = "descending"
		}
		lines = append(lines, "order by "+p.describeList(key.Expression)+" "+direction)
	}
	if p.Limit != NoLimit {
		lines = append(lines, fmt.Sprintf("limit %d offset %d", p.Limit, p.Offset))
	}
	if p.TimeOrder != Unordered {
		lines = append(lines, "read in time order, and stop when the remaining data cannot change the result")
	}
	return append(lines, "output "+p.describeList(p.Outputs...))
}

func describeBound(bound int64) string {
	if bound == math.MinInt64 || bound == math.MaxInt64 {
		return "unbounded"
	}
	return value.NewTime(bound).Time().Format(time.RFC3339Nano)
}

// describeList truncates its result, because aliases and group keys can repeat a large expression many times.
func (p *Plan) describeList(expressions ...*Expression) string {
	const maxLength = 2000
	var text []byte
	var appendList func(separator string, list ...*Expression)
	appendCall := func(name, separator string, arguments []*Expression) {
		text = append(text, name+"("...)
		appendList(separator, arguments...)
		text = append(text, ')')
	}
	appendList = func(separator string, list ...*Expression) {
		for index, e := range list {
			if len(text) > maxLength {
				text = append(text, "..."...)
				return
			}
			if index > 0 {
				text = append(text, separator...)
			}
			switch e.Operation {
			case Constant:
				text = fmt.Appendf(text, "%.200s", e.Constant.AppendJSON(nil))
			case Field:
				text = fmt.Appendf(text, "%.200s", e.Name)
			case Event:
				text = append(text, '*')
			case Column:
				text = fmt.Appendf(text, "#%d", e.Index+1)
			case RowNumber:
				text = append(text, "input row"...)
			case GroupKey:
				appendList("", p.GroupKeys[e.Index])
			case AggregateResult:
				arguments := slices.Clone(p.Accumulators[p.Aggregates[e.Index].AccumulatorIndex].Arguments)
				appendCall(e.Name, ", ", slices.DeleteFunc(arguments, func(argument *Expression) bool { return batch.IsHiddenColumn(argument.Name) }))
			default:
				if function.MirroredOperators[e.Name] != "" || e.Name == "and" || e.Name == "or" || strings.ContainsAny(e.Name, "+-*/%|") {
					appendCall("", " "+e.Name+" ", e.Arguments)
				} else {
					appendCall(e.Name, ", ", e.Arguments)
				}
			}
		}
	}
	appendList(", ", expressions...)
	return string(text)
}
