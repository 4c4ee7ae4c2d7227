package worker

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/storage/segment"
)

func TestFirstBatchIsOneClusteringWindow(t *testing.T) {
	// Row groups 0 and 1 are one window, and 2 to 4 the next. Row group 5 has the widest span.
	all := []segment.RowGroup{
		{MinTime: 0, MaxTime: 995}, {MinTime: 3, MaxTime: 999},
		{MinTime: 1000, MaxTime: 1990}, {MinTime: 1001, MaxTime: 1999}, {MinTime: 1002, MaxTime: 2000},
		{MinTime: math.MinInt64, MaxTime: math.MaxInt64},
	}
	require.Equal(t, 3, countOverlappingRowGroups(all, []int{4, 3, 2, 1, 0}, plan.NewestFirst))
	require.Equal(t, 2, countOverlappingRowGroups(all, []int{0, 1, 2, 3, 4}, plan.OldestFirst))
	require.Equal(t, 1, countOverlappingRowGroups(all, []int{4, 1}, plan.NewestFirst), "row groups in order of time")
	require.Equal(t, 1, countOverlappingRowGroups(all, []int{5, 4}, plan.NewestFirst))
	require.Equal(t, 16, countOverlappingRowGroups(all, slices.Repeat([]int{4}, 40), plan.NewestFirst))
}
