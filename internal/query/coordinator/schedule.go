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
	// Files of up to maxLocalFileBytes stay with the coordinator, up to maxLocalBytes in all, since
	// scanning one costs less than a call to another worker.
	maxLocalFileBytes = 256 << 10
	maxLocalBytes     = 16 << 20
	// A query that can stop early starts with files of initialRowWindow rows. It then has up to
	// rowWindowGrowth times as many rows in progress as it has finished.
	initialRowWindow = 4096
	rowWindowGrowth  = 8
	// maxProbedFiles is the number of files that a lookup probes in one round of reads.
	maxProbedFiles = 64
)

// schedule decides which files to scan next and where. It does no I/O.
//
// A file moves from unreleased to the queue of its worker when it fits the row and byte windows, and
// from there into a task when a worker has capacity. A file outside the needed range is dropped at either step.
// The files of a probe skip the first step, and those that it defers start again.
type schedule struct {
	unreleased []catalogclient.File
	order      plan.TimeOrder
	probes     []*scheduledTask
	// deferred holds the files that probes have left. They keep their order by waiting until runningProbeCount is 0.
	deferred          []catalogclient.File
	runningProbeCount int
	// workerNames[0] is the coordinator.
	workerNames []string
	workers     []workerQueue
	// placedFiles holds the worker indexes that replace hashing.
	placedFiles map[catalogclient.FileID]int

	bytesPerWorker              int64
	tasksPerWorker              int
	rowWindow, byteWindow       int64
	releasedRows, releasedBytes int64 // of the files in queues and running tasks
	finishedRows, localBytes    int64

	runningCount, taskCount, skippedFileCount int
}

type workerQueue struct {
	files        []catalogclient.File
	runningCount int
}

type scheduledTask struct {
	workerIndex int
	files       []catalogclient.File
	byteCount   int64
	isProbe     bool
}

// newSchedule takes ownership of files. byteWindow bounds the bytes of the files in progress, which are
// charged to the tenant's read rate only afterwards.
func newSchedule(files []catalogclient.File, order plan.TimeOrder, workerNames []string, tasksPerWorker int, byteWindow int64) *schedule {
	s := &schedule{
		unreleased:     files,
		workerNames:    workerNames,
		workers:        make([]workerQueue, len(workerNames)),
		rowWindow:      initialRowWindow,
		byteWindow:     byteWindow,
		tasksPerWorker: tasksPerWorker,
		bytesPerWorker: sumSizes(files) / int64(len(workerNames)),
	}
	if s.order = order; order == plan.Unordered {
		s.rowWindow = math.MaxInt64
	}
	s.sortFiles()
	return s
}

func (s *schedule) sortFiles() {
	switch s.order {
	case plan.NewestFirst:
		slices.SortFunc(s.unreleased, func(a, b catalogclient.File) int { return cmp.Compare(b.MaxTime, a.MaxTime) })
	case plan.OldestFirst:
		slices.SortFunc(s.unreleased, func(a, b catalogclient.File) int { return cmp.Compare(a.MinTime, b.MinTime) })
	case plan.Unordered:
	}
}

// addProbes gives the large files of a lookup to one task for each of their workers, unless there are too many. The token filters
// exclude most files at less cost than a call for each.
func (s *schedule) addProbes() {
	probed := slices.DeleteFunc(slices.Clone(s.unreleased), func(file catalogclient.File) bool { return !worker.CanProbe(&file) })
	if len(probed) > maxProbedFiles {
		return
	}
	s.unreleased = slices.DeleteFunc(s.unreleased, func(file catalogclient.File) bool { return worker.CanProbe(&file) })
	for _, file := range probed {
		workerIndex := s.assignWorker(&file)
		index := slices.IndexFunc(s.probes, func(probe *scheduledTask) bool { return probe.workerIndex == workerIndex })
		if index < 0 {
			index, s.probes = len(s.probes), append(s.probes, &scheduledTask{workerIndex: workerIndex, isProbe: true})
		}
		s.probes[index].files = append(s.probes[index].files, file)
	}
}

// startTask returns the next task, or nil if none can start now. If it returns nil while no task is
// running, the query is complete.
func (s *schedule) startTask(neededRange plan.TimeRange) *scheduledTask {
	if len(s.probes) > 0 {
		probe := s.probes[0]
		s.probes, s.runningProbeCount = s.probes[1:], s.runningProbeCount+1
		return s.countTask(probe)
	}
	for s.runningCount < maxTasks {
		s.releaseFiles(neededRange)
		workerIndex, queue := s.chooseQueue()
		if queue == nil {
			break
		}
		if files, byteCount := s.takeFiles(queue, neededRange); len(files) > 0 {
			return s.countTask(&scheduledTask{workerIndex: workerIndex, files: files, byteCount: byteCount})
		}
	}
	return nil
}

func (s *schedule) countTask(task *scheduledTask) *scheduledTask {
	s.workers[task.workerIndex].runningCount++
	s.runningCount++
	s.taskCount++
	return task
}

// finishTask ends a task. deferredFiles holds the indexes of the files that a probe did not scan.
func (s *schedule) finishTask(task *scheduledTask, deferredFiles ...int) {
	s.workers[task.workerIndex].runningCount--
	if s.runningCount--; task.isProbe {
		for _, index := range deferredFiles {
			s.deferred = append(s.deferred, task.files[index])
		}
		if s.runningProbeCount--; s.runningProbeCount == 0 || s.order == plan.Unordered {
			s.unreleased, s.deferred = append(s.unreleased, s.deferred...), nil
			s.sortFiles()
		}
		return
	}
	for i := range task.files {
		s.removeFromWindows(&task.files[i])
		s.finishedRows += task.files[i].RowCount
	}
	s.rowWindow = max(s.rowWindow, s.finishedRows*rowWindowGrowth)
}

func (s *schedule) removeFromWindows(file *catalogclient.File) {
	s.releasedRows -= file.RowCount
	s.releasedBytes -= file.Size
}

func (s *schedule) releaseFiles(neededRange plan.TimeRange) {
	for ; len(s.unreleased) > 0 && s.releasedRows < s.rowWindow && s.releasedBytes < s.byteWindow; s.unreleased = s.unreleased[1:] {
		file := &s.unreleased[0]
		if !neededRange.Overlaps(worker.GetTimeRange(file)) {
			s.skippedFileCount++
			continue
		}
		queue := &s.workers[s.assignWorker(file)]
		queue.files = append(queue.files, *file)
		s.releasedRows += file.RowCount
		s.releasedBytes += file.Size
	}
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
func (s *schedule) chooseQueue() (workerIndex int, queue *workerQueue) {
	var longest *workerQueue
	leastBusyIndex := 0
	for i := range s.workers {
		candidate := &s.workers[i]
		if candidate.runningCount < s.workers[leastBusyIndex].runningCount {
			leastBusyIndex = i
		}
		if len(candidate.files) == 0 {
			continue
		}
		if longest == nil || len(candidate.files) > len(longest.files) {
			longest = candidate
		}
		if candidate.runningCount < s.tasksPerWorker && (queue == nil || candidate.runningCount < queue.runningCount) {
			workerIndex, queue = i, candidate
		}
	}
	if queue == nil && s.workers[leastBusyIndex].runningCount*2 < s.tasksPerWorker {
		return leastBusyIndex, longest
	}
	return workerIndex, queue
}

func (s *schedule) takeFiles(queue *workerQueue, neededRange plan.TimeRange) (files []catalogclient.File, byteCount int64) {
	// The task's files are compacted in the part of the queue that it consumes.
	files = queue.files[:0]
	for ; len(queue.files) > 0 && len(files) < maxTaskFiles && byteCount < maxTaskBytes; queue.files = queue.files[1:] {
		file := &queue.files[0]
		if neededRange.Overlaps(worker.GetTimeRange(file)) {
			files = append(files, *file)
			byteCount += file.Size
		} else {
			s.removeFromWindows(file)
			s.skippedFileCount++
		}
	}
	return files, byteCount
}
