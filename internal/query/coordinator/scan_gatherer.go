package coordinator

import (
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/platform/tuning"
)

// A batch starts once no update of its table is preparing a step, or after the delay of its kind. That of a fillGroup waits for
// the members of the group, however long they take, and for no others.
const (
	maxRefreshGatherDelay, maxFillGatherDelay = 5 * time.Millisecond, 500 * time.Millisecond
	// firstStepDelay lets the other panels of a new dashboard arrive. One that misses the first step reads all files again.
	firstStepDelay = 20 * time.Millisecond
)

// scanGatherer collects the scans that the updates of one tenant's slices start at about the same time, so that they can share
// their reads (journal/shared-scans.md). The zero value is ready.
type scanGatherer struct {
	mutex  sync.Mutex // guards tables, and the fields of all tableScans and gatherClients
	tables map[string]*tableScans
}

type tableScans struct {
	clientCount int
	// preparingCount is the number of clients between two steps, plus the jobs that were announced and not yet submitted.
	preparingCount int
	batches        map[batchKey]*scanBatch
	groups         []*fillGroup
}

// batchKey is equal for jobs that may share a scan. Listings of different epochs can hide different rows of one file.
type batchKey struct {
	epoch                  int64
	isRefresh, noReadCache bool
	// group is nil for a refresh and for a first step.
	group *fillGroup
}

type scanBatch struct {
	jobs []*sharedJob
	// mayStart is false during firstStepDelay.
	mayStart bool
	// timer is nil for the batch of a group.
	timer *time.Timer
}

// gatherClient is one update. Each of its steps calls announceJobs, and then submitJob and finishJobs for each job.
type gatherClient struct {
	gatherer  *scanGatherer
	tableName string
	table     *tableScans
	// unfinishedCount is the number of jobs of the current step that are not finished.
	unfinishedCount int
	// group is nil unless the update is a fill of several steps.
	group *fillGroup
}

func (c *gatherClient) addPreparingLocked(count int) {
	if c.table.preparingCount += count; c.group != nil {
		c.group.preparingCount += count
	}
}

func (g *scanGatherer) openClient(tableName string) *gatherClient {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.tables == nil {
		g.tables = map[string]*tableScans{}
	}
	if g.tables[tableName] == nil {
		g.tables[tableName] = &tableScans{batches: map[batchKey]*scanBatch{}}
	}
	table := g.tables[tableName]
	table.clientCount, table.preparingCount = table.clientCount+1, table.preparingCount+1
	return &gatherClient{gatherer: g, tableName: tableName, table: table}
}

// update calls change with the mutex, and then starts the batches and groups that no longer wait for a client.
func (c *gatherClient) update(change func()) {
	c.gatherer.mutex.Lock()
	defer c.gatherer.mutex.Unlock()
	change()
	for key, batch := range c.table.batches {
		preparingCount := c.table.preparingCount
		if key.group != nil {
			preparingCount = key.group.preparingCount
		}
		if batch.mayStart && preparingCount == 0 {
			c.table.startBatchLocked(key, batch)
		}
	}
	for _, g := range c.table.groups {
		if g.isForming && c.table.preparingCount == 0 {
			g.endFormingLocked()
		}
	}
}

// startBatchLocked does nothing if batch has started.
func (t *tableScans) startBatchLocked(key batchKey, batch *scanBatch) {
	if t.batches[key] != batch {
		return
	}
	delete(t.batches, key)
	if batch.timer != nil {
		batch.timer.Stop()
	}
	if len(batch.jobs) == 1 {
		close(batch.jobs[0].done)
		return
	}
	go func() {
		tuning.GrowStack()
		scanBatchedJobs(batch.jobs)
	}()
}

// close ends the client. REQUIRES: all its jobs are finished.
func (c *gatherClient) close() {
	c.update(func() {
		c.addPreparingLocked(-1)
		c.leaveGroupLocked()
		if c.table.clientCount--; c.table.clientCount == 0 {
			delete(c.gatherer.tables, c.tableName)
		}
	})
}

// announceJobs starts a step. REQUIRES: count is positive.
func (c *gatherClient) announceJobs(count int) {
	c.update(func() {
		c.addPreparingLocked(count - 1)
		c.unfinishedCount = count
	})
}

// submitJob adds job to a batch, unless it has no files.
func (c *gatherClient) submitJob(job *sharedJob) {
	key := batchKey{epoch: job.Epoch, isRefresh: job.IsRefresh, noReadCache: job.request.NoReadCache}
	c.update(func() {
		if c.addPreparingLocked(-1); len(job.Files) == 0 {
			close(job.done)
			return
		}
		if !job.IsRefresh && !job.IsFirstStep {
			key.group = c.group
		}
		if c.table.batches[key] == nil {
			c.table.batches[key] = c.newBatchLocked(key, job.IsFirstStep)
		}
		c.table.batches[key].jobs = append(c.table.batches[key].jobs, job)
	})
}

func (c *gatherClient) newBatchLocked(key batchKey, isFirstStep bool) *scanBatch {
	batch, maxDelay := &scanBatch{mayStart: !isFirstStep}, maxFillGatherDelay
	if key.group != nil {
		return batch
	} else if key.isRefresh {
		maxDelay = maxRefreshGatherDelay
	}
	if isFirstStep {
		time.AfterFunc(firstStepDelay, func() { c.update(func() { batch.mayStart = true }) })
	}
	batch.timer = time.AfterFunc(maxDelay, func() { c.update(func() { c.table.startBatchLocked(key, batch) }) })
	return batch
}

// finishJobs marks those of jobs as finished that are not yet. The clients of one scan thus all prepare their next steps before
// the first of them can submit one.
func (g *scanGatherer) finishJobs(jobs ...*sharedJob) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, job := range jobs {
		if client := job.client; !job.isFinished {
			job.isFinished = true
			if client.unfinishedCount--; client.unfinishedCount == 0 {
				client.addPreparingLocked(1)
			}
		}
	}
}
