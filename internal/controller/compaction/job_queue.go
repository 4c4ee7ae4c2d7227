package compaction

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/compactor/compactorclient"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	// retryDelay is the delay after a job's first failure. It doubles up to maxRetryDelay.
	retryDelay    = 250 * time.Millisecond
	maxRetryDelay = 30 * time.Second
	// failuresBeforeSplit is the number of failures after which a job is halved, which isolates a merge that
	// crashes compactors.
	failuresBeforeSplit = 4
	// crashesBeforeCopy is the number of compactors that a job may lose. From then on each loss halves it, and a single merge
	// becomes byte copies of its inputs, which decode nothing.
	crashesBeforeCopy = 3
	// deletionJobsPerCompactor bounds the jobs in flight to one compactor that evaluate the deletions of one tenant.
	deletionJobsPerCompactor = jobsPerCompactor / 2
)

// queuedJob is a job that is waiting or running.
type queuedJob struct {
	*compactorclient.Job
	// owner is the tenant with most of the job's bytes. It is zero for a job that many tenants share.
	owner tenant.Ref
	// weight is the owner's weight, or the sum of the weights of the tenants that share the job.
	weight         float64
	size           int64
	tier           packmeta.Tier
	oldestRevision int64
	// hasDeletions is set for a job that has only the merges of owner, and evaluates its deletions.
	hasDeletions bool

	// compactor names the node that runs the job, and is empty while the job waits.
	compactor    string
	failureCount int
	// crashCount counts the failures with compactorclient.ErrLostDuringJob.
	crashCount int
	readyAt    time.Time
}

type compactorLoad struct {
	jobCount int
	size     int64
}

// jobQueue orders jobs by start-time fair queueing over their owners, with input bytes as the cost. Among one owner's
// jobs the lowest tier goes first, since it removes the most files per byte. It does no I/O and reads no clock.
type jobQueue struct {
	jobs []*queuedJob
	// loads is the running jobs by compactor name.
	loads       map[string]compactorLoad
	virtualTime float64
	// finishTimes holds the owners whose virtual finish time is after virtualTime.
	finishTimes map[tenant.Ref]float64
}

func newJobQueue() *jobQueue {
	return &jobQueue{loads: map[string]compactorLoad{}, finishTimes: map[tenant.Ref]float64{}}
}

// add queues job, and sets the weights and keys of its merges from view.
func (q *jobQueue) add(job *compactorclient.Job, view *clusterview.View) *queuedJob {
	queued := &queuedJob{Job: job, size: job.InputSize(), tier: packmeta.TierFinal, oldestRevision: math.MaxInt64}
	sizes, weights := map[tenant.Ref]int64{}, map[tenant.Ref]float64{}
	for index := range job.Merges {
		merge := &job.Merges[index]
		merge.Weight = 1
		if current, exists := view.GetTenant(merge.Stream.Tenant.ID); exists && current.Limits.Weight > 0 {
			merge.Weight, merge.ClusterBy = current.Limits.Weight, current.Limits.ListClusterFields()
		}
		sizes[merge.Stream.Tenant] += merge.InputSize()
		weights[merge.Stream.Tenant] = merge.Weight
		queued.tier = min(queued.tier, merge.Tier)
		queued.oldestRevision = min(queued.oldestRevision, merge.Inputs[0].OldestRevision)
	}
	for ref, size := range sizes {
		if 2*size > queued.size {
			queued.owner, queued.weight = ref, weights[ref]
			break
		}
		queued.weight += weights[ref]
	}
	q.jobs = append(q.jobs, queued)
	return queued
}

// addPaced queues jobs so that their input bytes become ready at a constant rate over the period that starts now.
func (q *jobQueue) addPaced(jobs []*compactorclient.Job, view *clusterview.View, now time.Time, period time.Duration) {
	var totalSize, precedingSize int64
	for _, job := range jobs {
		totalSize += job.InputSize()
	}
	for _, job := range jobs {
		queued := q.add(job, view)
		queued.readyAt = now.Add(time.Duration(float64(period) * float64(precedingSize) / float64(max(totalSize, 1))))
		precedingSize += queued.size
	}
}

// countDue returns the number of jobs that pacing does not hold back.
func (q *jobQueue) countDue(now time.Time) (count int) {
	for _, job := range q.jobs {
		if job.failureCount > 0 || !now.Before(job.readyAt) {
			count++
		}
	}
	return count
}

func (q *jobQueue) hasWaitingJob() bool {
	return slices.ContainsFunc(q.jobs, func(job *queuedJob) bool { return job.compactor == "" })
}

func (q *jobQueue) getStartTime(job *queuedJob) float64 {
	return max(q.virtualTime, q.finishTimes[job.owner])
}

// findNext returns the next ready job for a compactor, or nil.
func (q *jobQueue) findNext(compactorName string, now time.Time) (next *queuedJob) {
	deletionJobCounts := map[tenant.Ref]int{}
	for _, job := range q.jobs {
		if job.hasDeletions && job.compactor == compactorName {
			deletionJobCounts[job.owner]++
		}
	}
	for _, job := range q.jobs {
		if job.compactor != "" || now.Before(job.readyAt) || job.hasDeletions && deletionJobCounts[job.owner] >= deletionJobsPerCompactor {
			continue
		}
		if next == nil || cmp.Or(cmp.Compare(q.getStartTime(job), q.getStartTime(next)), cmp.Compare(job.tier, next.tier)) < 0 {
			next = job
		}
	}
	return next
}

// isolateTenants replaces the waiting job by one for the merges of each of owners, and one for the other merges. So no tenant's merges
// wait for the conditions of another's deletions.
func (q *jobQueue) isolateTenants(job *queuedJob, owners []tenant.Ref, view *clusterview.View) {
	q.jobs = slices.DeleteFunc(q.jobs, func(other *queuedJob) bool { return other == job })
	parts := make([][]compactorclient.Merge, 1+len(owners))
	for _, merge := range job.Merges {
		index := 1 + slices.Index(owners, merge.Stream.Tenant)
		parts[index] = append(parts[index], merge)
	}
	for index, merges := range parts {
		if len(merges) > 0 {
			part := q.add(&compactorclient.Job{Packs: job.Packs, Merges: merges}, view)
			part.hasDeletions, part.failureCount, part.crashCount, part.readyAt = index > 0, job.failureCount, job.crashCount, job.readyAt
		}
	}
}

// startNext assigns the result of findNext to the compactor, and returns it.
func (q *jobQueue) startNext(compactorName string, now time.Time) *queuedJob {
	next := q.findNext(compactorName, now)
	if next == nil {
		return nil
	}
	q.virtualTime = q.getStartTime(next)
	q.finishTimes[next.owner] = q.virtualTime + float64(next.size)/next.weight
	maps.DeleteFunc(q.finishTimes, func(_ tenant.Ref, finishTime float64) bool { return finishTime <= q.virtualTime })
	next.compactor = compactorName
	load := q.loads[compactorName]
	q.loads[compactorName] = compactorLoad{jobCount: load.jobCount + 1, size: load.size + next.size}
	return next
}

// finish removes a running job.
func (q *jobQueue) finish(job *queuedJob) {
	load := q.loads[job.compactor]
	q.loads[job.compactor] = compactorLoad{jobCount: load.jobCount - 1, size: load.size - job.size}
	q.jobs = slices.DeleteFunc(q.jobs, func(other *queuedJob) bool { return other == job })
}

// retry queues a running job that failed again, after a delay.
func (q *jobQueue) retry(job *queuedJob, cause error, now time.Time, view *clusterview.View) {
	q.finish(job)
	isCrashLoop := false
	if errors.Is(cause, compactorclient.ErrLostDuringJob) {
		job.crashCount++
		isCrashLoop = job.crashCount >= crashesBeforeCopy
	}
	failureCount, pending, partSize := job.failureCount+1, job.Merges, len(job.Merges)
	if isCrashLoop && len(pending) == 1 {
		pending = convertToCopies(pending[0])
		partSize = len(pending)
	} else if isCrashLoop || failureCount%failuresBeforeSplit == 0 {
		partSize = (partSize + 1) / 2
	}
	for merges := range slices.Chunk(pending, partSize) {
		part := q.add(&compactorclient.Job{Packs: job.Packs, Merges: merges}, view)
		part.failureCount, part.crashCount = failureCount, job.crashCount
		part.readyAt = now.Add(min(retryDelay<<min(failureCount-1, 16), maxRetryDelay))
	}
}

func convertToCopies(merge compactorclient.Merge) (copies []compactorclient.Merge) {
	for input := range slices.Chunk(merge.Inputs, 1) {
		merge.IsCopy, merge.Inputs = true, input
		copies = append(copies, merge)
	}
	return copies
}

// dropWaitingJobs frees the inputs of the jobs that are not running.
func (q *jobQueue) dropWaitingJobs() {
	q.jobs = slices.DeleteFunc(q.jobs, func(job *queuedJob) bool { return job.compactor == "" })
}

// hasInputUpTo reports whether a job has rows that were committed by revision.
func (q *jobQueue) hasInputUpTo(revision int64) bool {
	return slices.ContainsFunc(q.jobs, func(job *queuedJob) bool { return job.oldestRevision <= revision })
}
