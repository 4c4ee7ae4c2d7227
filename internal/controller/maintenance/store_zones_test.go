package maintenance_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/controller/storagetest"
)

func TestExistingAndNewObjectsGetACopyInASecondZone(t *testing.T) {
	c, first, _ := storagetest.StartWithTwoTenants(t)
	var objects []string
	for len(objects) < 3 {
		if pack := c.Commit(c.NewFile(first, 1)); !slices.Contains(pack.Locations, "memory-2") {
			objects = append(objects, pack.Object)
		}
	}
	for index, zone := range []string{"a", "a", "b"} {
		c.Backends[index].SetZone(zone)
	}
	for range 20 {
		require.Contains(t, c.Commit(c.NewFile(first, 1)).Locations, "memory-2")
	}
	c.StartCatalog()
	c.WaitUntil("every object has a copy in zone b", func() bool {
		return !slices.ContainsFunc(objects, func(object string) bool { return !slices.Contains(c.Backends[2].ListNames(), object) })
	})
	c.WaitForProblems("zone_unsafe", "zone_unsafe") // The loss of either zone would stop uploads.
}
