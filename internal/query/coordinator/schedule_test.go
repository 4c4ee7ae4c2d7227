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
			files[i] = catalogclient.File{Object: fmt.Sprint(i), Size: size, RowCount: size / 25, MinTime: minTime, MaxTime: minTime + 50, Revision: int64(i % 3)}
		}
		workerNames := []string{"a", "b", "c", "d"}[:rapid.IntRange(1, 4).Draw(t, "workerCount")]
		order := rapid.SampledFrom([]plan.TimeOrder{plan.Unordered, plan.NewestFirst, plan.OldestFirst}).Draw(t, "order")
		tasksPerWorker := rapid.IntRange(1, maxTasksPerWorker).Draw(t, "tasksPerWorker")
		s := newSchedule(slices.Clone(files), order, workerNames, tasksPerWorker, int64(1)<<rapid.IntRange(0, 40).Draw(t, "byteWindowExponent"))
		if rapid.Bool().Draw(t, "isLookup") {
			s.enableProbes()
		} else if rapid.Bool().Draw(t, "isLong") {
			s.limitTasksBySpeed()
		}

		neededRange, runCounts := plan.TimeRange{Max: 2000}, map[string]int{}
		var running []*scheduledTask
		for {
			for task := s.startTask(neededRange); task != nil; task = s.startTask(neededRange) {
				running = append(running, task)
				require.LessOrEqual(t, s.runningCounts[task.workerIndex], tasksPerWorker)
			}
			if len(running) == 0 {
				break
			}
			index := rapid.IntRange(0, len(running)-1).Draw(t, "finishedTask")
			var deferredFiles []int
			for position, file := range running[index].files {
				if running[index].isProbe && rapid.Bool().Draw(t, "isDeferred") {
					deferredFiles = append(deferredFiles, position)
				} else {
					runCounts[file.Object]++
				}
			}
			s.finishTask(running[index], deferredFiles...)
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

// newLookupSchedule returns the probes of 10,000 files of 320 MiB, one for each unit of time, within the default byte window.
func newLookupSchedule(order plan.TimeOrder) *schedule {
	files := make([]catalogclient.File, 10_000)
	for i := range files {
		files[i] = catalogclient.File{Object: fmt.Sprint(i), Size: 320 << 20, RowCount: 16 << 20, MinTime: int64(i), MaxTime: int64(i), Revision: 1}
	}
	s := newSchedule(files, order, []string{"a", "b", "c"}, maxTasksPerWorker, 16<<30)
	s.enableProbes()
	return s
}

// startTasks returns the tasks that can start, and the number of their files.
func startTasks(s *schedule, neededRange plan.TimeRange) (tasks []*scheduledTask, fileCount int) {
	for task := s.startTask(neededRange); task != nil; task = s.startTask(neededRange) {
		tasks, fileCount = append(tasks, task), fileCount+len(task.files)
	}
	return tasks, fileCount
}

func deferAllFiles(s *schedule, tasks []*scheduledTask) {
	for _, task := range tasks {
		indexes := make([]int, len(task.files))
		for index := range indexes {
			indexes[index] = index
		}
		s.finishTask(task, indexes...)
	}
}

func TestProbesAreChargedForTheirReadsAndDeferredFilesInFull(t *testing.T) {
	s := newLookupSchedule(plan.Unordered)
	tasks, fileCount := startTasks(s, plan.AllTime())
	require.Greater(t, fileCount, 1000)
	deferAllFiles(s, tasks)
	_, fileCount = startTasks(s, plan.AllTime())
	require.LessOrEqual(t, fileCount, (16<<30)/(320<<20)+1)
}

func TestOrderedLookupProbesFurtherOnlyIfFiltersExcludeFiles(t *testing.T) {
	s := newLookupSchedule(plan.NewestFirst)
	tasks, fileCount := startTasks(s, plan.AllTime())
	require.Equal(t, maxProbedFiles, fileCount)
	for _, task := range tasks {
		s.finishTask(task)
	}
	tasks, fileCount = startTasks(s, plan.AllTime())
	require.Equal(t, maxProbedFiles*rowWindowGrowth, fileCount)

	deferAllFiles(s, tasks)
	tasks, fileCount = startTasks(s, plan.AllTime())
	require.Equal(t, 1, fileCount)
	require.False(t, tasks[0].isProbe)
	require.EqualValues(t, 10_000-maxProbedFiles-1, tasks[0].files[0].MaxTime)
}

func TestShardGrowsWithUsage(t *testing.T) {
	var state tenantState
	require.Equal(t, 4, state.updateShardSize(1<<20))
	require.Equal(t, 512, state.updateShardSize(500<<30))
	require.Equal(t, 512, state.updateShardSize(1<<20))
}
