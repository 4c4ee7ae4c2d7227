package coordinator

import (
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/query/queryresult"
)

const (
	// partialInterval is the least time between partial results.
	partialInterval = 300 * time.Millisecond
	// maxPartialBytes bounds the rows of a partial result. A larger one is dropped.
	maxPartialBytes = 1 << 20
)

// waitReason is a cause for which a query does not run.
type waitReason int

const (
	queued waitReason = iota
	throttled
)

// queryProgress is what a client may learn about its query before the result. It is safe for concurrent use, and all methods but
// describe accept the nil progress of a background scan.
type queryProgress struct {
	acceptsPartials bool
	startTime       time.Time

	mutex  sync.Mutex // guards the fields below
	counts api.QueryProgress
	// The totals include expectedFileCount and expectedRowCount, which belong to stages that have not started.
	expectedFileCount, expectedRowCount int64
	cpuTime                             time.Duration
	// billedTable is nil until the query is compiled.
	billedTable   *string
	waits         [throttled + 1]waitClock
	partial       *queryclient.PartialResult
	partialCount  int
	nextPartialAt time.Time
}

// waitClock measures the time during which at least one goroutine waits.
type waitClock struct {
	waiterCount int
	startedAt   time.Time
	total       time.Duration
}

func (c *waitClock) getMilliseconds() float64 {
	if c.waiterCount > 0 {
		return toMilliseconds(c.total + time.Since(c.startedAt))
	}
	return toMilliseconds(c.total)
}

func toMilliseconds(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }

func newQueryProgress(acceptsPartials bool) *queryProgress {
	now := time.Now()
	return &queryProgress{acceptsPartials: acceptsPartials, startTime: now, nextPartialAt: now.Add(partialInterval)}
}

// getStartTime returns when the query arrived, or the current time for a background scan.
func (p *queryProgress) getStartTime() time.Time {
	if p == nil {
		return time.Now()
	}
	return p.startTime
}

func (p *queryProgress) update(change func()) {
	if p != nil {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		change()
	}
}

// measureWait calls wait, and counts its duration under reason.
func (p *queryProgress) measureWait(reason waitReason, wait func() error) error {
	p.update(func() {
		clock := &p.waits[reason]
		if clock.waiterCount++; clock.waiterCount == 1 {
			clock.startedAt = time.Now()
		}
	})
	defer p.update(func() {
		clock := &p.waits[reason]
		if clock.waiterCount--; clock.waiterCount == 0 {
			clock.total += time.Since(clock.startedAt)
		}
	})
	return wait()
}

func (p *queryProgress) addCPUTime(cpuTime time.Duration) { p.update(func() { p.cpuTime += cpuTime }) }

// restart discards the counts of files and the partial result, when the query starts again. The times remain.
func (p *queryProgress) restart() {
	p.update(func() { p.counts, p.expectedFileCount, p.expectedRowCount, p.partial = api.QueryProgress{}, 0, 0, nil })
}

// expectFiles adds the files of a later stage to the totals. That stage's addFiles does not add them again.
func (p *queryProgress) expectFiles(files []catalogclient.File) {
	p.update(func() {
		fileCount, rowCount := int64(len(files)), sumRowCounts(files)
		p.expectedFileCount, p.counts.FilesTotal = p.expectedFileCount+fileCount, p.counts.FilesTotal+fileCount
		p.expectedRowCount, p.counts.RowsTotal = p.expectedRowCount+rowCount, p.counts.RowsTotal+rowCount
	})
}

// addFiles adds files that the query is about to cover to the totals.
func (p *queryProgress) addFiles(files []catalogclient.File) {
	p.update(func() {
		fileCount, rowCount := int64(len(files)), sumRowCounts(files)
		p.expectedFileCount, p.counts.FilesTotal = max(p.expectedFileCount-fileCount, 0), p.counts.FilesTotal+max(fileCount-p.expectedFileCount, 0)
		p.expectedRowCount, p.counts.RowsTotal = max(p.expectedRowCount-rowCount, 0), p.counts.RowsTotal+max(rowCount-p.expectedRowCount, 0)
	})
}

// finishCounts marks files that addFiles has added as done, by the work in stats.
func (p *queryProgress) finishCounts(fileCount, rowCount int64, stats queryresult.Stats) {
	p.update(func() {
		p.counts.FilesDone += fileCount
		p.counts.RowsDone += rowCount
		p.counts.RowsScanned += stats.Scan.RowsScanned
		p.counts.BytesRead += stats.Scan.BytesRead
	})
}

// addMerges counts merge tasks that have finished, and those that were planned.
func (p *queryProgress) addMerges(doneCount, plannedCount int) {
	p.update(func() {
		p.counts.MergesDone += int64(doneCount)
		p.counts.MergesTotal += int64(plannedCount)
	})
}

// isPartialDue reports whether the client asked for partial results, and the last one is old enough.
func (p *queryProgress) isPartialDue() (isDue bool) {
	p.update(func() { isDue = p.acceptsPartials && !time.Now().Before(p.nextPartialAt) })
	return isDue
}

// publishPartial offers result, the finalized answer so far, to the client. covered, unless nil, holds times whose events it has all.
func (p *queryProgress) publishPartial(result *queryresult.Result, covered *plan.TimeRange) {
	p.update(func() {
		if p.nextPartialAt = time.Now().Add(partialInterval); len(result.Rows) <= maxPartialBytes {
			p.partialCount++
			p.partial = &queryclient.PartialResult{
				Number: p.partialCount, Covered: covered, Result: queryresult.Result{Columns: result.Columns, RowCount: result.RowCount, Rows: result.Rows},
			}
		}
	})
}

// describe sets the state of an unfinished query, the times and the counts in status, and returns the latest partial result or nil.
func (p *queryProgress) describe(status *api.QueryStatus) *queryclient.PartialResult {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if status.State = api.QueryRunning; p.waits[queued].waiterCount > 0 {
		status.State = api.QueryQueued
	}
	status.QueryTimes = api.QueryTimes{QueuedMS: p.waits[queued].getMilliseconds(), ThrottledMS: p.waits[throttled].getMilliseconds(), CPUMS: toMilliseconds(p.cpuTime)}
	status.Progress = p.counts
	return p.partial
}
