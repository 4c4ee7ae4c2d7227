package compaction_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/controller/storagetest"
)

func TestMergesOfOtherTenantsDoNotWaitForADeletion(t *testing.T) {
	c, deleting, other := storagetest.StartWithTwoTenants(t)
	c.StartCatalog()
	for id := range int64(3) {
		c.Commit(c.NewFile(deleting, id), c.NewFile(other, id))
	}
	createDeletion(t, c, deleting)
	release := blockPredicate(c, deleting)
	c.StartCompactor()
	result := startCompact(t.Context(), c)
	c.WaitUntil("the other tenant's files are merged", func() bool { return len(c.ListFiles(other)) == 1 })
	release()
	require.NoError(t, <-result)
	require.Equal(t, []int64{0, 2}, c.ReadIDs(deleting))
	require.Equal(t, []int64{0, 1, 2}, c.ReadIDs(other))
}
