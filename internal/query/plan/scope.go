package plan

import (
	"slices"
	"strings"

	"github.com/zorvane/zorvane/internal/query/sql"
)

// visibility says how a statement can refer to a column.
type visibility uint8

const (
	// declared columns are part of *, and their names ignore case.
	declared visibility = iota
	// eventObject is the object of all fields. It is part of *, but its name means the field "event".
	eventObject
	// carriedField is a field that a later stage names. It is not part of *.
	carriedField
	// joinKey is a column of USING, for which only a qualified name means one side's value.
	joinKey
)

type column struct {
	name       string
	expression *Expression
	visibility visibility
}

// relation is an item of FROM, or the output of a query.
type relation struct {
	name    string
	columns []column
	// hasEvents is set if the rows are whole events, so that every name is valid.
	hasEvents bool
	// isScanned is set if, in addition, the stage reads them from files. Otherwise the fields are columns of carriedField.
	isScanned bool
}

// environment is what a query inherits from those around it.
type environment struct {
	// commonTables lists the items of WITH. Each sees those before it.
	commonTables       []sql.CommonTable
	outerRelationNames []string
}

// demand is what the consumer of whole events needs of them.
type demand struct {
	fieldNames  []string
	needsObject bool
}

// computeDemand returns what statement needs of the events in its FROM clause, if its own consumer needs needed.
func computeDemand(statement *sql.Statement, needed demand) demand {
	if !slices.ContainsFunc(statement.Outputs, isStar) {
		needed = demand{}
	}
	names := slices.Clone(needed.fieldNames)
	for _, field := range statement.Fields {
		if hasRelation(statement.From, field.Qualifier) {
			names = append(names, field.Text[len(field.Qualifier)+1:])
		} else {
			names = append(names, field.Text)
		}
	}
	slices.Sort(names)
	return demand{slices.Compact(names), needed.needsObject}
}

func isStar(output sql.Output) bool { return output.Node.Kind == sql.Star }

func hasRelation(source *sql.Source, name string) bool {
	if source != nil && source.Join != nil {
		return hasRelation(source.Join.Left, name) || hasRelation(source.Join.Right, name)
	}
	return source != nil && name != "" && strings.EqualFold(getRelationName(source), name)
}

// selectRelations returns the relation of scope that qualifier names, or all of scope and false.
func selectRelations(scope []relation, qualifier string) (_ []relation, isQualified bool) {
	if index := slices.IndexFunc(scope, func(r relation) bool { return strings.EqualFold(r.name, qualifier) }); index >= 0 && qualifier != "" {
		return scope[index : index+1], true
	}
	return scope, false
}

func (b *binder) bindField(node *sql.Node) *Expression {
	if b.isInSearch {
		return newField(node.Text, node.Offset)
	}
	name := node.Text
	relations, isQualified := selectRelations(b.scope, node.Qualifier)
	if isQualified {
		name = name[len(node.Qualifier)+1:]
	} else if node.Qualifier != "" && slices.ContainsFunc(b.outerRelationNames, func(outer string) bool { return strings.EqualFold(outer, node.Qualifier) }) {
		panic(sql.Errorf(node.Offset, "a subquery cannot refer to the rows of %.60s; for a field of that name, write %.100q", node.Qualifier, name))
	}
	reference := *b.resolveName(relations, name, isQualified, node.Offset)
	if reference.offset, reference.aliasName = node.Offset, ""; !isQualified {
		reference.aliasName = strings.ToLower(name)
	}
	b.quotedNames[name] = node.IsQuoted
	return &reference
}

// resolveName returns the declared column of relations with the name, or else that field of their events.
func (b *binder) resolveName(relations []relation, name string, isQualified bool, offset int) *Expression {
	var matches []*Expression
	for _, r := range relations {
		b.meter.Charge(5 * len(r.columns))
		index := slices.IndexFunc(r.columns, func(c column) bool {
			return (c.visibility == declared || c.visibility == joinKey && isQualified) && strings.EqualFold(c.name, name) &&
				(c.name == name || !c.expression.IsEventTime())
		})
		if exact := slices.IndexFunc(r.columns, func(c column) bool { return c.visibility == declared && c.name == name }); exact >= 0 {
			index = exact
		}
		if index >= 0 {
			match := *r.columns[index].expression
			match.isDeclared, matches = true, append(matches, &match)
		}
	}
	if len(matches) == 0 {
		matches = listEventFields(relations, name, offset)
	}
	if len(matches) == 0 {
		return (&Expression{Operation: unresolvedName, Name: name}).seal()
	} else if len(matches) > 1 {
		panic(sql.Errorf(offset, "the name %.100s is ambiguous; qualify it with its table's alias", name))
	}
	b.countNodes(matches[0].size-1, offset)
	return matches[0]
}

// listEventFields returns the field with the name of each relation that has events.
func listEventFields(relations []relation, name string, offset int) (fields []*Expression) {
	for _, r := range relations {
		if r.isScanned {
			fields = append(fields, newField(name, offset))
		} else if index := slices.IndexFunc(r.columns, func(c column) bool { return c.visibility == carriedField && c.name == name }); index >= 0 {
			fields = append(fields, r.columns[index].expression)
		}
	}
	return fields
}

// expandStar adds the columns of * to output. It returns the relations that it covers.
func (b *binder) expandStar(star *sql.Node, output *relation) []relation {
	relations, isQualified := selectRelations(b.scope, star.Qualifier)
	if len(relations) == 0 || star.Qualifier != "" && !isQualified {
		panic(sql.Errorf(star.Offset, "* needs a table in FROM"))
	}
	for _, r := range relations {
		output.hasEvents, output.isScanned = output.hasEvents || r.hasEvents, output.isScanned || r.isScanned
		for _, c := range r.columns {
			if c.visibility == joinKey && isQualified {
				c.visibility = declared
			}
			if c.visibility <= eventObject {
				reference := *c.expression
				reference.offset, reference.aliasName, c.expression = star.Offset, "", &reference
				b.countNodes(reference.size, star.Offset)
				output.columns = append(output.columns, c)
			}
		}
	}
	return relations
}

// carryFields adds the named fields of the events in relations to output. If several relations have events, the first value counts.
func (b *binder) carryFields(relations []relation, names []string, output *relation) {
	for _, name := range names {
		b.countNodes(1+len(names)/100, 0)
		fields := listEventFields(relations, name, 0)
		if len(fields) > 1 {
			fields[0] = b.newCall("coalesce", 0, slices.Clone(fields)...)
		}
		output.columns = append(output.columns, column{name, fields[0], carriedField})
	}
}
