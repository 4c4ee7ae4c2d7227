package coordinator

import (
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/query/worker"
)

const (
	// windowDivisor is the factor by which a shortage of memory reduces the number of running tasks.
	windowDivisor = 3
	// maxByteWindowFactor bounds, in seconds of the tenant's read rate, the burst of a scan whose later files cost more than its first.
	maxByteWindowFactor = 8
)

func isMemoryError(err error) bool {
	return apierror.HasCode(err, queryclient.CodeMemoryLimit) || apierror.HasCode(err, worker.CodeMemoryExhausted)
}

// taskWindow limits the running tasks of a schedule to as many as fit in memory. Each has its own buffers and its own copy of the
// groups, whose size is unknown beforehand. So a task that runs out of memory runs again beside fewer others, and the query fails
// only if a task fails alone on its worker. It does no I/O.
type taskWindow struct {
	schedule           *schedule
	size, runningCount int
	// runningCounts has the tasks on each worker.
	runningCounts []int
	// isSequential is set once a task has failed in a window of one task for each worker. The window then stays.
	isSequential bool
	// reductionCount is the number of times that size was reduced.
	reductionCount int
	// failed holds the tasks that wait for another attempt. To the schedule, they are still running.
	failed []*scheduledTask

	// readWindow is the first byteWindow of the schedule. The finished scans have read readBytes of their finishedBytes.
	readWindow, finishedBytes, readBytes int64
	hasProbes                            bool
	// totalBytes is the size of the schedule's files, and at least 1.
	totalBytes int64
}

func newTaskWindow(schedule *schedule) *taskWindow {
	return &taskWindow{
		schedule: schedule, size: maxTasks, runningCounts: make([]int, len(schedule.workerNames)), readWindow: schedule.byteWindow,
		totalBytes: max(schedule.bytesPerWorker*int64(len(schedule.workerNames)), 1),
	}
}

// computeScannedShare returns the share of the files' bytes that finished tasks have scanned, or 1 if tasks may skip most files.
func (w *taskWindow) computeScannedShare() float64 {
	if w.hasProbes || w.finishedBytes == 0 {
		return 1
	}
	return float64(w.finishedBytes) / float64(w.totalBytes)
}

type windowedTask struct {
	*scheduledTask
	// isAlone is set if no other task runs on its worker.
	isAlone        bool
	reductionCount int
}

// startTask returns the next task, if one can start now. If none can while runningCount is 0, the schedule is complete.
func (w *taskWindow) startTask(neededRange plan.TimeRange) (task windowedTask, exists bool) {
	if w.runningCount >= w.size {
		return task, false
	}
	task = windowedTask{isAlone: w.isSequential, reductionCount: w.reductionCount}
	if len(w.failed) > 0 {
		task.scheduledTask, w.failed = w.failed[0], w.failed[1:]
	} else if task.scheduledTask = w.schedule.startTask(neededRange); task.scheduledTask == nil {
		return task, false
	}
	w.runningCount++
	return task, true
}

// chooseWorker returns the index of a worker with the fewest tasks, and of those the one with the fewest of heldBytes.
func (w *taskWindow) chooseWorker(heldBytes []int64) (chosen int) {
	for index, count := range w.runningCounts {
		if count < w.runningCounts[chosen] || count == w.runningCounts[chosen] && heldBytes[index] < heldBytes[chosen] {
			chosen = index
		}
	}
	return chosen
}

func (w *taskWindow) finishTask(task windowedTask, result *worker.Result) {
	w.runningCount--
	w.schedule.finishTask(task.scheduledTask, result.DeferredFiles...)
	// The schedule counts a file as read whole. A scan of a few columns reads a fraction, and needs more files in progress to fill a large shard.
	if w.hasProbes = w.hasProbes || task.isProbe; !w.hasProbes && w.schedule.order == plan.Unordered {
		w.finishedBytes, w.readBytes = w.finishedBytes+task.byteCount, w.readBytes+result.Stats.Scan.BytesRead
		w.schedule.byteWindow = w.readWindow * min(max(w.finishedBytes/max(w.readBytes, 1), 1), maxByteWindowFactor)
	}
	if !w.isSequential && task.reductionCount == w.reductionCount {
		w.size = min(w.size+1, maxTasks)
	}
}

// retryTask queues a task that ran out of memory. Tasks that started together reduce the window once.
func (w *taskWindow) retryTask(task windowedTask) {
	if task.reductionCount == w.reductionCount {
		workerCount := len(w.runningCounts)
		w.isSequential = w.size <= workerCount+workerCount/2
		w.size, w.reductionCount = max(min(w.runningCount, w.size)/windowDivisor, workerCount), w.reductionCount+1
	}
	w.runningCount--
	w.failed = append(w.failed, task.scheduledTask)
}
