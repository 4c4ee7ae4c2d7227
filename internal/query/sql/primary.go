package sql

import (
	"slices"
	"strings"
)

var intervalUnits = strings.Fields("microsecond millisecond second minute hour day week month quarter year")

var trimFunctions = map[string]string{"both": "trim", "leading": "ltrim", "trailing": "rtrim"}

func newString(offset int, text string) *Node { return &Node{Kind: String, Text: text, Offset: offset} }

func (p *parser) parsePrimary() *Node {
	p.skipSchema("pg_catalog")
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
	if p.isAtSubquery() {
		query := p.parseSubquery()
		return &Node{Kind: Subquery, Text: strings.TrimSpace(p.lexer.source[first.start:p.current.start]), Query: query, Offset: first.start}
	}
	if p.accept("(") {
		node := p.parseExpression()
		p.expect(")")
		return node
	}
	if first.keyword == "select" {
		panic(Errorf(first.start, "a subquery needs parentheses of its own, and ANY and ALL are not supported"))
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
	case "exists":
		if next.keyword == "(" {
			return p.parseExists()
		}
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
		return p.translateCall(p.parseCall())
	}
	return nil
}

func (p *parser) parseExists() *Node {
	start := p.advance().start
	subquery := p.parsePrimary()
	if subquery.Kind != Subquery {
		panic(Errorf(subquery.Offset, "expected a subquery after EXISTS"))
	}
	p.statement.ExistsFields = append(p.statement.ExistsFields, subquery.Query.Fields...)
	return NewCall(start, "exists", subquery)
}

func (p *parser) parseField() *Node {
	start, isQuoted := p.current.start, p.current.kind == tokenQuotedName
	parts := []string{p.advance().text}
	for p.accept(".") {
		if len(parts) == 1 && p.accept("*") {
			return &Node{Kind: Star, Qualifier: parts[0], Offset: start}
		}
		if p.current.kind != tokenWord && p.current.kind != tokenQuotedName {
			panic(p.newUnexpectedError("a field name"))
		}
		parts = append(parts, p.advance().text)
	}
	if p.dialect == PostgreSQL && len(parts) > 2 && parts[0] == "public" && p.isTableQualifier(parts[1]) {
		parts = parts[1:]
	}
	field := &Node{Kind: Field, Text: strings.Join(parts, "."), IsQuoted: isQuoted && len(parts) == 1, Offset: start}
	if len(parts) > 1 {
		field.Qualifier = parts[0]
	}
	p.statement.Fields = append(p.statement.Fields, field)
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
		return NewCall(start, "to interval", amount, newString(start, p.advance().keyword))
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
	case text == "timestamp" && (p.current.keyword == "with" || p.current.keyword == "without"):
		if p.advance().keyword == "with" {
			text = "timestamptz"
		}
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
	node.Distinct, node.OrderBy = distinct, p.parseOrderBy()
	if node.IgnoresNulls = (node.Text == "first_value" || node.Text == "last_value") && p.accept("ignore"); node.IgnoresNulls {
		p.expect("nulls")
	}
	p.expect(")")
	if p.current.keyword == "within" && p.peek().keyword == "group" {
		node = p.parseWithinGroup(node)
	}
	for _, item := range node.OrderBy {
		node.height = max(node.height, item.Node.height+1)
	}
	if p.current.keyword == "filter" && p.peek().keyword == "(" {
		p.advance()
		p.advance()
		p.accept("where")
		node.Filter = p.parseExpression()
		node.height = max(node.height, node.Filter.height+1)
		p.expect(")")
	}
	if p.accept("over") {
		node.Window = p.parseWindow()
	}
	return node
}

// parseWithinGroup represents percentile_cont(q) WITHIN GROUP (ORDER BY x) as quantile_cont(x, q ORDER BY x).
func (p *parser) parseWithinGroup(call *Node) *Node {
	p.expect("within")
	p.expect("group")
	p.expect("(")
	order := p.parseOrderBy()
	p.expect(")")
	method, isPercentile := strings.CutPrefix(call.Text, "percentile_")
	if !isPercentile || len(call.Arguments) != 1 || len(order) != 1 || call.Distinct {
		panic(Errorf(call.Offset, "WITHIN GROUP needs percentile_cont or percentile_disc, with one fraction and one ORDER BY key"))
	}
	quantile := NewCall(call.Offset, "quantile_"+method, order[0].Node, call.Arguments[0])
	quantile.OrderBy = order
	return quantile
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
