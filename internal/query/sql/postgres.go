package sql

import (
	"cmp"
	"strconv"
	"strings"
)

// Dialect selects the meaning of the syntax that DuckDB and PostgreSQL read differently.
type Dialect uint8

// The values of Dialect.
const (
	DuckDB Dialect = iota
	PostgreSQL
)

// newRegexpMatch returns the call of the operator ~ or ~*. In PostgreSQL it matches a part of subject, and a dot matches a newline.
func (p *parser) newRegexpMatch(offset int, subject, pattern *Node, ignoresCase bool) *Node {
	name, options := "regexp_full_match", ""
	if p.dialect == PostgreSQL {
		name, options = "regexp_matches", "s"
	}
	if ignoresCase {
		options += "i"
	}
	return NewCall(offset, name, subject, pattern, newString(offset, options))
}

// parsePatternMatch parses the operands after LIKE, ILIKE or SIMILAR TO. In PostgreSQL their default escape character is a backslash,
// and the pattern of SIMILAR TO has the wildcards of LIKE.
func (p *parser) parsePatternMatch(offset int, name string, subject *Node, precedence int) *Node {
	operands := []*Node{p.parseOperators(precedence + 1)}
	if (name != "similar" || p.dialect == PostgreSQL) && p.accept("escape") {
		operands = append(operands, p.parseOperators(precedence+1))
	} else if pattern := operands[0]; p.dialect == PostgreSQL && (pattern.Kind != String || strings.Contains(pattern.Text, `\`)) {
		operands = append(operands, newString(offset, `\`))
	}
	switch {
	case name != "similar":
		return NewCall(offset, name, append([]*Node{subject}, operands...)...)
	case p.dialect == PostgreSQL:
		return NewCall(offset, "regexp_full_match", subject, NewCall(offset, "similar to regexp", operands...), newString(offset, "s"))
	}
	return NewCall(offset, "regexp_full_match", subject, operands[0])
}

// postgresTypeNames maps the type names that DuckDB reads with less precision.
var postgresTypeNames = map[string]string{"float": "double", "numeric": "number", "decimal": "number"}

// postgresSecondParts has the microseconds in each part of a time that keeps its fraction in PostgreSQL.
var postgresSecondParts = map[string]string{"second": "1e6", "millisecond": "1e3"}

// translateCall returns the node that has the meaning of call in the dialect.
func (p *parser) translateCall(call *Node) *Node {
	if p.dialect != PostgreSQL {
		return call
	}
	switch offset, arguments := call.Offset, call.Arguments; {
	case call.Text == "cast" || call.Text == "try_cast":
		return translateCast(call)
	case call.Text == "date_bin" && len(arguments) == 3:
		return NewCall(offset, "time_bucket", arguments[0], arguments[1], NewCall(offset, "cast", arguments[2], newString(offset, "timestamptz")))
	case call.Text == "date_trunc" && len(arguments) == 3:
		return NewCall(offset, "time_bucket", NewCall(offset, "to interval", &Node{Kind: Number, Text: "1", Offset: offset}, arguments[0]), arguments[1], arguments[2])
	case (call.Text == "extract" || call.Text == "date_part") && len(arguments) == 2 && arguments[0].Kind == String:
		if divisor := postgresSecondParts[strings.TrimSuffix(strings.ToLower(arguments[0].Text), "s")]; divisor != "" {
			return NewCall(offset, "/", NewCall(offset, "microsecond", arguments[1]), &Node{Kind: Number, Text: divisor, Offset: offset})
		}
	case len(arguments) == 0 && sessionFunctions[call.Text] != "":
		return newString(offset, sessionFunctions[call.Text])
	}
	return call
}

func translateCast(call *Node) *Node {
	const maxSinglePrecision = 24
	target := call.Arguments[1]
	name, parameter, _ := strings.Cut(strings.TrimSuffix(target.Text, ")"), "(")
	size, err := strconv.Atoi(parameter)
	switch {
	case err != nil:
		target.Text = cmp.Or(postgresTypeNames[target.Text], target.Text)
	case name == "float" && size > maxSinglePrecision:
		target.Text = "double"
	case name == "varchar" || name == "char":
		return NewCall(call.Offset, "left", call, &Node{Kind: Number, Text: parameter, Offset: call.Offset})
	}
	return call
}

// sessionKeywords and sessionFunctions have the names of the session that clients ask for.
var (
	sessionKeywords  = map[string]string{"current_schema": "public", "current_catalog": "zorvane", "current_user": "zorvane", "session_user": "zorvane"}
	sessionFunctions = map[string]string{"current_schema": "public", "current_database": "zorvane", "version": "PostgreSQL 15.0 (Zorvane)"}
)

// replaceSessionKeywords gives sessionKeywords their values in a statement without FROM. With a table they are fields.
func (p *parser) replaceSessionKeywords(statement *Statement) {
	for _, field := range statement.Fields {
		if text := sessionKeywords[strings.ToLower(field.Text)]; text != "" && p.dialect == PostgreSQL && statement.From == nil {
			*field = *newString(field.Offset, text)
		}
	}
}

// skipSchema skips the qualifier schema, which has one object of each name.
func (p *parser) skipSchema(schema string) (isSkipped bool) {
	if p.dialect == PostgreSQL && strings.EqualFold(p.current.text, schema) && p.current.kind != tokenString && p.peek().keyword == "." {
		p.advance()
		p.advance()
		return true
	}
	return false
}
