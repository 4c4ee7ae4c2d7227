package function

import (
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/zorvane/zorvane/internal/query/value"
)

var (
	// classStartPattern matches the start of a bracket expression, in which a first ] is an ordinary character.
	classStartPattern = regexp.MustCompile(`^\[\^?\]?`)
	// namedClassPattern matches a class such as [:alpha:], whose ] does not end the bracket expression around it.
	namedClassPattern = regexp.MustCompile(`^\[:[a-z]{1,6}:\]`)
)

// convertSimilarPattern returns the regular expression for a pattern of PostgreSQL's SIMILAR TO and an optional escape character.
func convertSimilarPattern(_ *Meter, a []value.Value) value.Value {
	var expression strings.Builder
	escape, isEscaped, isInClass := getOptional(a, 1, value.Value{}).Text, false, false
	for rest := a[0].Text; rest != ""; {
		_, size := utf8.DecodeRuneInString(rest)
		switch text := rest[:size]; {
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
		case text == "[":
			prefixPattern := classStartPattern
			if isInClass {
				prefixPattern = namedClassPattern
			}
			size, isInClass = max(size, len(prefixPattern.FindString(rest))), true
			expression.WriteString(rest[:size])
		default:
			expression.WriteString(text)
			isInClass = isInClass && text != "]"
		}
		rest = rest[size:]
	}
	return value.NewString(expression.String())
}
