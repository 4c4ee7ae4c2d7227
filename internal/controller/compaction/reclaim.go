package compaction

import (
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/compactor/compactorclient"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/apierror"
)

// maxReclaimDuration bounds a round, so that regular compaction, which runs many jobs at once, resumes when space is added.
const maxReclaimDuration = 30 * time.Second

// reclaimState frees a store that is too full for regular compaction, whose packs are deleted only after a whole plan has
// committed. A round runs one job at a time, each of which replaces whole packs and may use the store's reserve.
type reclaimState struct {
	// deadline is the end of the current round. It is in the past between rounds.
	deadline time.Time
	// packCount is the limit of the next job. It doubles after a success and halves after a failure.
	packCount int
	// failureCount counts the jobs that a full store has refused since a job last succeeded or none was due.
	failureCount int
}

func (r *reclaimState) isActive() bool { return time.Now().Before(r.deadline) }

// hasUncompactedInput reports whether job reads a pack below the hour tier.
func (d *Dispatcher) hasUncompactedInput(job *queuedJob) bool {
	return slices.ContainsFunc(job.Merges, func(merge compactorclient.Merge) bool {
		return slices.ContainsFunc(merge.Inputs, func(input compactorclient.Input) bool {
			entry, exists := d.Entries.GetEntry(job.Packs[input.Pack].Name)
			return exists && entry.Tier < packmeta.TierHour
		})
	})
}

// recordReclaimOutcome starts, adjusts or ends a round. It reports whether the job is replaced by later plans instead of retried.
func (d *Dispatcher) recordReclaimOutcome(outcome jobOutcome) (isDropped bool) {
	r, job := &d.reclaim, outcome.job
	isStoreFull := apierror.HasCode(outcome.err, compactorclient.CodeStoreFull)
	switch {
	case outcome.err == nil:
		if r.failureCount = 0; job.IsReclaim {
			r.packCount = 2 * len(job.Packs)
		}
		return false
	case job.IsReclaim:
		if r.packCount = len(job.Packs) / 2; r.packCount == 0 || !isStoreFull {
			r.deadline = time.Time{}
		}
	case isStoreFull && d.hasUncompactedInput(job):
		r.deadline = time.Now().Add(maxReclaimDuration)
		d.queue.jobs = slices.DeleteFunc(d.queue.jobs, func(other *queuedJob) bool {
			return other.compactor == "" && !other.IsReclaim && d.hasUncompactedInput(other)
		})
	default:
		return false
	}
	if isStoreFull {
		r.failureCount++
	}
	return true
}

// advanceReclaim queues the next job of the current round, or ends the round if it has no pack left.
func (d *Dispatcher) advanceReclaim() {
	if !d.reclaim.isActive() || slices.ContainsFunc(d.queue.jobs, func(job *queuedJob) bool { return job.IsReclaim }) {
		return
	}
	// Any item that the job does not replace would keep its pack.
	entries := slices.DeleteFunc(slices.Collect(d.hideUnavailable(d.Entries.Entries(packmeta.TierWriter, packmeta.TierMinute))), func(entry packmeta.Entry) bool {
		for range entry.LiveQuarantined {
			return true
		}
		current, exists := d.Entries.GetEntry(entry.Object)
		return !exists || current.Removed.Count() != entry.Removed.Count() || entry.SoftDeleted.Count() > 0
	})
	if job := d.policy.PlanReclaim(entries, max(d.reclaim.packCount, 1)); job != nil {
		d.queue.add(job, d.Views.GetView())
	} else if !slices.ContainsFunc(d.queue.jobs, d.hasUncompactedInput) {
		d.reclaim.deadline = time.Time{}
	}
}
