package search

import (
	"regexp"
	"slices"
	"strings"

	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/query/sql"
)

const (
	// maxPhrasePairCount bounds the pairs that each compile the whole source. Above it, each matches its own text.
	maxPhrasePairCount = 32
	// maxPastedOrCount is the largest number of the word "or" in the start of a long pasted line.
	maxPastedOrCount = 4
)

const filterWordPattern = `(?:[\pL\pN_/@][\pL\pN_./@+-]*|"(?:[^"\\]|\\.)*")`

var (
	// trailingFiltersPattern matches the terms that the web UI appends for clicked values.
	trailingFiltersPattern = regexp.MustCompile(`(?:\s+-?` + filterWordPattern + `:=` + filterWordPattern + `)+\s*$`)
	// incompleteSourcePattern matches a source that is empty, or whose end applies to the next term.
	incompleteSourcePattern = regexp.MustCompile(`(?:^|(?i:\b(?:and|or|not))|&&|\|\|)[\s\v\x85\pZ\p{Cf}]*$`)
	// pastedGroupPattern matches text in parentheses that has no wildcard, phrase or further group.
	pastedGroupPattern = regexp.MustCompile(`^\([^()*"]{1,200}\)`)
	// finalValuePattern has a group for the unquoted value of a pair that ends the source.
	finalValuePattern = regexp.MustCompile(`=([\w./-]{1,200})$`)
)

// splitTrailingFilters separates the exact terms at the end of source, so that they do not change how the text before them is read.
func splitTrailingFilters(source string) (text, filters string) {
	if !strings.Contains(source, ":=") {
		return source, ""
	}
	match := trailingFiltersPattern.FindStringIndex(source)
	if match == nil || incompleteSourcePattern.MatchString(source[:match[0]]) {
		return source, ""
	}
	return source[:match[0]], source[match[0]:]
}

// parseFilters sets p.filters from source, which follows p.source, and returns the names of their fields.
func (p *parser) parseFilters(source string) []string {
	filterParser := parser{version: p.version, source: source, baseOffset: p.baseOffset + len(p.source)}
	for filterParser.skipSpace(); !filterParser.isAtGroupEnd(); filterParser.skipSpace() {
		p.filters = append(p.filters, filterParser.parseUnary("", false))
	}
	// Text with the word "or" is put into parentheses before it is filtered.
	if source != "" && strings.HasPrefix(p.pastedText, "(") && strings.HasSuffix(p.pastedText, ")") {
		p.pastedText = p.pastedText[1 : len(p.pastedText)-1]
	}
	return filterParser.Fields
}

// isAmbiguousGroup reports whether group, which has no operator, has a minus that may be a sign or a negation, as in (-0x7780) or (4, -2).
func isAmbiguousGroup(group string) bool {
	words := strings.Fields(strings.Trim(group, "()"))
	isOperator := func(word string) bool { return slices.Contains([]string{"OR", "or", "AND", "NOT", "||", "&&"}, word) }
	return !slices.ContainsFunc(words, isOperator) && slices.ContainsFunc(words, func(word string) bool {
		return mayStartWithSign(word) && (len(words) > 1 || !signedNumberPattern.MatchString(word))
	})
}

// allowPastedLine extends term, whose text is pair, to the events that have the whole source as a phrase.
func (p *parser) allowPastedLine(term *sql.Node, pair string) *sql.Node {
	if len(p.pastedText) > maxAllowedTextSize || strings.Count(p.pastedText, "=") > maxPhrasePairCount {
		if start := strings.ToLower(p.pastedText[:min(len(p.pastedText), maxAllowedTextSize)]); strings.Count(start, " or ")+strings.Count(start, " || ") > maxPastedOrCount {
			return term // A generated list of alternatives is no line.
		}
		return p.allowText(term, pair)
	}
	line := p.matchPhrase(p.pastedText)
	if match := finalValuePattern.FindStringSubmatch(p.pastedText); match != nil && p.longestWordRun < minPastedWordRun {
		// The phrase level=info app=cart is also in level=info app=cart-api. Colour codes may precede the value.
		pattern := `(?i)=(?:\x1b\[[\d;]*m)*` + regexp.QuoteMeta(match[1]) + `[-./]*(?:$|[^\w./-])`
		line = p.newCall("and", line, p.newTermCall(function.SearchValue, p.newNode(sql.Star, ""), function.TermRegexp, pattern))
	}
	return p.newCall("or", term, line)
}

func (p *parser) applyFilters(term *sql.Node) *sql.Node {
	return p.joinTerms("and", append([]*sql.Node{term}, p.filters...))
}
