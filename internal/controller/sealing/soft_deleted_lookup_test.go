package sealing_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

func TestLookupListsSealedFilesThatALoweredRetentionHides(t *testing.T) {
	c, first, second := startSealingCluster(t)
	c.Config.RetentionGracePeriod = time.Hour
	stop := c.StartCatalog()
	commitAndSeal(t, c, c.NewFile(first, 1), c.NewFile(second, 1))
	// listFlags returns IsSoftDeleted of each file.
	listFlags := func(stream packmeta.Stream, includesSoftDeleted bool) (flags []bool) {
		files, err := c.Catalog.ListLookupFiles(t.Context(), catalogclient.LookupRequest{
			Stream: stream, MinTime: math.MinInt64, MaxTime: math.MaxInt64, MaxRevision: math.MaxInt64, IncludesSoftDeleted: includesSoftDeleted,
		})
		require.NoError(t, err)
		for _, file := range files {
			flags = append(flags, file.IsSoftDeleted)
		}
		return flags
	}
	c.CreateTenant("first", time.Second)
	c.WaitUntil("the events have expired", func() bool { return len(c.ListFiles(first)) == 0 })
	require.Equal(t, []bool{true}, listFlags(first, true))
	stop()
	c.StartCatalog()
	require.Equal(t, []bool{true}, listFlags(first, true))
	require.Empty(t, listFlags(first, false), "a writer of the previous release would take the file for a live one")
	require.Equal(t, []bool{false}, listFlags(second, true))

	c.CreateTenant("first", time.Hour)
	c.WaitUntil("the events are back", func() bool { return len(c.ListFiles(first)) == 1 })
	require.Equal(t, []bool{false}, listFlags(first, true))
}
