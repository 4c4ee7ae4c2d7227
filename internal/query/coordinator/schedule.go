package coordinator

import (
	"cmp"
	"math"
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/worker"
)

const (
	// A task ends at maxTaskFiles files or maxTaskBytes bytes, so a large file is a task by itself.
	maxTaskFiles = 256
	maxTaskBytes = 64 << 20
	// The tasks in progress are enough for a lookup to wait for the footers of many files at once.
	maxTasksPerWorker = 24
	maxTasks          = 512
	// In a long scan, minTasksPerWorker nearly fill a worker's scan slots.
	minTasksPerWorker = 4
	// Files of up to maxLocalFileBytes stay with the coordinator, up to maxLocalBytes in all, since
	// scanning one costs less than a call to another worker.
	maxLocalFileBytes = 256 << 10
	maxLocalBytes     = 16 << 20
	// A query that can stop early starts with files of initialRowWindow rows. It then has up to
	// rowWindowGrowth times as many rows in progress as it has finished.
	initialRowWindow = 4096
	rowWindowGrowth  = 8
	// While its tasks wait for the object store, the window takes its next step early, up to maxEarlyRowWindow.
	maxEarlyRowWindow = 4 << 20
	// maxProbedFiles is the number of files that a probe reads in one round. A lookup that can stop early starts with that many.
	maxProbedFiles = 64
)

// schedule decides which files to scan next and where. It does no I/O.
//
// A file moves from unreleased to the queue of its worker when it fits the windows, and from there into a task when a worker has
// capacity. A file outside the needed range is dropped at either step. The large files of a lookup take these steps as probes, which
// are charged for the little that they may read. Those that a probe defers take them again as scans, which are charged in full.
type schedule struct {
	scans, probes fileQueues
	order         plan.TimeOrder
	// deferred holds the files that probes have left. They keep their order by waiting until probedFileCount is 0.
	deferred []catalogclient.File
	// workerNames[0] is the coordinator. runningCounts holds the number of tasks of each worker.
	workerNames   []string
	runningCounts []int
	// finishedBytes has the size of the finished tasks of each worker. It is nil unless limitTasksBySpeed was called.
	finishedBytes []int64
	// placedFiles holds the worker indexes that replace hashing.
	placedFiles map[catalogclient.FileID]int

	bytesPerWorker        int64
	tasksPerWorker        int
	rowWindow, byteWindow int64
	// These count the files in queues and running tasks: the rows of scans, the bytes of all, and the files of probes.
	releasedRows, releasedBytes, probedFileCount int64
	// probeCredit is the number of further files that may be probed. It grows with the files that needed no scan.
	probeCredit              int64
	finishedRows, localBytes int64

	// isWidened is set from widenRowWindow until a scan finishes.
	isWidened bool

	runningCount, taskCount, skippedFileCount int
}

// fileQueues holds the files that wait for one kind of task.
type fileQueues struct {
	isProbe    bool
	unreleased []catalogclient.File
	byWorker   [][]catalogclient.File
}

type scheduledTask struct {
	workerIndex int
	files       []catalogclient.File
	byteCount   int64
	isProbe     bool
}

// newSchedule takes ownership of files. byteWindow bounds the bytes that the files in progress may read, which are
// charged to the tenant's read rate only afterwards.
func newSchedule(files []catalogclient.File, order plan.TimeOrder, workerNames []string, tasksPerWorker int, byteWindow int64) *schedule {
	s := &schedule{
		scans:          fileQueues{unreleased: files, byWorker: make([][]catalogclient.File, len(workerNames))},
		probes:         fileQueues{isProbe: true, byWorker: make([][]catalogclient.File, len(workerNames))},
		workerNames:    workerNames,
		runningCounts:  make([]int, len(workerNames)),
		rowWindow:      initialRowWindow,
		byteWindow:     byteWindow,
		probeCredit:    maxProbedFiles,
		tasksPerWorker: tasksPerWorker,
		bytesPerWorker: sumSizes(files) / int64(len(workerNames)),
	}
	if s.order = order; order == plan.Unordered {
		s.rowWindow, s.probeCredit = math.MaxInt64, int64(len(files))
	}
	sortFiles(files, order)
	return s
}

func sortFiles(files []catalogclient.File, order plan.TimeOrder) {
	switch order {
	case plan.NewestFirst:
		slices.SortFunc(files, func(a, b catalogclient.File) int { return cmp.Compare(b.MaxTime, a.MaxTime) })
	case plan.OldestFirst:
		slices.SortFunc(files, func(a, b catalogclient.File) int { return cmp.Compare(a.MinTime, b.MinTime) })
	case plan.Unordered:
	}
}

// enableProbes gives the large files to probes, since the token filters exclude most files of a lookup. REQUIRES: no task has started.
func (s *schedule) enableProbes() {
	files, scanned := s.scans.unreleased, []catalogclient.File(nil)
	s.probes.unreleased = files[:0]
	for index := range files {
		if worker.CanProbe(&files[index]) {
			s.probes.unreleased = append(s.probes.unreleased, files[index])
		} else {
			scanned = append(scanned, files[index])
		}
	}
	s.scans.unreleased = scanned
}

// limitTasksBySpeed gives each worker tasks in proportion to what it has finished, so that all need about the same time for their
// last ones. REQUIRES: no task has started.
func (s *schedule) limitTasksBySpeed() { s.finishedBytes = make([]int64, len(s.workerNames)) }

// computeTaskLimits returns the number of tasks that each worker may run.
func (s *schedule) computeTaskLimits() []int {
	limits := slices.Repeat([]int{s.tasksPerWorker}, len(s.workerNames))
	if s.finishedBytes != nil {
		minLimit, maxBytes := min(minTasksPerWorker, s.tasksPerWorker), max(slices.Max(s.finishedBytes), 1)
		for index, byteCount := range s.finishedBytes {
			limits[index] = minLimit + int(int64(s.tasksPerWorker-minLimit)*byteCount/maxBytes)
		}
	}
	return limits
}

// startTask returns the next task, or nil if none can start now. If it returns nil while no task is
// running, the query is complete.
func (s *schedule) startTask(neededRange plan.TimeRange) *scheduledTask {
	for s.runningCount < maxTasks {
		s.releaseFiles(neededRange)
		queues := &s.probes
		workerIndex, queue := s.chooseQueue(queues)
		if queue == nil {
			queues = &s.scans
			if workerIndex, queue = s.chooseQueue(queues); queue == nil {
				break
			}
		}
		if task := s.takeFiles(queue, queues.isProbe, neededRange); len(task.files) > 0 {
			task.workerIndex = workerIndex
			s.runningCounts[workerIndex]++
			s.runningCount++
			s.taskCount++
			return task
		}
	}
	return nil
}

// finishTask ends a task. deferredFiles holds the indexes of the files that a probe did not scan.
func (s *schedule) finishTask(task *scheduledTask, deferredFiles ...int) {
	s.runningCounts[task.workerIndex]--
	s.runningCount--
	for i := range task.files {
		s.addToWindows(&task.files[i], task.isProbe, -1)
	}
	if task.isProbe {
		for _, index := range deferredFiles {
			s.deferred = append(s.deferred, task.files[index])
		}
		s.probeCredit += int64(len(task.files)-len(deferredFiles)) * rowWindowGrowth
		return
	}
	if s.finishedBytes != nil {
		s.finishedBytes[task.workerIndex] += task.byteCount
	}
	s.finishedRows += sumRowCounts(task.files)
	s.rowWindow, s.isWidened = max(s.rowWindow, s.finishedRows*rowWindowGrowth), false
	s.probeCredit += int64(len(task.files))
}

// computeWiderRowWindow returns the window that widenRowWindow would set, or 0 if that would start no file.
func (s *schedule) computeWiderRowWindow() int64 {
	window := min(max(s.finishedRows+s.releasedRows, initialRowWindow)*rowWindowGrowth, maxEarlyRowWindow)
	if s.isWidened || len(s.scans.unreleased) == 0 || window <= max(s.rowWindow, s.releasedRows) {
		return 0
	}
	return window
}

// widenRowWindow sets the window that the running tasks would earn. Each step otherwise waits for two or three reads in sequence.
func (s *schedule) widenRowWindow() {
	s.rowWindow, s.isWidened = max(s.rowWindow, s.computeWiderRowWindow()), true
}

func estimateCharge(file *catalogclient.File, isProbe bool) (byteCount int64) {
	if isProbe {
		return worker.EstimateProbeBytes(file)
	}
	return file.Size
}

// addToWindows counts file as released if sign is 1, and reverts that if it is -1.
func (s *schedule) addToWindows(file *catalogclient.File, isProbe bool, sign int64) {
	if s.releasedBytes += sign * estimateCharge(file, isProbe); isProbe {
		s.probedFileCount += sign
	} else {
		s.releasedRows += sign * file.RowCount
	}
}

func (s *schedule) releaseFiles(neededRange plan.TimeRange) {
	if len(s.deferred) > 0 && (s.probedFileCount == 0 || s.order == plan.Unordered) {
		s.scans.unreleased, s.deferred = append(s.scans.unreleased, s.deferred...), nil
		sortFiles(s.scans.unreleased, s.order)
	}
	for len(s.scans.unreleased) > 0 && s.releasedRows < s.rowWindow && s.releasedBytes < s.byteWindow {
		s.releaseFile(&s.scans, neededRange)
	}
	if s.releasedBytes == 0 {
		s.probeCredit = max(s.probeCredit, 1) // Files that were dropped have earned none.
	}
	for len(s.probes.unreleased) > 0 && len(s.deferred) == 0 && s.probeCredit > 0 && s.releasedBytes < s.byteWindow {
		if s.releaseFile(&s.probes, neededRange) {
			s.probeCredit--
		}
	}
}

// releaseFile moves the first unreleased file of queues to its worker, or drops it and returns false.
func (s *schedule) releaseFile(queues *fileQueues, neededRange plan.TimeRange) bool {
	file := &queues.unreleased[0]
	if queues.unreleased = queues.unreleased[1:]; !neededRange.Overlaps(worker.GetTimeRange(file)) {
		s.skippedFileCount++
		return false
	}
	queue := &queues.byWorker[s.assignWorker(file)]
	*queue = append(*queue, *file)
	s.addToWindows(file, queues.isProbe, 1)
	return true
}

// hasManySmallFiles reports whether the coordinator cannot keep all small ones of files.
func hasManySmallFiles(files []catalogclient.File) bool {
	var byteCount int64
	for index := range files {
		if size := files[index].Size; size <= maxLocalFileBytes {
			byteCount += size
		}
	}
	return byteCount > maxLocalBytes
}

// spreadSmallFiles assigns small files like the others, so that a file's worker does not depend on its index in the listing.
func (s *schedule) spreadSmallFiles() { s.localBytes = maxLocalBytes }

// assignWorker returns the index of the worker that is most likely to have the file in its caches.
func (s *schedule) assignWorker(file *catalogclient.File) int {
	if file.Size <= maxLocalFileBytes && s.localBytes < maxLocalBytes {
		s.localBytes += file.Size
		return 0
	}
	if index, isPlaced := s.placedFiles[file.ID()]; isPlaced {
		return index
	}
	return hashFile(file, s.workerNames)
}

// chooseQueue returns the least busy worker that has files and capacity, with its queue. If there is none,
// a half idle worker takes from the longest queue, which evens out slow workers and uneven hashing.
func (s *schedule) chooseQueue(queues *fileQueues) (workerIndex int, queue *[]catalogclient.File) {
	var longest *[]catalogclient.File
	leastBusyIndex, limits := 0, s.computeTaskLimits()
	for i, runningCount := range s.runningCounts {
		if runningCount*limits[leastBusyIndex] < s.runningCounts[leastBusyIndex]*limits[i] {
			leastBusyIndex = i
		}
		candidate := &queues.byWorker[i]
		if len(*candidate) == 0 {
			continue
		}
		if longest == nil || len(*candidate) > len(*longest) {
			longest = candidate
		}
		if runningCount < limits[i] && (queue == nil || runningCount < s.runningCounts[workerIndex]) {
			workerIndex, queue = i, candidate
		}
	}
	if queue == nil && s.runningCounts[leastBusyIndex]*2 < limits[leastBusyIndex] {
		return leastBusyIndex, longest
	}
	return workerIndex, queue
}

// takeFiles returns a task, without a worker, for the first files of queue. It has no files if none is needed.
func (s *schedule) takeFiles(queue *[]catalogclient.File, isProbe bool, neededRange plan.TimeRange) *scheduledTask {
	maxFileCount, maxByteCount := maxTaskFiles, int64(maxTaskBytes)
	if isProbe {
		maxFileCount, maxByteCount = maxProbedFiles, math.MaxInt64
	}
	// The task's files are compacted in the part of the queue that it consumes.
	task := &scheduledTask{files: (*queue)[:0], isProbe: isProbe}
	for ; len(*queue) > 0 && len(task.files) < maxFileCount && task.byteCount < maxByteCount; *queue = (*queue)[1:] {
		if file := &(*queue)[0]; neededRange.Overlaps(worker.GetTimeRange(file)) {
			task.files, task.byteCount = append(task.files, *file), task.byteCount+estimateCharge(file, isProbe)
		} else {
			s.addToWindows(file, isProbe, -1)
			s.skippedFileCount++
		}
	}
	return task
}
