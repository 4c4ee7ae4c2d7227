package sql

import (
	"slices"
	"strings"
)

var intervalUnits = strings.Fields("microsecond millisecond second minute hour day week month quarter year")

var trimFunctions = map[string]string{"both": "trim", "leading": "ltrim", "trailing": "rtrim"}

func newString(offset int, text string) *Node { return &Node{Kind: String, Text: text, Offset: offset} }

func (p *parser) parsePrimary() *Node {
	first := p.current
	switch first.kind {
	case tokenNumber:
		return &Node{Kind: Number, Text: p.advance().text, Offset: first.start}
	case tokenString:
		return newString(first.start, p.advance().text)
	case tokenWord:
		if next := p.peek(); next.keyword != "." {
			if node := p.parseKeywordSyntax(next); node != nil {
				return node
			}
		} else {
			return p.parseField()
		}
	}
	if p.accept("(") {
		node := p.parseExpression()
		p.expect(")")
		return node
	}
	if first.keyword == "select" {
		panic(Errorf(first.start, "subqueries are not supported"))
	}
	if !p.isAtName() {
		panic(p.newUnexpectedError("an expression"))
	}
	return p.parseField()
}

// parseKeywordSyntax parses an expression that starts with a word and is not a field. Otherwise it returns nil.
func (p *parser) parseKeywordSyntax(next token) *Node {
	start, keyword := p.current.start, p.current.keyword
	switch keyword {
	case "null":
		p.advance()
		return &Node{Kind: Null, Offset: start}
	case "true", "false":
		return &Node{Kind: Boolean, Text: p.advance().keyword, Offset: start}
	case "case":
		return p.parseCase()
	case "interval":
		if next.kind == tokenString || next.kind == tokenNumber || next.keyword == "(" {
			return p.parseInterval()
		}
	case "timestamp", "timestamptz", "datetime", "date":
		if next.kind == tokenString || next.keyword == "with" || next.keyword == "without" {
			typeName := p.parseType()
			if p.current.kind != tokenString {
				panic(p.newUnexpectedError("a string"))
			}
			return NewCall(start, "cast", p.parsePrimary(), typeName)
		}
	case "current_timestamp", "current_date":
		if next.keyword != "(" {
			return NewCall(start, p.advance().keyword)
		}
	}
	if next.keyword == "(" && (keyword == "cast" || p.isAtName()) {
		return p.parseCall()
	}
	return nil
}

func (p *parser) parseField() *Node {
	start := p.current.start
	parts := []string{p.advance().text}
	for p.accept(".") {
		if p.current.kind != tokenWord && p.current.kind != tokenQuotedName {
			panic(p.newUnexpectedError("a field name"))
		}
		parts = append(parts, p.advance().text)
	}
	field := &Node{Kind: Field, Text: strings.Join(parts, "."), Offset: start}
	if len(parts) > 1 {
		field.Qualifier = parts[0]
	}
	return field
}

func (p *parser) parseCase() *Node {
	start := p.advance().start
	var subject *Node
	if p.current.keyword != "when" {
		subject = p.parseExpression()
	}
	var operands []*Node
	for len(operands) == 0 || p.current.keyword == "when" {
		p.expect("when")
		condition := p.parseExpression()
		if subject != nil {
			condition = NewCall(condition.Offset, "=", subject, condition)
		}
		p.expect("then")
		operands = append(operands, condition, p.parseExpression())
	}
	otherwise := &Node{Kind: Null, Offset: start}
	if p.accept("else") {
		otherwise = p.parseExpression()
	}
	p.expect("end")
	return NewCall(start, "case", append(operands, otherwise)...)
}

// parseInterval parses INTERVAL '5 minutes', INTERVAL 5 MINUTE and INTERVAL (expression) MINUTE.
func (p *parser) parseInterval() *Node {
	start := p.advance().start
	amount := p.parsePrimary()
	if slices.Contains(intervalUnits, strings.TrimSuffix(p.current.keyword, "s")) {
		amount = NewCall(start, "||", amount, newString(start, " "+p.advance().keyword))
	} else if amount.Kind != String {
		panic(p.newUnexpectedError("an interval unit"))
	}
	return NewCall(start, "cast", amount, newString(start, "interval"))
}

// parseType returns a type name as a String node, such as "bigint" or "decimal(10,2)".
func (p *parser) parseType() *Node {
	if p.current.kind != tokenWord {
		panic(p.newUnexpectedError("a type name"))
	}
	name := p.advance()
	text := name.keyword
	switch {
	case text == "double":
		p.accept("precision")
	case text == "timestamp" && (p.accept("with") || p.accept("without")):
		p.expect("time")
		p.expect("zone")
	case p.accept("("):
		var parameters []string
		p.parseList(func() {
			if p.current.kind != tokenNumber {
				panic(p.newUnexpectedError("a number"))
			}
			parameters = append(parameters, p.advance().text)
		})
		p.expect(")")
		text += "(" + strings.Join(parameters, ",") + ")"
	}
	return newString(name.start, text)
}

func (p *parser) parseCall() *Node {
	name := p.advance()
	p.expect("(")
	distinct := p.accept("distinct")
	if !distinct && p.peek().keyword != "." {
		p.accept("all")
	}
	if side := trimFunctions[p.current.keyword]; name.keyword == "trim" && side != "" && p.peek().keyword != ")" {
		name.keyword = side
		p.advance()
	}
	node := NewCall(name.start, name.keyword, p.parseArguments(name.keyword)...)
	node.Distinct = distinct
	p.expect(")")
	if p.current.keyword == "filter" && p.peek().keyword == "(" {
		p.advance()
		p.advance()
		p.accept("where")
		node.Filter = p.parseExpression()
		node.height = max(node.height, node.Filter.height+1)
		p.expect(")")
	}
	if p.current.keyword == "over" {
		panic(Errorf(p.current.start, "window functions are not supported"))
	}
	return node
}

// parseArguments parses an argument list, including the keyword forms of the SQL standard.
func (p *parser) parseArguments(functionName string) []*Node {
	start := p.current.start
	switch {
	case functionName == "cast" || functionName == "try_cast":
		operand := p.parseExpression()
		p.expect("as")
		return []*Node{operand, p.parseType()}
	case functionName == "extract":
		part := newString(start, p.advance().text)
		p.expect("from")
		return []*Node{part, p.parseExpression()}
	case functionName == "position":
		substring := p.parseOperators(precedenceConcatenation)
		p.expect("in")
		return []*Node{p.parseExpression(), substring}
	case p.current.keyword == ")":
		return nil
	case strings.HasSuffix(functionName, "trim") && p.accept("from"):
	case p.accept("*"):
		return []*Node{{Kind: Star, Offset: start}}
	}
	var arguments []*Node
	p.parseList(func() { arguments = append(arguments, p.parseExpression()) })
	if strings.HasSuffix(functionName, "trim") && p.accept("from") {
		return append([]*Node{p.parseExpression()}, arguments...)
	}
	if functionName == "substring" && p.accept("from") {
		if arguments = append(arguments, p.parseExpression()); p.accept("for") {
			arguments = append(arguments, p.parseExpression())
		}
	}
	return arguments
}
