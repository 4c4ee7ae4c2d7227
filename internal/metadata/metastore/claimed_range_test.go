package metastore_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore/metastoretest"
)

func TestClaimedRangesAreListedPastTheTransactionLimit(t *testing.T) {
	client := metastoretest.Start(t)
	leadership, err := client.Campaign(t.Context(), "catalog-0")
	require.NoError(t, err)
	created, err := leadership.CreatePartitions(t.Context(), clusterview.Partition{Kind: clusterview.PartitionShared, State: clusterview.PartitionActive})
	require.NoError(t, err)
	ranges, err := client.ListClaimedRanges(t.Context(), slices.Repeat([]uint32{created[0].ID}, metaapi.MaxTransactionOperations)...)
	require.NoError(t, err)
	require.Len(t, ranges, metaapi.MaxTransactionOperations)
}
