package s3server

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// createPackFiles returns the sorted names of count new objects.
func createPackFiles(t testing.TB, directory string, count int) (names []string) {
	require.NoError(t, os.MkdirAll(filepath.Join(directory, "bucket", "packs"), 0o700))
	for index := range count {
		names = append(names, fmt.Sprintf("packs/%07d", 2*index))
		require.NoError(t, os.WriteFile(filepath.Join(directory, "bucket", names[index]), nil, 0o600))
	}
	return names
}

// listPages returns the names in up to pageCount pages from token on, and the token of the rest.
func listPages(t testing.TB, backend objstore.Backend, prefix, token string, pageCount int) (names []string, nextToken string) {
	for range pageCount {
		page, nextToken, err := backend.List(t.Context(), prefix, token)
		require.NoError(t, err)
		for _, info := range page {
			names = append(names, info.Name)
		}
		if token = nextToken; token == "" {
			break
		}
	}
	return names, token
}

func TestListingReadsItsDirectoryOnce(t *testing.T) {
	directory := t.TempDir()
	address, _ := startServer(t, Config{Directory: directory})
	backend, expected := newBackend(address, testKeys), createPackFiles(t, directory, 3500)
	firstPage, token := listPages(t, backend, "packs/", "", 1)

	const addedName = "packs/0005001"
	require.NoError(t, os.WriteFile(filepath.Join(directory, "bucket", addedName), nil, 0o600))
	require.NoError(t, os.Remove(filepath.Join(directory, "bucket", expected[2000])))
	expected = slices.Delete(expected, 2000, 2001)
	newListing, _ := listPages(t, backend, "packs/", "", 10)
	require.Equal(t, slices.Sorted(slices.Values(append(slices.Clone(expected), addedName))), newListing, "a new listing must not use an earlier snapshot")
	laterPages, _ := listPages(t, backend, "packs/", token, 10)
	require.Equal(t, expected, slices.Concat(firstPage, laterPages))
}

func TestListingContinuesWithoutItsSnapshot(t *testing.T) {
	directory := t.TempDir()
	address, stop := startServer(t, Config{Directory: directory})
	backend, expected := newBackend(address, testKeys), createPackFiles(t, directory, 7000)[:5000]
	names, token := listPages(t, backend, "packs/000", "", 2)
	for range maxSnapshotCount {
		listPages(t, backend, "packs/", "", 1)
	}
	afterEviction, token := listPages(t, backend, "packs/000", token, 1)
	stop()
	address, _ = startServer(t, Config{Directory: directory})
	afterRestart, token := listPages(t, newBackend(address, testKeys), "packs/000", token, 10)
	require.Empty(t, token)
	require.Equal(t, expected, slices.Concat(names, afterEviction, afterRestart))
}

func BenchmarkListing(b *testing.B) {
	for _, count := range []int{50_000, 200_000} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			directory := b.TempDir()
			address, _ := startServer(b, Config{Directory: directory})
			createPackFiles(b, directory, count)
			for b.Loop() {
				names, _ := listPages(b, newBackend(address, testKeys), "packs/", "", count)
				require.Len(b, names, count)
			}
		})
	}
}
