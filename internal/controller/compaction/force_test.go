package compaction_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/controller/storagetest"
)

// TestForcedCompactionWaitsForALateHedge appends a second copy after the call began, and commits the rows with that copy only.
func TestForcedCompactionWaitsForALateHedge(t *testing.T) {
	c, stream, other := storagetest.StartWithTwoTenants(t)
	c.StartCatalog()
	c.StartCompactor()
	require.NoError(t, c.Catalog.Compact(t.Context()), "a controller is elected")
	appendCopy := func() {
		_, err := c.Queue.Append(t.Context(), c.Partition.ID, stream.Tenant.ID, []byte("record"))
		require.NoError(t, err)
	}
	appendCopy()
	result := startCompact(t.Context(), c)
	time.Sleep(300 * time.Millisecond)
	appendCopy()
	c.Commit(c.NewFile(other, 1))
	time.Sleep(time.Second)
	require.Empty(t, result)
	c.Commit(c.NewFile(stream, 2))
	require.NoError(t, <-result)
	require.Equal(t, []int64{2}, c.ReadIDs(stream))
}
