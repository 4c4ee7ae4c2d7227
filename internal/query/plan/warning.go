package plan

import (
	"fmt"
	"slices"

	"github.com/zorvane/zorvane/internal/storage/batch"
)

// FieldSet has bit i set for Plan.NamedFields[i].
type FieldSet uint64

const maxNamedFields = 64

// NamedField is a field that the statement names.
type NamedField struct {
	Name string
	// IsSearched marks a name that occurs only in search text, where it also matches inside of objects, arrays and lines.
	IsSearched bool

	isQuoted bool
	// isHiddenByAlias marks a name in WHERE that means an alias. DuckDB would read the field, if it exists.
	isHiddenByAlias bool
}

func (p *Plan) addNamedField(field NamedField) {
	index := slices.IndexFunc(p.NamedFields, func(other NamedField) bool {
		return other.Name == field.Name && other.isHiddenByAlias == field.isHiddenByAlias
	})
	if index >= 0 {
		p.NamedFields[index] = field
	} else if field.Name != batch.TimeName && len(p.NamedFields) < maxNamedFields {
		p.NamedFields = append(p.NamedFields, field)
	}
}

// ListFieldWarnings names the fields that are not in present, the set that the scanned events have, and those in it that an
// alias hides. If there are none and no event matched, it returns another probable cause.
func (p *Plan) ListFieldWarnings(present FieldSet, hasMatches bool) (warnings []string) {
	for index, field := range p.NamedFields {
		isPresent := present>>index&1 != 0
		if isPresent && field.isHiddenByAlias {
			warnings = append(warnings, fmt.Sprintf("in WHERE, %.100q means the alias; to read the field of that name, qualify it with its table or rename the alias", field.Name))
		}
		if isPresent || field.isHiddenByAlias || field.IsSearched && hasMatches {
			continue
		}
		warning := fmt.Sprintf("no scanned event of %s has the field %.100q", p.Table, field.Name)
		if field.isQuoted {
			warning += "; a string is written in single quotes"
		} else if field.IsSearched {
			warning += ", except perhaps inside a line or an array"
		}
		warnings = append(warnings, warning)
	}
	if hasMatches || warnings != nil || p.Cursor != nil || p.substringWarning == "" { // With a cursor, an earlier page had matches.
		return warnings
	}
	return []string{p.substringWarning}
}

// DescribeNumericCalls returns the text of each aggregate call that reads the accumulator. It omits any_value, for which any kind will do.
func (p *Plan) DescribeNumericCalls(accumulatorIndex int) (calls []string) {
	p.WalkExpressions(func(e *Expression) {
		if e.Operation == AggregateResult && e.Name != "any_value" && p.Aggregates[e.Index].AccumulatorIndex == accumulatorIndex {
			call := e.Name
			if p.Input == nil { // The columns of an Input have no names.
				call = fmt.Sprintf("%.200s", p.describeList(e))
			}
			if !slices.Contains(calls, call) {
				calls = append(calls, call)
			}
		}
	})
	return calls
}

// FormatSkipWarning returns the warning for a call that skipped count values. isPerGroup is set if it used them in a group without a number.
func FormatSkipWarning(call string, count int64, isPerGroup bool) string {
	warning := fmt.Sprintf("%s skipped %d values that are not numbers", call, count)
	if count == 1 {
		warning = call + " skipped 1 value that is not a number"
	}
	if isPerGroup {
		warning += ", unless no number was in the same group"
	}
	return warning
}
