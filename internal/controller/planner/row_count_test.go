package planner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

func TestRowsBoundAMergeOfSmallFiles(t *testing.T) {
	const fileCount, rowCount = 64, 16 << 20
	candidates := make([]candidate, fileCount)
	for index := range candidates {
		candidates[index] = candidate{Segment: &packmeta.Segment{Size: 300 << 10, RowCount: rowCount}, pack: &packmeta.Pack{}}
	}
	b := builder{policy: DefaultPolicy()}
	b.addMerges(candidates, packmeta.TierMinute, b.policy.TargetFileSize)
	require.Len(t, b.merges, 8)
}
