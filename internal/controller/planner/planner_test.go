package planner

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/zorvane/zorvane/internal/compactor"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/tenant"
)

func listOutputs(tenantCount int, rowCount int64) []compactor.Output {
	outputs := make([]compactor.Output, tenantCount)
	for index := range outputs {
		outputs[index] = newOutput(newStream(index, tenant.Logs), rowCount)
	}
	slices.SortFunc(outputs, func(a, b compactor.Output) int { return a.Stream().Compare(b.Stream()) })
	return outputs
}

func TestNothingIsPlannedBeforeItsBoundary(t *testing.T) {
	m := newModel(t)
	m.commit(1, listOutputs(3, 100)...)
	m.commit(1, listOutputs(3, 100)...)
	require.Empty(t, m.compactDue(Boundaries{}).Jobs)
	require.Len(t, m.compactDue(Boundaries{m.revision}).Jobs, 1)
	require.Empty(t, m.compactDue(Boundaries{m.revision}).Jobs)
}

func TestEachBoundaryHasItsOwnPlan(t *testing.T) {
	m := newModel(t)
	for _, boundaries := range []func() Boundaries{
		func() Boundaries { return Boundaries{m.revision, m.revision} },
		func() Boundaries { return Boundaries{m.revision} },
		func() Boundaries { return Boundaries{} },
	} {
		m.commit(1, listOutputs(400, 10_000)...)
		due := boundaries()
		m.compactDue(due)
		m.compactDue(due)
	}
	for tier, plan := range m.policy.PlanDue(iterateEntries(m.entries), Boundaries{m.revision, m.revision, 1}) {
		require.GreaterOrEqual(t, len(plan.Jobs), minJobCounts[tier])
		for _, job := range plan.Jobs {
			for _, merge := range job.Merges {
				require.EqualValues(t, tier+1, merge.Tier)
			}
		}
	}
}

func TestLargeStreamSkipsTiers(t *testing.T) {
	m := newModel(t)
	for range 30 {
		m.commit(1, listOutputs(1, 500_000)...)
	}
	m.compactDue(Boundaries{m.revision})
	require.Empty(t, m.entries)
	require.Len(t, m.final, 1)
	require.Equal(t, m.rowCount, m.encodedRowCount)
}

func TestLoneSegmentIsEncodedAtMostOnce(t *testing.T) {
	for _, test := range []struct{ rowCount, expectedEncodedRowCount, expectedPutCount int64 }{
		{100, 0, 3},
		{10_000, 10_000, 3},       // Gains token filters on entering the hour tier.
		{1_000_000, 1_000_000, 2}, // Is clustered on entering the hour tier. Its own object is then promoted.
	} {
		m := newModel(t)
		m.commit(1, listOutputs(1, test.rowCount)...)
		m.compactDue(Boundaries{1})
		m.compactDue(Boundaries{1, 1})
		m.compactDue(Boundaries{1, 1, 1})
		require.Len(t, m.final, 1)
		require.Equal(t, test.expectedEncodedRowCount, m.encodedRowCount)
		require.Equal(t, test.expectedPutCount, m.putCount)
	}
}

func TestForcedPlanIsParallelAndReadsEachByteOnce(t *testing.T) {
	const tenantCount, packCount, parallelism = 4000, 20, 8
	m := newModel(t)
	for range packCount {
		m.commit(1, listOutputs(tenantCount, 10)...)
	}
	plan := m.compactForced(parallelism)
	require.GreaterOrEqual(t, len(plan.Jobs), parallelism)
	require.Equal(t, int64(len(plan.Jobs)*packCount), m.getCount)
	require.Equal(t, m.inputSize, m.readSize)
	require.Empty(t, m.entries)
	_, fileCount, _ := countFiles(m.final)
	require.Equal(t, tenantCount, fileCount)
	require.Equal(t, Plan{}, m.compactForced(parallelism))
}

// The model itself fails on a job past its limits, an input that is planned twice, and a fourth rewrite.
func TestAnyScheduleKeepsEveryRow(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		m := newModel(t)
		m.policy.MaxJobPackCount, m.policy.MaxJobMergeCount, m.policy.GroupPackCount = 5, 3, 4
		drawRevision := func() int64 { return rapid.Int64Range(0, m.revision).Draw(r, "boundary") }
		r.Repeat(map[string]func(*rapid.T){
			"commit": func(r *rapid.T) {
				for range rapid.IntRange(1, 8).Draw(r, "pack_count") {
					rowCount := rapid.SampledFrom([]int64{1, 50_000, 3_000_000}).Draw(r, "row_count")
					m.commit(rapid.IntRange(1, 3).Draw(r, "writer"), listOutputs(rapid.IntRange(1, 5).Draw(r, "tenant_count"), rowCount)...)
				}
			},
			"due": func(*rapid.T) { m.compactDue(Boundaries{drawRevision(), drawRevision(), drawRevision()}) },
			"force": func(r *rapid.T) {
				m.compactForced(rapid.IntRange(0, 4).Draw(r, "parallelism"))
				require.Empty(r, m.entries)
			},
			"repack": func(*rapid.T) {
				m.execute(m.policy.PlanRepack(slices.DeleteFunc(slices.Collect(iterateEntries(m.final)), func(entry packmeta.Entry) bool {
					return entry.Removed == nil
				})))
			},
			"": func(r *rapid.T) {
				_, _, rowCount := countFiles(m.entries, m.final)
				require.Equal(r, m.rowCount, rowCount)
			},
		})
	})
}
