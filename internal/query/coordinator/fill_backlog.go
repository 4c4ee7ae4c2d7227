package coordinator

import "sync"

// fileCostBytes is the number of bytes whose scan costs as much as opening a file.
const fileCostBytes = 256 << 10

// fillBacklog holds the cost of the running tasks of all fills that a coordinator runs, by worker name. The zero value is ready.
//
// A step has few tasks and waits for its last, so with equal parts all workers would run at the pace of the slowest. A slow worker
// keeps its tasks longer, and so gets fewer new ones (journal/scan-speed.md). A fill caches no ranges, so any worker serves.
type fillBacklog struct {
	mutex sync.Mutex // guards costs
	costs map[string]int64
}

// backlogAccount is one step's part of a fillBacklog. Its methods are for one goroutine.
type backlogAccount struct {
	backlog *fillBacklog
	// costs has the step's own running tasks on each worker of names.
	names []string
	costs []int64
}

func (b *fillBacklog) openAccount(names []string) *backlogAccount {
	return &backlogAccount{backlog: b, names: names, costs: make([]int64, len(names))}
}

func computeTaskCost(task *scheduledTask) int64 {
	return task.byteCount + fileCostBytes*int64(len(task.files))
}

// placeTask adds task to a worker and returns its index. That is preferredIndex, unless the task is movable and another worker has
// less backlog, both in all and from other steps. So a step that runs alone follows its schedule.
func (a *backlogAccount) placeTask(preferredIndex int, task *scheduledTask, isMovable bool) int {
	a.backlog.mutex.Lock()
	defer a.backlog.mutex.Unlock()
	getCost := func(index int) int64 { return a.backlog.costs[a.names[index]] }
	chosen, otherCost := preferredIndex, getCost(preferredIndex)-a.costs[preferredIndex]
	for index := range a.names {
		if isMovable && getCost(index) < getCost(chosen) && getCost(index)-a.costs[index] < otherCost {
			chosen = index
		}
	}
	a.addCostLocked(chosen, computeTaskCost(task))
	return chosen
}

func (a *backlogAccount) removeTask(index int, task *scheduledTask) {
	a.backlog.mutex.Lock()
	defer a.backlog.mutex.Unlock()
	a.addCostLocked(index, -computeTaskCost(task))
}

// close removes the tasks that remain after a failure.
func (a *backlogAccount) close() {
	a.backlog.mutex.Lock()
	defer a.backlog.mutex.Unlock()
	for index, cost := range a.costs {
		a.addCostLocked(index, -cost)
	}
}

func (a *backlogAccount) addCostLocked(index int, cost int64) {
	if a.backlog.costs == nil {
		a.backlog.costs = map[string]int64{}
	}
	name := a.names[index]
	a.costs[index] += cost
	if a.backlog.costs[name] += cost; a.backlog.costs[name] == 0 {
		delete(a.backlog.costs, name)
	}
}
