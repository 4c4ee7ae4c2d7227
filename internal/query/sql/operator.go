package sql

import (
	"cmp"
	"strings"
)

// Operator precedence, from the loosest to the tightest, as in DuckDB.
const (
	precedenceOr = iota + 1
	precedenceAnd
	precedenceNot
	precedenceIs
	precedenceComparison
	precedenceMembership
	precedenceConcatenation
	precedenceSum
	precedenceProduct
	precedencePower
	precedenceTimeZone
	precedenceSign
	precedenceCast
)

var infixPrecedence = map[string]int{
	"or": precedenceOr, "and": precedenceAnd, "is": precedenceIs, "isnull": precedenceIs, "notnull": precedenceIs,
	"=": precedenceComparison, "==": precedenceComparison, "!=": precedenceComparison, "<>": precedenceComparison,
	"<": precedenceComparison, "<=": precedenceComparison, ">": precedenceComparison, ">=": precedenceComparison,
	"not": precedenceMembership, "in": precedenceMembership, "between": precedenceMembership,
	"like": precedenceMembership, "ilike": precedenceMembership, "similar": precedenceMembership,
	"||": precedenceConcatenation, "~": precedenceConcatenation, "!~": precedenceConcatenation, "~*": precedenceConcatenation, "!~*": precedenceConcatenation,
	"~~": precedenceConcatenation, "!~~": precedenceConcatenation, "~~*": precedenceConcatenation, "!~~*": precedenceConcatenation,
	"&": precedenceConcatenation, "|": precedenceConcatenation, "<<": precedenceConcatenation, ">>": precedenceConcatenation,
	"->": precedenceConcatenation, "->>": precedenceConcatenation,
	"+": precedenceSum, "-": precedenceSum,
	"*": precedenceProduct, "/": precedenceProduct, "//": precedenceProduct, "%": precedenceProduct,
	"^": precedencePower, "**": precedencePower, "::": precedenceCast, "[": precedenceCast,
}

var operatorSynonyms = map[string]string{
	"==": "=", "<>": "!=", "^": "pow", "**": "pow", "~~": "like", "~~*": "ilike", "->": "json_extract", "->>": "json_extract_string",
}

func (p *parser) parseExpression() *Node { return p.parseOperators(precedenceOr) }

// parseOperators parses an expression whose infix operators have at least minPrecedence.
func (p *parser) parseOperators(minPrecedence int) *Node {
	p.depth++
	p.checkDepth(p.depth)
	left := p.parsePrefix()
	for {
		p.checkDepth(left.height)
		precedence := infixPrecedence[p.current.keyword]
		if p.current.keyword == "at" && p.peek().keyword == "time" {
			precedence = precedenceTimeZone
		}
		if precedence < minPrecedence {
			p.depth--
			return left
		}
		left = p.parseInfix(left, p.advance(), precedence)
	}
}

func (p *parser) checkDepth(depth int) {
	if depth > MaxDepth {
		panic(Errorf(p.current.start, "the expression is nested deeper than the limit of %d levels", MaxDepth))
	}
}

func (p *parser) parsePrefix() *Node {
	start := p.current.start
	switch {
	case p.accept("not"):
		return NewCall(start, "not", p.parseOperators(precedenceNot))
	case p.accept("+"):
		return p.parseOperators(precedenceSign)
	case p.accept("-"):
		operand := p.parseOperators(precedenceSign)
		// The sign joins the literal, because -9223372036854775808 has no positive counterpart.
		if operand.Kind == Number && !strings.HasPrefix(operand.Text, "-") {
			return &Node{Kind: Number, Text: "-" + operand.Text, Offset: start}
		}
		return NewCall(start, "negate", operand)
	}
	return p.parsePrimary()
}

func (p *parser) parseInfix(left *Node, operator token, precedence int) *Node {
	start, name := operator.start, cmp.Or(operatorSynonyms[operator.keyword], operator.keyword)
	switch name {
	case "or", "and":
		operands := []*Node{left, p.parseOperators(precedence + 1)}
		for p.accept(name) {
			operands = append(operands, p.parseOperators(precedence+1))
		}
		return NewCall(start, name, operands...)
	case "is":
		return p.parseIs(left, start)
	case "isnull":
		return NewCall(start, "is null", left)
	case "notnull":
		return NewCall(start, "not", NewCall(start, "is null", left))
	case "similar":
		p.expect("to")
		return p.parsePatternMatch(start, name, left, precedence)
	case "not":
		if p.accept("null") {
			return NewCall(start, "not", NewCall(start, "is null", left))
		}
		if infixPrecedence[p.current.keyword] != precedenceMembership || p.current.keyword == "not" {
			panic(p.newUnexpectedError("IN, BETWEEN, LIKE or ILIKE"))
		}
		return NewCall(start, "not", p.parseInfix(left, p.advance(), precedence))
	case "in":
		if p.isAtSubquery() {
			return NewCall(start, name, left, p.parsePrimary())
		}
		operands, closer := []*Node{left}, "]"
		if !p.accept("[") {
			p.expect("(")
			closer = ")"
		}
		p.parseList(func() { operands = append(operands, p.parseExpression()) })
		p.expect(closer)
		return NewCall(start, name, operands...)
	case "between":
		low := p.parseOperators(precedence + 1)
		p.expect("and")
		return NewCall(start, "and", NewCall(start, ">=", left, low), NewCall(start, "<=", left, p.parseOperators(precedence+1)))
	case "like", "ilike":
		return p.parsePatternMatch(start, name, left, precedence)
	case "~", "~*":
		return p.newRegexpMatch(start, left, p.parseOperators(precedence+1), name == "~*")
	case "!~", "!~*", "!~~", "!~~*":
		operator.keyword = name[len("!"):]
		return NewCall(start, "not", p.parseInfix(left, operator, precedence))
	case "at":
		p.expect("time")
		p.expect("zone")
		return NewCall(start, "timezone", p.parseOperators(precedence+1), left)
	case "[":
		return p.parseSubscript(left, start)
	case "::":
		return p.translateCall(NewCall(start, "cast", left, p.parseType()))
	}
	return NewCall(start, name, left, p.parseOperators(precedence+1))
}

// parseSubscript parses the rest of list[index], or of list[index].member.
func (p *parser) parseSubscript(list *Node, start int) *Node {
	element := NewCall(start, "list_extract", list, p.parseExpression())
	p.expect("]")
	var names []string
	for p.accept(".") {
		if p.current.kind != tokenWord && p.current.kind != tokenQuotedName {
			panic(p.newUnexpectedError("a member name"))
		}
		names = append(names, p.advance().text)
	}
	if names == nil {
		return element
	}
	return NewCall(start, "list_extract", element, newString(start, strings.Join(names, ".")))
}

func (p *parser) parseIs(left *Node, start int) *Node {
	negated := p.accept("not")
	var node *Node
	switch p.current.keyword {
	case "null", "unknown":
		p.advance()
		node = NewCall(start, "is null", left)
	case "true", "false":
		if p.advance().keyword == "false" {
			left = NewCall(start, "not", left)
		}
		node = NewCall(start, "is true", left)
	case "distinct":
		p.advance()
		p.expect("from")
		node = NewCall(start, "is distinct from", left, p.parseOperators(precedenceIs+1))
	default:
		panic(p.newUnexpectedError("NULL, TRUE, FALSE or DISTINCT FROM"))
	}
	if negated {
		return NewCall(start, "not", node)
	}
	return node
}
