// Package sql parses the query language into a syntax tree. Operators, CASE and
// CAST are all represented as calls, so later stages handle one kind of node.
package sql

import (
	"fmt"
	"strings"
)

// Limits on one statement. They bound the recursion of every later stage.
const (
	// MaxLength is the largest statement, in bytes.
	MaxLength = 1 << 20
	// MaxDepth is the largest height of an expression tree.
	MaxDepth = 200
)

// Error is a mistake at a byte offset of the statement.
type Error struct {
	Offset  int
	Message string
}

// Error returns the message without the offset.
func (e *Error) Error() string { return e.Message }

// Errorf returns an Error at the byte offset.
func Errorf(offset int, format string, arguments ...any) *Error {
	return &Error{Offset: offset, Message: fmt.Sprintf(format, arguments...)}
}

// NodeKind is the kind of a Node.
type NodeKind uint8

// The kinds of Node. The comments give the meaning of Node.Text.
const (
	Null     NodeKind = iota
	Boolean           // "true" or "false"
	Number            // the digits as written, with an optional minus sign
	String            // the unescaped content
	Field             // the dotted name
	Star              // empty
	Call              // the lowercase function name or operator
	Subquery          // empty
)

// Node is an expression.
//
// Syntax that is not a function call uses these call names: the comparison and
// arithmetic symbols, "and" and "or" (any number of arguments), "not", "negate",
// "is true", "to interval" (amount, unit as a String),
// "exists" (a Subquery), "is null", "is distinct from", "in" (value, candidates...), "like" and "ilike"
// (value, pattern[, escape]), "case" (condition, result, ..., else), and
// "cast" and "try_cast" (value, lowercase type name as a String).
type Node struct {
	Kind      NodeKind
	Text      string
	Arguments []*Node
	// Qualifier is the first part of a Field or a Star that is written in several parts. It may name the table.
	Qualifier string
	// IsQuoted marks a Field that is one name in double quotes.
	IsQuoted bool
	// Distinct, Filter and OrderBy are the modifiers of an aggregate call.
	Distinct bool
	Filter   *Node
	OrderBy  []OrderItem
	// Window and IgnoresNulls are those of a window function.
	Window       *Window
	IgnoresNulls bool
	// Query is that of a Subquery.
	Query *Statement
	// Offset is the byte offset of the node in the statement.
	Offset int

	height int
}

// NewCall returns a call node.
func NewCall(offset int, name string, arguments ...*Node) *Node {
	node := &Node{Kind: Call, Text: name, Arguments: arguments, Offset: offset}
	for _, argument := range arguments {
		node.height = max(node.height, argument.height+1)
	}
	return node
}

// Output is one item of the select list.
type Output struct {
	Node *Node
	// Name is the alias if HasAlias is set, and otherwise is derived from the expression.
	Name     string
	HasAlias bool
}

// OrderItem is one item of ORDER BY.
type OrderItem struct {
	Node       *Node
	Descending bool
	NullsFirst bool
}

// Statement is a parsed query. Absent clauses are nil.
type Statement struct {
	Explain bool
	// Describe marks "DESCRIBE table", which may have WHERE, ORDER BY, LIMIT and OFFSET.
	Describe   bool
	Distinct   bool
	Outputs    []Output
	With       []CommonTable
	From       *Source
	Where      *Node
	GroupBy    []*Node
	GroupByAll bool
	Having     *Node
	// Windows holds the WINDOW clause by lowercase name.
	Windows map[string]*Window
	Qualify *Node
	OrderBy []OrderItem
	Limit   *Node
	Offset  *Node
	// Fields lists each Field of the clauses, except those of subqueries.
	Fields []*Node
	// ExistsFields lists the Fields of the subqueries of EXISTS, which may refer to From.
	ExistsFields []*Node
	// tableNames is set only in the outermost statement, and includes the names of its subqueries.
	tableNames []TableName

	// distinctWindow is the window in Qualify that represents DISTINCT ON.
	distinctWindow *Window
}

// deriveName returns the column name of an output without an alias: its source text,
// normalized as DuckDB does for fields and function names.
func deriveName(node *Node, source string) string {
	if node.Kind == Field {
		return node.Text
	}
	if node.Kind != Call || node.Filter != nil || len(source) <= len(node.Text) ||
		!strings.EqualFold(source[:len(node.Text)+1], node.Text+"(") {
		return source
	}
	if node.Text == "count" && (len(node.Arguments) == 0 || node.Arguments[0].Kind == Star) {
		return "count_star()"
	}
	return node.Text + source[len(node.Text):]
}
