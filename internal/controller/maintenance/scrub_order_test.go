package maintenance

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestNextNamesEqualThoseOfASortedList(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		name := rapid.StringMatching("[a-e]{1,2}")
		names, cursor, count := rapid.SliceOfN(name, 1, 60).Draw(t, "names"), name.Draw(t, "cursor"), rapid.IntRange(1, 8).Draw(t, "count")
		sorted := slices.Compact(slices.Sorted(slices.Values(names)))
		first, _ := slices.BinarySearch(sorted, cursor+"\x00")
		require.Equal(t, slices.Concat(sorted[first:], sorted[:first])[:min(count, len(sorted))], selectNextNames(func(yield func(string, int64) bool) {
			for _, name := range names {
				if !yield(name, 0) {
					return
				}
			}
		}, cursor, count))
	})
}
