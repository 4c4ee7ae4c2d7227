package compaction

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/compactor/compactorclient"
)

func TestMergeThatCrashesCompactorsIsCopied(t *testing.T) {
	q, job := newJobQueue(), newTestJob("a", "b", "crashing", "d")
	job.Merges[2].Inputs = []compactorclient.Input{{Item: 1, Size: 1}, {Item: 2, Size: 1}}
	q.add(job, weightedView)
	crashCount, mergedCount := 0, 0
	var copied []compactorclient.Input
	for now := time.Unix(0, 0); len(q.jobs) > 0; now = now.Add(maxRetryDelay) {
		started := q.startNext("compactor-0", now)
		if slices.ContainsFunc(started.Merges, func(merge compactorclient.Merge) bool { return merge.Stream.Tenant.ID == "crashing" && !merge.IsCopy }) {
			crashCount++
			require.LessOrEqual(t, crashCount, crashesBeforeCopy+2, "two halvings isolate one of four merges")
			q.retry(started, compactorclient.ErrLostDuringJob, now, weightedView)
			continue
		}
		for _, merge := range started.Merges {
			if require.Len(t, merge.Inputs, 1); merge.IsCopy {
				copied = append(copied, merge.Inputs...)
			} else {
				mergedCount++
			}
		}
		q.finish(started)
	}
	require.Equal(t, job.Merges[2].Inputs, copied)
	require.Equal(t, 3, mergedCount)
}

func TestMergeIsNotCopiedAfterOtherFailures(t *testing.T) {
	q, now := newJobQueue(), time.Unix(0, 0)
	q.add(newTestJob("a"), weightedView)
	for range 4 * crashesBeforeCopy {
		q.retry(q.startNext("compactor-0", now), errors.New("the object store is unavailable"), now, weightedView)
		now = now.Add(maxRetryDelay)
	}
	require.False(t, q.jobs[0].Merges[0].IsCopy)
}
