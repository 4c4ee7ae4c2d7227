package function

import (
	"regexp"
	"strings"

	"github.com/zorvane/zorvane/internal/query/value"
)

// convertSimilarPattern returns the regular expression for a pattern of PostgreSQL's SIMILAR TO and an optional escape character.
func convertSimilarPattern(_ *Meter, a []value.Value) value.Value {
	var expression strings.Builder
	escape, isEscaped, isInClass := getOptional(a, 1, value.Value{}).Text, false, false
	for _, character := range a[0].Text {
		switch text := string(character); {
		case isEscaped:
			// An escaped letter is a class such as \d.
			expression.WriteString(`\` + text)
			isEscaped = false
		case text == escape:
			isEscaped = true
		case text == `\` || !isInClass && strings.ContainsAny(text, ".^$"):
			expression.WriteString(regexp.QuoteMeta(text))
		case text == "%" && !isInClass:
			expression.WriteString(".*")
		case text == "_" && !isInClass:
			expression.WriteString(".")
		default:
			expression.WriteString(text)
			isInClass = text == "[" || isInClass && text != "]"
		}
	}
	return value.NewString(expression.String())
}
