package plan

import "github.com/zorvane/zorvane/internal/query/sql"

// bindEventFunction binds a call such as event_level(). As in a search, the names in its expansion are fields, never aliases, and
// cause no warning if the events lack them.
func (b *binder) bindEventFunction(call, expansion *sql.Node) *Expression {
	if len(call.Arguments) > 0 {
		panic(sql.Errorf(call.Offset, "%s takes no arguments", call.Text))
	} else if len(b.scope) != 1 || !b.scope[0].isScanned {
		panic(sql.Errorf(call.Offset, "%s needs the events of a table; move it into the subquery that reads them", call.Text))
	}
	b.isInSearch = true
	defer func() { b.isInSearch = false }()
	return b.bind(expansion)
}
