package devcluster

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMemoryBudgetsFollowASmallMachine(t *testing.T) {
	workers := role{name: "query-worker", count: 3}
	t.Setenv("ZORVANE_QUERY_MEMORY_MIB", "")
	t.Setenv("ZORVANE_CACHE_MIB", "")
	t.Setenv("ZORVANE_BLOCK_CACHE_MIB", "")
	require.Equal(t, []string{"ZORVANE_QUERY_MEMORY_MIB=1638", "ZORVANE_CACHE_MIB=409", "ZORVANE_BLOCK_CACHE_MIB=409"}, listMemoryVariables(workers, 16<<30))
	require.Equal(t, []string{"ZORVANE_QUERY_MEMORY_MIB=256", "ZORVANE_CACHE_MIB=64", "ZORVANE_BLOCK_CACHE_MIB=64"}, listMemoryVariables(workers, 1<<30))
	require.Empty(t, listMemoryVariables(workers, 64<<30), "a large machine keeps the defaults")
	require.Empty(t, listMemoryVariables(workers, 0))
	t.Setenv("ZORVANE_CACHE_MIB", "0")
	require.Equal(t, []string{"ZORVANE_QUERY_MEMORY_MIB=1638", "ZORVANE_BLOCK_CACHE_MIB=409"}, listMemoryVariables(workers, 16<<30))
}
