package objstore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

func TestScrubOverwritesOnlyFromAnIntactCopy(t *testing.T) {
	store, backends := objstoretest.NewStore(2)
	data := make([]byte, 9<<20)
	locations, err := store.Put(t.Context(), "a", data)
	require.NoError(t, err)
	size := int64(len(data))
	checksums := []objstore.RangeChecksum{{Offset: 20, Size: size - 20, Checksum: crc32c.Checksum(data[20:])}, {Size: 10, Checksum: crc32c.Checksum(data[:10])}}
	scrub := func() ([]string, error) {
		return store.Scrub(t.Context(), objstore.Object{Name: "a", Locations: locations}, size, checksums)
	}

	backends[0].FlipBit("a", 15) // No live file has this byte.
	backends[1].FlipBit("a", size-1)
	for _, expected := range [][]string{locations[1:], nil} {
		corrupt, err := scrub()
		require.NoError(t, err)
		require.Equal(t, expected, corrupt)
	}

	backends[0].FlipBit("a", 0)
	backends[1].FlipBit("a", size-1)
	corrupt, err := scrub()
	require.ErrorContains(t, err, "no intact copy")
	require.Equal(t, locations, corrupt)
	actual := make([]byte, 10)
	require.NoError(t, store.ReadCopyInto(t.Context(), locations[1], "a", 0, actual))
	require.Equal(t, data[:10], actual, "each copy keeps its intact files")
}
