package maintenance_test

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/controller/storagetest"
	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

func findUnusedLocation(c *storagetest.Cluster, used []string) string {
	return slices.DeleteFunc(c.Objects.Locations(), func(location string) bool { return slices.Contains(used, location) })[0]
}

func TestRepairChecksALeftoverCopyBeforeRecordingIt(t *testing.T) {
	c, first, _ := storagetest.StartWithTwoTenants(t)
	pack := c.Commit(c.NewFile(first, 1))
	leftover := findUnusedLocation(c, pack.Locations)
	expected, actual := make([]byte, pack.Size), make([]byte, pack.Size)
	require.NoError(t, c.Objects.ReadCopyInto(t.Context(), pack.Locations[0], pack.Object, 0, expected))
	require.NoError(t, c.GetBackend(leftover).Put(t.Context(), pack.Object, bytes.NewReader(expected), pack.Size, crc32c.Checksum(expected)))
	c.GetBackend(leftover).FlipBit(pack.Object, 10)
	c.GetBackend(pack.Locations[0]).Clear()

	c.StartCatalog()
	c.WaitUntil("the leftover copy is recorded", func() bool { return slices.Contains(c.ListFiles(first)[0].Locations, leftover) })
	require.NoError(t, c.Objects.ReadCopyInto(t.Context(), leftover, pack.Object, 0, actual))
	require.True(t, bytes.Equal(expected, actual))
}

func TestObjectsWithoutEntriesAreRepairedWhenNoPackIs(t *testing.T) {
	for name, injectFault := range map[string]func(c *storagetest.Cluster, locations []string){
		"dead location": func(c *storagetest.Cluster, locations []string) {
			c.GetBackend(locations[0]).SetHook(func(context.Context, objstoretest.Operation, string) error { return errors.New("connection refused") })
		},
		"added zones": func(c *storagetest.Cluster, locations []string) {
			c.GetBackend(locations[0]).SetZone("a")
			c.GetBackend(locations[1]).SetZone("a")
			c.GetBackend(findUnusedLocation(c, locations)).SetZone("b")
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, _, _ := storagetest.StartWithTwoTenants(t)
			const object = objstore.BackupPrefix + "log"
			locations, err := c.Objects.Put(t.Context(), object, []byte("changes"))
			require.NoError(t, err)
			c.StartCatalog()
			storagetest.WaitForInventories(c)
			injectFault(c, locations)
			c.WaitUntil("the third location has a copy", func() bool {
				return slices.Contains(c.GetBackend(findUnusedLocation(c, locations)).ListNames(), object)
			})
		})
	}
}
