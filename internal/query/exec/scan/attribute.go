package scan

import (
	"slices"

	"github.com/zorvane/zorvane/internal/query/exec/vector"
	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/value"
)

// An attribute such as an event's level is a coalesce of dozens of fields and of its line, of which a row group usually needs one.

// getFieldConstraint returns the constraint that one of the fields in predicate must satisfy, or nil.
func getFieldConstraint(predicate *plan.Expression) *function.Constraint {
	if !predicate.IsCall(function.HasLevel) {
		return nil
	}
	return predicate.Kernel.Constraint
}

// containsField reports whether isMatch is true for a field that expression needs in the row group. p.Chunks has the field's chunks then.
func (p *pruner) containsField(expression *plan.Expression, rowGroup int, isMatch func() bool) bool {
	if expression.Operation == plan.Field {
		p.Chunks = p.footer.AppendChunks(p.Chunks[:0], rowGroup, expression.Name)
		return isMatch()
	}
	operands := expression.Arguments
	if expression.IsCall("coalesce") {
		operands = p.listNeededChoices(expression, rowGroup)
	}
	return slices.ContainsFunc(operands, func(operand *plan.Expression) bool { return p.containsField(operand, rowGroup, isMatch) })
}

// mayMatchSomeField reports whether a field in predicate may satisfy constraint.
func (p *pruner) mayMatchSomeField(predicate *plan.Expression, constraint *function.Constraint, rowGroup int) bool {
	if !allowsScalars(constraint) && !p.mayHaveTokens(constraint, rowGroup) {
		return false
	}
	return p.containsField(predicate, rowGroup, func() bool {
		for index := range p.Chunks {
			if p.mayMatchChunk(constraint, &p.Chunks[index], rowGroup) {
				return true
			}
		}
		return false
	})
}

// listNeededChoices returns the arguments of a coalesce that a row of the row group may take.
func (p *pruner) listNeededChoices(call *plan.Expression, rowGroup int) (choices []*plan.Expression) {
	for _, argument := range call.Arguments {
		if p.isAlwaysNull(argument, rowGroup) {
			continue
		}
		if choices = append(choices, argument); argument.Operation == plan.Field && isAlwaysPresent(p.footer.AppendChunks(p.Chunks[:0], rowGroup, argument.Name)) {
			break
		}
	}
	return choices
}

// evaluateNeededChoices evaluates a coalesce without the arguments that no row takes. It returns nil if there are none.
func (g *RowGroup) evaluateNeededChoices(call *plan.Expression, selection []uint32) *vector.Vector {
	narrowed, frame := *call, vector.Frame{Workspace: g.Workspace, Input: g, Selection: selection}
	switch narrowed.Arguments = g.indexes.listNeededChoices(call, g.index); len(narrowed.Arguments) {
	case len(call.Arguments):
		return nil
	case 0:
		return vector.NewConstantVector(value.Value{}, len(selection))
	case 1:
		return frame.Evaluate(narrowed.Arguments[0])
	}
	if narrowed.Arguments[0].Operation == plan.Constant {
		return frame.Evaluate(narrowed.Arguments[0])
	}
	kernel, err := call.Kernel.NewKernel(make([]*value.Value, len(narrowed.Arguments)))
	vector.AbortOnError(err)
	narrowed.Kernel = kernel
	return frame.Evaluate(&narrowed)
}

// estimateAttributeCost returns the number of stored bytes whose search takes as long as normalizing the attributes in predicate.
func (g *RowGroup) estimateAttributeCost(predicate *plan.Expression) (byteCount int64) {
	const bytesPerRow = 200
	predicate.Walk(func(part *plan.Expression) {
		if part.IsCall(function.NormalizeAttribute) {
			byteCount += bytesPerRow * int64(g.getMetadata().RowCount)
		}
	})
	return byteCount
}
