package plan

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/query/sql"
	"github.com/zorvane/zorvane/internal/query/value"
)

// maxWarningScanCount bounds the WarningScans of one stage.
const maxWarningScanCount = 8

// WarningScan finds values that a comparison of a stage cannot treat as its author expects. The stage itself cannot, because its
// indexes skip the rows that fail the comparison. The Plan omits the comparison, so its cached results serve every bound.
type WarningScan struct {
	// Plan has one output, and the table or the Input of the stage.
	Plan *Plan
	// formatWarning takes the values of that output.
	formatWarning func(values []value.Value) string
}

// WarningScanRequest selects one of the WarningScans of a stage, and restricts it to TimeRange.
type WarningScanRequest struct {
	Index     int
	TimeRange TimeRange
}

// ListWarnings returns the warning, if any, for rows, the result of s.Plan.
func (s WarningScan) ListWarnings(rows []byte) []string {
	if warning := s.formatWarning(slices.Collect(value.DecodeRows(rows, 1))); warning != "" {
		return []string{warning}
	}
	return nil
}

// addWarningScans sets stage.WarningScans. REQUIRES: the TimeRange of stage is final.
func addWarningScans(request Request, stage *Plan) (err error) {
	defer sql.RecoverError(&err)
	for _, key := range stage.Order[:min(stage.explicitKeyCount, len(stage.Order))] {
		addOrderScan(request, stage, key.Expression)
	}
	scannedSubjects := map[[sha256.Size]byte]bool{}
	stage.WalkExpressions(func(e *Expression) {
		for index, argument := range e.Arguments {
			if isBoundWithoutPlainNumber(argument) && !scannedSubjects[argument.Arguments[0].digest] {
				scannedSubjects[argument.Arguments[0].digest] = true
				term := e.Arguments[index : index+1]
				if index+1 < len(e.Arguments) && e.Arguments[index+1].IsSearchFallback() {
					term = e.Arguments[index : index+2]
				}
				addPlainNumberScan(request, stage, term)
			}
		}
	})
	return nil
}

// addWarningScan adds a scan of the rows that satisfy each conjunct of stage without a comparison for which isOmitted is true.
// bindOutput completes its plan, and returns the output.
func addWarningScan(request Request, stage *Plan, isOmitted func(*Expression) bool, bindOutput func(*binder) *Expression, formatWarning func([]value.Value) string) {
	if len(stage.WarningScans) == maxWarningScanCount {
		return
	}
	// With a compilation of its own, the scan does not count toward the limits of the statement.
	b := newCompilation(request).newBinder(environment{})
	p := b.plan
	p.Stage, p.Table, p.Input, p.TimeRange, p.Shape, p.EncodesValues = stage.Stage, stage.Table, stage.Input, stage.TimeRange, Groups, true
	p.Filter = slices.DeleteFunc(slices.Clone(stage.Filter), func(conjunct *Expression) bool { return conjunct.canFail || containsExpression(conjunct, isOmitted) })
	p.Columns, p.Outputs = []string{"value"}, []*Expression{bindOutput(b)}
	b.completeOrder()
	p.digest = p.computeDigest()
	stage.WarningScans = append(stage.WarningScans, WarningScan{Plan: p, formatWarning: formatWarning})
}

func containsExpression(root *Expression, isMatch func(*Expression) bool) bool {
	return root != nil && (isMatch(root) || slices.ContainsFunc(root.Arguments, func(e *Expression) bool { return containsExpression(e, isMatch) }))
}

// describeSubject returns the text of an expression over the rows of p.
func (p *Plan) describeSubject(subject *Expression) string {
	if p.Input != nil { // The columns of an Input have no names.
		return "column"
	}
	return fmt.Sprintf("%.200s", p.describeList(subject))
}

// addOrderScan adds a scan if stage also compares the sort key by range with a string, as keyset paging does.
func addOrderScan(request Request, stage *Plan, key *Expression) {
	rowKey := key
	if key.Operation == GroupKey {
		rowKey = stage.GroupKeys[key.Index]
	} else if stage.Shape != Events {
		return
	}
	if rowKey.IsCall(function.ExactKey) {
		rowKey = rowKey.Arguments[0]
	}
	isBound := func(e *Expression) bool {
		if e.Operation != Call || e.Kernel.Accepts == nil || e.Kernel.Accepts[0] == e.Kernel.Accepts[2] {
			return false
		}
		subject, bound := e.Arguments[0], e.Arguments[1]
		return (subject.digest == key.digest || subject.digest == rowKey.digest) && (bound.Constant.Kind == value.String || bound.parameterText != "")
	}
	if rowKey.staticType.IsTemporal() || stage.Shape == Fields ||
		!slices.ContainsFunc(append(slices.Clone(stage.Filter), stage.Having), func(e *Expression) bool { return containsExpression(e, isBound) }) {
		return
	}
	addWarningScan(request, stage, isBound, func(b *binder) *Expression {
		b.plan.GroupKeys = []*Expression{b.newCall(function.FindOrderClasses, key.offset, rowKey)}
		return (&Expression{Operation: GroupKey}).seal()
	}, func(classSets []value.Value) string {
		commonClasses := int64(-1)
		for _, classes := range classSets {
			if classes.Kind != value.Null {
				commonClasses &= classes.Bits
			}
		}
		if commonClasses != 0 {
			return ""
		}
		return fmt.Sprintf("the sort key %[1]s mixes numbers and other text, which ORDER BY and a comparison with a string put in different orders, "+
			"so paging by it can skip or repeat rows; to treat every value as text, sort and compare '#' || %[1]s, with '#' before the bound too; "+
			"to keep only the numbers, compare with a number", stage.describeSubject(rowKey))
	})
}

// isBoundWithoutPlainNumber reports whether e is the comparison of a field with a search bound such as 200ms.
func isBoundWithoutPlainNumber(e *Expression) bool {
	return e.IsCall(function.SearchValue) && function.SkipsPlainNumbers(e.Arguments[1].Constant.Text, e.Arguments[2].Constant.Text)
}

// addPlainNumberScan counts the events in which a search bound skips a number without a unit. term holds the comparison with the field,
// and its fallback for the events without that field.
func addPlainNumberScan(request Request, stage *Plan, term []*Expression) {
	subject, bound := term[0].Arguments[0], term[0].Arguments[2].Constant.Text
	if subject.canFail {
		return
	}
	isBound := func(e *Expression) bool {
		return isBoundWithoutPlainNumber(e) && e.Arguments[0].digest == subject.digest
	}
	addWarningScan(request, stage, isBound, func(b *binder) *Expression {
		var alternatives []*Expression
		for _, part := range term {
			alternatives = append(alternatives, b.rewrite(part, b.matchPlainNumbers))
		}
		predicate := alternatives[0]
		if len(alternatives) > 1 {
			predicate = b.newCall("or", subject.offset, alternatives...)
		}
		b.plan.Filter = append(b.plan.Filter, predicate)
		return b.bindAggregate(&sql.Node{Kind: sql.Call, Text: "count"})
	}, func(counts []value.Value) string {
		if counts[0].Bits == 0 {
			return ""
		}
		events := fmt.Sprintf("%d events", counts[0].Bits)
		if counts[0].Bits == 1 {
			events = "1 event"
		}
		return fmt.Sprintf("search: %.40q was not compared with %s in which %s is a number without a unit; to compare those, write the bound as a plain number in their unit",
			bound, events, stage.describeSubject(subject))
	})
}

// matchPlainNumbers returns e with the term function.TermPlainNumber if it is a call of a search function, and otherwise nil.
func (b *binder) matchPlainNumbers(e *Expression) *Expression {
	if e.Kernel == nil || e.Name != function.SearchValue && e.Name != function.SearchMembers && e.Name != function.SearchNested {
		return nil
	}
	arguments, emptyText := slices.Clone(e.Arguments), newConstant(value.NewString(""), e.offset)
	arguments[1], arguments[2] = newConstant(value.NewString(function.TermPlainNumber), e.offset), emptyText
	if e.Name == function.SearchNested {
		arguments[4] = emptyText
	}
	return b.newCall(e.Name, e.offset, arguments...)
}
