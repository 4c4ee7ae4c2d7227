package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConcurrentScansOfOneFileSpreadOverTheShard(t *testing.T) {
	const fileBytes = 32 << 20
	var loads workerLoads
	names, taskCounts := []string{"a", "b", "c"}, make([]int, 3)
	var accounts []*loadAccount
	for range 30 {
		account := loads.openAccount(names)
		taskCounts[account.placeTask(1, fileBytes, true)]++
		accounts = append(accounts, account)
	}
	require.Equal(t, []int{9, 13, 8}, taskCounts)

	account := loads.openAccount(names)
	require.Equal(t, 1, account.placeTask(1, fileBytes, false), "a refresh stays with its cached results")
	require.Equal(t, 1, account.placeTask(1, minMovedTaskBytes-1, true))
	for _, account := range append(accounts, account) {
		account.close()
	}
	require.Empty(t, loads.bytes)
	require.Zero(t, loads.taskCount)
}

func TestQueryThatRunsAloneKeepsItsWorkers(t *testing.T) {
	account := new(workerLoads).openAccount([]string{"a", "b", "c"})
	for range 10 {
		require.Equal(t, 2, account.placeTask(2, 32<<20, true))
	}
}
