package worker

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvane/zorvane/internal/storage/segment"
)

const (
	// A query is short until it has had maxShortCPUTime on a worker, or maxRefreshCPUTime if it is a refresh. It stops being short
	// as soon as the row groups that pruning has left would take that long, at minCPUTimePerRow.
	maxShortCPUTime   = 10 * time.Millisecond
	maxRefreshCPUTime = 500 * time.Millisecond
	minCPUTimePerRow  = 30 * time.Nanosecond
	// dueTimePerRow lets a query over few rows go before an earlier one over many, unless that has waited long.
	dueTimePerRow = time.Microsecond
	// A query's due time moves by turnDelay for each turnTime in which it could have used all CPU slots.
	turnTime  = 2 * time.Second
	turnDelay = time.Minute
)

// ComputeDueTime returns the Task.DueTime of a query that starts now and is expected to scan rowCount rows.
func ComputeDueTime(rowCount int64) int64 {
	return time.Now().Add(time.Duration(rowCount) * dueTimePerRow).UnixNano()
}

// queryRank orders the queries of one tenant in all schedulers of a worker. Short queries go first, the least served of them
// first. The others follow in order of due time, so that equal scans finish one after another. If they shared the slots, each
// would take as long as the last, and all would hold their groups in memory at once.
type queryRank struct {
	value atomic.Int64
	// isInteractive is set while the query is a short refresh, and isLong once it is not short.
	isInteractive, isLong atomic.Bool
	// turnCPUTime is constant.
	turnCPUTime time.Duration

	mutex                                  sync.Mutex // guards the fields below
	cpuTime, expectedCPUTime, shortCPUTime time.Duration
	// dueTime is 0 until the query's files are known.
	dueTime int64
	// memberCount is the number of queries that share this one's scan. Each may have shortCPUTime.
	memberCount int
}

func newQueryRank(cpuSlotCount int) *queryRank {
	return &queryRank{turnCPUTime: turnTime * time.Duration(cpuSlotCount), shortCPUTime: maxShortCPUTime, memberCount: 1}
}

func (r *queryRank) setDueTime(dueTime int64, isRefresh bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.dueTime = dueTime; isRefresh {
		r.shortCPUTime = maxRefreshCPUTime
	}
	r.updateLocked()
}

func (r *queryRank) setMemberCount(count int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.memberCount = count
}

func (r *queryRank) addCPUTime(cpuTime time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.cpuTime += cpuTime
	r.updateLocked()
}

// expectRowGroups notes that the query will scan the row groups of footer that have the given indexes.
func (r *queryRank) expectRowGroups(footer *segment.Footer, indexes []int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, index := range indexes {
		r.expectedCPUTime += time.Duration(footer.RowGroups[index].RowCount) * minCPUTimePerRow
	}
	r.updateLocked()
}

func (r *queryRank) updateLocked() {
	isShort := max(r.cpuTime/time.Duration(r.memberCount), r.expectedCPUTime) < r.shortCPUTime
	r.isLong.Store(!isShort)
	r.isInteractive.Store(isShort && r.shortCPUTime == maxRefreshCPUTime)
	if isShort || r.dueTime == 0 {
		r.value.Store(int64(r.cpuTime))
		return
	}
	r.value.Store(r.dueTime + int64(r.cpuTime/r.turnCPUTime)*int64(turnDelay))
}
