package plan

import (
	"math"

	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/query/sql"
	"github.com/zorvane/zorvane/internal/query/value"
)

const (
	// MaxIntermediateRows is the largest number of rows that a stage passes to another, and that a join or unnest produces.
	MaxIntermediateRows = 5_000_000
	// maxStageCount bounds the plans of one statement. Each use of a WITH item counts.
	maxStageCount = 64
)

// compilation is the state that the binders of all stages of a statement share.
//
// Invariant: the number of a stage depends only on the statement's text, so it means the same on every node, and before and after
// the results of subqueries are known.
type compilation struct {
	request Request
	stages  []*Plan
	// pendingSubqueries lists the stages whose results are missing in request.SubqueryResults, each after those that it needs.
	pendingSubqueries []int

	meter                                         function.Meter
	nodeCount, checkpointCount, foldedBytes       int
	remainingArgumentBytes, repeatedSubqueryCount int
}

func newCompilation(request Request) *compilation {
	c := &compilation{request: request, remainingArgumentBytes: maxArgumentBytes}
	for _, rows := range request.SubqueryResults {
		c.remainingArgumentBytes += maxSubqueryResultUses * len(rows)
	}
	c.meter.Checkpoint = func() {
		if c.checkpointCount++; c.checkpointCount > maxCheckpointCount {
			panic(sql.Errorf(0, "the statement's patterns and constant expressions take too long to compile"))
		}
	}
	return c
}

func newStageLimitError() *sql.Error {
	return sql.Errorf(0, "the statement has more than the limit of %d subqueries", maxStageCount)
}

// addStage gives p the next number.
func (c *compilation) addStage(p *Plan) *Plan {
	if len(c.stages) == maxStageCount {
		panic(newStageLimitError())
	}
	if p.Stage, p.MaxRowCount, p.SortBound = len(c.stages), MaxIntermediateRows, math.MaxInt64; p.Stage == 0 {
		p.MaxRowCount = MaxResultRows
	}
	c.stages = append(c.stages, p)
	return p
}

// bindStage compiles statement as a new stage.
func (c *compilation) bindStage(statement *sql.Statement, outer environment, needed demand) (*Plan, relation) {
	b := c.newBinder(outer)
	needed.needsObject = needed.needsObject || statement.Distinct
	b.bindFrom(statement, needed)
	output := b.bindSelect(statement, needed)
	b.completePlan(b.plan)
	return b.plan, output
}

// bindSubquery returns the values of the subquery's one column as constants or, until they are known, one Placeholder.
func (b *binder) bindSubquery(node *sql.Node) []*Expression {
	p, isRepeated := b.subqueryPlans[node.Text]
	if !isRepeated {
		var output relation
		p, output = b.bindStage(node.Query, b.addOuterRelations(b.scope), demand{})
		if p.MaxRowCount = MaxResultRows; len(output.columns) != 1 {
			panic(sql.Errorf(node.Offset, "the subquery has %d columns; expected 1", len(output.columns)))
		}
		b.subqueryPlans[node.Text] = p
	} else if b.repeatedSubqueryCount++; b.repeatedSubqueryCount+len(b.stages) > maxStageCount {
		// Each use decodes the result again.
		panic(newStageLimitError())
	}
	rows, isKnown := b.request.SubqueryResults[p.Stage]
	if !isKnown {
		if !isRepeated {
			b.pendingSubqueries = append(b.pendingSubqueries, p.Stage)
		}
		return []*Expression{(&Expression{Operation: Placeholder, Index: p.Stage, offset: node.Offset, staticType: p.Outputs[0].staticType}).seal()}
	}
	var constants []*Expression
	for v := range value.DecodeRows(rows, 1) {
		constant := newConstant(v, node.Offset)
		constant.isSubqueryResult, constant.isPredicateResult = true, p.Outputs[0].staticType == function.Boolean && v.Kind == value.Bool
		if known := p.Outputs[0].staticType; known.IsLocalTime() || known == function.ScalarParameter {
			constant.staticType = known
		}
		constants = append(constants, constant)
	}
	return constants
}

func (b *binder) bindScalarSubquery(node *sql.Node) *Expression {
	constants := b.bindSubquery(node)
	if len(constants) > 1 {
		panic(sql.Errorf(node.Offset, "the subquery has %d rows; expected at most 1", len(constants)))
	}
	return append(constants, newConstant(value.Value{}, node.Offset))[0]
}

func (b *binder) bindInSubquery(node *sql.Node) *Expression {
	subject, candidates := b.bind(node.Arguments[0]), b.bindSubquery(node.Arguments[1])
	if len(candidates) == 0 {
		// The subject stays, because a window function in it decides the number of stages.
		return b.newCall("and", node.Offset, newConstant(value.NewBool(false), node.Offset), b.newCall("is null", node.Offset, subject))
	}
	return b.newCall("in", node.Offset, append([]*Expression{subject}, candidates...)...)
}
