package maintenance_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/controller/storagetest"
)

func TestRestartedStoreIsReadyOnlyAfterItsCorruptCopiesAreReplaced(t *testing.T) {
	c, first, _ := storagetest.StartWithTwoTenants(t)
	contents := map[string][]byte{}
	for id := range int64(20) {
		file := c.NewFile(first, id)
		contents[c.Commit(file).Object] = file.Data
	}
	for _, object := range c.Backends[0].ListNames() {
		require.NoError(t, c.Objects.PutCopy(t.Context(), c.Objects.Locations()[0], object, make([]byte, len(contents[object]))))
	}
	isReady := storagetest.AddStartMarker(t, c.Backends[0], "1")
	c.StartCatalog()
	c.WaitUntil("the store is ready", isReady)
	for object, expected := range contents {
		for _, actual := range readCopies(t, c, object) {
			require.True(t, bytes.Equal(expected, actual), object)
		}
	}
}
