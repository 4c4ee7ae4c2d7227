package sql

import (
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"
)

// reservedWords cannot be a field name or an alias unless quoted, or followed by a dot.
var reservedWords = strings.Fields(`all and as asc between case cast cross desc distinct else end except false from full
	group having ilike in inner intersect is isnull join like limit not notnull null offset on or order qualify select then true union
	using when where window with`)

// parser is a recursive-descent parser. Its methods, and the lexer's, report a
// mistake by panicking with an *Error, which Parse recovers.
type parser struct {
	lexer       lexer
	dialect     Dialect
	current     token
	previousEnd int
	depth       int
	// statement is the innermost one that is being parsed.
	statement  *Statement
	tableNames []TableName
	// commonTableCounts has the number of items of WITH in scope, by name in lowercase.
	commonTableCounts map[string]int
	// knownTableNames is tableNames of an earlier pass over the same text. needsTableNames is set if a field's meaning depends on it.
	knownTableNames []TableName
	needsTableNames bool
}

// Parse parses one statement. Every error is an *Error.
func Parse(source string, dialect Dialect) (statement *Statement, err error) {
	if len(source) > MaxLength {
		return nil, Errorf(0, "the statement has %d bytes; the limit is %d", len(source), MaxLength)
	}
	if !utf8.ValidString(source) {
		return nil, Errorf(0, "the statement is not valid UTF-8")
	}
	defer RecoverError(&err)
	p := parser{lexer: lexer{source: source}, dialect: dialect}
	p.advance()
	if statement = p.parseStatement(); !p.needsTableNames {
		return statement, nil
	}
	p = parser{lexer: lexer{source: source}, dialect: dialect, knownTableNames: p.tableNames}
	p.advance()
	return p.parseStatement(), nil
}

// RecoverError stores a panic of type *Error in err, and must be deferred. Other panics continue.
func RecoverError(err *error) {
	switch recovered := recover().(type) {
	case nil:
	case *Error:
		*err = recovered
	default:
		panic(recovered)
	}
}

// advance returns the current token and moves to the next one.
func (p *parser) advance() token {
	consumed := p.current
	p.previousEnd, p.current = consumed.end, p.lexer.readToken()
	return consumed
}

func (p *parser) peek() token {
	lookahead := p.lexer
	return lookahead.readToken()
}

func (p *parser) accept(keyword string) bool {
	if p.current.keyword != keyword {
		return false
	}
	p.advance()
	return true
}

func (p *parser) expect(keyword string) {
	if !p.accept(keyword) {
		panic(p.newUnexpectedError(strings.ToUpper(keyword)))
	}
}

func (p *parser) expectOneOf(keyword, synonym string) {
	if !p.accept(synonym) {
		p.expect(keyword)
	}
}

func (p *parser) newUnexpectedError(expected string) *Error {
	found := "the end of the statement"
	if p.current.kind != tokenEnd {
		found = fmt.Sprintf("%.40q", p.lexer.source[p.current.start:p.current.end])
	}
	return Errorf(p.current.start, "expected %s but found %s", expected, found)
}

func (p *parser) isAtName() bool {
	return p.current.kind == tokenQuotedName || p.current.kind == tokenWord && !slices.Contains(reservedWords, p.current.keyword)
}

// parseList calls parseItem for each item of a comma-separated list, which may have a trailing comma.
func (p *parser) parseList(parseItem func()) {
	parseItem()
	for p.accept(",") {
		if p.current.kind == tokenEnd || slices.Contains([]string{"from", "having", "order", "limit", ")", "]"}, p.current.keyword) && p.peek().keyword != "." {
			return
		}
		parseItem()
	}
}

func (p *parser) parseStatement() *Statement {
	explains := p.accept("explain")
	if explains {
		p.accept("analyze")
	}
	statement := &Statement{Describe: true}
	if p.statement = statement; p.accept("describe") {
		statement.From = p.parseSource()
		statement.Where = p.parseClause("where")
		p.parseOrderAndLimit(statement)
	} else {
		statement = p.parseQuery()
	}
	statement.Explain, statement.tableNames = explains, p.tableNames
	p.accept(";")
	switch {
	case slices.Contains([]string{"except", "intersect", "natural", "semi", "anti", "asof", "positional"}, p.current.keyword):
		panic(Errorf(p.current.start, "%s is not supported", strings.ToUpper(p.current.keyword)))
	case p.current.kind != tokenEnd:
		panic(p.newUnexpectedError("the end of the statement"))
	}
	return statement
}

func (p *parser) parseSelect(statement *Statement) {
	p.expect("select")
	if statement.Distinct = p.accept("distinct"); !statement.Distinct {
		p.accept("all")
	} else if p.accept("on") {
		p.parseDistinctKeys(statement)
	}
	p.parseList(func() { statement.Outputs = append(statement.Outputs, p.parseOutput()) })
	if p.accept("from") {
		statement.From = p.parseFrom()
	}
	statement.Where = p.parseClause("where")
	if p.accept("group") {
		p.expect("by")
		if statement.GroupByAll = p.accept("all"); !statement.GroupByAll {
			p.parseList(func() { statement.GroupBy = append(statement.GroupBy, p.parseExpression()) })
		}
	}
	statement.Having, statement.Qualify = p.parseClause("having"), p.parseClause("qualify")
	if p.accept("window") {
		statement.Windows = p.parseNamedWindows()
	}
	if statement.Qualify == nil {
		statement.Qualify = p.parseClause("qualify")
	}
	statement.addDistinctFilter()
	p.replaceSessionKeywords(statement)
}

// parseClause returns the expression after keyword, or nil if that is not the current token.
func (p *parser) parseClause(keyword string) *Node {
	if !p.accept(keyword) {
		return nil
	}
	return p.parseExpression()
}

func (p *parser) parseOrderBy() (items []OrderItem) {
	if p.accept("order") {
		p.expect("by")
		p.parseList(func() { items = append(items, p.parseOrderItem()) })
	}
	return items
}

func (p *parser) parseOrderAndLimit(statement *Statement) {
	statement.OrderBy = p.parseOrderBy()
	statement.setDistinctOrder()
	for range 2 {
		switch {
		case statement.Limit == nil && p.accept("limit"):
			if statement.Limit = (&Node{Kind: Null}); !p.accept("all") {
				statement.Limit = p.parseExpression()
			}
		case statement.Limit == nil && p.accept("fetch"):
			p.expectOneOf("first", "next")
			if statement.Limit = (&Node{Kind: Number, Text: "1"}); p.current.kind == tokenNumber {
				statement.Limit = p.parsePrimary()
			}
			p.expectOneOf("rows", "row")
			p.expect("only")
		case statement.Offset == nil && p.accept("offset"):
			statement.Offset = p.parseExpression()
			_ = p.accept("rows") || p.accept("row")
		}
	}
}

func (p *parser) parseOutput() Output {
	start := p.current.start
	if p.accept("*") {
		return Output{Node: &Node{Kind: Star, Offset: start}}
	}
	node := p.parseExpression()
	name := deriveName(node, p.lexer.source[start:p.previousEnd])
	if p.accept("as") {
		if kind := p.current.kind; kind != tokenWord && kind != tokenQuotedName && kind != tokenString {
			panic(p.newUnexpectedError("an alias"))
		}
	} else if !p.isAtName() {
		return Output{Node: node, Name: name}
	}
	return Output{Node: node, Name: p.advance().text, HasAlias: true}
}

// parseOrderItem represents ORDER BY ALL as a Star node.
func (p *parser) parseOrderItem() OrderItem {
	item := OrderItem{Node: &Node{Kind: Star, Offset: p.current.start}}
	if !p.accept("all") {
		item.Node = p.parseExpression()
	}
	if item.Descending = p.accept("desc"); !item.Descending {
		p.accept("asc")
	}
	if p.accept("nulls") {
		if item.NullsFirst = p.accept("first"); !item.NullsFirst {
			p.expect("last")
		}
	}
	return item
}
