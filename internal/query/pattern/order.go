package pattern

import (
	"cmp"
	"slices"

	"github.com/zorvane/zorvane/internal/api"
)

// GrowthOffset is added to both counts of a pattern before they are divided. A single new line then ranks like a threefold growth.
const GrowthOffset = 0.5

// Sort orders patterns by descending growth against the baseline, and then by count. Without a baseline, that is the order by count.
func Sort(patterns []api.Pattern) {
	computeGrowth := func(p api.Pattern) float64 {
		return (float64(p.Count) + GrowthOffset) / (float64(p.BaselineCount) + GrowthOffset)
	}
	slices.SortFunc(patterns, func(a, b api.Pattern) int {
		return cmp.Or(cmp.Compare(computeGrowth(b), computeGrowth(a)), cmp.Compare(b.Count, a.Count), cmp.Compare(a.Pattern, b.Pattern))
	})
}
