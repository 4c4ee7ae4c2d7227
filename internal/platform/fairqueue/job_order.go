package fairqueue

import (
	"sync/atomic"
	"time"

	"github.com/zorvane/zorvane/internal/platform/failpoint"
)

// NewRankedJob is NewJob for a job that goes before the tenant's jobs of a higher rank, whatever it has been served. The caller
// may change rank at any time, and may share it among schedulers. Either all jobs of a tenant have a rank, or none has.
func (s *Scheduler) NewRankedJob(tenant string, weight float64, rank *atomic.Int64) *Job {
	job := s.NewJob(tenant, weight)
	if !failpoint.IsSet("disable/job-rank") {
		job.rank = rank
	}
	return job
}

// maxYieldedRank is the highest rank of work that has yielded its slot. It is above any duration that a rank may be, and below
// any Unix time in nanoseconds. Work that is under way holds memory, so it is finished before a long job starts more.
const maxYieldedRank = int64(24 * time.Hour)

func (w *waiter) getRank() int64 {
	if w.hasYielded {
		return min(w.job.rank.Load(), maxYieldedRank)
	}
	return w.job.rank.Load()
}

// precedesLocked orders two waiters of one tenant.
func (w *waiter) precedesLocked(other *waiter) bool {
	if w.job.rank != nil && other.job.rank != nil {
		return w.getRank() < other.getRank()
	}
	return w.job.served < other.job.served
}
