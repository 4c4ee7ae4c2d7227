package search

import (
	"regexp"
	"strings"

	"github.com/zorvane/zorvane/internal/query/sql"
)

// typographyReplacer reverses the substitutions of keyboards and editors, and removes the invisible characters that a page adds to
// copied text.
var typographyReplacer = strings.NewReplacer(
	"‘", "'", "’", "'", "“", `"`, "”", `"`, "\u2010", "-", "\u2011", "-", "–", "-", "−", "-", "—", "--", "…", "...",
	"\u200b", "", "\u200e", "", "\u200f", "", "\u202a", "", "\u202b", "", "\u202c", "", "\u202d", "", "\u2060", "",
	"\u2066", "", "\u2067", "", "\u2068", "", "\u2069", "", "\ufeff", "",
)

// wordRewrites remove what prose and displays add to a value. They apply in order, and not within quotes.
var wordRewrites = []struct {
	pattern     *regexp.Regexp
	replacement string
}{
	{regexp.MustCompile(`([\pL\d])\.\.\.([\pL\d]|$)`), "$1*$2"}, // truncation
	{regexp.MustCompile(`([\pL\d])[.,;?!。，、]$`), "$1"},          // the punctuation of a sentence
	{regexp.MustCompile(`^[#$€£](\d[\d,.]{2,})$`), "$1"},        // an order number or an amount
}

var (
	groupedNumberPattern = regexp.MustCompile(`^[1-9]\d{0,2}(,\d{3})+(\.\d+)?$`)
	// decimalCommaPattern is an amount as a table with semicolons shows it. Ingest stores that as a number.
	decimalCommaPattern = regexp.MustCompile(`^-?(\d+|[1-9]\d{0,2}(\.\d{3})+),\d{1,2}$`)
)

// derivePlainSpelling returns text as a program would have logged it.
func derivePlainSpelling(text string, isQuoted bool) string {
	text = typographyReplacer.Replace(text)
	if isQuoted {
		return text
	}
	for _, rewrite := range wordRewrites {
		text = rewrite.pattern.ReplaceAllString(text, rewrite.replacement)
	}
	if groupedNumberPattern.MatchString(text) {
		return strings.ReplaceAll(text, ",", "")
	} else if decimalCommaPattern.MatchString(text) {
		return strings.Replace(strings.ReplaceAll(text, ".", ""), ",", ".", 1)
	}
	return text
}

// matchSpellings returns a term for text as it was typed or in its plain spelling.
func (p *parser) matchSpellings(text string, isQuoted bool, newTerm func(spelling string) *sql.Node) *sql.Node {
	if plain := derivePlainSpelling(text, isQuoted); plain != text && plain != "" {
		return p.newCall("or", newTerm(text), newTerm(plain))
	}
	return newTerm(text)
}
