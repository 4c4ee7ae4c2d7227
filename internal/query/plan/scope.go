package plan

import (
	"slices"
	"strings"

	"github.com/zorvane/zorvane/internal/query/sql"
	"github.com/zorvane/zorvane/internal/query/value"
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
	// isMergedKey marks the column that USING makes of the keys of both sides.
	isMergedKey bool
}

// relation is an item of FROM, or the output of a query.
type relation struct {
	name    string
	columns []column
	// hasEvents is set if the rows are whole events, so that every name is valid.
	hasEvents bool
	// isScanned is set if, in addition, the stage reads them from files. Otherwise the fields are columns of carriedField.
	isScanned bool
	// namesColumn is set if name also means the only column, as in unnest(tags) AS tag.
	namesColumn bool
}

// environment is what a query inherits from those around it.
type environment struct {
	// commonTables lists the items of WITH. Each sees those before it.
	commonTables       []sql.CommonTable
	outerRelationNames []string
}

// addOuterRelations returns the environment of a subquery, which may not refer to relations.
func (e environment) addOuterRelations(relations []relation) environment {
	for _, r := range relations {
		e.outerRelationNames = append(slices.Clip(e.outerRelationNames), r.name)
	}
	return e
}

// demand is what the consumer of whole events needs of them.
type demand struct {
	fieldNames  []string
	needsObject bool
}

// computeDemand returns what statement needs of the events in its FROM clause, if its own consumer needs needed.
func computeDemand(statement *sql.Statement, needed demand) demand {
	if !slices.ContainsFunc(statement.Outputs, isStar) {
		needed = demand{needsObject: needed.needsObject && selectsEventObject(statement)}
	}
	names := slices.Clone(needed.fieldNames)
	for index, field := range slices.Concat(statement.Fields, statement.ExistsFields) {
		if hasRelation(statement.From, field.Qualifier) {
			names = append(names, field.Text[len(field.Qualifier)+1:])
		} else if index < len(statement.Fields) {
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
	if parent, member, isDotted := strings.Cut(name, "."); isDotted && !node.IsQuoted && b.listDeclaredColumns(relations, name, isQualified) == nil {
		if matches := b.listDeclaredColumns(relations, parent, isQualified); matches != nil && matches[0].isElement {
			return b.newCall("list_extract", node.Offset, b.resolveName(relations, parent, isQualified, node.Offset), newConstant(value.NewString(member), node.Offset))
		}
	}
	reference := *b.resolveName(relations, name, isQualified, node.Offset)
	if reference.offset, reference.aliasName = node.Offset, ""; !isQualified {
		reference.aliasName = strings.ToLower(name)
	}
	b.quotedNames[name] = node.IsQuoted
	return &reference
}

// listDeclaredColumns returns the declared column with the name of each relation that has one.
func (b *binder) listDeclaredColumns(relations []relation, name string, isQualified bool) (matches []*Expression) {
	for _, r := range relations {
		b.meter.Charge(5 * len(r.columns))
		index := slices.IndexFunc(r.columns, func(c column) bool {
			return (c.visibility == declared || c.visibility == joinKey && isQualified) && strings.EqualFold(c.name, name) &&
				(c.name == name || !c.expression.IsEventTime())
		})
		if exact := slices.IndexFunc(r.columns, func(c column) bool { return c.visibility == declared && c.name == name }); exact >= 0 {
			index = exact
		} else if r.namesColumn && strings.EqualFold(r.name, name) {
			index = 0
		}
		if index >= 0 {
			match := *r.columns[index].expression
			match.isDeclared, matches = true, append(matches, &match)
		}
	}
	return matches
}

func newAmbiguityError(name string, offset int) *sql.Error {
	return sql.Errorf(offset, "the name %.100s is ambiguous; qualify it with its table's alias in the query that joins them", name)
}

// resolveName returns the declared column of relations with the name, or else that field of their events.
func (b *binder) resolveName(relations []relation, name string, isQualified bool, offset int) *Expression {
	matches := b.listDeclaredColumns(relations, name, isQualified)
	if len(matches) > 1 {
		panic(newAmbiguityError(name, offset))
	} else if len(matches) == 0 {
		matches = listEventFields(relations, name, offset)
	}
	if len(matches) == 0 {
		return (&Expression{Operation: unresolvedName, Name: name, offset: offset}).seal()
	} else if len(matches) > 1 {
		return (&Expression{Operation: ambiguousName, Name: name, offset: offset, candidates: matches}).seal()
	}
	b.countNodes(matches[0].size-1, offset)
	return matches[0]
}

// listEventFields returns the field with the name of each table whose events are in relations.
func listEventFields(relations []relation, name string, offset int) (fields []*Expression) {
	for _, r := range relations {
		if r.isScanned {
			fields = append(fields, newField(name, offset))
			continue
		}
		for _, c := range r.columns {
			if c.visibility == carriedField && c.name == name {
				fields = append(fields, c.expression)
			}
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
	var columns []column
	for _, r := range relations {
		output.hasEvents, output.isScanned = output.hasEvents || r.hasEvents, output.isScanned || r.isScanned
		columns = append(columns, r.columns...)
	}
	for index := range columns {
		// A key of USING has the position of the leftmost column that it merges.
		if key := columns[index]; key.isMergedKey && key.visibility == declared {
			b.meter.Charge(5 * len(columns))
			if target := slices.IndexFunc(columns, func(c column) bool {
				return c.visibility == joinKey && !c.isMergedKey && strings.EqualFold(c.name, key.name)
			}); target > index {
				columns[index], columns[target] = columns[target], column{name: key.name, expression: key.expression}
			}
		}
		c := columns[index]
		if c.visibility == joinKey && isQualified {
			c.visibility = declared
		}
		if c.visibility <= eventObject {
			reference := *c.expression
			reference.offset, reference.aliasName, reference.isDeclared = star.Offset, "", true
			b.countNodes(reference.size, star.Offset)
			output.columns = append(output.columns, column{name: c.name, expression: &reference, visibility: c.visibility})
		}
	}
	return relations
}

// carryFields adds the named fields of the events in relations to output. If several relations have events, the names are ambiguous.
func (b *binder) carryFields(relations []relation, names []string, output *relation) {
	for _, name := range names {
		for _, field := range listEventFields(relations, name, 0) {
			b.countNodes(1+len(names)/100, 0)
			output.columns = append(output.columns, column{name: name, expression: field, visibility: carriedField})
		}
	}
}
