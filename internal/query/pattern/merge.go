package pattern

import (
	"cmp"
	"hash/maphash"
	"iter"
	"math"
	"slices"

	"github.com/zorvane/zorvane/internal/api"
)

const (
	// minVariantCount is the number of patterns that must differ in one word alone for it to be a variable. Fewer are often
	// alternatives that matter, such as "started" and "failed".
	minVariantCount = 8
	// minConstantBytes keeps unrelated short messages apart.
	minConstantBytes = 8
)

// listWords yields the bounds of each word of text.
func listWords(text string) iter.Seq2[int, int] {
	return func(yield func(start, end int) bool) {
		for start, end := 0, 0; end <= len(text); end++ {
			if end < len(text) && !isSeparator[text[end]] {
				continue
			}
			if end > start && !yield(start, end) {
				return
			}
			start = end + 1
		}
	}
}

// Merge joins the patterns that differ in one variable word.
func Merge(patterns []api.Pattern) (merged []api.Pattern) {
	seed, variantCounts := maphash.MakeSeed(), map[uint64]int{}
	hashRest := func(text string, start, end int) uint64 {
		return maphash.Comparable(seed, [2]string{text[:start], text[end:]})
	}
	for _, p := range patterns {
		for start, end := range listWords(p.Pattern) {
			variantCounts[hashRest(p.Pattern, start, end)]++
		}
	}
	indexes := map[string]int{}
	for _, p := range patterns {
		general, bestCount := p.Pattern, minVariantCount-1
		for start, end := range listWords(p.Pattern) {
			if count := variantCounts[hashRest(p.Pattern, start, end)]; count > bestCount && len(p.Pattern)-(end-start) >= minConstantBytes {
				general, bestCount = p.Pattern[:start]+Wildcard+p.Pattern[end:], count
			}
		}
		index, exists := indexes[general]
		if !exists {
			index, indexes[general], merged = len(merged), len(merged), append(merged, api.Pattern{Pattern: general})
		}
		merged[index].Count += p.Count
		merged[index].BaselineCount += p.BaselineCount
	}
	return merged
}

// Sort orders response.Patterns by the G-statistic of their change in share, and then by count.
func Sort(response *api.PatternsResponse) {
	share := float64(response.Count) / float64(max(response.Count+response.BaselineCount, 1))
	computeChange := func(p api.Pattern) float64 {
		computeTerm := func(count int64, expectedShare float64) float64 {
			if count == 0 {
				return 0
			}
			return float64(count) * math.Log(float64(count)/(expectedShare*float64(p.Count+p.BaselineCount)))
		}
		return computeTerm(p.Count, share) + computeTerm(p.BaselineCount, 1-share)
	}
	slices.SortFunc(response.Patterns, func(a, b api.Pattern) int {
		return cmp.Or(cmp.Compare(computeChange(b), computeChange(a)), cmp.Compare(b.Count, a.Count), cmp.Compare(a.Pattern, b.Pattern))
	})
}
