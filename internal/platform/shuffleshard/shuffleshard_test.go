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

func TestSelectionAcrossZonesUsesEveryZoneFirst(t *testing.T) {
	names := []string{"a0", "a1", "a2", "a3", "a4", "b0", "b1", "c0"}
	getNameAndZone := func(name string) (string, string) { return name, name[:1] }
	for index := range 1000 {
		key := fmt.Sprint("tenant-", index)
		all, unzoned := SelectAcrossZones(key, names, getNameAndZone, 100), Select(key, names, func(name string) string { return name }, 4)
		require.ElementsMatch(t, names, all)
		require.ElementsMatch(t, []byte("abc"), []byte{all[0][0], all[1][0], all[2][0]})
		require.Equal(t, unzoned[0], all[0])
		require.Equal(t, all[:1+index%7], SelectAcrossZones(key, names, getNameAndZone, 1+index%7))
		require.Equal(t, unzoned, SelectAcrossZones(key, names, func(name string) (string, string) { return name, "" }, 4))
	}
}
