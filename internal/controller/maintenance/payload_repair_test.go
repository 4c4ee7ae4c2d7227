package maintenance_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/controller/storagetest"
	"github.com/zorvane/zorvane/internal/ingest/payload"
)

func TestPayloadIsRepairedFromItsIntactCopy(t *testing.T) {
	c, _, _ := storagetest.StartWithTwoTenants(t)
	contents := []byte("the records of a payload")
	sources, target := c.Objects.Locations()[:2], c.Objects.Locations()[2]
	for index, zone := range []string{"a", "a", "b"} {
		c.Backends[index].SetZone(zone)
	}
	var names []string
	for _, corruptLocation := range sources {
		name := payload.NewObject(1<<40, contents).FormatName()
		for _, location := range sources {
			require.NoError(t, c.Objects.PutCopy(t.Context(), location, name, contents))
		}
		c.GetBackend(corruptLocation).FlipBit(name, 3)
		names = append(names, name)
	}
	c.StartCatalog()
	for _, name := range names {
		c.WaitUntil("zone b has a copy", func() bool { return slices.Contains(c.GetBackend(target).ListNames(), name) })
		actual := make([]byte, len(contents))
		require.NoError(t, c.Objects.ReadCopyInto(t.Context(), target, name, 0, actual))
		require.Equal(t, string(contents), string(actual))
	}
}
