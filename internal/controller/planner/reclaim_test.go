package planner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestReclaimEncodesALoneSmallSegment(t *testing.T) {
	t.Parallel()
	segment := newOutput(newStream(0, tenant.Logs), minIndexedRowCount-1).Segment
	entry := packmeta.NewEntry(&packmeta.Pack{Tier: packmeta.TierWriter, Segments: []packmeta.Segment{segment}}, 1)
	job := DefaultPolicy().PlanReclaim([]packmeta.Entry{entry}, 1)
	require.Len(t, job.Merges, 1)
	require.False(t, job.Merges[0].IsCopy)
}
