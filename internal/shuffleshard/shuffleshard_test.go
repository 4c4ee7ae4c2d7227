package shuffleshard

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSelectionIsBalancedNestedAndStable(t *testing.T) {
	var names []string
	for index := range 20 {
		names = append(names, fmt.Sprint("worker-", index))
	}
	getName := func(name string) string { return name }
	firstCounts := map[string]int{}
	for index := range 20000 {
		key := fmt.Sprint("tenant-", index)
		shard := Select(key, names, getName, 4)
		firstCounts[shard[0]]++
		require.Equal(t, shard[0], names[Pick(key, names)])
		require.Equal(t, shard[:2], Select(key, names, getName, 2))
		if !slices.Contains(shard, names[0]) {
			require.Equal(t, shard, Select(key, names[1:], getName, 4))
		}
	}
	for _, name := range names {
		require.InEpsilon(t, 1000, firstCounts[name], 0.15)
	}
}
