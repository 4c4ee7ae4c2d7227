package maintenance_test

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/controller/storagetest"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

func TestCorruptStoreIsReadyOnlyAfterItsObjectsWithoutAnEntryAreReplaced(t *testing.T) {
	c, first, _ := storagetest.StartWithTwoTenants(t)
	contents := uploadUnrecorded(t, c)
	maps.DeleteFunc(contents, func(object string, _ []byte) bool { return strings.HasPrefix(object, packmeta.PackObjectPrefix) }) // It has no checksum.
	for id := range int64(20) {
		file := c.NewFile(first, id)
		contents[c.Commit(file).Object] = file.Data
	}
	for object, data := range contents {
		if !strings.HasPrefix(object, packmeta.PackObjectPrefix) || slices.Contains(c.Backends[0].ListNames(), object) {
			require.NoError(t, c.Objects.PutCopy(t.Context(), c.Objects.Locations()[0], object, make([]byte, len(data))))
		}
	}
	isReady := storagetest.AddStartMarker(t, c.Backends[0], "1")
	c.StartCatalog()
	c.WaitUntil("the store is ready", isReady)
	for object, expected := range contents {
		for _, actual := range readCopies(t, c, object) {
			require.Equal(t, expected, actual, object)
		}
	}
}
