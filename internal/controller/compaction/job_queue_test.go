package compaction

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/compactor/compactorclient"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/tenant"
)

var weightedView = clusterview.NewView(clusterview.ViewContents{Tenants: []tenant.Tenant{{ID: "high-weight", Limits: tenant.Limits{Weight: 3, ClusterBy: "team, host"}}}})

func newTestJob(tenantIDs ...string) *compactorclient.Job {
	job := &compactorclient.Job{}
	for _, id := range tenantIDs {
		job.Merges = append(job.Merges, compactorclient.Merge{Stream: packmeta.Stream{Tenant: tenant.Ref{ID: id}}, Inputs: []compactorclient.Input{{Size: 300}}})
	}
	return job
}

func TestJobQueueSharesByWeightAndServesNewOwnerAtOnce(t *testing.T) {
	q := newJobQueue()
	for _, id := range []string{"high-weight", "low-weight"} {
		for range 100 {
			q.add(newTestJob(id), weightedView)
		}
	}
	startCounts := map[string]int{}
	for range 80 {
		job := q.startNext("compactor-0", time.Time{})
		startCounts[job.owner.ID]++
		q.finish(job)
	}
	require.Equal(t, map[string]int{"high-weight": 60, "low-weight": 20}, startCounts)

	shared := q.add(newTestJob("a", "b", "c"), weightedView)
	require.Same(t, shared, q.startNext("compactor-0", time.Time{}))
}

func TestJobQueueDelaysAndSplitsFailingJob(t *testing.T) {
	q, now := newJobQueue(), time.Unix(0, 0)
	q.add(newTestJob("a", "b", "c"), weightedView)
	for range failuresBeforeSplit {
		require.Len(t, q.jobs, 1)
		q.retry(q.startNext("compactor-0", now), nil, now, weightedView)
		require.Nil(t, q.startNext("compactor-0", now))
		now = now.Add(maxRetryDelay)
	}
	require.Len(t, q.jobs, 2)
	require.Len(t, append(q.jobs[0].Merges, q.jobs[1].Merges...), 3)
	require.Zero(t, q.loads["compactor-0"])
}

func TestJobQueuePacesJobsByInputSize(t *testing.T) {
	q, now := newJobQueue(), time.Unix(0, 0)
	q.addPaced([]*compactorclient.Job{newTestJob("a"), newTestJob("b", "c"), newTestJob("d")}, weightedView, now, 40*time.Second)
	for _, delay := range []time.Duration{0, 10 * time.Second, 30 * time.Second} {
		require.Nil(t, q.startNext("compactor-0", now.Add(delay-1)))
		require.NotNil(t, q.startNext("compactor-0", now.Add(delay)))
	}
}

func TestJobQueuePassesTheNamedKeysToMerges(t *testing.T) {
	job := &compactorclient.Job{Merges: []compactorclient.Merge{{Stream: packmeta.Stream{Tenant: tenant.Ref{ID: "high-weight"}}, Inputs: make([]compactorclient.Input, 1)}}}
	require.Equal(t, []string{"team", "host"}, newJobQueue().add(job, weightedView).Merges[0].ClusterBy)
}

func TestDeletionsOfOneTenantLeaveJobsOfACompactorToOthers(t *testing.T) {
	q := newJobQueue()
	for range jobsPerCompactor {
		q.isolateTenants(q.add(newTestJob("deleting"), weightedView), []tenant.Ref{{ID: "deleting"}}, weightedView)
	}
	for range deletionJobsPerCompactor {
		require.NotNil(t, q.startNext("compactor-0", time.Time{}))
	}
	require.Nil(t, q.startNext("compactor-0", time.Time{}))
	require.NotNil(t, q.startNext("compactor-1", time.Time{}))
	require.Equal(t, q.add(newTestJob("other"), weightedView), q.startNext("compactor-0", time.Time{}))
}
