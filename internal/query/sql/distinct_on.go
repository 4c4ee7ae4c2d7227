package sql

import (
	"strconv"
	"strings"
)

// DISTINCT ON (keys) ... ORDER BY items is represented as QUALIFY row_number() OVER (PARTITION BY keys ORDER BY items) = 1.

func (p *parser) parseDistinctKeys(statement *Statement) {
	window := &Window{}
	p.expect("(")
	p.parseList(func() { window.PartitionBy = append(window.PartitionBy, p.parseExpression()) })
	p.expect(")")
	statement.Distinct, statement.distinctWindow = false, window
}

func (s *Statement) addDistinctFilter() {
	window := s.distinctWindow
	if window == nil {
		return
	} else if s.Qualify != nil {
		panic(Errorf(s.Qualify.Offset, "DISTINCT ON with QUALIFY is not supported; use a subquery"))
	}
	rowNumber := NewCall(window.PartitionBy[0].Offset, "row_number")
	for index, key := range window.PartitionBy {
		window.PartitionBy[index] = s.resolveOutput(key)
	}
	rowNumber.Window = window
	s.Qualify = NewCall(rowNumber.Offset, "=", rowNumber, &Node{Kind: Number, Text: "1"})
}

func (s *Statement) setDistinctOrder() {
	if window := s.distinctWindow; window != nil {
		for _, item := range s.OrderBy {
			item.Node = s.resolveOutput(item.Node)
			window.OrderBy = append(window.OrderBy, item)
		}
	}
}

// resolveOutput returns the output that node names by its position or alias, or else node.
func (s *Statement) resolveOutput(node *Node) *Node {
	hasStar := false
	for index, output := range s.Outputs {
		hasStar = hasStar || output.Node.Kind == Star
		if node.Kind == Number && !hasStar && node.Text == strconv.Itoa(index+1) || node.Kind == Field && output.HasAlias && strings.EqualFold(node.Text, output.Name) {
			return output.Node
		}
	}
	if node.Kind == Number || node.Kind == Star {
		panic(Errorf(node.Offset, "with DISTINCT ON, expected an expression, or the position of a column that precedes any *"))
	}
	return node
}
