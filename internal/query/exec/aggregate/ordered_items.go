package aggregate

import (
	"slices"
	"strings"

	"github.com/zorvane/zorvane/internal/query/exec/vector"
	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/value"
)

// maxConcatenationBytes bounds one result of list or string_agg.
const maxConcatenationBytes = 32 << 20

// concatenateItems computes plan.ItemList or plan.JoinedItems. It reorders items.
func (q *sampleSet) concatenateItems(temporary *vector.Arena, aggregate plan.Aggregate, items []sampleItem) value.Value {
	if len(items) == 0 {
		return value.Value{}
	}
	items = q.joinItems(items)
	slices.SortFunc(items, func(a, b sampleItem) int {
		q.Meter.Charge(30)
		return strings.Compare(q.getValue(a).Text, q.getValue(b).Text)
	})
	kind, text, separator := value.String, []byte(nil), ""
	if aggregate.Statistic == plan.ItemList {
		kind, separator = value.Array, "["
	}
	for _, item := range items {
		element, count := function.DecodeItem(q.getValue(item).Text), item.getCount()
		if aggregate.SkipsRepeats {
			count = 1
		}
		for range count {
			if text, separator = append(text, separator...), aggregate.Separator; kind == value.Array {
				text = element.AppendJSON(text)
			} else {
				text = append(text, element.String()...)
			}
			if q.Meter.Charge(50 + len(element.Text)); len(text) > maxConcatenationBytes {
				vector.AbortOnError(vector.NewEvaluationError("a result of list or string_agg is larger than the limit of 32 MiB"))
			}
		}
	}
	if kind == value.Array {
		text = append(text, ']')
	}
	// The arena charges the copy to the query's memory.
	return value.Value{Kind: kind, Text: value.ViewString(append(temporary.NewBytes(len(text))[:0], text...))}
}
