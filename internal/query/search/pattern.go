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

// valuePrefix precedes the name of a field in the term for one of the values that a request for exact patterns counts. Unlike
// FIELD:=text, it reads neither the lines nor the elements of an array.
const valuePrefix = "_value."

// leadingTermsPattern matches the field terms that may precede a pasted pattern.
var leadingTermsPattern = regexp.MustCompile(`^(?:-?[\w.@-]+:[<>=]{0,2}` + filterWordPattern + `\s+)+`)

// parsePatternValue parses the value of a term whose name starts with patternName or valuePrefix, or a phrase with a wildcard after the
// name of a field and a colon. Otherwise it consumes nothing and returns nil.
func (p *parser) parsePatternValue(name string) *sql.Node {
	if field, isValue := strings.CutPrefix(name, valuePrefix); isValue && p.acceptPrefix("=") {
		text, _ := p.readText()
		return p.newSearchCall("=", p.newSearchCall("cast", p.newNode(sql.Field, field), "varchar"), text)
	}
	fields := convention.MessageFields
	if field, hasField := strings.CutPrefix(name, patternName+"."); hasField {
		fields = []string{field}
	} else if name != patternName {
		if p.source[p.index-1] != ':' || !strings.HasPrefix(p.getRest(), `"`) || !pattern.HasWildcard(quotedPattern.FindString(p.getRest())) {
			return nil
		}
		text, _ := p.readText()
		return p.newCall("or", p.matchPattern([]string{name}, text), p.matchFieldValue(name, text, true, ""))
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

// parsePastedPattern translates a source that has a wildcard of patterns. If each is inside quotes or a term that names a pattern,
// the source may also be ordinary terms, as `pod:a "user <*> left"` is and `cannot open "<*>"` is not, so it matches in both ways.
func (p *parser) parsePastedPattern(wholeSource string, filterFields []string) Query {
	query := Query{Predicate: p.matchPastedPattern(), Fields: filterFields}
	if !pattern.HasWildcard(quotedPattern.ReplaceAllString(p.removePatternTerms(p.source), "")) {
		if terms, err := parse(wholeSource, p.baseOffset, p.version, false); err == nil {
			query.Predicate = p.newCall("or", query.Predicate, terms.Predicate)
			if p.removePatternTerms(p.source) != p.source {
				query.Fields, query.Warnings = terms.Fields, terms.Warnings
			}
		}
	}
	query.Predicate = p.newCall("is true", query.Predicate)
	return query
}

// patternTermPattern matches a term that names a pattern, with its value.
var patternTermPattern = regexp.MustCompile(`(?:^|[\s(])[-!+]?` + patternName + `(?:\.[^\s:]+)?:=?(?:"(?:[^"\\]|\\.)*"|\S+)`)

// removePatternTerms returns source without the terms that name a pattern.
func (p *parser) removePatternTerms(source string) string {
	if p.version < Version2 {
		return source
	}
	return patternTermPattern.ReplaceAllString(source, " ")
}

// mayBePastedPattern reports whether the source has a wildcard of patterns. One in a term that names a pattern counts only beside
// plain words, as in `invalid _pattern:<*> given`.
func (p *parser) mayBePastedPattern() bool {
	if p.version < Version2 {
		return pattern.HasWildcard(p.source) && !strings.Contains(p.source, patternName+":") && !strings.Contains(p.source, patternName+".")
	}
	return pattern.HasWildcard(p.removePatternTerms(p.source)) || p.longestWordRun > 0 && pattern.HasWildcard(p.source)
}

// matchPastedPattern returns the term for a source that is a pattern, alone or after field terms.
func (p *parser) matchPastedPattern() *sql.Node {
	term := p.matchPatternPhrase(p.pastedText)
	if prefix := leadingTermsPattern.FindString(p.pastedText); prefix != "" && !pattern.HasWildcard(prefix) {
		if query, err := Parse(prefix, p.baseOffset, p.version); err == nil {
			term = p.newCall("or", term, p.newCall("and", query.Predicate, p.matchPatternPhrase(p.pastedText[len(prefix):])))
		}
	}
	return p.applyFilters(term)
}
