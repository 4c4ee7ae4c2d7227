package coordinator

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/worker"
)

func TestScheduleRunsEachNeededFileOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		files := make([]catalogclient.File, rapid.IntRange(0, 400).Draw(t, "fileCount"))
		for i := range files {
			size, minTime := int64(1)<<rapid.IntRange(8, 30).Draw(t, "sizeExponent"), rapid.Int64Range(0, 1000).Draw(t, "minTime")
			files[i] = catalogclient.File{Object: fmt.Sprint(i), Size: size, RowCount: size / 25, MinTime: minTime, MaxTime: minTime + 50}
		}
		workerNames := []string{"a", "b", "c", "d"}[:rapid.IntRange(1, 4).Draw(t, "workerCount")]
		order := rapid.SampledFrom([]plan.TimeOrder{plan.Unordered, plan.NewestFirst, plan.OldestFirst}).Draw(t, "order")
		tasksPerWorker := rapid.IntRange(1, maxTasksPerWorker).Draw(t, "tasksPerWorker")
		s := newSchedule(slices.Clone(files), order, workerNames, tasksPerWorker, int64(1)<<rapid.IntRange(0, 40).Draw(t, "byteWindowExponent"))

		neededRange, runCounts := plan.TimeRange{Max: 2000}, map[string]int{}
		var running []*scheduledTask
		for {
			for task := s.startTask(neededRange); task != nil; task = s.startTask(neededRange) {
				running = append(running, task)
				require.LessOrEqual(t, s.workers[task.workerIndex].runningCount, tasksPerWorker)
			}
			if len(running) == 0 {
				break
			}
			index := rapid.IntRange(0, len(running)-1).Draw(t, "finishedTask")
			for _, file := range running[index].files {
				runCounts[file.Object]++
			}
			s.finishTask(running[index])
			running = slices.Delete(running, index, index+1)
			neededRange.Min += rapid.Int64Range(0, 5).Draw(t, "rangeStep")
		}
		for i := range files {
			if runCounts[files[i].Object] != 1 {
				require.Zero(t, runCounts[files[i].Object])
				require.False(t, neededRange.Overlaps(worker.GetTimeRange(&files[i])))
			}
		}
		require.Equal(t, len(files), len(runCounts)+s.skippedFileCount)
	})
}

func TestShardGrowsWithUsage(t *testing.T) {
	var state tenantState
	require.Equal(t, 4, state.updateShardSize(1<<20))
	require.Equal(t, 512, state.updateShardSize(500<<30))
	require.Equal(t, 512, state.updateShardSize(1<<20))
}
