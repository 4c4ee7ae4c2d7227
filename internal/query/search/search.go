// Package search translates the search-box syntax into a SQL predicate.
//
// People paste text that only looks like this syntax, such as a URL or an error line. So a term that could be either
// matches in both ways.
package search

import (
	"regexp"
	"strings"
	"unicode"

	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/query/pattern"
	"github.com/zorvane/zorvane/internal/query/sql"
)

// These bound the work of a compilation, which cannot yield. Each term may repeat the whole source as a phrase.
const maxSourceSize, maxAllowedTextSize = 64 << 10, 2 << 10

// Query is a translated search.
type Query struct {
	// Predicate is never NULL. A Star node in it stands for any field.
	Predicate *sql.Node
	// Fields lists the names that the terms use as fields. The predicate reads others too.
	Fields []string
	// Warnings describes the parts that may not mean what their author expects.
	Warnings []string
	// NoMatchWarning, unless empty, says how to search for substrings if no event matches.
	NoMatchWarning string
}

// parser reports a mistake by panicking with an *sql.Error, which Parse recovers.
type parser struct {
	Query
	version Version
	source  string
	index   int
	// baseOffset is the offset of source in the enclosing statement.
	baseOffset        int
	depth, groupDepth int
	// longestWordRun is the largest number of adjacent plain words in source.
	longestWordRun int
	// pastedText is source as a phrase.
	pastedText string
	// filters are the exact terms that follow source, and belong to its last alternative.
	filters []*sql.Node
	// isNegated is set inside the operand of a negation.
	isNegated bool
	// substringTerms has the wildcard form of each term that matches whole tokens and is not negated.
	substringTerms []string
}

// Parse translates source, which starts at baseOffset of a statement. Every error is an *sql.Error.
func Parse(source string, baseOffset int, version Version) (Query, error) {
	return parse(source, baseOffset, version, true)
}

func parse(wholeSource string, baseOffset int, version Version, allowsPastedPattern bool) (query Query, err error) {
	defer sql.RecoverError(&err)
	if len(wholeSource) > maxSourceSize {
		return query, sql.Errorf(baseOffset, "the search text has %d bytes, above the limit of %d", len(wholeSource), maxSourceSize)
	}
	source, filterSource := splitTrailingFilters(wholeSource)
	unquoted := quotedPattern.ReplaceAllString(source, `""`)
	p := parser{version: version, source: source, baseOffset: baseOffset, longestWordRun: measureLongestWordRun(unquoted), pastedText: strings.TrimSpace(source)}
	filterFields := p.parseFilters(filterSource)
	if p.skipSpace(); p.index == len(source) {
		return Query{Predicate: p.newNode(sql.Boolean, "true")}, nil
	}
	if allowsPastedPattern && p.mayBePastedPattern() {
		return p.parsePastedPattern(wholeSource, filterFields), nil
	}
	p.warnAboutOtherSyntaxes(unquoted)
	predicate := p.parseOr("")
	if match := nestedQuotesPattern.FindStringSubmatch(p.pastedText); match != nil && len(match[1]) <= maxAllowedTextSize {
		predicate = p.newCall("or", predicate, p.applyFilters(p.matchPhrase(match[1])))
	}
	if members := p.matchPastedJSON(source); members != nil {
		predicate = p.newCall("or", predicate, p.applyFilters(members))
	}
	p.Fields = append(p.Fields, filterFields...)
	if negativeNumberPattern.MatchString(source) {
		p.addWarning("a leading - excludes the term; to find the negative number, write %.40q", strings.TrimSpace(source))
	}
	p.Predicate, p.NoMatchWarning = p.newCall("is true", predicate), p.formatNoMatchWarning()
	return p.Query, nil
}

var (
	quotedPattern = regexp.MustCompile(`"(?:[^"\\]|\\.)*"`)
	// nestedQuotesPattern is a line that was pasted between quotes, and has quotes of its own.
	nestedQuotesPattern = regexp.MustCompile(`^\s*"([^"\\]*"[^\s:=].*)"\s*$`)
	// negationPattern excludes a lone dash, an option such as --force, -> and !=.
	negationPattern       = regexp.MustCompile(`^[-!][^-\s>=!)]`)
	negativeNumberPattern = regexp.MustCompile(`^\s*-\d+(\.\d+)?\s*$`)
	requiredPattern       = regexp.MustCompile(`^\+[\pL"(]`)
	minusDigitPattern     = regexp.MustCompile(`^-\.?\d`)
	// signedNumberPattern is a negative number, quantity, range or UTC offset, such as -5, -5ms, -9..-1 or -05:00.
	signedNumberPattern = regexp.MustCompile(`^-(?:\d+\.?\d*|\.\d+)(?i:e[-+]?\d{1,3}|\.\.-?[\d.]+|:\d\d|[nuµm]?s|sec|min|[mhdkb%]|[kmgt]i?b|dbm?|°[cf])?(?:[\s),]|$)`)
	// negatedAddressPattern is a minus before an IPv4 address or a version. No number has two decimal points.
	negatedAddressPattern = regexp.MustCompile(`^-\d+\.\d+\.[\d*]`)
	// negatedTermPattern is a not, in any case, that precedes a group, a phrase or a field.
	negatedTermPattern = regexp.MustCompile(`^(?i:not)(?:\s*["(]|\s+[^\s:=<>]{1,100}[:=<>]\S)`)
)

func measureLongestWordRun(source string) (longest int) {
	length := 0
	for word := range strings.FieldsSeq(strings.ToLower(source)) {
		if length++; word == "and" || word == "or" || word == "not" || word[0] == '-' || strings.ContainsAny(strings.TrimSuffix(word, ":"), `:=<>"`) {
			length = 0
		}
		longest = max(longest, length)
	}
	return longest
}

func (p *parser) newError(message string) *sql.Error {
	return sql.Errorf(p.baseOffset+p.index, "search syntax: %s", message)
}

func (p *parser) newNode(kind sql.NodeKind, text string) *sql.Node {
	return &sql.Node{Kind: kind, Text: text, Offset: p.baseOffset + p.index}
}

func (p *parser) newCall(name string, arguments ...*sql.Node) *sql.Node {
	return sql.NewCall(p.baseOffset+p.index, name, arguments...)
}

// markVersion returns the spelling of an operator, or of the name of an attribute, that selects its meaning in p.version.
func (p *parser) markVersion(name string) string {
	if p.version < Version2 {
		return name
	}
	return name + function.Version2Suffix
}

// newTermCall returns a call of a function that takes the operator of a term.
func (p *parser) newTermCall(name string, subject *sql.Node, operator string, texts ...string) *sql.Node {
	return p.newSearchCall(name, subject, append([]string{p.markVersion(operator)}, texts...)...)
}

// newSearchCall returns a call of one of the search functions of package function.
func (p *parser) newSearchCall(name string, subject *sql.Node, texts ...string) *sql.Node {
	arguments := []*sql.Node{subject}
	for _, text := range texts {
		arguments = append(arguments, p.newNode(sql.String, text))
	}
	return p.newCall(name, arguments...)
}

func (p *parser) joinTerms(operator string, operands []*sql.Node) *sql.Node {
	if len(operands) == 1 {
		return operands[0]
	}
	return p.newCall(operator, operands...)
}

func (p *parser) negateTerm(term *sql.Node) *sql.Node {
	return p.newCall("not", p.newCall("is true", term))
}

func (p *parser) getRest() string { return p.source[p.index:] }

func (p *parser) skipSpace() {
	p.index = len(p.source) - len(strings.TrimLeftFunc(p.getRest(), func(character rune) bool {
		return unicode.IsSpace(character) || unicode.Is(unicode.Cf, character)
	}))
}

func (p *parser) acceptPrefix(prefix string) bool {
	found := strings.HasPrefix(p.getRest(), prefix)
	if found {
		p.index += len(prefix)
	}
	return found
}

// acceptKeyword consumes keyword if it is a whole word. With ignoresCase it does so in any case, unless it is the last word.
func (p *parser) acceptKeyword(keyword string, ignoresCase bool) bool {
	rest := p.getRest()
	if len(rest) < len(keyword) || len(rest) > len(keyword) && !strings.ContainsRune(" \t\r\n(\"", rune(rest[len(keyword)])) {
		return false
	}
	word := rest[:len(keyword)]
	return (word == keyword || ignoresCase && strings.EqualFold(word, keyword) && strings.TrimLeft(rest[len(word):], " \t\r\n)") != "") && p.acceptPrefix(word)
}

func (p *parser) isAtGroupEnd() bool {
	return p.index == len(p.source) || p.groupDepth > 0 && p.source[p.index] == ')'
}

// parseOr parses terms up to the end or a closing parenthesis. They are values of field, unless that is empty.
func (p *parser) parseOr(field string) *sql.Node {
	// In a sentence, as in "no such file or directory", a connective in lower case is a word.
	isSentence := p.longestWordRun > 1 && field == ""
	var alternatives []*sql.Node
	p.skipSpace()
	hasSignedNumber := p.isAtSignedNumber(field)
	terms := []*sql.Node{p.parseUnary(field, false)}
	for p.skipSpace(); !p.isAtGroupEnd(); p.skipSpace() {
		start := p.index
		switch {
		case p.acceptKeyword("OR", !isSentence) || p.acceptKeyword("||", false):
			alternatives, terms = append(alternatives, p.joinTerms("and", terms)), nil
		case p.acceptKeyword("AND", !isSentence) || p.acceptKeyword("&&", false):
		default:
			p.warnAboutKeywords("OR", "AND")
		}
		followsConnective := p.index > start
		if p.skipSpace(); terms == nil {
			hasSignedNumber = p.isAtSignedNumber(field)
		} else if hasSignedNumber || p.isAtSignedNumber(field) {
			panic(p.newError(`beside another value of the field, - before a number is ambiguous; write NOT 5 to exclude 5, or "-5" to match -5`))
		}
		terms = append(terms, p.parseUnary(field, followsConnective))
	}
	if p.depth == 0 {
		terms = append(terms, p.filters...)
	}
	return p.joinTerms("or", append(alternatives, p.joinTerms("and", terms)))
}

func mayStartWithSign(text string) bool {
	return minusDigitPattern.MatchString(text) && !negatedAddressPattern.MatchString(text)
}

// isAtSignedNumber reports whether the next term is a value of field whose leading minus is a sign.
// It refuses a value in which the minus may be either a sign or a negation.
func (p *parser) isAtSignedNumber(field string) bool {
	rest := p.getRest()
	if field == "" || !mayStartWithSign(rest) {
		return false
	}
	if !signedNumberPattern.MatchString(rest) {
		panic(p.newError(`- before a value that starts with a digit is ambiguous; write NOT 4bf9 to exclude 4bf9, or \-4bf9 to match -4bf9, or put a pasted line in quotes`))
	}
	return true
}

func (p *parser) parseUnary(field string, followsConnective bool) *sql.Node {
	if p.depth++; p.depth > sql.MaxDepth/4 {
		panic(p.newError("the terms are nested too deeply"))
	}
	defer func() { p.depth-- }()
	p.skipSpace()
	switch start, rest := p.index, p.getRest(); {
	case p.acceptKeyword("NOT", followsConnective || field != "" && p.groupDepth > 0 || negatedTermPattern.MatchString(rest)),
		negationPattern.MatchString(rest) && !p.isAtSignedNumber(field) && p.acceptPrefix(rest[:1]):
		fieldCount, substringTerms, wasNegated := len(p.Fields), p.substringTerms, p.isNegated
		p.isNegated = true
		negation := p.negateTerm(p.parseUnary(field, false))
		p.substringTerms, p.isNegated = substringTerms, wasNegated
		if field == "" && (len(p.Fields) == fieldCount || p.longestWordRun >= minPastedWordRun) && len(p.pastedText) > p.index-start {
			return p.allowText(negation, p.pastedText) // As in "exit code -1" and "404 NOT FOUND".
		}
		return negation
	case !strings.HasPrefix(rest, "()") && p.acceptPrefix("("):
		p.groupDepth++
		group := p.parseOr(field)
		if p.groupDepth--; !p.acceptPrefix(")") {
			if field != "" || p.longestWordRun < minPastedWordRun {
				panic(p.newError("expected )"))
			}
			p.addWarning("a parenthesis is not closed, so its group ends with the search") // As in a part of a pasted line.
		}
		return group
	case field != "":
		return p.parseFieldValue(field, field+":", "")
	case requiredPattern.MatchString(rest) && p.acceptPrefix("+"):
		return p.parseUnary("", false)
	}
	p.warnAboutKeywords("NOT")
	if term := p.parsePastedObject(); term != nil {
		return term
	}
	if term := p.parseFieldTerm(); term != nil {
		return term
	}
	start := p.index
	text, isQuoted := p.readText()
	if text == "*" && !isQuoted {
		return p.newNode(sql.Boolean, "true")
	}
	if isQuoted && pattern.HasWildcard(text) {
		return p.matchPatternPhrase(text)
	}
	p.addSubstringTerm("", text, isQuoted)
	term := p.matchSpellings(text, isQuoted, func(spelling string) *sql.Node {
		operator, operand := chooseWordsOperator(spelling, isQuoted)
		return p.newTermCall(function.SearchValue, p.newNode(sql.Star, ""), operator, operand)
	})
	if written := p.source[start:p.index]; !isQuoted && written != text {
		return p.allowText(term, written) // The backslashes may be part of a pasted path or pattern.
	}
	return term
}

// chooseWordsOperator returns the term that matches whole tokens or, for a word with a wildcard, any part of a value.
func chooseWordsOperator(text string, isQuoted bool) (operator, operand string) {
	if strings.Contains(text, "*") && !isQuoted {
		return function.TermWordsPattern, "*" + text + "*"
	}
	return function.TermWords, text
}

// allowText extends term to the events that have the phrase text in any field.
func (p *parser) allowText(term *sql.Node, text string) *sql.Node {
	if len(text) > maxAllowedTextSize {
		return term
	}
	return p.newCall("or", term, p.matchPhrase(text))
}

func (p *parser) matchPhrase(text string) *sql.Node {
	return p.newTermCall(function.SearchValue, p.newNode(sql.Star, ""), function.TermWords, text)
}

// otherQuotesPattern is a phrase in backticks or in single or typographic quotes. Without the closing one, the first is an apostrophe.
var otherQuotesPattern = regexp.MustCompile(`^(?:'([^']+)'|‘([^‘’]+)’|[“”„]([^“”]+)[“”]|[«»]\pZ*([^«»]+?)\pZ*[«»]|「([^」]+)」|\x60([^\x60]+)\x60)`)

// readText reads a quoted phrase, or a word that ends at a space or at the end of the group.
func (p *parser) readText() (text string, isQuoted bool) {
	if match := otherQuotesPattern.FindStringSubmatch(p.getRest()); match != nil && p.acceptPrefix(match[0]) {
		return strings.Join(match[1:], ""), true
	}
	start := p.index
	if !p.acceptPrefix(`"`) {
		return p.readWord(), false
	}
	var phrase []byte
	for ; p.index < len(p.source); p.index++ {
		if p.acceptPrefix(`"`) {
			return string(phrase), true
		}
		if rest := p.getRest(); strings.HasPrefix(rest, `\"`) && strings.Contains(rest[2:], `"`) || strings.HasPrefix(rest, `\\`) {
			p.index++
		}
		phrase = append(phrase, p.source[p.index])
	}
	p.index = start
	panic(p.newError("unterminated phrase"))
}

// escapePattern matches a character that is escaped as in Lucene's syntax.
var escapePattern = regexp.MustCompile(`\\([-+:=!(){}\[\]^~&|<> ])`)

func (p *parser) readWord() string {
	word, openCount, isEscaped := p.getRest(), 0, false
	length := strings.IndexFunc(word, func(character rune) bool {
		if isEscaped || character == '\\' {
			isEscaped = !isEscaped
			return false
		}
		switch character {
		case '(':
			openCount++
		case ')':
			openCount--
		}
		return unicode.IsSpace(character) || openCount < 0 && p.groupDepth > 0
	})
	if length >= 0 {
		word = word[:length]
	}
	if word == "" {
		panic(p.newError("expected a word or a quoted phrase"))
	}
	p.index += len(word)
	return escapePattern.ReplaceAllString(word, "$1")
}
