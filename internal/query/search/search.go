// Package search translates the search-box syntax into a SQL predicate.
package search

import (
	"regexp"
	"strings"
	"unicode"

	"github.com/zorvane/zorvane/internal/query/sql"
)

// textField is the field whose values are searched for words. Other fields are compared whole.
const textField = "message"

var (
	numberPattern = regexp.MustCompile(`^-?\d+(\.\d+)?([eE][-+]?\d{1,2})?$`)
	likeEscaper   = strings.NewReplacer(`\`, `\\`, `%`, `\%`, `_`, `\_`, `*`, `%`)
)

// parser reports a mistake by panicking with an *sql.Error, which Parse recovers.
type parser struct {
	source string
	index  int
	// baseOffset is the offset of source in the enclosing statement.
	baseOffset int
	depth      int
}

// Parse returns the predicate for source, which starts at baseOffset of a
// statement. The predicate is never NULL. Its terms without a field name take a
// Star node, which stands for any string field. Every error is an *sql.Error.
func Parse(source string, baseOffset int) (predicate *sql.Node, err error) {
	defer sql.RecoverError(&err)
	p := parser{source: source, baseOffset: baseOffset}
	if p.skipSpace(); p.index == len(source) {
		return p.newNode(sql.Boolean, "true"), nil
	}
	predicate = p.parseOr(p.newNode(sql.Star, ""))
	if p.index < len(source) {
		panic(p.newError("unmatched )"))
	}
	return p.newCall("is true", predicate), nil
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

func (p *parser) skipSpace() {
	p.index = len(p.source) - len(strings.TrimLeftFunc(p.source[p.index:], unicode.IsSpace))
}

func (p *parser) accept(prefix string) bool {
	found := strings.HasPrefix(p.source[p.index:], prefix)
	if found {
		p.index += len(prefix)
	}
	return found
}

// acceptKeyword consumes keyword if it is a whole word.
func (p *parser) acceptKeyword(keyword string) bool {
	rest, found := strings.CutPrefix(p.source[p.index:], keyword)
	return found && (rest == "" || strings.ContainsRune(" \t\r\n(\"", rune(rest[0]))) && p.accept(keyword)
}

// parseOr parses terms up to the end or a closing parenthesis. Terms without a field name apply to field.
func (p *parser) parseOr(field *sql.Node) *sql.Node {
	var alternatives []*sql.Node
	terms := []*sql.Node{p.parseUnary(field)}
	for p.skipSpace(); p.index < len(p.source) && p.source[p.index] != ')'; p.skipSpace() {
		if p.acceptKeyword("OR") {
			alternatives, terms = append(alternatives, p.join("and", terms)), nil
		} else {
			p.acceptKeyword("AND")
		}
		terms = append(terms, p.parseUnary(field))
	}
	return p.join("or", append(alternatives, p.join("and", terms)))
}

func (p *parser) join(operator string, operands []*sql.Node) *sql.Node {
	if len(operands) == 1 {
		return operands[0]
	}
	return p.newCall(operator, operands...)
}

func (p *parser) parseUnary(field *sql.Node) *sql.Node {
	if p.depth++; p.depth > sql.MaxDepth/4 {
		panic(p.newError("the terms are nested too deeply"))
	}
	defer func() { p.depth-- }()
	p.skipSpace()
	switch {
	case p.acceptKeyword("NOT") || field.Kind == sql.Star && p.accept("-"):
		return p.newCall("not", p.newCall("is true", p.parseUnary(field)))
	case p.accept("("):
		group := p.parseOr(field)
		if !p.accept(")") {
			panic(p.newError("expected )"))
		}
		return group
	case field.Kind != sql.Star:
		return p.parseFieldValue(field)
	}
	text, isQuoted := p.readText(":")
	if text != "" && p.accept(":") {
		return p.parseUnary(p.newNode(sql.Field, text))
	}
	if text == "*" && !isQuoted {
		return p.newNode(sql.Boolean, "true")
	}
	return p.matchWords(field, text, isQuoted)
}

// readText reads a quoted phrase, or a word that ends at a space, a parenthesis or one of terminators.
func (p *parser) readText(terminators string) (text string, isQuoted bool) {
	start := p.index
	if !p.accept(`"`) {
		length := strings.IndexFunc(p.source[start:], func(r rune) bool {
			return unicode.IsSpace(r) || r == '(' || r == ')' || strings.ContainsRune(terminators, r)
		})
		if p.index = len(p.source); length >= 0 {
			p.index = start + length
		}
		if p.index == start {
			panic(p.newError("expected a word or a quoted phrase"))
		}
		return p.source[start:p.index], false
	}
	var phrase []byte
	for ; p.index < len(p.source); p.index++ {
		if p.accept(`"`) {
			return string(phrase), true
		}
		if rest := p.source[p.index:]; strings.HasPrefix(rest, `\"`) || strings.HasPrefix(rest, `\\`) {
			p.index++
		}
		phrase = append(phrase, p.source[p.index])
	}
	p.index = start
	panic(p.newError("unterminated phrase"))
}

func (p *parser) parseFieldValue(field *sql.Node) *sql.Node {
	for _, operator := range []string{">=", "<=", ">", "<"} {
		if p.accept(operator) {
			text, isQuoted := p.readText("")
			if !isQuoted && numberPattern.MatchString(text) {
				return p.newCall(operator, field, p.newNode(sql.Number, text))
			}
			return p.newCall(operator, field, p.newNode(sql.String, text))
		}
	}
	isExact := p.accept("=")
	text, isQuoted := p.readText("")
	switch {
	case isExact:
		return p.matchWholeValue(field, text)
	case text == "*" && !isQuoted:
		return p.newCall("not", p.newCall("is null", field))
	case field.Text == textField:
		return p.newCall("or", p.matchWords(field, text, isQuoted), p.matchWholeValue(field, text))
	case strings.Contains(text, "*") && !isQuoted:
		return p.matchPattern(field, text)
	}
	return p.matchWholeValue(field, text)
}

// matchWords matches whole tokens, ignoring case. A word with a wildcard matches anywhere in the value.
func (p *parser) matchWords(field *sql.Node, text string, isQuoted bool) *sql.Node {
	if strings.Contains(text, "*") && !isQuoted {
		return p.matchPattern(field, "*"+text+"*")
	}
	return p.newCall("has_token", field, p.newNode(sql.String, text))
}

func (p *parser) matchPattern(field *sql.Node, pattern string) *sql.Node {
	return p.newCall("ilike", field, p.newNode(sql.String, likeEscaper.Replace(pattern)), p.newNode(sql.String, `\`))
}

// matchWholeValue matches the string text, the number or boolean that it spells, and an array that holds one of them.
func (p *parser) matchWholeValue(field *sql.Node, text string) *sql.Node {
	candidates := []*sql.Node{p.newNode(sql.String, text)}
	if numberPattern.MatchString(text) {
		candidates = append(candidates, p.newNode(sql.Number, text))
	} else if text == "true" || text == "false" {
		candidates = append(candidates, p.newNode(sql.Boolean, text))
	}
	return p.newCall("has_value", append([]*sql.Node{field}, candidates...)...)
}
