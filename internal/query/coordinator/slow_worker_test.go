package coordinator

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/query/plan"
)

// simulateScan returns the time at which a schedule of taskCount tasks ends, if worker i runs one in each taskDurations[i].
func simulateScan(taskCount int, taskDurations []int, isLimited bool) (end int) {
	files := make([]catalogclient.File, taskCount)
	for index := range files {
		files[index] = catalogclient.File{Object: fmt.Sprint(index), Size: maxTaskBytes}
	}
	s := newSchedule(files, plan.Unordered, []string{"a", "b", "c", "d", "e", "f"}[:len(taskDurations)], maxTasksPerWorker, 16<<30)
	if isLimited {
		s.limitTasksBySpeed()
	}
	type runningTask struct {
		*scheduledTask
		end int
	}
	var running []runningTask
	for busyUntil := make([]int, len(taskDurations)); ; running = running[1:] {
		tasks, _ := startTasks(s, plan.AllTime())
		for _, task := range tasks {
			busyUntil[task.workerIndex] = max(busyUntil[task.workerIndex], end) + taskDurations[task.workerIndex]
			running = append(running, runningTask{task, busyUntil[task.workerIndex]})
		}
		if len(running) == 0 {
			return end
		}
		slices.SortStableFunc(running, func(a, b runningTask) int { return a.end - b.end })
		end = running[0].end
		s.finishTask(running[0].scheduledTask)
	}
}

func TestLongScanGivesSlowWorkerFewTasks(t *testing.T) {
	const taskCount = 2000
	for _, durations := range [][]int{{10, 10, 10, 10, 10, 10}, {10, 10, 10, 15, 20, 30}, {10, 10, 10, 10, 10, 100}} {
		var tasksPerUnit float64
		for _, duration := range durations {
			tasksPerUnit += 1 / float64(duration)
		}
		minEnd, end := taskCount/tasksPerUnit, simulateScan(taskCount, durations, true)
		t.Logf("durations %v: at least %.0f, with the limit %d, without it %d", durations, minEnd, end, simulateScan(taskCount, durations, false))
		require.Less(t, float64(end), 1.15*minEnd, "durations %v", durations)
	}
}
