package metastore

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPartitionThatAnUnfinishedRestoreLacksIsNotDeleted(t *testing.T) {
	contents := ViewContents{NextPartitionID: 9 + restorePartitionIDGap, Restore: Restore{Revision: 1, NextPartitionID: 9}}
	require.True(t, NewView(contents).IsPartitionDeleted(8))
	require.False(t, NewView(contents).IsPartitionDeleted(9))
	contents.Restore = Restore{}
	require.True(t, NewView(contents).IsPartitionDeleted(9))
}
