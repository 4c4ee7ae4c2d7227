package plan

import (
	"fmt"
	"slices"

	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/query/value"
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

// noteQuotedNumber takes the operands of a comparison. DuckDB would cast the string in status = '500', and here it matches only strings.
func (p *Plan) noteQuotedNumber(subject, operand *Expression) {
	if text := operand.Constant.Text; subject.Operation == Field && operand.Constant.Kind == value.String && function.IsNumberText(text) {
		p.quotedNumberWarning = fmt.Sprintf("'%s' is a string; if the field %.100q holds numbers, leave out the quotes", text, subject.Name)
	}
}

// ListFieldWarnings names the fields that are not in present, the set that the scanned events have, and those in it that an
// alias hides. If there are none and no event matched, it returns the other probable causes.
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
		}
		warnings = append(warnings, warning)
	}
	if hasMatches || warnings != nil || p.Cursor != nil { // With a cursor, an earlier page had matches.
		return warnings
	}
	for _, warning := range []string{p.quotedNumberWarning, p.substringWarning} {
		if warning != "" {
			warnings = append(warnings, warning)
		}
	}
	return warnings
}
