package coordinator

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// simulateFills returns the tasks that are finished in a fixed time by minFillSlots steps at once, each of one task for each worker,
// as a share of what the workers could do. Worker i runs one task in each taskDurations[i].
func simulateFills(t *testing.T, taskDurations []int, isMovable bool) (utilization float64) {
	const duration = 100_000
	type runningTask struct {
		account          *backlogAccount
		workerIndex, end int
	}
	var (
		backlog            fillBacklog
		running            []runningTask
		now, finishedCount int
		capacity           float64
	)
	names, task, busyUntil := []string{"a", "b", "c", "d", "e", "f"}, &scheduledTask{byteCount: maxTaskBytes}, make([]int, len(taskDurations))
	startStep := func() {
		account := backlog.openAccount(names)
		for preferredIndex := range names {
			index := account.placeTask(preferredIndex, task, isMovable)
			busyUntil[index] = max(busyUntil[index], now) + taskDurations[index]
			running = append(running, runningTask{account, index, busyUntil[index]})
		}
		slices.SortStableFunc(running, func(a, b runningTask) int { return a.end - b.end })
	}
	for range minFillSlots {
		startStep()
	}
	for ; running[0].end <= duration; finishedCount++ {
		finished := running[0]
		now, running = finished.end, running[1:]
		if finished.account.removeTask(finished.workerIndex, task); slices.Max(finished.account.costs) == 0 {
			startStep()
		}
	}
	for _, remaining := range running {
		remaining.account.close()
	}
	require.Empty(t, backlog.costs)
	for _, taskDuration := range taskDurations {
		capacity += duration / float64(taskDuration)
	}
	return float64(finishedCount) / capacity
}

func TestFillsDoNotRunAtThePaceOfTheSlowestWorker(t *testing.T) {
	for _, durations := range [][]int{{10, 10, 10, 10, 10, 10}, {10, 10, 10, 10, 13, 21}, {100, 10, 10, 10, 10, 10}} {
		utilization := simulateFills(t, durations, true)
		t.Logf("durations %v: utilization %.2f, and %.2f with equal parts", durations, utilization, simulateFills(t, durations, false))
		require.Greater(t, utilization, 0.9, "durations %v", durations)
	}
}

func TestStepThatRunsAloneFollowsItsSchedule(t *testing.T) {
	account := new(fillBacklog).openAccount([]string{"a", "b"})
	for range maxTasksPerWorker {
		require.Equal(t, 1, account.placeTask(1, &scheduledTask{byteCount: maxTaskBytes}, true))
	}
}
