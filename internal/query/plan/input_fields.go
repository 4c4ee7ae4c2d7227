package plan

import (
	"slices"

	"github.com/zorvane/zorvane/internal/storage/batch"
)

// ListInputFields returns _time, and then the other fields from which a Groups plan computes its keys and accumulators. It returns nil
// for another plan, and for one that needs whole events. The result is equal for plans with one CacheKey.
func (p *Plan) ListInputFields() []*Expression {
	fields, isComplete := []*Expression{{Operation: Field, Name: batch.TimeName}}, p.Shape == Groups
	expressions := slices.Clone(p.GroupKeys)
	for _, accumulator := range p.Accumulators {
		if expressions = append(expressions, accumulator.Arguments...); accumulator.Filter != nil {
			expressions = append(expressions, accumulator.Filter)
		}
	}
	for _, expression := range expressions {
		expression.Walk(func(part *Expression) {
			if part.Operation != Field {
				isComplete = isComplete && (part.Operation == Call || part.Operation == Constant)
			} else if !slices.ContainsFunc(fields, func(field *Expression) bool { return field.Name == part.Name }) {
				fields = append(fields, part)
			}
		})
	}
	if !isComplete {
		return nil
	}
	return fields
}
