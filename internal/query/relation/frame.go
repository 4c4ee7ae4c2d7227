package relation

import (
	"sort"

	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/value"
)

// findFrameBound returns the first position of the current row's frame or, if isEnd is set, the one after its last.
func (p *partition) findFrameBound(bound plan.FrameBound, isEnd bool) int {
	rowCount, peerBound, minOrder := len(p.rows), p.firstPeer, 0
	if isEnd {
		peerBound, minOrder = p.peerEnd, 1
	}
	switch {
	case bound.Direction != 0 && bound.Distance.Kind == value.Null:
		return max(bound.Direction, 0) * rowCount
	case p.CountsRows:
		return max(0, min(p.position+minOrder+bound.Direction*int(min(bound.Distance.Bits, int64(rowCount))), rowCount))
	case bound.Direction == 0 || p.sortKeys[0][p.rows[p.position]].Kind == value.Null:
		return peerBound
	}
	keys, shift := p.sortKeys[0], function.Subtract
	if bound.Direction > 0 != p.Orders[0].Descending {
		shift = function.Add
	}
	key := keys[p.rows[p.position]].AsNumber()
	limit := requireSuccess(shift(key, bound.Distance))
	if !value.IsComparable(limit, key) {
		requireSuccess(value.Errorf("RANGE cannot apply the distance %s to the %s %.40q", bound.Distance, key.Kind, key))
	}
	return sort.Search(rowCount, func(position int) bool {
		p.meter.Charge(30)
		return value.CompareInOrder(keys[p.rows[position]].AsNumber(), limit, p.Orders[0]) >= minOrder
	})
}

// summary is the aggregate of count values.
type summary struct {
	result value.Value
	count  int64
}

// slidingAggregator aggregates frames in constant amortized time if their bounds do not decrease, and needs no inverse operation.
//
// Invariant: suffixes[i] is the summary of the positions [i, middle) for i in [start, middle), and tail is that of [middle, end).
type slidingAggregator struct {
	// combine is associative. It is nil for a function that is no aggregate.
	combine            func(earlier, later value.Value) value.Value
	isNumeric          bool
	suffixes           []summary
	tail               summary
	start, middle, end int
}

func (b *builder) newSlidingAggregator(call *plan.Expression, rowCount int) (a slidingAggregator) {
	selectIf := func(takesLater func(earlier, later value.Value) bool) {
		a.combine = func(earlier, later value.Value) value.Value {
			if takesLater(earlier, later) {
				return later
			}
			return earlier
		}
	}
	switch {
	case call.Name == "sum" || call.Name == "avg":
		a.combine, a.isNumeric = func(x, y value.Value) value.Value { return requireSuccess(function.Add(x, y)) }, true
	case call.Name == "min" || call.Name == "max":
		order := value.SortOrder{Descending: call.Name == "max"}
		selectIf(func(earlier, later value.Value) bool { return value.CompareInOrder(later, earlier, order) < 0 })
	case call.Window.IgnoresNulls:
		selectIf(func(_, _ value.Value) bool { return call.Name == "last_value" })
	default:
		return a
	}
	a.suffixes = allocate[summary](b, rowCount)
	return a
}

// warnAboutSkippedValues adds a warning if call is an aggregate that skips some of arguments[0], the values of its subject.
func (b *builder) warnAboutSkippedValues(call *plan.Expression, arguments [][]value.Value) {
	isExtreme := call.Name == "min" || call.Name == "max"
	if !isExtreme && call.Name != "sum" && call.Name != "avg" {
		return
	}
	hasNumber, otherCount := false, int64(0)
	for _, v := range arguments[0] {
		b.meter.Charge(10)
		if isExtreme && v.GetSortValue().IsNumber() || v.AsNumber().IsNumber() {
			hasNumber = true
		} else if v.Kind != value.Null && v.Kind < value.Time {
			otherCount++
		}
	}
	if otherCount > 0 && (hasNumber || !isExtreme) {
		b.warnings = append(b.warnings, plan.FormatSkipWarning("the window function "+call.Name, otherCount, isExtreme))
	}
}

func (a *slidingAggregator) summarizeValue(v value.Value) summary {
	if a.isNumeric {
		if v = v.AsNumber(); v.Kind.Class() == value.Time {
			requireSuccess(value.Errorf("%s", function.TimeAggregateMessage))
		}
	}
	if v.Kind == value.Null || a.isNumeric && v.Kind.Class() != value.Int && v.Kind != value.Interval {
		return summary{}
	}
	return summary{v, 1}
}

func (a *slidingAggregator) mergeSummaries(earlier, later summary) summary {
	if earlier.count == 0 {
		return later
	} else if later.count == 0 {
		return earlier
	}
	return summary{a.combine(earlier.result, later.result), earlier.count + later.count}
}

func (p *partition) aggregateFrame(name string, start, end int) value.Value {
	a := &p.aggregator
	if start < a.start || start > a.middle || end < a.end {
		a.start, a.middle, a.end, a.tail = start, end, end, summary{}
		for position, suffix := end-1, (summary{}); position >= start; position-- {
			p.meter.Charge(30)
			suffix = a.mergeSummaries(a.summarizeValue(p.getArgument(0, position)), suffix)
			a.suffixes[position] = suffix
		}
	}
	for ; a.end < end; a.end++ {
		p.meter.Charge(30)
		a.tail = a.mergeSummaries(a.tail, a.summarizeValue(p.getArgument(0, a.end)))
	}
	total := a.tail
	if start < a.middle {
		total = a.mergeSummaries(a.suffixes[start], total)
	}
	if name == "avg" && total.count > 0 {
		return function.Divide(total.result, value.NewInt(total.count))
	}
	return total.result
}
