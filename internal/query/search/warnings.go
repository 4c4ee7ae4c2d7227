package search

import (
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/query/value"
)

const maxWarningCount = 8

// decoratedNumberPattern matches an amount with a currency sign or with separators, and perhaps a unit.
var decoratedNumberPattern = regexp.MustCompile(`^(?:[$€£]\d[\d,.]*|\d[\d.]*[,_][\d,_.]+) ?[\pL%]*$`)

// otherSyntaxes lists constructs of other query languages. They are searched for as text, since a pasted line may have them.
var otherSyntaxes = []struct {
	pattern *regexp.Regexp
	advice  string
}{
	{regexp.MustCompile(`\s\|[=~]?\s|\w\|\w`), "there are no pipelines; separate alternatives with OR, and use SQL to aggregate"},
	{regexp.MustCompile(`\{\s*[\w.]+\s*[=!]~?=?\s*""`), "write a label selector as name:value, without braces and commas"},
	{regexp.MustCompile(`(?:^|[\s:])/(?:\S*[*+|\[\\^$]\S*|\w+\.\w+)/(?:\s|$)|\w\.[*+]`), `write a regular expression as name=~"expression", or use * alone for any text`},
	{regexp.MustCompile(`[\w"](?:~\d*|\^\d+)(?:\s|$)`), "there is no fuzzy, proximity or boosted search; * stands for any text"},
	{regexp.MustCompile(`(?:^|[\s:])\w+\?+\w*(?:\s|$)|[:=]\dxx\b|%\pL+%`), "the only wildcard is *"},
	{regexp.MustCompile(`\w[:=]\[?[\w-]+,\s?[\w-]+[\],]?(?:\s|$)|\s(?i:in)\s*\(`), "write alternatives as name:(a OR b)"},
	{regexp.MustCompile(`\pL:\[?\d+\s?-\s?\d+\]?(?:\s|$)`), "write a range as name:[1 TO 9]"},
	{regexp.MustCompile(`\s(?:LIKE|ILIKE|BETWEEN|IS (?:NOT )?NULL)\b|^\s*(?i:select\s.*\sfrom\s)`), "SQL is not part of the search syntax"},
	{regexp.MustCompile(`\w:[!~][\w"]`), `write a negation as -name:value, and a regular expression as name=~"expression"`},
}

func (p *parser) addWarning(format string, arguments ...any) {
	if warning := "search: " + fmt.Sprintf(format, arguments...); len(p.Warnings) < maxWarningCount && !slices.Contains(p.Warnings, warning) {
		p.Warnings = append(p.Warnings, warning)
	}
}

// warnAboutOtherSyntaxes takes the source without the contents of its quoted phrases.
func (p *parser) warnAboutOtherSyntaxes(unquoted string) {
	const maxInspectedSize = 4 << 10
	for _, syntax := range otherSyntaxes {
		if text := syntax.pattern.FindString(unquoted[:min(len(unquoted), maxInspectedSize)]); text != "" {
			p.addWarning("%.40q is searched for as text: %s", strings.TrimSpace(text), syntax.advice)
		}
	}
}

// warnAboutKeywords adds a warning if the next word is one of keywords in another case.
func (p *parser) warnAboutKeywords(keywords ...string) {
	for _, keyword := range keywords {
		if start := p.index; p.acceptKeyword(keyword, true) {
			p.addWarning("%q is searched for as a word; the operator is %s", p.source[start:p.index], keyword)
			p.index = start
		}
	}
}

// warnAboutBound names the values that bound is not compared with. fieldUnit is a result of function.FindFieldUnit.
func (p *parser) warnAboutBound(bound, fieldUnit string) {
	quantity, isQuantity := function.ParseQuantityBound(bound)
	switch {
	case decoratedNumberPattern.MatchString(bound):
		p.addWarning("%.40q is compared as text; write an amount with only digits, a decimal point and a unit, as in 1500.5 or 1500.5ms", bound)
	case !isQuantity || quantity.ConvertToPlainNumber(fieldUnit).IsNumber():
	case quantity.Dimension != function.Nanoseconds && quantity.Dimension != function.Bytes && quantity.Dimension != "%":
		p.addWarning("%.40q is no duration or size, so it is compared only with values that end in %q", bound, quantity.Dimension)
	}
}

const maxSubstringTermCount, maxSubstringTermSize = 3, 100

// syntaxPattern matches the characters that need an escape inside of a word.
var syntaxPattern = regexp.MustCompile(`[:=!()<>]`)

// addSubstringTerm records the wildcard form of the term text. label is the name of its field and the separator, or empty.
func (p *parser) addSubstringTerm(label, text string, isQuoted bool) {
	words := strings.Fields(strings.ReplaceAll(text, "*", " "))
	if len(words) == 0 || strings.Contains(text, "*") && !isQuoted || len(p.substringTerms) == maxSubstringTermCount {
		return
	}
	// A wildcard between the words also matches other white space.
	if text = strings.Join(words, "*"); len(label)+len(text) > maxSubstringTermSize {
		label, text = "", "text"
	}
	if term := label + "*" + syntaxPattern.ReplaceAllString(text, `\$0`) + "*"; !slices.Contains(p.substringTerms, term) {
		p.substringTerms = append(p.substringTerms, term)
	}
}

// fieldNamePattern matches a word that is spelled as field names are, which a bare word does not match: $oid, user_id, exitCode.
var fieldNamePattern = regexp.MustCompile(`^(?:[$@_]|[a-z]+[_A-Z])\w+$`)

func (p *parser) formatNoMatchWarning() string {
	if len(p.substringTerms) == 0 {
		return ""
	}
	warning := "search: a term matches only whole words and names; to match a part of one, write " + strings.Join(p.substringTerms, " or ")
	if name := strings.TrimSpace(p.source); len(name) <= maxSubstringTermSize && fieldNamePattern.MatchString(name) {
		warning += "; to find a field, write " + name + ":*"
	}
	return warning
}

func isScalarOrNetwork(text string) bool {
	_, err := netip.ParsePrefix(text)
	_, isNumber := value.ReadNumber(text)
	return err == nil || isNumber || strings.EqualFold(text, "true") || strings.EqualFold(text, "false")
}
