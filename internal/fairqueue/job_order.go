package fairqueue

import (
	"sync/atomic"

	"github.com/zorvane/zorvane/internal/failpoint"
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

// precedesLocked orders two jobs of one tenant.
func (j *Job) precedesLocked(other *Job) bool {
	if j.rank != nil && other.rank != nil {
		return j.rank.Load() < other.rank.Load()
	}
	return j.served < other.served
}
