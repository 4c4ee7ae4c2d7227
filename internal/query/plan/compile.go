package plan

import (
	"errors"
	"strings"
	"unicode/utf8"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/sql"
)

const (
	// maxListLength bounds the select list, GROUP BY and ORDER BY.
	maxListLength = 1000
	// maxRowCount is the value at which LIMIT and OFFSET saturate, so that their sum cannot overflow.
	maxRowCount = 1 << 60
)

// Compile parses and binds request.SQL: a SELECT, or "DESCRIBE table [WHERE ...]", which returns the columns
// name, kind and count of every field. Equal requests give equal plans. Errors are *apierror.Error with a position.
func Compile(request Request) (*Plan, error) {
	stages, err := compileStatement(request)
	if err != nil {
		return nil, ConvertError(request.SQL, err)
	}
	if request.Cursor != "" {
		if err := stages[0].applyCursor(request.Cursor); err != nil {
			return nil, apierror.New(apierror.Invalid, "invalid_cursor", "%v", err)
		}
	}
	p := stages[request.Stage]
	if request.SortBound != nil {
		p.SortBound = *request.SortBound
	}
	if request.FindsSortBound && p.Shape == Events {
		p.FindsSortBound, p.Order, p.Outputs, p.Explain = true, p.Order[:1], nil, false
	}
	for _, stage := range stages {
		stage.EncodesValues = request.EncodesValues || stage.Stage > 0
		stage.digest = stage.computeDigest()
		if stages[0].Explain || request.FindsSortBound || request.DescribesColumns {
			continue
		} else if err := addWarningScans(request, stage); err != nil {
			return nil, ConvertError(request.SQL, err)
		}
	}
	footprint := &Footprint{}
	for _, stage := range stages {
		footprint.addPlan(stage)
	}
	if selected := request.WarningScan; selected != nil {
		p = p.WarningScans[selected.Index].Plan
		p.TimeRange = p.TimeRange.Intersect(selected.TimeRange)
	}
	if len(request.Grid) > 0 {
		p = p.WithGrid(request.Grid)
	}
	return p, nil
}

// SplitStage returns a request and an index in the Stages of its plan that together give the plan of r. The index is 0, and the request
// is r, if Compile modifies the selected stage.
func (r Request) SplitStage() (_ Request, stage int) {
	if r.SortBound == nil && !r.FindsSortBound && r.WarningScan == nil && len(r.Grid) == 0 {
		stage, r.Stage = r.Stage, 0
	}
	return r, stage
}

// ConvertError turns the byte offset of an *sql.Error into a 1-based character position, a line and a column.
func ConvertError(source string, err error) error {
	mistake, ok := errors.AsType[*sql.Error](err)
	if !ok {
		return err
	}
	before := source[:min(mistake.Offset, len(source))]
	line, column := strings.Count(before, "\n")+1, utf8.RuneCountInString(before[strings.LastIndex(before, "\n")+1:])+1
	position := utf8.RuneCountInString(before) + 1
	result := apierror.New(apierror.Invalid, "invalid_sql", "%s, at position %d (line %d, column %d)", mistake.Message, position, line, column)
	result.Position = position
	return result
}

func compileStatement(request Request) (stages []*Plan, err error) {
	statement, err := sql.Parse(request.SQL, request.Dialect)
	if err != nil {
		return nil, err
	}
	defer sql.RecoverError(&err)
	c := newCompilation(request)
	if statement.Describe {
		c.newBinder(environment{}).bindDescribe(statement)
	} else {
		root, _ := c.bindStage(statement, environment{}, demand{needsObject: true})
		b := binder{compilation: c, plan: root}
		for index, output := range root.Outputs {
			root.Outputs[index] = b.requireTimeInRange(output)
		}
	}
	c.partitionStages()
	root := c.stages[0]
	root.Explain, root.Stages, root.PendingSubqueries = statement.Explain, c.stages, c.pendingSubqueries
	return c.stages, nil
}

func (b *binder) bindDescribe(statement *sql.Statement) {
	b.scope = []relation{b.bindTable(statement.From)}
	b.bindWhere(statement.Where)
	b.completePlan(b.plan)
	summary, err := sql.Parse(`SELECT name, kind, sum(count) AS count GROUP BY name, kind`, sql.DuckDB)
	if err != nil {
		panic(err)
	}
	summary.OrderBy, summary.Limit, summary.Offset = statement.OrderBy, statement.Limit, statement.Offset
	b.bindSelect(summary, demand{})
	b.plan.Shape = Fields
}

// completePlan records the fields that p names, and rejects the names that are neither columns nor aliases.
func (b *binder) completePlan(p *Plan) {
	p.WalkExpressions(func(e *Expression) {
		switch isQuoted, isNamed := b.quotedNames[e.Name]; {
		case isNamed && e.Operation == Field:
			p.addNamedField(NamedField{Name: e.Name, isQuoted: isQuoted})
		case e.Operation == unresolvedName:
			panic(sql.Errorf(e.offset, "FROM has no column %.100s", e.Name))
		case e.Operation == ambiguousName:
			panic(newAmbiguityError(e.Name, e.offset))
		}
	})
}
