package rules

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

// pathSyntaxPattern matches the wildcards, subscripts and roots of the path languages of other tools. It allows a name such as user[password].
var pathSyntaxPattern = regexp.MustCompile(`[*|]|\[(?:\d*\]|["'?])|^\$?\.|\.\.|^\s|[.\s]$`)

// checkField refuses a field that is written as a pattern or a path expression, since it would redact nothing.
func checkField(field string) error {
	if len(field) > batch.MaxNameBytes {
		return fmt.Errorf("field has %d bytes: a name has at most %d", len(field), batch.MaxNameBytes)
	} else if syntax := pathSyntaxPattern.FindString(field); syntax != "" {
		return fmt.Errorf("field is %.80q, but %q has no meaning in it: write one dotted name, such as users.password, which also selects that member of each object in the array users", field, syntax)
	}
	return nil
}

// selectByName returns the function that redacts what the rule's field selects in a column with name and kind, or nil if that is nothing.
func (r *redaction) selectByName(name string, kind batch.Kind) func(string) string {
	if r.Field == "" || isWithinField(name, r.Field) {
		if kind == batch.KindArray {
			return r.redactArray
		}
		return r.redactText
	} else if memberPath, isNested := cutParentName(r.Field, name); isNested && kind == batch.KindArray {
		return func(text string) string { return r.redactMembers(text, memberPath) }
	}
	return nil
}

// scopeFields are the standard fields of OTLP that have the form of a renamed attribute.
var scopeFields = []string{"scope.name", "scope.version"}

// selectValues is selectByName for column, which may also hold attributes that the decoder has renamed. isSelected tests the rows.
func (r *redaction) selectValues(column *batch.Column) (redact func(string) string, isSelected func(row uint32) bool) {
	if redact = r.selectByName(column.Name, column.Kind); redact != nil || len(r.input.RenamePrefixes) == 0 {
		return redact, r.isRowSelected
	}
	sentName := column.Name
	if index := slices.IndexFunc(r.input.RenamePrefixes, func(prefix string) bool { return strings.HasPrefix(column.Name, prefix) }); index >= 0 {
		sentName = column.Name[len(r.input.RenamePrefixes[index]):]
	}
	switch {
	case column.Kind == batch.KindString && sentName == protocol.OverflowName:
		return func(text string) string {
			if r.meter.Charge(len(text)); !gjson.Valid(text) {
				return text
			}
			return r.redactMembers(text, r.Field)
		}, r.isRowSelected
	case column.Kind == batch.KindString && slices.Contains(scopeFields, column.Name):
		return nil, nil
	}
	// A decoder adds a prefix only in an event that has the name without it.
	return r.selectByName(sentName, column.Kind), func(row uint32) bool { return r.isRowSelected(row) && r.getSentRows().hasValue(sentName, row) }
}

// cutParentName returns the part of name after parent and a dot.
func cutParentName(name, parent string) (rest string, isNested bool) {
	if rest, isNested = strings.CutPrefix(name, parent); !isNested {
		return "", false
	}
	return strings.CutPrefix(rest, ".")
}

// isWithinField reports whether name is field, or is nested in it.
func isWithinField(name, field string) bool {
	_, isNested := cutParentName(name, field)
	return isNested || name == field
}
