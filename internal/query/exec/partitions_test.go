package exec_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/exec"
	"github.com/zorvane/zorvane/internal/query/exec/aggregate"
	"github.com/zorvane/zorvane/internal/query/plan"
)

func TestJoinOfDividedPartitionsHasEachPairOnce(t *testing.T) {
	const eventCount = 5000
	file := writeFile(t, generateEvents(eventCount, func(index int) fields {
		if index%5 == 0 {
			return fields{"id": index}
		}
		return fields{"id": index, "parent": fmt.Sprint(index / 5 * 5)}
	}))
	request := plan.Request{SQL: "SELECT count(*), count(p.id), sum(c.id - p.id) FROM logs c LEFT JOIN logs p ON c.parent = p.id"}
	root, err := plan.Compile(request)
	require.NoError(t, err)
	require.True(t, root.ReadsPartitions)
	for seed := range uint64(8) {
		random, budget := rand.New(rand.NewPCG(seed, 0)), newBudget(1<<30)
		options := exec.WithSpillLimits(exec.Options{Budget: budget}, 1+random.IntN(200), 1+random.IntN(200), 1<<(4+2*seed))
		var held []*aggregate.PartitionedGroups
		for _, stage := range root.Input.ListStages() {
			scanner := exec.NewExecutor(root.Stages[stage], options)
			require.NoError(t, scanner.ScanFile(t.Context(), file.footer, file))
			states, _, err := scanner.TakePartitions()
			require.NoError(t, err)
			scanner.Close()
			held = append(held, states)
		}
		consumer, middle := exec.NewExecutor(root, options), 1+random.IntN(aggregate.PartitionCount-1)
		for _, partitions := range []aggregate.PartitionRange{{End: middle}, {First: middle, End: aggregate.PartitionCount}} {
			var inputs []*exec.Executor
			for index, stage := range root.Input.ListStages() {
				inputs = append(inputs, exec.NewPartitionExecutor(root.Stages[stage], options))
				require.NoError(t, inputs[index].Merge(held[index].AppendRange(nil, partitions)))
			}
			require.NoError(t, consumer.AddPartitionedInput(inputs))
			for _, input := range inputs {
				input.Close()
			}
		}
		result, err := consumer.Finalize()
		require.NoError(t, err)
		require.Equal(t, "[[5000,4000,10000]]", string(result.Rows), "seed %d", seed)
		consumer.Close()
		require.Zero(t, budget.used.Load())
	}
}
