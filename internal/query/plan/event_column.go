package plan

import (
	"slices"

	"github.com/zorvane/zorvane/internal/query/sql"
)

// eventColumnName is the name of the object that * returns. Events may have a field of that name too, which takes precedence.
const eventColumnName = "event"

// selectsEventObject reports whether addEventObjects may apply to statement.
func selectsEventObject(statement *sql.Statement) bool {
	return !statement.Distinct && !statement.GroupByAll && statement.GroupBy == nil &&
		slices.ContainsFunc(statement.Outputs, func(output sql.Output) bool {
			return output.Node.Kind == sql.Field && output.Node.Text == eventColumnName
		})
}

// addEventObjects makes each output that is the bare name event return the object of an event that lacks that field. Every other use of
// the name has been bound as the field, so no filter, order or count depends on the object.
func (b *binder) addEventObjects() {
	for index, output := range b.plan.Outputs {
		if output.aliasName != eventColumnName || output.isDeclared || output.needsAlias() || output.Operation == Field && output.Name != eventColumnName {
			continue
		}
		for _, r := range b.scope {
			for _, c := range r.columns {
				if c.visibility == eventObject && isEvent(c.expression) {
					b.plan.Outputs[index] = (&Expression{Operation: Event, Arguments: []*Expression{output}, offset: output.offset}).seal()
				} else if c.visibility == eventObject {
					b.plan.Outputs[index] = b.newCall("coalesce", output.offset, output, c.expression)
				}
			}
		}
		delete(b.quotedNames, eventColumnName)
	}
}
