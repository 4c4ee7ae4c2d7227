package maintenance_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/backup"
	"github.com/zorvane/zorvane/internal/controller/storagetest"
	"github.com/zorvane/zorvane/internal/ingest/payload"
	"github.com/zorvane/zorvane/internal/metadata/backupformat"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// uploadUnrecorded stores a backup, an object of the change log, a payload and an uncommitted pack, and returns their contents by name.
func uploadUnrecorded(t *testing.T, c *storagetest.Cluster) map[string][]byte {
	ctx := t.Context()
	name, err := backup.Create(ctx, c.Metastore.Recovery, c.Objects, t.TempDir())
	require.NoError(t, err)
	revision, err := c.Metastore.ReadRevision(ctx)
	require.NoError(t, err)
	changes, _, err := c.Metastore.Recovery.ReadChanges(ctx, revision-1, revision, 1<<20)
	require.NoError(t, err)
	records := []byte("the records of a payload")
	contents := map[string][]byte{backupformat.LogPrefix + "1/1-2": changes, payload.NewObject(1<<40, records).FormatName(): records}
	for object, data := range contents {
		_, err := c.Objects.Put(ctx, object, data)
		require.NoError(t, err)
	}
	uncommitted, _ := uploadUncommitted(t, c)
	for _, object := range []string{uncommitted, backupformat.FormatPartName(name, 0), objstore.BackupPrefix + name + backupformat.ManifestSuffix} {
		contents[object] = readCopies(t, c, object)[0]
	}
	return contents
}

func listHolders(c *storagetest.Cluster, object string) []string {
	return slices.DeleteFunc(c.Objects.Locations(), func(location string) bool { return !slices.Contains(c.GetBackend(location).ListNames(), object) })
}

func readCopies(t *testing.T, c *storagetest.Cluster, object string) (copies [][]byte) {
	for _, location := range listHolders(c, object) {
		size, err := c.Objects.Stat(t.Context(), location, object)
		require.NoError(t, err)
		copies = append(copies, make([]byte, size))
		require.NoError(t, c.Objects.ReadCopyInto(t.Context(), location, object, 0, copies[len(copies)-1]))
	}
	return copies
}

func TestTruncatedCopyOfAnObjectWithoutAnEntryIsRepaired(t *testing.T) {
	for _, index := range []int{0, 1} {
		t.Run("", func(t *testing.T) {
			c, _, _ := storagetest.StartWithTwoTenants(t)
			contents := uploadUnrecorded(t, c)
			for object := range contents {
				c.GetBackend(listHolders(c, object)[index]).Truncate(object)
			}
			isReady := storagetest.AddStartMarker(t, c.Backends[0], "1")
			c.StartCatalog()
			c.WaitUntil("the store is ready", isReady)
			for object, expected := range contents {
				intact := slices.DeleteFunc(readCopies(t, c, object), func(actual []byte) bool { return !slices.Equal(expected, actual) })
				require.GreaterOrEqual(t, len(intact), 2, object)
			}
		})
	}
}

// A copy from a corrupt source could replace an intact one whose upload ends after the listing.
func TestCorruptCopyOfABackupOrTheChangeLogIsNoRepairSource(t *testing.T) {
	c, _, _ := storagetest.StartWithTwoTenants(t)
	var objects []string
	for object := range uploadUnrecorded(t, c) {
		if holders := listHolders(c, object); strings.HasPrefix(object, objstore.BackupPrefix) {
			require.NoError(t, c.Objects.Delete(t.Context(), object, holders[1:]...))
			c.GetBackend(holders[0]).FlipBit(object, 5)
			objects = append(objects, object)
		}
	}
	isReady := storagetest.AddStartMarker(t, c.Backends[0], "1")
	c.StartCatalog()
	c.WaitUntil("the store is ready", isReady)
	for _, object := range objects {
		require.Equal(t, 1, c.CountCopies(object), object)
	}
}

func TestCorruptCopiesOfABackupAreReplacedOnceTheirStoppedPeersReturn(t *testing.T) {
	c, _, _ := storagetest.StartWithTwoTenants(t)
	c.Config.RepairDelay = time.Millisecond
	contents := uploadUnrecorded(t, c)
	maps.DeleteFunc(contents, func(object string, _ []byte) bool { return !strings.HasPrefix(object, objstore.BackupPrefix) })
	for object, data := range contents {
		require.NoError(t, c.Objects.Delete(t.Context(), object))
		for _, location := range c.Objects.Locations()[1:] {
			require.NoError(t, c.Objects.PutCopy(t.Context(), location, object, data))
		}
		c.Backends[1].FlipBit(object, 5)
	}
	stopStores(c, 0b100)
	c.StartCatalog()
	storagetest.WaitForInventories(c)
	stopStores(c, 0)
	for object, expected := range contents {
		c.WaitUntil("each copy of "+object+" is intact", func() bool {
			return !slices.ContainsFunc(readCopies(t, c, object), func(actual []byte) bool { return !slices.Equal(expected, actual) })
		})
	}
}
