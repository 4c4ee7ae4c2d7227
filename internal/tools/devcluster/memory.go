package devcluster

import (
	"fmt"
	"os"
)

// memoryBudget is a flag that bounds a role's memory.
type memoryBudget struct {
	role, variable string
	// machineShare is the fraction of the machine's memory for all nodes of the role. Heaps grow to about 1.5 times their budgets.
	machineShare float64
	// defaultMiB is the default of the flag.
	minMiB, defaultMiB int64
}

var memoryBudgets = []memoryBudget{
	{"query-worker", "ZORVANE_QUERY_MEMORY_MIB", 0.3, 256, 4096},
	{"query-worker", "ZORVANE_CACHE_MIB", 0.075, 64, 1024},
	{"query-worker", "ZORVANE_BLOCK_CACHE_MIB", 0.075, 64, 1024},
	{"compactor", "ZORVANE_COMPACTION_MEMORY_MIB", 0.1, 256, 2048},
	{"gateway", "ZORVANE_REQUEST_MEMORY_MIB", 0.05, 256, 1024},
	{"gateway", "ZORVANE_REPLY_MEMORY_MIB", 0.1, 256, 2048},
}

// listMemoryVariables returns the environment variables that lower the budgets of r to what a machine of machineBytes can hold.
// It leaves those that the user has set. A machineBytes of 0 means that the size is unknown.
func listMemoryVariables(r role, machineBytes int64) (variables []string) {
	for _, budget := range memoryBudgets {
		sizeMiB := max(int64(float64(machineBytes>>20)*budget.machineShare)/int64(r.count), budget.minMiB)
		if budget.role == r.name && machineBytes > 0 && sizeMiB < budget.defaultMiB && os.Getenv(budget.variable) == "" {
			variables = append(variables, fmt.Sprint(budget.variable, "=", sizeMiB))
		}
	}
	return variables
}
