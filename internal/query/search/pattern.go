package search

import (
	"regexp"
	"strings"

	"github.com/zorvane/zorvane/internal/query/convention"
	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/query/pattern"
	"github.com/zorvane/zorvane/internal/query/sql"
)

// patternName is the name of the term for a pattern of the event's message. The term for that of a field is patternName.FIELD.
const patternName = "_pattern"

// leadingTermsPattern matches the field terms that may precede a pasted pattern.
var leadingTermsPattern = regexp.MustCompile(`^(?:-?[\w.@-]+:[<>=]{0,2}` + filterWordPattern + `\s+)+`)

// parsePatternValue parses the value of a term with the name patternName or patternName.FIELD. For another name it returns nil.
func (p *parser) parsePatternValue(name string) *sql.Node {
	fields := convention.MessageFields
	if field, hasField := strings.CutPrefix(name, patternName+"."); hasField {
		fields = []string{field}
	} else if name != patternName {
		return nil
	}
	p.acceptPrefix("=")
	text, _ := p.readText()
	return p.matchPattern(fields, text)
}

func (p *parser) matchPattern(fields []string, text string) *sql.Node {
	return p.newSearchCall(function.MatchLogPattern, p.newCall("coalesce", p.newFieldNodes(fields)...), text)
}

// matchPatternPhrase returns the term for text with a wildcard of patterns, which a line may also have literally.
func (p *parser) matchPatternPhrase(text string) *sql.Node {
	return p.allowText(p.matchPattern(convention.MessageFields, text), text)
}

// quotedTermPattern matches a phrase that starts the source or follows only field terms, and the value of a pattern term.
var quotedTermPattern = regexp.MustCompile(`^\s*(?:-?[\w.@-]+:[<>=]{0,2}` + filterWordPattern + `\s+)*` + quotedPattern.String() + `|(?:[-(]|\b(?:AND|OR|NOT)\s+|` +
	patternName + `\S*?:=?)` + quotedPattern.String())

// isPastedPattern reports whether source has a wildcard of patterns, other than in a phrase that is a term of its own. A pattern may have
// quotes, as in: cannot open "<*>".
func isPastedPattern(source string) bool {
	return pattern.HasWildcard(source) && pattern.HasWildcard(quotedTermPattern.ReplaceAllString(source, ""))
}

// matchPastedPattern returns the term for a source that is a pattern, alone or after field terms.
func (p *parser) matchPastedPattern() *sql.Node {
	term := p.matchPatternPhrase(p.pastedText)
	if prefix := leadingTermsPattern.FindString(p.pastedText); prefix != "" && !pattern.HasWildcard(prefix) {
		if query, err := Parse(prefix, p.baseOffset); err == nil {
			term = p.newCall("or", term, p.newCall("and", query.Predicate, p.matchPatternPhrase(p.pastedText[len(prefix):])))
		}
	}
	return p.applyFilters(term)
}
