package metastore_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/metastore/metastoretest"
)

func TestClaimedRangesAreListedPastTheTransactionLimit(t *testing.T) {
	client := metastoretest.Start(t)
	leadership, err := client.Campaign(t.Context(), "catalog-0")
	require.NoError(t, err)
	created, err := leadership.CreatePartitions(t.Context(), metastore.Partition{Kind: metastore.PartitionShared, State: metastore.PartitionActive})
	require.NoError(t, err)
	ranges, err := client.ListClaimedRanges(t.Context(), slices.Repeat([]uint32{created[0].ID}, metastore.MaxTransactionOperations)...)
	require.NoError(t, err)
	require.Len(t, ranges, metastore.MaxTransactionOperations)
}
