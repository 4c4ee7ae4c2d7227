package coordinator

import (
	"sync"
	"time"
)

// A task below minMovedTaskBytes ends too soon to be worth the cold caches of another worker, unless a worker has reported its
// tenant as busy within busyRetention.
const (
	minMovedTaskBytes = 1 << 20
	busyRetention     = time.Second
)

// workerLoads holds the bytes of one tenant's running tasks, by worker name.
//
// Workers divide their own resources by weight. That gives shares by weight over a shard only if each busy tenant has work on
// every worker of it, and hashing alone leaves a tenant with few large files on one or two.
type workerLoads struct {
	mutex  sync.Mutex // guards the fields below
	bytes  map[string]int64
	busyAt time.Time
	// queryCount and taskCount are those that are running.
	queryCount, taskCount int
}

func (l *workerLoads) addQueries(count int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.queryCount += count
}

func (l *workerLoads) markBusy() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.busyAt = time.Now()
}

// loadAccount is one query's part of a workerLoads. Its methods are for one goroutine.
type loadAccount struct {
	tenant *workerLoads
	// names are the workers that the query may use, with the coordinator first, and bytes its running tasks on each.
	names     []string
	bytes     []int64
	taskCount int
}

func (l *workerLoads) openAccount(names []string) *loadAccount {
	return &loadAccount{tenant: l, names: names, bytes: make([]int64, len(names))}
}

// placeTask adds a task to a worker and returns its index. That is preferredIndex, unless the task is movable and the tenant's
// other queries load that worker much more than the least loaded one. So a query that runs alone always finds its files cached.
func (a *loadAccount) placeTask(preferredIndex int, byteCount int64, isMovable bool) int {
	a.tenant.mutex.Lock()
	defer a.tenant.mutex.Unlock()
	index, isSmall := preferredIndex, byteCount < minMovedTaskBytes
	getLoad := func(i int) int64 {
		load := a.tenant.bytes[a.names[i]]
		if i == 0 && isSmall { // A small query waits for its coordinator as long as for its task.
			load += int64(max(a.tenant.queryCount-1-a.tenant.taskCount, 0)) * byteCount
		}
		return load
	}
	if isBusy := time.Since(a.tenant.busyAt) < busyRetention; isMovable && (!isSmall || isBusy) {
		leastIndex := preferredIndex
		for i := range a.names {
			if getLoad(i) < getLoad(leastIndex) {
				leastIndex = i
			}
		}
		tolerance := getLoad(leastIndex) / 2
		if isBusy { // A worker with a shorter queue runs ahead, on queries that cannot finish yet.
			tolerance /= 4
		}
		if getLoad(preferredIndex)-a.bytes[preferredIndex] >= getLoad(leastIndex)+tolerance+byteCount {
			index = leastIndex
		}
	}
	a.addBytesLocked(index, byteCount)
	a.addTasksLocked(1)
	return index
}

func (a *loadAccount) removeTask(index int, byteCount int64) {
	a.tenant.mutex.Lock()
	defer a.tenant.mutex.Unlock()
	a.addBytesLocked(index, -byteCount)
	a.addTasksLocked(-1)
}

// close removes the tasks that remain after a failure.
func (a *loadAccount) close() {
	a.tenant.mutex.Lock()
	defer a.tenant.mutex.Unlock()
	for index, byteCount := range a.bytes {
		a.addBytesLocked(index, -byteCount)
	}
	a.addTasksLocked(-a.taskCount)
}

func (a *loadAccount) addTasksLocked(count int) {
	a.taskCount += count
	a.tenant.taskCount += count
}

func (a *loadAccount) addBytesLocked(index int, byteCount int64) {
	if a.tenant.bytes == nil {
		a.tenant.bytes = map[string]int64{}
	}
	name := a.names[index]
	a.bytes[index] += byteCount
	if a.tenant.bytes[name] += byteCount; a.tenant.bytes[name] == 0 {
		delete(a.tenant.bytes, name)
	}
}
