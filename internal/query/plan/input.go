package plan

import (
	"cmp"
	"slices"
	"strings"

	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/query/sql"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

// Input describes the rows of a plan that reads no files: the results of Stages one after another, or the rows of Left, joined with
// those of Right if that is set. With none of them it is one row without columns.
type Input struct {
	Stages []int
	// OutputColumns has the column of each output of Stages. The other columns have no values, and nothing reads them.
	OutputColumns []int
	// firstRankColumns maps each output that is a time to the first of the columns that are reserved for its tie ranks.
	firstRankColumns map[int]int
	// HasCounts is set if each row of Stages has one more column, the number of rows that it stands for.
	HasCounts   bool
	Left, Right *Input
	// A pair of rows matches if LeftKeys equal RightKeys and all Conditions are true. Columns of Right follow those of Left.
	LeftKeys, RightKeys, Conditions []*Expression
	// KeepsLeft and KeepsRight keep the rows of that side that have no match.
	KeepsLeft, KeepsRight bool
	// Windows and then Unnests each add a column.
	Windows, Unnests []*Expression
	ColumnCount      int
}

// ListStages returns the stages whose results in reads. in may be nil.
func (in *Input) ListStages() []int {
	if in == nil {
		return nil
	}
	return slices.Concat(in.Stages, in.Left.ListStages(), in.Right.ListStages())
}

func getRelationName(source *sql.Source) string { return cmp.Or(source.Alias, source.Table) }

func newColumn(index int, staticType function.Type) *Expression {
	return (&Expression{Operation: Column, Index: index, staticType: staticType}).seal()
}

// bindFrom sets the plan's Table or Input, and the scope.
func (b *binder) bindFrom(statement *sql.Statement, needed demand) {
	b.commonTables, needed = slices.Concat(b.commonTables, statement.With), computeDemand(statement, needed)
	b.countNodes(10+(len(b.commonTables)+len(needed.fieldNames))/10, 0)
	if statement.From == nil {
		b.plan.Input = &Input{}
		return
	}
	switch source, outer := b.expandCommonTable(statement.From); {
	case source.Table != "":
		b.scope = []relation{b.bindTable(source)}
	case len(source.Queries) == 1 && b.isEnabled(MergeProjections) && isProjection(source.Queries[0]):
		b.scope = []relation{renameRelation(b.mergeProjection(source.Queries[0], outer, needed), source)}
	default:
		b.plan.Input, b.scope = b.bindInput(statement.From, needed, 0)
	}
}

// expandCommonTable replaces the name of a WITH item by its query. It also returns the environment of the source's queries.
func (b *binder) expandCommonTable(source *sql.Source) (*sql.Source, environment) {
	for index, table := range slices.Backward(b.commonTables) {
		if source.Table != "" && strings.EqualFold(table.Name, source.Table) {
			expanded := *table.Source
			expanded.Alias = getRelationName(source)
			expanded.ColumnAliases = slices.Concat(source.ColumnAliases, expanded.ColumnAliases[min(len(source.ColumnAliases), len(expanded.ColumnAliases)):])
			return &expanded, environment{b.commonTables[:index], b.outerRelationNames}
		}
	}
	return source, b.environment
}

func (b *binder) bindTable(source *sql.Source) relation {
	b.plan.Table = strings.ToLower(source.Table) // The coordinator checks that the tenant has it.
	if b.request.Start != nil {
		b.plan.restrictTime([3]bool{false, true, true}, *b.request.Start)
	}
	if b.request.End != nil {
		b.plan.restrictTime([3]bool{true, false, false}, *b.request.End)
	}
	columns := []column{
		{name: batch.TimeName, expression: newField(batch.TimeName, 0)},
		{name: eventColumnName, expression: (&Expression{Operation: Event}).seal(), visibility: eventObject},
	}
	return renameRelation(relation{columns: columns, hasEvents: true, isScanned: true}, source)
}

func renameRelation(r relation, source *sql.Source) relation {
	for index, name := range source.ColumnAliases {
		if index == len(r.columns) || r.columns[index].visibility != declared {
			panic(sql.Errorf(source.Offset, "the alias %.60s has no column", name))
		}
		r.columns[index].name = name
	}
	r.name, r.namesColumn = getRelationName(source), source.IsFunction && source.ColumnAliases == nil
	return r
}

// isProjection reports whether each row of query depends on one row of its input, so that it needs no stage of its own.
func isProjection(query *sql.Statement) bool {
	var combinesRows func(*sql.Node) bool
	combinesRows = func(node *sql.Node) bool {
		_, isAggregate := aggregateFunctions[node.Text]
		return node.Kind == sql.Call && (isAggregate || node.Window != nil || node.Text == "unnest" || slices.ContainsFunc(node.Arguments, combinesRows))
	}
	return !query.Distinct && !query.GroupByAll && len(query.GroupBy)+len(query.OrderBy) == 0 && cmp.Or(query.Having, query.Qualify, query.Limit, query.Offset) == nil &&
		!slices.ContainsFunc(query.Outputs, func(output sql.Output) bool { return combinesRows(output.Node) })
}

// mergeProjection adds the input and the filter of query to the plan, and returns its outputs.
func (b *binder) mergeProjection(query *sql.Statement, outer environment, needed demand) relation {
	inner := *b
	inner.environment, inner.aliases, inner.subqueryPlans = outer, map[string]*Expression{}, map[string]*Plan{}
	inner.bindFrom(query, needed)
	output, _ := inner.bindOutputs(query.Outputs, demand{needed.fieldNames, true})
	inner.bindWhere(query.Where)
	b.plan.Outputs, b.plan.Columns = nil, nil
	for index, c := range output.columns {
		output.columns[index].expression = withoutAliasNames(c.expression)
	}
	return output
}

// bindInput compiles source to stages, whose columns are numbered from firstColumn.
func (b *binder) bindInput(source *sql.Source, needed demand, firstColumn int) (*Input, []relation) {
	if source.Join != nil {
		return b.bindJoin(source.Join, needed)
	}
	source, outer := b.expandCommonTable(source)
	queries := source.Queries
	if source.Table != "" {
		queries = []*sql.Statement{sql.SelectAll(&sql.Source{Table: source.Table, Offset: source.Offset})}
	}
	var stages []int
	var first relation
	alternatives := map[int][]*Expression{}
	for index, query := range queries {
		p, output := b.bindStage(query, outer, needed)
		for columnIndex, c := range output.columns {
			alternatives[columnIndex] = append(alternatives[columnIndex], c.expression)
		}
		if stages = append(stages, p.Stage); index == 0 {
			first = output
		} else if !slices.EqualFunc(first.columns, output.columns, func(x, y column) bool { return x.visibility == y.visibility }) {
			panic(sql.Errorf(source.Offset, "the operands of UNION must have the same number of columns, with * at the same position"))
		}
	}
	for index := range first.columns {
		common := findCommonType(alternatives[index])
		if common.MayBeTime() && slices.ContainsFunc(alternatives[index], func(e *Expression) bool { return !e.staticType.MayBeTime() }) {
			converted := b.readTime(newColumn(firstColumn+index, function.Unknown))
			converted.staticType, first.columns[index].expression = common, converted
		} else {
			first.columns[index].expression = newColumn(firstColumn+index, common)
		}
		first.columns[index].expression.maySaturate = first.columns[index].expression.maySaturate || mayAnySaturate(alternatives[index])
		first.columns[index].expression.isElement = alternatives[index][0].isElement
	}
	first.isScanned = false
	return b.newStageInput(stages...), []relation{renameRelation(first, source)}
}
