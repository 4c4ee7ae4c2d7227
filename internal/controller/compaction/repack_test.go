package compaction

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/controller/planner"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/tenant"
)

// unusedEntries is an alias because an embedded Entries would hide the method of that name.
type unusedEntries = Entries

// singleEntryCluster has one entry and no compactor.
type singleEntryCluster struct {
	unusedEntries
	entry packmeta.Entry
}

func (*singleEntryCluster) GetView() *clusterview.View               { return weightedView }
func (c *singleEntryCluster) GetEntry(string) (packmeta.Entry, bool) { return c.entry, true }

func TestPacedMergeDoesNotDelayTheRestoreOfItsInput(t *testing.T) {
	pack := &packmeta.Pack{Object: "packs/a", Size: 100, Tier: packmeta.TierHour, Segments: []packmeta.Segment{{Tenant: tenant.Ref{ID: "acme"}, Size: 100, RowCount: 1}}}
	cluster := &singleEntryCluster{entry: packmeta.Entry{Pack: pack}}
	d := NewDispatcher(planner.Schedule{}, Dependencies{Views: cluster, Entries: cluster})
	d.queue.addPaced(d.policy.PlanRepack([]packmeta.Entry{cluster.entry}).Jobs, weightedView, time.Now().Add(12*time.Hour), 0)
	require.Len(t, d.queue.jobs, 1)

	cluster.entry.Removed.Add(0)
	cluster.entry.SoftDeleted.Add(0)
	for range 2 {
		d.planRepack(t.Context(), RepackRequest{Restored: map[string][]int{pack.Object: {0}}})
		require.Len(t, d.queue.jobs, 1)
		require.True(t, d.queue.jobs[0].Merges[0].IsRestore)
		require.Equal(t, 1, d.queue.countDue(time.Now()))
	}
}
