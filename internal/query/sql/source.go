package sql

import "slices"

// Source is an item of FROM: a Table, Queries or a Join.
type Source struct {
	// Table is the name of a table or of a CommonTable.
	Table string
	// Queries holds a subquery, or the operands of UNION ALL.
	Queries []*Statement
	// IsFunction marks the subquery that represents a table function.
	IsFunction bool
	Join       *Join
	// Alias is empty if the source has none.
	Alias         string
	ColumnAliases []string
	Offset        int
}

// Join combines two sources. With neither On nor Using it is a cross join.
type Join struct {
	Left, Right *Source
	// KeepsLeft and KeepsRight keep the rows of that side that have no match.
	KeepsLeft, KeepsRight bool
	On                    *Node
	Using                 []*Node
}

// CommonTable is an item of WITH.
type CommonTable struct {
	Name   string
	Source *Source
}

// parseFrom parses the sources after FROM, as a left-deep tree.
func (p *parser) parseFrom() *Source {
	source := p.parseSource()
	for depth, hasComma := p.depth, false; ; depth++ {
		p.checkDepth(depth)
		join, start := &Join{Left: source}, p.current.start
		switch kind := p.current.keyword; kind {
		case ",", "cross":
			if p.advance(); kind == "cross" {
				p.expect("join")
			}
			join.Right, hasComma = p.parseSource(), hasComma || kind == ","
		case "inner", "left", "right", "full":
			join.KeepsLeft, join.KeepsRight = kind == "left" || kind == "full", kind == "right" || kind == "full"
			// A comma binds more loosely than JOIN. For the other kinds, the left-deep tree has the same rows.
			if join.KeepsRight && hasComma {
				panic(Errorf(start, "a RIGHT or FULL JOIN after a comma is not supported; put the join first, or use CROSS JOIN"))
			}
			p.advance()
			p.accept("outer")
			fallthrough
		case "join":
			p.expect("join")
			if join.Right = p.parseSource(); p.accept("using") {
				p.expect("(")
				p.parseList(func() { join.Using = append(join.Using, p.parseField()) })
				p.expect(")")
			} else {
				p.expect("on")
				join.On = p.parseExpression()
			}
		default:
			return source
		}
		source = &Source{Join: join, Offset: start}
	}
}

// parseSource represents the table function f(x) as the subquery SELECT unnest(f(x)) AS f.
func (p *parser) parseSource() *Source {
	if start := p.current.start; p.accept("lateral") && p.current.keyword == "(" {
		panic(Errorf(start, "a LATERAL subquery is not supported; use a join"))
	}
	source := &Source{Offset: p.current.start}
	switch name := p.current.keyword; {
	case name == "(":
		source.Queries = []*Statement{p.parseSubquery()}
	case slices.Contains([]string{"unnest", "generate_series", "range"}, name) && p.peek().keyword == "(":
		call := p.parseCall()
		if name != "unnest" {
			call = NewCall(call.Offset, "unnest", call)
		}
		source.IsFunction, source.Queries = true, []*Statement{{Outputs: []Output{{Node: call, Name: name}}}}
	default:
		p.parseTableName(source)
	}
	if p.accept("as") || p.isAtName() && !slices.Contains([]string{"left", "right", "fetch", "natural", "semi", "anti", "asof", "positional"}, p.current.keyword) {
		source.Alias, source.ColumnAliases = p.parseName("an alias"), p.parseColumnAliases()
	}
	return source
}

func (p *parser) parseName(description string) string {
	if !p.isAtName() {
		panic(p.newUnexpectedError(description))
	}
	return p.advance().text
}

func (p *parser) parseColumnAliases() (names []string) {
	if p.accept("(") {
		p.parseList(func() { names = append(names, p.parseName("a column name")) })
		p.expect(")")
	}
	return names
}

func (p *parser) isAtSubquery() bool {
	if p.current.keyword != "(" {
		return false
	}
	lookahead := p.lexer
	keyword := lookahead.readToken().keyword
	return (keyword == "select" || keyword == "with") && lookahead.readToken().keyword != "."
}

func (p *parser) parseSubquery() *Statement {
	p.depth++
	p.checkDepth(p.depth)
	p.expect("(")
	query := p.parseQuery()
	p.expect(")")
	p.depth--
	return query
}

// parseQuery parses [WITH ...] operand [UNION [ALL] operand]... [ORDER BY ...] [LIMIT ...].
func (p *parser) parseQuery() *Statement {
	defer func(outer *Statement) { p.statement = outer }(p.statement)
	commonTables, start := p.parseWith(), p.current.start
	query := p.parseOperand()
	for depth, isUnion := p.depth, false; p.accept("union"); isUnion = true {
		keepsDuplicates := p.accept("all")
		p.accept("distinct")
		if !isUnion || query.Distinct && keepsDuplicates {
			query, depth = SelectAll(&Source{Queries: []*Statement{query}, Offset: start}), depth+1
			p.checkDepth(depth)
		}
		query.From.Queries, query.Distinct = append(query.From.Queries, p.parseOperand()), !keepsDuplicates
	}
	p.statement, query.With = query, commonTables
	p.parseOrderAndLimit(query)
	p.countCommonTables(-1, commonTables...)
	return query
}

func (p *parser) parseOperand() *Statement {
	if start := p.current.start; p.current.keyword == "(" {
		return SelectAll(&Source{Queries: []*Statement{p.parseSubquery()}, Offset: start})
	}
	statement := &Statement{}
	p.statement = statement
	p.parseSelect(statement)
	return statement
}

func (p *parser) parseWith() (tables []CommonTable) {
	if !p.accept("with") {
		return nil
	}
	if p.current.keyword == "recursive" {
		panic(Errorf(p.current.start, "WITH RECURSIVE is not supported"))
	}
	p.parseList(func() {
		source := &Source{Offset: p.current.start}
		name := p.parseName("a name")
		source.ColumnAliases = p.parseColumnAliases()
		p.expect("as")
		p.accept("not")
		p.accept("materialized")
		source.Queries = []*Statement{p.parseSubquery()}
		tables = append(tables, CommonTable{name, source})
		p.countCommonTables(1, tables[len(tables)-1])
	})
	return tables
}

// SelectAll returns SELECT * FROM source.
func SelectAll(source *Source) *Statement {
	return &Statement{Outputs: []Output{{Node: &Node{Kind: Star, Offset: source.Offset}}}, From: source}
}
